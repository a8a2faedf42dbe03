"""Moving a site to another cell.

The source grants the site's boxes nothing more. Once their last lease has ended, it disconnects
them and sends their records through the root to the target. So one log at a time decides a box's
capacity and receipts. The updates that the source has acknowledged stay in its rounds.
"""

from collections import Counter
from collections.abc import Iterator

from msgspec.structs import replace

from lomara.core.boxes.connections import end_session, remove_boxes, set_offline
from lomara.core.boxes.site_rules import get_declared_capacity, set_declared_capacity
from lomara.core.cells.messages import (
    MovedResults,
    MovedTask,
    ResidualsMoved,
    SiteAssigned,
    SiteExported,
    SiteMoving,
)
from lomara.core.cells.outbox import broadcast_setting, send_message, send_to_root
from lomara.core.cells.state import SiteMove
from lomara.core.compatibility import (
    ends_pooled_moves,
    moves_residual_history,
    releases_moved_contributors,
)
from lomara.core.context import Context
from lomara.core.evaluations.comparison import is_empty_result
from lomara.core.jobs.demand import refresh_evaluations
from lomara.core.leases.lifecycle import get_lease_jobs, release_lease, revoke_lease
from lomara.core.state import Box, BoxResult, ClusterState, Lease, Task, Version
from lomara.core.tasks.retention import list_versions
from lomara.protocol.box import Release
from lomara.protocol.link import DisconnectBox


def set_site_cell(state: ClusterState, message: SiteAssigned) -> None:
    state.site_cells = state.site_cells | {message.site: message.cell}
    state.site_moves.pop(message.site, None)
    broadcast_setting(state, message)


def start_move(context: Context, message: SiteMoving) -> None:
    """The root and the source both apply this."""
    state = context.state
    state.site_moves[message.site] = message.move
    if message.move.source != state.cell:
        send_message(state, [message.move.source], message)
        return
    for box in context.box_table.get_columns().list_site_boxes(message.site):
        set_declared_capacity(context, box, get_declared_capacity(box))
        context.observer.on_box_changed(box)


def export_drained_sites(context: Context) -> None:
    state = context.state
    for site, move in list(state.site_moves.items()):
        if move.source == state.cell:
            boxes = context.box_table.get_columns().list_site_boxes(site)
            if any(lease.running for lease in _iterate_leases(boxes)):
                continue
            if (min_sum_size := state.gateway_sites.get(site, 1)) > 1 and ends_pooled_moves(state):
                _revoke_partnerless_leases(context, boxes, min_sum_size)
            if not any(lease.decision == "open" for lease in _iterate_leases(boxes)):
                _export_site(context, site, move, boxes)


def _iterate_leases(boxes: list[Box]) -> Iterator[Lease]:
    return (lease for box in boxes for lease in box.leases.values())


def _revoke_partnerless_leases(context: Context, boxes: list[Box], min_sum_size: int) -> None:
    """No further box is leased. A sum of enough updates leaves within a round, if it ever does."""
    state = context.state
    leases = [x for x in _iterate_leases(boxes) if x.decision == "open" and not x.sum_id]
    counts = Counter(lease.model_id for lease in leases if lease.train)
    for lease in leases:
        seconds = max((job.spec.round_seconds for job in get_lease_jobs(state, lease)), default=0.0)
        is_partnerless = lease.train and counts[lease.model_id] < min_sum_size
        if is_partnerless or state.time > lease.deadline + seconds:
            revoke_lease(context, lease)


def _export_site(context: Context, site: str, move: SiteMove, boxes: list[Box]) -> None:
    state, names = context.state, {box.name for box in boxes}
    min_sum_size = state.gateway_sites.get(site)
    for box in boxes:
        if box.worker is not None:
            context.send_to_box(box, DisconnectBox(box.name, box.connection))
            # The order is repeated until the box has left: the site may return before the worker
            # gets a directory without it.
            state.workers[box.worker].displaced_connections[box.connection] = box.name
            set_offline(context, box, state.time)
        # Safe without a confirmation: the target's Welcome stops every lease that it lacks.
        for lease in list(box.leases.values()):
            release_lease(context, lease, Release(lease.id, "revoked"))
    for worker in [worker for worker in state.workers.values() if worker.info.site == site]:
        end_session(context, worker.info.name)
    state.gateway_sites.pop(site, None)
    tasks = [_export_task(state, task, names) for task in state.tasks.values()] if boxes else []
    message = SiteExported(
        site=site,
        cell=move.target,
        boxes=boxes,
        # Removing the records adds to this cell's archives, which answer a late retry.
        receipt_archives={
            name: replace(archive, ranges=list(archive.ranges))
            for name, archive in state.receipt_archives.items()
            if name in names or state.enrolled_boxes.get(name) == site
        },
        sequence_floor=state.sequence_floor,
        min_sum_size=min_sum_size,
        tasks=[item for item in tasks if item.contributors or item.versions],
    )
    if moves_residual_history(state):
        history_id = state.residual_history_ids.pop(site, state.history_id)
        deliver_residual_history(state, ResidualsMoved(site, move.target, history_id))
    if releases_moved_contributors(state):
        for job in state.jobs.values():
            job.moved_contributors |= dict.fromkeys(sorted(job.contributors & names), site)
            job.contributors -= names
    remove_boxes(context, [box.name for box in boxes])
    if state.is_root:
        deliver_site(context, message)
    else:
        send_to_root(state, message)
        set_site_cell(state, SiteAssigned(site, move.target))
    if boxes:
        for job in state.jobs.values():
            refresh_evaluations(context, job)


def _export_task(state: ClusterState, task: Task, box_names: set[str]) -> MovedTask:
    job = state.jobs[task.job]
    contributors = (job.contributors & box_names) - job.open_round.refused_boxes
    moved = MovedTask((task.spec.name, task.id), task.versions[-1].number, sorted(contributors), [])
    for version in list_versions(task):
        results = {name: result for name, result in version.results.items() if name in box_names}
        means = [mean for mean in version.reserved_means if mean.boxes[0] in box_names]
        if results or means:
            moved.versions.append(MovedResults(version.number, results, means))
            version.reserved_means = [x for x in version.reserved_means if x not in means]
        if not state.is_root:
            version.results = {x: y for x, y in version.results.items() if x not in results}
            version.evaluation_count = max(0, version.evaluation_count - _count_results(results))
    return moved


def _count_results(results: dict[str, BoxResult]) -> int:
    return sum(not is_empty_result(result) for result in results.values())


def deliver_residual_history(state: ClusterState, message: ResidualsMoved) -> None:
    """Record it if this cell is its target. Otherwise send it there, through the root."""
    if message.cell == state.cell:
        if message.history_id != state.history_id:
            state.residual_history_ids[message.site] = message.history_id
    elif state.is_root:
        send_message(state, [message.cell], message)
    else:
        send_to_root(state, message)


def deliver_site(context: Context, message: SiteExported) -> None:
    """Import the site if this cell is its target. Otherwise this is the root, which relays it."""
    state = context.state
    if message.cell != state.cell:
        send_message(state, [message.cell], message)
    set_site_cell(state, SiteAssigned(message.site, message.cell))
    if message.cell == state.cell:
        _import_site(context, message)


def _import_site(context: Context, message: SiteExported) -> None:
    state = context.state
    state.sequence_floor = max(state.sequence_floor, message.sequence_floor)
    state.receipt_archives |= message.receipt_archives
    if message.min_sum_size is not None:
        state.gateway_sites[message.site] = message.min_sum_size
    for box in message.boxes:
        if state.boxes.setdefault(box.name, box) is box:
            box.offline_time = state.time  # It was the source's time.
            set_declared_capacity(context, box, get_declared_capacity(box))
            context.observer.on_box_changed(box)
    for moved in message.tasks:
        for task in state.find_tasks([moved.task]):
            if task.versions[-1].number == moved.latest_version:
                state.jobs[task.job].contributors.update(moved.contributors)
            for item in moved.versions:
                _import_results(state, task, item)


def _import_results(state: ClusterState, task: Task, moved: MovedResults) -> None:
    """A box of a site with min_sum_size must not evaluate a version again, in another mean."""
    version = task.find_version(moved.number)
    if version is None and not state.is_root:
        version = Version(moved.number, "", 0, None, None, 0, state.time, state.time, "", "")
        version.has_earlier_evaluations = True
        task.kept_versions = sorted([*task.kept_versions, version], key=lambda x: x.number)
    if version is None:
        return
    version.reserved_means += [
        replace(mean, timeout_time=None, next_order_time=0.0) for mean in moved.reserved_means
    ]
    if not state.is_root:  # The root has every result.
        version.results |= moved.results
        version.evaluation_count += _count_results(moved.results)
