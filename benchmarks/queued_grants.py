"""Simulate seeded workloads of short leases, on boxes with and without queued grants.

python benchmarks/queued_grants.py --seeds 100-109
"""

import argparse
import os
import random
import statistics
import time
from concurrent.futures import ProcessPoolExecutor
from itertools import product
from unittest import mock

os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")

from msgspec.structs import replace

from lomara.scheduling import policy
from lomara.simulation.virtual.simulator import Simulator
from lomara.simulation.workload import (
    BoxClass,
    Dataset,
    Fleet,
    Tenant,
    Workload,
    WorkloadEvent,
    WorkloadTask,
)
from lomara.verification.report import create_report

KINDS = ("buffered", "failovers", "synchronous", "max-leases", "alone-at-max-leases")
DURATION_SECONDS = 800


def create_task(generator: random.Random, index: int) -> WorkloadTask:
    train_seconds = generator.choice((1, 2, 3, 5))
    return WorkloadTask(
        f"task-{index}",
        f"tenant-{index}",
        "common",
        model="sensor",
        update_mb=generator.choice((0.01, 0.1, 0.5, 1)),
        compute_units=generator.choice((1, 1, 2)),
        train_seconds=train_seconds,
        round_seconds=train_seconds * generator.choice((0.7, 1.5, 3)),
        min_updates=1,
        max_staleness=4,
    )


def create_workload(kind: str, seed: int) -> Workload:
    generator = random.Random(seed)
    boxes = BoxClass("box", 20, generator.choice((1, 2, 2)), 4, (10, 40), (100, 200))
    tasks = [create_task(generator, index) for index in range(generator.randint(5, 9))]
    if kind == "synchronous":
        tasks[0] = replace(tasks[0], max_staleness=0, round_seconds=20)
    if kind.endswith("max-leases"):
        tasks[0] = replace(tasks[0], max_leases=2)
    if kind == "alone-at-max-leases":
        tasks = tasks[:1]
    times = range(50, DURATION_SECONDS, 60) if kind == "failovers" else range(0)
    return Workload(
        kind,
        seed,
        DURATION_SECONDS,
        Fleet((boxes,), speed_sigma=0.2, dropout_probability=0.05),
        (Dataset("common"),),
        tuple(Tenant(task.tenant) for task in tasks),
        tuple(tasks),
        tuple(WorkloadEvent(start_time, "kill", "leader", 10) for start_time in times),
    )


def simulate_workload(kind: str, is_queuing: bool, seed: int) -> tuple[float, ...]:
    max_seconds = policy.MAX_PREDECESSOR_SECONDS if is_queuing else -1.0
    start_time = time.process_time()
    with mock.patch.object(policy, "MAX_PREDECESSOR_SECONDS", max_seconds):
        events = Simulator(create_workload(kind, seed)).run()
    cpu_seconds = time.process_time() - start_time
    report = create_report(events, include_bound=False)
    broken = [name for name, result in report.promises.items() if result.verdict == "broken"]
    assert all("share" in name for name in broken), (kind, seed, report.promises)
    metrics = (report.worst_share, report.worst_useful_share, report.updates_per_hour)
    return (*metrics, 1e6 * cpu_seconds / report.lease_count)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", default="100-109", help="An inclusive range A-B.")
    parser.add_argument("--kinds", nargs="+", choices=KINDS, default=KINDS)
    parser.add_argument("--processes", type=int, default=os.cpu_count())
    arguments = parser.parse_args()
    first, last = map(int, arguments.seeds.split("-"))
    seeds = range(first, last + 1)
    print(f"{'kind':<21}queued  keep 0.90  share  least useful updates/h  CPU us/lease")
    with ProcessPoolExecutor(arguments.processes) as executor:
        for kind, is_queuing in product(arguments.kinds, (False, True)):
            futures = [executor.submit(simulate_workload, kind, is_queuing, seed) for seed in seeds]
            shares, useful_shares, rates, costs = zip(*(x.result() for x in futures), strict=True)
            print(
                f"{kind:<21}{is_queuing!s:<8}{sum(share >= 0.9 for share in shares):>9}"
                f"{statistics.mean(shares):>7.3f}{min(shares):>7.3f}"
                f"{statistics.mean(useful_shares):>7.3f}{statistics.geometric_mean(rates):>10.0f}"
                f"{statistics.geometric_mean(costs):>14.0f}",
                flush=True,
            )


if __name__ == "__main__":
    main()
