"""The marks of cluster version 4 become the record of owed results, in each cell."""

import pytest
from support.cells import Cells
from support.evaluations import Site, list_pending, run_evaluation_lease
from support.panels import PanelScenario

from lomara.core import commands
from lomara.core.evaluations.pending import is_evaluation_awaited, list_undecided_numbers
from lomara.core.state import BoxResult
from lomara.core.tasks.retention import find_best_version

RAISE = commands.SetClusterVersion(5)


class EarlierScenario(PanelScenario):
    def submit(self, **keys):
        self.state.cluster_version = 4
        super().submit(**keys)


def create_wrong_marks(**keys):
    """Version 1 is the best, but was marked as lost while box b0 was offline."""
    scenario = EarlierScenario("a0 b0", evaluation_box_count=2, retain_versions=10, **keys)
    scenario.overrides = {("b0", 1): 0}
    scenario.run_evaluations()
    scenario.disconnect("b0")
    scenario.publish_versions(3)
    scenario.connect("b0")
    scenario.run_evaluations()
    assert scenario.get_best() == 3
    return scenario


@pytest.mark.parametrize(("max_versions", "expected"), [(None, 1), (3, 3)])
def test_wrong_mark_is_corrected_unless_the_best_version_was_final(max_versions, expected):
    scenario = create_wrong_marks(max_versions=max_versions)
    scenario.apply(RAISE)
    scenario.run_evaluations()

    assert scenario.get_best() == expected
    assert list_undecided_numbers(scenario.state, scenario.task) == []


def test_setting_best_metric_again_corrects_a_final_best_version():
    scenario = create_wrong_marks(max_versions=3)
    scenario.apply(RAISE)
    scenario.update_task(best_metric=None)
    scenario.update_task(best_metric="loss")
    scenario.run_evaluations()

    assert (scenario.task.status, scenario.get_best()) == ("finished", 1)


def test_best_versions_of_earlier_rankings_keep_their_models():
    scenario = EarlierScenario("a0", [5, 1, 9, 3, 4], evaluation_box_count=1)
    scenario.publish_versions(2)
    scenario.update_task(best_mode="max")
    scenario.publish_versions(1)
    scenario.apply(RAISE)
    scenario.publish_versions(1)

    assert (scenario.get_best(), scenario.list_retained()) == (2, [1, 2, 4])


def test_backlog_of_a_finished_task_continues_while_the_cells_rise_in_turn():
    cells = Cells()
    for cell in cells.cells:
        cell.state.cluster_version = 4
    keys = {"best_metric": "loss", "retain_versions": 1, "target_updates": 1, "max_versions": 3}
    cells.submit(evaluation_box_count=3, **keys)
    cells.advance(1)
    for _ in range(3):
        cells.root.train("a")
        cells.aggregate()

    def evaluate_versions(cell):
        for box, numbers in list_pending(cell).items():
            for number in numbers:
                loss = 10.0 * abs(number - 1) if cell is cells.second else 5.0 - number
                run_evaluation_lease(cell, box, loss, version=number)

    evaluate_versions(cells.root)
    cells.root.apply(RAISE)
    cells.advance(1, cells.second)
    evaluate_versions(cells.first)
    evaluate_versions(cells.second)
    cells.advance(1, cells.second)
    state, task = cells.root.state, cells.root.state.tasks["task"]
    assert cells.second.state.cluster_version == 4 and is_evaluation_awaited(state, task)

    cells.advance(1)
    assert (find_best_version(task).number, is_evaluation_awaited(state, task)) == (1, False)
    assert [version.number for version in task.versions if version.model_id] == [1, 3]


def test_stored_mean_of_a_site_with_min_sum_size_is_compared_without_pairs():
    site = Site(2, "ab")
    site.state.cluster_version = 4
    site.submit(evaluation_box_count=2, best_metric="loss", early_stopping_versions=1)
    for box in "ab":
        site.hold_evaluation(box, 1.0)
    site.deliver_orders()
    site.task.versions[0].results = dict.fromkeys("ab", BoxResult(0.0, {}, -1))  # From format 3.
    site.apply(RAISE)
    site.store_sum(*site.hold_updates("ab"))
    site.publish()
    for box in "ab":
        site.hold_evaluation(box, 2.0)
    for _ in range(2):
        site.deliver_orders()

    assert (site.task.status, find_best_version(site.task).number) == ("finished", 0)
    assert list_undecided_numbers(site.state, site.task) == []
