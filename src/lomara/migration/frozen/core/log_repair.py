"""Replay of a log of format 2, which may lack frames of reports that its leader applied.

If a publication reached a pending change with an outdated `weight`, that leader kept the effects of
the frame up to there, did not log it, and continued. The replica infers the publication from the
first command that depends on it. From then on it takes each logged grant and publication as a
fact, since the frame may also have had releases, sums and publications of other jobs.
"""

import logging
from collections.abc import Iterable
from functools import cache

from msgspec.structs import replace

from lomara.migration.frozen.core.blobs import is_referenceable, release_blob, retain_blob
from lomara.migration.frozen.core.commands import ApplyReports, Command, GrantLease
from lomara.migration.frozen.core.context import Context
from lomara.migration.frozen.core.demand import get_latest_version
from lomara.migration.frozen.core.leases import (
    find_lease,
    has_free_capacity,
    release_lease,
    revoke_lease,
)
from lomara.migration.frozen.core.lost_versions import (
    LOST_DIGEST,
    is_publication_unlogged,
    publish_lost_version,
)
from lomara.migration.frozen.core.machine import apply_command, apply_report
from lomara.migration.frozen.core.rounds import seal_round
from lomara.migration.frozen.core.state import Box, ClusterState, Job, LogGap
from lomara.migration.frozen.protocol.box import Capacity, Release
from lomara.migration.frozen.protocol.errors import LomaraError
from lomara.migration.frozen.protocol.link import JobComposed, Report, RoundAggregated, SumStored

_UNKNOWN_CAPACITY = Capacity(1, 1.0, 1.0, 1.0, (), ())

logger = logging.getLogger(__name__)


def replay_format_2_command(context: Context, command: Command) -> None:
    state = context.state
    if isinstance(command, ApplyReports):
        _replay_reports(context, command)
    elif isinstance(command, GrantLease):
        _replay_grant(context, command)
    else:
        try:
            apply_command(context, command)
        except LomaraError as error:
            if _infer_publication(context, state.jobs.values()):
                replay_format_2_command(context, command)
            elif state.log_gap is None:
                raise
            else:
                logger.warning("skipped %s in an incomplete log: %s", type(command).__name__, error)


def _infer_publication(context: Context, jobs: Iterable[Job]) -> bool:
    """Publish the first of the jobs' sealed rounds whose report cannot be in the log, if any."""
    state = context.state
    job = next((job for job in jobs if is_publication_unlogged(state, job)), None)
    if job is None:
        return False
    gap = state.log_gap = state.log_gap or LogGap()
    for other in state.jobs.values():
        for name in other.tasks:
            gap.last_round_ids.setdefault(name, (other.sealed_round or other.open_round).id - 1)
        if other.sealed_round:
            gap.sealed_round_ids[other.name] = other.sealed_round.id
    _publish_unreported_round(context, gap, job)
    return True


def _publish_unreported_round(context: Context, gap: LogGap, job: Job) -> None:
    """Do nothing unless the job's round was sealed already when a frame was lost."""
    if job.sealed_round and gap.sealed_round_ids.pop(job.name, None) == job.sealed_round.id:
        gap.last_round_ids |= dict.fromkeys(job.tasks, job.sealed_round.id)
        publish_lost_version(context, job)


def _infer_next_version(context: Context, job: Job) -> None:
    """The log shows that the job has a later version than the state has."""
    if not _infer_publication(context, [job]) and context.state.log_gap:
        _publish_unreported_round(context, context.state.log_gap, job)


def _replay_grant(context: Context, grant: GrantLease) -> None:
    state = context.state
    if _try_grant(context, grant):
        return
    if state.log_gap is None and not _infer_publication(context, state.jobs.values()):
        raise LomaraError("conflict", f"cannot apply {grant}")
    if _try_grant(context, grant):
        return
    box = state.boxes.get(grant.box) or _add_offline_box(context, grant.box)
    if job := state.jobs.get(grant.job):
        if box.name in job.contributors or job.demand == "none":
            _infer_next_version(context, job)
        job.contributors.discard(box.name)
        if lease := box.leases.get(job.leases.get(box.name, "")):
            revoke_lease(context, lease, "not_found", "vanished")
            release_lease(context, lease, Release(lease.id, "uploaded"))
    for lease in list(box.leases.values()):
        if not has_free_capacity(box, grant.slot_count, grant.compute_units, grant.uplink_mbps):
            release_lease(context, lease, Release(lease.id, "uploaded"))
    if not _try_grant(context, grant):  # Its ID must never be granted again.
        box.rejections[box.next_sequence] = "not_found"
        box.next_sequence += 1


def _try_grant(context: Context, grant: GrantLease) -> bool:
    if grant.box not in context.state.boxes or grant.job not in context.state.jobs:
        return False
    try:
        apply_command(context, grant)
    except LomaraError:
        return False
    return True


def _add_offline_box(context: Context, name: str) -> Box:
    state = context.state
    box = state.boxes[name] = Box(name, "", _UNKNOWN_CAPACITY, None, 0, 1, 1.0, 1.0)
    box.next_sequence, box.receipt_floor = state.sequence_floor + 1, state.sequence_floor
    box.offline_time = state.time
    return box


def _replay_reports(context: Context, command: ApplyReports) -> None:
    """The leader logs only the new frames of current sessions, which a worker numbers in order."""
    state = context.state
    worker = state.workers[command.worker]
    if command.sequence > worker.last_sequence + 1:
        _infer_publication(context, state.jobs.values())
    worker.last_sequence = command.sequence
    for report in command.reports:
        apply_report(context, worker, _adapt_report(context, report))


def _adapt_report(context: Context, report: Report) -> Report:
    """Make the state accept the report if the leader's state did."""
    state = context.state
    if isinstance(report, SumStored):
        return _adapt_sum(context, report)
    if isinstance(report, RoundAggregated) and (job := state.jobs.get(report.job)):
        _infer_publication(context, [job])
        if state.log_gap and is_referenceable(state, report.model):
            _seal_reported_round(context, state.log_gap, job, report.round_id)
    elif isinstance(report, JobComposed) and state.log_gap and (job := state.jobs.get(report.job)):
        return replace(report, round_id=job.open_round.id)
    return report


def _seal_reported_round(context: Context, gap: LogGap, job: Job, round_id: int) -> None:
    """Round IDs depend on the order of all jobs' seals, so the leader's may differ."""
    if round_id <= gap.last_round_ids.get(job.tasks[0], 0):
        return
    if job.sealed_round and job.sealed_round.id < round_id:
        _publish_unreported_round(context, gap, job)
    if context.state.jobs.get(job.name) is job and job.model_id is not None:
        sealed = job.sealed_round or job.open_round
        if job.sealed_round is None:
            sealed.due_time = context.state.time
            seal_round(context, job)
        sealed.id = round_id
        gap.last_round_ids |= dict.fromkeys(job.tasks, round_id)


def _adapt_sum(context: Context, report: SumStored) -> SumStored:
    """A lease on a lost version has its placeholder, or else the version before it."""
    state = context.state
    leases = [lease for update in report.updates if (lease := find_lease(state, update.lease))]
    if report.origin is None or all(x.model_id == report.origin.model_id for x in leases):
        return report
    job = state.jobs.get(leases[0].job)
    if job and _is_model_unknown(state, job, report.origin.model_id, leases[0].model_id):
        _infer_next_version(context, job)
    if state.log_gap is None:
        return report
    if job and job.model_id and _is_placeholder(state, job.model_id):
        _log_model_file(job.name, report.origin.model_id)
        for lease in leases:
            retain_blob(state, job.model_id)
            release_blob(context, lease.model_id)
            lease.model_id = job.model_id
            lease.base_versions = (get_latest_version(state, job),) * len(lease.tasks)
    return replace(report, origin=replace(report.origin, model_id=leases[0].model_id))


@cache  # Every sum on the model names it.
def _log_model_file(job_name: str, blob_id: str) -> None:
    logger.warning("the log lacks a model of %s, whose file was named %s", job_name, blob_id)


def _is_placeholder(state: ClusterState, blob_id: str) -> bool:
    return state.blobs[blob_id].digest == LOST_DIGEST


def _is_model_unknown(state: ClusterState, job: Job, origin_id: str, leased_id: str) -> bool:
    """Whether a lease on the job's latest model was trained on one that the state has never had."""
    is_latest = leased_id == job.model_id and not _is_placeholder(state, leased_id)
    return is_latest and origin_id not in state.blobs
