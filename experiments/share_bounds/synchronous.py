"""Plan whole leases for synchronous tasks with HiGHS, and replay the plan.

python experiments/share_bounds/synchronous.py synchronous-needing-every-box --period 130

The plan knows each box's speed, but no dropout. With the seals fixed, the boxes in turn solve an
integer program at the prices of the worst windows. Each slot has an equal part of the uplink.
"""

import argparse
import random
from collections import defaultdict
from collections.abc import Iterator
from heapq import heappop, heappush
from itertools import cycle, pairwise
from typing import NamedTuple

import numpy as np
from cases import Case, create_cases, describe_result
from msgspec.structs import replace
from replay import PUBLICATION_SECONDS, SUM_SECONDS, compute_lease_seconds, replay_policy
from scipy import sparse
from scipy.optimize import Bounds, LinearConstraint, milp

from lomara.core.commands import ChangeSlices, Command, DelayRound, GrantLease
from lomara.core.state import Box, ClusterState
from lomara.simulation.population import Population, SimulatedBox
from lomara.simulation.virtual.timeline import TICK_SECONDS
from lomara.simulation.workload import Workload, WorkloadTask
from lomara.verification.share import WINDOW_SECONDS

# Each lease's planned time exceeds its real one by this, for the rounding to ticks.
TICK_MARGIN_SECONDS = TICK_SECONDS
END_MARGIN_SECONDS = SUM_SECONDS + TICK_SECONDS
PRICE_SCALES = (40, 100, 200)

Seals = list[list[float]]  # By task: its start, and then its rounds' ends.


class Segment(NamedTuple):
    start_time: float
    end_time: float
    task_index: int
    round_index: int


class Problem:
    def __init__(self, workload: Workload) -> None:
        self.tasks = [task for task in workload.tasks if task.max_staleness == 0]
        self.limited_task = next((task for task in workload.tasks if task.max_leases), None)
        self.horizon = workload.duration_seconds
        self.boxes = list(Population(workload).create_boxes())
        self.slot_count = min(self.boxes[0].capacity.slot_count, len(self.tasks))
        self.lease_seconds = np.array(
            [[self._compute_seconds(box, task) for task in self.tasks] for box in self.boxes]
        )
        max_slot_count = sum(x.capacity.slot_count for x in self.boxes) / len(workload.tasks)
        self.entitlements = [min(self._count_usable_slots(x), max_slot_count) for x in self.tasks]
        # By box index: the periods in which a buffered task with max_leases has one slot.
        self.reservations: defaultdict[int, list[tuple[float, float]]] = defaultdict(list)
        end_times = [0.0] * (self.limited_task.max_leases if self.limited_task else 0)
        for box in cycle(self.boxes):
            if not end_times or (time := heappop(end_times)) >= self.horizon:
                break
            end_time = (
                time + self._compute_seconds(box, self.limited_task) + 2 * TICK_MARGIN_SECONDS
            )
            self.reservations[box.index].append((time, end_time))
            heappush(end_times, end_time)

    def _compute_seconds(self, box: SimulatedBox, task: WorkloadTask) -> float:
        return compute_lease_seconds(box, task, box.capacity.uplink_mbps / self.slot_count)

    def _count_usable_slots(self, task: WorkloadTask) -> float:
        boxes = [replace(box, speed=1.0) for box in self.boxes]
        seconds = sum(compute_lease_seconds(box, task, box.capacity.uplink_mbps) for box in boxes)
        return seconds / task.round_seconds

    def create_seals(self, period: float | None, offset_seconds: float) -> Seals:
        """Each task's first round ends offset_seconds after the previous task's."""
        seals = []
        for index, task in enumerate(self.tasks):
            seconds = period or task.round_seconds
            first_time = task.start_seconds + seconds
            if offset_seconds:
                first_time = task.round_seconds + index * offset_seconds
            times = np.ceil(first_time + np.arange(0, self.horizon + seconds, seconds))
            seals.append([task.start_seconds, *times.tolist()])
        return seals


class BoxProgram:
    """One box's variables: its seconds for each round in each interval, then a binary per round."""

    def __init__(self, problem: Problem, seals: Seals, step_seconds: float) -> None:
        horizon = problem.horizon
        self.rounds = [
            (task_index, index, start + PUBLICATION_SECONDS, end - END_MARGIN_SECONDS)
            for task_index, times in enumerate(seals)
            for index, (start, end) in enumerate(pairwise(times))
            if start < horizon
        ]
        edges = [time for item in self.rounds for time in item[2:]]
        self.times = times = np.unique([*edges, *np.arange(0, horizon, step_seconds), horizon])
        self.widths = np.diff(times)
        pairs = [
            (index, interval)
            for index, (_, _, start, end) in enumerate(self.rounds)
            for interval in range(times.searchsorted(start), times.searchsorted(end))
        ]
        self.round_indexes, self.intervals = np.array(pairs).T
        self.round_tasks = np.array([item[0] for item in self.rounds])
        self.limits = np.concatenate([self.widths[self.intervals], np.ones(len(self.rounds))])
        self._problem = problem
        self.by_round = sparse.csr_array(np.eye(len(self.rounds))[:, self.round_indexes])
        self.by_interval = sparse.csr_array(np.eye(len(self.widths))[:, self.intervals])
        rows = []
        for task_index, task in enumerate(problem.tasks):
            starts = np.concatenate([times, times - WINDOW_SECONDS])
            starts = np.unique(starts.clip(task.start_seconds, horizon - WINDOW_SECONDS))[:, None]
            overlaps = np.minimum(times[1:], starts + WINDOW_SECONDS) - np.maximum(
                times[:-1], starts
            )
            fractions = (overlaps.clip(0) / self.widths)[:, self.intervals]
            fractions /= problem.entitlements[task_index] * WINDOW_SECONDS
            rows.append(fractions * (self.round_tasks[self.round_indexes] == task_index))
        self.windows = np.vstack(rows)

    def solve_box(self, index: int, prices: np.ndarray) -> np.ndarray:
        problem, times = self._problem, self.times
        seconds = problem.lease_seconds[index, self.round_tasks] + TICK_MARGIN_SECONDS
        padding = sparse.csr_array((len(self.widths), len(self.rounds)))
        capacities = self.widths * problem.slot_count
        for start, end in problem.reservations[index]:
            capacities -= self.widths * ((times[:-1] < end) & (times[1:] > start))
        result = milp(
            np.append(-prices / prices.max(), np.zeros(len(self.rounds))),
            integrality=np.arange(len(self.limits)) >= len(prices),
            bounds=Bounds(0, self.limits),
            constraints=[
                LinearConstraint(
                    sparse.hstack([self.by_round, -sparse.diags_array(seconds)]), 0, 0
                ),
                LinearConstraint(sparse.hstack([self.by_interval, padding]), ub=capacities),
            ],
            options={"mip_rel_gap": 0.005, "node_limit": 20},
        )
        return result.x[: len(prices)]


def plan_leases(problem: Problem, seals: Seals) -> dict[str, list[Segment]]:
    program, generator = BoxProgram(problem, seals, 25), random.Random(0)
    run_seconds = np.zeros((len(problem.boxes), len(program.intervals)))
    for scale in PRICE_SCALES:
        for index in generator.sample(range(len(run_seconds)), len(run_seconds)):
            shares = program.windows @ (run_seconds.sum(0) - run_seconds[index])
            weights = np.exp(scale * (shares.min() - shares))
            prices = weights @ program.windows + 1e-6 * program.windows.max()
            run_seconds[index] = program.solve_box(index, prices)
        share = (program.windows @ run_seconds.sum(0)).min()
        print(f"  whole leases: {share:.3f}", flush=True)
    return {
        box.name: list(iterate_segments(program, seconds, generator))
        for box, seconds in zip(problem.boxes, run_seconds, strict=True)
    }


def iterate_segments(
    program: BoxProgram, run_seconds: np.ndarray, generator: random.Random
) -> Iterator[Segment]:
    """Wrap each interval's seconds around its slots, from a random offset (McNaughton's rule)."""
    for interval, (time, width) in enumerate(zip(program.times, program.widths, strict=False)):
        offset = generator.uniform(0, width)
        for index in np.flatnonzero((program.intervals == interval) & (run_seconds > 1e-6)):
            key, end = program.rounds[program.round_indexes[index]][:2], offset + run_seconds[index]
            yield Segment(time + offset, time + min(end, width), *key)
            if end > width:
                yield Segment(time, time + end - width, *key)
            offset = end % width


class PlanExecutor:
    """Runs the leases that are furthest behind the plan, so rounding errors do not accumulate."""

    def __init__(self, problem: Problem, seals: Seals, plan: dict[str, list[Segment]]) -> None:
        self._problem, self._seals = problem, seals
        self._boxes = {box.name: box for box in problem.boxes}
        self._segments = defaultdict(list)
        for name, segments in plan.items():
            for segment in segments:
                self._segments[name, segment.task_index, segment.round_index].append(segment)

    def __call__(self, state: ClusterState) -> Iterator[Command]:
        rounds = {}
        for index, task in enumerate(self._problem.tasks):
            if (job := state.jobs.get(task.name)) and job.sealed_round is None:
                number = state.tasks[task.name].versions[-1].number
                end_time = self._seals[index][min(number + 1, len(self._seals[index]) - 1)]
                rounds[index] = (job, number, end_time)
                if job.open_round.delayed_end_time < end_time:
                    yield DelayRound(task.name, end_time)
        for box in state.boxes.values():
            if box.worker:
                yield from self._decide_box(box, rounds, state.time)

    def _decide_box(self, box: Box, rounds: dict, now: float) -> Iterator[Command]:
        problem, spec = self._problem, self._boxes[box.name]
        held = {lease.job: lease for lease in box.leases.values() if lease.running}
        candidates = []
        for index, (job, number, end_time) in rounds.items():
            segments, lease = self._segments[box.name, index, number], held.get(job.name)
            planned = sum(
                max(0, min(now + TICK_SECONDS, x.end_time) - x.start_time) for x in segments
            )
            done = 0.0
            if lease:
                done = (lease.change_time if lease.suspended else now) - lease.start_time
                done -= lease.suspended_seconds
            slack = end_time - SUM_SECONDS - now - problem.lease_seconds[spec.index, index] + done
            is_used = box.name in job.leases or box.name in job.contributors
            if lease or (planned > 0 and slack > 0 and not is_used and job.demand == "train"):
                is_due = planned > done or slack < 0.4
                candidates.append(
                    (not is_due, slack if slack < 0.4 else 99 + done - planned, index)
                )
        candidates.sort()
        limited, slot_count = problem.limited_task, problem.slot_count
        starts_limited = any(
            0 <= now - x < TICK_SECONDS for x, _ in problem.reservations[spec.index]
        )
        if limited and (starts_limited or limited.name in held):
            slot_count -= 1
            held.pop(limited.name, None)
        suspendable_count = box.capacity.max_suspended_leases
        due_count = sum(not item[0] for item in candidates)
        count = min(max(due_count, len(candidates) - suspendable_count), slot_count)
        names = {problem.tasks[index].name: index for *_, index in candidates[:count]}
        uplink = box.capacity.uplink_mbps / problem.slot_count
        slices = {
            lease.id: uplink * (name in names)
            for name, lease in held.items()
            if lease.suspended == (name in names)
        }
        resumed_count = sum(map(bool, slices.values()))
        if slices and 2 * resumed_count - len(slices) <= box.free_slot_count:
            yield ChangeSlices(box.name, slices)
        if limited and starts_limited and box.free_slot_count:
            yield GrantLease(box.name, limited.name, 1, limited.compute_units, uplink, now + 200)
        for name, index in names.items():
            if name not in held and box.free_slot_count and now < problem.horizon:
                units, deadline = problem.tasks[index].compute_units, rounds[index][2] - SUM_SECONDS
                yield GrantLease(box.name, name, 1, units, uplink, deadline)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="+")
    parser.add_argument("--period", type=float, help="the rounds' length; default round_seconds")
    parser.add_argument("--offset-seconds", type=float, default=0.0, help="between tasks' seals")
    parser.add_argument("--seconds", type=float, help="another duration")
    arguments = parser.parse_args()
    for name in arguments.cases:
        case = create_cases()[name]
        if arguments.seconds:
            case = Case(replace(case.workload, duration_seconds=arguments.seconds))
        problem = Problem(case.workload)
        seals = problem.create_seals(arguments.period, arguments.offset_seconds)
        print("  seals", [times[:4] for times in seals], flush=True)
        events = replay_policy(case, PlanExecutor(problem, seals, plan_leases(problem, seals)))
        print(f"{name}: {describe_result(events)[1]}", flush=True)


if __name__ == "__main__":
    main()
