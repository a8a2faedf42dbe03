"""The outlier verdicts of a gateway with min_sum_size.

The leader sees only a sum's mean norm. So the gateway applies the leader's comparison itself, to
its boxes' true norms and the leader's records of all other boxes.
"""

import contextlib
import logging
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field

from msgspec.structs import replace

from lomara.aggregator.tickets import Ticket
from lomara.core.magnitudes import MagnitudeComparison, merge_magnitude, select_magnitudes
from lomara.core.state import HeldSum, Sum
from lomara.gateway.flush import GatewayFlushRule
from lomara.protocol.clock import ClusterClock
from lomara.protocol.gateways import MAX_HOLD_SECONDS, get_task_key
from lomara.protocol.identifiers import get_history_id
from lomara.protocol.link import BoxMagnitude, OutlierReference, PooledVerdict, Update
from lomara.protocol.values import parse_lease_id

logger = logging.getLogger(__name__)

# Real seconds in which every site of a blocked round reserves the sums that it can send.
BLOCKED_SECONDS = 10.0
_EXPIRING_SECONDS = 0.6 * MAX_HOLD_SECONDS  # Cluster seconds past the deadline of a lease.

# The history ID and the task keys. A lost history's base versions would stay recent for too long.
_JobKey = tuple[int, tuple[str, ...]]


@dataclass
class Verdicts:
    outlier_leases: set[str] = field(default_factory=set)
    doubtful_leases: set[str] = field(default_factory=set)  # Not ordinary, outliers included.
    # Those that wait for further witnesses: the doubtful ones, except a box's repeated outlier.
    provisional_leases: set[str] = field(default_factory=set)
    is_blocked: bool = False  # OutlierReference.is_blocked has lasted for BLOCKED_SECONDS.
    is_expiring: bool = False  # The leader now defers only a sum that cannot complete its round.

    def summarize_members(self, updates: Sequence[Update]) -> PooledVerdict:
        lease_ids = {update.lease for update in updates}
        if lease_ids & self.outlier_leases:
            return "outlier"
        return "one_doubtful" if len(lease_ids & self.doubtful_leases) == 1 else "accepted"


def _describe_update(box_name: str, update: Update, previous: BoxMagnitude | None) -> HeldSum:
    return HeldSum(
        sum=Sum("", 0, 0, 1.0, []),
        weight=update.weight,
        first_entry=0,
        entry_count=1,
        commit_time=0.0,
        box=box_name,
        norm=update.norm,
        sample_count=update.sample_count,
        previous=previous,
        trunk_weight=update.weight,
        members=update.members,
    )


class SiteMagnitudes:
    """The true sizes of one job's updates at one worker: those that it holds, and earlier ones."""

    def __init__(self) -> None:
        self._earlier: dict[str, BoxMagnitude] = {}  # By box.
        self._held: dict[str, tuple[int, Update]] = {}  # With the base version, by lease ID.
        self._judged: dict[str, BoxMagnitude] = {}  # Its box's record after it, by lease ID.

    @property
    def has_held_updates(self) -> bool:
        return bool(self._held)

    def add_update(self, base_version: int, update: Update) -> None:
        self._held[update.lease] = (base_version, update)

    def finish_update(self, lease_id: str) -> None:
        """Call when the update is answered or dropped. Its last verdict is then final."""
        self._held.pop(lease_id, None)
        if magnitude := self._judged.pop(lease_id, None):
            self._earlier[parse_lease_id(lease_id)[0]] = magnitude
            if magnitude.is_outlier:
                logger.warning(
                    "the update of lease %s is an outlier, with norm %.6g and sample_count=%d",
                    lease_id,
                    magnitude.norm,
                    magnitude.sample_count,
                )

    def judge_updates(self, reference: OutlierReference) -> Verdicts:
        """Return the verdicts that a seal would give the held updates now, each in its own sum."""
        oldest_version = reference.terms.oldest_version
        earlier = reference.magnitudes | {
            name: item
            for name, item in self._earlier.items()
            if item.base_version >= oldest_version or name not in reference.magnitudes
        }
        previous, magnitudes = select_magnitudes(earlier, oldest_version), dict(earlier)
        sizes, integer_changes = {}, {}
        for lease_id, (base_version, update) in self._held.items():
            name = parse_lease_id(lease_id)[0]
            own = self._earlier.get(name)
            if own is None and name in earlier:  # The leader's norm is a mean with other boxes.
                own = replace(earlier[name], norm=0.0, max_per_sample_ratio=0.0)
            magnitudes[name] = merge_magnitude(own, base_version, update, oldest_version)
            sizes[lease_id] = _describe_update(name, update, previous.get(name))
            if update.integer_changes is not None:
                integer_changes[name] = update.integer_changes
        comparison = MagnitudeComparison(
            reference.terms,
            select_magnitudes(magnitudes, oldest_version),
            integer_changes,
            is_first_update_expected=reference.lease_count > len(magnitudes),
        )
        verdicts = Verdicts()
        outlier_boxes: set[str] = set()
        for lease_id, size in sorted(sizes.items(), key=lambda pair: -pair[1].norm):
            is_ordinary = comparison.is_ordinary(size)
            is_outlier = not is_ordinary and bool(comparison.compute_excess(size, outlier_boxes))
            if is_outlier:
                outlier_boxes.add(size.box)
                verdicts.outlier_leases.add(lease_id)
                self._judged[lease_id] = replace(magnitudes[size.box], is_outlier=True)
            else:
                self._judged[lease_id] = comparison.accept_update(magnitudes[size.box], size)
            if not is_ordinary:
                verdicts.doubtful_leases.add(lease_id)
                if not (is_outlier and size.box in earlier and earlier[size.box].is_outlier):
                    verdicts.provisional_leases.add(lease_id)
        return verdicts


def _get_task_keys(ticket: Ticket) -> tuple[str, ...]:
    return tuple(map(get_task_key, ticket.tasks, ticket.task_ids))


def _get_job_key(ticket: Ticket) -> _JobKey:
    return get_history_id(parse_lease_id(ticket.lease)[1]), _get_task_keys(ticket)


class UpdateJudge:
    """Judges the updates of all of a worker's jobs. Times are cluster seconds."""

    def __init__(self, rule: GatewayFlushRule, clock: ClusterClock) -> None:
        self._rule = rule
        self._clock = clock
        self._references: dict[str, OutlierReference] = {}  # By task key.
        self._blocked_times: dict[str, float] = {}  # When is_blocked began, by task key.
        self._jobs: dict[_JobKey, SiteMagnitudes] = {}

    def set_references(self, references: dict[str, OutlierReference], now: float) -> None:
        self._references = references
        self._blocked_times = {
            key: self._blocked_times.get(key, now) for key, x in references.items() if x.is_blocked
        }
        self._jobs = {
            (history_id, keys): magnitudes
            for (history_id, keys), magnitudes in self._jobs.items()
            if magnitudes.has_held_updates or not references.keys().isdisjoint(keys)
        }

    @contextlib.contextmanager
    def hold_update(self, ticket: Ticket, update: Update) -> Iterator[None]:
        magnitudes = self._jobs.setdefault(_get_job_key(ticket), SiteMagnitudes())
        magnitudes.add_update(ticket.base_version, update)
        try:
            yield
        finally:
            magnitudes.finish_update(update.lease)

    def judge_updates(self, tickets: Sequence[Ticket], now: float) -> Verdicts | None:
        """`tickets` have one sum_key. Return None if the leader has sent no reference."""
        ticket = min(tickets, key=lambda item: item.deadline)
        if (key := self._find_reference_key(ticket)) is None:
            return None
        reference = self._references[key]
        verdicts = self._jobs[_get_job_key(ticket)].judge_updates(reference)
        if self._rule.is_verdict_due(
            ticket, now, len(tickets), is_witness_expected=reference.is_witness_expected
        ):
            verdicts.provisional_leases.clear()
        blocked_seconds = now - self._blocked_times.get(key, now)
        verdicts.is_blocked = self._clock.to_real_seconds(blocked_seconds) >= BLOCKED_SECONDS
        verdicts.is_expiring = now > ticket.deadline + _EXPIRING_SECONDS
        return verdicts

    def judge_sum(self, ticket: Ticket, updates: Sequence[Update]) -> PooledVerdict | None:
        """`updates` are held updates of the ticket's job."""
        if (key := self._find_reference_key(ticket)) is None:
            return None
        verdicts = self._jobs[_get_job_key(ticket)].judge_updates(self._references[key])
        return verdicts.summarize_members(updates)

    def _find_reference_key(self, ticket: Ticket) -> str | None:
        return next(filter(self._references.__contains__, _get_task_keys(ticket)), None)
