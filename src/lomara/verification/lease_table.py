"""Leases as arrays, for the metrics."""

import bisect
from dataclasses import dataclass

import numpy as np

from lomara.verification.eligibility import BoolArray, Eligibility, FloatArray, IntArray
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
    phase_start_times = [phase.start_time for phase in run.phases]
    values: list[float] = []
    for lease in run.leases.values():
        if lease.session is None:
            continue
        start = lease.start
        weights = [1.0]
        if len(start.tasks) > 1:
            index = max(0, bisect.bisect(phase_start_times, start.time) - 1)
            effective_weights = run.phases[index].effective_weights if run.phases else {}
            weights = [effective_weights.get(task, 0.0) for task in start.tasks]
            if not all(weights):  # A member's task_start line can follow its first lease.
                weights = [run.tasks[task].weight for task in start.tasks]
        for task, weight in zip(start.tasks, weights, strict=True):
            values += (
                task_indexes[task],
                lease.session.declaration_index,
                start.time,
                lease.stop_time,
                weight / sum(weights),
                start.slot_count,
                start.compute_units,
                start.uplink_mbps,
                lease.outcome != "revoked",
                lease.outcome == "uploaded",
                lease.ack_time is not None,
            )
    columns = np.array(values, float).reshape(-1, 11).T.copy()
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
