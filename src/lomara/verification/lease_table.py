"""Leases as arrays, for the metrics."""

import bisect
from array import array
from dataclasses import dataclass

import numpy as np

from lomara.verification.eligibility import BoolArray, Eligibility, FloatArray, IntArray
from lomara.verification.history import LeaseStart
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


def tabulate_leases(run: Run, eligibility: Eligibility) -> LeaseTable:
    task_indexes = {name: index for index, name in enumerate(run.tasks)}
    values = array("d")
    for lease in run.leases.values():
        if lease.session is None:
            continue
        start = lease.start
        fractions = _divide_lease(run, start) if len(start.tasks) > 1 else {start.tasks[0]: 1.0}
        for task, fraction in fractions.items():
            values.fromlist(
                [
                    task_indexes[task],
                    lease.session.declaration_index,
                    start.time,
                    lease.stop_time,
                    fraction,
                    start.slot_count,
                    start.compute_units,
                    start.uplink_mbps,
                    lease.outcome != "revoked",
                    lease.outcome == "uploaded",
                    lease.ack_time is not None,
                ]
            )
    columns = np.asarray(values).reshape(-1, 11).T.copy()
    tasks, declarations = columns[:2].astype(np.int64)
    # A lease counts for several slots only if the slice that its task declares fills the box.
    slot_counts = np.minimum(columns[5], eligibility.lease_slot_counts[declarations, tasks])
    return LeaseTable(
        task_indexes=tasks,
        declaration_indexes=declarations,
        start_times=columns[2],
        stop_times=columns[3],
        fractions=columns[4],
        slices=columns[5:8].T,
        counted_slots=slot_counts * columns[4] * columns[8],
        is_uploaded=columns[9] > 0,
        is_acknowledged=columns[10] > 0,
    )


def _divide_lease(run: Run, start: LeaseStart) -> dict[str, float]:
    """Return each member's fraction of a merged lease, by the effective weights at its start."""
    index = bisect.bisect(run.phases, start.time, key=lambda phase: phase.start_time)
    # A member's task_start line can follow its first lease, so the next phase may be the first
    # that has them all.
    for phase in run.phases[max(0, index - 1) :]:
        if all(task in phase.effective_weights for task in start.tasks):
            total = sum(phase.effective_weights[task] for task in start.tasks)
            return {task: phase.effective_weights[task] / total for task in start.tasks}
    return dict.fromkeys(start.tasks, 1 / len(start.tasks))
