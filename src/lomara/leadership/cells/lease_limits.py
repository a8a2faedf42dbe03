"""Dividing one job's max_leases among the cells, by what each can lease for the open round now.

See journal/cell-quotas.md.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass
from itertools import pairwise

import numpy as np

from lomara.core.state import ClusterState, Job
from lomara.leadership.cells.frames import JobReport
from lomara.scheduling.drf import FloatArray

# Real seconds. A cell that leaves a part of its limit unused for this long is blocked: its boxes
# are busy, or the round has no use for them. The other cells then precede it.
UNUSED_SECONDS = 1.0
# Real seconds for which it stays blocked. They double until it uses a greater limit.
FIRST_BLOCKED_SECONDS = 5.0
MAX_BLOCKED_SECONDS = 40.0
# A cell keeps an indivisible lease until another's deficit exceeds its own by this many real
# seconds. A handover idles the lease for a round trip, and a busy cell needs a sweep of its boxes.
HANDOVER_SECONDS = 1.0
SLOW_HANDOVER_SECONDS = 10.0
MAX_DEFICIT_SECONDS = 600.0
# The most of its max_leases, and of its entitlement, that a job's evaluations keep from training.
MAX_EVALUATION_FRACTION = 0.5
_EPSILON = 1e-6


@dataclass(slots=True)
class _CellUsage:
    target_count: int = 0  # Its limit, once the other cells' leases have ended.
    limit: int = 0
    deficit_seconds: float = 0.0  # The lease-seconds of its exact part, less those that it held.
    unused_time: float = math.inf  # Since when it could run more leases than it does.
    blocked_count: int = 0  # The most leases that it gets before the cells that are not blocked.
    blocked_seconds: float = 0.0
    unblock_time: float = -math.inf
    evaluation_count: int = 0

    def record_report(self, state: ClusterState, report: JobReport) -> None:
        now, running_count = state.time, report.get_running_count()
        if running_count < min(self.limit, report.usable_lease_count):
            self.unused_time = min(self.unused_time, now)
        else:
            self.unused_time = math.inf
        if now >= self.unused_time + state.clock.to_cluster_seconds(UNUSED_SECONDS):
            if now >= self.unblock_time:
                seconds = max(2 * self.blocked_seconds, FIRST_BLOCKED_SECONDS)
                self.blocked_seconds = min(seconds, MAX_BLOCKED_SECONDS)
            self.blocked_count = running_count
            self.unblock_time = state.get_time_after(self.blocked_seconds)
        elif running_count >= self.limit > self.blocked_count:
            self.unblock()
        # A box that cannot train may well evaluate.
        self.blocked_count += max(report.evaluation_count - self.evaluation_count, 0)
        self.evaluation_count = report.evaluation_count

    def unblock(self) -> None:
        self.blocked_count, self.blocked_seconds, self.unblock_time = 0, 0.0, -math.inf


class LeaseDivider:
    def __init__(self, state: ClusterState, job: Job, cell_count: int) -> None:
        self._state = state
        self._job = job
        self._cells = [_CellUsage() for _ in range(cell_count)]
        self._division_time = state.time
        self._round_serial = job.open_round.serial

    def divide(
        self, max_leases: int, weights: FloatArray, reports: Sequence[JobReport]
    ) -> list[int]:
        """Return each cell's limit. `reports` must reflect the limits of the last call.

        A limit rises only by what no cell may hold, so the leases never exceed max_leases.
        """
        job, cells = self._job, self._cells
        # Every round needs the sites again that the last one had no further use for.
        needs_all_cells = job.spec.min_sites > 1 and job.open_round.serial != self._round_serial
        self._round_serial = job.open_round.serial
        for cell, report in zip(cells, reports, strict=True):
            cell.record_report(self._state, report)
            if needs_all_cells:
                cell.unblock()
        parts, handover_seconds = self._compute_parts(max_leases, weights, reports)
        self._update_deficits(parts, reports)
        self._round_parts(max_leases, parts, handover_seconds)
        free_count = max(0, max_leases - sum(report.reserved_lease_count for report in reports))
        for cell, report in zip(cells, reports, strict=True):
            cell.limit = min(cell.target_count, report.reserved_lease_count + free_count)
            free_count -= max(0, cell.limit - report.reserved_lease_count)
        return [cell.limit for cell in cells]

    def _compute_parts(
        self, max_leases: int, weights: FloatArray, reports: Sequence[JobReport]
    ) -> tuple[list[float], float]:
        """Serve evaluations, then the cells that are not blocked, then those with any usable box.

        Also return the handover time for the first of these demands that max_leases cannot meet.
        """
        now = self._state.time
        usable_counts = np.array([report.usable_lease_count for report in reports])
        max_counts = [x.blocked_count if now < x.unblock_time else math.inf for x in self._cells]
        ready_counts = np.minimum(usable_counts, max_counts)
        evaluation_counts = np.minimum([x.evaluation_count for x in reports], ready_counts)
        # A cell that can also train would otherwise keep the other cells from training.
        can_train = usable_counts > [x.evaluation_count for x in reports]
        max_count = MAX_EVALUATION_FRACTION * max_leases
        scale = max_count / max(evaluation_counts[can_train].sum(), max_count)
        evaluation_counts = evaluation_counts * np.where(can_train, scale, 1.0)
        demands = (0 * weights, evaluation_counts, ready_counts, usable_counts)
        bounds = pairwise([*demands, usable_counts + max_leases])
        lower, upper = next(pair for pair in bounds if pair[1].sum() >= max_leases)
        parts = fill_parts(
            max_leases, upper if upper is evaluation_counts else weights, lower, upper
        )
        is_ready = ready_counts.sum() >= max_leases
        return parts.tolist(), HANDOVER_SECONDS if is_ready else SLOW_HANDOVER_SECONDS

    def _update_deficits(self, parts: list[float], reports: Sequence[JobReport]) -> None:
        state = self._state
        seconds = (state.time - self._division_time) / state.clock.to_cluster_seconds(1.0)
        self._division_time = state.time
        held_counts = [report.reserved_lease_count for report in reports]
        scale = sum(held_counts) / sum(parts)  # A lease is held by no cell during its handover.
        for cell, part, held_count in zip(self._cells, parts, held_counts, strict=True):
            deficit = cell.deficit_seconds + (scale * part - held_count) * seconds
            cell.deficit_seconds = min(max(deficit, -MAX_DEFICIT_SECONDS), MAX_DEFICIT_SECONDS)

    def _round_parts(self, max_leases: int, parts: list[float], handover_seconds: float) -> None:
        """Set each target_count. The remainder goes to the cells with the greatest deficits."""
        priorities = []
        for cell, part in zip(self._cells, parts, strict=True):
            count = math.floor(part + _EPSILON)
            priority = cell.deficit_seconds + handover_seconds * (cell.target_count > count)
            priorities.append((part - count > 10 * _EPSILON, priority, part - count))
            cell.target_count = count
        remainder = max_leases - sum(cell.target_count for cell in self._cells)
        indexes = sorted(range(len(parts)), key=priorities.__getitem__, reverse=True)
        for index in indexes[:remainder]:
            self._cells[index].target_count += 1


def fill_parts(
    total: float, weights: FloatArray, lower: FloatArray, upper: FloatArray
) -> FloatArray:
    """Divide `total` by weight, except where a bound applies. The bounds must permit that sum."""
    weights = weights + _EPSILON**2
    levels = np.sort(np.concatenate([lower / weights, upper / weights]))
    sums = np.clip(np.outer(levels, weights), lower, upper).sum(axis=1)
    parts: FloatArray = np.clip(np.interp(total, sums, levels) * weights, lower, upper)
    return parts
