"""The order in which boxes are decided. It is random, since like boxes often join together."""

import math
from collections import deque
from collections.abc import Callable, Collection, Iterator, Sequence
from operator import attrgetter

import numpy as np

from lomara.core.leases.resources import has_free_resources
from lomara.scheduling import policy
from lomara.scheduling.fleet import BoxState, Fleet
from lomara.scheduling.jobs import JobState
from lomara.scheduling.lag import FLOOR_PRIORITY
from lomara.scheduling.last_starts import is_last_start
from lomara.scheduling.speeds import estimate_train_seconds
from lomara.scheduling.whole_rounds import choose_last_box

# One step of a search examines this many boxes.
_STEP_BOX_COUNT = 200
# Short rounds make the sweep faster, up to this many boxes a second.
_MAX_SWEEP_RATE = 15_000
# It tests this many boxes a second for jobs that do not starve.
_MAX_ROUTINE_RATE = 2_000
# A decision costs far more than the sweep's test, so this many that change nothing delay it by 1 s.
_MAX_EMPTY_VISIT_RATE = 300
# The sweep looks for further jobs that lag this often.
_CONTENDER_SECONDS = 0.25

JobLister = Callable[[], Collection[JobState]]


class BoxQueue:
    """First the boxes that changed, then idle ones that a job may use now, then the sweep."""

    def __init__(self, fleet: Fleet, now: float) -> None:
        self._fleet = fleet
        self.urgent: dict[BoxState, None] = {}  # These precede the changed ones.
        self.changed: dict[BoxState, None] = {}
        self.last_start_jobs: Sequence[JobState] = ()
        self._had_no_decision = False  # The caller decided nothing for the last box.
        self._batch_size = 1  # The most idle boxes that one step of a search makes ready.
        self._ready: list[BoxState] = []
        self._idle: deque[BoxState] = deque()
        self._sweep: list[BoxState] = []  # The rest of the present pass over all boxes.
        self._sweep_time = now  # Up to which it has advanced.
        self._sweep_seconds = policy.SWEEP_SECONDS
        self._contenders: Sequence[JobState] = ()
        self._contender_source, self._contender_time = fleet.jobs, now
        self._generator = np.random.default_rng(0)

    def record_visit(self, box: BoxState, has_no_decision: bool, now: float) -> None:
        self._had_no_decision, box.retry_time = (
            has_no_decision,
            now + policy.HORIZON_SECONDS * has_no_decision,
        )
        if box.box.free_slot_count and not box.is_idle:
            box.is_idle = True
            self._idle.append(box)
        if box.box.free_slot_count and not has_no_decision and box.wake_time < math.inf:
            box.wake_time = -math.inf  # A suspension left a slot free.

    def list_idle_boxes(self) -> list[BoxState]:
        """Return the boxes with a free slot, and some that had one."""
        return [*self._idle, *(box for box in self.changed if not box.is_idle)]

    def add_last_box(self, job: JobState, now: float) -> None:
        """Decide first the box on which a slot's last lease best fills a round of whole leases."""
        is_last = now + 1.5 * job.lease_seconds * job.duration_factor > job.planned_end_time
        if is_last and job.is_open and job.index >= 0:
            boxes = [box for box in self.list_idle_boxes() if box not in self.urgent]
            boxes = [box for box in boxes if box.is_online and box.box.free_slot_count]
            if box := choose_last_box(job, boxes, now):
                self.urgent[box] = None

    def iterate(self, list_jobs: JobLister, now: float) -> Iterator[BoxState | None]:
        """Yield None for each step of a search, so that the caller can bound its time.

        A box leaves the queue only when the caller resumes, so the caller may stop early.
        list_jobs() includes the paused jobs, which the fleet omits though they may hold leases.
        """
        ready, is_sweeping = self._ready, False
        while True:
            while ready:
                yield ready[-1]
                ready.pop()
                self._sweep_time += (is_sweeping and self._had_no_decision) / _MAX_EMPTY_VISIT_RATE
            is_sweeping = False
            if self.urgent:
                ready += self.urgent
                self.urgent.clear()
            elif self.changed:
                ready += self.changed
                self.changed.clear()
                self._generator.shuffle(ready)
            elif not (
                self._search_idle_boxes() or (is_sweeping := self._advance_sweep(list_jobs, now))
            ):
                return
            elif not ready:
                yield None

    def _search_idle_boxes(self) -> bool:
        """A job examines each idle box once after it opens or publishes."""
        jobs = [job for job in self._fleet.jobs if job.search_count and job.is_open]
        idle, count, idle_count = self._idle, 0, len(self._idle)
        # Batches grow while the jobs use the boxes, which spreads the cost of listing the jobs.
        self._batch_size = 1 + (not self._had_no_decision) * min(self._batch_size, _STEP_BOX_COUNT)
        limit = min(idle_count, _STEP_BOX_COUNT) if jobs else 0
        while count < limit and len(self._ready) < self._batch_size:
            box, count = idle.popleft(), count + 1
            box.is_idle = box.is_online and box.box.free_slot_count > 0
            if box.is_idle:
                idle.append(box)
                free = box.box.free_compute_units + 1e-9
                if any(
                    job.compute_units <= free
                    and box.is_available(job)
                    and has_free_resources(box.box, job.resources)
                    for job in jobs
                ):
                    self._ready.append(box)
        for job in jobs:
            left_count = min(job.search_count, idle_count) if job.search_count > 0 else idle_count
            job.search_count = max(0, left_count - count)
        return bool(jobs)

    def _advance_sweep(self, list_jobs: JobLister, now: float) -> bool:
        """Find the boxes that are overdue, or where a lagging job may displace a lease."""
        boxes, sweep, seconds = self._fleet.indexed_boxes, self._sweep, self._sweep_seconds
        # The fraction of a pass must reach exactly 1, or a fleet of one box is never swept.
        count = min(int(min((now - self._sweep_time) / seconds, 1.0) * len(boxes)), _STEP_BOX_COUNT)
        self._sweep_time = max(self._sweep_time, now - seconds)
        if count <= 0:
            return False
        self._sweep_time += count * seconds / len(boxes)
        if not sweep:
            # The order is the same in each pass, so that no box waits for longer than one.
            sweep += [boxes[i] for i in np.random.default_rng(0).permutation(len(boxes)).tolist()]
            seconds = policy.SWEEP_SECONDS
            for job in self._fleet.jobs:
                job.search_count = job.search_count or -1  # Estimates and delays expire.
                seconds = min(seconds, job.job.spec.round_seconds / policy.SWEEP_SECONDS)
            self._sweep_seconds = max(seconds, len(boxes) / _MAX_SWEEP_RATE)
        if now >= self._contender_time or self._contender_source is not self._fleet.jobs:
            self._contender_time, self._contender_source = (
                now + _CONTENDER_SECONDS,
                self._fleet.jobs,
            )
            self._contenders = _list_contenders(list_jobs(), now)
        jobs = [job for job in self._contenders if job.projected_lag > policy.LAG_SCALE_SECONDS]
        jobs.sort(key=attrgetter("priority"), reverse=True)
        # A large fleet frees slots so often that only a starving job needs every box examined.
        is_urgent = any(now >= job.starvation_time for job in jobs)
        fraction = _MAX_ROUTINE_RATE * self._sweep_seconds / len(boxes)
        last_start_jobs = self.last_start_jobs
        if fraction < 1 and self._generator.random() > fraction:
            jobs, last_start_jobs = jobs if is_urgent else [], ()
        for box in sweep[-count:]:
            if self._fleet.boxes.get(box.box.name) is not box:  # Removed since the pass began.
                continue
            is_due = box.wake_time <= now or (jobs and _may_displace(box, jobs, now))
            if box.evaluation_jobs and (box.box.free_slot_count or box.retry_time <= now):
                is_due = True
            if is_due or (
                last_start_jobs and any(is_last_start(box, job, now) for job in last_start_jobs)
            ):
                self._ready.append(box)
        del sweep[-count:]
        return True


def _list_contenders(jobs: Collection[JobState], now: float) -> list[JobState]:
    """If every job is under its floor, as behind a saturated leader, few can displace another."""
    least = min((job.priority for job in jobs if job.lease_count), default=math.inf)
    least *= 1.0 if least <= FLOOR_PRIORITY else policy.RUNNING_FACTOR / 2
    return [job for job in jobs if job.priority > least and _is_contending(job, now)]


def _is_contending(job: JobState, now: float) -> bool:
    """Free slots serve a job that lags little. Few boxes are twice as fast as the median."""
    if job.index < 0 or job.projected_lag <= policy.LAG_SCALE_SECONDS:
        return False
    seconds = job.train_seconds * job.job.spec.min_work_fraction / 2
    can_start = job.is_open and (now + seconds < job.finish_time or job.is_round_late(now))
    can_resume = job.lease_count * job.supply.slots_per_lease > job.ledger.slot_count + 0.5
    return can_start or can_resume


def _may_displace(box: BoxState, jobs: Sequence[JobState], now: float) -> bool:
    """`jobs` are sorted by falling priority."""
    least, has_suspended_lease = math.inf, False
    for held in box.leases.values():
        if not held.uplink_mbps:
            has_suspended_lease = True
        elif held.job.priority < least:
            least = held.job.priority
    factor = policy.RUNNING_FACTOR / (box.box.free_slot_count + 1)
    starving_limit = least if least <= FLOOR_PRIORITY else least * factor
    limit = math.inf if now < box.retry_time else least * factor
    is_offered = box.group.offered.item  # The jobs that lag most tend to be offered by few boxes.
    for job in jobs:
        if job.priority <= (starving_limit if now >= job.starvation_time else limit):
            if job.projected_lag <= policy.FLOOR_LAG_SECONDS or job.priority <= starving_limit:
                return False
        elif job.is_open and is_offered(job.index) and box.is_available(job):
            seconds = estimate_train_seconds(box, job) * job.job.spec.min_work_fraction
            if now + seconds < job.finish_time or job.is_round_late(now):
                return True
        elif has_suspended_lease:
            own = box.leases.get(job.job.leases.get(box.box.name, ""))
            if own and not own.uplink_mbps:
                return True
    return False
