"""Worker sessions and the box connections that they carry."""

import sys
from itertools import chain

from msgspec.structs import replace

from lomara.core.boxes.receipts import archive_receipts, get_recorded_answer
from lomara.core.boxes.site_rules import set_declared_capacity
from lomara.core.commands import EnrolBox
from lomara.core.context import Context
from lomara.core.leases.elastic import list_work_orders
from lomara.core.leases.extensions import get_unextended_deadlines
from lomara.core.leases.lifecycle import (
    decide_lease,
    get_lease_jobs,
    has_free_capacity,
    list_sibling_jobs,
    recompute_free_capacity,
    release_lease,
    restart_lease,
    revoke_lease,
    start_successor,
    stop_lease,
)
from lomara.core.leases.queued import exceeds_max_leases
from lomara.core.leases.resources import exceeds_declared_resources
from lomara.core.state import Box, ClusterState, Job, Lease, Worker
from lomara.core.tasks.usage import record_disconnected_time
from lomara.protocol.box import Hello, LeaseOutcome, Release
from lomara.protocol.errors import LomaraError
from lomara.protocol.gateways import is_gateway_worker
from lomara.protocol.link import (
    AnswerBox,
    BoxJoined,
    BoxLeft,
    DisconnectBox,
    WelcomeBox,
    WorkerInfo,
)
from lomara.protocol.values import parse_lease_id

# A revoked lease counts for no device time, which a task at max_leases cannot make up.
_MAX_REVOKED_REPLACEMENT_SECONDS = 20.0


def enrol_box(state: ClusterState, command: EnrolBox) -> None:
    """Boxes and gateways share one set of names, by which either is revoked."""
    name, own, other = command.box, state.enrolled_boxes, state.enrolled_gateways
    kind, other_kind = "box", "gateway"
    if command.is_gateway:
        own, other, kind, other_kind = other, own, other_kind, kind
    if name in other:
        raise LomaraError("conflict", f"{kind} name {name!r} belongs to a {other_kind}")
    if own.setdefault(name, command.site) != command.site:
        raise LomaraError("conflict", f"{kind} name {name!r} belongs to another site")


def reject_revoked_updates(context: Context, kind: str, name: str) -> None:
    """Revoke the open leases of a revoked box, site or serial.

    A box stays in a sum that its gateway has reserved: a second sum without it would reveal it.
    """
    for box in _list_affected_boxes(context, kind, name):
        for lease in list(box.leases.values()):
            is_revoked = (kind, name) in (
                ("box", box.name),
                ("site", box.site),
                ("serial", lease.serial),
            )
            if is_revoked and lease.decision == "open" and (kind == "site" or not lease.sum_id):
                revoke_lease(context, lease)


def _list_affected_boxes(context: Context, kind: str, name: str) -> list[Box]:
    boxes = context.state.boxes
    if kind == "box":
        return [boxes[name]] if name in boxes else []
    if kind == "site":
        return context.box_table.get_columns().list_site_boxes(name)
    # A lease keeps the serial of its grant, so any box may have one.
    return list(boxes.values()) if kind == "serial" else []


def start_session(context: Context, info: WorkerInfo, session: str) -> None:
    end_session(context, info.name)
    reserved_bytes = context.state.offline_reserved_bytes.pop(info.name, 0)
    context.state.workers[info.name] = Worker(info, session, reserved_bytes=reserved_bytes)
    _update_min_sum_size(context.state, info.site)


def _update_min_sum_size(state: ClusterState, site: str) -> None:
    """A site without a live gateway keeps the value of its last one."""
    infos = (worker.info for worker in state.workers.values())
    if site and (sizes := [info.min_sum_size for info in infos if info.site == site]):
        state.gateway_sites[site] = max(sizes)


def end_session(context: Context, worker_name: str) -> None:
    state = context.state
    if worker := state.workers.get(worker_name):
        for box_name in list(worker.boxes):
            set_offline(context, state.boxes[box_name], state.time)
        state.offline_reserved_bytes[worker_name] = worker.reserved_bytes
        del state.workers[worker_name]
        _update_min_sum_size(state, worker.info.site)


def join_box(context: Context, worker: Worker, report: BoxJoined) -> None:
    """Adopt the box's own list of leases, which covers every message that was lost."""
    state, hello = context.state, report.hello
    if state.get_site_cell(hello.site) != state.cell:
        context.orders[worker.info.name].append(DisconnectBox(hello.box, report.connection))
        return
    box = state.boxes.get(hello.box)
    if box is None:
        box = state.boxes[hello.box] = Box(hello.box, hello.site, hello.capacity, None, 0, 0, 0, 0)
        box.next_sequence, box.receipt_floor = state.sequence_floor + 1, state.sequence_floor
    elif box.worker is not None and report.is_standby:
        refusal = DisconnectBox(box.name, report.connection, is_duplicate=True)
        context.orders[worker.info.name].append(refusal)
        return
    elif box.worker is not None:
        # Joins through two workers can arrive in either order. Closing the displaced connection
        # makes a box whose newer connection lost the race join again.
        context.send_to_box(box, DisconnectBox(box.name, box.connection, is_duplicate=True))
        state.workers[box.worker].displaced_connections[box.connection] = box.name
        del state.workers[box.worker].boxes[box.name]
        box.worker = None
    context.box_table.record_change(box)

    resumed = []
    releases = {release.lease: release for release in hello.releases}
    for lease in [lease for lease in box.leases.values() if lease.successor_id]:
        _settle_successor(context, box, lease, hello, releases.get(lease.id))
    for lease in list(box.leases.values()):
        # A worker without a leader takes no new upload, so an upload also follows the outage.
        if lease.outage and (lease.id in hello.running or lease.id in hello.uploaded):
            lease.outage.outlasted_seconds = lease.outage.seconds
        if (release := releases.get(lease.id)) and lease.holding:
            record_disconnected_time(state, lease, release)
        if lease.id in hello.uploaded:
            # A restarted agent also lists the uploads that it did not complete.
            is_confirmed = lease.result_state == "acknowledged" or bool(lease.sum_id)
            release_lease(context, lease, _create_release(lease, "uploaded", release), is_confirmed)
        elif not (lease.holding or lease.id in hello.running):
            if not lease.sum_id:  # The box has forgotten the upload, so it will send no Resolve.
                decide_lease(context, lease, "lease_ended")
        elif (
            lease.id not in hello.running
            or lease.decision == "rejected"
            or not get_lease_jobs(state, lease)  # Its task was deleted.
        ):
            _drop_lease(context, lease, release)
        elif lease.holding and not lease.running:
            restart_lease(context, lease)
            resumed.append(lease)

    box.site, box.serial, box.version = hello.site, report.serial, sys.intern(report.version)
    set_declared_capacity(context, box, hello.capacity)
    recompute_free_capacity(box)
    for lease in reversed(list(box.leases.values())):
        if lease.holding and _exceeds_declaration(box, lease):
            _drop_lease(context, lease)
    for lease in resumed:
        _enforce_max_leases(context, lease)
    box.worker, box.connection = worker.info.name, report.connection
    worker.boxes[box.name] = None
    context.box_table.record_change(box)
    held_ids = {lease.id for lease in box.leases.values() if lease.holding}
    revoked = [lease_id for lease_id in hello.running if lease_id not in held_ids]
    if is_gateway_worker(worker.info.name):
        _send_rejections(context, box, hello.uploaded)
    deadlines = get_unextended_deadlines(box)
    context.send_to_box(box, WelcomeBox(box.name, box.connection, revoked, deadlines))
    if held_ids:
        context.resliced_boxes[box.name] = None
        for order in list_work_orders(box):
            context.send_to_box(box, order)
    context.observer.on_box_changed(box)


def _send_rejections(context: Context, box: Box, lease_ids: list[str]) -> None:
    """A gateway withholds the Resolve of an update that it holds, until it learns the answer."""
    for lease_id in lease_ids:
        box_name, sequence = parse_lease_id(lease_id)
        if box_name == box.name and sequence in box.rejections:
            context.send_to_box(box, AnswerBox(get_recorded_answer(context.state, lease_id)))


def _settle_successor(
    context: Context, box: Box, predecessor: Lease, hello: Hello, release: Release | None
) -> None:
    """A box drops its queued grants with its connection, unless it has started them."""
    lease, now = box.leases[predecessor.successor_id], context.state.time
    stop_lease(context, lease, "vanished", now)
    if predecessor.id in hello.running:
        _drop_lease(context, lease)
        return
    start_successor(context, box, predecessor)
    if release and release.active_seconds:
        start_time = predecessor.start_time + predecessor.suspended_seconds + release.active_seconds
        lease.start_time = min(start_time, now)


def _enforce_max_leases(context: Context, resumed: Lease) -> None:
    """Another lease may have replaced `resumed`. End the youngest if it is new, else `resumed`.

    If another group of a split can keep only one of the two, that one continues.
    """
    state = context.state
    for job in get_lease_jobs(state, resumed):
        if not (resumed.running and exceeds_max_leases(state, job)):
            continue
        leases = (state.boxes[box].leases[job.leases[box]] for box in reversed(job.leases))
        candidates = chain(leases, [resumed])  # It may be in job.next_leases.
        youngest = next((x for x in candidates if x.running and x.is_interruptible), None)
        if youngest is None:
            continue
        is_youngest_kept = _is_kept_by_sibling(state, youngest, job)
        if is_youngest_kept == _is_kept_by_sibling(state, resumed, job):
            is_youngest_kept = youngest.start_time < state.time - _MAX_REVOKED_REPLACEMENT_SECONDS
        if is_youngest_kept or youngest is resumed:
            _drop_lease(context, resumed)
        else:
            revoke_lease(context, youngest)


def _is_kept_by_sibling(state: ClusterState, lease: Lease, job: Job) -> bool:
    return not all(exceeds_max_leases(state, x) for x in list_sibling_jobs(state, lease, job))


def _exceeds_declaration(box: Box, lease: Lease) -> bool:
    """Whether a joining box declares too little of what this lease takes."""
    if exceeds_declared_resources(box, lease):
        return True
    max_suspended_count = box.capacity.max_suspended_leases
    if lease.suspended:
        return sum(x.holding and x.suspended for x in box.leases.values()) > max_suspended_count
    if lease.change_time is not None and not max_suspended_count:
        return True
    return not has_free_capacity(box, 0, 0.0, 0.0)


def _drop_lease(context: Context, lease: Lease, repeated_release: Release | None = None) -> None:
    """End a lease that a joining box does not run, or stops on its Welcome."""
    stop_lease(context, lease, "vanished", context.state.time)
    release_lease(context, lease, _create_release(lease, "revoked", repeated_release))


def _create_release(lease: Lease, outcome: LeaseOutcome, repeated: Release | None) -> Release:
    """A Hello's lists decide the outcome, and a release that it repeats adds the timings."""
    if repeated is None:
        return Release(lease.id, outcome)
    return replace(repeated, outcome=outcome, error_type=None)


def leave_box(context: Context, worker: Worker, report: BoxLeft) -> None:
    worker.displaced_connections.pop(report.connection, None)
    box = context.state.boxes.get(report.box)
    if box and box.worker == worker.info.name and box.connection == report.connection:
        set_offline(context, box, context.state.time - report.silent_seconds)


def set_offline(context: Context, box: Box, last_seen_time: float) -> None:
    """The box's leases stop counting at once, and resume if it returns before their deadline."""
    assert box.worker is not None
    del context.state.workers[box.worker].boxes[box.name]
    box.worker, box.offline_time = None, context.state.time
    box.offline_wall_time = context.state.find_wall_time()
    context.box_table.record_change(box)
    for lease in box.leases.values():
        stop_lease(context, lease, "vanished", max(last_seen_time, lease.start_time))
    context.observer.on_box_changed(box)


def remove_boxes(context: Context, box_names: list[str]) -> None:
    """Remove those that are offline and have no lease. Their names stay enrolled at their sites."""
    state = context.state
    for name in box_names:
        box = state.boxes.get(name)
        if box is not None and box.worker is None and not box.leases:
            state.sequence_floor = max(state.sequence_floor, box.next_sequence - 1)
            archive_receipts(state, box, box.next_sequence)
            del state.boxes[name]
            context.box_table.clear()
            context.observer.on_box_removed(box)
