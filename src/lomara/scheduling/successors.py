"""When the successor of a short lease is decided, so that its box need not wait for the leader."""

import heapq
import math
import zlib
from collections.abc import Iterator, Sequence
from itertools import count

from lomara.core.commands import GrantLease
from lomara.core.leases.queued import can_follow
from lomara.core.state import ClusterState, Lease
from lomara.protocol.box import QUEUED_GRANTS_FEATURE
from lomara.scheduling import policy
from lomara.scheduling.dispatch import Dispatcher
from lomara.scheduling.fleet import BoxState, Fleet, HeldLease
from lomara.scheduling.jobs import JobState

# A job, and the leases and the slots that it gains when a queued lease starts.
_Change = tuple[JobState, int, float]


class SuccessorPlanner:
    """A successor is decided early, unless its job would publish a fresher version meanwhile."""

    def __init__(self, state: ClusterState) -> None:
        self._state = state
        self._heap: list[tuple[float, int, BoxState, HeldLease]] = []  # By decision time.
        self._counter = count()
        self._changes: dict[str, list[_Change]] = {}  # By the ID of the queued lease.
        self._urgent_jobs: list[JobState] = []
        late_seconds = state.clock.to_cluster_seconds(policy.LATE_QUEUING_SECONDS)
        self._late_seconds = min(late_seconds, policy.EARLY_QUEUING_SECONDS)

    @property
    def next_time(self) -> float:
        return self._heap[0][0] if self._heap else math.inf

    def add_lease(self, box: BoxState, held: HeldLease) -> None:
        seconds = held.planned_seconds * held.job.duration_factor
        if seconds > policy.MAX_PREDECESSOR_SECONDS or not held.lease.train:
            return
        if QUEUED_GRANTS_FEATURE in box.capacity.features:
            time = held.lease.start_time + seconds - policy.EARLY_QUEUING_SECONDS
            heapq.heappush(self._heap, (time, next(self._counter), box, held))

    def add_limited_leases(self, job: JobState, fleet: Fleet) -> None:
        """Decide again after a publication, which a successor at max_leases needs."""
        if job.job.spec.max_leases and job.lease_seconds <= policy.MAX_PREDECESSOR_SECONDS:
            for box_name, lease_id in job.job.leases.items():
                if (box := fleet.boxes.get(box_name)) and (held := box.leases.get(lease_id)):
                    self.add_lease(box, held)

    def refresh(self, jobs: Sequence[JobState], now: float) -> None:
        """Drop what a follower or a busy leader has left undecided, and list the urgent jobs.

        Those need a free slot at once, and cannot make up for waiting behind a queued lease.
        """
        while self.next_time < now - policy.MAX_PREDECESSOR_SECONDS:
            heapq.heappop(self._heap)
        time = now + policy.EARLY_QUEUING_SECONDS + 1
        self._urgent_jobs = [
            job
            for job in jobs
            if job.is_owed_max_leases or (job.is_synchronous and job.version_time < time)
        ]

    def record_queuing(self, box: BoxState, lease: Lease, job: JobState) -> list[JobState]:
        """Count the lease's slots in place of its predecessor's. Return the changed jobs."""
        changes: list[_Change] = [(job, 1, lease.slot_count)]
        if held := box.leases.get(lease.predecessor_id):
            changes += [(other, -1, -held.lease.slot_count * part) for other, part in held.charges]
        self._changes[lease.id] = changes
        return _apply_changes(changes, 1)

    def record_dequeuing(self, lease: Lease) -> list[JobState]:
        return _apply_changes(self._changes.pop(lease.id, []), -1)

    def iterate_grants(self, dispatcher: Dispatcher, now: float) -> Iterator[GrantLease | None]:
        """Yield None for each decision without a grant, so that the caller can bound its time."""
        while self.next_time <= now:
            _, _, box, held = heapq.heappop(self._heap)
            if _can_precede(box, held):
                yield self._decide(dispatcher, box, held, now)

    def _decide(
        self, dispatcher: Dispatcher, box: BoxState, held: HeldLease, now: float
    ) -> GrantLease | None:
        state, own_job = self._state, held.job
        seconds = held.planned_seconds * own_job.duration_factor - held.get_run_seconds(now)
        end_time = now + max(seconds, 0.0)
        late_time = end_time - self._late_seconds
        is_early = now < late_time - policy.LATE_QUEUING_SECONDS / 2
        if is_early and own_job.version_time < end_time:
            heapq.heappush(self._heap, (late_time, next(self._counter), box, held))
            return None
        can_repeat = can_follow(state, own_job.job, held.lease) and not _must_rotate(held)
        offered = box.group.offered
        must_repeat = any(job.index >= 0 and offered[job.index] for job in self._urgent_jobs)
        if not can_repeat and (must_repeat or box.group.lease_count == 1 == offered.sum()):
            return None
        decision = dispatcher.decide_successor(box, held, can_repeat, end_time, now)
        if decision is None:
            return None
        grant, job = decision
        if (must_repeat and job is not own_job) or not _can_be_queued(state, job, held):
            return None
        if is_early and job.version_time < end_time:
            heapq.heappush(self._heap, (late_time, next(self._counter), box, held))
            return None
        grant.predecessor_id = held.lease.id
        return grant


def _apply_changes(changes: list[_Change], sign: int) -> list[JobState]:
    for job, lease_count, slot_count in changes:
        job.queued_lease_count += sign * lease_count
        job.queued_slot_count += sign * slot_count
    return list(dict.fromkeys(job for job, _, _ in changes))


def _can_precede(box: BoxState, held: HeldLease) -> bool:
    """A suspended lease or an evaluation would take the slot first."""
    return (
        box.leases.get(held.lease.id) is held
        and not (held.lease.successor_id or box.evaluation_jobs or box.is_revoking)
        and all(other.uplink_mbps for other in box.leases.values())
    )


def _must_rotate(held: HeldLease) -> bool:
    """A job at a limit on its leases would otherwise train on the same few boxes forever.

    The first lease of a chain never rotates, since leases shorter than a round end their chains.
    """
    is_chosen = zlib.crc32(held.lease.id.encode()) % (policy.MEAN_CHAIN_LENGTH - 1) == 0
    return is_chosen and bool(held.lease.predecessor_id) and not held.job.is_open


def _can_be_queued(state: ClusterState, job: JobState, predecessor: HeldLease) -> bool:
    """The next seal of a synchronous job, or an early one, would often revoke the lease."""
    is_sealed_soon = job.is_synchronous or job.job.spec.target_updates
    has_server_limit = job.server_lease_count < math.inf
    return not (is_sealed_soon or has_server_limit) and can_follow(
        state, job.job, predecessor.lease
    )
