"""Finding leases that are past their deadline."""

import heapq
import math

from lomara.core.state import ClusterState, Lease
from lomara.protocol.gateways import MAX_HOLD_SECONDS

# A box ends its own lease at the deadline. These real seconds let its Release arrive first.
RELEASE_GRACE_SECONDS = 3.0
# Real seconds for a complete upload to be committed, and for a revocation to be confirmed.
DECISION_GRACE_SECONDS = 120.0


class ExpiryQueue:
    """Leases in buckets of one cluster second. A finished lease is dropped with its bucket."""

    def __init__(self, state: ClusterState) -> None:
        self._state = state
        self._buckets: dict[int, list[Lease]] = {}
        self._bucket_times: list[int] = []

    def add(self, lease: Lease) -> None:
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
        state = self._state
        grace_seconds = state.clock.to_cluster_seconds(DECISION_GRACE_SECONDS)
        expired = []
        while self._bucket_times and self._bucket_times[0] <= state.time:
            for lease in self._buckets.pop(heapq.heappop(self._bucket_times)):
                if not (lease.holding or lease.decision == "open"):
                    continue
                if lease.extension_seconds and state.time < self._get_expiry_time(lease):
                    self.add(lease)
                else:
                    may_be_held = state.boxes[lease.box].site in state.gateway_sites
                    end_time = lease.deadline + grace_seconds + may_be_held * MAX_HOLD_SECONDS
                    if lease.holding or state.time >= end_time:
                        expired.append(lease.id)
                    self._push(lease, state.time + grace_seconds)
        return expired
