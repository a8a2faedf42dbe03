"""The best version does not depend on which boxes evaluated or trained each version."""

import math
import random

import pytest
from support.evaluations import Site, get_result, list_pending, run_evaluation_lease
from support.panels import PanelScenario
from support.scenario import FAMILY, Scenario

from lomara.core import commands
from lomara.core.evaluations.pending import list_undecided_numbers
from lomara.core.evaluations.ranking import list_incomparable_numbers
from lomara.core.evaluations.record import MAX_AWAITED_VERSION_COUNT
from lomara.core.tasks import retention
from lomara.protocol import link
from lomara.protocol.box import PrivacyRules

# Version 2 is the best of the first five, and version 5 of all.
LOSSES = [9, 8, 3, 4, 5, 2, 6]


def test_best_version_is_kept_and_every_other_model_is_deleted():
    scenario = PanelScenario("a0 a1 b0 b1 c0 c1 d0 d1", LOSSES, evaluation_box_count=3)
    scenario.publish_versions(4)
    assert (scenario.get_best(), scenario.list_retained()) == (2, [2, 4])


@pytest.mark.parametrize(("first", "second"), [("a0 a1", "z0 z1"), ("z0 z1", "a0 a1")])
def test_panel_without_a_previous_member_evaluates_the_best_version_again(first, second):
    scenario = PanelScenario(first, LOSSES, evaluation_box_count=2)
    scenario.publish_versions(2)
    published = get_result(scenario.task.versions[2])
    scenario.disconnect(*first.split())
    scenario.connect(*second.split())

    scenario.publish_versions(2)
    assert (scenario.get_best(), scenario.list_retained()) == (2, [2, 4])
    assert get_result(scenario.task.versions[2]) == published
    scenario.publish_versions(2)
    assert (scenario.get_best(), scenario.list_retained()) == (5, [5, 6])


@pytest.mark.parametrize("shift", [-50, 50])
def test_change_of_config_compares_both_versions_with_the_new_config(shift):
    scenario = PanelScenario("a0 b0", LOSSES, evaluation_box_count=2)
    scenario.publish_versions(2)
    scenario.update_task(config={"split": "test"})
    scenario.losses = [loss + shift for loss in LOSSES]
    scenario.publish_versions(2)
    assert (scenario.get_best(), get_result(scenario.task.versions[2])) == (2, (53, 2))
    scenario.publish_versions(2)
    assert scenario.get_best() == 5


@pytest.mark.parametrize(("first_count", "second_count"), [(1, 4), (4, 1)])
def test_change_of_evaluation_box_count_keeps_versions_comparable(first_count, second_count):
    scenario = PanelScenario("a0 b0 c0 d0", LOSSES, evaluation_box_count=first_count)
    scenario.publish_versions(3)
    scenario.update_task(evaluation_box_count=second_count)
    scenario.publish_versions(1)
    assert scenario.get_best() == 2
    scenario.publish_versions(2)
    assert (scenario.get_best(), scenario.list_retained()) == (5, [5, 6])


def test_later_best_metric_ranks_the_retained_versions_and_keeps_the_earlier_best():
    keys = {"evaluation_box_count": 2, "best_metric": None, "retain_versions": 10}
    scenario = PanelScenario("a0 b0", LOSSES, **keys)
    scenario.publish_versions(4)
    scenario.update_task(best_metric="loss")
    assert scenario.get_best() == 2
    scenario.update_task(best_mode="max", retain_versions=1)
    assert (scenario.get_best(), scenario.list_retained()) == (0, [0, 2, 4])
    scenario.update_task(best_metric=None, best_mode=None)
    scenario.update_task(best_metric="loss")
    assert (scenario.get_best(), scenario.list_retained()) == (4, [4])


def test_results_of_a_minority_neither_select_nor_delete_a_version():
    scenario = PanelScenario("a0 b0 c0", [5, 9, 9], evaluation_box_count=3)
    scenario.run_evaluations()
    scenario.overrides["a0", 1] = 4
    scenario.busy_boxes = {"b0", "c0"}
    scenario.publish_versions(2)
    assert (scenario.get_best(), scenario.list_retained()) == (0, [0, 1, 2])
    scenario.busy_boxes = set()
    scenario.run_evaluations()
    assert (scenario.get_best(), scenario.list_retained()) == (0, [0, 2])


def test_best_model_outlives_an_outage_of_most_members():
    scenario = PanelScenario("a0 b0 c0", [5, 9, 9], evaluation_box_count=3)
    scenario.run_evaluations()
    scenario.overrides["a0", 1] = 4
    scenario.disconnect("b0", "c0")
    scenario.publish_versions(2)
    assert scenario.get_best() == 1
    scenario.connect("b0", "c0")
    scenario.run_evaluations()
    assert (scenario.get_best(), scenario.list_retained()) == (0, [0, 2])


@pytest.mark.parametrize("seed", range(5))
def test_order_of_the_results_does_not_matter(seed):
    scenario = PanelScenario("a0 b0 c0", LOSSES, evaluation_box_count=3)
    scenario.overrides = {("a0", 3): 1, ("b0", 3): 1, ("c0", 3): 5}
    scenario.busy_boxes = {"a0", "b0", "c0"}
    scenario.publish_versions(6)
    pairs = [(box, x) for box, versions in list_pending(scenario).items() for x in versions]
    random.Random(seed).shuffle(pairs)
    for box, version in pairs:
        scenario.evaluate_version(box, version)
        scenario.advance(1)
    assert (len(pairs), scenario.get_best(), scenario.list_retained()) == (21, 5, [5, 6])


@pytest.mark.parametrize(("versions", "expected"), [([2], 3), (range(5), 2)])
def test_non_finite_result_is_no_advantage(versions, expected):
    scenario = PanelScenario("a0 z0", LOSSES, evaluation_box_count=2)
    scenario.overrides = {("z0", version): math.nan for version in versions}
    scenario.publish_versions(4)
    assert scenario.get_best() == expected


def test_cyclic_comparisons_do_not_return_to_a_version_that_has_lost():
    scenario = PanelScenario("a0", [5, 4, 3, 9], evaluation_box_count=1, retain_versions=10)
    scenario.publish_versions(1)
    scenario.disconnect("a0")
    scenario.connect("a1")
    scenario.publish_versions(1)
    scenario.overrides["a0", 2] = 6  # Worse than version 0, on the box that evaluated that.
    scenario.disconnect("a1")
    scenario.connect("a0")
    scenario.publish_versions(1)
    assert ("a0", 2) in scenario.evaluations and scenario.get_best() == 2


@pytest.mark.parametrize("boxes", ["abcd", "abc"])
def test_no_two_means_of_a_version_share_a_box(boxes):
    site = Site(2, boxes)
    site.submit(evaluation_box_count=2, best_metric="loss", retain_versions=1)

    def run_evaluations():
        for _ in range(6):
            site.deliver_orders(20)
            for box, versions in list_pending(site).items():
                site.hold_evaluation(box, 5.0 - versions[0], version=versions[0])

    run_evaluations()
    departed, remaining = site.task.panel.members
    site.report(link.BoxLeft(departed, 1, 0.0))
    site.upload(site.grant(remaining))
    site.publish()
    run_evaluations()

    pairs = [(mean.version, x.lease[0]) for mean in site.released_means for x in mean.evaluations]
    assert len(pairs) == len(set(pairs))
    # Without two other boxes, the means of the two versions have different boxes (16.65).
    outcome = retention.find_best_version(site.task).number, list_incomparable_numbers(site.task)
    assert outcome == ((1, []) if boxes == "abcd" else (0, [1]))
    assert site.task.evaluation_record.skipped_numbers == []
    assert list_undecided_numbers(site.state, site.task) == []


def test_each_merged_task_keeps_its_own_panel_and_best_version_through_a_split():
    scenario, losses = Scenario(), {"left": [3, 1, 2], "right": [3, 2, 1]}
    keys = {"evaluation_box_count": 1, "best_metric": "loss", "retain_versions": 1}
    for name in losses:
        scenario.submit(name, merge_size=2, **keys, **FAMILY)
    scenario.compose("left")
    evaluators = set()
    for number, published_tasks in enumerate([[], ["left"], ["left", "right"]]):
        if number == 2:
            scenario.apply(commands.SplitJob([["left"], ["right"]]))
        for name in published_tasks:
            scenario.upload(scenario.grant("a", name))
            scenario.publish(name)
        scenario.advance(1)
        for name in losses:
            (box,) = list_pending(scenario, name)
            run_evaluation_lease(scenario, box, losses[name][number], task=name)
            evaluators.add((name, box))
    best = [retention.find_best_version(task).number for task in scenario.state.tasks.values()]
    assert (best, len(evaluators)) == ([1, 2], 2)


def test_stored_results_are_bounded(monkeypatch):
    monkeypatch.setattr(retention, "MAX_SPARE_RESULT_COUNT", 8)
    scenario = PanelScenario("a0 b0 c0", range(20), evaluation_box_count=3, retain_versions=100)
    scenario.publish_versions(12)
    assert [x.number for x in scenario.task.versions if x.results] == [0, 10, 11, 12]
    assert get_result(scenario.task.versions[5]) == (105, 3)


@pytest.mark.parametrize("seed", range(20))
def test_best_version_is_exact_while_boxes_fail_leave_and_join(seed):
    generator = random.Random(seed)
    names = [f"{site}{index}" for site in "bcd" for index in range(3)]
    losses = generator.sample(range(100), 16)
    scenario = PanelScenario("a0", losses, evaluation_box_count=generator.randint(1, 6))
    for version in range(1, len(losses)):
        scenario.connect(*generator.sample(names, 2))
        scenario.disconnect(*generator.sample(names, 2))
        scenario.failing_boxes = set(generator.sample(names, 1))
        scenario.set_rules(generator.choice("bcd"), is_paused=generator.random() < 0.3)
        if generator.random() < 0.2:
            scenario.update_task(config={"version": version})
            scenario.losses = [loss + 1000 for loss in scenario.losses]
        scenario.publish_versions(1)
        assert scenario.get_best() == losses.index(min(losses[: version + 1]))
        assert len(scenario.task.open_evaluations) <= MAX_AWAITED_VERSION_COUNT + 1

    scenario.failing_boxes = set()
    scenario.connect(*names)
    for site in "bcd":
        scenario.set_rules(site)
    for _ in range(10):
        scenario.run_evaluations()
    best_number = losses.index(min(losses))
    assert scenario.get_best() == best_number
    assert list_undecided_numbers(scenario.state, scenario.task) == []
    assert scenario.list_retained() == sorted({best_number, len(losses) - 1})


@pytest.mark.parametrize(
    ("rounds", "expected"),
    [
        ([{"a0": 3, "b0": 13}, {"b0": 12, "c0": 22}], 2),
        ([{"b0": 12, "c0": 22}, {"a0": 3, "b0": 13}], 1),
        ([{"a0": 3, "b0": 13}, {"b1": 12, "c0": 22}], 2),
        ([{"a0": 3, "b0": 13}, {"a0": 2, "b0": math.inf}], 1),
        ([{"a0": 3}, {"b0": 2}], 2),
    ],
)
def test_training_metrics_are_compared_on_common_sites(rounds, expected):
    scenario = PanelScenario("a0 b0 b1 c0")
    for losses in rounds:
        scenario.publish_round(losses)
    assert scenario.get_best() == expected


def test_site_without_a_mean_of_its_own_counts_in_the_comparison_of_training_metrics():
    scenario = PanelScenario("a0 a1", min_updates=2, target_updates=2)
    scenario.connect("b0", "b1", privacy=PrivacyRules(min_boxes=2))
    scenario.publish_round({"a0": 3, "b0": 13})
    scenario.publish_round({"a1": 2, "b1": 19})
    assert scenario.get_best() == 1


def test_best_complete_version_outlives_the_partial_results_of_a_backlog():
    scenario = PanelScenario("a0 b0 c0", [10, 9, 8, 7, 6], evaluation_box_count=3)
    scenario.overrides = {("c0", number): 50 for number in range(1, 5)}
    scenario.run_evaluations()
    scenario.busy_boxes = {"c0"}
    scenario.publish_versions(4)
    scenario.busy_boxes = set()
    scenario.run_evaluations()

    assert (scenario.get_best(), scenario.list_retained()) == (0, [0, 4])


def test_partial_version_does_not_decide_between_two_complete_ones():
    scenario = PanelScenario("a0 b0 c0", [10, 9, 8], evaluation_box_count=3)
    scenario.overrides = {("c0", 2): 50}
    scenario.run_evaluations()
    scenario.busy_boxes = {"c0"}
    scenario.publish_versions(2)
    scenario.evaluate_version("c0", 2)

    assert scenario.get_best() != 2
    assert 0 in scenario.list_retained()


def test_version_that_awaits_a_paused_site_has_not_lost():
    scenario = PanelScenario("a0 b0", [10, 7, 8, 9], evaluation_box_count=2)
    scenario.overrides = {("b0", 1): 50}
    scenario.run_evaluations()
    scenario.set_rules("b", is_paused=True)
    scenario.publish_versions(3)
    scenario.set_rules("b")
    scenario.run_evaluations()

    assert scenario.get_best() == 2
