"""The training that restarts and failures of nodes cost, with native updates.

Boxes do not drop out. Without a fault, only a lease that the scheduler has suspended can be lost,
so those are also counted separately. Scenarios:

  none     no fault
  rolling  two rolling restarts, with `lomara cluster wait` before each clean stop
  drain    the same, with `lomara cluster drain` before each stop
  flap     the leader's node is killed or paused every 7 s, for 0.2 to 4 s
  repair   the leader's node is killed for good, and then each survivor restarts cleanly twice
  zone     six nodes in three zones lose the leader's zone for good
"""

import argparse
import asyncio
import dataclasses
import json
import os
import random
import subprocess
import sys
import tempfile
import time
from collections import Counter
from itertools import cycle, pairwise
from pathlib import Path

import tomli_w

from lomara.runtime.toml import read_toml
from lomara.simulation.bench.workload import BenchOptions, run_workload
from lomara.simulation.clock import WorkloadClock
from lomara.simulation.faults.campaign import FAULT_SECONDS, FINAL_RECOVERY_SECONDS
from lomara.simulation.faults.injector import FaultInjector
from lomara.simulation.workload import Scale, find_workload
from lomara.verification import history

ZONES = {f"node{index}": zone for index, zone in enumerate("abcabc")}
# Leases that end earlier are revoked for the tasks that are still arriving.
WARM_UP_SECONDS = 60.0
FLAP_INTERVAL_SECONDS = 7.0  # Real seconds.


class Faults:
    def __init__(self, scenario: str, seconds: float, seed: int) -> None:
        self._scenario, self._seconds, self._random = scenario, seconds, random.Random(seed)

    async def inject(
        self, injector: FaultInjector, clock: WorkloadClock, record: history.Recorder
    ) -> None:
        self._injector, self._cluster = injector, injector.cluster
        self._clock, self._record = clock, record
        if self._scenario == "flap":
            await self._fail_leaders()
        elif self._scenario == "zone":
            await self._destroy_zone()
        elif self._scenario == "repair":
            await self._restart_survivors()
        elif self._scenario != "none":
            await self._run_rolling_restarts()

    async def _start_fault(self, action: str, nodes: tuple[str, ...]) -> None:
        self._record(history.FaultStart(self._clock.get_time(), action, nodes))
        await self._injector.start_fault(action, nodes)

    async def _fail_leaders(self) -> None:
        """A fault waits for a leader, but not for the previous node's recovery."""
        fault_time = time.monotonic()
        while self._clock.get_delay(self._seconds) > FINAL_RECOVERY_SECONDS:
            await asyncio.sleep(fault_time + FLAP_INTERVAL_SECONDS - time.monotonic())
            action = self._random.choice(["pause", "kill"])
            nodes = await self._injector.select_nodes("leader")
            fault_time = time.monotonic()
            await self._start_fault(action, nodes)
            await asyncio.sleep(self._random.uniform(*FAULT_SECONDS))
            self._record(history.FaultEnd(self._clock.get_time(), action, nodes))
            self._injector.end_fault(action, nodes)

    async def _destroy_zone(self) -> None:
        await self._clock.sleep_until(self._seconds / 3)
        (leader,) = await self._injector.select_nodes("leader")
        await self._start_fault("wipe", tuple(x for x in ZONES if ZONES[x] == ZONES[leader]))

    async def _restart_survivors(self) -> None:
        await self._clock.sleep_until(0.2 * self._seconds)
        await self._start_fault("kill", await self._injector.select_nodes("leader"))
        survivors = [x for x in self._cluster.node_names if self._cluster.get_node_pid(x)]
        for fraction, name in zip((0.4, 0.55, 0.7, 0.85), cycle(survivors)):
            await self._clock.sleep_until(fraction * self._seconds)
            await self._restart_node(name)

    async def _run_rolling_restarts(self) -> None:
        for fraction in (0.28, 0.62):
            await self._clock.sleep_until(fraction * self._seconds)
            for name in self._cluster.node_names:
                await self._run_cluster_command("wait")
                await self._restart_node(name)

    async def _restart_node(self, name: str) -> None:
        self._record(history.FaultStart(self._clock.get_time(), "kill", (name,)))
        if self._scenario == "drain":
            await self._run_cluster_command("drain", name)
        await asyncio.to_thread(self._cluster.stop_nodes, [name])
        self._cluster.start_node(name)
        self._record(history.FaultEnd(self._clock.get_time(), "kill", (name,)))
        if self._scenario == "drain":
            await self._run_cluster_command("drain", name, "--undo")

    async def _run_cluster_command(self, *arguments: str) -> None:
        profile = str(self._cluster.directory.operator_directory)
        command = [sys.executable, "-m", "lomara", "cluster", *arguments, "--profile", profile]
        await asyncio.to_thread(subprocess.run, command, check=True, stdout=subprocess.DEVNULL)


def count_lost_leases(events: list[history.Event]) -> dict[str, object]:
    """Count the leases that are in no receipt and no version."""
    starts = {x.lease: x for x in events if isinstance(x, history.LeaseStart)}
    counted_ids = {x.lease for x in events if isinstance(x, history.Ack)}
    for event in events:
        if isinstance(event, history.VersionPublished | history.Pending):
            counted_ids.update(event.leases)
    ends = [x for x in events if isinstance(x, history.LeaseEnd) and x.time > WARM_UP_SECONDS]
    lost = [x for x in ends if x.lease not in counted_ids]
    suspended_ids = {x.lease for x in events if isinstance(x, history.LeaseSuspend)}
    return {
        "lease_count": len(ends),
        "lost_lease_count": len(lost),
        "lost_suspended_count": sum(x.lease in suspended_ids for x in lost),
        "lost_outcomes": Counter(x.outcome for x in lost),
        "lost_tasks": Counter(starts[x.lease].tasks[0] for x in lost),
    }


def measure_first_fault(events: list[history.Event], time_scale: float) -> dict[str, object]:
    """The pause is the longest in real seconds between two grants, in the 30 s after the fault."""
    fault_time = next((x.time for x in events if isinstance(x, history.FaultStart)), None)
    if fault_time is None:
        return {}
    grant_times = [x.time for x in events if isinstance(x, history.LeaseStart)]
    end_time = fault_time + 30 * time_scale
    pauses = [end - start for start, end in pairwise(grant_times) if fault_time < end < end_time]
    versions = [x for x in events if isinstance(x, history.VersionPublished)]
    return {
        "grant_pause_seconds": round(max(pauses) / time_scale, 2),
        "publishing_task_count": len({x.task for x in versions if x.due_time > fault_time}),
    }


def measure_restarts(events: list[history.Event], time_scale: float) -> list[float]:
    """Return the real seconds from each stop signal to the first grant after the node's start."""
    starts = [x.time for x in events if isinstance(x, history.FaultStart)][1:]
    ends = [x.time for x in events if isinstance(x, history.FaultEnd)]
    grants = [x for x in events if isinstance(x, history.LeaseStart) and x.commit_time]
    return [
        round((next(x.time for x in grants if x.commit_time > end) - start) / time_scale, 1)
        for start, end in zip(starts, ends, strict=True)
    ]


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("scenario", choices=["none", "rolling", "drain", "flap", "repair", "zone"])
    parser.add_argument("--cells", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=960.0)
    parser.add_argument("--fleet-scale", type=float, default=0.02)
    parser.add_argument("--size-scale", type=float, default=0.01)
    parser.add_argument("--time-scale", type=float, default=1.0, help="Faults take real time.")
    parser.add_argument("--seed", type=int, default=1, help="Of the faults.")
    parser.add_argument("--unlabelled", action="store_true", help="The cluster knows no zones.")
    parser.add_argument("--directory", type=Path, help="Keeps the disks, logs and histories.")
    arguments = parser.parse_args()
    table = read_toml(find_workload("consortium"))
    table["duration_seconds"] = arguments.seconds
    table["fleet"]["dropout_probability"] = 0.0
    has_zones = arguments.scenario == "zone"
    options = BenchOptions(
        aggregator_count=len(ZONES) if has_zones else None,
        cell_count=arguments.cells,
        worker_count=1,
        shard_count=1,
        directory=arguments.directory,
        drive_faults=Faults(arguments.scenario, arguments.seconds, arguments.seed).inject,
    )
    if has_zones and not arguments.unlabelled:
        options = dataclasses.replace(options, zones=tuple(ZONES.values()))
    with tempfile.TemporaryDirectory() as directory:
        (path := Path(directory, "workload.toml")).write_text(tomli_w.dumps(table))
        scale = Scale(arguments.fleet_scale, arguments.size_scale, arguments.time_scale)
        report, events = run_workload(path, scale, options)
    result = {
        "fault_count": sum(isinstance(x, history.FaultStart) for x in events),
        **count_lost_leases(events),
        **measure_first_fault(events, arguments.time_scale),
        "worst_share": report.worst_share,
        "worst_useful_share": report.worst_useful_share,
        "lease_gap_seconds": report.lease_gap_seconds,
        "publish_lag_seconds": report.publish_lag_seconds,
        "load_average": round(os.getloadavg()[2], 1),
        "promises": {name: item.verdict for name, item in report.promises.items()},
    }
    if arguments.scenario == "repair":
        result["restart_seconds"] = measure_restarts(events, arguments.time_scale)
    print(json.dumps(result, default=str))


if __name__ == "__main__":
    main()
