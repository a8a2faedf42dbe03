"""The parts of a sealed round: each cell sends one, and the root aggregates them all.

The root seals on counts that may be outdated, and checks the minimum again on the parts. So no
cell votes, and no receipt waits for the root. See journal/cells.md.
"""

from msgspec.structs import asdict

from lomara.core.blobs import add_remote_blob, get_blob
from lomara.core.cells.messages import ExtendedRoundPart, RoundPart
from lomara.core.cells.outbox import send_to_root
from lomara.core.cells.state import Reopening
from lomara.core.compatibility import packs_parts
from lomara.core.context import Context
from lomara.core.jobs.demand import refresh_demand
from lomara.core.jobs.members import count_member_boxes, get_member_minimum
from lomara.core.rounds.metrics import add_metrics
from lomara.core.rounds.packed_parts import (
    has_enough_boxes,
    has_member_weights,
    may_have_dominant_box,
    pack_round,
    unpack_parts,
)
from lomara.core.rounds.reopening import (
    SumGroup,
    append_updates,
    find_empty_boxes,
    get_boxes,
    rebuild_round,
)
from lomara.core.rounds.sealing import advance_round
from lomara.core.state import ClusterState, Job, Round
from lomara.core.tasks.changes import apply_due_changes


def send_part(state: ClusterState, job: Job) -> None:
    """Send the job's sealed round, unless that is done or its sums have yet to be compacted."""
    sealed = job.sealed_round
    if sealed is None or sealed.is_sent or len(sealed.sums) > 1:
        return
    sealed.is_sent = True
    packed = pack_round(sealed) if packs_parts(state) else None
    part = RoundPart(
        tasks=[(name, state.tasks[name].id) for name in job.tasks],
        serial=sealed.serial,
        sums=sealed.sums,
        blobs=[get_blob(state, item.blob_id) for item in sealed.sums],
        entries=[] if packed else sealed.entries,
        total_weight=sealed.total_weight,
        min_box_count=sealed.min_box_count,
        metrics=sealed.metrics,
        site_metrics=sealed.site_metrics,
        affinity_total=sealed.affinity_total,
        affinity_count=sealed.affinity_count,
        mean_patch_count=job.mean_patch_count,
    )
    if sealed.base_metrics or sealed.box_samples or sealed.member_table or packed:
        part = ExtendedRoundPart(
            **asdict(part),
            base_metrics=sealed.base_metrics,
            box_samples=sealed.box_samples,
            member_table=sealed.member_table,
            packed_entries=packed,
        )
    send_to_root(state, part)


def add_part(context: Context, cell: int, part: RoundPart) -> None:
    """Append the part to each round that awaits it. That of a reopened round is sent again."""
    state = context.state
    for name in dict.fromkeys(task.job for task in state.find_tasks(part.tasks)):
        job = state.jobs[name]
        sealed = job.sealed_round
        if sealed is None or sealed.serial != part.serial or cell not in sealed.awaited_cells:
            continue
        for blob in part.blobs:
            add_remote_blob(state, blob)
        previous_count = sealed.update_count
        _append_updates(job, sealed, part)
        sealed.min_box_count = max(sealed.min_box_count, part.min_box_count)
        add_metrics(job, sealed, part)
        if added_count := sealed.update_count - previous_count:  # It sets the size of the patch.
            change = part.mean_patch_count - job.mean_patch_count
            job.mean_patch_count += change * added_count / sealed.update_count
        sealed.awaited_cells = tuple(other for other in sealed.awaited_cells if other != cell)
        if not sealed.awaited_cells:
            _check_minimum(context, job, sealed)


def _append_updates(job: Job, sealed: Round, part: RoundPart) -> None:
    rows = None
    if isinstance(part, ExtendedRoundPart):
        if part.packed_entries:
            sealed.packed_parts += ((len(sealed.entries), part.packed_entries),)
        if part.member_table or sealed.member_table:  # A row's index is that of its entry.
            unpack_parts(sealed)
        if part.member_table:
            rows = part.member_table.read_matrix(job.tasks, len(part.entries))
    sealed.duplicate_count += len(sealed.boxes & get_boxes(part.entries))
    append_updates(sealed, job.tasks, SumGroup(part.sums, part.entries, part.total_weight, rows))


def _can_stay_packed(state: ClusterState, job: Job, sealed: Round) -> bool:
    """Whether the totals of the complete round's packed parts decide every rule of its version."""
    min_box_count = max(get_member_minimum(state, sealed, name) for name in job.tasks)
    return (
        has_enough_boxes(sealed, min_box_count)
        and not job.head_staleness
        and not has_member_weights(sealed)
        and not may_have_dominant_box(sealed)
    )


def _check_minimum(context: Context, job: Job, sealed: Round) -> None:
    """Reopen a complete round that lacks its minimum.

    A cell may have acknowledged an update of a site with a greater min_boxes after its last count,
    and a box whose site has moved may be in the counts of two cells.
    """
    state = context.state
    if not _can_stay_packed(state, job, sealed):
        unpack_parts(sealed)
    duplicate_count, sealed.duplicate_count = sealed.duplicate_count, 0
    find_empty_boxes(sealed, job.tasks)
    if sealed.packed_parts or all(
        count_member_boxes(sealed, name) >= get_member_minimum(state, sealed, name)
        for name in job.tasks
    ):
        return
    rebuild_round(context, job, Reopening(job.open_round.serial + 1))
    job.open_round.duplicate_count = duplicate_count
    apply_due_changes(context, job)
    refresh_demand(context, job, changed=True)
    advance_round(context, job)
