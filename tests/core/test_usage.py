"""The account of device time and bytes, the sites' metrics and the record of splits."""

import pytest
from msgspec.structs import astuple
from support.evaluations import run_evaluation_lease
from support.scenario import FAMILY, Scenario
from support.usage import START_TIME, get_usage

from lomara.coordinator.site_hours import list_clock_commands
from lomara.core import commands
from lomara.core.leases.lifecycle import count_running_leases
from lomara.core.state import RoundSummary
from lomara.core.updates.metrics import compute_means
from lomara.grouping.decision import decide_split, explain_split
from lomara.leadership.formats import decode_snapshot, encode_snapshot
from lomara.protocol import link
from lomara.protocol.box import Capacity, Hello, PrivacyRules, Release


def join_box(scenario, box, site="site", running=(), uploaded=(), releases=(), **keys):
    capacity = Capacity(2, 4.0, 10.0, 50.0, ("data",), ("trainer",), None, 1, **keys)
    hello = Hello(1, box, site, capacity, list(running), list(uploaded), releases)
    scenario.report(link.BoxJoined(1, hello))


@pytest.fixture
def scenario():
    scenario = Scenario()
    scenario.apply(commands.SetWallTime(START_TIME))
    join_box(scenario, "a")
    return scenario


def test_usage_is_kept_by_month_and_site_after_a_deletion_and_a_snapshot(scenario):
    scenario.submit()
    join_box(scenario, "b", "north")
    first, second = scenario.grant("a"), scenario.grant("b")
    scenario.advance(30)
    scenario.upload(first)
    scenario.report(link.BoxSent(Release(first, "uploaded")))
    scenario.publish()
    scenario.advance(40)
    scenario.report(link.BoxSent(Release(second, "failed", "KeyError", download_seconds=1.0)))
    for action in ("cancel", "delete"):
        scenario.apply(commands.ChangeTask("task", action))

    state, _ = decode_snapshot(encode_snapshot(scenario.state, b""))

    assert get_usage(state) == {
        ("2026-12", "site"): (30, 0, 100, 100),
        ("2027-01", "north"): (130, 0, 0, 100),
    }


@pytest.mark.parametrize(
    ("outcome", "is_resumed", "expected"),
    [
        ("uploaded", True, (14, 0, 100, 100)),
        ("uploaded", False, (10, 0, 100, 100)),
        ("expired", True, (0, 14, 0, 0)),
    ],
)
def test_suspended_time_is_excluded(scenario, outcome, is_resumed, expected):
    scenario.submit()
    lease = scenario.grant("a")
    scenario.advance(10)
    scenario.apply(commands.ChangeSlices("a", {lease: 0.0}))
    scenario.advance(25)
    if is_resumed:
        scenario.apply(commands.ChangeSlices("a", {lease: 5.0}))
    scenario.advance(4)
    scenario.report(link.BoxSent(Release(lease, outcome)))

    assert get_usage(scenario.state) == {("2026-12", "site"): expected}


def test_lease_that_trains_through_a_loss_of_the_quorum_is_counted_in_full(scenario):
    scenario.submit()
    lease = scenario.grant("a")
    scenario.advance(10)
    # A restarted coordinator leads 30 s later, and continues from the last batch's cluster time.
    for command in list_clock_commands(scenario.state, scenario.state.wall_time + 30):
        scenario.apply(command)
    scenario.advance(5)
    scenario.report(link.BoxSent(Release(lease, "uploaded", train_seconds=45.0)))

    assert get_usage(scenario.state) == {("2026-12", "site"): (45, 0, 100, 100)}


@pytest.mark.parametrize(
    ("is_listed", "train_seconds", "expected_seconds"),
    [
        (True, 0.0, 45),  # The site withholds timings.
        (False, 12.0, 15),  # It ended early in the outage, or the new leader's clock is ahead.
        (True, 15.0, 15),
        (False, 20.0, 20),
        (False, 1e6, 45),
        (False, 0.0, 15),
    ],
)
def test_outage_counts_as_far_as_both_the_box_and_the_wall_clock_show_it(
    scenario, is_listed, train_seconds, expected_seconds
):
    scenario.submit()
    lease = scenario.grant("a")
    scenario.advance(10)
    for seconds in (10, 20):
        scenario.apply(commands.SetWallTime(scenario.state.wall_time + seconds))
    if is_listed:
        join_box(scenario, "a", running=[lease])
    scenario.advance(5)
    scenario.report(link.BoxSent(Release(lease, "uploaded", train_seconds=train_seconds)))

    assert get_usage(scenario.state) == {("2026-12", "site"): (expected_seconds, 0, 100, 100)}


def test_lease_that_uploads_before_its_box_reconnects_counts_the_outage(scenario):
    scenario.submit()
    lease = scenario.grant("a")
    scenario.advance(10)
    scenario.apply(commands.SetWallTime(scenario.state.wall_time + 30))
    scenario.advance(5)
    join_box(scenario, "a", uploaded=[lease])

    assert get_usage(scenario.state)["2026-12", "site"][0] == 45


@pytest.mark.parametrize("outcome", ["uploaded", "failed"])
@pytest.mark.parametrize(
    ("outage_seconds", "box_seconds", "expected_seconds"),
    [(30, 25, 25), (30, 1e6, 45), (30, 4, 10), (0, 13, 13), (0, 1e6, 15)],
)
def test_lease_that_ends_while_its_box_is_offline_counts_by_its_repeated_release(
    scenario, outcome, outage_seconds, box_seconds, expected_seconds
):
    scenario.submit()
    lease = scenario.grant("a")
    scenario.advance(10)
    scenario.report(link.BoxLeft("a", 1, 0.0))
    scenario.apply(commands.SetWallTime(scenario.state.wall_time + outage_seconds))
    scenario.advance(5)
    release = Release(lease, outcome, download_seconds=1, train_seconds=box_seconds - 1)
    for _ in range(2):
        join_box(scenario, "a", uploaded=[lease] * (outcome == "uploaded"), releases=(release,))

    assert get_usage(scenario.state) == {("2026-12", "site"): (expected_seconds, 0, 0, 100)}


def test_outage_counts_no_time_beyond_the_deadline(scenario):
    scenario.submit()
    lease = scenario.state.boxes["a"].leases[scenario.grant("a")]
    scenario.apply(commands.SetWallTime(scenario.state.wall_time + 1e6))
    join_box(scenario, "a", running=[lease.id])
    scenario.report(link.BoxSent(Release(lease.id, "uploaded")))

    assert get_usage(scenario.state)["2027-01", "site"][0] == lease.deadline - lease.start_time


@pytest.mark.parametrize(("is_cancelled", "expected"), [(False, (0, 10)), (True, (10, 0))])
def test_revoked_lease_is_device_time_only_of_a_cancelled_task(scenario, is_cancelled, expected):
    scenario.submit()
    lease = scenario.grant("a")
    scenario.advance(10)
    if is_cancelled:
        scenario.apply(commands.ChangeTask("task", "cancel"))
        scenario.apply(commands.ChangeTask("task", "delete"))
    scenario.apply(commands.PreemptLease(lease))
    scenario.advance(3)
    scenario.report(link.BoxSent(Release(lease, "revoked")))

    assert get_usage(scenario.state) == {("2026-12", "site"): (*expected, 0, 0)}


@pytest.mark.parametrize(("running_count", "expected_seconds"), [(0, 6), (1, 35)])
def test_time_stops_when_a_box_vanishes_unless_it_kept_the_lease(
    scenario, running_count, expected_seconds
):
    scenario.submit()
    lease = scenario.grant("a")
    scenario.advance(10)
    scenario.report(link.BoxLeft("a", 1, 4.0))
    scenario.advance(20)
    join_box(scenario, "a", running=[lease] * running_count)
    scenario.advance(5)
    scenario.report(link.BoxSent(Release(lease, "failed")))

    assert get_usage(scenario.state) == {("2026-12", "site"): (expected_seconds, 0, 0, 0)}


def test_merged_lease_is_divided_by_tenant_and_task_weights(scenario):
    scenario.apply(commands.SetWeight("tenant", "large", 6.0))
    scenario.submit("x", tenant="large", merge_tenants=("small",), **FAMILY)
    scenario.submit("y", tenant="small", merge_tenants=("large",), **FAMILY)
    scenario.submit("other", tenant="large")
    scenario.compose("x")
    lease = scenario.grant("a", "x")
    scenario.advance(40)
    scenario.upload(lease)

    assert get_usage(scenario.state, "x") == {("2026-12", "site"): (30, 0, 90, 75)}
    assert get_usage(scenario.state, "y") == {("2026-12", "site"): (10, 0, 30, 25)}


def test_site_means_omit_a_site_that_requires_several_boxes(scenario):
    scenario.submit(min_updates=2, evaluation_box_count=4, retain_versions=1)
    join_box(scenario, "c", "north")
    join_box(scenario, "d", "strict", privacy=PrivacyRules(min_boxes=2))
    scenario.advance(1)
    for box, weight, loss in (("a", 1, 1.0), ("b", 3, 2.0), ("c", 1, 5.0), ("d", 1, 9.0)):
        run_evaluation_lease(scenario, box, loss, weight)
        lease, scalars = scenario.grant(box), {"task": {"loss": loss, "undeclared": 1.0}}
        update = link.Update(lease, weight, weight, 1.0, scalars)
        scenario.report(link.SumStored(scenario.create_blob(), [update]))
    task, expected = scenario.state.tasks["task"], {"site": {"loss": 1.75}, "north": {"loss": 5.0}}
    evaluations = task.versions[0].site_evaluations
    assert {site: compute_means(item.means) for site, item in evaluations.items()} == expected
    assert task.site_metrics == {}

    scenario.publish()

    assert {site: compute_means(item.means) for site, item in task.site_metrics.items()} == expected
    assert task.versions[0].site_evaluations == {}


def test_each_task_records_when_and_why_its_job_was_split(scenario):
    for name in "xyz":
        scenario.submit(name, **FAMILY)
    scenario.compose("x")
    scenario.upload(scenario.grant("a", "x"))
    scenario.publish("x")
    scenario.apply(commands.ChangeTask("z", "pause"))
    for _ in range(2):
        scenario.apply(commands.SplitJob([["x", "y"]], "they help each other"))

    assert [astuple(split) for split in scenario.state.tasks["x"].splits] == [
        ([["x", "y"], ["z"]], 1, START_TIME + 60, "task z was paused"),
        ([["x", "y"]], 1, START_TIME + 60, "they help each other"),
    ]
    assert len(scenario.state.tasks["z"].splits) == 1


def test_lease_that_a_split_shares_is_counted_once(scenario):
    for name in "xy":
        scenario.submit(name, **FAMILY)
    scenario.compose("x")
    scenario.grant("a", "x")
    scenario.apply(commands.SplitJob([["x"], ["y"]]))
    scenario.compose("y")
    scenario.grant("b", "y")

    assert count_running_leases(scenario.state) == 2


def test_explanation_has_the_measurements_of_the_decision():
    affinity = [[1.0, 0.5, -0.25], [0.5, 1.0, -0.25], [-0.25, -0.25, 1.0]]
    summaries = [RoundSummary(affinity, 100, [loss] * 3) for loss in (2.0, 1.8, 1.6, 1.5)]

    explanation = explain_split("xyz", summaries, decide_split("xyz", summaries))

    assert "-25% in 4 rounds" in explanation
    assert "0.500 within and -0.250 between groups" in explanation
