"""A task under its floor starts within 15 s on any box that can take it without harm."""

import random

import pytest
from support.scheduling import create_boxes, create_task, create_workload

from lomara.simulation.virtual.simulator import Simulator

pytestmark = pytest.mark.slow

BOUND_SECONDS = 15
# A lease is taken to be suspendable, and a task to be able to finish, with this much time to spare.
TIME_FACTOR = 2


def generate_workload(seed):
    """Long leases fill the fleet, and then two to four tasks arrive."""
    generator = random.Random(seed)
    slot_count = generator.choice((1, 2, 2, 4))
    boxes = create_boxes(generator.randint(10, 40), slot_count, compute_units=2 * slot_count + 1)
    tasks = [
        create_task(
            f"early-{index}",
            train_seconds=generator.uniform(100, 400),
            round_seconds=400,
            max_staleness=20,
            compute_units=generator.choice((1, 2)),
        )
        for index in range(slot_count + generator.randint(0, 2))
    ]
    for index in range(generator.randint(2, 4)):
        max_staleness = generator.choice((0, 1, 2))
        round_seconds = generator.choice((120, 200, 300))
        tasks.append(
            create_task(
                f"late-{index}",
                start_seconds=generator.uniform(20, 200),
                train_seconds=round_seconds * generator.uniform(0.1, 0.3 + max_staleness / 3),
                round_seconds=round_seconds,
                max_staleness=max_staleness,
                update_mb=generator.choice((2, 10)),
                compute_units=generator.choice((1, 2, 3)),
            )
        )
    weights = {task.name: generator.choice((1, 2, 4)) for task in tasks}
    return create_workload([boxes], tasks, 400, weights)


def estimate_seconds(box, job):
    megabits = job.upload_bytes * 8e-6
    return job.spec.train_seconds + megabits * box.capacity.slot_count / box.capacity.uplink_mbps


def can_start(state, box, job, spare_slot_counts):
    """`spare_slot_counts` has each task's slots above its floor."""
    spec, seconds = job.spec, estimate_seconds(box, job)
    stale_time = job.open_round.open_time + (spec.max_staleness + 1) * spec.round_seconds
    if box.name in job.leases or box.name in job.contributors or job.demand != "train":
        return False
    if state.time + TIME_FACTOR * seconds > stale_time:
        return False
    if box.free_slot_count and spec.compute_units <= box.free_compute_units:
        return True
    leases = [lease for lease in box.leases.values() if lease.running]
    seconds += sum(estimate_seconds(box, state.jobs[lease.job]) for lease in leases)
    suspended = [lease for lease in leases if lease.suspended]
    return len(suspended) < box.capacity.max_suspended_leases and any(
        not lease.suspended
        and spare_slot_counts[lease.job] >= lease.slot_count
        and spec.compute_units < box.free_compute_units + lease.compute_units
        and all(state.time + TIME_FACTOR * seconds < item.deadline for item in [lease, *suspended])
        for lease in leases
    )


def measure_longest_wait(seed):
    """Return how long a task under its floor could have started on one box, or -1 if never."""
    simulator = Simulator(generate_workload(seed))
    controller, state = simulator.controller, simulator.controller.state
    since_times, longest_seconds = {}, -1.0
    for time in range(1, 400):
        simulator.run_until(time)
        shares = {name: controller.explain_share(name) for name in state.jobs}
        spares = {name: s.running_slot_count - s.floor_slot_count for name, s in shares.items()}
        since_times = {
            (name, box.name): since_times.get((name, box.name), time)
            for name, job in state.jobs.items()
            if spares[name] < 0
            for box in state.boxes.values()
            if can_start(state, box, job, spares)
        }
        longest_seconds = max([longest_seconds, *(time - since for since in since_times.values())])
    return longest_seconds


@pytest.mark.parametrize("first_seed", range(0, 40, 10))
def test_task_under_its_floor_starts_within_the_bound(first_seed):
    waits = [measure_longest_wait(seed) for seed in range(first_seed, first_seed + 10)]
    assert max(waits) <= BOUND_SECONDS
    assert sum(seconds >= 0 for seconds in waits) >= 8
