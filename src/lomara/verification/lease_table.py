"""Each task's part of each lease, for the metrics."""

import bisect
from dataclasses import dataclass

import numpy as np

from lomara.verification.eligibility import BoolArray, Eligibility, FloatArray, IntArray
from lomara.verification.history import LeaseStart
from lomara.verification.lease_columns import LeaseColumns
from lomara.verification.run import Run


@dataclass(frozen=True)
class LeaseTable:
    """One row per lease and member task, in order of start time."""

    task_indexes: IntArray
    declaration_indexes: IntArray
    start_times: FloatArray
    stop_times: FloatArray
    fractions: FloatArray  # The task's part of the lease: below 1 for a merged lease.
    slices: FloatArray  # Columns: slot_count, compute_units, uplink_mbps.
    counted_slots: FloatArray  # The task's device time per second.
    is_uploaded: BoolArray
    is_acknowledged: BoolArray


def tabulate_leases(run: Run, eligibility: Eligibility, leases: LeaseColumns) -> LeaseTable:
    """Leave out the leases of offline boxes."""
    indexes, tasks, _ = leases.members
    is_online = leases.declaration_indexes[indexes] >= 0
    indexes, tasks = indexes[is_online], tasks[is_online]
    declarations, slices = leases.declaration_indexes[indexes], leases.slices[indexes]
    member_counts = np.bincount(indexes)
    is_merged = member_counts[indexes] > 1
    fractions = np.ones(len(indexes))
    fractions[is_merged] = [
        fraction
        for index in np.flatnonzero(member_counts > 1).tolist()
        for fraction in _divide_lease(run, leases.starts[index])
    ]
    # A lease counts for several slots only if the slice that its task declares fills the box.
    slot_counts = np.minimum(slices[:, 0], eligibility.lease_slot_counts[declarations, tasks])
    return LeaseTable(
        task_indexes=tasks,
        declaration_indexes=declarations,
        start_times=leases.start_times[indexes],
        stop_times=leases.stop_times[indexes],
        fractions=fractions,
        slices=slices,
        counted_slots=slot_counts * fractions * ~leases.is_revoked[indexes],
        is_uploaded=leases.is_uploaded[indexes],
        is_acknowledged=~np.isnan(leases.ack_times[indexes]),
    )


def _divide_lease(run: Run, start: LeaseStart) -> list[float]:
    """Return each member's fraction of a merged lease, by the effective weights at its start."""
    index = bisect.bisect(run.phases, start.time, key=lambda phase: phase.start_time)
    # A member's task_start line can follow its first lease, so the next phase may be the first
    # that has them all.
    for phase in run.phases[max(0, index - 1) :]:
        if all(task in phase.effective_weights for task in start.tasks):
            total = sum(phase.effective_weights[task] for task in start.tasks)
            return [phase.effective_weights[task] / total for task in start.tasks]
    return [1 / len(start.tasks)] * len(start.tasks)
