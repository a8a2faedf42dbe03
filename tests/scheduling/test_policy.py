"""The scheduler's behaviour in virtual time, judged from the boxes' histories."""

from collections import Counter
from itertools import pairwise

import pytest
from msgspec.structs import replace
from support.scheduling import create_boxes, create_task, create_workload, start_simulation

from lomara.core.commands import ChangeTask
from lomara.leadership.feasibility import check_feasibility
from lomara.protocol.box import Release
from lomara.protocol.link import BoxSent
from lomara.simulation.virtual import boxes as virtual_boxes
from lomara.simulation.virtual.boxes import VirtualFleet
from lomara.simulation.virtual.generator import generate_workload
from lomara.simulation.virtual.simulator import Simulator
from lomara.simulation.workload import Scale, WorkloadEvent, create_task_spec, load_workload
from lomara.verification.history import LeaseEnd, LeaseStart, VersionPublished
from lomara.verification.report import create_report


def simulate(workload):
    events = Simulator(workload).run()
    return events, create_report(events, include_bound=False)


def count_outcomes(events, since=0.0):
    """Count the leases that started at or after `since`, by (task, outcome)."""
    starts = {e.lease: e for e in events if isinstance(e, LeaseStart) and e.time >= since}
    ends = (event for event in events if isinstance(event, LeaseEnd) and event.lease in starts)
    return Counter((starts[end.lease].tasks[0], end.outcome) for end in ends)


def list_version_times(events, task):
    return [e.time for e in events if isinstance(e, VersionPublished) and e.task == task]


@pytest.mark.slow
def test_consortium_meets_its_three_targets_together():
    fleet_scale = 0.05
    workload = replace(load_workload("consortium", Scale(fleet_scale)), duration_seconds=1810)
    _, report = simulate(workload)
    assert not report.is_broken
    assert report.worst_useful_share >= 0.9
    assert report.updates_per_hour >= 47_000 * fleet_scale
    assert report.slow_box_participation >= 0.5


@pytest.mark.slow
@pytest.mark.parametrize(
    "name",
    [
        "hard-site-outages",
        "hard-weight-changes",
        "hard-idle-fleet",
        "hard-slow-links",
        "hard-scarce-datasets",
    ],
)
def test_hard_workload_keeps_every_promise(name):
    workload = replace(load_workload(name, Scale(0.25)), duration_seconds=1300)
    _, report = simulate(workload)
    assert report.promises["share"].verdict == "kept"
    assert not report.is_broken


@pytest.mark.parametrize("seed", range(3))
def test_extreme_workload_keeps_every_safety_promise(seed):
    workload = replace(generate_workload(seed + 3, is_extreme=True), duration_seconds=400)
    _, report = simulate(workload)
    assert report.lease_count > 0
    assert not report.is_broken


def test_simulation_is_deterministic():
    workload = replace(load_workload("hard-tiny-fleet"), duration_seconds=400)
    assert Simulator(workload).run() == Simulator(workload).run()


def test_families_split_as_planted():
    tasks = [
        create_task(
            name, "t", merge_family="f", true_cluster=name[0], train_seconds=20, round_seconds=20
        )
        for name in ("a1", "a2", "b1", "b2")
    ]
    simulator = Simulator(create_workload([create_boxes(40, slot_count=1)], tasks))
    simulator.run_until(600)
    assert sorted(simulator.controller.state.jobs) == ["a1+a2", "b1+b2"]
    assert not create_report(simulator.run(), include_bound=False).is_broken


def test_small_leases_do_not_starve_a_lease_that_fills_the_box():
    small = [create_task(f"small-{n}", "small", train_seconds=40 + 7 * n) for n in range(4)]
    large = create_task("large", compute_units=4, train_seconds=120, start_seconds=100)
    workload = create_workload([create_boxes(60)], [*small, large], 900, speed_sigma=0.2)
    assert simulate(workload)[1].worst_share >= 0.9


@pytest.mark.slow
def test_windows_of_a_task_continue_across_its_split():
    simulator = start_simulation(load_workload("consortium-families", Scale(0.01)))
    controller, state = simulator.controller, simulator.controller.state
    name = next(name for name, task in state.tasks.items() if task.spec.merge_family)
    merged_job = state.tasks[name].job
    while state.tasks[name].job == merged_job:
        before = controller.explain_share(name)
        simulator.run_until(simulator.timeline.now)
    after = controller.explain_share(name)
    assert before.window_device_seconds > 0
    assert after.window_device_seconds == pytest.approx(before.window_device_seconds, 0.02)
    assert after.window_entitled_seconds == pytest.approx(before.window_entitled_seconds, 0.02)


@pytest.mark.slow
def test_synchronous_task_keeps_its_share_in_windows_that_end_in_mid_round():
    buffered = [create_task(f"buffered-{n}", train_seconds=70 + 11 * n) for n in range(5)]
    synchronous = create_task("synchronous", max_staleness=0, train_seconds=110, round_seconds=240)
    workload = create_workload([create_boxes(100)], [*buffered, synchronous], 1500, speed_sigma=0.1)
    assert simulate(workload)[1].worst_share >= 0.9


@pytest.mark.slow
def test_synchronous_task_keeps_its_share_while_its_rounds_lack_their_minimum():
    # It is owed 4 leases in each round_seconds, so every round is long overdue.
    tasks = [
        create_task("sync", train_seconds=90, round_seconds=180, max_staleness=0, min_updates=12),
        create_task("other", train_seconds=100),
    ]
    boxes = [create_boxes(200, slot_count=1)]
    _, report = simulate(create_workload(boxes, tasks, 1800, {"other": 99}, speed_sigma=0.1))
    assert not report.is_broken


@pytest.mark.slow
def test_speed_of_a_box_that_withholds_its_timings_is_learned_from_its_leases(monkeypatch):
    monkeypatch.setattr(virtual_boxes, "Release", lambda *fields: Release(*fields[:3]))
    keys = {"train_seconds": 80, "round_seconds": 120, "max_staleness": 0}
    tasks = [create_task("sync", **keys), *(create_task(name) for name in "abcde")]
    workload = create_workload([create_boxes(100)], tasks, 1200)
    _, report = simulate(workload)
    assert report.worst_share >= 0.9


def test_limited_task_that_fills_a_box_is_given_the_boxes_with_more_slots():
    small = [create_task(f"small-{n}", train_seconds=70 + 11 * n) for n in range(4)]
    limited = create_task("limited", compute_units=4, max_leases=10, train_seconds=100)
    boxes = [create_boxes(50), replace(create_boxes(50, slot_count=1), name="single")]
    events, report = simulate(create_workload(boxes, [*small, limited], 900, speed_sigma=0.1))
    starts = [e for e in events if isinstance(e, LeaseStart) and e.tasks == ("limited",)]
    assert {start.slot_count for start in starts} == {2}
    assert report.worst_share >= 0.9


def test_task_that_is_owed_less_than_one_lease_gets_leases_in_turn():
    others = [create_task(f"other-{n}", train_seconds=70 + 11 * n, weight=10) for n in range(3)]
    tasks = [replace(task, tenant="shared") for task in (*others, create_task("minor"))]
    workload = create_workload([create_boxes(10, slot_count=1)], tasks, 1500, speed_sigma=0.1)
    window = simulate(workload)[1].tasks["minor"].worst_window
    assert window.entitled_seconds < 300
    assert 0.5 < window.device_seconds / window.entitled_seconds < 1.5


def test_task_whose_minimum_needs_offline_boxes_is_not_unsatisfiable():
    tasks = [create_task("waiting", min_updates=20), create_task("stuck", min_updates=21)]
    outage = WorkloadEvent(10, "disconnect", "sites", 200, fraction=0.5)
    workload = create_workload([create_boxes(20)], tasks, events=[outage], site_count=4)
    jobs = start_simulation(workload, 100).controller.scheduler.jobs

    assert not any(job.can_publish for job in jobs.values())
    assert [name for name, job in jobs.items() if job.is_unsatisfiable] == ["stuck"]


def test_task_collects_updates_from_a_busy_fleet_that_is_still_under_its_minimum():
    tasks = [create_task("early", min_updates=30), create_task("a"), create_task("b")]
    events, _ = simulate(create_workload([create_boxes(20, slot_count=1)], tasks, 300))
    assert count_outcomes(events)["early", "uploaded"] == 20


@pytest.mark.slow
@pytest.mark.parametrize("seed", [22, 110])
def test_task_that_is_hard_to_place_keeps_its_share_from_the_first_window(seed):
    _, report = simulate(replace(generate_workload(seed), duration_seconds=750))
    assert report.worst_share >= 0.9


@pytest.mark.parametrize(("room", "least", "most"), [(1, 0, 0), (0, 25, 32)])
def test_late_task_revokes_leases_only_on_boxes_that_cannot_suspend_them(room, least, most):
    keys = {"train_seconds": 500, "round_seconds": 500}
    tasks = [create_task("early", **keys), create_task("late", start_seconds=30, **keys)]
    boxes = replace(create_boxes(60, slot_count=1), max_suspended_leases=room)
    events, report = simulate(create_workload([boxes], tasks, 1200))
    assert report.worst_share >= 0.9
    assert least <= count_outcomes(events)["early", "revoked"] <= most
    assert {outcome for _, outcome in count_outcomes(events, since=30)} == {"uploaded"}
    if room:
        assert {outcome for _, outcome in count_outcomes(events)} == {"uploaded"}


@pytest.mark.slow
def test_cancelled_task_keeps_its_last_window_and_the_other_takes_its_boxes():
    keys = {"train_seconds": 150, "round_seconds": 150, "stop_seconds": 1500}
    tasks = [create_task("cancelled", **keys), create_task("other")]
    boxes = [create_boxes(200, slot_count=1)]
    events, report = simulate(create_workload(boxes, tasks, 2000, speed_sigma=0.3))
    assert report.worst_share >= 0.9
    assert count_outcomes(events)["cancelled", "revoked"] > 0
    assert count_outcomes(events, since=1350)["cancelled", "uploaded"] > 0


def test_late_task_that_holds_some_boxes_revokes_the_leases_of_a_paused_task():
    paused = create_task("paused", train_seconds=500, round_seconds=600, max_leases=40)
    tasks = [paused, create_task("late", start_seconds=30)]
    boxes = replace(create_boxes(60, slot_count=1), max_suspended_leases=0)
    simulator = start_simulation(create_workload([boxes], tasks, 60), 20)
    simulator.controller.apply(ChangeTask("paused", "pause"))
    assert count_outcomes(simulator.run())["paused", "revoked"] > 30


def test_lease_that_took_the_whole_uplink_restarts_beside_a_new_task():
    tasks = [
        create_task("first", update_mb=400, round_seconds=300),
        create_task("second", start_seconds=20),
    ]
    _, report = simulate(create_workload([create_boxes(60)], tasks, 900))
    assert report.worst_share >= 0.9


def test_late_task_preempts_for_leases_that_barely_finish_in_time():
    keys = {"update_mb": 200, "round_seconds": 100}
    tasks = [create_task("first", **keys), create_task("second", start_seconds=20, **keys)]
    events, _ = simulate(create_workload([create_boxes(60)], tasks, 200))
    assert count_outcomes(events)["second", "uploaded"] >= 25


def test_task_that_runs_alone_leaves_the_uplink_that_it_hardly_needs():
    first = create_task("first", train_seconds=600, round_seconds=600)
    workload = create_workload(
        [create_boxes(20)], [first, create_task("late", start_seconds=300)], 950
    )
    events, report = simulate(workload)
    assert count_outcomes(events)["first", "revoked"] == 0
    assert report.tasks["late"].worst_share >= 0.9


def test_task_that_runs_alone_takes_the_uplink_that_shortens_its_lease():
    workload = create_workload([create_boxes(1)], [create_task("large", update_mb=100)], 10)
    start = next(event for event in simulate(workload)[0] if isinstance(event, LeaseStart))
    assert start.uplink_mbps > 9.4


def test_long_leases_get_the_slots_beside_a_task_that_needs_every_box():
    keys = {"train_seconds": 600, "round_seconds": 600}
    tasks = [create_task(name, **keys) for name in ("scarce", "a", "b", "c")]
    tasks.append(create_task("short", train_seconds=40))
    workload = create_workload([create_boxes(100)], tasks, weights={"scarce": 4})
    controller = start_simulation(workload).controller
    for status in map(controller.explain_share, "abc"):
        assert status.running_slot_count >= 0.8 * status.entitled_slot_count


@pytest.mark.slow
def test_synchronous_task_at_max_leases_does_not_idle_the_fleet():
    keys = {"train_seconds": 30, "round_seconds": 120, "max_staleness": 0, "max_leases": 40}
    tasks = [create_task("limited", **keys), *(create_task(name) for name in "ab")]
    _, report = simulate(create_workload([create_boxes(200, 1)], tasks, 1500, speed_sigma=0.2))
    assert min(report.tasks[name].worst_share for name in "ab") >= 0.9


def test_nothing_is_preempted_when_leases_end_soon():
    tasks = [create_task("early"), create_task("late", start_seconds=300)]
    workload = create_workload([create_boxes(60, slot_count=1)], tasks, 1000, speed_sigma=0.2)
    events, report = simulate(workload)
    assert report.worst_share >= 0.9
    assert count_outcomes(events)["early", "revoked"] == 0


def test_large_updates_finish_on_slow_links_beside_a_task_that_keeps_its_rounds():
    workload = load_workload("hard-slow-hospitals", Scale(0.2))
    fleet = replace(workload.fleet, dropout_probability=0.0, speed_sigma=0.0)
    events, report = simulate(replace(workload, fleet=fleet, duration_seconds=1500))
    outcomes = Counter(event.outcome for event in events if isinstance(event, LeaseEnd))
    assert outcomes.keys() <= {"uploaded", "revoked"}
    assert outcomes["revoked"] <= 0.025 * outcomes.total()
    assert report.worst_share >= 0.9
    assert min(report.tasks[name].version_count for name in ("imaging-a", "imaging-b")) >= 2
    times = list_version_times(events, "sensor")[:12]
    assert [later - earlier for earlier, later in pairwise(times)] == pytest.approx(
        [120] * 11, abs=1
    )


def test_box_with_a_slow_real_uplink_stops_getting_leases_that_it_cannot_finish():
    throttle = WorkloadEvent(0, "throttle", "boxes", fraction=0.5, factor=0.1)
    task = create_task("a", update_mb=50, train_seconds=20, round_seconds=100, max_staleness=0)
    events, _ = simulate(create_workload([create_boxes(20, 1)], [task], 500, events=[throttle]))
    outcomes = count_outcomes(events)
    assert outcomes["a", "uploaded"] == 50
    assert outcomes["a", "expired"] + outcomes["a", "revoked"] <= 20
    assert outcomes["a", "revoked"] <= 5


@pytest.mark.parametrize(("min_work_fraction", "expected_count"), [(1.0, 10), (0.3, 20)])
def test_slow_boxes_do_less_local_work_only_if_the_task_opts_in(min_work_fraction, expected_count):
    task = create_task(
        "a", update_mb=40, round_seconds=120, max_staleness=0, min_work_fraction=min_work_fraction
    )
    classes = [create_boxes(10, 1, uplink_mbps=4.5), create_boxes(10, 1, uplink_mbps=50)]
    events, _ = simulate(create_workload(classes, [task], 100))
    assert count_outcomes(events) == {("a", "uploaded"): expected_count}


def test_large_update_gets_most_of_the_uplink_beside_a_small_one():
    tasks = [create_task("large", update_mb=200, round_seconds=300), create_task("small")]
    state = start_simulation(create_workload([create_boxes(10)], tasks)).controller.state
    for box in state.boxes.values():
        slices = {lease.job: lease.uplink_mbps for lease in box.leases.values()}
        assert slices["large"] > 3 * slices["small"]
        assert sum(slices.values()) == pytest.approx(10)


@pytest.mark.slow
def test_drf_gives_the_surplus_to_the_task_with_the_least_dominant_share():
    simulator = start_simulation(load_workload("hard-drf-surplus", Scale(0.25)), 1200)
    statuses = [simulator.controller.explain_share(name) for name in ("heavy", "light-0")]
    heavy, light = statuses
    assert heavy.dominant_resource == "compute"
    assert heavy.entitled_slot_count == pytest.approx(light.entitled_slot_count)
    assert 0.93 <= heavy.window_share < 1.05
    assert light.window_share > 1.4
    totals = Counter()  # With so few leases, single instants vary by over 20%.
    for time in range(1200, 1500, 20):
        simulator.run_until(time)
        for name in ("heavy", "light-0"):
            totals[name] += simulator.controller.explain_share(name).dominant_share
    assert totals["heavy"] == pytest.approx(totals["light-0"], rel=0.1)


def test_trainer_that_always_fails_is_retried_ever_more_slowly(monkeypatch):
    failure_times = []

    def fail_leases(fleet, grant, upload_bytes):
        for order in grant.leases:
            failure_times.append(simulator.timeline.now)
            box = fleet._online_boxes[order.connection]
            box.home.reports.append(BoxSent(Release(order.lease, "failed", "ValueError")))

    monkeypatch.setattr(VirtualFleet, "start_leases", fail_leases)
    simulator = Simulator(create_workload([create_boxes(1)], [create_task("a")]))
    simulator.run_until(600)
    delays = [later - earlier for earlier, later in pairwise(failure_times)]
    assert 6 <= len(delays) <= 9
    assert delays[-1] > 100
    assert "leases failed" in simulator.controller.explain_share("a").reason


INFEASIBLE_KEYS = {
    "0 offer dataset 'absent'": {"dataset": "absent"},
    "compute_units=9, but the boxes with dataset 'common' declare at most 4": {"compute_units": 9},
    "needs 236 s to download, train and upload, but": {"update_mb": 200},
    "min_updates=5 boxes, but only 2 can": {"dataset": "rare", "min_updates": 5},
}


@pytest.mark.parametrize("expected", INFEASIBLE_KEYS)
def test_impossible_task_is_explained_with_numbers_and_others_proceed(expected):
    task = create_task("impossible", **INFEASIBLE_KEYS[expected])
    workload = create_workload([create_boxes(20)], [task, create_task("other")])
    controller = start_simulation(workload, 200).controller
    spec = create_task_spec(workload, task)
    (warning,) = check_feasibility(controller.scheduler, spec, task.update_bytes, task.update_bytes)
    assert expected in warning
    assert controller.explain_share("impossible").reason == warning
    assert len(controller.state.tasks["other"].versions) >= 3


def test_status_says_why_a_feasible_task_waits():
    tasks = [create_task("limited", max_leases=3), create_task("everywhere")]
    controller = start_simulation(create_workload([create_boxes(20)], tasks), 30).controller
    limited = controller.explain_share("limited")
    assert "max_leases=3" in limited.reason
    assert limited.window_device_seconds == pytest.approx(90, rel=0.05)
    assert "all 20 eligible boxes" in controller.explain_share("everywhere").reason


def test_short_leases_keep_their_share_on_boxes_that_cannot_suspend():
    seconds = {"heavy": (20, 10), "light": (30, 20), "short": (10, 8), "long": (40, 30)}
    tasks = [
        create_task(name, train_seconds=train, round_seconds=period, update_mb=0.01)
        for name, (train, period) in seconds.items()
    ]
    boxes = replace(create_boxes(40), max_suspended_leases=0)
    weights = {"heavy": 4, "light": 2, "short": 3, "long": 3}
    _, report = simulate(create_workload([boxes], tasks, 700, weights, speed_sigma=0.1))
    assert report.worst_share >= 0.9
