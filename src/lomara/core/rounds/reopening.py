"""Replacing a job's sealed and open rounds with one open round, which needs the minimum again."""

from collections.abc import Container, Iterable, Sequence
from itertools import compress
from typing import NamedTuple

from msgspec.structs import replace

from lomara.core.blobs import release_blob
from lomara.core.cells.contributors import release_moved_contributors
from lomara.core.cells.state import PendingSum, Reopening
from lomara.core.context import Context
from lomara.core.jobs.demand import get_latest_version
from lomara.core.jobs.inputs import list_pending_rounds
from lomara.core.leases.lifecycle import get_job_leases, revoke_lease
from lomara.core.rounds.head_weights import HeadWeights, append_member_rows, read_stored_rows
from lomara.core.rounds.metrics import copy_sum_metrics
from lomara.core.rounds.packed_parts import list_entries
from lomara.core.rounds.sealing import create_round
from lomara.core.rounds.staleness import decrement_staleness
from lomara.core.state import ClusterState, Job, ManifestEntry, Round, Sum
from lomara.core.updates.empty import readmit_refused_boxes
from lomara.protocol.member_table import MemberMatrix
from lomara.protocol.values import parse_lease_id


class SumGroup(NamedTuple):
    """Sums that can be kept or discarded independently of the round's others."""

    sums: list[Sum]
    entries: list[ManifestEntry]
    weight: float
    member_rows: MemberMatrix | None  # With the columns of the job's tasks.

    def has_any_blob(self, blob_ids: Container[str]) -> bool:
        return any(item.blob_id in blob_ids for item in self.sums)


def list_sum_groups(job: Job) -> list[SumGroup]:
    """Return one group for each pending sum. A round's entries are in the order of its sums."""
    groups: list[SumGroup] = []
    for pending in list_pending_rounds(job):
        # The sums that an earlier release stored have no update_count. They precede the others,
        # and form one group.
        entries = list_entries(pending)
        counted_sums = [item for item in pending.sums if item.update_count]
        start_index = len(entries) - sum(item.update_count for item in counted_sums)
        spans = []
        if other_sums := [item for item in pending.sums if not item.update_count]:
            weight = pending.total_weight - sum(item.weight for item in counted_sums)
            spans.append((other_sums, slice(start_index), weight))
        for item in counted_sums:
            end_index = start_index + item.update_count
            spans.append(([item], slice(start_index, end_index), item.weight))
            start_index = end_index
        rows = read_stored_rows(pending, job.tasks)
        groups += (
            SumGroup(sums, entries[span], weight, None if rows is None else rows[span])
            for sums, span, weight in spans
        )
    return groups


def list_own_sums(state: ClusterState, job: Job) -> list[PendingSum]:
    """Describe each group of this cell by one of its blobs, an unreadable one if it has any."""
    items = []
    for group in list_sum_groups(job):
        if not group.has_any_blob(state.remote_blobs):
            blob_ids = [item.blob_id for item in group.sums]
            lost_ids = [key for key in blob_ids if key in state.unreadable_blob_ids]
            leases = [entry.lease for entry in group.entries]
            items.append(PendingSum((lost_ids or blob_ids)[0], leases, bool(lost_ids)))
    return items


def get_boxes(entries: Iterable[ManifestEntry]) -> set[str]:
    return {parse_lease_id(entry.lease)[0] for entry in entries}


def append_updates(target: Round, task_names: Sequence[str], group: SumGroup) -> None:
    for item in group.sums:
        start_index = target.sums[-1].end_index if target.sums else 0
        end_index = start_index + item.end_index - item.start_index
        target.sums.append(replace(item, start_index=start_index, end_index=end_index))
    if group.member_rows is not None:
        append_member_rows(target, task_names, group.member_rows)
    target.entries += group.entries
    target.boxes |= get_boxes(group.entries)
    target.total_weight += group.weight


def find_empty_boxes(target: Round, task_names: Sequence[str]) -> None:
    """Recompute target.empty_boxes from its entries."""
    target.empty_boxes = {}
    weights = HeadWeights(target, task_names)
    if weights.matrix is not None:
        boxes, totals = weights.sum_by_key(parse_lease_id(x.lease)[0] for x in target.entries)
        unlisted_boxes = target.boxes.difference(boxes)
        for name, row in totals.items():
            empty_boxes = target.boxes.intersection(compress(boxes, (row == 0).tolist()))
            if empty_boxes := empty_boxes | unlisted_boxes:
                target.empty_boxes[name] = empty_boxes


def revoke_lost_leases(context: Context, job: Job, *, is_rollback: bool) -> None:
    """Revoke the leases that cannot download, and after a rollback all that train."""
    for lease in get_job_leases(context.state, job):
        if (is_rollback and lease.train) or lease.model_id in context.state.unreadable_blob_ids:
            revoke_lease(context, lease)


def rebuild_round(context: Context, job: Job, reopening: Reopening) -> None:
    """The caller notifies the observer.

    The round's ID is new, so no worker uses a subtotal or reports a result of the previous sums.
    """
    state, previous_rounds = context.state, list_pending_rounds(job)
    readmit_refused_boxes(job)
    if job.sealed_round is not None:
        decrement_staleness(job.open_round)
    rebuilt, latest_version = create_round(state), get_latest_version(state, job)
    for group in list_sum_groups(job):
        if reopening.is_rollback or group.has_any_blob(reopening.discarded_blob_ids):
            # The boxes of the discarded updates may train again.
            boxes = get_boxes(x for x in group.entries if x.base_version == latest_version)
            job.contributors -= boxes
            if not group.has_any_blob(state.remote_blobs):
                release_moved_contributors(state, job, boxes)
        elif not group.has_any_blob(state.remote_blobs):  # Another cell keeps its own part.
            append_updates(rebuilt, job.tasks, group)
            continue
        for item in group.sums:
            release_blob(context, item.blob_id)
    for pending in previous_rounds:
        copy_sum_metrics(job, rebuilt, pending)
    # A migrated outlier has an entry, but its box may not count toward the minimum.
    rebuilt.boxes &= {box for pending in previous_rounds for box in pending.boxes}
    find_empty_boxes(rebuilt, job.tasks)
    if rebuilt.entries or (state.active_cells and not reopening.is_rollback):
        rebuilt.open_time = previous_rounds[0].open_time
    if rebuilt.entries:
        rebuilt.min_box_count = max(item.min_box_count for item in previous_rounds)
    rebuilt.serial = reopening.serial
    job.sealed_round, job.open_round = None, rebuilt
    job.reopening, job.remote_sums = reopening, ()
    recount_sites(state, job)


def recount_sites(state: ClusterState, job: Job) -> None:
    """Recompute the open round's `sites` from its boxes, whose site may have moved away."""
    current = job.open_round
    current.sites = set()
    if job.spec.min_sites > 1:
        for name in current.boxes:
            box = state.boxes.get(name)
            if site := box.site if box else state.find_enrolled_site(name):
                current.sites.add(site)
