"""The bound on the reviews of all jobs: a token bucket in the state, so it binds every replica.

Work is counted in units of about 1 microsecond: one member's part in the review of one version.
"""

from collections.abc import Iterable, Iterator

from lomara.core.state import ClusterState, Job, Task

UNITS_PER_REAL_SECOND = 100_000
# No job's review starts beyond this debt, and none continues with another task beyond the second
# limit. So a command does at most the work of both, and of one task.
MAX_DEBT_UNITS = 40_000
MAX_JOB_UNITS = 40_000
TASK_UNITS = 200
# A member is also checked for its availability, and a selection also reads the fleet.
_EXTRA_VERSION_COUNT = 6
_BOXES_PER_UNIT = 4
# Of two due jobs, the smaller is reviewed first unless the other has waited this much longer.
_DELAY_SECONDS_PER_UNIT = 0.002


def _count_task_units(state: ClusterState, task: Task) -> int:
    if not task.spec.evaluation_box_count:
        return 0
    member_count = len(task.panel.members) + sum(len(x.members) for x in task.panel.parts.values())
    if task.panel.supply is None:  # Its next review selects the members.
        member_count = max(member_count, min(task.spec.evaluation_box_count, len(state.boxes)))
    return TASK_UNITS + member_count * (len(task.open_evaluations) + _EXTRA_VERSION_COUNT)


def _get_debt_units(state: ClusterState) -> float:
    return UNITS_PER_REAL_SECOND * state.clock.to_real_seconds(state.review_debt_time - state.time)


def charge_review(state: ClusterState, task: Task, has_selected_members: bool) -> None:
    unit_count = _count_task_units(state, task)
    if has_selected_members:
        unit_count += len(state.boxes) // _BOXES_PER_UNIT
        unit_count += _EXTRA_VERSION_COUNT * len(task.panel.members)
    seconds = state.clock.to_cluster_seconds(unit_count / UNITS_PER_REAL_SECOND)
    state.review_debt_time = max(state.review_debt_time, state.time) + seconds


def can_review_at_once(state: ClusterState) -> bool:
    """The other half of the bucket is for the due jobs, which commands must not starve."""
    return _get_debt_units(state) < MAX_DEBT_UNITS / 2


def iterate_members(state: ClusterState, job: Job) -> Iterator[tuple[Task, bool]]:
    """Yield each task, and whether its review must wait. The job's next review starts there.

    Until then, a merged job offers only the evaluations of the members that it has reviewed.
    """
    start_index, job.review_index = job.review_index, 0
    start_units, is_postponed = max(_get_debt_units(state), 0.0), False
    for offset in range(len(job.tasks)):
        index = (start_index + offset) % len(job.tasks)
        if not is_postponed and _get_debt_units(state) - start_units >= MAX_JOB_UNITS:
            job.review_index, is_postponed = index, True
        yield state.tasks[job.tasks[index]], is_postponed


def iterate_due_jobs(state: ClusterState, jobs: Iterable[Job]) -> Iterator[Job]:
    """Yield the jobs whose review is due, while the bucket lasts. The caller reviews each."""
    if _get_debt_units(state) >= MAX_DEBT_UNITS:
        return
    due_jobs = []
    for job in jobs:
        if (time := job.evaluation_review_time) is not None and time <= state.time:
            unit_count = sum(_count_task_units(state, state.tasks[name]) for name in job.tasks)
            unit_count = min(unit_count, MAX_JOB_UNITS)
            delay = state.clock.to_cluster_seconds(_DELAY_SECONDS_PER_UNIT * unit_count)
            due_jobs.append((time + delay, job))
    for _, job in sorted(due_jobs, key=lambda item: item[0]):
        if _get_debt_units(state) >= MAX_DEBT_UNITS:
            return
        yield job
