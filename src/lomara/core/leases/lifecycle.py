"""The life cycle of a lease, whose result is an update or else an evaluation. See states.py."""

from collections.abc import Iterator
from itertools import chain

from lomara.core.blobs import release_blob, retain_blob
from lomara.core.boxes.receipts import get_recorded_answer, record_answer
from lomara.core.commands import GrantLease
from lomara.core.compatibility import (
    forces_native_updates,
    has_evaluation_record,
    preempts_offline_leases,
)
from lomara.core.context import Context
from lomara.core.evaluations.means import can_be_leased
from lomara.core.evaluations.panels import NO_SAMPLES_ERROR, commit_empty_result
from lomara.core.evaluations.retries import record_missing_result
from lomara.core.evaluations.state import VersionKey
from lomara.core.jobs.demand import get_latest_version
from lomara.core.jobs.keyframes import drop_failed_keyframe
from lomara.core.jobs.patches import record_patch_count
from lomara.core.jobs.quantization import choose_lease_quantization, count_upload_bytes
from lomara.core.leases.elastic import select_lease_bounds
from lomara.core.leases.resources import get_grant_resources, has_free_resources
from lomara.core.leases.states import DECIDED_STATES, QUEUED_STATES, RUNNING_STATES, SLICE_STATES
from lomara.core.observer import StopReason
from lomara.core.state import CAPACITY_TOLERANCE, Box, ClusterState, Job, Lease, Task
from lomara.core.tasks.error_counts import record_error
from lomara.core.tasks.records import record_lease
from lomara.core.tasks.retention import get_version
from lomara.core.tasks.usage import record_stop, record_upload_bytes, record_usage
from lomara.core.updates.limits import record_empty_box, record_failed_lease, record_training_grant
from lomara.protocol.box import Receipt, Rejection, Release
from lomara.protocol.eligibility import is_job_offered
from lomara.protocol.errors import ErrorCode, LomaraError
from lomara.protocol.gateways import needs_dithered_update
from lomara.protocol.link import DisconnectBox, RevokeLease
from lomara.protocol.values import create_lease_id

_NOT_OFFERED_REASON = "the box lacks the dataset or the trainer, or excludes the tenant or the task"


def find_lease(state: ClusterState, lease_id: str) -> Lease | None:
    box = state.boxes.get(lease_id.rpartition(":")[0])
    return box.leases.get(lease_id) if box else None


def get_lease_jobs(state: ClusterState, lease: Lease) -> list[Job]:
    """Return the lease's job, or the jobs that it was split into."""
    job = state.jobs.get(lease.job)
    if job is not None:
        box = lease.box
        return (
            [job] if job.leases.get(box) == lease.id or job.next_leases.get(box) == lease.id else []
        )
    names = dict.fromkeys(state.tasks[task].job for task in lease.tasks if task in state.tasks)
    jobs = (state.jobs[name] for name in names)
    return [job for job in jobs if job.leases.get(lease.box) == lease.id]


def list_sibling_jobs(state: ClusterState, lease: Lease, job: Job) -> list[Job]:
    """Return the other groups of a split that still expect the lease's result."""
    return [
        other
        for other in get_lease_jobs(state, lease)
        if other is not job
        and not (lease.is_interruptible and state.tasks[other.tasks[0]].status == "cancelled")
    ]


def get_job_leases(state: ClusterState, job: Job) -> Iterator[Lease]:
    """Yield those without a predecessor in grant order. The caller may end each one that it has."""
    for box, lease_id in chain(job.next_leases.copy().items(), job.leases.copy().items()):
        yield state.boxes[box].leases[lease_id]


def count_running_leases(state: ClusterState) -> int:
    """A lease that was granted before a split is in several jobs, ahead of their own leases."""
    own_count, inherited_ids = 0, set()
    for job in state.list_active_jobs():
        own_count += state.tasks[job.tasks[0]].running_count
        for box, lease_id in job.leases.items():
            lease = state.boxes[box].leases[lease_id]
            if lease.job == job.name:
                break
            if lease.running:
                own_count -= 1
                inherited_ids.add(lease_id)
    return own_count + len(inherited_ids)


def get_base_version(lease: Lease) -> int:
    """The members of a job share one version number."""
    return lease.base_versions[0]


def get_answer(state: ClusterState, lease_id: str) -> Receipt | Rejection | None:
    """Return the decision on a lease's update, or None while it is open."""
    lease = find_lease(state, lease_id)
    if lease is not None and lease.decision != "rejected":
        return Receipt(lease_id) if lease.decision == "acknowledged" else None
    return get_recorded_answer(state, lease_id)


def grant_lease(context: Context, grant: GrantLease) -> Lease:
    state = context.state
    box, job = state.boxes[grant.box], state.jobs[grant.job]
    _validate_grant(state, box, job, grant)
    lease = create_lease(state, box, job, grant)
    box.free_slot_count -= lease.slot_count
    box.free_compute_units -= lease.compute_units
    box.free_uplink_mbps -= lease.uplink_mbps
    job.leases[box.name] = lease.id
    _count_start(context, lease)
    return lease


def create_lease(state: ClusterState, box: Box, job: Job, grant: GrantLease) -> Lease:
    """Add the lease to its box. The caller takes its capacity, and adds it to its job."""
    train = grant.evaluation is None
    tasks, task_ids, model_id = job.tasks, job.task_ids, job.leased_model_id
    number = get_latest_version(state, job)
    if grant.evaluation is not None:
        name, number = grant.evaluation
        tasks, task_ids = (name,), (state.tasks[name].id,)
        model_id = get_version(state.tasks[name], number).model_id
        _remove_pending_evaluation(job, grant)
    assert model_id is not None
    # With more keyword arguments, CPython would pass them all through a temporary dictionary.
    lease = Lease(
        create_lease_id(box.name, box.next_sequence),
        box.name,
        job.name,
        tasks,
        (number,) * len(tasks),
        model_id,
        slot_count=grant.slot_count,
        compute_units=grant.compute_units,
        uplink_mbps=grant.uplink_mbps,
        work_fraction=grant.work_fraction,
        start_time=state.time,
        deadline=grant.deadline,
        upload_worker=grant.upload_worker,
        upload_bytes=job.upload_bytes if train else 0,
        train=train,
        measure_affinity=train and job.measure_affinity and len(job.tasks) > 1,
    )
    lease.task_ids, lease.serial = task_ids, box.serial
    lease.memory_mb, lease.gpus = get_grant_resources(state, job, grant)
    if train and (quantization := choose_lease_quantization(state, job, box)):
        lease.quantization, lease.upload_bytes = quantization, quantization.max_bytes
    min_sum_size = state.gateway_sites.get(box.site, 1)
    # The site has the largest value of its gateways, but each sums by its own.
    if 1 < (worker_sum_size := state.workers[lease.upload_worker].info.min_sum_size) < min_sum_size:
        min_sum_size = worker_sum_size
    if (
        train
        and needs_dithered_update(job.spec.encoding, min_sum_size)
        and forces_native_updates(state)
    ):
        lease.is_native_forced = True
        info = state.tasks[tasks[0]].info
        float32_bytes = 4 * info.parameter_count * job.upload_bytes // info.update_bytes
        lease.upload_bytes = max(job.upload_bytes, job.download_bytes, float32_bytes)
    lease.record_indexes = tuple([record_lease(state, state.tasks[x], box.site) for x in tasks])
    box.next_sequence += 1
    box.leases[lease.id] = lease
    if lease.train:
        lease.work_bounds = select_lease_bounds(state, job, box.capacity)
        record_training_grant(job, lease, grant.eligible_box_count)
    retain_blob(state, lease.model_id)
    state.workers[lease.upload_worker].reserved_bytes += lease.upload_bytes
    return lease


def _validate_grant(state: ClusterState, box: Box, job: Job, grant: GrantLease) -> None:
    reason: str | None
    if box.worker is None:
        reason = "the box is offline"
    elif box.name in job.leases:
        reason = "the box holds a lease of this job"
    elif grant.evaluation is None:
        reason = find_training_refusal(box, job)
    else:
        reason = _find_evaluation_refusal(state, box, job, grant.evaluation)
    if not (
        reason or has_free_capacity(box, grant.slot_count, grant.compute_units, grant.uplink_mbps)
    ):
        reason = "the slice exceeds the box's free capacity"
    if not (reason or has_free_resources(box, get_grant_resources(state, job, grant))):
        reason = "the box has too little free memory or too few free GPUs"
    if reason:
        raise LomaraError("conflict", f"cannot apply {grant}: {reason}")


def find_training_refusal(box: Box, job: Job) -> str | None:
    if job.demand == "none":
        return "the job accepts no lease"
    if box.name in job.contributors:
        return "the box has contributed to the job's latest version"
    if not is_job_offered(box.capacity, job.spec, job.tenants, job.tasks):
        return _NOT_OFFERED_REASON
    return None


def _find_evaluation_refusal(
    state: ClusterState, box: Box, job: Job, key: VersionKey
) -> str | None:
    if all(item.key != key for item in job.pending_evaluations.get(box.name, ())):
        return "that evaluation is not pending for the box"
    return None if can_be_leased(state.tasks[key[0]], box) else _NOT_OFFERED_REASON


def _remove_pending_evaluation(job: Job, grant: GrantLease) -> None:
    others = [x for x in job.pending_evaluations.pop(grant.box) if x.key != grant.evaluation]
    if others:
        job.pending_evaluations[grant.box] = others


def has_free_capacity(box: Box, slot_count: int, compute_units: float, uplink_mbps: float) -> bool:
    capacity = box.capacity
    return (
        slot_count <= box.free_slot_count
        and compute_units - box.free_compute_units <= CAPACITY_TOLERANCE * capacity.compute_units
        and uplink_mbps - box.free_uplink_mbps <= CAPACITY_TOLERANCE * capacity.uplink_mbps
    )


def get_excess(lease: Lease | GrantLease, predecessor: Lease) -> tuple[int, float, float]:
    """Return the slots, compute and uplink that a queued lease needs beyond its predecessor's."""
    return (
        max(lease.slot_count - predecessor.slot_count, 0),
        max(lease.compute_units - predecessor.compute_units, 0.0),
        max(lease.uplink_mbps - predecessor.uplink_mbps, 0.0),
    )


def recompute_free_capacity(box: Box) -> None:
    """Start from the declared capacity, so that rounding errors never accumulate."""
    capacity = box.capacity
    slots, compute, uplink = capacity.slot_count, capacity.compute_units, capacity.uplink_mbps
    for lease in box.leases.values():
        if lease.capacity_state in SLICE_STATES:
            slots -= lease.slot_count
            compute -= lease.compute_units
            uplink -= lease.uplink_mbps
            if lease.successor_id:
                excess = get_excess(box.leases[lease.successor_id], lease)
                slots, compute, uplink = slots - excess[0], compute - excess[1], uplink - excess[2]
    box.free_slot_count, box.free_compute_units, box.free_uplink_mbps = slots, compute, uplink


def restart_lease(context: Context, lease: Lease) -> None:
    """Count a stopped lease again, because its box has reconnected with it."""
    lease.apply_capacity_event("reconnect")
    _count_start(context, lease)


def _count_start(context: Context, lease: Lease) -> None:
    _add_running_count(context.state, lease, 1)
    context.observer.on_lease_started(lease)


def stop_lease(
    context: Context, lease: Lease, reason: StopReason, time: float, release: Release | None = None
) -> None:
    if lease.capacity_state in RUNNING_STATES:
        lease.apply_capacity_event("stop")
        record_stop(context.state, lease, reason, time)
        _add_running_count(context.state, lease, -1)
        context.observer.on_lease_stopped(lease, reason, time, release)
        if reason in ("failed", "refused", "expired") and lease.train and lease.decision == "open":
            for job in get_lease_jobs(context.state, lease):
                record_failed_lease(context, job, lease.box)
    elif lease.capacity_state == "queued":
        lease.apply_capacity_event("stop")
        _dequeue_lease(context, lease)


def _dequeue_lease(context: Context, lease: Lease) -> None:
    del context.state.jobs[lease.job].queued_leases[lease.box]
    context.observer.on_lease_dequeued(lease)


def start_successor(context: Context, box: Box, predecessor: Lease) -> None:
    """Give the queued lease its slice. One that was stopped keeps it until its own release."""
    lease, predecessor.successor_id = box.leases[predecessor.successor_id], ""
    lease.apply_capacity_event("start")
    lease.start_time = context.state.time
    recompute_free_capacity(box)
    if lease.capacity_state == "running":
        _dequeue_lease(context, lease)
        _count_start(context, lease)


def _revoke_successor(context: Context, predecessor: Lease) -> None:
    lease = context.state.boxes[predecessor.box].leases[predecessor.successor_id]
    if lease.is_interruptible:
        revoke_lease(context, lease)


def _abandon_evaluation(context: Context, lease: Lease, error_type: str | None) -> None:
    """Reject an open evaluation lease. error_type is None if it was revoked."""
    state = context.state
    for task in get_lease_tasks(state, lease):
        if error_type == NO_SAMPLES_ERROR and has_evaluation_record(state):
            commit_empty_result(state, task, state.boxes[lease.box], get_base_version(lease))
        else:
            record_missing_result(state, task, lease, error_type)
    decide_lease(context, lease, "lease_ended")


def _get_evaluation_error(state: ClusterState, release: Release, was_suspended: bool) -> str | None:
    """The lease is open, so nothing has revoked it."""
    if release.outcome == "revoked":  # A box that lacks the grant of a suspended lease says so.
        return "lost" if has_evaluation_record(state) and not was_suspended else None
    defaults = {"expired": "timeout", "failed": "failed", "refused": "refused"}
    return release.error_type or defaults.get(release.outcome, "no_evaluation")


def _add_running_count(state: ClusterState, lease: Lease, increment: int) -> None:
    for job in get_lease_jobs(state, lease):
        for task in job.tasks:
            state.tasks[task].running_count += increment


def release_lease(
    context: Context, lease: Lease, release: Release, is_upload_confirmed: bool = True
) -> None:
    """Free the lease's capacity, on its box's confirmation."""
    if lease.capacity_state == "released":
        return
    state = context.state
    box = state.boxes[lease.box]
    was_suspended = lease.running and lease.suspended
    stop_lease(context, lease, release.outcome, state.time, release)
    if lease.capacity_state == "stopped_queued":
        box.leases[lease.predecessor_id].successor_id = ""
    lease.apply_capacity_event("release")
    if lease.successor_id:
        if release.outcome != "uploaded":
            _revoke_successor(context, lease)
        start_successor(context, box, lease)
    else:
        recompute_free_capacity(box)
    record_usage(state, lease, box.site, release, is_upload_confirmed)
    if release.patch_count:
        for job in get_lease_jobs(state, lease):
            record_patch_count(job, release.patch_count)
    if not is_upload_confirmed and lease.result_state == "open":
        lease.apply_result_event("claim")
    is_open = lease.result_state not in DECIDED_STATES
    if is_open and not lease.train:
        _abandon_evaluation(context, lease, _get_evaluation_error(state, release, was_suspended))
        return
    if release.outcome == "uploaded" and release.error_type:  # A merged member failed.
        count_error(state, lease, release.error_type)
    if is_open and release.outcome != "uploaded" and not lease.sum_id:
        if release.outcome in ("failed", "refused", "expired"):
            count_error(state, lease, release.error_type or release.outcome)
        if release.error_type == "no_samples":
            for job in get_lease_jobs(state, lease):
                record_empty_box(context, job, lease.box)
        elif release.outcome == "failed":
            for job in get_lease_jobs(state, lease):
                drop_failed_keyframe(context, job, lease.model_id, release.error_type)
        decide_lease(context, lease, "lease_ended")
    elif not is_open:
        _remove_lease(context, lease)
    else:
        if release.outcome == "uploaded" and release.upload_bytes is not None:
            # A gateway holds the update for minutes, and its cap is up to 7 times its size.
            upload_bytes = count_upload_bytes(lease, release)
            _add_reserved_bytes(state, lease, upload_bytes - lease.upload_bytes)
            lease.upload_bytes = upload_bytes
        context.observer.on_box_changed(box)


def decide_lease(context: Context, lease: Lease, rejection_code: ErrorCode | None) -> None:
    """Acknowledge the open lease's update, or reject it with `rejection_code`."""
    state = context.state
    if lease.result_state == "claimed" and rejection_code in (None, "invalid"):
        record_upload_bytes(state, lease)
    lease.apply_result_event("acknowledge" if rejection_code is None else "reject")
    record_answer(state, lease.id, rejection_code)
    _add_reserved_bytes(state, lease, -lease.upload_bytes)
    context.observer.on_lease_decided(lease)
    if lease.capacity_state == "released":
        _remove_lease(context, lease)


def move_lease(context: Context, lease_id: str, worker_name: str) -> None:
    """Move the spool reservation. Every worker accepts the lease's ticket, before and after."""
    state = context.state
    lease = find_lease(state, lease_id)
    if lease is None or lease.decision != "open" or worker_name not in state.workers:
        raise LomaraError("conflict", f"cannot move lease {lease_id} to worker {worker_name}")
    _add_reserved_bytes(state, lease, -lease.upload_bytes)
    previous_worker, lease.upload_worker = lease.upload_worker, worker_name
    state.workers[worker_name].reserved_bytes += lease.upload_bytes
    context.observer.on_lease_moved(lease, previous_worker)


def _add_reserved_bytes(state: ClusterState, lease: Lease, byte_count: int) -> None:
    if worker := state.workers.get(lease.upload_worker):
        worker.reserved_bytes += byte_count
    else:
        state.offline_reserved_bytes[lease.upload_worker] += byte_count


def revoke_lease(
    context: Context, lease: Lease, code: ErrorCode = "lease_ended", reason: StopReason = "revoked"
) -> None:
    """Reject the lease's update if it is open, and ask the box to release its capacity."""
    if lease.successor_id:
        _revoke_successor(context, lease)
    if (
        reason == "revoked"
        and lease.decision == "open"
        and lease.capacity_state not in QUEUED_STATES
    ):
        for task in get_lease_tasks(context.state, lease):
            # An ended task's revocations are expected. Release 0.1, without IDs, counted none.
            if task.status == "running" and task.id:
                record_error(task, context.state.boxes[lease.box], reason, context.state.time)
    if lease.running or lease.capacity_state == "queued":
        stop_lease(context, lease, reason, context.state.time)
        box, upload_worker = context.state.boxes[lease.box], lease.upload_worker
        context.send_to_box(box, RevokeLease(lease.id))
        if lease.train and upload_worker != box.worker and upload_worker in context.state.workers:
            context.orders[upload_worker].append(RevokeLease(lease.id))  # It may have a part.
    if lease.decision == "open" and lease.train:
        decide_lease(context, lease, code)
    elif lease.decision == "open":
        _abandon_evaluation(context, lease, "timeout" if reason == "expired" else None)


def preempt_lease(context: Context, lease_id: str) -> None:
    state = context.state
    lease = find_lease(state, lease_id)
    if lease is None or not lease.is_interruptible:
        return
    is_offline = state.boxes[lease.box].worker is None
    if lease.running or (is_offline and preempts_offline_leases(state)):
        revoke_lease(context, lease)


def expire_lease(context: Context, lease: Lease) -> None:
    """End a lease that is past its deadline. Each call escalates by one step."""
    box = context.state.boxes[lease.box]
    if lease.holding and box.worker is None:
        # Safe without a confirmation: an offline box gets nothing before its next Hello.
        release_lease(context, lease, Release(lease.id, "revoked"))
    elif lease.running or lease.decision == "open":
        if lease.train:
            count_error(context.state, lease, "expired")
        revoke_lease(context, lease, reason="expired")
    else:
        context.send_to_box(box, DisconnectBox(box.name, box.connection))


def _remove_lease(context: Context, lease: Lease) -> None:
    state = context.state
    jobs = get_lease_jobs(state, lease)
    box = state.boxes[lease.box]
    del box.leases[lease.id]
    release_blob(context, lease.model_id)
    for job in jobs:
        next_id = job.next_leases.pop(lease.box, None)
        if next_id is None:
            del job.leases[lease.box]
        elif next_id != lease.id:
            job.leases[lease.box] = next_id
    context.observer.on_box_changed(box)


def get_lease_tasks(state: ClusterState, lease: Lease) -> list[Task]:
    names = (name for job in get_lease_jobs(state, lease) for name in job.tasks)
    return [state.tasks[name] for name in names if lease.train or name in lease.tasks]


def count_error(state: ClusterState, lease: Lease, error_type: str, rejection: str = "") -> None:
    for task in get_lease_tasks(state, lease):
        record_error(task, state.boxes[lease.box], error_type, state.time, rejection)
