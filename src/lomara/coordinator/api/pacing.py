"""Divides large reads and transfers into steps, between which the event loop serves the log."""

import asyncio
import contextlib
import time
from collections.abc import AsyncIterator, Callable, Iterable
from weakref import WeakValueDictionary

from lomara.coordinator.replication.admission import (
    MAX_READ_WAIT_SECONDS,
    Flow,
    Priority,
    create_read_timeout_error,
)
from lomara.coordinator.replication.driver import Driver
from lomara.protocol.errors import LomaraError
from lomara.security.identity import Identity

STEP_SECONDS = 0.01  # Real seconds.
# Of one flow on one coordinator. Each needs a connection to the leader, and the leader's time even
# if it is refused there.
MAX_CONCURRENT_READ_COUNT = 32
# Likewise on a follower. Thousands would keep the leader in TLS handshakes until each attempt timed
# out, which closes its connection, so that the retry needs another handshake.
MAX_FORWARDED_ACTION_COUNT = 64
MAX_ACTION_WAIT_SECONDS = 3.0  # Real seconds. An agent waits 5 s for its answer.
_SHARED_ROLES = ("member", "site_admin", "box", "gateway")  # Their scope is a tenant or a site.


def create_flow(priority: Priority, identity: Identity | None) -> Flow:
    """A tenant's members share one flow, and so do a site's boxes."""
    if identity is None:
        return Flow(priority, "callers without an identity")
    owner = identity.scope if identity.role in _SHARED_ROLES else identity.name
    return Flow(priority, f"{identity.role} {owner!r}")


@contextlib.asynccontextmanager
async def _hold_lock(
    lock: asyncio.Lock | asyncio.Semaphore, seconds: float, create_error: Callable[[], LomaraError]
) -> AsyncIterator[None]:
    """Hold `lock`, or raise create_error() after waiting for `seconds`."""
    try:
        async with asyncio.timeout(seconds):
            await lock.acquire()
    except TimeoutError:
        raise create_error() from None
    try:
        yield
    finally:
        lock.release()


def _admit_read(
    lock: asyncio.Lock | asyncio.Semaphore, flow: Flow
) -> contextlib.AbstractAsyncContextManager[None]:
    return _hold_lock(lock, MAX_READ_WAIT_SECONDS, lambda: create_read_timeout_error(flow))


def _create_action_timeout_error(flow: Flow) -> LomaraError:
    return LomaraError(
        "overloaded",
        f"the request waited over {MAX_ACTION_WAIT_SECONDS:g} s behind other actions of "
        f"{flow.name}; retry later, or send fewer at once",
    )


class ActionLimiter:
    """Keeps a flow's surplus actions at the follower that received them."""

    def __init__(self) -> None:
        self._semaphores: WeakValueDictionary[Flow, asyncio.Semaphore] = WeakValueDictionary()

    def admit_action(
        self, identity: Identity | None
    ) -> contextlib.AbstractAsyncContextManager[None]:
        """Boxes of all sites share one limit, because a whole fleet's renewals come together."""
        flow = create_flow(Priority.COMMANDS, identity)
        if identity is not None and identity.role == "box":
            flow = Flow(Priority.COMMANDS, "boxes")
        lock = self._semaphores.setdefault(flow, asyncio.Semaphore(MAX_FORWARDED_ACTION_COUNT))
        return _hold_lock(lock, MAX_ACTION_WAIT_SECONDS, lambda: _create_action_timeout_error(flow))


class ReadLimiter:
    """Keeps a flow's surplus reads at the coordinator that received them."""

    def __init__(self) -> None:
        self._semaphores: WeakValueDictionary[Flow, asyncio.Semaphore] = WeakValueDictionary()

    def admit_read(self, flow: Flow) -> contextlib.AbstractAsyncContextManager[None]:
        semaphore = self._semaphores.setdefault(flow, asyncio.Semaphore(MAX_CONCURRENT_READ_COUNT))
        return _admit_read(semaphore, flow)


class LoopPacer:
    """Runs at most one step in an iteration of the event loop. The flows take turns."""

    def __init__(self, driver: Driver) -> None:
        self._driver = driver
        self._lock = asyncio.Lock()
        self._flow_locks: WeakValueDictionary[Flow, asyncio.Lock] = WeakValueDictionary()

    async def wait_for_step(self, flow: Flow) -> None:
        """Call before each step of a transfer."""
        async with self._flow_locks.setdefault(flow, asyncio.Lock()):
            await self.wait_for_turn(flow)

    async def run_steps(self, flow: Flow, items: Iterable[object]) -> None:
        """Exhaust `items`. The first step starts at once, unless the flow has a read in progress.

        A flow continues one read at a time, which bounds the memory of partial answers.
        """
        iterator = iter(items)
        lock = self._flow_locks.setdefault(flow, asyncio.Lock())
        # A step of 0 seconds has one item, so a read without items never waits.
        if self._run_step(iterator, 0.0 if lock.locked() else STEP_SECONDS):
            return
        async with _admit_read(lock, flow):
            await self.wait_for_turn(flow)
            while not self._run_step(iterator, STEP_SECONDS):
                await self.wait_for_turn(flow)

    async def wait_for_turn(self, flow: Flow, *, is_started: bool = True) -> None:
        """On the leader, this is as Term.wait_for_capacity."""
        async with self._lock:
            await asyncio.sleep(0)
        if self._driver.is_leader:
            await self._driver.get_term().wait_for_capacity(flow, is_started=is_started)

    def _run_step(self, items: Iterable[object], seconds: float) -> bool:
        """Advance the iterator for `seconds`, and return whether it is exhausted."""
        driver, end_time = self._driver, time.perf_counter() + seconds
        with driver.get_term().measure_read() if driver.is_leader else contextlib.nullcontext():
            return all(time.perf_counter() < end_time for _ in items)
