"""Returning to the worker that has most of an update, once it has restarted.

Meanwhile the upload starts again elsewhere, so nothing waits for a worker that never returns.
"""

import asyncio
import random
import time
from collections.abc import Awaitable, Callable
from typing import TypeVar

from lomara.protocol.errors import RETRYABLE_CODES, LomaraError
from lomara.transport.messages import GetOffset, Offset
from lomara.transport.pool import ConnectionPool, expect_reply

# A worker is asked at this fraction of the time for which it has not answered.
_QUERY_INTERVAL_FRACTION = 1 / 8
_MIN_QUERY_INTERVAL_SECONDS = 0.5  # Real seconds.

_Result = TypeVar("_Result")


class PartialUploads:
    """The parts of one update that workers may have.

    `offsets` has the bytes that each address has been sent. can_return says whether the upload
    may continue at an address that the lease has left.
    """

    def __init__(
        self,
        pool: ConnectionPool,
        ticket: str,
        offsets: dict[str, int],
        can_return: Callable[[str], bool],
    ) -> None:
        self.offsets = offsets
        self._return_address = ""  # Of the next attempt, if a worker has reported a larger part.
        self._pool = pool
        self._ticket = ticket
        self._can_return = can_return
        self._address = ""  # Of the latest attempt.
        self._timeout: asyncio.Timeout | None = None  # Of the attempt in progress.
        self._watchers: dict[str, asyncio.Task[None]] = {}  # The latest, by address.

    async def run_attempt(self, address: str, attempt: Awaitable[_Result]) -> _Result:
        """Raise TimeoutError as soon as there is a return address."""
        self._address, self._return_address = address, ""
        if not self.offsets:
            return await attempt
        self._start_watchers()
        try:
            async with asyncio.timeout(None) as self._timeout:
                return await attempt
        finally:
            self._timeout = None

    def find_return_address(self) -> str | None:
        address = self._return_address
        return address if address and self._can_return(address) else None

    def record_offset(self, offset: int) -> None:
        """The worker of the attempt in progress continues at `offset`."""
        self.offsets[self._address] = offset
        self._start_watchers()

    def close(self) -> None:
        for watcher in self._watchers.values():
            watcher.cancel()

    def _has_larger_part(self, address: str) -> bool:
        is_larger = self.offsets[address] > self.offsets.get(self._address, 0)
        return is_larger and self._can_return(address)

    def _start_watchers(self) -> None:
        for address in filter(self._has_larger_part, self.offsets):
            if address not in self._watchers or self._watchers[address].done():
                self._watchers[address] = asyncio.create_task(self._watch_worker(address))

    async def _watch_worker(self, address: str) -> None:
        start_time = time.monotonic()
        while True:
            seconds = _QUERY_INTERVAL_FRACTION * (time.monotonic() - start_time)
            await asyncio.sleep(random.uniform(0.5, 1) * max(seconds, _MIN_QUERY_INTERVAL_SECONDS))
            if not self._has_larger_part(address):
                return
            if (offset := await self._query_offset(address)) is not None:
                break
        if address == self._address:
            return
        self.offsets[address] = offset
        if self._has_larger_part(address):
            self._return_address = address
            if self._timeout is not None and not self._timeout.expired():
                self._timeout.reschedule(0)

    async def _query_offset(self, address: str) -> int | None:
        """Return None while the worker cannot continue the upload."""
        try:
            connection, reply = await self._pool.send_request(address, GetOffset(self._ticket))
            with self._pool.use(connection):
                return expect_reply(reply, Offset).offset
        except LomaraError as error:
            return None if error.code in RETRYABLE_CODES else 0
        except OSError:
            return None
