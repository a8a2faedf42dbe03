"""A version of a task that trains has the evaluations of one config only (7.349)."""

import pytest
from core.test_evaluations import (
    RANKED,
    get_best_number,
    get_result,
    run_round,
    send_evaluation,
    send_release,
)
from core.test_min_sum_size import Site
from core.test_state_machine import FAMILY, Scenario

from lomara.core.commands import UpdateTask
from lomara.protocol import link
from lomara.protocol.box import Evaluation
from lomara.protocol.gateways import MAX_HOLD_SECONDS

CHANGES = {"config": {"scale": 100}}


def test_update_bound_does_not_close_the_evaluation():
    scenario = Scenario()
    scenario.submit(evaluation_box_count=2)
    send_evaluation(scenario, scenario.grant("a"), 1.0)
    scenario.apply(UpdateTask("task", {"max_update_norm": 5.0}, None))
    send_evaluation(scenario, scenario.grant("b"), 3.0)

    assert get_result(scenario.state.tasks["task"].versions[0]) == (2, 2)


def test_closed_version_is_ranked_as_incomplete_and_the_next_is_evaluated():
    scenario = Scenario()
    scenario.submit(evaluation_box_count=2, **RANKED)
    send_evaluation(scenario, scenario.grant("c"), 2.0)
    scenario.apply(UpdateTask("task", CHANGES, None))
    run_round(scenario, 0.0)
    run_round(scenario, 1.0, 4.0)

    versions = scenario.state.tasks["task"].versions
    assert [get_result(version) for version in versions[:2]] == [(2, 1), (2.5, 2)]
    assert get_best_number(scenario) == 1


def test_other_member_of_a_merged_job_gets_all_its_evaluations():
    scenario = Scenario()
    for name in "xy":
        scenario.submit(name, evaluation_box_count=2, **FAMILY)
    scenario.compose("x")
    for box, loss in (("a", 1.0), ("b", 3.0)):
        scalars = {name: {"loss": loss} for name in "xy"}
        scenario.report(link.BoxSent(Evaluation(scenario.grant(box, "x"), 10, scalars)))
        scenario.apply(UpdateTask("x", CHANGES, None))

    assert [get_result(x.versions[0]) for x in scenario.state.tasks.values()] == [(1, 1), (2, 2)]


def test_pool_of_the_changed_member_takes_no_further_box():
    site = Site(2, "abc")
    for name in "xy":
        site.submit(name, evaluation_box_count=3, **FAMILY)
    site.compose("x")
    for box in "ab":
        site.evaluate(site.grant(box, "x"), 1)
    assert site.state.tasks["x"].versions[0].pending_count == 2
    site.apply(UpdateTask("x", CHANGES, None))
    site.evaluate(site.grant("c", "x"), 4)
    site.deliver_orders()

    assert [get_result(x.versions[0]) for x in site.state.tasks.values()] == [(1, 2), (2, 3)]


@pytest.mark.parametrize("outcome", [None, "failed", "uploaded"])
def test_earlier_result_at_a_gateway_enters_no_later_mean(outcome):
    """`outcome` ends a second lease of the box, whose evaluation does not reach the gateway."""
    site = Site(2, "abc")
    site.submit(evaluation_box_count=3)
    site.evaluate(site.grant("a"), 1)
    site.apply(UpdateTask("task", CHANGES, None))
    leases = list(map(site.grant, "bc"))
    if outcome:
        send_release(site, site.grant("a"), outcome)
    for lease in leases:
        site.evaluate(lease, 100)
    site.deliver_orders(MAX_HOLD_SECONDS)

    version = site.task.versions[0]
    if outcome == "uploaded":
        assert version.evaluation_count == 0
        assert site.task.error_counts["evaluate.no_evaluation"] == 3
    else:
        assert get_result(version) == (100, 2)


def test_later_change_keeps_the_pool_of_the_changed_member():
    site = Site(2, "abc")
    for name in "xy":
        site.submit(name, evaluation_box_count=3, **FAMILY)
    site.compose("x")
    for box in "ab":
        site.evaluate(site.grant(box, "x"), 1)
    site.apply(UpdateTask("x", CHANGES, None))
    site.apply(UpdateTask("x", {"max_update_norm": 5.0}, None))
    send_release(site, site.grant("a", "x"), "uploaded")
    site.evaluate(site.grant("c", "x"), 4)
    site.deliver_orders()

    assert [get_result(x.versions[0]) for x in site.state.tasks.values()] == [(1, 2), (2, 3)]


@pytest.mark.parametrize(("initial_limit", "expected_loss"), [(None, 4), (10, 3)])
def test_late_evaluation_keeps_the_max_sample_count_of_its_version(initial_limit, expected_loss):
    scenario = Scenario()
    scenario.submit(evaluation_box_count=2, max_sample_count=initial_limit)
    late_lease = scenario.grant("c")
    run_round(scenario, 1.0)
    for limit in (20, 1):
        scenario.apply(UpdateTask("task", {"max_sample_count": limit}, None))
    send_evaluation(scenario, late_lease, 5.0, sample_count=30)
    run_round(scenario, 1.0, 5.0, sample_counts=(10, 30))

    versions = scenario.state.tasks["task"].versions
    assert [get_result(version) for version in versions[:2]] == [(expected_loss, 2), (3, 2)]


def test_latest_version_without_evaluations_takes_the_new_max_sample_count():
    scenario = Scenario()
    scenario.submit(evaluation_box_count=2, max_sample_count=10)
    scenario.grant("c")
    scenario.apply(UpdateTask("task", {"max_sample_count": None}, None))
    run_round(scenario, 1.0, 5.0, sample_counts=(10, 30))

    assert get_result(scenario.state.tasks["task"].versions[0]) == (4, 2)


def test_kept_pool_is_weighted_with_the_previous_max_sample_count():
    site = Site(2, "abc")
    site.submit(evaluation_box_count=3)
    for box in "ab":
        site.evaluate(site.grant(box), 1)
    site.apply(UpdateTask("task", {"max_sample_count": 1}, None))
    site.deliver_orders()

    assert site.task.versions[0].evaluation["loss"].weight == 20
