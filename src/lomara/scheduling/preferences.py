"""How well each job suits a box, as cached vectors with one entry per job."""

import math
from collections.abc import Sequence

import numpy as np

from lomara.scheduling import policy
from lomara.scheduling.drf import FloatArray
from lomara.scheduling.fleet import BoxState, HeldLease
from lomara.scheduling.jobs import JobState
from lomara.scheduling.ledger import WINDOW_SECONDS
from lomara.scheduling.placement import Placement
from lomara.scheduling.supply import UPLINK_CLASSES_PER_OCTAVE
from lomara.scheduling.work import Work

Row = tuple[FloatArray, float]


def record_participation(held: HeldLease, sign: int) -> None:
    """Count a lease that starts (`sign` 1) or stops (-1), and update its job's slow_box_weight.

    A lease on a slow box is longer, so the weight follows rates of updates, not counts of leases.
    A long lease is also lost more often, and its update is late, so its rate is discounted.
    """
    job, seconds = held.job, held.planned_seconds + 1e-3
    rate = sign * held.lease.train * WINDOW_SECONDS / seconds / (1 + seconds / WINDOW_SECONDS)
    job.update_rate += rate
    job.slow_update_rate += rate * held.is_slow
    participation = policy.SLOW_BOX_PARTICIPATION
    if job.job.spec.encoding == "quantized":
        participation = policy.QUANTIZED_SLOW_BOX_PARTICIPATION
    target = participation * job.supply.slow_fraction * job.update_rate
    deficit = (target - job.slow_update_rate) / (abs(target) + 1) / policy.SLOW_BOX_SCALE
    job.slow_box_weight = min(math.exp(deficit), policy.RUNNING_FACTOR) if deficit > 0 else 1.0


class Preferences:
    """The geometric mean of throughput gains most where a lease is short for its job."""

    def __init__(self, jobs: Sequence[JobState]) -> None:
        self._results: dict[tuple[int, int | None], Row] = {}
        rows = [
            (
                job.download_megabits / job.supply.downlink_mbps + job.train_seconds + 1e-9,
                job.upload_megabits,
                job.declared_uplink,
                job.lease_seconds,
                job.uplink_weight,
                job.unit_slot_count,
            )
            for job in jobs
        ]
        self._columns = np.array(rows).T
        self.placement = Placement(jobs)

    def get_factors(self, box: BoxState, others: Sequence[Work]) -> Row:
        """Return a factor on each job's priority beside `others`, and the jobs' mean part."""
        uplink_mbps, part = box.capacity.uplink_mbps, 0.0
        if not box.capacity.borrows_uplink:
            for work in others:
                part += work.part / len(others)
        octave = math.log2(uplink_mbps / box.group.lease_count)
        partner = round(math.log2(part) * UPLINK_CLASSES_PER_OCTAVE) if part else None
        key = (round(octave * UPLINK_CLASSES_PER_OCTAVE), partner)
        if (result := self._results.get(key)) is None:
            result = self._results[key] = self._compute_row(*key)
        return result

    def _compute_row(self, uplink_class: int, partner: int | None) -> Row:
        fixed_seconds, megabits, declared, mean_seconds, weights, slot_counts = self._columns
        uplinks = even = 2 ** (uplink_class / UPLINK_CLASSES_PER_OCTAVE)
        parts = weights / (fixed_seconds + megabits / even)
        if partner is not None:
            uplinks = 2 * even * parts / (parts + 2 ** (partner / UPLINK_CLASSES_PER_OCTAVE))
        seconds = fixed_seconds + megabits / np.where(declared > 0, declared, uplinks)
        throughputs = np.minimum(mean_seconds / seconds, 2)
        mean_part = float(parts @ slot_counts / slot_counts.sum())
        return np.exp(throughputs - 1), mean_part
