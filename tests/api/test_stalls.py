"""Why a task publishes no version."""

import pytest
from support.evaluations import grant_evaluation, send_release
from support.scenario import FAMILY, Scenario

from lomara.coordinator.api.stalls import describe_stall
from lomara.core.commands import ChangeTask
from lomara.protocol.api import ShareStatus


def get_stall(scenario):
    return describe_stall(scenario.state, scenario.state.tasks["task"], ShareStatus(1, 1, 2.34, 3))


def test_round_under_its_minimum_stalls_only_while_the_task_runs():
    scenario = Scenario()
    scenario.submit(min_updates=2, abort_seconds=100)
    scenario.upload(scenario.grant("a"))
    scenario.advance(240)
    assert get_stall(scenario) == ""
    scenario.advance(1)
    assert "after 241 s of training, the round has 1 of the 2 boxes" in get_stall(scenario)
    for action in ("pause", "resume"):
        scenario.advance(1000)
        scenario.apply(ChangeTask("task", action))
        assert get_stall(scenario) == ""


def test_round_that_is_not_aggregated_stalls():
    scenario = Scenario()
    scenario.submit()
    scenario.upload(scenario.grant("a"))
    scenario.advance(60)
    assert get_stall(scenario) == ""
    scenario.advance(61)
    assert get_stall(scenario) == "version 1 has waited 61 s for the aggregators"


def test_task_that_only_evaluates_stalls_without_enough_boxes():
    scenario = Scenario()
    scenario.submit(max_versions=0, evaluation_box_count=4)
    assert "0 of evaluation_box_count=4 evaluations, and 3 boxes" in get_stall(scenario)


def test_incomplete_family_stalls():
    scenario = Scenario()
    scenario.submit(merge_size=2, **FAMILY)
    assert get_stall(scenario) == "its merge family has 1 of merge_size=2 tasks"


def test_merged_model_that_is_not_composed_stalls():
    scenario = Scenario()
    scenario.advance(1000)
    for name in ("task", "other"):
        scenario.submit(name, merge_size=2, abort_seconds=100, **FAMILY)
    scenario.advance(60)
    assert get_stall(scenario) == ""
    for seconds in range(110, 400, 50):
        scenario.advance(50)
        assert get_stall(scenario) == f"its model has waited {seconds} s for the aggregators"
    scenario.compose("task")
    assert get_stall(scenario) == ""


def test_abort_does_not_hide_the_stall_of_a_task_that_only_evaluates():
    scenario = Scenario()
    scenario.submit(max_versions=0, evaluation_box_count=2, abort_seconds=100)
    for _ in range(5):
        assert get_stall(scenario) == ""
        scenario.advance(50)
    assert "after 250 s, it has 0 of" in get_stall(scenario)


@pytest.mark.parametrize("merge_size", [3, 4])
def test_late_member_waits_only_for_a_size_that_its_family_has_not_reached(merge_size):
    scenario = Scenario()
    for name in ("first", "second", "third"):
        scenario.submit(name, merge_size=3, **FAMILY)
    scenario.compose("first")
    scenario.upload(scenario.grant("a", "first"))
    for name in ("second", "third"):
        scenario.apply(ChangeTask(name, "cancel"))

    scenario.submit(merge_size=merge_size, **FAMILY)

    expected = "" if merge_size == 3 else "its merge family has 1 of merge_size=4 tasks"
    assert get_stall(scenario) == expected


def test_task_that_only_evaluates_names_a_failing_box():
    scenario = Scenario()
    scenario.submit(max_versions=0, evaluation_box_count=3)
    for _ in range(3):
        send_release(scenario, grant_evaluation(scenario, "b"), "failed", "KeyError")
        scenario.advance(10)
    assert "such as b with evaluate.KeyError" in get_stall(scenario)
