"""Keeping a site's boxes on one base version, when a job's rounds are shorter than its leases.

Each lease starts on the latest version, and a box gets its next one only after its answer. So
boxes that are answered together train the same version, and a box that is answered alone has no
partner for min_sum_size. Times are cluster seconds.
"""

from collections.abc import Sequence

from lomara.aggregator.tickets import Ticket
from lomara.gateway.flush import GatewayFlushRule

# An update waits for other boxes up to this many times its lease's duration, and hold_seconds.
WAIT_FACTOR = 2.0


class PartnerRule:
    def __init__(self, rule: GatewayFlushRule, min_sum_size: int, hold_seconds: float) -> None:
        self._rule = rule
        self._min_sum_size = min_sum_size
        self._hold_seconds = hold_seconds
        self._end_times: dict[str, float] = {}  # Of each held update's wait, by lease ID.
        self._latest_tickets: dict[str, Ticket] = {}  # By job, while its version can be leased.

    def record_lease_start(self, ticket: Ticket) -> bool:
        """Return whether it is the first lease of a version that other boxes should join."""
        if self._min_sum_size == 1 or not (ticket.train and self._rule.has_short_rounds(ticket)):
            return False
        latest = self._latest_tickets.get(ticket.job)
        if self._rule.is_closed(ticket) or (latest and latest.sum_key == ticket.sum_key):
            return False
        self._latest_tickets[ticket.job] = ticket
        return True

    def record_update(self, ticket: Ticket, now: float) -> None:
        if self._min_sum_size > 1 and self._rule.has_short_rounds(ticket):
            seconds = min(self._hold_seconds, WAIT_FACTOR * ticket.lease_seconds)
            self._end_times[ticket.lease] = now + seconds

    def forget_expired(self, now: float) -> None:
        self._end_times = {key: time for key, time in self._end_times.items() if time > now}
        tickets = self._latest_tickets.items()
        self._latest_tickets = {key: x for key, x in tickets if not self._rule.is_closed(x)}

    def count_retained_updates(self, tickets: Sequence[Ticket]) -> int:
        """Return how many of these waiting updates the running leases of their version need."""
        if not (tickets and self._may_wait(tickets)) or self._rule.is_last_round(tickets[0]):
            return 0
        expected_count = self._rule.count_expected_updates(tickets[0].sum_key)
        return expected_count and max(0, self._min_sum_size - expected_count)

    def should_drop(self, tickets: Sequence[Ticket]) -> bool:
        """Whether to reject one job's updates that can enter no sum, which frees their boxes."""
        latest = self._latest_tickets.get(tickets[0].job)
        return (
            len(tickets) >= self._min_sum_size
            or not (self._may_wait(tickets) and self._rule.has_short_rounds(tickets[0]))
            or (latest is not None and not self._rule.is_closed(latest))
        )

    def _may_wait(self, tickets: Sequence[Ticket]) -> bool:
        return bool(self._end_times) and all(x.lease in self._end_times for x in tickets)
