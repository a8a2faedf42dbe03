"""Blocking disk calls that fail when they make no progress, and never while they advance."""

import asyncio
import errno
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextvars import ContextVar
from dataclasses import dataclass
from functools import partial
from typing import Any, ParamSpec, TypeVar

# Real seconds for one step of a call, which gets more for its bytes at MIN_BYTES_PER_SECOND.
STALL_TIMEOUT_SECONDS = 15.0
MIN_BYTES_PER_SECOND = 1e6
CHECK_INTERVAL_SECONDS = 0.5
# A call keeps its buffer after its caller has left, so no call starts while this many of them run.
MAX_ABANDONED_COUNT = 2

_Parameters = ParamSpec("_Parameters")
_Result = TypeVar("_Result")


@dataclass
class _Step:
    byte_count: int = 0
    seconds: float = 0.0

    @property
    def is_stalled(self) -> bool:
        return self.seconds > STALL_TIMEOUT_SECONDS + self.byte_count / MIN_BYTES_PER_SECOND


_current_step: ContextVar[_Step | None] = ContextVar("disk_step", default=None)


def start_disk_step(byte_count: int = 0) -> None:
    """Restart the timeout of this thread's call, which next transfers or syncs byte_count bytes."""
    if step := _current_step.get():
        step.seconds, step.byte_count = 0.0, byte_count


def _call_function(step: _Step, functions: list[Callable[[], _Result]]) -> _Result:
    """Empty `functions`, which the executor still refers to after it has delivered the result."""
    _current_step.set(step)
    return functions.pop()()


class DiskThreads:
    """A thread cannot be interrupted, so a call that is cancelled or has timed out continues."""

    def __init__(self, name: str, thread_count: int) -> None:
        self._executor = ThreadPoolExecutor(thread_count, name)
        self._thread_count = thread_count
        # Both by the caller's future. The executor's own queue would keep cancelled calls' buffers.
        self._queued: dict[asyncio.Future[Any], Callable[[], Any]] = {}
        self._running: dict[asyncio.Future[Any], _Step] = {}
        self._timer: asyncio.TimerHandle | None = None
        self._is_closed = False

    @property
    def is_stalled(self) -> bool:
        """Whether a call has timed out, and its thread is still blocked."""
        return any(step.is_stalled for step in self._running.values())

    @property
    def max_step_seconds(self) -> float:
        return max((step.seconds for step in self._running.values()), default=0.0)

    async def run(
        self,
        function: Callable[_Parameters, _Result],
        *args: _Parameters.args,
        **kwargs: _Parameters.kwargs,
    ) -> _Result:
        """Raise TimeoutError if this call stalls, or all of those for which it waits."""
        if self._is_closed:  # The process is stopping, and `close` has cancelled the queued calls.
            raise asyncio.CancelledError
        result: asyncio.Future[_Result] = asyncio.get_running_loop().create_future()
        self._queued[result] = partial(function, *args, **kwargs)
        try:
            self._start_calls()
            return await result
        finally:
            self._queued.pop(result, None)
            del result  # With an exception it would form a reference cycle that holds `args`.

    def close(self) -> None:
        self._is_closed = True
        for result in self._queued:
            result.cancel()
        self._executor.shutdown(wait=False)

    def _start_calls(self) -> None:
        loop = asyncio.get_running_loop()
        while (
            self._queued
            and len(self._running) < self._thread_count
            and sum(result.done() for result in self._running) < MAX_ABANDONED_COUNT
        ):
            function = self._queued.pop(result := next(iter(self._queued)))
            if not result.done():
                call = loop.run_in_executor(
                    self._executor, _call_function, step := _Step(), [function]
                )
                self._running[result] = step
                call.add_done_callback(partial(self._finish_call, result))
        if self._running and self._timer is None:
            self._timer = loop.call_later(CHECK_INTERVAL_SECONDS, self._check_progress)

    def _finish_call(self, result: asyncio.Future[Any], call: asyncio.Future[Any]) -> None:
        del self._running[result]
        error = call.exception()
        if not result.done():
            if error:
                result.set_exception(error)
            else:
                result.set_result(call.result())
        self._start_calls()

    def _check_progress(self) -> None:
        """Counting checks instead of reading a clock leaves out a pause of this process."""
        self._timer = None
        for step in self._running.values():
            step.seconds += CHECK_INTERVAL_SECONDS
        stalled = [result for result, step in self._running.items() if step.is_stalled]
        if len(stalled) == len(self._running):
            stalled += self._queued
        for result in stalled:
            if not result.done():
                message = f"the disk made no progress for {STALL_TIMEOUT_SECONDS:g} s"
                result.set_exception(TimeoutError(errno.ETIMEDOUT, message))
        self._start_calls()
