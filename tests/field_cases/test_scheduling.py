"""Cases that the scheduler meets in virtual time."""

import pytest
from msgspec.structs import replace
from support.scheduling import create_boxes, create_task, create_workload

from lomara.simulation.virtual.simulator import Simulator
from lomara.simulation.workload import Scale, load_workload
from lomara.verification.history import LeaseEnd, VersionPublished
from lomara.verification.report import create_report

pytestmark = pytest.mark.slow


def test_nearly_equal_shares_converge_without_a_preemption_loop():
    """61 slots cannot be divided evenly, so some task is always under its entitlement."""
    tasks = [create_task(f"task-{index}", "tenant", weight=1 + index / 1000) for index in range(4)]
    fleet = [create_boxes(61, slot_count=1)]
    events = Simulator(create_workload(fleet, tasks, 2400, speed_sigma=0.2)).run()
    later = [event for event in events if 600 < event.time < 2400]

    assert create_report(events, include_bound=False).worst_share >= 0.9
    assert {event.outcome for event in later if isinstance(event, LeaseEnd)} == {"uploaded"}
    assert len({event.task for event in later if isinstance(event, VersionPublished)}) == 4


def test_every_task_publishes_while_devices_drop_out():
    workload = replace(load_workload("hard-heavy-dropout", Scale(0.25)), duration_seconds=1300)
    events = Simulator(workload).run()
    published = {event.task for event in events if isinstance(event, VersionPublished)}

    assert any(isinstance(event, LeaseEnd) and event.outcome == "vanished" for event in events)
    assert not create_report(events, include_bound=False).is_broken
    assert published == {task.name for task in workload.tasks}
