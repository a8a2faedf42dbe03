"""Shares, throughput and the other metrics, on histories whose values are known."""

import math

import pytest
from support.histories import check_events, create_boxes, create_lease, create_task, create_version

from lomara.verification import bound, history
from lomara.verification.report import create_report

ONE_BOX = [*create_boxes(1), create_task("a")]


def create_busy_periods(*periods, outcome="failed", **keys):
    return [
        event
        for index, (start_time, end_time) in enumerate(periods)
        for event in create_lease(f"box-0:{index}", "a", start_time, end_time, outcome, **keys)
    ]


@pytest.mark.parametrize(("idle_seconds", "verdict"), [(59.9, "kept"), (60.1, "broken")])
def test_every_sliding_window_counts(idle_seconds, verdict):
    # Only windows that start between about 500.3 and 500.4 hold both idle periods.
    half = idle_seconds / 2
    leases = create_busy_periods((0, 500.4), (500.4 + half, 1100.3 - half), (1100.3, 1800))

    report = check_events(ONE_BOX, leases, end_time=1800)

    assert report.worst_share == pytest.approx(1 - idle_seconds / 600, abs=1e-6)
    assert report.promises["share"].verdict == verdict
    assert report.worst_useful_share == 0


def test_share_is_not_evaluated_without_complete_window():
    report = check_events(create_boxes(1), create_task("a", time=1))

    assert report.promises["share"].verdict == "not evaluated"
    assert report.worst_share is None
    assert not report.is_broken


def test_revoked_lease_counts_for_nothing():
    assert check_events(ONE_BOX, create_busy_periods((0, 600), outcome="revoked")).worst_share == 0


def test_lease_counts_for_one_slot_unless_its_task_fills_the_box():
    report = check_events(ONE_BOX, create_busy_periods((0, 300), slot_count=2))

    assert report.worst_share == pytest.approx(0.5)


def test_device_time_stops_when_the_box_vanishes():
    outage = [history.BoxDown(300, "box-0"), *create_boxes(1, time=400)]

    report = check_events(ONE_BOX, outage, create_busy_periods((0, 600), outcome="vanished"))

    assert report.worst_share == pytest.approx(300 / 500)


@pytest.mark.parametrize(("busy_seconds", "verdict"), [(401, "kept"), (399, "broken")])
def test_task_with_few_leases_may_fall_short_by_one(busy_seconds, verdict):
    task = create_task("a", train_seconds=200, round_seconds=200)

    report = check_events(create_boxes(1), task, create_busy_periods((0, busy_seconds)))

    assert report.promises["share"].verdict == verdict


def test_merged_lease_is_divided_by_effective_weight():
    tasks = [create_task("a", tenant_weight=3), create_task("b")]

    report = check_events(create_boxes(1), tasks, create_lease("box-0:1", "a b", 0, 600, "failed"))

    assert [task.worst_window.device_seconds for task in report.tasks.values()] == [450, 150]


def test_task_that_can_never_reach_its_minimum_is_excluded():
    report = check_events(ONE_BOX, create_task("b", min_updates=2), create_busy_periods((0, 600)))

    assert "min_updates=2" in report.tasks["b"].exclusion
    assert report.worst_share == pytest.approx(1)


def test_throughput_latency_and_participation():
    fast_leases = [f"box-{index}:1" for index in range(3)]
    report = check_events(
        create_boxes(3),
        create_boxes(3, "slow", uplink_mbps=7.9),
        create_task("a", tenant_weight=3, update_mb=2),
        create_task("b", update_mb=2),
        *(create_lease(lease, "a", 600, 620) for lease in [*fast_leases, "slow-0:1"]),
        create_version("a", 1, 700, [*fast_leases, "slow-0:1"]),
        create_lease("slow-1:1", "b", 0, 20),
        create_version("b", 1, 599, ["slow-1:1"]),
        create_lease("slow-1:2", "b", 600, 620),
        create_version("b", 2, 700, ["slow-1:2"], due_time=690),
        end_time=1200,
    )

    assert report.updates_per_hour == pytest.approx(24**0.75 * 6**0.25)
    assert report.slow_box_participation == pytest.approx(0.5)
    assert (report.publish_lag_seconds.p50, report.publish_lag_seconds.max) == (2, 10)
    assert report.ack_latency_seconds.max == 1
    assert report.ingest_mb_per_second == pytest.approx(12 / 1200)


def test_online_ack_latency_leaves_out_a_receipt_that_waited_for_its_box():
    report = check_events(
        create_boxes(2),
        create_task("a"),
        create_lease("box-0:1", "a", 0, 20, is_acked=False),
        history.BoxDown(20.1, "box-0"),
        create_boxes(1, time=50.0),
        history.Ack(50.5, "box-0:1"),
        create_lease("box-1:1", "a", 0, 20),
        create_version("a", 1, 60, ["box-0:1", "box-1:1"]),
    )

    assert (report.ack_latency_seconds.max, report.online_ack_latency_seconds.max) == (30.5, 1)


def test_slow_box_threshold_follows_size_scale():
    events = [
        *create_boxes(1, uplink_mbps=0.1),
        *create_boxes(1, "slow", uplink_mbps=0.05),
        create_task("a"),
        *create_lease("slow-0:1", "a", 0, 20),
        create_version("a", 1, 30, ["slow-0:1"]),
        history.End(100, size_scale=0.01),
    ]

    assert create_report(events).slow_box_participation == pytest.approx(2)


def test_lease_gap_counts_only_time_with_a_free_eligible_slot():
    leases = [
        *create_lease("box-0:1", "a", 0, 100),  # The box has then contributed to version 0.
        create_version("a", 1, 200, ["box-0:1"]),
        *create_lease("box-0:2", "a", 207, 600, "failed"),
    ]

    assert check_events(ONE_BOX, leases).lease_gap_seconds == pytest.approx(7)


@pytest.mark.parametrize(("idle_box_count", "expected_seconds"), [(0, 0), (1, 600)])
def test_lease_gap_is_not_stretched_by_many_vanishing_boxes(idle_box_count, expected_seconds):
    events = [*create_boxes(50 + idle_box_count, slot_count=1), create_task("a")]
    for index in range(50):
        time = 10.0 * index + 7
        events += create_lease(f"box-{index}:1", "a", 0, time, "vanished")
        events.append(history.BoxDown(time + 0.001, f"box-{index}"))

    assert check_events(events).lease_gap_seconds == pytest.approx(expected_seconds, abs=0.01)


def test_bound_of_fleet_limited_by_slots():
    tasks = [create_task(name, train_seconds=60, round_seconds=30) for name in "ab"]

    report = check_events(create_boxes(100, slot_count=1), tasks, end_time=1200, include_bound=True)

    assert report.updates_per_hour_bound == pytest.approx(50 * 60, rel=0.005)


def test_bound_with_merged_classes_keeps_each_task_on_its_own_boxes(monkeypatch):
    events = [*create_boxes(90, slot_count=1), create_task("common")]
    events += create_boxes(10, "rare", slot_count=1, datasets=("data", "rare"))
    events += [create_task(name, dataset="rare") for name in "ab"]
    monkeypatch.setattr(bound, "MAX_EXACT_PAIR_COUNT", 0)
    monkeypatch.setattr(bound, "_MAX_MERGED_PAIR_COUNT", 0)

    report = check_events(events, end_time=1200, include_bound=True)

    expected = (90 * 5 * 5) ** (1 / 3) * 180
    assert report.updates_per_hour_bound == pytest.approx(expected, rel=0.005)


def test_bound_allows_for_dropouts():
    task = create_task("a", train_seconds=60, round_seconds=30)
    outages = [[history.BoxDown(time, "box-0"), *create_boxes(1, time=time)] for time in (700, 900)]

    report = check_events(create_boxes(1), task, *outages, end_time=1200, include_bound=True)

    hazard = 2 / 600
    expected = 3600 * hazard / math.expm1(hazard * 60)
    assert report.updates_per_hour_bound == pytest.approx(expected, rel=0.005)
