"""The record by which each box's evaluation of a version counts exactly once.

A box is in a version's evaluating_boxes while it has a lease with `evaluate`, and in its
evaluated_boxes once its result is in the means. `jobs` are those of get_receiving_jobs.
"""

from collections.abc import Collection, Iterator

from lomara.core.context import Context
from lomara.core.demand import finish_if_complete, get_latest_version, refresh_demand
from lomara.core.error_counts import record_error
from lomara.core.metrics import (
    add_evaluation_ranges,
    add_scalars,
    add_site_scalars,
    count_non_finite,
    has_scalar,
    select_declared_scalars,
)
from lomara.core.state import ClusterState, Job, Lease, Task, Version
from lomara.protocol.box import Evaluation


def _find_versions(state: ClusterState, lease: Lease, job: Job) -> Iterator[tuple[Task, Version]]:
    """Yield each member's record of the lease's base version."""
    for task in map(state.tasks.__getitem__, job.tasks):
        if (index := lease.base_versions[0] - task.versions[0].number) >= 0:
            yield task, task.versions[index]


def is_final(task: Task, version: Version) -> bool:
    """Whether the version can receive no further evaluation."""
    return version is not task.versions[-1] and not version.evaluating_boxes


def forget_evaluated_boxes(task: Task, version: Version) -> None:
    if is_final(task, version):
        version.evaluated_boxes.clear()


def start_evaluation(state: ClusterState, lease: Lease, job: Job) -> None:
    for _, version in _find_versions(state, lease, job):
        version.evaluating_boxes.add(lease.box)


def end_evaluation(context: Context, lease: Lease, jobs: list[Job]) -> None:
    """Accept no further evaluation from the lease. Another lease may replace a missing one."""
    if not lease.evaluate:
        return
    lease.evaluate = False
    for job in jobs:
        remove_evaluating_box(context, lease, job)


def remove_evaluating_box(context: Context, lease: Lease, job: Job) -> None:
    for task, version in _find_versions(context.state, lease, job):
        version.evaluating_boxes.discard(lease.box)
        forget_evaluated_boxes(task, version)
    refresh_demand(context, job)


def exclude_evaluators(
    state: ClusterState, lease: Lease, job: Job, box_names: Collection[str]
) -> None:
    """Grant these boxes no further evaluation of the lease's base version."""
    if lease.base_versions[0] == get_latest_version(state, job):
        job.evaluators.update(box_names)


def readmit_failed_evaluators(state: ClusterState, job: Job) -> None:
    latest_versions = (state.tasks[name].versions[-1] for name in job.tasks)
    job.evaluators = {box for version in latest_versions for box in version.evaluated_boxes}


def add_evaluation(
    context: Context,
    lease: Lease,
    jobs: list[Job],
    evaluation: Evaluation,
    box_names: Collection[str],
) -> None:
    """Count `evaluation` as the joint result of box_names on the lease's base version.

    A version that has a result of any of these boxes takes none of it. If it has no declared scalar
    of any task, lease.evaluate stays set, so that the lease's release reports it as missing.
    """
    state, box, is_usable = context.state, context.state.boxes[lease.box], False
    incomplete_tasks = []
    for job in jobs:
        for task, version in _find_versions(state, lease, job):
            spec, weight = task.spec, evaluation.get_sample_count(task.spec.name)
            reported = evaluation.scalars.get(spec.name, {}) if weight else {}
            scalars = select_declared_scalars(spec, reported)
            names = [name for name in job.scalars if has_scalar(scalars, name)]
            if spec.evaluation_box_count and (not names or spec.best_metric not in (None, *names)):
                incomplete_tasks.append(task)
            if not names:
                continue
            is_usable = True
            exclude_evaluators(state, lease, job, box_names)
            if not version.evaluated_boxes.isdisjoint(box_names):
                continue
            if spec.max_sample_count:
                weight = min(weight, spec.max_sample_count * len(box_names))
            add_evaluation_ranges(job, version, scalars, len(box_names))
            add_scalars(job, version.evaluation, scalars, weight)
            if count_non_finite(job.scalars, version.evaluation, scalars):
                record_error(task, box, "evaluate.not_finite", state.time)
            if version.model_id is not None:
                add_site_scalars(job, version.site_evaluations, box, scalars, weight)
            version.evaluated_boxes.update(box_names)
            version.evaluation_count += len(box_names)
            if finish_if_complete(state, task, job):
                refresh_demand(context, job, changed=True)
    if is_usable:
        for task in incomplete_tasks:
            record_error(task, box, "evaluate.no_metric", state.time)
        end_evaluation(context, lease, jobs)
