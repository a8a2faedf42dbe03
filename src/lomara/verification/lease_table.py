"""The periods in which each task's leases run, for the metrics."""

from dataclasses import dataclass

import numpy as np

from lomara.protocol.clock import ClusterClock
from lomara.verification.eligibility import BoolArray, Eligibility, FloatArray, IntArray
from lomara.verification.lease_columns import LeaseColumns
from lomara.verification.run import Run
from lomara.verification.safety import IN_FLIGHT_SECONDS


@dataclass(frozen=True)
class LeaseTable:
    """One row per member task of a lease and period with one slice, in order of start time."""

    task_indexes: IntArray
    group_indexes: IntArray
    groups: list[list[int]]  # The distinct lists of a lease's tasks.
    declaration_indexes: IntArray
    start_times: FloatArray
    stop_times: FloatArray
    fractions: FloatArray  # One over the number of the lease's tasks.
    slices: FloatArray  # Columns: slot_count, compute_units, uplink_mbps. Zero while suspended.
    counted_slots: FloatArray  # The whole lease's device time per second.
    is_uploaded: BoolArray
    is_acknowledged: BoolArray
    grant_times: FloatArray  # One entry per lease.


def tabulate_leases(run: Run, eligibility: Eligibility, leases: LeaseColumns) -> LeaseTable:
    """Leave out the leases of offline boxes."""
    intervals, (member_leases, member_tasks, _) = leases.intervals, leases.members
    member_counts = np.bincount(member_leases, minlength=len(leases.starts))
    is_online = leases.declaration_indexes >= 0
    rows = np.argsort(intervals.start_times, kind="stable")
    counts = (member_counts * is_online)[intervals.lease_indexes[rows]]
    rows = rows.repeat(counts)
    indexes = intervals.lease_indexes[rows]
    positions = np.arange(len(rows)) - (counts.cumsum() - counts).repeat(counts)
    tasks = member_tasks[(member_counts.cumsum() - member_counts)[indexes] + positions]

    declarations, slices = leases.declaration_indexes[indexes], leases.slices[indexes]
    slices[:, 2] = intervals.uplink_mbps[rows]
    slices[leases.is_suspended[rows]] = 0
    # A lease counts for several slots only if the slice that its task declares fills the box.
    slot_counts = np.minimum(slices[:, 0], eligibility.lease_slot_counts[declarations, tasks])
    start_times = intervals.start_times[rows]
    stop_times = np.minimum(intervals.end_times[rows], leases.stop_times[indexes])
    # A lease whose end is not recorded cannot be assumed to run beyond its usefulness.
    lifetimes = np.array([(x.max_staleness + 2) * x.round_seconds for x in run.tasks.values()])
    expiry_times = leases.start_times[indexes] + lifetimes[tasks]
    np.minimum(stop_times, expiry_times, out=stop_times, where=np.isinf(leases.end_times[indexes]))
    task_indexes = {name: index for index, name in enumerate(run.tasks)}
    groups: dict[tuple[str, ...], int] = {}
    group_indexes = [groups.setdefault(start.tasks, len(groups)) for start in leases.starts]
    return LeaseTable(
        task_indexes=tasks,
        group_indexes=np.array(group_indexes, np.int64)[indexes],
        groups=[[task_indexes[name] for name in names] for names in groups],
        declaration_indexes=declarations,
        start_times=start_times,
        stop_times=np.maximum(start_times, stop_times),
        fractions=1 / member_counts[indexes],
        slices=slices,
        counted_slots=slot_counts * ~_find_void_leases(run, leases)[indexes],
        is_uploaded=leases.is_uploaded[indexes],
        is_acknowledged=~np.isnan(leases.ack_times[indexes]),
        grant_times=leases.start_times[is_online],
    )


def _find_void_leases(run: Run, leases: LeaseColumns) -> BoolArray:
    """Those that expire after a suspension, or are revoked unless their tasks were cancelled."""
    is_void = np.zeros(len(leases.starts), bool)
    is_void[leases.intervals.lease_indexes[leases.is_suspended]] = True
    is_void &= leases.is_expired
    lease_indexes, task_indexes, _ = leases.members
    rows = np.flatnonzero(leases.is_revoked[lease_indexes])
    # A box can hear of a cancellation before its client does.
    grace_seconds = ClusterClock(run.end.time_scale).to_cluster_seconds(IN_FLIGHT_SECONDS)
    for task_index, name in enumerate(run.tasks):
        indexes = lease_indexes[rows[task_indexes[rows] == task_index]]
        is_cancelled = np.zeros(len(indexes), bool)
        for _, stop_time in run.pending_periods[name]:
            if stop_time < run.end.time:
                is_cancelled |= (leases.start_times[indexes] <= stop_time + grace_seconds) & (
                    leases.end_times[indexes] >= stop_time - grace_seconds
                )
        is_void[indexes[~is_cancelled]] = True
    return is_void
