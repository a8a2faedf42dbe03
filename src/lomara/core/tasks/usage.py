"""The permanent account of device time and bytes, by month, task and site.

A lease is entered once, when it releases its capacity, and in the month in which it does. The
bytes of an unconfirmed upload follow when a worker reports the update.
"""

from collections import defaultdict
from collections.abc import Sequence
from functools import lru_cache

import numpy as np

from lomara.core.jobs.quantization import count_upload_bytes
from lomara.core.leases.states import SLICE_STATES
from lomara.core.observer import StopReason
from lomara.core.site_state import Usage
from lomara.core.state import ClusterState, Lease, OutageTime
from lomara.core.tasks.records import list_lease_records
from lomara.protocol.box import Release
from lomara.protocol.tasks import TaskSpec

_SECONDS_PER_DAY = 86400


def get_month(wall_time: float) -> str:
    """Return YYYY-MM in UTC."""
    return _get_month_of_day(int(wall_time // _SECONDS_PER_DAY))


@lru_cache(maxsize=2)
def _get_month_of_day(day: int) -> str:
    return str(np.datetime64(day, "D").astype("datetime64[M]"))


def set_wall_time(state: ClusterState, wall_time: float) -> None:
    """If wall_time is ahead, cluster time has stood still during an outage, or a clock is wrong."""
    seconds = state.clock.to_cluster_seconds(wall_time - state.wall_time)
    if seconds > 0 and state.wall_time_origin:
        for lease in _list_active_leases(state):
            lease.outage = lease.outage or OutageTime()
            lease.outage.seconds += seconds
    state.wall_time_origin += wall_time - state.wall_time


def _list_active_leases(state: ClusterState) -> list[Lease]:
    # A lease from before a split is in several jobs.
    groups = (group for job in state.jobs.values() for group in (job.leases, job.next_leases))
    box_names = {key: box for group in groups for box, key in group.items()}
    leases = (state.boxes[box].leases[key] for key, box in box_names.items())
    return [lease for lease in leases if lease.capacity_state in SLICE_STATES]


def _get_outage_seconds(lease: Lease, release: Release) -> float:
    """Return the part of the outages for which the box shows that it ran the lease.

    The wall clocks and the deadline bound what a box can claim, and the box bounds a wrong clock.
    """
    if lease.outage is None:
        return 0.0
    seconds = lease.outage.outlasted_seconds
    if release.active_seconds:
        seconds = min(lease.outage.seconds, release.active_seconds - lease.active_seconds)
    return max(0.0, min(seconds, lease.deadline - lease.start_time - lease.active_seconds))


def _get_active_seconds(lease: Lease, time: float) -> float:
    if lease.change_time is not None and lease.suspended:
        time = min(time, lease.change_time)
    return max(0.0, time - lease.start_time - lease.suspended_seconds)


def record_disconnected_time(state: ClusterState, lease: Lease, release: Release) -> None:
    """Add the time for which a lease ran after its box went offline, by the box's timings."""
    if lease.decision != "rejected":
        max_seconds = _get_active_seconds(lease, min(state.time, lease.deadline))
        lease.active_seconds = max(lease.active_seconds, min(release.active_seconds, max_seconds))


def record_stop(state: ClusterState, lease: Lease, reason: StopReason, time: float) -> None:
    """A lease that resumes after its box's reconnection stops again, and the later stop holds."""
    lease.active_seconds = _get_active_seconds(lease, time)
    if reason == "revoked":
        tasks = state.find_tasks(lease.task_keys)
        lease.is_forfeited = any(task.status != "cancelled" for task in tasks)
    else:
        lease.is_forfeited = reason == "expired" and (
            lease.suspended or lease.suspended_seconds > 0
        )


def record_usage(
    state: ClusterState, lease: Lease, site: str, release: Release, is_upload_confirmed: bool
) -> None:
    if release.outcome == "refused":
        return
    is_uploaded = release.outcome == "uploaded" or lease.decision == "acknowledged"
    is_downloaded = is_uploaded or release.outcome == "evaluated" or release.download_seconds > 0
    slot_seconds = lease.slot_count * (lease.active_seconds + _get_outage_seconds(lease, release))
    upload_bytes = count_upload_bytes(lease, release) if is_uploaded and is_upload_confirmed else 0
    download_bytes = state.get_stored_blob(lease.model_id).size if is_downloaded else 0
    if release.download_bytes is not None:
        max_bytes = state.get_stored_blob(lease.model_id).size
        if release.download_bytes > max_bytes:
            frozen = (task.info.frozen for task in state.find_tasks(lease.task_keys))
            max_bytes += max((info.size for info in frozen if info), default=0)
        download_bytes = min(release.download_bytes, max_bytes)
    _add_usage(state, lease, site, slot_seconds, upload_bytes, download_bytes)


def record_upload_bytes(state: ClusterState, lease: Lease) -> None:
    """Call when a worker has the complete update of a claimed lease."""
    _add_usage(state, lease, state.boxes[lease.box].site, 0.0, count_upload_bytes(lease), 0)


def _add_usage(
    state: ClusterState,
    lease: Lease,
    site: str,
    slot_seconds: float,
    upload_bytes: int,
    download_bytes: int,
) -> None:
    # The log of release 0.1 has no wall-clock time, and its leases have no records.
    if not state.wall_time_origin or not lease.record_indexes:
        return
    month, records = get_month(state.wall_time), list_lease_records(state, lease)
    fractions = [1.0] if len(records) == 1 else compute_fractions(state, [x.spec for x in records])
    for record, fraction in zip(records, fractions, strict=True):
        sites = record.usage.get(month) or record.usage.setdefault(month, {})
        usage = sites.get(site) or sites.setdefault(site, Usage())
        if lease.is_forfeited:
            usage.revoked_seconds += fraction * slot_seconds
        else:
            usage.device_seconds += fraction * slot_seconds
        usage.upload_bytes += round(fraction * upload_bytes)
        usage.download_bytes += round(fraction * download_bytes)


def compute_fractions(state: ClusterState, specs: Sequence[TaskSpec]) -> list[float]:
    """Divide a merged job among its tasks by the parts of the fleet that their weights give."""
    weights = [spec.weight for spec in specs]
    if len({spec.tenant for spec in specs}) > 1:
        running = {name: x.spec for name, x in state.tasks.items() if x.status == "running"}
        totals: defaultdict[str, float] = defaultdict(float)
        for spec in (running | {spec.name: spec for spec in specs}).values():
            totals[spec.tenant] += spec.weight
        weights = [
            state.tenant_weights.get(spec.tenant, 1.0) * spec.weight / totals[spec.tenant]
            for spec in specs
        ]
    total_weight = sum(weights)
    return [weight / total_weight for weight in weights]
