"""What each task can do on each box, from the declarations alone."""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from lomara.verification.run import Run
from lomara.verification.safety import ROUNDING_TOLERANCE

FloatArray = NDArray[np.float64]
IntArray = NDArray[np.int64]
BoolArray = NDArray[np.bool_]

SLOW_UPLINK_MBPS = 8.0
# The keys of `box_up` and `task_start` for what a lease keeps while it is suspended.
RESERVED_KEYS = ("memory_mb", "gpus")


@dataclass(frozen=True)
class Eligibility:
    """Vectors have one entry per declaration; matrices are [declaration, task]."""

    slot_counts: IntArray
    compute_units: FloatArray
    uplink_mbps: FloatArray
    is_slow: BoolArray
    is_eligible: BoolArray  # The box holds the dataset, fits the slice and can finish in time.
    fixed_seconds: FloatArray  # Download and training.
    lease_seconds: FloatArray  # On the declared uplink slice, or else on the whole uplink.
    lease_slot_counts: IntArray
    # The declared slice, or else the least that finishes in time, over the box's uplink.
    uplink_fractions: FloatArray
    # By [resource, declaration, task]: a lease's fraction of the box's memory_mb and of its gpus.
    # It omits a resource that no task needs.
    reserved_fractions: FloatArray
    # The most leases that the task holds on the box on average: one per round, one at a time.
    occupancies: FloatArray
    # One entry per online period of a box.
    session_declarations: IntArray
    session_start_times: FloatArray
    session_end_times: FloatArray

    def get_online_fractions(self, start_time: float, end_time: float) -> FloatArray:
        """Return the fraction of the interval in which each declaration is online."""
        seconds = np.minimum(self.session_end_times, end_time) - np.maximum(
            self.session_start_times, start_time
        )
        totals = np.bincount(self.session_declarations, seconds.clip(0), len(self.slot_counts))
        return np.asarray(totals / (end_time - start_time), np.float64)


def _compute_reserved_fractions(run: Run) -> FloatArray:
    fractions = []
    for key in RESERVED_KEYS:
        needed = np.array([getattr(task, key) for task in run.tasks.values()], float)
        if needed.any():
            declared = np.array([getattr(box, key) for box in run.declarations], float)
            fractions.append(needed / declared.clip(1e-30)[:, None])
    return np.array(fractions).reshape(len(fractions), len(run.declarations), len(run.tasks))


def compute_eligibility(run: Run) -> Eligibility:
    boxes, tasks = run.declarations, list(run.tasks.values())
    slot_counts = np.array([box.slot_count for box in boxes], np.int64)[:, None]
    compute_units = np.array([box.compute_units for box in boxes], float)[:, None]
    uplink_mbps = np.array([box.uplink_mbps for box in boxes], float)[:, None]
    downlink_mbps = np.array([box.downlink_mbps for box in boxes], float)[:, None]
    holders = {
        dataset: np.array([dataset in box.datasets for box in boxes], bool)
        for dataset in {task.dataset for task in tasks}
    }
    holds_dataset = np.array([holders[task.dataset] for task in tasks], bool)
    for index, task in enumerate(tasks):
        if task.sites is not None:
            holds_dataset[index] &= np.array([task.can_train_at(box.site) for box in boxes], bool)
    megabits = np.array([task.mean_upload_mb * 8 for task in tasks])
    download_megabits = np.array([task.mean_download_mb * 8 for task in tasks])
    task_compute = np.array([task.compute_units for task in tasks])
    task_uplink = np.array([task.uplink_mbps or 0.0 for task in tasks])
    round_seconds = np.array([task.round_seconds for task in tasks])
    limit_seconds = round_seconds * [task.max_staleness + 1 for task in tasks]

    fixed_seconds = download_megabits / downlink_mbps + [task.train_seconds for task in tasks]
    lease_seconds = fixed_seconds + megabits / np.where(task_uplink > 0, task_uplink, uplink_mbps)
    # A slow box omits the training that does not fit, down to min_work_fraction.
    excess_seconds = (lease_seconds - limit_seconds).clip(0)
    can_finish = excess_seconds <= [t.train_seconds * (1 - t.min_work_fraction) for t in tasks]
    fixed_seconds -= excess_seconds * can_finish
    lease_seconds -= excess_seconds * can_finish
    largest_fraction = np.maximum(
        task_compute / compute_units.clip(1e-30), task_uplink / uplink_mbps
    )
    reserved_fractions = _compute_reserved_fractions(run)
    is_eligible = (
        holds_dataset.reshape(len(tasks), len(boxes)).T
        & (slot_counts > 0)
        & (largest_fraction <= 1 + ROUNDING_TOLERANCE)
        & (reserved_fractions <= 1).all(0)
        & can_finish
    )
    least_uplink = megabits / (limit_seconds - fixed_seconds).clip(1e-9)
    slices = np.where(task_uplink > 0, task_uplink, least_uplink)
    return Eligibility(
        slot_counts=slot_counts[:, 0],
        compute_units=compute_units[:, 0],
        uplink_mbps=uplink_mbps[:, 0],
        is_slow=uplink_mbps[:, 0] < SLOW_UPLINK_MBPS * run.end.size_scale,
        is_eligible=is_eligible,
        fixed_seconds=fixed_seconds,
        lease_seconds=lease_seconds,
        lease_slot_counts=np.where(largest_fraction >= 1 - ROUNDING_TOLERANCE, slot_counts, 1),
        uplink_fractions=(slices / uplink_mbps).clip(0, 1) * is_eligible,
        reserved_fractions=reserved_fractions * is_eligible,
        occupancies=(lease_seconds / round_seconds).clip(0, 1) * is_eligible,
        session_declarations=np.array([s.declaration_index for s in run.sessions], np.int64),
        session_start_times=np.array([s.start_time for s in run.sessions], float),
        session_end_times=np.array([s.end_time for s in run.sessions], float),
    )
