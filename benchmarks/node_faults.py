"""The training that restarts and failures of nodes cost, with native updates.

Boxes do not drop out, so every lost lease is the fault's. Scenarios:

  none     no fault
  rolling  two rolling restarts, each node stopped cleanly
  drain    the same, with `lomara cluster drain` before each stop
  flap     the leader's node is killed or paused again as soon as the cluster has recovered
  zone     six nodes in three zones lose the leader's zone for good
"""

import argparse
import asyncio
import dataclasses
import json
import os
import subprocess
import sys
import tempfile
from collections import Counter
from itertools import pairwise
from pathlib import Path

import tomli_w

from lomara.runtime.toml import read_toml
from lomara.simulation.bench.workload import BenchOptions, run_workload
from lomara.simulation.clock import WorkloadClock
from lomara.simulation.faults.campaign import FaultCampaign
from lomara.simulation.faults.injector import FaultInjector
from lomara.simulation.workload import Scale, find_workload
from lomara.verification import history

ZONES = {f"node{index}": zone for index, zone in enumerate("abcabc")}
# Leases that start earlier are revoked for the tasks that are still arriving.
WARM_UP_SECONDS = 60.0


class Faults:
    def __init__(self, scenario: str, seconds: float, seed: int) -> None:
        self._scenario, self._seconds, self._seed = scenario, seconds, seed

    async def inject(
        self, injector: FaultInjector, clock: WorkloadClock, record: history.Recorder
    ) -> None:
        if self._scenario == "flap":
            kinds = ["pause:leader", "kill:leader"]
            campaign = FaultCampaign(self._seed, self._seconds, kinds, interrupt_recovery=False)
            await campaign.run(injector, clock, record)
        elif self._scenario == "zone":
            await clock.sleep_until(self._seconds / 3)
            (leader,) = await injector.select_nodes("leader")
            nodes = tuple(name for name, zone in ZONES.items() if zone == ZONES[leader])
            record(history.FaultStart(clock.get_time(), "wipe", nodes))
            await injector.start_fault("wipe", nodes)
        elif self._scenario != "none":
            for fraction in (0.28, 0.62):
                await clock.sleep_until(fraction * self._seconds)
                for name in injector.cluster.node_names:
                    record(history.FaultStart(clock.get_time(), "kill", (name,)))
                    await self._restart_node(injector, name)
                    record(history.FaultEnd(clock.get_time(), "kill", (name,)))
                    await wait_for_recovery(injector)

    async def _restart_node(self, injector: FaultInjector, name: str) -> None:
        cluster = injector.cluster
        drain = ("cluster", "drain", name, "--profile", str(cluster.directory.operator_directory))
        if self._scenario == "drain":
            await run_lomara(*drain)
        await asyncio.to_thread(cluster.stop_nodes, [name])
        cluster.start_node(name)
        if self._scenario == "drain":
            await run_lomara(*drain, "--undo")


async def run_lomara(*arguments: str) -> None:
    command = [sys.executable, "-m", "lomara", *arguments]
    await asyncio.to_thread(subprocess.run, command, check=True, stdout=subprocess.DEVNULL)


async def wait_for_recovery(injector: FaultInjector) -> None:
    """The conditions of `lomara cluster wait`, in a form that earlier releases run too."""
    await asyncio.to_thread(injector.cluster.wait_until_ready)
    while (
        not await injector.are_all_voters()
        or (await injector.wait_for_leader()).under_replicated_blob_count
    ):
        await asyncio.sleep(0.5)


def count_lost_leases(events: list[history.Event]) -> dict[str, object]:
    """Count the leases that are in no receipt and no version."""
    starts = {x.lease: x for x in events if isinstance(x, history.LeaseStart)}
    counted_ids = {x.lease for x in events if isinstance(x, history.Ack)}
    for event in events:
        if isinstance(event, history.VersionPublished | history.Pending):
            counted_ids.update(event.leases)
    ends = [x for x in events if isinstance(x, history.LeaseEnd) and x.time > WARM_UP_SECONDS]
    lost = [x for x in ends if x.lease not in counted_ids]
    return {
        "lease_count": len(ends),
        "lost_lease_count": len(lost),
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


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("scenario", choices=["none", "rolling", "drain", "flap", "zone"])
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
    print(json.dumps(result, default=str))


if __name__ == "__main__":
    main()
