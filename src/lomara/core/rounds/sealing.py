"""Sealing, aborting and compacting rounds."""

import math
from collections.abc import Iterator

from msgspec.structs import replace

from lomara.core.blobs import add_blob, discard_blobs, is_referenceable, release_blob
from lomara.core.commands import DelayRound
from lomara.core.context import Context
from lomara.core.jobs.demand import can_publish, get_open_limit, get_open_version, refresh_demand
from lomara.core.jobs.families import release_family
from lomara.core.jobs.members import find_member_below_minimum
from lomara.core.leases.lifecycle import (
    get_base_version,
    get_job_leases,
    list_sibling_jobs,
    revoke_lease,
)
from lomara.core.leases.shared import must_await_shared_lease, revoke_leases_without_partners
from lomara.core.rounds.metrics import merge_sum_metrics
from lomara.core.state import ClusterState, Job, Lease, Round, Sum
from lomara.core.updates.empty import review_refused_boxes
from lomara.core.updates.unacknowledged import is_minimum_uploaded
from lomara.protocol.link import SumsCompacted

# No DelayRound makes a round last longer than this multiple of round_seconds.
MAX_ROUND_FACTOR = 2.0


def create_round(state: ClusterState) -> Round:
    state.next_round_id += 1
    return Round(id=state.next_round_id - 1, open_time=state.time)


def list_sum_ids(source: Round) -> list[str]:
    return [item.blob_id for item in source.sums]


def get_end_time(job: Job) -> float:
    """Return when the open round is due at the latest, if it has min_updates."""
    current, seconds = job.open_round, job.spec.round_seconds
    delayed_time = min(current.delayed_end_time, current.open_time + MAX_ROUND_FACTOR * seconds)
    return max(current.open_time + seconds, delayed_time)


def is_abort_due(state: ClusterState, job: Job) -> bool:
    seconds = job.spec.abort_seconds
    return bool(seconds and state.time >= job.open_round.open_time + seconds)


def has_minimum(state: ClusterState, job: Job) -> bool:
    """Whether the open round meets every minimum of the job, its members and their sites."""
    current = job.open_round
    return (
        current.box_count >= max(job.spec.min_updates, current.min_box_count)
        and not job.missing_site_count
        and not find_member_below_minimum(state, job)
    )


def advance_round(context: Context, job: Job) -> None:
    """Seal the open round if it is due, or abort it after abort_seconds under min_updates.

    Only the root does either, once every other cell has reported its count of the round.
    """
    if job.is_minimum_raised or job.open_round.min_box_count > job.spec.min_updates:
        _follow_round_minimum(context, job)
    state, spec, current = context.state, job.spec, job.open_round
    state.end_dormancy(job.name)
    review_refused_boxes(context, job)
    if state.gateway_sites and state.time >= current.open_time + spec.round_seconds:
        revoke_leases_without_partners(context, job)
    may_decide = True
    if state.has_cells:
        may_decide = state.is_root and current.remote is not None
        release_family(context, job)
    if not has_minimum(state, job):
        if may_decide and is_abort_due(state, job) and not is_minimum_uploaded(state, job):
            _abort_round(context, job)
        return
    if must_await_shared_lease(state, job) or (
        current.remote and current.remote.awaits_shared_lease
    ):
        # As without its minimum, the round is due no earlier than the end of the wait.
        current.minimum_time = current.due_time = None
        return
    if current.minimum_time is None:
        current.minimum_time = state.time
    if not may_decide:
        return
    if current.due_time is None:
        if _is_delayed(state, job):
            return
        if state.time >= current.open_time + spec.round_seconds:
            current.due_time = max(min(get_end_time(job), state.time), current.minimum_time)
        elif current.box_count >= spec.target_count or _is_drained(context, job):
            current.due_time = state.time
        else:
            return
    if job.sealed_round is None and job.model_id is not None and can_publish(state, job):
        seal_round(context, job)


def _follow_round_minimum(context: Context, job: Job) -> None:
    """Give the job the min_updates that a contributor's min_boxes imposes on its open round.

    After a split or a change, that site's other boxes would otherwise be ineligible for the round.
    """
    state = context.state
    if job.sealed_round is not None or not state.is_root:
        return
    own_minimum = max(state.tasks[name].spec.min_updates for name in job.tasks)
    min_updates = max(own_minimum, job.open_round.min_box_count)
    job.is_minimum_raised = min_updates > own_minimum
    if min_updates != job.spec.min_updates:
        job.spec = replace(job.spec, min_updates=min_updates)
        context.observer.on_job_removed(job)  # It derives the eligible boxes from the first spec.
        refresh_demand(context, job, changed=True)


def seal_round(context: Context, job: Job) -> None:
    sealed = job.sealed_round = job.open_round
    sealed.remote, sealed.duplicate_count = None, 0
    sealed.awaited_cells = context.state.active_cells
    job.open_round = create_round(context.state)
    job.open_round.serial = sealed.serial + 1
    revoke_unusable_leases(context, job)
    refresh_demand(context, job, changed=True)


def delay_round(context: Context, command: DelayRound) -> None:
    job = context.state.jobs[command.job]
    job.open_round.delayed_end_time, job.open_round.due_time = command.end_time, None
    context.notify_job_changed(job)


def complete_round(context: Context, job: Job) -> None:
    current = job.open_round
    if current.minimum_time is not None and current.due_time is None:
        current.due_time = context.state.time
        advance_round(context, job)


def iterate_last_round_leases(state: ClusterState, job: Job) -> Iterator[Lease]:
    """Yield the leases with an expected update that no round after the open one would accept."""
    base_version = get_open_version(state, job) - 1 - get_open_limit(state, job, "max_staleness")
    for box_name, lease_id in job.leases.items():
        lease = state.boxes[box_name].leases[lease_id]
        if get_base_version(lease) > base_version:
            if lease.predecessor_id:
                continue
            return  # The other leases are in grant order.
        if lease.train and is_update_expected(state, job, box_name):
            yield lease


def _is_delayed(state: ClusterState, job: Job) -> bool:
    """A delay ends early once it saves no update, so a vanished box never holds a seal."""
    if state.time >= job.open_round.delayed_end_time or state.time >= get_end_time(job):
        return False
    if job.open_round.remote and job.open_round.remote.expects_last_updates:
        return True
    return next(iterate_last_round_leases(state, job), None) is not None


def _is_drained(context: Context, job: Job) -> bool:
    """Whether the job is cancelled and expects no further update."""
    state = context.state
    for task in job.tasks:
        if state.tasks[task].status != "cancelled":
            return False
    if state.active_cells and not job.are_other_cells_idle:
        return False
    # Every step of the clock calls this, so it scans again only when the last scan is used up.
    boxes = context.expected_boxes.setdefault(job.name, [])
    while boxes and not is_update_expected(state, job, boxes[-1]):
        boxes.pop()
    if not boxes:
        boxes += [box for box in job.leases if is_update_expected(state, job, box)]
    return not boxes


def is_update_expected(state: ClusterState, job: Job, box_name: str) -> bool:
    if box_name not in job.leases:
        return False
    lease = state.boxes[box_name].leases[job.leases[box_name]]
    return lease.decision == "open" and (lease.running or not lease.holding)


def count_open_updates(state: ClusterState, job: Job) -> int:
    """Count the updates that may still be acknowledged, whether their upload has ended or not."""
    return sum(lease.train and lease.decision == "open" for lease in get_job_leases(state, job))


def stop_cancelled_leases(context: Context, job: Job) -> None:
    """An update that is completely uploaded may still be acknowledged and published.

    A merged lease continues while any of its tasks is not cancelled.
    """
    for lease in get_job_leases(context.state, job):
        statuses = {task.status for task in context.state.find_tasks(lease.task_keys)}
        if lease.is_interruptible and statuses == {"cancelled"}:
            revoke_lease(context, lease)
    advance_round(context, job)


def revoke_unusable_leases(context: Context, job: Job) -> None:
    """Revoke the job's training leases whose update none of its rounds could accept any more."""
    state = context.state
    oldest_base_version = (
        get_open_version(state, job) - 1 - get_open_limit(state, job, "max_staleness")
    )
    is_publishing = can_publish(state, job)
    for lease in get_job_leases(state, job):
        if lease.decision != "open" or not lease.train:
            continue
        if is_publishing and get_base_version(lease) >= oldest_base_version:
            if lease.predecessor_id:
                continue
            return  # The other leases are in grant order, so the later ones are no staler.
        if is_publishing:
            revoke_lease(context, lease, "stale")
        else:
            revoke_lease(context, lease)


def _abort_round(context: Context, job: Job) -> None:
    """Release the round's leases. Its acknowledged updates wait for the round that publishes."""
    job.open_round.open_time = context.state.time
    context.mark_job(job)
    if job.demand == "train":
        job.abort_count += 1
        revoke_aborted_leases(context, job)


def revoke_aborted_leases(context: Context, job: Job) -> None:
    context.observer.on_work_discarded(job)
    for lease in get_job_leases(context.state, job):
        is_needed = any(
            context.state.time < lease.start_time + (other.spec.abort_seconds or math.inf)
            for other in list_sibling_jobs(context.state, lease, job)
        )
        if lease.train and lease.is_interruptible and lease.decision == "open" and not is_needed:
            revoke_lease(context, lease)
    context.observer.on_job_changed(job)


def _get_compactable_round(state: ClusterState, job: Job) -> Round | None:
    """An aggregation may be reading a sealed round's sums, and a recovery may still change the
    discounts of the round after it. Only a cell's part is compacted after the seal."""
    if job.sealed_round is None:
        return job.open_round
    return None if state.is_root or job.sealed_round.is_sent else job.sealed_round


def compact_sums(context: Context, report: SumsCompacted) -> None:
    """Replace a prefix of an open round's sums with their total, or all sums of a part."""
    state = context.state
    jobs = state.jobs.values()
    job = next((x for x in jobs if (x.sealed_round or x.open_round).id == report.round_id), None)
    compacted = _get_compactable_round(state, job) if job else None
    sums = compacted.sums if compacted else []
    replaced = [item for item in sums if item.end_index <= report.end_index]
    if (
        job is None
        or compacted is None
        or len(replaced) < (max(len(sums), 2) if job.sealed_round else 2)
        or replaced[-1].end_index != report.end_index
        or not is_referenceable(state, report.blob)
    ):
        discard_blobs(context, [report.blob])
        return
    total = Sum(add_blob(state, report.blob), 0, report.end_index, 1.0, job.members)
    if all(item.update_count for item in replaced):
        total.update_count = sum(item.update_count for item in replaced)
        total.weight = sum(item.weight for item in replaced)
    merge_sum_metrics(job, compacted, replaced, total.blob_id)
    sums[: len(replaced)] = [total]
    if job.sealed_round:
        context.mark_job(job)
    for item in replaced:
        release_blob(context, item.blob_id)
    if any(item.blob_id in state.unreadable_blob_ids for item in replaced):
        refresh_demand(context, job, changed=True)  # A worker still had that sum in its subtotal.
