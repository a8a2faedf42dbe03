"""One command that acknowledges a round's last sums, seals it and publishes its version.

Those sums are never stored. Their updates are durable in the version, so the command is refused
unless it can publish. See journal/one-commit-rounds.md.
"""

import copy
from collections.abc import Sequence

from msgspec.structs import replace

from lomara.core.blobs import is_referenceable
from lomara.core.commands import CommitRound, HeldSum
from lomara.core.context import Context
from lomara.core.jobs.demand import can_publish
from lomara.core.leases.lifecycle import find_lease, get_job_leases, get_lease_jobs
from lomara.core.rounds.publication import list_result_blobs, publish_round
from lomara.core.rounds.sealing import has_minimum, seal_round
from lomara.core.state import ClusterState, Job, Lease, Round
from lomara.core.updates.commit import accept_sum, append_sum, is_acceptable
from lomara.core.updates.empty import refuse_empty_updates
from lomara.protocol.errors import LomaraError
from lomara.protocol.link import SumStored, SumVerdict


def find_sum_leases(state: ClusterState, job: Job, report: SumStored) -> list[Lease]:
    """Return the sum's leases, or none unless they are the job's own and no rule can refuse one."""
    leases = []
    for update in report.updates:
        lease = find_lease(state, update.lease)
        if (
            lease is None
            or lease.job != job.name
            or not get_lease_jobs(state, lease)
            or not is_acceptable(state, lease, update, report.origin)
        ):
            return []
        leases.append(lease)
    return leases if len({lease.model_id for lease in leases}) == 1 else []


def predict_round(state: ClusterState, job: Job, sums: Sequence[HeldSum]) -> Round | None:
    """Return a copy of the open round with `sums`, or None unless it could then be sealed.

    They must have all updates that the job expects, so that the seal neither awaits nor ends any.
    """
    if state.has_cells or job.sealed_round or job.model_id is None or not can_publish(state, job):
        return None
    lease_ids = sorted(update.lease for item in sums for update in item.report.updates)
    open_leases = (x for x in get_job_leases(state, job) if x.train and x.decision == "open")
    if not lease_ids or lease_ids != sorted(lease.id for lease in open_leases):
        return None
    predicted = _copy_round(job.open_round)
    predicted_job = replace(job, open_round=predicted)
    for item in sums:
        if not (leases := find_sum_leases(state, job, item.report)):
            return None
        append_sum(state, predicted_job, item.report, leases)
    return predicted if has_minimum(state, predicted_job) else None


def _copy_round(source: Round) -> Round:
    """Copy the containers that append_sum changes."""
    return replace(
        source,
        sums=list(source.sums),
        entries=list(source.entries),
        member_table=copy.deepcopy(source.member_table),
        boxes=set(source.boxes),
        sites=set(source.sites),
        empty_boxes={task: set(boxes) for task, boxes in source.empty_boxes.items()},
    )


def commit_round(context: Context, command: CommitRound) -> None:
    """Raise LomaraError, and change nothing, unless the result can be published with the sums."""
    state, result = context.state, command.result
    job = state.jobs.get(result.job)
    if (
        job is None
        or job.open_round.id != result.round_id
        or predict_round(state, job, command.sums) is None
        or not all(is_referenceable(state, blob) for blob in list_result_blobs(result))
    ):
        message = f"round {result.round_id} of job {result.job} cannot be committed with its sums"
        raise LomaraError("conflict", message)
    for item in command.sums:
        report, leases = item.report, find_sum_leases(state, job, item.report)
        # It records which members each box has samples of, and is_acceptable excludes a refusal.
        refused_leases = refuse_empty_updates(context, [job], report, leases)
        assert not refused_leases
        accept_sum(context, [job], report, leases)
        verdict = SumVerdict(report.blob.id, [lease.id for lease in leases], [])
        context.orders[item.worker].append(verdict)
    # A failed assertion discards the leader's state, so that no receipt lacks its version.
    assert has_minimum(state, job)
    current = job.open_round
    if current.minimum_time is None:
        current.minimum_time = state.time
    current.due_time = state.time
    seal_round(context, job)
    publish_round(context, result)
    assert job.model_id == result.model.id
