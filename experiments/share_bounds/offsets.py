"""Search for constant lag offsets, one for each task, with which the scheduler keeps every share.

python experiments/share_bounds/offsets.py unequal-slices --set TARGET_SHARE=0.93 --steps 5

The search sees earlier runs of the same case, so its offsets use hindsight. Step 0 has only
those of --offset.
"""

import argparse
from collections import Counter
from unittest.mock import patch

from cases import create_cases, describe_result

from lomara.scheduling import dispatch, lag, policy, work
from lomara.scheduling.fleet import BoxState
from lomara.scheduling.jobs import JobState
from lomara.simulation.population import Population

OFFSET_SECONDS_PER_SHARE = 250.0
SEARCH_TARGET_SHARE = 0.92
MIN_STEP_SECONDS = -3.0


def reserve_boxes(datasets: list[str], max_lag_seconds: float) -> None:
    """A box with one of `datasets` idles before it runs another dataset's job with less lag."""

    def create_offer(box: BoxState, job: JobState, now: float) -> work.Work | None:
        is_scarce = any(name in datasets for name in box.capacity.datasets)
        is_foreign = job.job.spec.dataset not in datasets
        is_withheld = is_scarce and is_foreign and job.lag_seconds < max_lag_seconds
        return None if is_withheld else work.create_offer(box, job, now)

    dispatch.create_offer = create_offer


def dedicate_boxes(case_name: str, task_name: str, box_count: int) -> None:
    """Run the task only on its box_count slowest boxes, and no other task there."""
    workload, create_shared_offer = create_cases()[case_name].workload, dispatch.create_offer
    task = next(task for task in workload.tasks if task.name == task_name)
    speeds = {
        box.name: box.speed
        for box in Population(workload).create_boxes()
        if task.dataset in box.capacity.datasets
        and box.capacity.compute_units >= task.compute_units
    }
    names = sorted(speeds, key=speeds.__getitem__)[:box_count]

    def create_offer(box: BoxState, job: JobState, now: float) -> work.Work | None:
        is_allowed = (box.box.name in names) == (job.job.name == task_name)
        return create_shared_offer(box, job, now) if is_allowed else None

    dispatch.create_offer = create_offer


def search_offsets(name: str, step_count: int, initial_offsets: dict[str, float]) -> None:
    case, offsets, project_lag = create_cases()[name], Counter(), lag._project_lag
    offsets.update(initial_offsets)
    for step in range(step_count + 1):
        with patch.object(lag, "_project_lag", lambda x: project_lag(x) + offsets[x.job.name]):
            shares, description = describe_result(case.run())
        print(f"{name} step {step}: {description}", flush=True)
        if min(shares.values()) >= policy.PROMISED_SHARE:
            print("  offsets", {task: round(value, 1) for task, value in offsets.items()})
            return
        for task, share in shares.items():
            seconds = OFFSET_SECONDS_PER_SHARE * (SEARCH_TARGET_SHARE - share)
            offsets[task] += max(seconds, MIN_STEP_SECONDS)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="+")
    parser.add_argument("--set", action="append", default=[], metavar="CONSTANT=VALUE")
    parser.add_argument("--offset", action="append", default=[], metavar="TASK=SECONDS")
    parser.add_argument("--steps", type=int, default=0)
    parser.add_argument("--reserve", action="append", default=[], metavar="DATASET")
    parser.add_argument("--reserve-lag-seconds", type=float, default=25.0)
    parser.add_argument("--dedicate", nargs=2, metavar=("TASK", "BOX_COUNT"), help="for one case")
    arguments = parser.parse_args()
    for assignment in arguments.set:
        constant, value = assignment.split("=")
        setattr(policy, constant, type(getattr(policy, constant))(value))
    offsets = {task: float(value) for task, value in (x.split("=") for x in arguments.offset)}
    reserve_boxes(arguments.reserve, arguments.reserve_lag_seconds)
    if arguments.dedicate:
        dedicate_boxes(arguments.cases[0], arguments.dedicate[0], int(arguments.dedicate[1]))
    for name in arguments.cases:
        search_offsets(name, arguments.steps, offsets)


if __name__ == "__main__":
    main()
