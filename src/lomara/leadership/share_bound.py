"""The greatest share that any schedule gives a task, at its boxes' measured speeds.

A box trains each version once, and versions are at least round_seconds apart. The entitlement
applies that to the declared lease times, so other real times can put it out of reach.
journal/share-bounds.md has the proof.
"""

import math
from typing import NamedTuple

import numpy as np

from lomara.scheduling import policy
from lomara.scheduling.drf import FloatArray
from lomara.scheduling.elasticity import can_extend_leases
from lomara.scheduling.fleet import BoxState, Fleet
from lomara.scheduling.jobs import JobState
from lomara.scheduling.requirements import MEGABITS_PER_BYTE, FleetSnapshot, Requirements
from lomara.scheduling.speeds import estimate_slowdown, estimate_train_seconds
from lomara.scheduling.supply import Supply

# A sample has about this many of a task's boxes, and is drawn from at most this many of the fleet.
SAMPLE_SIZE = 200
MAX_EXAMINED_BOX_COUNT = 5000
# No sample is drawn for a task that is entitled to less than this fraction of its supply.
MIN_SUPPLY_FRACTION = 0.5
# With the advised round_seconds, only this fraction of the boxes finishes early.
ADVISED_ROUND_QUANTILE = 0.1


class ShareBound(NamedTuple):
    share: float
    setting: str  # The key of the task file that raises it.
    description: str


class _LeaseTimes(NamedTuple):
    """Parallel arrays over the sampled boxes that can run the task."""

    slot_counts: FloatArray
    min_seconds: FloatArray  # With the least work and the whole uplink.
    max_seconds: FloatArray  # With the most work, and an equal part of a shared uplink.


def find_share_bound(
    fleet: Fleet,
    requirements: Requirements,
    supply: Supply,
    entitled_slot_count: float,
    job: JobState | None = None,
) -> ShareBound | None:
    """Return the bound if it is under the promised share. `job` is None before the submission."""
    spec = requirements.spec
    if spec.target_updates or spec.max_versions == 0 or not spec.train_seconds:
        return None  # Its versions can be less than round_seconds apart, or it does not train.
    train_seconds = job.train_seconds if job else spec.train_seconds
    training_factor = min(train_seconds / spec.train_seconds, 1.0)
    if entitled_slot_count <= MIN_SUPPLY_FRACTION * training_factor * supply.slot_count:
        return None
    times = _estimate_lease_times(_sample_boxes(fleet, requirements, supply), requirements, job)
    if not (sample_size := len(times.slot_counts)):
        return None
    scale = supply.box_count / sample_size / entitled_slot_count
    occupancies = np.minimum(times.max_seconds / spec.round_seconds, 1.0)
    if (share := scale * float(times.slot_counts @ occupancies)) < policy.PROMISED_SHARE:
        cause = (
            f"a box trains each version once, and {np.mean(occupancies < 1):.0%} of its boxes "
            f"finish before round_seconds={spec.round_seconds:g}"
        )
        if training_factor < policy.PROMISED_SHARE:
            advice = f"Set train_seconds = {train_seconds:.3g}, the measured median"
            return _create_bound(share, "train_seconds", cause, advice)
        seconds = float(np.quantile(times.max_seconds, ADVISED_ROUND_QUANTILE))
        staleness = math.ceil(requirements.time_limit / seconds) - 1  # Slow boxes stay eligible.
        advice = f"Set round_seconds = {seconds:.3g} and max_staleness = {min(staleness, 100)}"
        return _create_bound(share, "round_seconds", cause, advice)
    if spec.max_staleness:
        return None
    share = scale * _count_synchronous_slots(times, spec.round_seconds)
    if share >= policy.PROMISED_SHARE:
        return None
    cause = (
        f"{np.mean(times.min_seconds > spec.round_seconds):.0%} of its boxes are too slow for "
        f"round_seconds={spec.round_seconds:g}, and a longer round leaves the others idle"
    )
    return _create_bound(share, "max_staleness", cause, "Set max_staleness = 2")


def _create_bound(share: float, setting: str, cause: str, advice: str) -> ShareBound:
    description = (
        f"at its boxes' measured speeds, the task can expect at best about {share:.0%} of its "
        f"entitlement: {cause}. {advice}"
    )
    return ShareBound(share, setting, description)


def _sample_boxes(fleet: Fleet, requirements: Requirements, supply: Supply) -> list[BoxState]:
    step = max(supply.box_count // SAMPLE_SIZE, 1 + len(fleet.boxes) // MAX_EXAMINED_BOX_COUNT)
    boxes = [box for box in fleet.indexed_boxes[::step] if box.is_online]
    groups = {x for x in {box.group for box in boxes} if requirements.is_offered_by(x.capacity)}
    return [box for box in boxes if box.group in groups]


def _estimate_lease_times(
    boxes: list[BoxState], requirements: Requirements, job: JobState | None
) -> _LeaseTimes:
    spec = requirements.spec
    rows = [
        (
            box.capacity.slot_count,
            box.capacity.compute_units,
            box.capacity.uplink_mbps,
            box.capacity.downlink_mbps,
            box.uplink_limit,
            box.group.lease_count + (job is None),
            estimate_train_seconds(box, job)
            if job
            else spec.train_seconds * estimate_slowdown(box),
        )
        for box in boxes
    ]
    columns = np.array(rows, dtype=float).reshape(-1, 7).T
    slots, units, uplinks, downlinks, uplink_limits, lease_counts, train_seconds = columns
    sample = FleetSnapshot(0, [], np.zeros(len(boxes), np.intp), slots, units, uplinks, downlinks)
    slot_counts = requirements.compute_slot_counts(sample)
    lease_counts = lease_counts.clip(1, sample.slot_counts / slot_counts)
    download_seconds = requirements.download_bytes * MEGABITS_PER_BYTE / sample.downlinks
    megabits = requirements.upload_bytes * MEGABITS_PER_BYTE
    max_rates = np.minimum(spec.uplink_mbps or sample.uplinks, uplink_limits)
    min_rates = np.minimum(spec.uplink_mbps or sample.uplinks / lease_counts, uplink_limits)
    max_fraction = spec.max_work_fraction if can_extend_leases(spec) else 1.0
    min_seconds = download_seconds + train_seconds * spec.min_work_fraction + megabits / max_rates
    max_seconds = download_seconds + train_seconds * max_fraction + megabits / min_rates
    min_seconds[[job is not None and _has_missed_deadline(box, job) for box in boxes]] = np.inf
    durations = requirements.compute_durations(sample, spec.min_work_fraction)
    is_eligible = requirements.find_large_enough_boxes(sample)
    is_eligible &= durations <= requirements.time_limit
    return _LeaseTimes(*(x[is_eligible] for x in (slot_counts, min_seconds, max_seconds)))


def _has_missed_deadline(box: BoxState, job: JobState) -> bool:
    """An expired lease gives only a lower bound on its time, so its box counts as too slow."""
    own_time = box.times.get(job.training_time)
    is_slow = box.slow_upload_count > 0 or (own_time is not None and own_time.is_lower_bound)
    return is_slow and job.job.name in box.failures


def _count_synchronous_slots(times: _LeaseTimes, round_seconds: float) -> float:
    """Return the mean slots at the best length of a round: the least, or that of some lease."""
    is_longer = (times.min_seconds > round_seconds) & np.isfinite(times.min_seconds)
    lengths = np.append(times.min_seconds[is_longer], round_seconds)[:, None]
    occupancies = np.minimum(times.max_seconds / lengths, 1.0) * (times.min_seconds <= lengths)
    return float((occupancies @ times.slot_counts).max())
