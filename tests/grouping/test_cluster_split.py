"""Merge and split on a real cluster, with dropouts, stale updates and failovers."""

import asyncio
from pathlib import Path

import pytest

from lomara.simulation.bench.workload import BenchOptions, run_workload
from lomara.simulation.clock import WorkloadClock
from lomara.simulation.faults.injector import FaultInjector
from lomara.simulation.workload import Scale, WorkloadEvent, load_workload
from lomara.verification.history import BoxDown, FaultStart, LeaseStart, Recorder, VersionPublished

WORKLOAD_PATH = Path(__file__).with_name("families.toml")
EXPECTED_GROUPS = {
    "monitor": [["arrhythmia"], ["hypotension", "sepsis"]],
    "chest": [["fracture"], ["nodule", "pneumonia"]],
    "triage": [["acuity", "admission"], ["complaint"]],
}


@pytest.mark.timeout(400)
def test_each_model_type_splits_as_planted_when_the_leader_is_killed_at_the_split(tmp_path):
    groups = {}

    async def kill_leader_at_each_split(
        injector: FaultInjector, clock: WorkloadClock, record: Recorder
    ) -> None:
        with injector.cluster.create_client() as client:
            while len(groups) < len(EXPECTED_GROUPS):
                await asyncio.sleep(0.02)
                decided = {
                    family.name: sorted(map(sorted, family.groups))
                    for family in await asyncio.to_thread(client.list_families)
                    if family.affinity and not family.measuring
                }
                if decided.keys() - groups.keys():
                    groups.update(decided)
                    kill = WorkloadEvent(clock.get_time(), "kill", "leader", duration_seconds=20)
                    await injector.run_events([kill], clock, record)
                    await asyncio.to_thread(injector.cluster.wait_until_ready)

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
