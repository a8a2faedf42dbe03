"""Six nodes in three zones lose the leader's zone, with its disks, under a workload.

With --unlabelled, the same nodes fail together, but the cluster does not know their zones.
"""

import argparse
import asyncio
import json
from collections import Counter, defaultdict
from pathlib import Path

from lomara.config import load_node_config
from lomara.deployment.local import LocalCluster
from lomara.simulation.bench.workload import BenchOptions, run_workload
from lomara.simulation.clock import WorkloadClock
from lomara.simulation.faults.injector import FaultInjector
from lomara.simulation.workload import Scale
from lomara.storage.blob_store import BLOB_DIRECTORY_NAME, BlobStore
from lomara.verification.history import Ack, FaultStart, Recorder, TaskStart, VersionPublished

ZONES = {f"node{index}": zone for index, zone in enumerate("abcabc")}


def count_blobs_by_zone_count(cluster: LocalCluster) -> Counter[int]:
    """Count the blobs that have at least two files. One with fewer is being stored or deleted."""
    holders = defaultdict(list)
    for name in ZONES:
        directory = load_node_config(cluster.get_node_directory(name)).data_directory
        for blob_id in BlobStore(directory / BLOB_DIRECTORY_NAME).list_ids():
            holders[blob_id].append(ZONES[name])
    return Counter(len(set(zones)) for zones in holders.values() if len(zones) > 1)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", nargs="?", default="consortium")
    parser.add_argument("--at-seconds", type=float, default=1000.0)
    parser.add_argument("--fleet-scale", type=float, default=0.01)
    parser.add_argument("--size-scale", type=float, default=0.002)
    parser.add_argument("--time-scale", type=float, default=15.0)
    parser.add_argument("--gateways", type=int, default=0, help="Sites that have a gateway.")
    parser.add_argument("--unlabelled", action="store_true")
    parser.add_argument("--directory", type=Path, help="Keeps the disks and the logs.")
    arguments = parser.parse_args()
    blob_counts: Counter[int] = Counter()

    async def lose_zone(injector: FaultInjector, clock: WorkloadClock, record: Recorder) -> None:
        await clock.sleep_until(arguments.at_seconds)
        (leader,) = await injector.select_nodes("leader")
        nodes = tuple(name for name, zone in ZONES.items() if zone == ZONES[leader])
        blob_counts.update(await asyncio.to_thread(count_blobs_by_zone_count, injector.cluster))
        await injector.start_fault("wipe", nodes)
        record(FaultStart(clock.get_time(), "wipe", nodes))

    options = BenchOptions(
        aggregator_count=len(ZONES),
        zones=() if arguments.unlabelled else tuple(ZONES.values()),
        worker_count=1,
        drive_faults=lose_zone,
        drain_seconds=300.0,
        directory=arguments.directory,
        gateway_hold_seconds=30.0 if arguments.gateways else None,
        max_gateway_count=arguments.gateways,
    )
    scale = Scale(arguments.fleet_scale, arguments.size_scale, arguments.time_scale)
    report, events = run_workload(arguments.workload, scale, options)
    (fault_time,) = (event.time for event in events if isinstance(event, FaultStart))
    versions = [event for event in events if isinstance(event, VersionPublished)]
    earlier_leases = {x.lease for x in events if isinstance(x, Ack) and x.time < fault_time}
    result = {
        "blob_count": blob_counts.total(),
        "single_zone_blob_count": blob_counts[1],
        "earlier_receipt_count": len(earlier_leases),
        "unpublished_count": len(earlier_leases.difference(*(x.leases for x in versions))),
        "task_count": sum(isinstance(event, TaskStart) for event in events),
        "publishing_task_count": len({x.task for x in versions if x.due_time > fault_time}),
        "promises": {name: item.verdict for name, item in report.promises.items()},
    }
    print(json.dumps(result))


if __name__ == "__main__":
    main()
