"""When a worker stops waiting for more updates, and stores their sum."""

import math
from collections import Counter

from lomara.aggregator.tickets import SumKey, Ticket
from lomara.protocol.clock import ClusterClock
from lomara.protocol.identifiers import FIRST_HISTORY_ID, get_history_id
from lomara.protocol.link import HOLD_FRACTION
from lomara.protocol.values import BYTES_PER_MEGABIT, parse_lease_id

NODE_HOLD_SECONDS = 15.0  # Cluster seconds.
# An update up to this size costs less than its sum's files and copy, and takes little spool.
MAX_SMALL_UPDATE_BYTES = 10**6
SMALL_UPDATE_HOLD_SECONDS = 60.0  # Cluster seconds.
_SMALL_UPDATE_HOLD_FRACTION = 2 / 3  # Of the time until its round's end or its deadline.
# Cluster seconds that an extended hold leaves before the deadline. A box detects a silent worker
# within 18 s, queries it for 5 s, and waits 3 s before it repeats the update.
_REPETITION_SECONDS = 30.0
# Real time. A generous estimate of how long a sum takes to add up, and then to store and commit.
ADD_BYTES_PER_SECOND = 1e9
_STORE_BYTES_PER_SECOND = 40e6
_COMMIT_SECONDS = 0.4
# Every update may wait for its size at this rate: a quarter of its upload at 20 Mbps.
_MIN_HOLD_BYTES_PER_SECOND = 10e6
# Real seconds past its lease's deadline for which an update that cannot be stored is kept.
_STORE_GRACE_SECONDS = 60.0


class FlushRule:
    """A batch is stored when it is full or when its deadline has come.

    It is full when this worker expects no further update for it. Its deadline is the earliest of
    its updates'. An update waits for HOLD_FRACTION of its lease's duration, which adds that
    fraction to the spool in use, and for max_hold_seconds at most. It stops waiting in time for
    its round. A small update may wait for as long as its lease has run, within the round of its
    grant. Times are cluster seconds. See journal/update-cost.md and journal/worker-cost.md.
    """

    def __init__(
        self,
        clock: ClusterClock,
        max_hold_seconds: float = NODE_HOLD_SECONDS,
    ) -> None:
        self._clock = clock
        self._max_hold_seconds = max_hold_seconds
        self.is_draining = False  # A drain waits for the answers, so no hold is extended.
        # With the deadline and the time of the first transfer, by lease ID.
        self._expected: dict[str, tuple[SumKey, float, float]] = {}
        self._expected_counts: Counter[SumKey] = Counter()
        self._box_leases: dict[tuple[SumKey, str], str] = {}  # The expected lease of each box.
        self._due_times: dict[str, float] = {}  # The latest that a ticket has named, by job.
        # Of all tickets so far. After a restore by 0.5.0, the boxes of one cell can have several.
        self._restored_history_ids: set[int] = set()

    def expect_update(self, ticket: Ticket, now: float = math.inf) -> None:
        """Call when a transfer of the lease starts."""
        box, sequence = parse_lease_id(ticket.lease)
        history_id = get_history_id(sequence)
        if history_id != FIRST_HISTORY_ID and history_id not in self._restored_history_ids:
            self._restored_history_ids.add(history_id)
            self.forget_expired(math.inf)  # A restore ends every lease, and sets the time back.
        if ticket.due_time > self._due_times.get(ticket.job, 0.0):
            self._due_times[ticket.job] = ticket.due_time
        if ticket.train and ticket.lease not in self._expected:
            key = ticket.sum_key
            # A box has one lease of a job at a time, so its earlier one has ended.
            if earlier_lease_id := self._box_leases.get((key, box)):
                self.forget_update(earlier_lease_id)
            self._box_leases[key, box] = ticket.lease
            self._expected[ticket.lease] = (key, ticket.deadline, now)
            self._expected_counts[key] += 1

    def get_start_time(self, lease_id: str) -> float:
        """Return the time of the lease's first transfer, or infinity unless it is expected."""
        return self._expected[lease_id][2] if lease_id in self._expected else math.inf

    def forget_update(self, lease_id: str) -> SumKey | None:
        """The update has arrived or never will. Return its key, if it was expected."""
        if lease_id not in self._expected:
            return None
        key = self._expected.pop(lease_id)[0]
        del self._box_leases[key, parse_lease_id(lease_id)[0]]
        self._expected_counts[key] -= 1
        if not self._expected_counts[key]:
            del self._expected_counts[key]
        return key

    def forget_expired(self, now: float) -> None:
        for lease_id in [name for name, item in self._expected.items() if item[1] < now]:
            self.forget_update(lease_id)
        self._due_times = {job: time for job, time in self._due_times.items() if time > now}

    def is_full(self, key: SumKey) -> bool:
        return key not in self._expected_counts

    def is_abandoned(self, ticket: Ticket, now: float) -> bool:
        """Whether to stop trying to store the lease's update."""
        return now > ticket.expiry_time + self._clock.to_cluster_seconds(_STORE_GRACE_SECONDS)

    def get_hold_seconds(
        self, ticket: Ticket, now: float, waiting_count: int, start_time: float = math.inf
    ) -> float:
        """Return how long the lease's update may wait with waiting_count others, or less than 0.

        start_time is the result of get_start_time.
        """
        size = ticket.model.size
        store_seconds = self._clock.to_cluster_seconds(
            _COMMIT_SECONDS + size / _STORE_BYTES_PER_SECOND
        )
        add_seconds = self._clock.to_cluster_seconds(waiting_count * size / ADD_BYTES_PER_SECOND)
        end_time = now + store_seconds
        # A round without a due time ahead may be waiting for this update.
        hold_seconds = self._clock.to_cluster_seconds(
            _COMMIT_SECONDS + size / _MIN_HOLD_BYTES_PER_SECOND
        )
        if (spare_seconds := self._due_times.get(ticket.job, 0.0) - end_time) > 0:
            lease_seconds = ticket.train_seconds + size / (ticket.uplink_mbps * BYTES_PER_MEGABIT)
            hold_seconds = max(hold_seconds, HOLD_FRACTION * lease_seconds)
            hold_seconds = min(hold_seconds, spare_seconds - add_seconds)
        # The lease's deadline can be the instant at which the update becomes stale.
        hold_seconds = min(hold_seconds, self._max_hold_seconds, ticket.deadline - end_time)
        if start_time > now or self.is_draining or ticket.upload_bytes > MAX_SMALL_UPDATE_BYTES:
            return hold_seconds
        # After its own round, an update without a receipt keeps its box from the next version.
        spare_seconds = min(ticket.due_time, ticket.deadline) - end_time - add_seconds
        last_time = ticket.deadline - _REPETITION_SECONDS
        max_seconds = min(SMALL_UPDATE_HOLD_SECONDS, now - start_time, last_time - end_time)
        extended_seconds = min(max_seconds, _SMALL_UPDATE_HOLD_FRACTION * spare_seconds)
        return max(hold_seconds, extended_seconds) if spare_seconds > 0 else hold_seconds
