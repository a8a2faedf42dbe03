"""Measure the scheduler's decisions per second, and its longest pause, inside a simulation.

python benchmarks/scheduler_speed.py headroom --seconds 150

The time covers plan() and every observer call, but neither the state machine nor the boxes.
"""

import argparse
import gc
import os
import time
from collections.abc import Callable, Iterator
from functools import wraps

os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")

from msgspec.structs import replace

from lomara.core.commands import GrantLease
from lomara.core.observer import StateObserver
from lomara.runtime.huge_pages import use_huge_pages
from lomara.scheduling.scheduler import Scheduler
from lomara.simulation.virtual.simulator import Simulator
from lomara.simulation.workload import load_workload


class Meter:
    def __init__(self, scheduler: Scheduler) -> None:
        self.seconds = 0.0
        self.decision_count = self.grant_count = 0
        self.pauses: list[float] = []  # From the start of plan(), or a decision, to the next.
        for name in vars(StateObserver):
            if name.startswith("on_"):
                setattr(scheduler, name, self._time_observer(getattr(scheduler, name)))
        self._plan = scheduler.plan
        scheduler.plan = self._time_plan

    def _time_observer(self, method: Callable[..., None]) -> Callable[..., None]:
        @wraps(method)
        def call_timed(*arguments: object) -> None:
            start_time = time.perf_counter()
            method(*arguments)
            self.seconds += time.perf_counter() - start_time

        return call_timed

    def _time_plan(self, should_stop) -> Iterator[object]:
        decisions = self._plan(should_stop)
        while True:
            start_time = time.perf_counter()
            decision = next(decisions, None)
            elapsed = time.perf_counter() - start_time
            self.seconds += elapsed
            if elapsed > 1e-3:
                self.pauses.append(elapsed)
            if decision is None:
                return
            self.decision_count += 1
            self.grant_count += type(decision) is GrantLease
            yield decision


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload")
    parser.add_argument("--seconds", type=float, default=150, help="Of virtual time.")
    parser.add_argument(
        "--submission-seconds", type=float, default=0, help="Spread the submissions over this long."
    )
    parser.add_argument("--synchronous", action="store_true", help="Every tenth task is.")
    arguments = parser.parse_args()
    workload = load_workload(arguments.workload)
    interval = arguments.submission_seconds / len(workload.tasks)
    tasks = [
        replace(
            task,
            start_seconds=task.start_seconds + index * interval,
            max_staleness=0 if arguments.synchronous and index % 10 == 9 else task.max_staleness,
        )
        for index, task in enumerate(workload.tasks)
    ]
    workload = replace(workload, tasks=tuple(tasks))
    fill_seconds = 1 + arguments.submission_seconds
    simulator = Simulator(workload)
    meter = Meter(simulator.controller.scheduler)
    gc.disable()
    print(f"{workload.fleet.box_count:,} boxes, {len(workload.tasks)} tasks")
    for label, end_time in (
        ("filling the fleet", fill_seconds),
        ("steady state", arguments.seconds),
    ):
        wall_start, cpu_start = time.perf_counter(), time.thread_time()
        simulator.run_until(end_time)
        cpu_fraction = (time.thread_time() - cpu_start) / (time.perf_counter() - wall_start)
        pauses = sorted(meter.pauses, reverse=True)
        print(
            f"{label}: {meter.decision_count:,} decisions ({meter.grant_count:,} grants), "
            f"{meter.decision_count / meter.seconds:,.0f} a second with {cpu_fraction:.0%} of a "
            f"core; longest pauses {', '.join(f'{pause * 1e3:.0f}' for pause in pauses[:5])} ms"
        )
        meter.seconds, meter.decision_count, meter.grant_count, meter.pauses = 0.0, 0, 0, []


if __name__ == "__main__":
    with use_huge_pages():  # As a coordinator does.
        main()
