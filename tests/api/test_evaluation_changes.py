"""A change of a task that only evaluates, after some boxes have reported."""

import pytest
from support.api_calls import create_call
from support.evaluations import (
    list_pending,
    run_evaluation_lease,
)
from support.scenario import Scenario

from lomara.coordinator.api.operations.tasks import update_task
from lomara.core.commands import UpdateTask
from lomara.protocol.api import UpdateRequest
from lomara.protocol.errors import LomaraError


def list_evaluation_warnings(result_count, changes, from_version, max_versions=0):
    scenario = Scenario()
    scenario.submit(max_versions=0, evaluation_box_count=3)
    for box in "abc"[:result_count]:
        run_evaluation_lease(scenario, box, 1.0)
    if max_versions:
        scenario.apply(UpdateTask("task", {"max_versions": max_versions}, None))
    change = update_task(create_call(scenario, "task", UpdateRequest(changes, from_version)))
    return [warning for warning in change.response.warnings if "previous settings" in warning]


@pytest.mark.parametrize("changes", [{"config": {"threshold": 2}}, {"trainer": "other"}], ids=str)
def test_results_of_the_previous_settings_are_a_conflict_or_counted(changes):
    with pytest.raises(LomaraError, match="already has 1 evaluations") as error:
        list_evaluation_warnings(1, changes, from_version=1)
    assert error.value.code == "conflict"

    assert list_evaluation_warnings(2, changes, from_version=None) == [
        "version 0 keeps 2 evaluations that were made with the previous settings"
    ]


@pytest.mark.parametrize(("previous", "changed"), [(0, 5), (0, None), (5, 0)])
def test_change_of_max_versions_does_not_skip_the_check(previous, changed):
    changes = {"config": {"threshold": 2}, "max_versions": changed}
    with pytest.raises(LomaraError, match="already has 1 evaluations"):
        list_evaluation_warnings(1, changes, from_version=1, max_versions=previous)


@pytest.mark.parametrize(
    ("result_count", "changes"),
    [
        (0, {"config": {"threshold": 2}}),
        (1, {"evaluation_box_count": 5}),
        (3, {"config": {"threshold": 2}, "max_versions": 5}),
    ],
    ids=str,
)
def test_other_changes_are_accepted(result_count, changes):
    assert list_evaluation_warnings(result_count, changes, from_version=1) == []


def test_change_of_a_training_task_does_not_mix_evaluations():
    scenario = Scenario()
    scenario.submit(evaluation_box_count=3)
    run_evaluation_lease(scenario, "a", 1.0)
    scenario.apply(UpdateTask("task", {"config": {"scale": 100}}, 1))

    assert list_pending(scenario) == {}


def test_closed_evaluation_is_reported_and_reopens_only_without_from_version():
    scenario = Scenario()
    scenario.submit(evaluation_box_count=3)
    run_evaluation_lease(scenario, "a", 1.0)
    changes = {"config": {"scale": 100}}
    change = update_task(create_call(scenario, "task", UpdateRequest(changes, 1)))
    assert any("gets no further one" in warning for warning in change.response.warnings)
    scenario.apply(UpdateTask("task", changes, 1))

    with pytest.raises(LomaraError, match="already has 1 evaluations"):
        update_task(create_call(scenario, "task", UpdateRequest({"max_versions": 0}, 1)))
    scenario.apply(UpdateTask("task", {"max_versions": 0}, None))
    for box in "bc":
        run_evaluation_lease(scenario, box, 1.0)
    assert scenario.state.tasks["task"].status == "finished"


@pytest.mark.parametrize(
    ("max_versions", "expected"), [(0, "gets no mean of ['auc']"), (5, "gets no further one")]
)
def test_added_scalar_warns_of_the_results_that_a_version_will_lack(max_versions, expected):
    scenario = Scenario()
    scenario.submit(max_versions=max_versions, evaluation_box_count=3)
    run_evaluation_lease(scenario, "a", 1.0)

    change = update_task(create_call(scenario, "task", UpdateRequest({"scalars": ["auc"]}, None)))

    assert sum(expected in warning for warning in change.response.warnings) == 1
