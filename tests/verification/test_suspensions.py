"""How the checker judges suspensions, new slices, borrowed uplink, cancellations and misses."""

import pytest
from msgspec.structs import replace
from support.histories import check_events, create_boxes, create_lease, create_task

from lomara.protocol.errors import LomaraError
from lomara.verification.history import LeaseResume, LeaseSuspend, TaskStop
from lomara.verification.misses import classify_miss

TASKS = [create_task(name) for name in ("a", "b", "c")]


def get_device_seconds(*parts, **options):
    report = check_events(create_boxes(1), *parts, **options)
    return {name: task.worst_window.device_seconds for name, task in report.tasks.items()}


def list_violations(*parts, tasks=TASKS, **box_keys):
    return check_events(create_boxes(1, **box_keys), tasks, *parts).promises["capacity"].violations


@pytest.mark.parametrize(
    ("outcome", "expected_seconds"),
    [("uploaded", 70), ("vanished", 70), ("failed", 70), ("expired", 0), ("revoked", 0)],
)
def test_device_time_excludes_suspensions(outcome, expected_seconds):
    changes = [LeaseSuspend(20, "box-0:1"), LeaseResume(50, "box-0:1", 2)]
    lease = create_lease("box-0:1", "a", 0, 100, outcome)
    assert get_device_seconds(TASKS[0], lease, changes) == {"a": expected_seconds}


def test_expired_lease_with_only_a_new_slice_counts():
    lease = create_lease("box-0:1", "a", 0, 100, "expired")
    assert get_device_seconds(TASKS[0], lease, LeaseResume(50, "box-0:1", 2)) == {"a": 100}


def test_revoked_lease_counts_only_if_its_task_was_cancelled():
    leases = [
        create_lease("box-0:1", "a", 0, 100, "revoked"),
        create_lease("box-0:2", "a", 560, 600.1, "revoked"),
    ]
    assert get_device_seconds(TASKS[0], *leases, TaskStop(600, "a"), end_time=700) == {"a": 40}


def test_merged_lease_is_divided_by_entitlement():
    """Task c can use a tenth of a slot, so b has nearly all of its tenant's entitlement."""
    tasks = [
        create_task("a", merge_family="family"),
        create_task("b", merge_family="family", tenant="shared", max_leases=100),
        create_task("c", tenant="shared", round_seconds=200),
    ]
    lease = create_lease("box-0:1", "a b", 0, 600)
    report = check_events(create_boxes(1, slot_count=1), tasks, lease)

    first, second = (report.tasks[name].worst_window for name in "ab")
    assert first.device_seconds + second.device_seconds == pytest.approx(600)
    assert first.device_seconds / first.entitled_seconds == pytest.approx(
        second.device_seconds / second.entitled_seconds
    )


def create_swap(resume_time):
    return [
        create_lease("box-0:1", "a", 0, 100),
        LeaseSuspend(10, "box-0:1"),
        create_lease("box-0:2", "b", 10, 200),
        LeaseResume(resume_time, "box-0:1", 1),
        LeaseSuspend(50, "box-0:2"),
    ]


@pytest.mark.parametrize(
    ("resume_time", "expected_key"), [(50, None), (49, "slot_count"), (51, "max_suspended_leases")]
)
def test_swap_must_keep_the_slots_and_the_room(resume_time, expected_key):
    violations = list_violations(*create_swap(resume_time), slot_count=1, max_suspended_leases=1)
    assert [expected_key in text for text in violations] == [True] * bool(expected_key)


def test_suspension_on_a_box_without_room_is_a_violation():
    assert list_violations(*create_swap(50), max_suspended_leases=0)


@pytest.mark.parametrize(("uplink_mbps", "violation_count"), [(6, 0), (6.1, 1)])
def test_new_slice_must_fit_the_uplink(uplink_mbps, violation_count):
    leases = [create_lease(f"box-0:{name}", name, 0, 100, uplink_mbps=4) for name in "ab"]
    assert len(list_violations(*leases, LeaseResume(9, "box-0:a", uplink_mbps))) == violation_count


def test_suspension_of_an_ended_lease_is_no_history():
    with pytest.raises(LomaraError, match="after its lease_end"):
        list_violations(create_lease("box-0:1", "a", 0, 10), LeaseSuspend(20, "box-0:1"))


def create_upload(task, end_time, rates):
    start, end, ack = create_lease(f"box-0:{task}", task, 0, end_time, uplink_mbps=5)
    return [start, replace(end, upload_rates=rates), ack]


@pytest.mark.parametrize(
    ("first_rates", "second_rates", "expected_text"),
    [
        ([(10, 10), (20, 5), (30, 10)], [(20, 5), (30, 0)], None),
        ([(10, 10), (21, 5)], [(20, 5)], "brings uplink_mbps of box-0 to 15"),
        ([(10, 10), (20, 8)], [(20, 2)], "uploads at 2 Mbps"),
        ([(10, 11), (20, 5)], [(20, 5)], "brings uplink_mbps of box-0 to 11"),
    ],
)
def test_borrowed_uplink_must_be_given_back_at_once(first_rates, second_rates, expected_text):
    uploads = [create_upload("a", 50, first_rates), create_upload("b", 31, second_rates)]
    violations = list_violations(*uploads, borrow_uplink=True)
    assert [expected_text in text for text in violations] == [True] * bool(expected_text)


@pytest.mark.parametrize(("end_time", "violation_count"), [(20, 0), (20.001, 1)])
def test_upload_that_ends_as_it_starts_uses_no_uplink(end_time, violation_count):
    uploads = [create_upload("a", 50, [(10, 10)]), create_upload("b", end_time, [(20, 5)])]
    assert len(list_violations(*uploads, borrow_uplink=True)) == violation_count


@pytest.mark.parametrize(("borrow_uplink", "uplink_mbps"), [(False, None), (True, 5)])
def test_borrowing_needs_the_box_to_allow_it_and_no_declared_slice(borrow_uplink, uplink_mbps):
    tasks = [create_task("a", uplink_mbps=uplink_mbps)]
    upload = create_upload("a", 50, [(10, 10)])
    (violation,) = list_violations(upload, tasks=tasks, borrow_uplink=borrow_uplink)
    assert "its slice is 5" in violation


@pytest.mark.parametrize(
    ("share", "solo_share", "expected"),
    [(0.76, 0.8, "self-limited"), (0.74, 0.8, "conflict"), (0.89, 0.9, "conflict")],
)
def test_miss_is_self_limited_only_if_sharing_cost_little(share, solo_share, expected):
    assert classify_miss(share, solo_share) == expected
