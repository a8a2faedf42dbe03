"""Merge and split with dropouts, stale updates and failovers."""

import asyncio
from pathlib import Path

import pytest
from msgspec.structs import replace

from lomara.simulation.bench.workload import BenchOptions, run_workload
from lomara.simulation.clock import WorkloadClock
from lomara.simulation.faults.injector import FaultInjector
from lomara.simulation.virtual.simulator import Simulator
from lomara.simulation.workload import Scale, WorkloadEvent, load_workload
from lomara.testing.waiting import wait_until_async
from lomara.verification.history import BoxDown, FaultStart, LeaseStart, Recorder, VersionPublished
from lomara.verification.report import create_report

WORKLOAD_PATH = Path(__file__).with_name("families.toml")
EXPECTED_GROUPS = {
    "monitor": [["arrhythmia"], ["hypotension", "sepsis"]],
    "chest": [["fracture"], ["nodule", "pneumonia"]],
    "triage": [["acuity", "admission"], ["complaint"]],
}


# At time_scale=10, the share also counts every delay that other tests' CPU and disk use would add.
@pytest.mark.slow
@pytest.mark.exclusive
@pytest.mark.timeout(400)
def test_each_model_type_splits_as_planted_when_the_leader_is_killed_at_the_split(tmp_path):
    groups = {}

    async def kill_leader_at_each_split(
        injector: FaultInjector, clock: WorkloadClock, record: Recorder
    ) -> None:
        recovery_lock = asyncio.Lock()

        async def kill_leader() -> None:
            async with recovery_lock:
                kill = WorkloadEvent(clock.get_time(), "kill", "leader", duration_seconds=20)
                await injector.run_events([kill], clock, record)
                await asyncio.to_thread(injector.cluster.wait_until_ready)
                await wait_until_async(injector.are_all_voters, timeout=90, interval=0.1)

        # Polling continues during a recovery, which may end after the drain has split every job.
        with injector.cluster.create_client() as client:
            async with asyncio.TaskGroup() as kills:
                while len(groups) < len(EXPECTED_GROUPS):
                    await asyncio.sleep(0.02)
                    decided = {
                        family.name: sorted(map(sorted, family.groups))
                        for family in await asyncio.to_thread(client.list_families)
                        if family.affinity and not family.measuring
                    }
                    if decided.keys() - groups.keys():
                        groups.update(decided)
                        kills.create_task(kill_leader())

    options = BenchOptions(directory=tmp_path, drive_faults=kill_leader_at_each_split)
    report, events = run_workload(WORKLOAD_PATH, Scale(time_scale=10), options)

    assert groups == EXPECTED_GROUPS
    assert not report.is_broken, report.promises
    assert any(isinstance(event, FaultStart) for event in events)
    assert any(isinstance(event, BoxDown) for event in events)
    leases = {event.lease: event for event in events if isinstance(event, LeaseStart)}
    for task in load_workload(WORKLOAD_PATH).tasks:
        versions = [e for e in events if isinstance(e, VersionPublished) and e.task == task.name]
        [group] = [group for group in groups[task.merge_family] if task.name in group]
        job_sizes = {len(leases[lease].tasks) for version in versions for lease in version.leases}
        assert job_sizes == {3, len(group)}, task.name
        assert all(version.sketch is not None for version in versions), task.name
        assert versions[-1].quality > versions[0].quality + 0.1, task.name
        assert any(
            leases[lease].base_versions[0] < version.version - 1
            for version in versions
            for lease in version.leases
        ), f"{task.name} has no stale update"


@pytest.mark.slow
def test_each_task_keeps_its_share_when_the_leader_is_killed_at_each_split():
    workload = load_workload(WORKLOAD_PATH)
    for _ in EXPECTED_GROUPS:
        # A run is deterministic, so the next one is the same up to the kill that is added here.
        simulator = Simulator(workload)
        simulator.run_until(1)
        while count_split_families(simulator) <= len(workload.events):
            assert simulator.timeline.now < workload.duration_seconds
            simulator.run_until(simulator.timeline.now)
        kill = WorkloadEvent(simulator.timeline.now, "kill", "leader", duration_seconds=20)
        workload = replace(workload, events=(*workload.events, kill))

    simulator = Simulator(workload)
    simulator.run_until(workload.duration_seconds)  # The drain splits every job.
    final_groups = sorted(sorted(job.tasks) for job in simulator.controller.state.jobs.values())
    events = simulator.run()
    report = create_report(events, include_bound=False)

    assert sum(isinstance(event, FaultStart) for event in events) == len(EXPECTED_GROUPS)
    assert final_groups == sorted(group for groups in EXPECTED_GROUPS.values() for group in groups)
    assert report.promises["share"].verdict == "kept", report.promises
    assert not report.is_broken, report.promises


def count_split_families(simulator: Simulator) -> int:
    """Each family starts as one job and splits into two."""
    return len(simulator.controller.state.jobs) - len(EXPECTED_GROUPS)
