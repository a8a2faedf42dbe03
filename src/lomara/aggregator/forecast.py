"""Predicting whether another update will arrive in time to share a sum."""

import math
from dataclasses import dataclass

from lomara.aggregator.tickets import SumKey, Ticket
from lomara.protocol.light_leases import is_light_lease
from lomara.protocol.values import BYTES_PER_MEGABIT
from lomara.storage.spool import Slot

# An update waits for others for the minimum, plus the time that its size takes at this rate.
# A worker that receives ten times this rate for a job then makes sums of ten updates.
_WAIT_BYTES_PER_SECOND = 20e6
# A sum of small updates costs the same at any size, so a light lease waits for this
# part of its training time.
_LIGHT_WAIT_FRACTION = 0.1
# Real seconds. The two maximums also hold in cluster seconds.
_MIN_WAIT_SECONDS = 0.4
_MAX_WAIT_SECONDS = 4.0
# While every expected update will arrive within the wait, which steady traffic rules out.
_MAX_BURST_WAIT_SECONDS = 7.0
_TURNAROUND_SECONDS = 0.05  # From the end of a box's training to its upload request.


@dataclass(slots=True)
class _Arrival:
    burst_seconds: float  # The last part of the wait, which serves only the end of a burst.
    earliest_time: float  # Given the lease's training time and uplink slice.
    expiry_time: float = math.inf
    slot: Slot | None = None
    start_time: float = 0.0
    start_bytes: int = 0

    def estimate_time(self, now: float) -> float:
        slot = self.slot
        if slot is None or slot.received_bytes == self.start_bytes:
            return self.earliest_time
        # The kernel holds up to 2 MiB that arrived after the last read, so `now` would be biased.
        elapsed_seconds = slot.progress_time - self.start_time
        seconds_per_byte = elapsed_seconds / (slot.received_bytes - self.start_bytes)
        end_time = slot.progress_time + (slot.size - slot.received_bytes) * seconds_per_byte
        return now + abs(end_time - now)  # An overdue upload is expected to take as long again.


class ArrivalForecast:
    """Times are real and monotonic. A wrong forecast costs time, never an answer."""

    def __init__(self, time_scale: float) -> None:
        self._time_scale = time_scale
        self._arrivals: dict[SumKey, dict[str, _Arrival]] = {}

    def get_max_wait_seconds(self, ticket: Ticket, cluster_time: float) -> float:
        """Return how long the lease's update may wait for others. It can be negative."""
        # The deadline can be the instant at which the update becomes stale.
        margin_seconds = self._get_wait_seconds(ticket, _MAX_WAIT_SECONDS)
        spare_seconds = (ticket.deadline - cluster_time) / self._time_scale - margin_seconds
        return min(spare_seconds, self._get_wait_seconds(ticket, _MAX_BURST_WAIT_SECONDS))

    def record_download(self, ticket: Ticket, now: float, *, is_finished: bool) -> None:
        """Expect the update of a lease whose training and upload are shorter than the wait."""
        train_seconds = ticket.train_seconds / self._time_scale
        seconds = train_seconds + self._get_upload_seconds(ticket, ticket.model.size)
        if ticket.train and seconds < self._get_wait_seconds(ticket, _MAX_WAIT_SECONDS):
            expiry_time = now + train_seconds + _TURNAROUND_SECONDS if is_finished else math.inf
            self._add(ticket, _Arrival(self._get_burst_seconds(ticket), now + seconds, expiry_time))

    def record_upload(self, ticket: Ticket, now: float, slot: Slot) -> None:
        if self._is_light(ticket):
            # A worker has thousands of these, whose estimates would cost more than they gain.
            self._add(ticket, _Arrival(0.0, now))
            return
        earliest_time = now + self._get_upload_seconds(ticket, slot.size - slot.received_bytes)
        burst_seconds = self._get_burst_seconds(ticket)
        self._add(
            ticket, _Arrival(burst_seconds, earliest_time, math.inf, slot, now, slot.received_bytes)
        )

    def remove(self, ticket: Ticket) -> None:
        self._arrivals.get(ticket.sum_key, {}).pop(ticket.lease, None)

    def should_hold(self, ticket: Ticket) -> bool:
        """Return whether should_wait would be true for the lease's whole wait."""
        return self._is_light(ticket) and bool(self._arrivals.get(ticket.sum_key))

    def should_wait(self, key: SumKey, now: float, flush_time: float) -> bool:
        """Return whether one update is expected well before flush_time, or all before it."""
        last_time = -math.inf
        for arrival in self._arrivals.get(key, {}).values():
            if now < arrival.expiry_time:
                arrival_time = max(now, arrival.estimate_time(now))
                if arrival_time < flush_time - arrival.burst_seconds:
                    return True
                last_time = max(last_time, arrival_time)
        return now <= last_time < flush_time

    def remove_expired(self, now: float) -> None:
        self._arrivals = {
            key: {lease: item for lease, item in arrivals.items() if now < item.expiry_time}
            for key, arrivals in self._arrivals.items()
            if arrivals
        }

    def _get_wait_seconds(self, ticket: Ticket, max_seconds: float) -> float:
        seconds = _MIN_WAIT_SECONDS + ticket.model.size / _WAIT_BYTES_PER_SECOND
        if self._is_light(ticket):
            seconds = _LIGHT_WAIT_FRACTION * ticket.train_seconds / self._time_scale
            max_seconds = _MAX_WAIT_SECONDS
        return min(seconds, max_seconds, max_seconds / self._time_scale)

    def _is_light(self, ticket: Ticket) -> bool:
        return is_light_lease(ticket.model.size, ticket.train_seconds / self._time_scale)

    def _get_burst_seconds(self, ticket: Ticket) -> float:
        max_seconds = self._get_wait_seconds(ticket, _MAX_BURST_WAIT_SECONDS)
        return max_seconds - self._get_wait_seconds(ticket, _MAX_WAIT_SECONDS)

    def _add(self, ticket: Ticket, arrival: _Arrival) -> None:
        self._arrivals.setdefault(ticket.sum_key, {})[ticket.lease] = arrival

    def _get_upload_seconds(self, ticket: Ticket, size: int) -> float:
        return size / (ticket.uplink_mbps * BYTES_PER_MEGABIT * self._time_scale)
