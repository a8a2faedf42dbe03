"""The deadlines of a gateway's sums: as few as the hold time allows, and in time for the round."""

import math
from typing import NamedTuple

import xxhash

from lomara.aggregator.flush import ADD_BYTES_PER_SECOND, FlushRule
from lomara.aggregator.tickets import SumKey, Ticket
from lomara.protocol.clock import ClusterClock
from lomara.protocol.gateways import MAX_HOLD_SECONDS, get_task_key
from lomara.protocol.link import Directory, RoundDeadline
from lomara.protocol.values import BYTES_PER_MEGABIT

# A gateway's send time moves by up to the cluster seconds that a sum from each other one takes at
# this rate, and at most by the interval between two send times. Several large jobs that are due
# together share the centre's links. See journal/sum-bursts.md.
SPREAD_BYTES_PER_SECOND = 33e6
# And by this many real seconds for each gateway and job, since a small sum also costs a request,
# fsynced copies and a commit.
SPREAD_SECONDS_PER_SUM = 0.001
MIN_INTERVAL_FRACTION = 0.25
# Real time. A sum is sent this many times its job's recent delivery time before it is needed.
DELIVERY_MARGIN_FACTOR = 1.5
MIN_DELIVERY_SECONDS = 1.0
INITIAL_BYTES_PER_SECOND = 25e6
_DELIVERY_DECAY = 0.75
# The measured speed of addition covers about this many bytes.
_ADDITION_HISTORY_BYTES = 4e9
# Until its receipt, an update keeps its box from training a later version of the task. Once there
# is one, it waits at most this many times its upload's duration, and its gateway's part of the
# spread, since a version reaches all gateways at once. See journal/gateway-hold.md.
SUPERSEDED_HOLD_FACTOR = 2.0


class _Delivery(NamedTuple):
    real_seconds: float  # The maximum of the job's recent sums.
    task_keys: tuple[str, ...]


def get_send_phase(gateway: str, job: str) -> float:
    """Return a number in [0, 1) that is independent for each gateway and job."""
    return xxhash.xxh3_64_intdigest(f"{gateway} {job}".encode()) / 2**64


def _is_last_round(deadline: RoundDeadline, base_version: int) -> bool:
    return deadline.is_final or base_version <= deadline.min_base_version


def compute_send_time(
    now: float,
    deadline: RoundDeadline,
    base_version: int,
    hold_seconds: float,
    *,
    delivery_seconds: float,
    spread_seconds: float,
    phase: float,
    previous_time: float = -math.inf,
    lease_deadline: float = math.inf,
) -> float:
    """Return when to send an update that arrives at `now`. Times are cluster seconds.

    The send times divide each round evenly, and the last is early enough for the round. An update
    that arrives after it waits for the next round, unless that one would refuse it. The send times
    move with delivery_seconds, so one that is near previous_time counts as used.
    """
    if deadline.due_time <= now or not hold_seconds:
        return now
    period = deadline.round_seconds / math.ceil(deadline.round_seconds / hold_seconds)
    final_time = deadline.due_time - delivery_seconds
    last_time = final_time - phase * min(spread_seconds, period)
    min_time = max(now, previous_time + MIN_INTERVAL_FRACTION * period)
    send_time = last_time + math.ceil((min_time - last_time) / period) * period
    send_time = min(send_time, now + hold_seconds)
    if not _is_last_round(deadline, base_version):
        return send_time
    # After the leases' deadline no further update comes, and the time left is a safety margin.
    final_time = min(final_time, max(lease_deadline, deadline.due_time - period))
    if now <= final_time:
        return min(send_time, final_time)
    # Late updates share a few sums, at shrinking intervals that use up the margin.
    start_time = max(final_time, previous_time)
    return max(now, deadline.due_time - (deadline.due_time - start_time) / DELIVERY_MARGIN_FACTOR)


class GatewayFlushRule(FlushRule):
    """The leader keeps `deadlines` current, because a hold can outlast a round."""

    def __init__(self, gateway: str, clock: ClusterClock, hold_seconds: float) -> None:
        super().__init__(clock, hold_seconds)
        self.deadlines: dict[str, RoundDeadline] = {}
        self._gateway = gateway
        self._deliveries: dict[str, _Delivery] = {}  # By job, while a task of it has a deadline.
        self._add_seconds_per_byte = 1 / ADD_BYTES_PER_SECOND
        self._gateway_count = 1
        self._has_other_workers = False  # At this site.
        self._send_times: dict[SumKey, float] = {}  # Of the latest sums.

    def set_directory(self, directory: Directory) -> None:
        self._gateway_count = len(directory.gateways) + directory.other_gateway_count
        self._has_other_workers = len(directory.gateways) > 1

    def record_send(self, ticket: Ticket, now: float) -> None:
        self._send_times[ticket.sum_key] = now

    def record_addition(self, byte_count: int, real_seconds: float) -> None:
        step = -math.expm1(-byte_count / _ADDITION_HISTORY_BYTES)
        self._add_seconds_per_byte += step * (
            real_seconds / byte_count - self._add_seconds_per_byte
        )

    def forget_expired(self, now: float) -> None:
        super().forget_expired(now)
        # A restore sets cluster time back. So can a frame, slightly, since `now` is an estimate.
        min_time, send_times = now - self._max_hold_seconds, self._send_times.items()
        self._send_times = {key: min(time, now) for key, time in send_times if time > min_time}
        self._deliveries = {
            job: item
            for job, item in self._deliveries.items()
            if not self.deadlines.keys().isdisjoint(item.task_keys)
        }

    def record_delivery(self, ticket: Ticket, real_seconds: float) -> None:
        """real_seconds is from the end of a sum's addition until it is stored."""
        if previous := self._deliveries.get(ticket.job):
            real_seconds = max(real_seconds, _DELIVERY_DECAY * previous.real_seconds)
        task_keys = tuple(map(get_task_key, ticket.tasks, ticket.task_ids))
        self._deliveries[ticket.job] = _Delivery(real_seconds, task_keys)

    def _estimate_delivery_seconds(self, ticket: Ticket, waiting_count: int) -> float:
        """Return real seconds, with a margin."""
        size, delivery = ticket.model.size, self._deliveries.get(ticket.job)
        real_seconds = delivery.real_seconds if delivery else size / INITIAL_BYTES_PER_SECOND
        real_seconds += (waiting_count + 1) * size * self._add_seconds_per_byte
        return max(MIN_DELIVERY_SECONDS, DELIVERY_MARGIN_FACTOR * real_seconds)

    def get_hold_seconds(
        self, ticket: Ticket, now: float, waiting_count: int, start_time: float = math.inf
    ) -> float:
        size, deadlines = ticket.model.size, self._list_deadlines(ticket)
        real_seconds = self._estimate_delivery_seconds(ticket, waiting_count)
        if self.is_last_round(ticket):
            # Such leases tend to end together, so the last sum can be far larger than recent ones.
            real_seconds += self._expected_counts[ticket.sum_key] * size / ADD_BYTES_PER_SECOND
        phase = get_send_phase(self._gateway, ticket.job)
        other_gateway_count = self._gateway_count - 1
        other_sum_count = other_gateway_count * len(self.deadlines)
        overhead_seconds = self._clock.to_cluster_seconds(other_sum_count * SPREAD_SECONDS_PER_SUM)
        spread_seconds = overhead_seconds + other_gateway_count * size / SPREAD_BYTES_PER_SECOND
        send_times = (
            compute_send_time(
                now,
                deadline,
                ticket.base_version,
                self._max_hold_seconds,
                delivery_seconds=self._clock.to_cluster_seconds(real_seconds),
                spread_seconds=spread_seconds,
                phase=phase,
                previous_time=self._send_times.get(ticket.sum_key, -math.inf),
                lease_deadline=ticket.deadline,
            )
            for deadline in deadlines
        )
        seconds = min(send_times, default=now) - now
        if any(ticket.base_version < deadline.latest_version for deadline in deadlines):
            upload_seconds = ticket.upload_bytes / (ticket.uplink_mbps * BYTES_PER_MEGABIT)
            offset_seconds = phase * min(spread_seconds, self._max_hold_seconds)
            return min(seconds, SUPERSEDED_HOLD_FACTOR * upload_seconds + offset_seconds)
        return seconds

    def is_closed(self, ticket: Ticket) -> bool:
        """Whether no further lease can be granted for the ticket's base version."""
        return all(
            deadline.is_cancelled or ticket.base_version < deadline.latest_version
            for deadline in self._list_deadlines(ticket)
        )

    def has_short_rounds(self, ticket: Ticket) -> bool:
        """Whether further versions are due while the lease runs, and will be leased."""
        return any(
            deadline.round_seconds < ticket.lease_seconds and not deadline.is_cancelled
            for deadline in self._list_deadlines(ticket)
        )

    def is_last_round(self, ticket: Ticket) -> bool:
        return any(_is_last_round(x, ticket.base_version) for x in self._list_deadlines(ticket))

    def count_expected_updates(self, key: SumKey) -> int:
        return self._expected_counts[key]

    def is_stranded(self, ticket: Ticket, now: float) -> bool:
        """Whether a round waits for the update, whose partners may be on another worker."""
        is_awaited = any(not deadline.due_time for deadline in self._list_deadlines(ticket))
        return self._has_other_workers and is_awaited and now > ticket.deadline

    def accepts_incomplete_sums(self, ticket: Ticket) -> bool:
        return any(deadline.accepts_incomplete_sums for deadline in self._list_deadlines(ticket))

    def forces_native_updates(self, ticket: Ticket) -> bool:
        return any(deadline.forces_native_updates for deadline in self._list_deadlines(ticket))

    def is_abandoned(self, ticket: Ticket, now: float) -> bool:
        return not self._list_deadlines(ticket) or now > ticket.deadline + MAX_HOLD_SECONDS

    def _list_deadlines(self, ticket: Ticket) -> list[RoundDeadline]:
        """Return those of the open rounds that accept the update. A split can leave several."""
        keys = map(get_task_key, ticket.tasks, ticket.task_ids)
        deadlines = filter(None, map(self.deadlines.get, keys))
        return [item for item in deadlines if ticket.base_version >= item.min_base_version]
