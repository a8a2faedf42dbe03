"""The agreement of a gateway's worker with its boxes on the members of a sum, before it leaves.

A box records a proposed sum durably and then confirms it, and confirms no conflicting one for that
base version. Only the process that made a proposal withdraws it, and only if nothing was sent.
"""

import asyncio
import contextlib
import secrets
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass, field

from msgspec.structs import replace

from lomara.protocol.errors import LomaraError
from lomara.protocol.sum_members import SumMembers
from lomara.protocol.values import parse_lease_id
from lomara.transport.messages import SumProposal

# Real seconds.
POLL_SECONDS = 2.0  # A request ends after this time, so that the next one shows a live box.
ABSENCE_SECONDS = 6.0  # Without a request for this long, the box's update enters no new sum.
MIN_CONFIRMATION_SECONDS = 3.0  # Doubled for a box that has missed it.
MAX_CONFIRMATION_SECONDS = 24.0


@dataclass(slots=True)
class _Member:
    confirms_sum: bool  # False for an agent of an earlier release, or another box client.
    request_time: float
    declared: list[SumMembers] | None = None  # By the box's last request.
    recorded: list[SumMembers] = field(default_factory=list)  # In the gateway's own ledger.
    proposal: SumMembers | None = None
    withdrawn_ids: set[str] = field(default_factory=set)
    timeout_seconds: float = MIN_CONFIRMATION_SECONDS
    changed: asyncio.Event = field(default_factory=asyncio.Event)

    def list_declared_sums(self) -> list[SumMembers]:
        return [x for x in self.declared or () if x.proposal_id not in self.withdrawn_ids]

    def has_declared(self) -> bool:
        return self.declared is not None or not self.confirms_sum

    def has_refused(self) -> bool:
        proposal = self.proposal
        return proposal is not None and any(map(proposal.conflicts_with, self.list_declared_sums()))

    def has_answered(self) -> bool:
        proposal = self.proposal
        if proposal is None or not self.confirms_sum:
            return True
        return self.has_refused() or any(x.covers(proposal) for x in self.list_declared_sums())

    def find_reply(self) -> SumProposal | None:
        for item in self.declared or ():
            if item.proposal_id in self.withdrawn_ids:
                return SumProposal(withdrawn_id=item.proposal_id)
        return None if self.has_answered() else SumProposal(self.proposal)

    def notify_change(self) -> None:
        self.changed.set()
        self.changed = asyncio.Event()


class SumConfirmations:
    """Its keys are the lease IDs of the held updates."""

    def __init__(self) -> None:
        self._members: dict[str, _Member] = {}

    @contextlib.contextmanager
    def track_update(self, lease_id: str, confirms_sum: bool) -> Iterator[None]:
        self._members[lease_id] = _Member(confirms_sum, time.monotonic())
        try:
            yield
        finally:
            del self._members[lease_id]

    def record_request(self, lease_id: str, sums: list[SumMembers]) -> None:
        if (member := self._members.get(lease_id)) is None:
            raise LomaraError("not_found", f"no update of {lease_id} waits for a sum here")
        member.declared, member.request_time = sums, time.monotonic()
        member.notify_change()

    async def wait_for_reply(self, lease_id: str) -> SumProposal:
        """Call after record_request."""
        member = self._members[lease_id]
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(POLL_SECONDS):
                while member.find_reply() is None:
                    await member.changed.wait()
        return member.find_reply() or SumProposal()

    def get_silent_seconds(self, lease_id: str) -> float:
        """Return the real time since the box's last request, or 0 if no sum needs its answer."""
        member = self._members.get(lease_id)
        if member is None or not member.confirms_sum or member.proposal is not None:
            return 0.0
        return time.monotonic() - member.request_time

    def is_absent(self, lease_id: str) -> bool:
        return self.get_silent_seconds(lease_id) >= ABSENCE_SECONDS

    def skip_confirmation(self, lease_ids: Iterable[str]) -> None:
        """Their boxes have confirmed their sum to an earlier attempt, or an earlier process."""
        for lease_id in lease_ids:
            self._members[lease_id].confirms_sum = False

    def set_recorded_sums(self, lease_ids: Iterable[str], sums: Sequence[SumMembers]) -> None:
        for lease_id in lease_ids:
            box = parse_lease_id(lease_id)[0]
            self._members[lease_id].recorded = [item for item in sums if box in item.boxes]

    def list_earlier_sums(self, lease_ids: Iterable[str]) -> list[SumMembers]:
        """Return the sums with these leases' boxes that may have left, for their base version."""
        members = filter(None, map(self._members.get, lease_ids))
        return [item for x in members for item in (*x.list_declared_sums(), *x.recorded)]

    def can_reserve_again(self, lease_ids: Iterable[str]) -> bool:
        """Whether the leader has a withdrawn reservation, and no member needs it to be final."""
        members = list(filter(None, map(self._members.get, lease_ids)))
        is_protected = all(x.confirms_sum or x.withdrawn_ids for x in members)
        return is_protected and any(x.withdrawn_ids for x in members)

    async def wait_for_declarations(self, lease_ids: Sequence[str]) -> bool:
        """Return whether every box has told its earlier sums. One that has not is absent."""
        members = [self._members[lease_id] for lease_id in lease_ids]
        if any(map(self.is_absent, lease_ids)):
            return False
        request_times = [x.request_time for x in members if not x.has_declared()]
        seconds = max(request_times, default=0.0) + ABSENCE_SECONDS - time.monotonic()
        return await _wait_for_members(members, _Member.has_declared, seconds)

    async def propose_sum(self, lease_ids: Iterable[str], sum_members: SumMembers) -> bool:
        """Return whether every box has confirmed it. Otherwise, call withdraw_proposal."""
        members = [self._members[lease_id] for lease_id in lease_ids]
        proposal = replace(sum_members, proposal_id=secrets.token_hex(16))
        for member in members:
            member.proposal = proposal
            member.notify_change()
        seconds = max(member.timeout_seconds for member in members)
        is_answered = await _wait_for_members(members, _Member.has_answered, seconds)
        return is_answered and not any(member.has_refused() for member in members)

    def withdraw_proposal(self, lease_ids: Iterable[str]) -> None:
        """No byte of the proposed sum has left, so its boxes may confirm another."""
        for member in (self._members[lease_id] for lease_id in lease_ids):
            if member.proposal is not None:
                member.withdrawn_ids.add(member.proposal.proposal_id)
                member.proposal = None
                member.notify_change()


async def _wait_for_members(
    members: Sequence[_Member], is_ready: Callable[[_Member], bool], timeout_seconds: float
) -> bool:
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(timeout_seconds):
            for member in members:
                while not is_ready(member):
                    await member.changed.wait()
    late_members = [member for member in members if not is_ready(member)]
    for member in late_members:
        member.request_time = min(member.request_time, time.monotonic() - ABSENCE_SECONDS)
        member.timeout_seconds = min(2 * member.timeout_seconds, MAX_CONFIRMATION_SECONDS)
    return not late_members
