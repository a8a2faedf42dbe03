"""Each rule of the scheduling policy by itself, on one job or one box."""

import math

import pytest
from msgspec.structs import replace
from support.replicas import Replicas
from support.scheduling import create_boxes, create_task, create_workload, start_simulation

from lomara.core.commands import ChangeSlices, GrantLease, PreemptLease
from lomara.scheduling import lag, policy
from lomara.scheduling.packing import Packing, can_wait, divide_uplink, keep_slices
from lomara.scheduling.work import Work, create_offer, create_remainder


def create_job(entitled_slot_count=100, **keys):
    """Return a job with no lease, lag or DRF allocation, whose leases take 60 s."""
    workload = create_workload([create_boxes(1)], [create_task("a", dataset="absent", **keys)])
    job = start_simulation(workload, 0).controller.scheduler.jobs["a"]
    job.lease_seconds = 60
    job.set_entitlement(entitled_slot_count, 0.0)
    lag.update_lag(job, 0.0, 0.0)
    return job


def advance_job(job, slot_count, start_time, end_time):
    job.ledger.add_slots(slot_count - job.ledger.slot_count, start_time)
    for time in range(start_time + 1, end_time + 1):
        lag.update_lag(job, 1.0, time)
        lag.update_priority(job, time)


def test_lag_is_the_shortfall_in_seconds_of_the_entitlement():
    job = create_job()
    advance_job(job, 46, 0, 20)
    assert job.lag_seconds == pytest.approx(10)
    assert job.projected_lag == pytest.approx(10 + 0.5 * policy.HORIZON_SECONDS, abs=0.3)
    assert job.priority == pytest.approx(math.exp(job.projected_lag / policy.LAG_SCALE_SECONDS))


def test_surplus_repays_the_lag_but_earns_no_credit():
    job = create_job()
    advance_job(job, 46, 0, 20)
    advance_job(job, 200, 20, 300)
    assert job.lag_seconds == pytest.approx(0, abs=0.5)


def test_new_job_is_repaid_its_shortfall_from_a_larger_entitlement():
    job = create_job(1000)
    advance_job(job, 0, 0, 2)
    job.set_entitlement(100, 2.0)
    advance_job(job, 96, 2, 3)
    assert job.lag_seconds == pytest.approx(0.96 * 20 - policy.LAG_SCALE_SECONDS, abs=0.1)


def test_lag_is_bounded():
    job = create_job()
    advance_job(job, 0, 0, 500)
    assert job.lag_seconds == policy.MAX_LAG_SECONDS


def test_job_starves_after_staying_under_its_floor():
    job = create_job()
    advance_job(job, 0, 0, 2)
    assert job.starvation_time == 1 + policy.STARVATION_SECONDS
    advance_job(job, 96, 2, 3)
    assert job.starvation_time == math.inf


@pytest.mark.parametrize(("lag_seconds", "expected"), [(0, 1.5), (3, 1.0), (10, 0.96)])
def test_lagging_job_gives_up_its_drf_allocation_and_then_its_lost_time(lag_seconds, expected):
    job = create_job()
    job.drf_share, job.loss_fraction, job.lag_seconds = 1.5, 0.04, lag_seconds
    assert lag.get_target_share(job) == pytest.approx(expected)


@pytest.mark.parametrize(("round_seconds", "factor"), [(300, 1.0), (180, 1.05), (240, 1.1)])
def test_synchronous_target_covers_a_window_that_ends_in_mid_round(round_seconds, factor):
    job = create_job(max_staleness=0, round_seconds=round_seconds)
    assert lag.get_target_share(job) == pytest.approx(policy.TARGET_SHARE * factor)


def test_synchronous_job_is_judged_by_the_leases_that_it_has_started():
    job = create_job(max_staleness=0, round_seconds=300)
    job.lease_count, job.started_seconds = 100, 100 * 60
    job.ledger.add_slots(100, 0.0)
    lag.update_lag(job, 0.0, 0.0)
    assert lag.count_slots(job) == 100
    lag.update_lag(job, 0.0, 240.0)  # No later lease could finish, so the whole round is due.
    assert lag.count_slots(job) == 20


def test_job_is_paced_unless_its_rounds_divide_the_window():
    for round_seconds, is_paced in ((300, False), (450, True)):
        job = create_job(10, round_seconds=round_seconds)
        job.supply = type(job.supply)(box_count=100)
        lag.update_limits(job, 0.0)
        assert (job.paced_lease_count < 20) == is_paced


def create_work(least_uplink, part, megabits=100.0):
    return Work(create_job(), None, 1, 10.0, megabits, 1000.0, least_uplink, part)


@pytest.mark.parametrize(
    ("sizes", "expected"),
    [
        ([(1, 1), (1, 4)], [2, 8]),
        ([(3, 1), (1, 4)], [3, 7]),
        ([(3, 0), (1, 4)], [3, 7]),
        ([(3, 0)], [3]),
        ([(2, 1), (3, 2.5), (1, 5)], [2, 3, 5]),
    ],
)
def test_uplink_is_divided_by_parts_above_each_least_slice(sizes, expected):
    assert divide_uplink([create_work(*size) for size in sizes], 10) == pytest.approx(expected)


class OneBox:
    """A box that has run the task `held` for `age` seconds when the task `new` is offered."""

    def __init__(self, age=20, box_keys=None, new_keys=None, **held_keys):
        keys = {"train_seconds": 200, "round_seconds": 600} | held_keys
        held = create_task("held", **keys)
        new = create_task("new", start_seconds=age, max_leases=1, **(new_keys or {}))
        boxes = replace(create_boxes(1, slot_count=1), **(box_keys or {}))
        simulator = start_simulation(create_workload([boxes], [held, new]), age - 0.25)
        scheduler = self.scheduler = simulator.controller.scheduler
        simulator.timeline.run_tick()
        scheduler.follow()
        self.now, (self.box,) = scheduler.state.time, scheduler.fleet.boxes.values()
        (self.held,) = self.box.leases.values()
        self.held.job.unit_slot_count = 100.0  # As in a fleet where one lease matters little.

    def decide(self, new_lag, held_lag=0.0, is_starving=False):
        new, dispatcher = self.scheduler.jobs["new"], self.scheduler._dispatcher
        for job, seconds in ((new, new_lag), (self.held.job, held_lag)):
            job.projected_lag = seconds
            job.priority = math.exp(seconds / policy.LAG_SCALE_SECONDS)
        dispatcher._priorities[new.index] = dispatcher._slow_priorities[new.index] = new.priority
        new.starvation_time = 0.0 if is_starving else math.inf
        return [type(decision) for decision in dispatcher.decide(self.box, self.now)]


SUSPENSION = [ChangeSlices, GrantLease]


@pytest.mark.parametrize(("new_lag", "expected"), [(5, []), (15, SUSPENSION)])
def test_running_lease_yields_only_to_a_far_higher_priority(new_lag, expected):
    assert OneBox().decide(new_lag) == expected


def test_job_above_its_target_suspends_nothing():
    assert OneBox().decide(-1, held_lag=-100) == []


@pytest.mark.parametrize(("held_lag", "expected"), [(14, SUSPENSION), (17, [])])
def test_starving_job_displaces_any_job_that_stays_above_its_floor(held_lag, expected):
    assert OneBox().decide(18, held_lag, is_starving=True) == expected


def test_lease_is_not_suspended_past_its_deadline():
    assert OneBox(round_seconds=240, max_staleness=0).decide(60) == []


@pytest.mark.parametrize(("new_lag", "expected"), [(15, []), (17, SUSPENSION)])
def test_lease_with_little_slack_is_suspended_only_for_a_job_under_its_floor(new_lag, expected):
    box = OneBox(update_mb=200, train_seconds=10, round_seconds=400, max_staleness=0)
    assert box.decide(new_lag, held_lag=-20) == expected


@pytest.mark.parametrize(
    ("age", "is_starving", "expected"), [(5, True, [PreemptLease]), (5, False, []), (150, True, [])]
)
def test_box_without_room_revokes_only_a_young_lease_for_a_starving_job(age, is_starving, expected):
    box = OneBox(age, {"max_suspended_leases": 0})
    assert box.decide(25, is_starving=is_starving) == expected


def test_lease_of_a_job_that_was_paused_in_its_first_window_is_revoked():
    box = OneBox(150, {"max_suspended_leases": 0}, train_seconds=400)
    box.held.job.is_pending = False
    box.held.job.ledger.set_entitlement(0.0, box.now)
    assert box.decide(25, held_lag=-600, is_starving=True) == [PreemptLease]


def test_lease_that_ends_soon_is_not_revoked():
    box = OneBox(5, {"max_suspended_leases": 0}, train_seconds=30)
    assert box.decide(25, is_starving=True) == []


def test_remaining_work_follows_from_the_time_and_the_slices():
    box = OneBox(50, update_mb=100, train_seconds=12)  # The download takes 8 s, at 100 Mbps.
    work = create_remainder(box.box, box.held, box.now)
    assert (work.fixed_seconds, work.megabits) == pytest.approx((0, 800 - 30 * 10), abs=5)


def test_slices_stay_unless_a_change_saves_time():
    box = OneBox(update_mb=100)
    work = create_remainder(box.box, box.held, box.now)
    box.held.uplink_mbps = 9.5
    assert keep_slices([work], [10.0], 10.0) == [9.5]
    box.held.uplink_mbps = 5.0
    assert keep_slices([work], [10.0], 10.0) == [10.0]


def test_box_keeps_no_more_suspended_leases_than_it_declares():
    box = OneBox()
    offer = create_offer(box.box, box.scheduler.jobs["new"], box.now)
    waiting, empty = create_remainder(box.box, box.held, box.now), Packing(1, 4, 10, [])
    assert can_wait(box.box, empty, [offer], [waiting], 1.0, box.now)
    assert not can_wait(box.box, empty, [offer], [waiting, waiting], 1.0, box.now)


def get_slices(tasks, **fleet_keys):
    workload = create_workload([create_boxes(1)], tasks, **fleet_keys)
    (box,) = start_simulation(workload, 25).controller.state.boxes.values()
    return {lease.job: lease.uplink_mbps for lease in box.leases.values()}


def test_tenant_with_the_smaller_dominant_share_gets_more_of_the_uplink():
    keys = {"update_mb": 100, "round_seconds": 200}
    slices = get_slices(
        [create_task("heavy", compute_units=3, **keys), create_task("light", **keys)]
    )
    assert slices["light"] > 1.1 * slices["heavy"]


def test_slices_are_equal_where_uploads_borrow():
    tasks = [create_task("large", update_mb=200, round_seconds=300), create_task("small")]
    assert get_slices(tasks, borrow_uplink=True) == pytest.approx({"large": 5, "small": 5})


def test_slot_stays_idle_for_a_lease_that_needs_the_whole_box():
    keys = {"train_seconds": 100, "round_seconds": 30, "max_staleness": 5}
    small = [create_task(f"small-{n}", "small", start_seconds=33 * n, **keys) for n in range(3)]
    large = create_task("large", compute_units=4, start_seconds=150, **keys)
    boxes = replace(create_boxes(1), max_suspended_leases=0)
    state = start_simulation(create_workload([boxes], [*small, large]), 500).controller.state
    assert state.tasks["large"].acknowledged_count >= 1


def test_server_limit_bounds_the_leases_of_a_job():
    replicas = Replicas()
    replicas.submit_task("a")
    scheduler = replicas.leader.scheduler
    scheduler.set_lease_limits({"a": 1})
    count = 0
    for decision in scheduler.plan():
        decision.upload_worker = next(iter(replicas.leader.state.workers))
        replicas.leader.apply(decision)
        count += 1
    assert count == 1


def test_merged_lease_is_divided_by_entitlement():
    """Tenant b's other task can use almost nothing, so its merged task is owed its whole part."""
    tasks = [
        create_task("a", merge_family="f", train_seconds=120),
        create_task("b1", "b", merge_family="f", train_seconds=120),
        create_task("b2", "b", max_leases=1),
        create_task("c"),
    ]
    workload = create_workload([create_boxes(100, 1)], tasks, weights={"c": 4})
    controller = start_simulation(workload, 10).controller
    first, second = (controller.explain_share(name) for name in ("a", "b1"))
    assert second.entitled_slot_count == pytest.approx(first.entitled_slot_count - 1, abs=0.1)
    assert second.running_slot_count / first.running_slot_count == pytest.approx(
        second.entitled_slot_count / first.entitled_slot_count
    )


def test_large_compute_slices_go_to_the_boxes_with_more_compute_per_slot():
    narrow = replace(create_boxes(40, slot_count=4), name="narrow", compute_units=4)
    wide = replace(create_boxes(40), name="wide", compute_units=8)
    tasks = [create_task(f"small-{index}", compute_units=1) for index in range(5)]
    tasks.append(create_task("large", compute_units=3))
    state = start_simulation(create_workload([narrow, wide], tasks), 5).controller.state
    counts = [state.boxes[name].capacity.slot_count for name in state.jobs["large"].leases]
    assert counts.count(2) >= 4 * counts.count(4)
