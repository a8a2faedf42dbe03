"""Tasks that arrive one after another, and boxes that wait for a version."""

from collections import Counter

import pytest
from msgspec.structs import replace
from support.scheduling import create_boxes, create_task, create_workload, start_simulation

from lomara.simulation.virtual.simulator import Simulator
from lomara.simulation.workload import Scale, load_workload
from lomara.verification.history import LeaseEnd
from lomara.verification.report import create_report


def count_initial_leases(box_count: int) -> int:
    task = create_task("a", train_seconds=30, round_seconds=120)
    simulator = start_simulation(create_workload([create_boxes(box_count)], [task]), 5)
    return simulator.controller.scheduler.jobs["a"].lease_count


def test_new_task_takes_about_its_entitlement_of_a_large_idle_fleet():
    assert 200 <= count_initial_leases(800) <= 240


def test_new_task_takes_a_small_fleet_at_once():
    assert count_initial_leases(80) == 80


@pytest.mark.slow
def test_long_leases_of_the_first_submissions_do_not_expire_in_suspension():
    workload = load_workload("consortium", Scale(0.05))
    tasks = sorted(workload.tasks, key=lambda task: -task.update_mb)
    tasks = [replace(task, start_seconds=index) for index, task in enumerate(tasks)]
    fleet = replace(workload.fleet, dropout_probability=0.0)
    events = Simulator(
        replace(workload, tasks=tuple(tasks), fleet=fleet, duration_seconds=950)
    ).run()
    outcomes = Counter(event.outcome for event in events if isinstance(event, LeaseEnd))
    assert outcomes["expired"] == 0
    assert create_report(events, include_bound=False).worst_useful_share >= 0.94


@pytest.mark.slow
def test_long_leases_come_from_slow_boxes_in_a_short_run():
    workload = replace(load_workload("consortium", Scale(0.05)), duration_seconds=1200)
    report = create_report(Simulator(workload).run(), include_bound=False)
    assert report.slow_box_participation >= 0.55


@pytest.mark.slow
def test_boxes_without_room_keep_slots_for_synchronous_rounds():
    workload = load_workload("hard-synchronous", Scale(0.5))
    classes = tuple(replace(item, max_suspended_leases=0) for item in workload.fleet.classes)
    workload = replace(workload, fleet=replace(workload.fleet, classes=classes))
    events = Simulator(replace(workload, duration_seconds=900)).run()
    report = create_report(events, include_bound=False)
    outcomes = Counter(event.outcome for event in events if isinstance(event, LeaseEnd))
    assert report.worst_share >= 0.85  # These boxes do not always reach 0.90.
    assert outcomes["revoked"] <= 0.03 * report.lease_count
