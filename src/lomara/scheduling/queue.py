"""The order in which boxes are offered to the jobs."""

from collections.abc import Iterator

import numpy as np

from lomara.scheduling.fleet import BoxState, Fleet
from lomara.scheduling.jobs import JobState
from lomara.scheduling.placement import Placer

# A job searches the idle boxes again at most this often, unless it has a new version.
MIN_SCAN_SECONDS = 0.5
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

    def iterate(self, placer: Placer, now: float) -> Iterator[BoxState]:
        """A box leaves the queue only when the caller resumes, so the caller may stop early."""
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
                yield from self._continue_scan(job)
        for job in [job for job in self._scans if job.index < 0]:
            del self._scans[job]

    def _start_scan(self, job: JobState, placer: Placer, now: float) -> None:
        groups = placer.suitability.list_groups(job, self._fleet)
        boxes = [box for group in groups for box in group.idle]
        job.needs_scan = False
        job.next_scan_time = now + MIN_SCAN_SECONDS + len(boxes) * SCAN_SECONDS_PER_BOX
        if boxes:
            self._scans[job] = self._shuffle(boxes)

    def _continue_scan(self, job: JobState) -> Iterator[BoxState]:
        boxes, core = self._scans[job], job.job
        while len(boxes) > 1 and (
            boxes[-1].box.name in core.contributors or boxes[-1].box.name in core.leases
        ):
            boxes.pop()
        yield boxes[-1]
        boxes.pop()
        if not boxes:
            del self._scans[job]

    def _shuffle(self, boxes: list[BoxState]) -> list[BoxState]:
        """Boxes of one kind often join together. In random order, every job meets all kinds."""
        if len(boxes) < 2:
            return boxes
        return [boxes[index] for index in self._generator.permutation(len(boxes)).tolist()]
