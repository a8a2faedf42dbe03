"""Histories that break a promise while the values that the cluster reports look consistent."""

import pytest
from msgspec.structs import replace
from support.histories import check_events, create_boxes, create_lease, create_task, create_version

from lomara.verification import history

SETUP = [*create_boxes(2), create_task("a"), create_task("whole", compute_units=4)]
LEASE = create_lease("box-0:1", "a", 1, 10, base_versions=(0,))
PARTITION = [
    history.FaultStart(20, "partition", ("node0",)),
    history.FaultEnd(50, "partition", ("node0",)),
]


def create_weighted_round(weights, total_weight, step, work_fraction=None, **keys):
    """Two boxes with 100 samples each send the deltas 1 and 3."""
    lease_ids, events = ["box-0:1", "box-1:1"], []
    for lease_id, delta in zip(lease_ids, (1.0, 3.0), strict=True):
        start, end, ack = create_lease(lease_id, "a", 1, 10, base_versions=(0,))
        events += [start, replace(end, sample_count=100, sketch={"a": [delta]}), ack]
        events[-2].work_fraction = work_fraction
    keys |= {"weights": weights, "total_weight": total_weight, "sketch": [step]}
    return [*events, create_version("a", 1, 20, lease_ids, **keys)]


def create_outlier_round(*outliers):
    """box-0 sends the delta 1 with 100 samples. Each outlier is (delta, sample count, weight)."""
    events, lease_ids, weights, step = create_boxes(1 + len(outliers))[2:], [], [], 0.0
    for index, (delta, sample_count, weight) in enumerate([(1.0, 100, 100), *outliers]):
        start, end, ack = create_lease(f"box-{index}:1", "a", 1, 10, base_versions=(0,))
        events += [start, replace(end, sample_count=sample_count, sketch={"a": [delta]}), ack]
        lease_ids.append(start.lease)
        weights.append(weight)
        step += delta * weight / 100
    keys = {"weights": weights, "total_weight": 100, "sketch": [step], "outliers": lease_ids[1:]}
    return [*events, create_version("a", 1, 20, lease_ids, **keys)]


def create_rounds(count, **keys):
    """Return versions from box-1, the last of which also lists box-0:1."""
    events = []
    for number in range(1, count + 1):
        time, leases = 20 * number, [f"box-1:{number}"] + ["box-0:1"] * (number == count)
        events += create_lease(leases[0], "a", time - 19, time - 9, base_versions=(number - 1,))
        events.append(create_version("a", number, time, leases, **keys))
    return events


CASES = {
    "negligible weight": ("exactly_once", "weight", create_weighted_round([1e-12, 100], 100, 3)),
    "unchanged model": ("exactly_once", "total_weight", create_weighted_round([100] * 2, 1e12, 0)),
    "doubled step": ("exactly_once", "total_weight", create_weighted_round([100] * 2, 100, 4)),
    "unreported work": (
        "exactly_once",
        "work_scale 2; expected 1",
        create_weighted_round([100] * 2, 200, 4, work_scale=2.0),
    ),
    "unscaled step": (
        "exactly_once",
        "sketch changed",
        create_weighted_round([100] * 2, 200, 2, work_fraction=2.0, work_scale=2.0),
    ),
    "false due times": ("exactly_once", "before version 2", LEASE + create_rounds(3, due_time=0)),
    "no publication": (
        "exactly_once",
        "has not published",
        [LEASE, history.Pending(601, "a", ["box-0:1"])],
    ),
    "future lease": (
        "exactly_once",
        "which starts",
        [create_version("a", 1, 20, ["box-0:1"]), create_lease("box-0:1", "a", 100, 110)],
    ),
    "too stale": (
        "exactly_once",
        "max_staleness",
        [create_lease("box-0:1", "a", 1, 70, base_versions=(0,)), create_rounds(4)],
    ),
    "grant delivered after the partition": (
        "minority",
        "granted",
        [PARTITION, create_lease("box-0:1", "a", 51, 60, "failed", commit_time=45)],
    ),
    "version seen after the partition": (
        "minority",
        "published",
        [PARTITION, LEASE, create_version("a", 1, 51, ["box-0:1"], due_time=30, commit_time=45)],
    ),
    "read in the partition": (
        "minority",
        "answered",
        [PARTITION, history.VersionRead(45, "reader", "a", 0, "digest-0", 44, "node0")],
    ),
    "understated slice": (
        "capacity",
        "compute_units",
        [LEASE, create_lease("box-0:2", "whole", 1, 10, compute_units=0)],
    ),
    "reduced capacity": (
        "capacity",
        "compute_units",
        [LEASE, create_boxes(1, time=2, compute_units=0.5)],
    ),
    "second update without a receipt": (
        "minimum",
        "base version 0",
        [
            LEASE[:2],
            create_lease("box-0:2", "a", 11, 15, base_versions=(0,)),
            create_version("a", 1, 20, ["box-0:1", "box-0:2"]),
        ],
    ),
    "false outlier": ("exactly_once", "is no outlier", create_outlier_round((2.0, 100, 1e-9))),
    "false outlier beside a true one": (
        "exactly_once",
        "box-2:1 is no outlier",
        create_outlier_round((1000.0, 100, 1e-4), (2.0, 100, 1e-9)),
    ),
    "outlier at full weight": (
        "exactly_once",
        "expected at most",
        create_outlier_round((1000.0, 100, 100)),
    ),
    "only outliers": (
        "minimum",
        "from 0 boxes",
        create_weighted_round([1, 1], 2, 2, outliers=["box-0:1", "box-1:1"]),
    ),
}


@pytest.mark.parametrize(("promise", "text", "events"), CASES.values(), ids=CASES)
def test_violation_is_reported(promise, text, events):
    result = check_events(SETUP, *events).promises[promise]

    assert result.verdict == "broken"
    assert any(text in violation for violation in result.violations)


@pytest.mark.parametrize(
    "outliers",
    [
        [(31.0, 100, 100 / 31**2)],
        [(1.0, 10**6, 1e-6)],
        [(1000.0, 100, 1e-4), (1.0, 50, 5e-5)],  # One sum, whose members share its verdict.
    ],
)
def test_history_of_an_earlier_release_may_have_reduced_weights(outliers):
    events = create_outlier_round(*outliers)

    assert check_events(SETUP, events).promises["exactly_once"].verdict == "kept"


@pytest.mark.parametrize(("tasks", "expected"), [("aa", "broken"), ("ab", "kept")])
def test_allowance_of_one_lease_is_not_renewed_in_every_window(tasks, expected):
    events = create_boxes(1, slot_count=1)
    events += [create_task(name, train_seconds=300, round_seconds=301) for name in "ab"]
    for index, time in enumerate(range(0, 3612, 301)):
        events += create_lease(f"box-0:{index}", tasks[index % 2], time, time + 300, "failed")

    assert check_events(events, end_time=3612).promises["share"].verdict == expected


def test_lease_without_an_end_does_not_count_indefinitely():
    events = [*create_boxes(1), create_task("a"), LEASE[0]]

    assert check_events(events, end_time=3600).promises["share"].verdict == "broken"
