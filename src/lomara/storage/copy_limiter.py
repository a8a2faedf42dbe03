"""Bounds the memory of the copies being received, so that a slow sender cannot hold all of it."""

import asyncio
from collections import Counter
from collections.abc import Awaitable, Callable
from contextlib import AsyncExitStack

from lomara.runtime.concurrency import ByteLimiter

# A copy is slow after this many real seconds, plus its size at MIN_BYTES_PER_SECOND.
MIN_SLOW_COPY_SECONDS = 3.0
MIN_BYTES_PER_SECOND = 20e6
PENALTY_SECONDS = 30.0  # Real seconds after a slow copy's end, for which its sender remains slow.


class CopyLimiter:
    """A slow copy moves to a second budget of limit_bytes, for which its sender's next ones wait.

    If that budget is full, it continues in a file. No copy is aborted: every link may be slow.
    """

    def __init__(self, limit_bytes: int) -> None:
        self._limiter = ByteLimiter(limit_bytes)
        self._slow_limiter = ByteLimiter(limit_bytes)
        self._slow_counts: Counter[str] = Counter()  # Of recent slow copies, by sender.

    async def reserve(
        self, stack: AsyncExitStack, sender: str, size: int, spill: Callable[[], Awaitable[bool]]
    ) -> None:
        """Wait for `size` bytes, and hold them until `stack` closes or `spill` returns True."""
        reservation = await stack.enter_async_context(AsyncExitStack())
        if not self._slow_counts[sender]:
            await reservation.enter_async_context(self._limiter.reserve(size))
        if is_sender_slow := self._slow_counts[sender] > 0:  # It can have changed during the wait.
            await reservation.aclose()
            await stack.enter_async_context(self._slow_limiter.reserve(size))

        async def track_slow_copy() -> None:
            call_later = asyncio.get_running_loop().call_later
            await asyncio.sleep(MIN_SLOW_COPY_SECONDS + size / MIN_BYTES_PER_SECOND)
            async with AsyncExitStack() as slow_stack:
                self._slow_counts[sender] += 1
                slow_stack.callback(lambda: call_later(PENALTY_SECONDS, self._end_penalty, sender))
                if not is_sender_slow:
                    try:
                        async with asyncio.timeout(0):
                            await slow_stack.enter_async_context(self._slow_limiter.reserve(size))
                    except TimeoutError:
                        if not await spill():
                            await slow_stack.enter_async_context(self._slow_limiter.reserve(size))
                    await reservation.aclose()
                await asyncio.Event().wait()

        stack.callback(asyncio.create_task(track_slow_copy()).cancel)

    async def reserve_for_loading(self, stack: AsyncExitStack, size: int) -> None:
        """Wait for `size` bytes for a complete, spilled copy, which needs its sender no more."""
        await stack.enter_async_context(self._limiter.reserve(size))

    def _end_penalty(self, sender: str) -> None:
        self._slow_counts[sender] -= 1
