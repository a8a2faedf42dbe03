"""The derived table of boxes must equal one that a replica builds from a snapshot."""

import random

import pytest
from support.panels import PanelScenario

from lomara.core import commands
from lomara.core.boxes.table import BoxTable
from lomara.core.evaluations.strata import can_evaluate, find_evaluators
from lomara.protocol.site_api import SiteRules

NAMES = [f"{site}{index}" for site in "abc" for index in range(3)]


def describe_rows(columns):
    sites, classes = list(columns.site_indexes), list(columns.class_indexes)
    return [
        (box.name, sites[site_index], classes[class_index], *values)
        for box, (site_index, class_index, *values) in zip(
            columns.boxes, columns.rows.tolist(), strict=True
        )
    ]


def apply_random_change(scenario, generator):
    name, action = generator.choice(NAMES), generator.randrange(5)
    box = scenario.state.boxes.get(name)
    if action == 0 and box and box.worker:
        scenario.disconnect(name)
    elif action == 1:
        scenario.apply(
            commands.SetSiteRules(name[0], SiteRules(is_paused=generator.random() < 0.5))
        )
    elif action == 2:
        scenario.apply(commands.RemoveBoxes([name]))
    else:
        datasets = (generator.choice(["data", "data", f"other-{generator.random()}"]),)
        scenario.connect(name, datasets=datasets, downlink_mbps=generator.uniform(1, 100))


@pytest.mark.parametrize("seed", range(10))
def test_table_follows_every_change_of_a_box(seed):
    generator, scenario = random.Random(seed), PanelScenario("a0 b0", evaluation_box_count=3)
    state = scenario.state
    for _ in range(100):
        for _ in range(generator.randint(1, 3)):
            apply_random_change(scenario, generator)

        columns = scenario.context.box_table.get_columns()

        assert describe_rows(columns) == describe_rows(BoxTable(state).get_columns())
        assert columns.list_site_boxes("b") == [x for x in state.boxes.values() if x.site == "b"]
        expected = [can_evaluate(state.tasks["task"], box) for box in state.boxes.values()]
        assert find_evaluators(state.tasks["task"], columns)[0].tolist() == expected
