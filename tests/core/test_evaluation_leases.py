"""Evaluation leases, on the state machine alone."""

from itertools import pairwise

import pytest
from support.evaluations import (
    get_result,
    grant_evaluation,
    list_pending,
    run_evaluation_lease,
    send_evaluation,
    send_release,
)
from support.panels import PanelScenario
from support.scenario import FAMILY, Scenario

from lomara.core import commands
from lomara.core.evaluations.record import MAX_AWAITED_VERSION_COUNT
from lomara.core.evaluations.state import MAX_ATTEMPT_COUNT, MAX_FAILURE_COUNT
from lomara.core.leases.lifecycle import find_lease
from lomara.leadership.grants import GrantWriter
from lomara.protocol import link
from lomara.protocol.box import Evaluation, Receipt, Resolve
from lomara.protocol.errors import LomaraError
from lomara.protocol.site_api import SiteRules


@pytest.fixture
def scenario():
    return Scenario()


def list_results(scenario, task="task"):
    return list(map(get_result, scenario.state.tasks[task].versions))


def publish_versions(scenario, count):
    for _ in range(count):
        scenario.upload(scenario.grant("a"))
        scenario.publish()


def evaluate_pending(scenario, boxes="abc"):
    """Each box reports a version's number as its loss."""
    for box in boxes:
        for number in list_pending(scenario).get(box, ()):
            run_evaluation_lease(scenario, box, number, version=number)


def test_result_counts_once_and_has_a_receipt(scenario):
    scenario.submit(evaluation_box_count=3)
    lease = grant_evaluation(scenario, "a")
    for loss in (1.0, 9.0):
        send_evaluation(scenario, lease, loss)
    send_release(scenario, lease, "evaluated")
    scenario.advance(1)

    assert list_results(scenario) == [(1.0, 1)]
    assert scenario.report(link.BoxSent(Resolve(lease))) == [link.AnswerBox(Receipt(lease))]
    with pytest.raises(LomaraError, match="not pending"):
        grant_evaluation(scenario, "a")


def test_lease_accepts_only_the_result_of_its_kind(scenario):
    scenario.submit(evaluation_box_count=3)
    send_evaluation(scenario, scenario.grant("a"), 1.0)

    assert list_results(scenario) == [(None, 0)]
    assert scenario.store_sum(grant_evaluation(scenario, "b")).rejected[0].code == "invalid"
    with pytest.raises(LomaraError, match="holds a lease"):
        grant_evaluation(scenario, "a")


@pytest.mark.parametrize(
    "cause", ["failed", "expired", "revoked", "evaluated", "uploaded", "restart", "resolve"]
)
def test_lost_result_is_leased_again_after_later_versions(scenario, cause):
    scenario.submit(evaluation_box_count=3, retain_versions=1, max_staleness=0)
    lease = grant_evaluation(scenario, "c")
    publish_versions(scenario, 3)
    if cause == "restart":
        scenario.join("c")
    elif cause == "resolve":
        scenario.report(link.BoxSent(Resolve(lease)))
        send_release(scenario, lease, "revoked")
    else:
        send_release(scenario, lease, cause)
    send_evaluation(scenario, lease, 100.0)
    scenario.advance(200)
    evaluate_pending(scenario)
    scenario.advance(1)

    assert list_results(scenario) == [(number, 3) for number in range(4)]
    assert [x.number for x in scenario.state.tasks["task"].versions if x.model_id] == [3]


def test_grant_names_the_model_of_its_version(scenario):
    scenario.submit(evaluation_box_count=3)
    publish_versions(scenario, 2)
    lease_ids = [grant_evaluation(scenario, "a", version=1), scenario.grant("b")]

    leases = [find_lease(scenario.state, lease_id) for lease_id in lease_ids]
    terms = [order.terms for _, order in GrantWriter(scenario.state).create_orders(leases)]

    expected = [([x.number], x.digest) for x in scenario.state.tasks["task"].versions[1:]]
    assert [(x.base_versions, x.model.digest) for x in terms] == expected


def test_backlog_and_its_models_are_bounded(scenario):
    scenario.submit(evaluation_box_count=3, retain_versions=1)
    publish_versions(scenario, 30)

    expected = list_pending(scenario)["a"]
    assert (len(expected), expected[0], expected[-1]) == (MAX_AWAITED_VERSION_COUNT, 0, 30)
    assert max(second - first for first, second in pairwise(expected)) <= 4
    assert list_pending(scenario) == dict.fromkeys("abc", expected)
    assert [x.number for x in scenario.state.tasks["task"].versions if x.model_id] == expected


def test_offline_box_does_not_fill_the_backlog_of_the_others(scenario):
    scenario.submit(evaluation_box_count=3)
    scenario.report(link.BoxLeft("c", 1, 0.0))
    for _ in range(10):
        publish_versions(scenario, 3)
        evaluate_pending(scenario)

    assert list_results(scenario) == [(number, 2) for number in range(31)]


@pytest.mark.parametrize("scalars", [{}, {"task": {}}, {"task": {"undeclared": 1.0}}])
def test_lease_without_a_declared_scalar_fails(scenario, scalars):
    scenario.submit(max_versions=0, evaluation_box_count=3)
    lease = grant_evaluation(scenario, "a")
    scenario.report(link.BoxSent(Evaluation(lease, 10, scalars)))
    send_release(scenario, lease, "evaluated")

    assert list_results(scenario) == [(None, 0)]
    assert scenario.state.tasks["task"].error_counts == {"evaluate.no_evaluation": 1}


def fail_pending(scenario, boxes, outcome="failed", is_revoked=False):
    """Return the number of leases until the boxes get no further one."""
    lease_count = 0
    for _ in range(30):
        for box in sorted(list_pending(scenario).keys() & set(boxes)):
            lease = grant_evaluation(scenario, box, version=list_pending(scenario)[box][0])
            if is_revoked:
                scenario.report(link.BoxSent(Resolve(lease)))
            send_release(scenario, lease, outcome, "KeyError")
            lease_count += 1
        scenario.advance(301)
    return lease_count


@pytest.mark.parametrize(
    ("outcome", "expected_count"), [("failed", MAX_FAILURE_COUNT), ("revoked", MAX_ATTEMPT_COUNT)]
)
def test_finished_task_stops_retrying_until_it_is_changed(scenario, outcome, expected_count):
    scenario.submit(max_versions=2, evaluation_box_count=3)
    publish_versions(scenario, 2)
    assert fail_pending(scenario, "a", outcome, is_revoked=outcome == "revoked") == expected_count

    scenario.apply(commands.UpdateTask("task", {"round_seconds": 600}, None))
    evaluate_pending(scenario)
    assert list_results(scenario)[2] == (2, 3)


def test_failing_box_gets_one_lease_of_each_new_version_and_still_trains(scenario):
    scenario.submit(evaluation_box_count=3)
    counts = []
    for _ in range(3):
        counts.append(fail_pending(scenario, "abc"))
        publish_versions(scenario, 1)

    task = scenario.state.tasks["task"]
    assert counts == [3 * MAX_FAILURE_COUNT, 3, 3]
    assert (list(task.open_evaluations), task.error_counts) == ([3], {"evaluate.KeyError": 15})


@pytest.mark.parametrize("outcome", ["failed", "revoked"])
def test_failing_box_is_replaced(scenario, outcome):
    scenario.submit(max_versions=0, evaluation_box_count=1)
    [box] = list_pending(scenario)
    assert fail_pending(scenario, box, outcome) == MAX_FAILURE_COUNT

    evaluate_pending(scenario)
    assert scenario.state.tasks["task"].status == "finished"


@pytest.mark.parametrize("action", ["pause", "cancel"])
def test_resumed_task_leases_only_the_missing_results(scenario, action):
    scenario.submit(max_versions=0, evaluation_box_count=3)
    run_evaluation_lease(scenario, "a", 3.0)
    scenario.apply(commands.ChangeTask("task", action))
    assert list_pending(scenario) == {}

    scenario.apply(commands.ChangeTask("task", "resume"))
    evaluate_pending(scenario)
    assert (scenario.state.tasks["task"].status, list_results(scenario)) == ("finished", [(1, 3)])


def test_change_of_evaluation_box_count_finishes_and_extends_a_task(scenario):
    scenario.submit(max_versions=0, evaluation_box_count=5)
    run_evaluation_lease(scenario, "a", 1.0)
    task = scenario.state.tasks["task"]
    scenario.apply(commands.ChangeTask("task", "cancel"))
    scenario.apply(commands.UpdateTask("task", {"evaluation_box_count": 1}, None))
    scenario.apply(commands.ChangeTask("task", "resume"))
    assert (task.status, list_pending(scenario)) == ("finished", {})

    scenario.apply(commands.UpdateTask("task", {"evaluation_box_count": 3}, None))
    assert (task.status, list_pending(scenario)) == ("running", {"b": [0], "c": [0]})


def test_abort_and_update_bound_leave_an_evaluation_running(scenario):
    scenario.submit(evaluation_box_count=3, abort_seconds=100)
    lease = grant_evaluation(scenario, "a")
    scenario.advance(100)
    scenario.apply(commands.UpdateTask("task", {"max_update_norm": 5}, None))
    send_evaluation(scenario, lease, 1.0)

    assert list_results(scenario) == [(1.0, 1)]


@pytest.mark.parametrize(
    "command",
    [
        commands.SetRevoked("box", "b", True),
        commands.SetRevoked("site", "site", True),
        commands.SetSiteRules("site", SiteRules(is_paused=True)),
        commands.SetSiteRules("site", SiteRules(withdrawals=("tenant/task",))),
        commands.UpdateTask("task", {"config": {"threshold": 2}}, None),
        commands.UpdateTask("task", {"trainer": "other"}, None),
        commands.UpdateTask("task", {"max_sample_count": 5}, None),
    ],
)
def test_command_ends_an_evaluation_of_an_earlier_version(scenario, command):
    scenario.submit(evaluation_box_count=3)
    lease = grant_evaluation(scenario, "b")
    publish_versions(scenario, 1)

    assert link.RevokeLease(lease) in scenario.apply(command)
    send_evaluation(scenario, lease, 1.0)
    assert list_results(scenario)[0] == (None, 0)


def test_paused_site_evaluates_its_backlog_when_it_resumes(scenario):
    scenario.submit(evaluation_box_count=3, max_versions=2)
    publish_versions(scenario, 2)
    scenario.apply(commands.SetSiteRules("site", SiteRules(is_paused=True)))
    with pytest.raises(LomaraError, match="lacks the dataset"):
        grant_evaluation(scenario, "a")
    for _ in range(3):
        scenario.advance(600)
    scenario.apply(commands.SetSiteRules("site", SiteRules()))
    scenario.advance(10)
    evaluate_pending(scenario)

    assert list_results(scenario) == [(number, 3) for number in range(3)]


def test_member_is_evaluated_on_its_own_model_across_a_split(scenario):
    scenario.submit("x", evaluation_box_count=3, max_sample_count=10, **FAMILY)
    scenario.submit("y", evaluation_box_count=3, **FAMILY)
    scenario.compose("x")
    for name in "xy":
        run_evaluation_lease(scenario, "a", 1.0, 10, name)
    send_release(scenario, grant_evaluation(scenario, "c", "y"), "failed", "KeyError")
    lease = find_lease(scenario.state, grant_evaluation(scenario, "b", "y"))
    x, y = scenario.state.tasks.values()
    assert (lease.tasks, lease.model_id) == (("y",), y.versions[0].model_id)

    scenario.apply(commands.SplitJob([["x"], ["y"]]))
    run_evaluation_lease(scenario, "b", 5.0, 30, "x")
    send_evaluation(scenario, lease.id, 5.0, 30, "y")

    assert list_results(scenario, "x") + list_results(scenario, "y") == [(3, 2), (4, 2)]
    assert (x.error_counts, y.error_counts) == ({}, {"evaluate.KeyError": 1})


def test_replacement_evaluates_the_versions_on_which_a_box_failed(scenario, monkeypatch):
    # As in a large fleet.
    monkeypatch.setattr("lomara.core.evaluations.panels.MIN_SELECTION_SECONDS", 500)
    scenario.submit(evaluation_box_count=1)
    [box] = list_pending(scenario)
    publish_versions(scenario, 2)
    for _ in range(MAX_FAILURE_COUNT):
        send_release(scenario, grant_evaluation(scenario, box, version=0), "failed")
        scenario.advance(10)
    scenario.advance(500)
    evaluate_pending(scenario)

    assert list_results(scenario) == [(number, 1) for number in range(3)]


def run_next_evaluations(scenario, failing_numbers):
    """Give each box one lease. Return the versions on which `evaluate` raised."""
    failed_numbers = []
    for box, (number, *_) in list_pending(scenario).items():
        if number in failing_numbers:
            send_release(scenario, grant_evaluation(scenario, box, version=number), "failed")
            failed_numbers.append(number)
        else:
            run_evaluation_lease(scenario, box, number, version=number)
    scenario.advance(20)
    return failed_numbers


@pytest.mark.parametrize("max_versions", [7, None])
@pytest.mark.parametrize("failing_numbers", [{0}, {2}, {7}, {0, 1, 2}], ids=str)
def test_failing_version_does_not_block_the_backlog(scenario, max_versions, failing_numbers):
    scenario.submit(evaluation_box_count=3, max_versions=max_versions)
    publish_versions(scenario, 7)
    for _ in range(30):
        run_next_evaluations(scenario, failing_numbers)

    expected = [(None, 0) if number in failing_numbers else (number, 3) for number in range(8)]
    assert (list_results(scenario), list_pending(scenario)) == (expected, {})


def test_other_results_do_not_renew_the_attempts_at_a_failing_version(scenario):
    scenario.submit(evaluation_box_count=3)
    failed_numbers = []
    for _ in range(8):
        publish_versions(scenario, 1)
        for _ in range(2):
            failed_numbers += run_next_evaluations(scenario, {0})

    assert len(failed_numbers) == 3 * MAX_FAILURE_COUNT
    assert list_results(scenario)[1:] == [(number, 3) for number in range(1, 9)]


@pytest.mark.parametrize("is_paused", [False, True])
def test_box_that_only_evaluated_a_version_trains_it(scenario, is_paused):
    scenario.submit(max_versions=0, evaluation_box_count=10)
    send_evaluation(scenario, lease := grant_evaluation(scenario, "a"), 1.0)
    scenario.apply(commands.UpdateTask("task", {"max_versions": 5}, None))
    if is_paused:
        scenario.apply(commands.ChangeTask("task", "pause"))
    send_release(scenario, lease, "evaluated")
    if is_paused:
        scenario.apply(commands.ChangeTask("task", "resume"))

    assert find_lease(scenario.state, scenario.grant("a")).train
    assert (list_results(scenario), list(list_pending(scenario))) == ([(1.0, 1)], ["b", "c"])


def test_each_member_counts_a_box_once_across_a_merge_and_a_split(scenario):
    scenario.submit("x", evaluation_box_count=3, **FAMILY)
    run_evaluation_lease(scenario, "a", 1.0, task="x")
    scenario.submit("y", evaluation_box_count=3, **FAMILY)
    scenario.compose("x")
    assert list(list_pending(scenario, "x")) == ["b", "c"]
    run_evaluation_lease(scenario, "a", 1.0, task="y")
    run_evaluation_lease(scenario, "b", 4.0, task="x")
    scenario.apply(commands.SplitJob([["x"], ["y"]]))

    assert [list(list_pending(scenario, name)) for name in "xy"] == [["c"], ["b", "c"]]
    assert list_results(scenario, "x") + list_results(scenario, "y") == [(2.5, 2), (1.0, 1)]


def test_change_of_one_member_leaves_the_evaluations_of_the_other(scenario):
    for name in "xy":
        scenario.submit(name, evaluation_box_count=3, **FAMILY)
    scenario.compose("x")
    for name in "xy":
        run_evaluation_lease(scenario, "a", 1.0, task=name)
    lease = grant_evaluation(scenario, "b", "y")
    scenario.apply(commands.UpdateTask("x", {"config": {"threshold": 2}}, None))
    send_evaluation(scenario, lease, 2.0, task="y")
    run_evaluation_lease(scenario, "c", 6.0, task="y")

    assert list_pending(scenario, "x") == {}
    assert list_results(scenario, "x") + list_results(scenario, "y") == [(1.0, 1), (3.0, 3)]


def test_paused_site_without_a_replacement_evaluates_the_versions_that_it_missed():
    scenario = PanelScenario("a0 b0", evaluation_box_count=2)
    scenario.set_rules("b", is_paused=True)
    scenario.publish_versions(3)
    scenario.set_rules("b")
    scenario.run_evaluations()

    assert [version.evaluation_count for version in scenario.task.versions] == [2] * 4
    assert scenario.list_retained() == [3]
