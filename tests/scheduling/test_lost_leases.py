"""Limits on lost leases."""

from collections import Counter

import pytest
from msgspec.structs import replace

from lomara.simulation.virtual.generator import generate_workload
from lomara.simulation.virtual.simulator import Simulator
from lomara.simulation.workload import Scale, load_workload
from lomara.verification.history import LeaseEnd, LeaseStart

pytestmark = pytest.mark.slow


def list_lost_leases(workload, since: float = 0.0) -> list[LeaseEnd]:
    """Return the ends of the leases that started at or after `since` and were not uploaded."""
    events = Simulator(workload).run()
    started = {item.lease for item in events if isinstance(item, LeaseStart) and item.time >= since}
    ends = (item for item in events if isinstance(item, LeaseEnd) and item.lease in started)
    return [end for end in ends if end.outcome != "uploaded"]


def test_slow_hospitals_without_dropouts_lose_no_lease():
    workload = load_workload("hard-slow-hospitals", Scale(0.2))
    fleet = replace(workload.fleet, dropout_probability=0.0, speed_sigma=0.0)
    assert not list_lost_leases(replace(workload, fleet=fleet, duration_seconds=1500))


def test_box_is_revoked_at_most_once_in_a_window():
    workload = generate_workload(113)
    tasks = tuple(replace(task, start_seconds=0.0, stop_seconds=None) for task in workload.tasks)
    fleet = replace(workload.fleet, speed_sigma=0.0)
    workload = replace(workload, fleet=fleet, tasks=tasks, events=(), duration_seconds=600)
    revocations = {
        (end.lease.rpartition(":")[0], end.time)
        for end in list_lost_leases(workload)
        if end.outcome == "revoked" and end.time < 600
    }
    assert max(Counter(box for box, _ in revocations).values(), default=0) <= 1
