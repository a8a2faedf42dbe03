"""How well each job suits a box, as cached vectors with one entry per job."""

import math
from collections.abc import Sequence

import numpy as np

from lomara.scheduling import policy
from lomara.scheduling.drf import FloatArray
from lomara.scheduling.fleet import BoxState
from lomara.scheduling.jobs import JobState
from lomara.scheduling.supply import UPLINK_CLASSES_PER_OCTAVE
from lomara.scheduling.work import Work

Row = tuple[FloatArray, float]


class Preferences:
    """The geometric mean of throughput gains most where a lease is short for its job."""

    def __init__(self, jobs: Sequence[JobState], slow_uplink_mbps: float) -> None:
        self._slow_mbps = slow_uplink_mbps
        self._results: dict[tuple[int, int | None, bool], Row] = {}
        rows = [
            (
                job.download_megabits / job.supply.downlink_mbps + job.train_seconds + 1e-9,
                job.upload_megabits,
                job.declared_uplink,
                job.lease_seconds,
                job.uplink_weight,
                job.unit_slot_count,
                # The grants that it owes to slow boxes, over a fifth of its leases on them.
                job.slow_box_credit / (job.supply.slow_fraction * job.unit_slot_count / 5 + 1),
            )
            for job in jobs
        ]
        self._columns = np.array(rows).T

    def get_factors(self, box: BoxState, others: Sequence[Work]) -> Row:
        """Return a factor on each job's priority beside `others`, and the jobs' mean part."""
        uplink_mbps, part = box.capacity.uplink_mbps, 0.0
        for work in () if box.capacity.borrows_uplink else others:
            part += work.part / len(others)
        octave = math.log2(uplink_mbps / box.group.lease_count)
        partner = round(math.log2(part) * UPLINK_CLASSES_PER_OCTAVE) if part else None
        key = (round(octave * UPLINK_CLASSES_PER_OCTAVE), partner, uplink_mbps < self._slow_mbps)
        if (result := self._results.get(key)) is None:
            result = self._results[key] = self._compute_row(*key)
        return result

    def _compute_row(self, uplink_class: int, partner: int | None, is_slow: bool) -> Row:
        fixed_seconds, megabits, declared, mean_seconds, weights, slot_counts, debts = self._columns
        uplinks = even = 2 ** (uplink_class / UPLINK_CLASSES_PER_OCTAVE)
        parts = weights / (fixed_seconds + megabits / even)
        if partner is not None:
            uplinks = 2 * even * parts / (parts + 2 ** (partner / UPLINK_CLASSES_PER_OCTAVE))
        seconds = fixed_seconds + megabits / np.where(declared > 0, declared, uplinks)
        gains = np.minimum(mean_seconds / seconds, 2) - 1 + debts.clip(0, 2) * is_slow
        mean_part = float(parts @ slot_counts / slot_counts.sum())
        return np.exp(policy.THROUGHPUT_PREFERENCE * gains), mean_part
