"""The record by which each box's evaluation of a version counts exactly once.

A box is in a version's evaluating_boxes while it has a lease with `evaluate`, and in its
evaluated_boxes once its result is in the means. `jobs` are those of get_lease_jobs.
"""

from collections.abc import Iterator

from lomara.migration.frozen.core.context import Context
from lomara.migration.frozen.core.demand import (
    finish_if_complete,
    get_latest_version,
    is_evaluation_closed,
    refresh_demand,
)
from lomara.migration.frozen.core.error_counts import record_error
from lomara.migration.frozen.core.metrics import (
    add_evaluation_ranges,
    add_scalars,
    add_site_scalars,
    count_non_finite,
    has_scalar,
    select_declared_scalars,
)
from lomara.migration.frozen.core.state import Box, ClusterState, Job, Lease, Task, Version
from lomara.migration.frozen.protocol.box import Evaluation


def find_version(task: Task, number: int) -> Version | None:
    index = number - task.versions[0].number
    return task.versions[index] if index >= 0 else None


def _find_versions(state: ClusterState, lease: Lease, job: Job) -> Iterator[tuple[Task, Version]]:
    """Yield each member's record of the lease's base version."""
    for task in map(state.tasks.__getitem__, job.tasks):
        if version := find_version(task, lease.base_versions[0]):
            yield task, version


def is_final(task: Task, version: Version) -> bool:
    """Whether the version can receive no further evaluation."""
    return version is not task.versions[-1] and not version.pending_count


def mark_if_fully_evaluated(job: Job, version: Version) -> None:
    """The mark stays, since a change or a split can give the job another evaluation_box_count."""
    if 0 < job.spec.evaluation_box_count <= version.evaluation_count:
        version.is_fully_evaluated = True


def forget_evaluated_boxes(state: ClusterState, task: Task, version: Version) -> None:
    if is_final(task, version):
        version.evaluated_boxes.clear()
        # A remaining pool can still become due, for the results of its failed leases.
        for exclusions in (version.min_sequences, version.cancelled_leases):
            for pool_id in [x for x in exclusions if x not in state.evaluation_pools]:
                del exclusions[pool_id]


def start_evaluation(state: ClusterState, lease: Lease, job: Job) -> None:
    for task, version in _find_versions(state, lease, job):
        version.evaluating_boxes.add(lease.box)
        if is_evaluation_closed(task, version):
            version.ignored_boxes.add(lease.box)


def end_evaluation(context: Context, lease: Lease, jobs: list[Job]) -> None:
    """Accept no further evaluation from the lease. Another lease may replace a missing one."""
    if not lease.evaluate:
        return
    lease.evaluate = False
    for job in jobs:
        for task, version in _find_versions(context.state, lease, job):
            version.evaluating_boxes.discard(lease.box)
            version.undersized_pool_boxes.discard(lease.box)
            version.ignored_boxes.discard(lease.box)
            forget_evaluated_boxes(context.state, task, version)
        refresh_demand(context, job)


def exclude_evaluators(state: ClusterState, lease: Lease, job: Job) -> None:
    """Grant the lease's box no further evaluation of its base version."""
    if lease.base_versions[0] == get_latest_version(state, job):
        job.evaluators.add(lease.box)


def readmit_failed_evaluators(state: ClusterState, job: Job) -> None:
    latest_versions = (state.tasks[name].versions[-1] for name in job.tasks)
    job.evaluators = {box for version in latest_versions for box in version.evaluated_boxes}


def add_evaluation(context: Context, lease: Lease, jobs: list[Job], evaluation: Evaluation) -> None:
    """If it is unusable, lease.evaluate stays set, so that the release reports it as missing."""
    state = context.state
    versions = [pair for job in jobs for pair in _find_versions(state, lease, job)]
    versions = [(task, item) for task, item in versions if lease.box not in item.ignored_boxes]
    if count_evaluation(context, state.boxes[lease.box], versions, evaluation):
        end_evaluation(context, lease, jobs)


def count_evaluation(
    context: Context,
    box: Box,
    versions: list[tuple[Task, Version]],
    evaluation: Evaluation,
    *,
    has_site_mean: bool = True,
) -> bool:
    """Add it to the versions without the box's result. Return whether it has a declared scalar."""
    state, is_usable, incomplete_tasks = context.state, False, []
    for task, version in versions:
        job, spec, weight = (
            state.jobs[task.job],
            task.spec,
            evaluation.get_sample_count(task.spec.name),
        )
        reported = evaluation.scalars.get(spec.name, {}) if weight else {}
        scalars = select_declared_scalars(spec, reported)
        names = [name for name in job.scalars if has_scalar(scalars, name)]
        if spec.evaluation_box_count and (not names or spec.best_metric not in (None, *names)):
            incomplete_tasks.append(task)
        if not names:
            continue
        is_usable = True
        job.failed_evaluators.discard(box.name)
        if version is task.versions[-1]:
            job.evaluators.add(box.name)
        if box.name in version.evaluated_boxes or (version.number == 0 and task.has_replaced_trunk):
            continue
        if (max_sample_count := version.max_sample_count) is None:
            max_sample_count = spec.max_sample_count
        weight = min(weight, max_sample_count or weight)
        add_evaluation_ranges(job, version, scalars)
        add_scalars(job, version.evaluation, scalars, weight)
        if count_non_finite(job.scalars, version.evaluation, scalars):
            record_error(task, box, "evaluate.not_finite", state.time)
        if has_site_mean and version.model_id is not None:
            add_site_scalars(job, version.site_evaluations, box, scalars, weight)
        version.evaluated_boxes.add(box.name)
        version.evaluation_count += 1
        mark_if_fully_evaluated(job, version)
        if finish_if_complete(state, task, job):
            refresh_demand(context, job)
    for task in incomplete_tasks if is_usable else ():
        state.jobs[task.job].failed_evaluators.add(box.name)
        record_error(task, box, "evaluate.no_metric", state.time)
    return is_usable
