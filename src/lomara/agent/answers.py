"""A box's uploaded updates, until each has its receipt or its rejection."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Coroutine
from dataclasses import dataclass, field

from lomara.agent.lease import Lease
from lomara.agent.work import BoxHost
from lomara.protocol.box import Grant, Receipt, Rejection
from lomara.protocol.tasks import RESIDUAL_ENCODINGS

_RESOLVE_INTERVAL_SECONDS = 2.0  # Real seconds.

AnswerSource = Callable[[], Awaitable[Receipt | Rejection | None]]
SumConfirmer = Callable[[], Coroutine[None, None, None]]


@dataclass(slots=True)
class _Update:
    close: Callable[[bool], None]  # Work.close
    grant: Grant | None
    lease: Lease | None
    query_worker: AnswerSource | None = None
    confirm_sums: SumConfirmer | None = None
    waiter: asyncio.Task[None] | None = None
    removed: asyncio.Event = field(default_factory=asyncio.Event)


def _is_predecessor(earlier: Grant, grant: Grant) -> bool:
    """Whether `earlier` has an older base version of grant's job, or of one split into it.

    Only a rejected update's base version is leased again.
    """
    has_members = all(member in earlier.members for member in grant.members)
    return has_members and earlier.base_versions < grant.base_versions


class UnansweredUpdates:
    """request_answer sends a Resolve for a lease ID, as soon as the box is connected."""

    def __init__(self, host: BoxHost, request_answer: Callable[[str], Awaitable[None]]) -> None:
        self._host = host
        self._request_answer = request_answer
        self._updates: dict[str, _Update] = {}  # By lease ID.
        self._is_running = False

    def __contains__(self, lease_id: str) -> bool:
        return lease_id in self._updates

    def list_lease_ids(self) -> list[str]:
        return list(self._updates)

    def list_leases(self) -> list[Lease]:
        """Return the leases that may send their updates again."""
        return [update.lease for update in self._updates.values() if update.lease is not None]

    def add_update(
        self,
        lease_id: str,
        close: Callable[[bool], None],
        grant: Grant | None,
        lease: Lease | None = None,
        query_worker: AnswerSource | None = None,
        confirm_sums: SumConfirmer | None = None,
    ) -> None:
        """`lease` is None for an update that an earlier process uploaded.

        query_worker then precedes the Resolve, which would abandon an update that awaits its sum.
        `grant` is None if that process left no readable record of it. confirm_sums runs until the
        answer.
        """
        self._updates[lease_id] = _Update(close, grant, lease, query_worker, confirm_sums)
        if self._is_running:
            self._start_waiter(lease_id, lease)

    def attach_lease(self, lease: Lease) -> None:
        """Let list_leases return the repetition of an earlier process's update."""
        self._updates[lease.grant.lease].lease = lease

    def start_waiters(self) -> None:
        self._is_running = True
        for lease_id in self._updates:
            self._start_waiter(lease_id, None)

    def stop_waiters(self) -> None:
        self._is_running = False
        for update in self._updates.values():
            if update.waiter is not None:
                update.waiter.cancel()

    async def wait_for_answers(self) -> None:
        """Wait until every update has its answer, or the waiters are stopped."""
        while waiters := [
            update.waiter
            for update in self._updates.values()
            if update.waiter is not None and not update.waiter.done()
        ]:
            await asyncio.wait(waiters)

    async def resolve_earlier_updates(self, grant: Grant) -> None:
        """Wait for the answers that decide the residual and the local tensors of `grant`.

        With a residual, a box has one lease of a job at a time, so the cluster has already decided
        them, as it has those of an ended source. Otherwise one may be open, and a Resolve would
        abandon it. An active source's update is not awaited, since a gateway may hold it for long.
        """
        has_residual = grant.train and grant.encoding in RESIDUAL_ENCODINGS
        if not (has_residual or grant.local):
            return
        ended_ids = set(grant.local.ended_source_ids if grant.local else ())
        for lease_id, update in list(self._updates.items()):
            if update.grant is None:
                continue
            is_source_ended = not ended_ids.isdisjoint(update.grant.task_ids)
            if not (is_source_ended or _is_predecessor(update.grant, grant)):
                continue
            while not update.removed.is_set():
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(_RESOLVE_INTERVAL_SECONDS):
                        if has_residual or is_source_ended:
                            await self._request_answer(lease_id)
                        await update.removed.wait()

    def handle_answer(self, answer: Receipt | Rejection) -> None:
        if update := self._remove_update(answer.lease):
            self._host.record_answer(answer)
            update.close(isinstance(answer, Receipt))

    def discard_update(self, lease_id: str) -> None:
        """Stop asking for an answer that the cluster no longer has."""
        if update := self._remove_update(lease_id):
            update.close(False)

    def _remove_update(self, lease_id: str) -> _Update | None:
        update = self._updates.pop(lease_id, None)
        if update is not None:
            update.removed.set()
            if update.lease is not None:
                update.lease.drop_update()
            if update.waiter is not None:
                update.waiter.cancel()
        return update

    def _start_waiter(self, lease_id: str, lease: Lease | None) -> None:
        update = self._updates[lease_id]
        update.waiter = asyncio.create_task(self._wait_for_answer(lease_id, lease))
        if update.confirm_sums is not None:
            confirmation = asyncio.create_task(update.confirm_sums())
            update.waiter.add_done_callback(lambda _: confirmation.cancel())

    async def _wait_for_answer(self, lease_id: str, lease: Lease | None) -> None:
        source = lease.wait_for_answer if lease else self._updates[lease_id].query_worker
        if source is not None and (answer := await source()) is not None:
            self._updates[lease_id].waiter = None
            self.handle_answer(answer)
            return
        # A failover can lose an answer, so the request is repeated until one cancels this task.
        while True:
            await self._request_answer(lease_id)
            await asyncio.sleep(_RESOLVE_INTERVAL_SECONDS)
