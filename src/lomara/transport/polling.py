"""Handling the input of many quiet connections in batches. See journal/update-cost.md."""

import asyncio
import select
import weakref
from collections.abc import Callable
from typing import Literal

# With fewer readers, the event loop polls them itself.
MIN_READER_COUNT = 256
# The interval between two batches grows to its maximum with this many readers beyond that count.
_FULL_INTERVAL_READER_COUNT = 1000
DEFAULT_MAX_INTERVAL_SECONDS = 0.05  # Real seconds.
_MAX_BATCH_SIZE = 256  # Bounds one iteration of the event loop.

ReaderKind = Literal["control", "transfer"]


class BatchPoller:
    """Like the event loop's add_reader, but a callback may wait for the next batch.

    A process that wakes up for each message runs it with a cold CPU cache. The event loop itself
    is never delayed, so timers and the streams between nodes go first.
    """

    def __init__(self) -> None:
        self.max_interval_seconds = DEFAULT_MAX_INTERVAL_SECONDS
        self._loop_callbacks: dict[int, Callable[[], object]] = {}
        self._callbacks: dict[int, Callable[[], object]] = {}
        self._epoll: select.epoll | None = None
        self._is_idle = True  # The event loop polls `_epoll`, and no batch is scheduled.

    def add_reader(self, descriptor: int, callback: Callable[[], object]) -> None:
        loop = asyncio.get_running_loop()
        if len(self._loop_callbacks) < MIN_READER_COUNT and not self._callbacks:
            self._loop_callbacks[descriptor] = callback
            loop.add_reader(descriptor, callback)
            return
        if self._epoll is None:
            self._epoll = select.epoll()
            loop.add_reader(self._epoll.fileno(), self._run_batch, self._epoll)
        self._epoll.register(descriptor, select.EPOLLIN)
        self._callbacks[descriptor] = callback
        while self._loop_callbacks:  # They would cause most of the wake-ups.
            descriptor, callback = self._loop_callbacks.popitem()
            loop.remove_reader(descriptor)
            self._epoll.register(descriptor, select.EPOLLIN)
            self._callbacks[descriptor] = callback

    def remove_reader(self, loop: asyncio.AbstractEventLoop, descriptor: int) -> None:
        if self._epoll is not None and descriptor in self._callbacks:
            del self._callbacks[descriptor]
            self._epoll.unregister(descriptor)
        else:
            self._loop_callbacks.pop(descriptor, None)
            loop.remove_reader(descriptor)

    def _run_batch(self, epoll: select.epoll) -> None:
        loop, events = asyncio.get_running_loop(), epoll.poll(0, _MAX_BATCH_SIZE)
        if self._is_idle and events:
            loop.remove_reader(epoll.fileno())
        elif not (self._is_idle or events):
            loop.add_reader(epoll.fileno(), self._run_batch, epoll)
        self._is_idle = not events
        if len(events) == _MAX_BATCH_SIZE:
            loop.call_soon(self._run_batch, epoll)
        elif events:
            fraction = (len(self._callbacks) - MIN_READER_COUNT) / _FULL_INTERVAL_READER_COUNT
            loop.call_later(min(fraction, 1.0) * self.max_interval_seconds, self._run_batch, epoll)
        for descriptor, _ in events:
            if callback := self._callbacks.get(descriptor):
                callback()


_pollers: weakref.WeakKeyDictionary[asyncio.AbstractEventLoop, dict[ReaderKind, BatchPoller]] = (
    weakref.WeakKeyDictionary()
)


def get_batch_poller(kind: ReaderKind) -> BatchPoller:
    """Return the running event loop's poller. An interval limits the rate of a transfer."""
    return _pollers.setdefault(asyncio.get_running_loop(), {}).setdefault(kind, BatchPoller())
