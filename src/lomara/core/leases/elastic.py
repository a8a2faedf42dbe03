"""Elastic leases, whose local work the scheduler sets and changes within their task's bounds.

A change needs no confirmation, because an update counts with the work that its box reports.
"""

from lomara.core.commands import ChangeWork
from lomara.core.context import Context
from lomara.core.jobs.members import find_head_patterns
from lomara.core.state import Box, ClusterState, Job, Lease
from lomara.protocol.box import ELASTIC_FEATURE, HEAD_STATISTICS_FEATURE, Capacity, SetWork
from lomara.protocol.errors import LomaraError
from lomara.protocol.link import SendWork
from lomara.protocol.work import WorkBounds


def get_job_bounds(state: ClusterState, job: Job) -> WorkBounds | None:
    """Return None if the job's updates are not normalized for their local work."""
    spec = job.spec
    if spec.min_work_fraction == spec.max_work_fraction:
        return None
    # Normalization must leave the statistics unscaled, so it has to know them.
    if any(state.tasks[name].info.has_unknown_statistics for name in job.tasks):
        return None
    return WorkBounds(spec.min_work_fraction, spec.max_work_fraction)


def select_lease_bounds(state: ClusterState, job: Job, capacity: Capacity) -> WorkBounds | None:
    if ELASTIC_FEATURE not in capacity.features or (bounds := get_job_bounds(state, job)) is None:
        return None
    if HEAD_STATISTICS_FEATURE in capacity.features:
        return bounds
    # The box would leave one member's parameters undivided, as if they were another's statistics.
    tasks = [state.tasks[name] for name in job.tasks]
    return None if find_head_patterns(state, job.spec, tasks) else bounds


def change_work(context: Context, command: ChangeWork) -> None:
    box = context.state.boxes.get(command.lease.rpartition(":")[0])
    lease = box.leases.get(command.lease) if box else None
    if box is None or lease is None or not lease.running or lease.work_bounds is None:
        raise LomaraError("conflict", f"cannot apply {command}: it is no running elastic lease")
    if lease.work_bounds.clamp_fraction(command.work_fraction) != command.work_fraction:
        raise LomaraError("conflict", f"cannot apply {command}: it is outside {lease.work_bounds}")
    lease.work_fraction, lease.is_work_changed = command.work_fraction, True
    context.send_to_box(box, _create_order(lease))
    context.observer.on_work_changed(lease)


def list_work_orders(box: Box) -> list[SendWork]:
    """Return the changes that the box may have missed, with its connection or in a failover."""
    return [_create_order(x) for x in box.leases.values() if x.is_work_changed and x.running]


def _create_order(lease: Lease) -> SendWork:
    return SendWork(SetWork(lease.id, lease.work_fraction))
