"""Finding leases that are past their deadline."""

import heapq
import math
from itertools import islice

from lomara.core.state import Box, ClusterState, Lease
from lomara.protocol.gateways import MAX_HOLD_SECONDS

# A box ends its own lease at the deadline. These real seconds let its Release arrive first.
RELEASE_GRACE_SECONDS = 3.0
# Real seconds for a complete upload to be committed, and for a revocation to be confirmed.
DECISION_GRACE_SECONDS = 120.0
# Real seconds. A result can wait at its worker until this long after the leader's last pause of
# deferred reports, and for at most MAX_DEFERRAL_SECONDS past its lease's deadline.
PAUSE_GRACE_SECONDS = 10.0
MAX_DEFERRAL_SECONDS = 1800.0
# A new leader adds the leases of this many boxes in each plan, so that its first grant waits for
# no pass over the fleet.
INDEXED_BOXES_PER_PLAN = 2000


class ExpiryQueue:
    """Leases in buckets of one cluster second. A finished lease is dropped with its bucket."""

    def __init__(self, state: ClusterState) -> None:
        self._state = state
        self._buckets: dict[int, list[Lease]] = {}
        self._bucket_times: list[int] = []
        self._unindexed_boxes: dict[str, Box] = {}  # Their leases are in no bucket yet.
        self._deferral_end_time = self._term_start_time = self._inherited_end_time = -math.inf

    def record_pause(self, real_seconds: float) -> None:
        self._deferral_end_time = self._state.get_time_after(real_seconds + PAUSE_GRACE_SECONDS)

    def _get_deferral_end_time(self, lease: Lease) -> float:
        if lease.train or not lease.running:
            return -math.inf
        end_time = self._deferral_end_time
        if lease.start_time <= self._term_start_time:
            end_time = max(end_time, self._inherited_end_time)
        max_seconds = self._state.clock.to_cluster_seconds(MAX_DEFERRAL_SECONDS)
        return min(end_time, lease.deadline + max_seconds)

    def start_term(self) -> None:
        """A pause of the previous leader is not logged, and ends with this one's first frame."""
        self._unindexed_boxes = self._state.boxes.copy()
        self._term_start_time = self._state.time
        self._inherited_end_time = self._state.get_time_after(PAUSE_GRACE_SECONDS)

    def _index_next_boxes(self) -> None:
        for name in list(islice(self._unindexed_boxes, INDEXED_BOXES_PER_PLAN)):
            for lease in self._unindexed_boxes.pop(name).leases.values():
                self.add(lease)

    def add(self, lease: Lease) -> None:
        if lease.box in self._unindexed_boxes:
            return
        self._push(lease, self._get_expiry_time(lease))

    def _get_expiry_time(self, lease: Lease) -> float:
        return lease.deadline + self._state.clock.to_cluster_seconds(RELEASE_GRACE_SECONDS)

    def _push(self, lease: Lease, time: float) -> None:
        bucket_time = math.ceil(time)
        if bucket_time not in self._buckets:
            self._buckets[bucket_time] = []
            heapq.heappush(self._bucket_times, bucket_time)
        self._buckets[bucket_time].append(lease)

    def take_expired(self) -> list[str]:
        if self._unindexed_boxes:
            self._index_next_boxes()
        state = self._state
        grace_seconds = state.clock.to_cluster_seconds(DECISION_GRACE_SECONDS)
        expired = []
        while self._bucket_times and self._bucket_times[0] <= state.time:
            for lease in self._buckets.pop(heapq.heappop(self._bucket_times)):
                if not (lease.holding or lease.decision == "open"):
                    continue
                if lease.extension_seconds and state.time < self._get_expiry_time(lease):
                    self.add(lease)
                elif state.time < (deferral_end_time := self._get_deferral_end_time(lease)):
                    self._push(lease, deferral_end_time)
                else:
                    may_be_held = state.boxes[lease.box].site in state.gateway_sites
                    end_time = lease.deadline + grace_seconds + may_be_held * MAX_HOLD_SECONDS
                    if lease.holding or state.time >= end_time:
                        expired.append(lease.id)
                    self._push(lease, state.time + grace_seconds)
        return expired
