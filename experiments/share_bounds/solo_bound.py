"""An upper bound on one task's worst share, over all schedules and all seals.

python experiments/share_bounds/solo_bound.py boxes-faster-than-declared:a

journal/share-bounds.md has the proof and its assumptions. A weighted mean of windows is at least
the worst one, and gives each second a price. A box has one lease for each version, and versions
are at least round_seconds apart, so a dynamic program over the seals bounds that mean. HiGHS
chooses the weights, by cutting planes.
"""

import argparse
import math

import numpy as np
from cases import Case, create_cases, describe_result
from msgspec.structs import replace
from replay import compute_lease_seconds
from scipy.optimize import linprog

from lomara.simulation.population import Population, SimulatedBox
from lomara.simulation.workload import WorkloadTask
from lomara.verification.eligibility import compute_eligibility
from lomara.verification.history import Event
from lomara.verification.run import index_history
from lomara.verification.share import WINDOW_SECONDS, compute_entitlements, integrate_intervals

MAX_CUT_COUNT = 200


def list_lease_ranges(
    box: SimulatedBox, task: WorkloadTask, start: float, end: float
) -> list[float]:
    """Return a lease's seconds at each real uplink that the box has between start and end."""
    times = [start, *(time for item in box.throttles for time in item[:2] if start < time < end)]
    uplinks = [box.capacity.uplink_mbps * box.get_uplink_factor(time) for time in times]
    return [compute_lease_seconds(box, task, min(x, task.uplink_mbps or x)) for x in uplinks]


def compute_finish_time(box: SimulatedBox, task: WorkloadTask, start: float) -> float:
    """Return the earliest end of a lease that starts at `start` or later."""
    time = start + compute_lease_seconds(box, task, math.inf)
    megabits = task.update_bytes * 8 / 1e6
    changes = sorted(change for item in box.throttles for change in item[:2] if change > time)
    for change in [*changes, math.inf]:
        rate = box.capacity.uplink_mbps * box.get_uplink_factor(time)
        rate = min(rate, task.uplink_mbps or rate)
        if time + megabits / rate <= change:
            break
        time, megabits = change, megabits - rate * (change - time)
    return time + megabits / rate


def list_boxes(case: Case, task: WorkloadTask) -> list[SimulatedBox]:
    return [
        box
        for box in Population(case.workload).create_boxes()
        if task.dataset in box.capacity.datasets
        and box.capacity.uplink_mbps >= (task.uplink_mbps or 0)
    ]


def compute_entitled_seconds(events: list[Event], name: str, times: np.ndarray) -> np.ndarray:
    """Return the checker's entitlement up to each time. It does not depend on the schedule."""
    run = index_history(events)
    start_times, end_times, slots = compute_entitlements(run, compute_eligibility(run))
    rates = slots[:, list(run.tasks).index(name)]
    return integrate_intervals(start_times, end_times, rates, run.end.time).evaluate(times)


def compute_steady_bound(case: Case, task: WorkloadTask, time: float) -> tuple[float, float]:
    """Return the greatest mean slots and their round length, for the fleet at `time`."""
    boxes = [x for x in list_boxes(case, task) if not any(a <= time < b for a, b in x.outages)]
    seconds = np.array([list_lease_ranges(box, task, time, time)[0] for box in boxes])
    if task.max_staleness:
        return np.minimum(seconds / task.round_seconds, 1).sum(), task.round_seconds
    lengths = [task.round_seconds, *seconds[seconds > task.round_seconds]]
    return max((seconds[seconds <= length].sum() / length, length) for length in lengths)


def compute_first_window_bound(case: Case, task: WorkloadTask) -> float:
    """Return the most device seconds of a buffered task in its first window, without dropouts."""
    version_count = math.ceil(WINDOW_SECONDS / task.round_seconds)
    seconds = [max(list_lease_ranges(x, task, 0, WINDOW_SECONDS)) for x in list_boxes(case, task)]
    return np.minimum(version_count * np.array(seconds), WINDOW_SECONDS).sum()


class SealProgram:
    """For a synchronous task. A seal in cell i lies anywhere in [i * step, (i + 1) * step)."""

    def __init__(self, case: Case, task: WorkloadTask, step: float) -> None:
        self._step, self.cell_count = step, round(case.workload.duration_seconds / step)
        self._min_cell_count = math.floor(task.round_seconds / step)
        boxes = list_boxes(case, task)
        # By a round's first and last cell: the seconds that each box can run in it.
        self._seconds: dict[tuple[int, int], np.ndarray] = {}
        for first in [0, *range(self._min_cell_count, self.cell_count)]:
            for last in [*range(first + self._min_cell_count, self.cell_count), self.cell_count]:
                start, end = first * step, (last + 1) * step if last < self.cell_count else math.inf
                self._seconds[first, last] = np.array(
                    [self._count_seconds(box, task, start, end) for box in boxes]
                )

    @staticmethod
    def _count_seconds(box: SimulatedBox, task: WorkloadTask, start: float, end: float) -> float:
        """A lease that vanishes with its box counts, and the box can get another on its return."""
        max_seconds, total = max(list_lease_ranges(box, task, start, end)), 0.0
        for outage_start, outage_end in [*box.outages, (math.inf, math.inf)]:
            if start < min(outage_start, end) and compute_finish_time(box, task, start) <= end:
                total += min(max_seconds, min(outage_start, end) - start)
            start = max(start, outage_end)
        return total

    def maximize(self, prices: np.ndarray) -> np.ndarray:
        """Return the device seconds in each cell of the schedule with the greatest price."""
        best = {0: (0.0, np.zeros(self.cell_count))}
        for (first, last), seconds in self._seconds.items():
            if first in best:
                # Suspensions let a lease run in the cells with the highest prices.
                cells = first + np.argsort(-prices[first : last + 1], kind="stable")
                offsets = np.arange(len(cells))[:, None] * self._step
                amounts = (seconds - offsets).clip(0, self._step).sum(1)
                value = best[first][0] + amounts @ prices[cells]
                if last not in best or value > best[last][0]:
                    totals = best[first][1].copy()
                    totals[cells] += amounts
                    best[last] = (value, totals)
        return best[self.cell_count][1]


def compute_run_bound(case: Case, task: WorkloadTask, events: list[Event], step: float) -> float:
    program, width = SealProgram(case, task, step), round(WINDOW_SECONDS / step)
    cells = np.arange(program.cell_count)
    starts = np.arange(program.cell_count - width + 1)[:, None]
    entitled = compute_entitled_seconds(events, task.name, np.append(cells, len(cells)) * step)
    windows = ((starts <= cells) & (cells < starts + width)) / (
        entitled[starts + width] - entitled[starts]
    )
    weights, cuts, bound = np.full(len(windows), 1 / len(windows)), [], math.inf
    for _ in range(MAX_CUT_COUNT):
        cuts.append(windows @ program.maximize(weights @ windows))
        if cuts[-1] @ weights < bound:
            bound, best_weights = cuts[-1] @ weights, weights
        result = linprog(
            np.append(np.zeros(len(windows)), 1),
            np.hstack([cuts, -np.ones((len(cuts), 1))]),
            np.zeros(len(cuts)),
            [np.append(np.ones(len(windows)), 0)],
            [1],
        )
        weights = 0.7 * best_weights + 0.3 * result.x[:-1]
        if bound - result.fun < 1e-3:
            break
    return bound


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("tasks", nargs="+", metavar="CASE:TASK")
    parser.add_argument("--step-seconds", type=float, default=10.0)
    parser.add_argument("--seconds", type=float, help="a longer run")
    arguments = parser.parse_args()
    for item in arguments.tasks:
        case_name, name = item.split(":")
        case = create_cases()[case_name]
        if arguments.seconds:  # The events last until the end.
            events = tuple(replace(x, duration_seconds=math.inf) for x in case.workload.events)
            case = Case(replace(case.workload, duration_seconds=arguments.seconds, events=events))
        task, events = next(x for x in case.workload.tasks if x.name == name), case.run()
        time, achieved = case.workload.duration_seconds - 1, describe_result(events)[0][name]
        totals = compute_entitled_seconds(
            events, name, np.array([0, WINDOW_SECONDS, time - 1, time])
        )
        if task.max_staleness:
            bound = compute_first_window_bound(case, task) / (totals[1] - totals[0])
        else:
            bound = compute_run_bound(case, task, events, arguments.step_seconds)
        assert achieved <= bound, f"{achieved=} exceeds {bound=}"
        slot_count, seconds = compute_steady_bound(case, task, time)
        print(
            f"{item}: the scheduler gets {achieved:.3f}, and no schedule of this run {bound:.3f}. "
            f"In a steady state: {slot_count / (totals[3] - totals[2]):.3f}, with rounds of "
            f"{seconds:.0f} s",
            flush=True,
        )


if __name__ == "__main__":
    main()
