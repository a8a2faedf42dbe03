"""Compare the production scheduler with simple policies, on the same workloads.

python experiments/scheduling_baselines/compare.py consortium --fleet-scale 0.1
"""

import argparse
import os
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from itertools import product
from unittest.mock import patch

os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")

import numpy as np
from msgspec.structs import replace
from policies import FirstComeFirstServed, PlainDrf, StaticPartition, partition_fleet

from lomara.scheduling.scheduler import Scheduler
from lomara.simulation.population import Population
from lomara.simulation.virtual.simulator import Simulator
from lomara.simulation.workload import Scale, Workload, load_workload
from lomara.verification.history import TaskStart
from lomara.verification.report import create_report

POLICIES = {
    "first come first served": FirstComeFirstServed,
    "plain DRF": PlainDrf,
    "ours": Scheduler,
}
# The static partition is tuned: each task's round lasts until this fraction of its boxes finish.
ROUND_QUANTILES = (0.5, 0.75, 0.9, 0.98)


def tune_static_partition(workload: Workload, quantile: float) -> Workload:
    boxes = list(Population(workload).create_boxes())
    partition = partition_fleet(workload, boxes)
    StaticPartition.assignment = {
        name: [task.name for task in tasks] for name, tasks in partition.items()
    }
    durations = defaultdict(list)
    for box in boxes:
        for task in partition[box.name]:
            uplink = task.uplink_mbps or box.capacity.uplink_mbps / len(partition[box.name])
            transfer_seconds = 8 * task.update_mb * (1 / uplink + 1 / box.capacity.downlink_mbps)
            durations[task.name].append(transfer_seconds + task.train_seconds / box.speed)
    tasks = [
        replace(
            task,
            max_staleness=0,
            round_seconds=float(np.quantile(durations[task.name] or [1], quantile)) + 4,
        )
        for task in workload.tasks
    ]
    return replace(workload, tasks=tuple(tasks))


def run_policy(name: str, fleet_scale: float, policy: str | float) -> str:
    workload = simulated = load_workload(name, Scale(fleet_scale))
    label, policy_class = policy, POLICIES.get(policy, StaticPartition)
    if policy_class is StaticPartition:
        label = f"static partition, synchronous, quantile {policy}"
        simulated = tune_static_partition(workload, policy)
    with patch("lomara.leadership.scheduler_guard.Scheduler", policy_class):
        events = Simulator(simulated).run()
    # Every policy is judged against the entitlement of the original workload.
    tasks = {task.name: task for task in workload.tasks}
    for event in events:
        if isinstance(event, TaskStart):
            event.round_seconds = tasks[event.task].round_seconds
            event.max_staleness = tasks[event.task].max_staleness
    report = create_report(events, include_bound=False)
    return (
        f"| {name} | {label} | {report.worst_share:.2f} | {report.worst_useful_share:.2f} | "
        f"{report.updates_per_hour / fleet_scale:,.0f} | {report.slow_box_participation or 0:.2f} |"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workloads", nargs="+")
    parser.add_argument("--fleet-scale", type=float, default=1.0)
    parser.add_argument("--processes", type=int, default=os.cpu_count())
    arguments = parser.parse_args()
    runs = product(arguments.workloads, [arguments.fleet_scale], [*ROUND_QUANTILES, *POLICIES])
    print("| workload | policy | share | useful | updates_per_hour / fleet scale | slow |")
    with ProcessPoolExecutor(arguments.processes) as executor:
        for row in executor.map(run_policy, *zip(*runs, strict=True)):
            print(row, flush=True)


if __name__ == "__main__":
    main()
