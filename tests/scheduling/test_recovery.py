"""What the scheduler has learned about a box never keeps it idle or in memory for long."""

import gc

import msgspec
import pytest
from msgspec.structs import replace
from support.replicas import BOX_COUNT, WORKER_INFO, Replicas
from support.scheduling import create_boxes, create_task, create_workload, start_simulation

from lomara.core.commands import ChangeTask, MoveLease, RemoveBoxes, UpdateTask
from lomara.leadership.controller import Controller
from lomara.protocol.box import Hello, Release
from lomara.protocol.link import BoxJoined, BoxLeft, BoxSent, ReportFrame
from lomara.scheduling.estimates import expire_estimates
from lomara.scheduling.fleet import BoxGroup
from lomara.scheduling.scheduler import Scheduler
from lomara.scheduling.work import create_remainder


def send_reports(replicas, reports):
    worker = replicas.leader.state.workers[WORKER_INFO.name]
    frame = ReportFrame(worker.last_sequence + 1, reports)
    replicas.leader.receive(WORKER_INFO.name, worker.session, frame)


def count_groups():
    gc.collect()
    return sum(type(item) is BoxGroup for item in gc.get_objects())


@pytest.mark.parametrize("outcome", ["expired", "uploaded"])
def test_upload_to_a_paused_server_does_not_idle_its_box(outcome):
    task = create_task("a", update_mb=5, train_seconds=4, round_seconds=12, max_staleness=0)
    simulator = start_simulation(create_workload([create_boxes(10, 1)], [task]), 45)
    boxes = list(simulator.controller.state.boxes.values())[:5]
    while any(box.free_slot_count for box in boxes):
        simulator.run_until(simulator.timeline.now)
    for box in boxes:
        release = Release(next(iter(box.leases)), outcome, None, 0.4, 4.0, 14.0)
        simulator._worker.reports.append(BoxSent(release))
    sequences = [box.next_sequence for box in boxes]

    simulator.run_until(simulator.timeline.now + 240)
    for box, sequence in zip(boxes, sequences, strict=True):
        assert box.next_sequence - sequence >= 12


def test_capacities_that_no_box_declares_any_more_are_forgotten():
    initial_count = count_groups()
    replicas = Replicas()
    replicas.submit_task("a")
    box = replicas.leader.state.boxes["box0"]
    for index in range(200):
        capacity = replace(box.capacity, datasets=("data", f"export-{index}"))
        hello = Hello(1, box.name, box.site, capacity, [], [])
        send_reports(replicas, [BoxJoined(index + 2, hello)])
        replicas.run_for(0.25)

    assert replicas.leader.explain_share("a").running_slot_count == BOX_COUNT
    assert count_groups() - initial_count <= 40


def test_removed_box_is_forgotten_and_the_others_are_still_leased():
    replicas = Replicas()
    send_reports(replicas, [BoxLeft("box0", 1, 0.0)])
    replicas.leader.apply(RemoveBoxes(["box0"]))
    replicas.submit_task("a")

    assert replicas.run_for(5) == BOX_COUNT - 1
    for controller in (replicas.leader, replicas.follower):
        fleet = controller.scheduler.fleet
        assert "box0" not in fleet.boxes
        assert len(fleet.take_snapshot(include_offline=True).uplinks) == BOX_COUNT - 1


@pytest.mark.parametrize("restarts", [False, True])
def test_box_that_stalled_in_training_is_leased_again(restarts):
    task = create_task("a", train_seconds=4, round_seconds=12, max_staleness=0)
    simulator = start_simulation(create_workload([create_boxes(10, 1)], [task]), 2)
    boxes = list(simulator.controller.state.boxes.values())[:5]
    for box in boxes:
        release = Release(next(iter(box.leases)), "expired", None, 0.2, 60.0, 0.0)
        simulator._worker.reports.append(BoxSent(release))
    simulator.run_until(3)
    if restarts:
        simulator.controller = Controller.load(simulator.controller.save())
        simulator.controller.start_epoch(2, "node1")

    simulator.run_until(300)
    assert min(box.next_sequence for box in simulator.controller.state.boxes.values()) >= 12


@pytest.mark.parametrize("reconnects", [False, True])
def test_moved_lease_has_its_whole_upload_left(reconnects):
    task = create_task("a", update_mb=100, train_seconds=2, round_seconds=300)
    simulator = start_simulation(create_workload([create_boxes(1, 1)], [task]), 60)
    controller, fleet = simulator.controller, simulator._fleet
    (box,) = controller.scheduler.fleet.boxes.values()
    (lease,) = box.box.leases.values()
    controller.apply(MoveLease(lease.id, lease.upload_worker))
    if reconnects:
        (virtual_box,) = fleet._boxes.values()
        simulator._worker.reports.append(BoxLeft(box.box.name, virtual_box.connection, 0.0))
        fleet.set_home(box.box.site, simulator._worker)
    simulator.run_until(70)

    work = create_remainder(box, box.leases[lease.id], controller.state.time)
    assert work.megabits == pytest.approx(800 - 10 * 10, abs=10)
    assert not box.interrupted_leases


def test_slowdown_that_was_stored_without_an_expiry_time_expires():
    controller = Replicas().leader
    saved = msgspec.msgpack.decode(controller.scheduler.save())
    saved.pop("speed_expiry_times", None)
    saved["slowdowns"] = [3.0] * BOX_COUNT
    scheduler = Scheduler(controller.state, msgspec.msgpack.encode(saved), pytest.fail)
    for box in scheduler.fleet.boxes.values():
        assert box.slowdown == 3
        expire_estimates(box, 601)
        assert box.slowdown == 1


@pytest.mark.parametrize("declared_seconds", [2, 100, 5000])
def test_corrected_train_seconds_replaces_the_estimates(declared_seconds):
    task = create_task("a", train_seconds=20, round_seconds=40)
    simulator = start_simulation(create_workload([create_boxes(20, 1)], [task]), 0)
    controller = simulator.controller
    controller.apply(UpdateTask("a", {"train_seconds": declared_seconds}))
    assert controller.scheduler.jobs["a"].train_seconds == declared_seconds
    simulator.run_until(30)
    controller.apply(UpdateTask("a", {"train_seconds": 20}))
    update_count = controller.state.tasks["a"].acknowledged_count

    simulator.run_until(160)
    assert controller.state.tasks["a"].acknowledged_count - update_count >= 3 * 20
    assert controller.scheduler.jobs["a"].train_seconds == pytest.approx(20, rel=0.2)


def fail_leases(replicas):
    """Return the number of leases that failed."""
    lease_ids = [name for box in replicas.leader.state.boxes.values() for name in box.leases]
    send_reports(replicas, [BoxSent(Release(lease_id, "failed")) for lease_id in lease_ids])
    return len(lease_ids)


@pytest.mark.parametrize("is_resubmitted", [False, True])
def test_backoffs_end_when_their_task_is_changed_or_deleted(is_resubmitted):
    replicas = Replicas()
    replicas.submit_task("a")
    failure_count = 0
    while failure_count < 6 * BOX_COUNT:
        replicas.run_for(1)
        failure_count += fail_leases(replicas)
    if is_resubmitted:
        replicas.leader.apply(ChangeTask("a", "cancel"))
        replicas.leader.apply(ChangeTask("a", "delete"))
        replicas.submit_task("a")
    else:
        replicas.leader.apply(UpdateTask("a", {"config": {"is_corrected": True}}))

    assert replicas.run_for(8) == BOX_COUNT


def test_only_box_of_a_fleet_retries_after_each_backoff():
    replicas = Replicas()
    names = [f"box{index}" for index in range(1, BOX_COUNT)]
    send_reports(replicas, [BoxLeft(name, 1, 0.0) for name in names])
    replicas.leader.apply(RemoveBoxes(names))
    replicas.run_for(130)
    replicas.submit_task("a")
    # A sweep then takes 10 / 6 s, which has a rounding error.
    replicas.leader.apply(UpdateTask("a", {"round_seconds": 10, "train_seconds": 10}))
    for backoff_seconds in (0, 2, 4, 8, 16):
        replicas.run_for(backoff_seconds + 7)
        assert fail_leases(replicas) == 1
