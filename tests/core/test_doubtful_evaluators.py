"""An evaluation that may not count must not use up the request: a box trains a version once."""

import pytest
from core.test_evaluations import send_evaluation
from core.test_min_sum_size import Site
from core.test_state_machine import FAMILY, Scenario

from lomara.core.jobs import split_job
from lomara.core.leases import find_lease
from lomara.protocol import link
from lomara.protocol.box import Capacity, Hello, Release


def grant_leases(scenario, boxes):
    """Return the leases by box, and the boxes whose leases also evaluate."""
    leases = {box: scenario.grant(box) for box in boxes}
    return leases, "".join(box for box in boxes if find_lease(scenario.state, leases[box]).evaluate)


def run_round(scenario, failing_boxes):
    leases, evaluators = grant_leases(scenario, "abc")
    for box, lease in leases.items():
        if box in evaluators and box in failing_boxes:
            scenario.report(link.BoxSent(Release(lease, "uploaded", "evaluate.no_samples")))
        elif box in evaluators:
            send_evaluation(scenario, lease, 1.0)
        scenario.upload(lease)
    scenario.publish()
    return evaluators


@pytest.mark.parametrize(("box_count", "expected_boxes"), [(1, "abc"), (3, "abc"), (4, "abcd")])
def test_concurrent_leases_fill_a_pool(box_count, expected_boxes):
    site = Site(3, "abcde")
    site.submit(evaluation_box_count=box_count)
    leases, evaluators = grant_leases(site, "abcde")
    for box in evaluators:
        site.evaluate(leases[box], 1.0)

    assert evaluators == expected_boxes
    assert site.task.versions[0].evaluation_count == len(expected_boxes)


def test_boxes_of_two_sites_fill_no_pool():
    site = Site(2, "ab")
    site.state.gateway_sites["other"] = 2
    capacity = Capacity(2, 4.0, 10.0, 50.0, ("data",), ("trainer",))
    for box in "xy":
        site.report(link.BoxJoined(1, Hello(1, box, "other", capacity, [], [])))
    site.submit(evaluation_box_count=2)

    assert grant_leases(site, "axby")[1] == "axb"


def test_box_without_a_result_has_a_replacement_until_it_sends_one():
    scenario = Scenario()
    scenario.submit(evaluation_box_count=1)

    evaluators = [run_round(scenario, failing_boxes) for failing_boxes in ("a", "a", "", "")]

    assert evaluators == ["a", "ab", "ab", "a"]
    assert [x.evaluation_count for x in scenario.state.tasks["task"].versions] == [0, 1, 2, 1, 0]


def test_evaluation_that_fails_everywhere_does_not_spread_to_every_lease():
    scenario = Scenario()
    scenario.submit(evaluation_box_count=1)

    assert [run_round(scenario, "abc") for _ in range(4)] == ["a", "ab", "ac", "a"]


def test_failing_box_does_not_complete_a_pool():
    site = Site(2, "abc")
    site.submit(evaluation_box_count=1)
    run_round(site, "a")

    assert grant_leases(site, "abc")[1] == "abc"


def test_box_without_one_members_result_has_a_replacement():
    scenario = Scenario()
    for name in ("task", "other"):
        scenario.submit(name, evaluation_box_count=1, **FAMILY)
    scenario.compose("task")
    run_round(scenario, "")  # Each evaluation has the scalars of only one member.

    assert grant_leases(scenario, "abc")[1] == "ab"


def test_box_without_a_result_keeps_its_replacement_after_a_split():
    scenario = Scenario()
    for name in ("task", "other"):
        scenario.submit(name, evaluation_box_count=1, **FAMILY)
    scenario.compose("task")
    run_round(scenario, "a")

    split_job(scenario.context, scenario.get_job("task"), [["task"], ["other"]])

    assert grant_leases(scenario, "abc")[1] == "ab"


@pytest.mark.parametrize("has_result", [False, True])
def test_box_that_goes_offline_without_its_result_has_a_replacement(has_result):
    scenario = Scenario()
    scenario.submit(evaluation_box_count=1)
    lease = scenario.grant("a")
    if has_result:
        send_evaluation(scenario, lease, 1.0)
    scenario.report(link.BoxLeft("a", 1, 0.0))

    assert grant_leases(scenario, "bc")[1] == ("" if has_result else "b")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="7.188: the others have their leases")
def test_version_on_which_a_box_first_fails_has_a_result():
    scenario = Scenario()
    scenario.submit(evaluation_box_count=1)
    run_round(scenario, "a")

    assert scenario.state.tasks["task"].versions[0].evaluation_count == 1
