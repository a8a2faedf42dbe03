"""The order in which boxes are offered to the jobs."""

import math
from collections.abc import Iterator

import numpy as np

from lomara.scheduling.fleet import BoxState, Fleet
from lomara.scheduling.jobs import JobState
from lomara.scheduling.placement import Placer, has_free_capacity

# A job searches the idle boxes again at most this often, unless it has a new version.
MIN_SCAN_SECONDS = 1.0
SCAN_SECONDS_PER_BOX = 1e-3


class BoxQueue:
    """Boxes whose state changed come first, then the idle boxes that a job may use now."""

    def __init__(self, fleet: Fleet) -> None:
        self._fleet = fleet
        self._changed: dict[BoxState, None] = {}
        self._ready: list[BoxState] = []
        self._scans: dict[JobState, list[BoxState]] = {}
        self._generator = np.random.default_rng(0)

    def add(self, box: BoxState) -> None:
        self._changed[box] = None

    def iterate(self, placer: Placer, now: float) -> Iterator[BoxState | None]:
        """Yield None for a box that was skipped, so that the caller can bound its time.

        A box leaves the queue only when the caller resumes, so the caller may stop early.
        """
        ready = self._ready
        while ready or self._changed:
            if not ready:
                ready += self._shuffle(list(self._changed))
                self._changed.clear()
            yield ready[-1]
            ready.pop()

        for job in placer.jobs:
            if job.needs_scan and job.is_open and now >= job.next_scan_time:
                self._start_scan(job, placer, now)
        while jobs := [job for job in self._scans if job.is_open and job.index >= 0]:
            for job in jobs:
                boxes = self._scans[job]
                is_useful = has_free_capacity(boxes[-1]) and placer.can_start(boxes[-1], job, now)
                yield boxes[-1] if is_useful else None
                boxes.pop()
                if not boxes:
                    del self._scans[job]
        for job in [job for job in self._scans if job.index < 0]:
            del self._scans[job]

    def _start_scan(self, job: JobState, placer: Placer, now: float) -> None:
        """A box that waits on purpose has a timer, and needs a visit only for a new version."""
        core = job.job
        wake_time = math.inf if job.has_new_version else now
        boxes = [
            box
            for group in placer.suitability.list_groups(job, self._fleet)
            for box in group.idle
            if box.wake_time <= wake_time and box.box.name not in core.contributors
        ]
        job.needs_scan = job.has_new_version = False
        job.next_scan_time = now + MIN_SCAN_SECONDS + len(boxes) * SCAN_SECONDS_PER_BOX
        if boxes:
            self._scans[job] = self._shuffle(boxes)

    def _shuffle(self, boxes: list[BoxState]) -> list[BoxState]:
        """Boxes of one kind often join together. In random order, every job meets all kinds."""
        if len(boxes) < 2:
            return boxes
        return [boxes[index] for index in self._generator.permutation(len(boxes)).tolist()]
