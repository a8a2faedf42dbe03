"""Each rule of the checker, on the smallest history that breaks it."""

import pytest
from msgspec.structs import replace
from support.histories import check_events, create_boxes, create_lease, create_task, create_version

from lomara.verification import history

SETUP = [*create_boxes(2), create_task("a"), create_task("b", min_updates=2)]
LEASE = create_lease("box-0:1", "a", 1, 10)
VERSION = create_version("a", 1, 20, ["box-0:1"])
SECOND_LEASE = create_lease("box-0:2", "a", 21, 30)
SECOND_VERSION = create_version("a", 2, 40, ["box-0:2"])
PARTITION = [
    history.FaultStart(5, "partition", ("node1",)),
    history.FaultEnd(50, "partition", ("node1",)),
]


def create_read(version, start_time, time, reader="reader", digest=None):
    digest = digest or f"digest-{version}"
    return history.VersionRead(time, reader, "a", version, digest, start_time, "node1")


def create_sketched_round(sketch):
    leases = [*create_lease("box-0:1", "a", 1, 10), *create_lease("box-1:1", "a", 1, 10)]
    leases[1] = replace(leases[1], sample_count=1, sketch={"a": [4.0]})
    leases[4] = replace(leases[4], sample_count=3, sketch={"a": [8.0]})
    return [
        leases,
        create_version("a", 1, 20, ["box-0:1", "box-1:1"], weights=[1, 3], sketch=sketch),
    ]


def create_pending_minimum(**keys):
    """Task b has acknowledged its two updates, so both count, however much they differ."""
    leases = [*create_lease("box-0:1", "b", 1, 10), *create_lease("box-1:1", "b", 1, 10)]
    leases[1] = replace(leases[1], sample_count=1, sketch={"b": [4.0]})
    leases[4] = replace(leases[4], sample_count=1001, sketch={"b": [1e9]})
    return [leases, history.Pending(601, "b", ["box-0:1", "box-1:1"], **keys)]


def create_failed_lease(lease, task, start_time, end_time, **keys):
    return create_lease(lease, task, start_time, end_time, "failed", **keys)


def create_cut_off_lease(commit_time, start_time):
    start, *others = create_failed_lease("box-0:1", "a", start_time, 30, node="node1")
    return [PARTITION, replace(start, commit_time=commit_time), others]


BROKEN_CASES = {
    "grant committed just after the cut": ("minority", "granted", create_cut_off_lease(5.01, 5.1)),
    "lost update": ("exactly_once", "in no version", [LEASE]),
    "two versions": (
        "exactly_once",
        "twice",
        [LEASE, VERSION, create_version("a", 2, 40, ["box-0:1"])],
    ),
    "one manifest": ("exactly_once", "twice", [LEASE, create_version("a", 1, 20, ["box-0:1"] * 2)]),
    "published and pending": (
        "exactly_once",
        "twice",
        [LEASE, VERSION, history.Pending(101, "a", ["box-0:1"])],
    ),
    "other task": ("exactly_once", "of task b", [create_lease("box-0:1", "b", 1, 10), VERSION]),
    "merged member": (
        "exactly_once",
        "no version of b",
        [create_lease("box-0:1", "a b", 1, 10), VERSION],
    ),
    "not uploaded": (
        "exactly_once",
        "as failed",
        [create_failed_lease("box-0:1", "a", 1, 9), VERSION],
    ),
    "unknown ack": ("exactly_once", "never started", [history.Ack(3, "box-0:9")]),
    "late round": (
        "exactly_once",
        "before version 1 was due",
        [
            LEASE,
            VERSION,
            create_lease("box-1:1", "a", 1, 10),
            create_version("a", 2, 40, ["box-1:1"]),
        ],
    ),
    "cancelled task": (
        "exactly_once",
        "did not publish",
        [LEASE, history.TaskStop(50, "a"), history.Pending(101, "a", ["box-0:1"])],
    ),
    "overdue minimum": ("exactly_once", "has not published", create_pending_minimum()),
    "minimum of a cancelled task": (
        "exactly_once",
        "did not publish",
        create_pending_minimum(is_cancelled=True),
    ),
    "wrong tensors": ("exactly_once", "is wrong", create_sketched_round([7.001])),
    "gap": ("versions", "after version 0", [LEASE, replace(VERSION, version=2)]),
    "repeat": (
        "versions",
        "after version 1",
        [LEASE, VERSION, SECOND_LEASE, replace(SECOND_VERSION, version=1)],
    ),
    "stale read": ("versions", "was visible", [LEASE, VERSION, create_read(0, 21, 22)]),
    "backward read": (
        "versions",
        "was visible",
        [LEASE, VERSION, create_read(1, 18, 19), create_read(0, 19.1, 19.5, "other")],
    ),
    "changed bytes": (
        "versions",
        "digest",
        [LEASE, VERSION, create_read(1, 21, 22, digest="other")],
    ),
    "unpublished read": ("versions", "never published", [create_read(1, 21, 22)]),
    "slots": (
        "capacity",
        "slot_count",
        [
            create_failed_lease("box-0:1", "a", 1, 9),
            create_failed_lease("box-0:2", "b", 2, 9, slot_count=2),
        ],
    ),
    "compute": (
        "capacity",
        "compute_units",
        [
            create_failed_lease("box-0:1", "a", 1, 9),
            create_failed_lease("box-0:2", "b", 2, 9, compute_units=3.5),
        ],
    ),
    "uplink": (
        "capacity",
        "uplink_mbps",
        [create_failed_lease("box-0:1", "a", 1, 9, uplink_mbps=10.1)],
    ),
    "refusal": (
        "capacity",
        "for capacity",
        [history.LeaseRefused(1, "box-0:1", "box-0", "capacity")],
    ),
    "offline": (
        "capacity",
        "offline",
        [history.BoxDown(1, "box-0"), create_failed_lease("box-0:1", "a", 2, 9)],
    ),
    "thin round": (
        "minimum",
        "from 1 boxes",
        [
            create_lease("box-0:1", "b", 1, 5),
            create_lease("box-0:2", "b", 6, 10),
            create_version("b", 1, 20, ["box-0:1", "box-0:2"]),
        ],
    ),
    "no samples": (
        "minimum",
        "from 0 boxes",
        [LEASE[0], replace(LEASE[1], sample_count=0), VERSION],
    ),
    "two leases": (
        "minimum",
        "holds two",
        [create_failed_lease("box-0:1", "a", 1, 9), create_failed_lease("box-0:2", "a", 2, 9)],
    ),
    "one base version": (
        "minimum",
        "base version 0",
        [
            create_lease("box-0:1", "a", 1, 5, base_versions=(0,)),
            create_lease("box-0:2", "a", 6, 9, base_versions=(0,)),
            create_version("a", 1, 20, ["box-0:1", "box-0:2"]),
        ],
    ),
    "minority grant": (
        "minority",
        "granted",
        [PARTITION, create_failed_lease("box-0:1", "a", 20, 30, node="node1")],
    ),
    "minority version": (
        "minority",
        "published",
        [PARTITION, LEASE, replace(VERSION, node="node1")],
    ),
}

KEPT_CASES = {
    "two rounds": [LEASE, VERSION, SECOND_LEASE, SECOND_VERSION, create_read(2, 41, 42)],
    "pending": [LEASE, history.Pending(101, "a", ["box-0:1"])],
    "lost receipt": [LEASE[:2], VERSION],
    "repeated receipt": [LEASE, VERSION, history.Ack(90, "box-0:1")],
    "right tensors": create_sketched_round([7.0]),
    "concurrent reads": [LEASE, VERSION, create_read(1, 18, 19), create_read(0, 18.5, 25, "other")],
    "reused capacity": [
        create_failed_lease("box-0:1", "a", 1, 9, uplink_mbps=10),
        create_failed_lease("box-0:2", "a", 9, 19, uplink_mbps=10),
    ],
    "vanished without lease_end": [
        create_failed_lease("box-0:1", "a", 1, 9, uplink_mbps=10)[0],
        history.BoxDown(5, "box-0"),
        create_boxes(1, time=30),
        create_failed_lease("box-0:2", "a", 31, 39, uplink_mbps=10),
    ],
    "grant in flight": [PARTITION, create_failed_lease("box-0:1", "a", 5.5, 9, node="node1")],
    "grant delayed by its worker": create_cut_off_lease(4.99, 20),
    "majority grant": [PARTITION, LEASE, VERSION],
    "healed partition": [PARTITION, create_failed_lease("box-0:1", "a", 51, 59, node="node1")],
}


@pytest.mark.parametrize("case", BROKEN_CASES)
def test_violation_breaks_only_its_promise(case):
    promise, expected_text, parts = BROKEN_CASES[case]

    report = check_events(SETUP, *parts, end_time=100)

    assert report.is_broken
    assert [name for name, result in report.promises.items() if result.violations] == [promise]
    assert expected_text in report.promises[promise].violations[0]


@pytest.mark.parametrize("case", KEPT_CASES)
def test_legal_history_breaks_no_promise(case):
    report = check_events(SETUP, *KEPT_CASES[case], end_time=100)

    assert not report.is_broken, report.promises


@pytest.mark.parametrize(("margin_seconds", "is_broken"), [(0.1, False), (0.3, True)])
def test_clock_skew_excuses_only_a_receipt_within_it(margin_seconds, is_broken):
    late_lease = create_lease("box-1:1", "a", 1, 10)
    [ack] = [line for line in late_lease if isinstance(line, history.Ack)]
    version = replace(VERSION, due_time=ack.time + margin_seconds)
    parts = (SETUP, LEASE, version, late_lease, create_version("a", 2, 40, ["box-1:1"]))

    report = check_events(*parts, end_time=100, clock_skew_seconds=0.2)

    assert report.is_broken == is_broken
