"""Commit of evaluations: the result of one lease, or the mean of a site with min_sum_size."""

from lomara.core.cells.messages import PanelChanged, PanelReviewed, ResultsCommitted
from lomara.core.cells.outbox import send_to_root
from lomara.core.compatibility import has_evaluation_record
from lomara.core.context import Context
from lomara.core.evaluations.panels import (
    add_results,
    create_results,
    is_mean_incomplete,
    start_revision,
)
from lomara.core.evaluations.pending import request_review
from lomara.core.evaluations.record import (
    await_version,
    decide_complete_version,
    invalidate_progress,
    reconsider_version,
)
from lomara.core.evaluations.retries import clear_failures
from lomara.core.evaluations.state import HeldEvaluation
from lomara.core.jobs.demand import finish_if_complete, refresh_demand
from lomara.core.leases.lifecycle import (
    decide_lease,
    find_lease,
    get_job_leases,
    get_lease_tasks,
    revoke_lease,
)
from lomara.core.state import ClusterState, Lease, Task, Version, Worker
from lomara.core.tasks.early_stopping import stop_if_not_improving
from lomara.core.tasks.error_counts import record_error
from lomara.core.tasks.retention import apply_retention, get_version
from lomara.protocol.box import Evaluation
from lomara.protocol.link import EvaluationsPooled
from lomara.protocol.tasks import TaskSpec


def commit_evaluation(context: Context, evaluation: Evaluation) -> None:
    """Acknowledge the lease. Without a declared scalar it stays open, and fails at its release."""
    state = context.state
    if (lease := _find_open_lease(state, evaluation.lease)) is None:
        return
    [task] = get_lease_tasks(state, lease)
    version = task.find_version(lease.base_versions[0])
    if version is None or version.model_id is None:  # It was skipped and deleted meanwhile.
        _end_lease(context, task, lease, is_committed=False)
    elif _record_result(context, task, version, [evaluation]):
        _end_lease(context, task, lease, is_committed=True)
        stop_if_not_improving(context, state.jobs[task.job])


def hold_evaluation(context: Context, worker: Worker, lease_id: str) -> None:
    """End the lease, so that its box can train while a gateway's worker holds its result."""
    state = context.state
    if (lease := _find_open_lease(state, lease_id)) is None:
        return
    [task] = get_lease_tasks(state, lease)
    if evaluation := task.open_evaluations.get(lease.base_versions[0]):
        item = HeldEvaluation(lease.id, lease.serial, worker.info.name, worker.session, state.time)
        evaluation.held[lease.box] = item
    _end_lease(context, task, lease, is_committed=False)


def commit_mean(context: Context, report: EvaluationsPooled) -> None:
    """Accept exactly the leases of a reserved mean, once."""
    state = context.state
    task = state.tasks.get(report.task)
    if task is None or report.version not in task.open_evaluations:
        return
    version, held = get_version(task, report.version), task.open_evaluations[report.version].held
    lease_ids = sorted(evaluation.lease for evaluation in report.evaluations)
    for mean in version.reserved_means:
        held_ids = sorted(held[name].lease for name in mean.boxes if name in held)
        if held_ids == lease_ids and len(held_ids) == len(mean.boxes):
            break
    else:
        return
    for name in mean.boxes:
        del held[name]
    request_review(state, task, 0.0)
    if _record_result(context, task, version, report.evaluations):
        version.reserved_means = [other for other in version.reserved_means if other is not mean]
    else:  # Fewer than min_sum_size of its boxes have any one scalar.
        mean.attempt_count, mean.timeout_time = mean.attempt_count + 1, None
        record_error(task, state.boxes[mean.boxes[0]], "evaluate.no_evaluation", state.time)


def discard_evaluations(context: Context, task: Task) -> None:
    """Accept no further result of the task's previous settings."""
    for lease in get_job_leases(context.state, context.state.jobs[task.job]):
        if not lease.train and lease.tasks == (task.spec.name,) and lease.decision == "open":
            revoke_lease(context, lease)
    for evaluation in task.open_evaluations.values():
        evaluation.held.clear()
    start_revision(task)


def _find_open_lease(state: ClusterState, lease_id: str) -> Lease | None:
    lease = find_lease(state, lease_id)
    return lease if lease and not lease.train and lease.decision == "open" else None


def _end_lease(context: Context, task: Task, lease: Lease, *, is_committed: bool) -> None:
    task.evaluation_retries.pop(lease.box, None)
    if has_evaluation_record(context.state):
        task.panel.proven_members[lease.box] = None
    decide_lease(context, lease, None if is_committed else "lease_ended")


def _record_result(
    context: Context, task: Task, version: Version, evaluations: list[Evaluation]
) -> bool:
    """Return False, and change nothing, if the result has no declared scalar."""
    if (results := create_results(context.state, task, version, evaluations)) is None:
        return False
    if not context.state.is_root:
        send_to_root(context.state, results)
    _store_results(context, task, version, results)
    return True


def add_remote_results(context: Context, message: ResultsCommitted) -> None:
    for task in context.state.find_tasks([message.task]):
        version = task.find_version(message.version)
        if version is not None and version.model_id is not None:
            _store_results(context, task, version, message)
            request_review(context.state, task)


def set_panel_part(context: Context, cell: int, message: PanelChanged) -> None:
    for task in context.state.find_tasks([message.task]):
        if task.spec.evaluation_box_count:
            task.panel.parts[cell], task.panel.has_changed = message.part, True
            request_review(context.state, task, 0.0)


def set_panel_progress(context: Context, cell: int, message: PanelReviewed) -> None:
    for task in context.state.find_tasks([message.task]):
        if message.part is not None:
            set_panel_part(context, cell, PanelChanged(message.task, message.part))
        if task.spec.evaluation_box_count:
            task.evaluation_record.progress[cell] = message.progress
            request_review(context.state, task, 0.0)


def restart_evaluations(context: Context, task: Task, previous: TaskSpec) -> None:
    """Call after a change of the spec, which may repair what made `evaluate` fail."""
    state, spec, latest = context.state, task.spec, task.versions[-1]
    clear_failures(task)
    if not (has_evaluation_record(state) and spec.evaluation_box_count):
        return
    task.panel.supply, task.panel.sent_part = None, None  # The next review selects the members.
    if state.is_root:
        invalidate_progress(context, task)
        if len({x.get_site_selection(is_evaluation=True) for x in (previous, spec)}) > 1:
            task.evaluation_record.expected_count = 0
        is_concluded = spec.max_versions == 0 and task.status == "finished"
        if spec is not previous and is_mean_incomplete(state, task, latest) and not is_concluded:
            await_version(task, latest)


def _store_results(
    context: Context, task: Task, version: Version, results: ResultsCommitted
) -> None:
    state, previous_count = context.state, version.evaluation_count
    add_results(state, task, version, results)
    full_counts = task.spec.evaluation_box_count, len(task.panel.list_all_members())
    is_recorded = state.is_root and has_evaluation_record(state)
    if is_recorded and version.evaluation_count > previous_count:
        reconsider_version(context, task, version)
    if any(previous_count < count <= version.evaluation_count for count in full_counts):
        if is_recorded:
            decide_complete_version(context, task, version)
        apply_retention(context, task)  # A client that sees the full count also sees the new best.
    job = state.jobs[task.job]
    if finish_if_complete(state, task, job):
        refresh_demand(context, job, changed=True)
