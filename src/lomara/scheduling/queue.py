"""The order in which boxes are offered to the jobs.

Boxes of one kind often join together. In random order, every job meets all kinds.
"""

import math
from collections.abc import Iterator
from itertools import chain

import numpy as np

from lomara.scheduling.fleet import BoxGroup, BoxState, Fleet
from lomara.scheduling.jobs import JobState
from lomara.scheduling.placement import Placer, has_free_capacity

# A job searches the idle boxes again at most this often, unless it has a new version.
MIN_SCAN_SECONDS = 1.0
SCAN_SECONDS_PER_BOX = 1e-3
# Copying this many references, or filtering a tenth as many boxes, costs as much as one visit.
_COPIES_PER_VISIT = 500
_CHUNK_SIZE = 50


class Scan:
    """One job's search of the boxes that were idle when it began."""

    def __init__(self, groups: list[BoxGroup], wake_time: float) -> None:
        self._groups = groups
        self._wake_time = wake_time
        self._boxes: list[BoxState] = []
        self._chunk_count = self._next_chunk = 0
        self.candidates: list[BoxState] = []

    @property
    def is_finished(self) -> bool:
        return not self.candidates and self._next_chunk >= self._chunk_count

    @property
    def remaining_count(self) -> int:
        return (self._chunk_count - self._next_chunk) * _CHUNK_SIZE

    def list_boxes(self) -> int:
        self._boxes = list(chain.from_iterable(group.idle for group in self._groups))
        self._chunk_count, self._next_chunk = math.ceil(len(self._boxes) / _CHUNK_SIZE), 0
        return len(self._boxes)

    def filter_chunk(self, job: JobState) -> None:
        """A chunk strides through the list, so it holds boxes of every group."""
        if self._next_chunk % 16 == 1:
            idle_count = sum(len(group.idle) for group in self._groups)
            if 2 * idle_count < self.remaining_count:
                self.list_boxes()  # Other jobs have taken most of the boxes.
        chunk = self._boxes[self._next_chunk :: self._chunk_count or 1]
        self._next_chunk += 1
        contributors = job.job.contributors
        self.candidates = [
            box
            for box in chunk
            if box.wake_time <= self._wake_time
            and box in box.group.idle
            and box.box.name not in contributors
        ]


class BoxQueue:
    """Boxes whose state changed come first, then the idle boxes that a job may use now."""

    def __init__(self, fleet: Fleet) -> None:
        self._fleet = fleet
        self._changed: dict[BoxState, None] = {}
        self._ready: list[BoxState] = []
        self._scans: dict[JobState, Scan] = {}
        self._generator = np.random.default_rng(0)

    def add(self, box: BoxState) -> None:
        self._changed[box] = None

    def discard(self, box: BoxState) -> None:
        """A follower visits no box, so it would take over with every full box in its queue."""
        self._changed.pop(box, None)

    def add_idle_boxes(self) -> None:
        """One visit offers a box to all jobs, whereas each new job would search every idle box."""
        for group in self._fleet.groups:
            self._changed.update(group.idle)
            group.idle.clear()

    def count_backlog(self) -> int:
        """Return about how many boxes await a decision. The jobs' searches overlap."""
        scan_counts = (scan.remaining_count for job, scan in self._scans.items() if job.is_open)
        return len(self._changed) + len(self._ready) + max(scan_counts, default=0)

    def iterate(self, placer: Placer, now: float) -> Iterator[BoxState | None]:
        """Yield None for each unit of other work, so that the caller can bound its time.

        A box leaves the queue only when the caller resumes, so the caller may stop early.
        """
        ready = self._ready
        while ready or self._changed:
            if not ready:
                ready += self._changed
                self._changed.clear()
                self._generator.shuffle(ready)
            yield ready[-1]
            ready.pop()

        for job in placer.jobs:
            if job.needs_scan and job.is_open and now >= job.next_scan_time:
                yield from [None] * (self._start_scan(job, placer, now) // _COPIES_PER_VISIT)
        for job in [job for job in self._scans if job.index < 0]:
            del self._scans[job]
        while jobs := [job for job in self._scans if job.is_open]:
            for job in jobs:
                # It moves to the back, so that a caller that stops early starves no scan.
                scan = self._scans[job] = self._scans.pop(job)
                if scan.candidates:
                    box = scan.candidates[-1]
                    is_useful = has_free_capacity(box) and placer.can_start(box, job, now)
                    yield box if is_useful else None
                    scan.candidates.pop()
                elif scan.is_finished:
                    del self._scans[job]
                else:
                    scan.filter_chunk(job)
                    self._generator.shuffle(scan.candidates)
                    yield None

    def _start_scan(self, job: JobState, placer: Placer, now: float) -> int:
        """Return the number of boxes to search."""
        # A box that waits on purpose has a timer, and needs a visit only for a new version.
        wake_time = math.inf if job.has_new_version else now
        scan = Scan(placer.suitability.list_groups(job, self._fleet), wake_time)
        box_count = scan.list_boxes()
        job.needs_scan = job.has_new_version = False
        job.next_scan_time = now + MIN_SCAN_SECONDS + box_count * SCAN_SECONDS_PER_BOX
        if box_count:
            self._scans[job] = scan
        return box_count
