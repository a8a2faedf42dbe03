"""Write a workload of 45 minutes in which 140 tasks arrive on 12,000 boxes, a tenth synchronous.

python benchmarks/many_arrivals.py arrivals.toml && lomara simulate arrivals.toml
"""

import argparse
import random
from pathlib import Path

import msgspec
from msgspec.structs import replace

from lomara.simulation.workload import Scale, Workload, WorkloadTask, load_workload

DURATION_SECONDS = 2700.0
LAST_START_SECONDS = 2000.0
INITIAL_TASK_COUNT = 14


def create_workload(seed: int, spread: float) -> Workload:
    workload = load_workload("headroom", Scale(fleet_scale=0.1))
    generator = random.Random(seed)
    synchronous_tasks = generator.sample(workload.tasks, len(workload.tasks) // 10)

    def vary_task(index: int, task: WorkloadTask) -> WorkloadTask:
        is_late, is_synchronous = index >= INITIAL_TASK_COUNT, task in synchronous_tasks
        return replace(
            task,
            start_seconds=round(generator.uniform(0, LAST_START_SECONDS) * is_late, 1),
            update_mb=task.update_mb * generator.uniform(1 - spread, 1 + spread),
            train_seconds=task.train_seconds * generator.uniform(1 - spread, 1 + spread),
            max_staleness=0 if is_synchronous else task.max_staleness,
        )

    tasks = tuple(vary_task(index, task) for index, task in enumerate(workload.tasks))
    return replace(workload, name="many-arrivals", duration_seconds=DURATION_SECONDS, tasks=tasks)


def remove_nulls(value: object) -> object:
    if isinstance(value, dict):
        return {key: remove_nulls(item) for key, item in value.items() if item is not None}
    return list(map(remove_nulls, value)) if isinstance(value, list | tuple) else value


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("path", type=Path)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--spread", type=float, default=0.25, help="Of sizes and training times.")
    arguments = parser.parse_args()
    workload = create_workload(arguments.seed, arguments.spread)
    arguments.path.write_bytes(msgspec.toml.encode(remove_nulls(msgspec.to_builtins(workload))))


if __name__ == "__main__":
    main()
