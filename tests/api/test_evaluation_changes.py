"""A change of a task that only evaluates, after some boxes have reported."""

import pytest
from core.test_evaluations import get_result, run_evaluation_lease, send_evaluation
from core.test_min_sum_size import Site
from core.test_spec_limits import create_call
from core.test_state_machine import Scenario

from lomara.coordinator.api.task_operations import update_task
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
    scenario.submit(evaluation_box_count=2)
    send_evaluation(scenario, scenario.grant("a"), 1.0)
    scenario.apply(UpdateTask("task", {"config": {"scale": 100}}, 1))
    send_evaluation(scenario, scenario.grant("b"), 100.0)

    assert get_result(scenario.state.tasks["task"].versions[0])[0] in (1.0, 100.0)


def test_closed_evaluation_is_reported_and_reopens_only_without_from_version():
    scenario = Scenario()
    scenario.submit(evaluation_box_count=2)
    send_evaluation(scenario, scenario.grant("a"), 1.0)
    changes = {"config": {"scale": 100}}
    change = update_task(create_call(scenario, "task", UpdateRequest(changes, 1)))
    assert any("gets no further one" in warning for warning in change.response.warnings)
    scenario.apply(UpdateTask("task", changes, 1))

    with pytest.raises(LomaraError, match="already has 1 evaluations"):
        update_task(create_call(scenario, "task", UpdateRequest({"max_versions": 0}, 1)))
    scenario.apply(UpdateTask("task", {"max_versions": 0}, None))
    run_evaluation_lease(scenario, "b", 1.0)
    assert scenario.state.tasks["task"].status == "finished"


@pytest.mark.parametrize(("result_count", "is_closed"), [(1, False), (2, True)])
def test_warning_counts_only_pools_with_min_sum_size_results(result_count, is_closed):
    site = Site(2, "abc")
    site.submit(evaluation_box_count=3)
    for lease in list(map(site.grant, "abc"))[:result_count]:
        site.evaluate(lease, 1)
    changes = {"config": {"scale": 100}}
    change = update_task(create_call(site, "task", UpdateRequest(changes, None)))
    site.apply(UpdateTask("task", changes, None))

    assert site.task.versions[0].has_earlier_evaluations == is_closed
    assert any("gets no further one" in x for x in change.response.warnings) == is_closed
