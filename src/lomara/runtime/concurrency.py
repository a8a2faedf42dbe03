"""Small asyncio building blocks of long-running processes."""

import asyncio
import bisect
import contextlib
import logging
import threading
import time
from collections.abc import AsyncIterator, Callable, Coroutine, Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from functools import partial
from operator import itemgetter
from typing import Any, Generic, ParamSpec, TypeVar

logger = logging.getLogger(__name__)

_Parameters = ParamSpec("_Parameters")
_Result = TypeVar("_Result")
# The real seconds for which a StepRunner holds the event loop at a time.
_MIN_TIME_SLICE_SECONDS = 0.002
_MAX_TIME_SLICE_SECONDS = 0.02
# The real seconds of an iteration of the event loop beyond which deferrable work waits.
MAX_ITERATION_SECONDS = 0.04


class ThreadPool:
    """Threads for one kind of blocking call, so that a stalled kind cannot delay another."""

    def __init__(self, name: str, thread_count: int) -> None:
        self._executor = ThreadPoolExecutor(thread_count, name)

    async def run(
        self,
        function: Callable[_Parameters, _Result],
        *args: _Parameters.args,
        **kwargs: _Parameters.kwargs,
    ) -> _Result:
        """A cancelled call that has already started continues in its thread."""
        call = partial(function, *args, **kwargs)
        return await asyncio.get_running_loop().run_in_executor(self._executor, call)

    def close(self) -> None:
        self._executor.shutdown(wait=False, cancel_futures=True)


class StepRunner:
    """Runs computations of short steps on the event loop, one computation in each iteration.

    A thread would take the GIL from a busy loop after every step, which costs as much as a step
    of 0.1 ms. See journal/aggregation-kernels.md.
    """

    def __init__(self) -> None:
        self._lock = asyncio.Lock()
        self._slice_seconds = _MIN_TIME_SLICE_SECONDS

    async def run(self, steps: Iterable[object]) -> None:
        iterator = iter(steps)
        while True:
            async with self._lock:
                end_time = time.perf_counter() + self._slice_seconds
                if all(time.perf_counter() < end_time for _ in iterator):
                    return
                await asyncio.sleep(0)
                # Matching the time of the loop's other work gives computations half of it.
                other_seconds = time.perf_counter() - end_time
                self._slice_seconds = min(
                    max(other_seconds, _MIN_TIME_SLICE_SECONDS), _MAX_TIME_SLICE_SECONDS
                )


class AdmissionPacer:
    """Spreads the starts of deferrable work so that iterations of the event loop stay short.

    Other work needs many iterations, so their length is its latency.
    """

    def __init__(self, max_batch_size: int) -> None:
        self._max_batch_size = self._batch_size = max_batch_size
        self._started_count = 0

    async def count_start(self) -> None:
        """Call after each start. After the last of a batch, this waits for the next iteration."""
        self._started_count += 1
        if self._started_count >= self._batch_size:
            self._started_count, start_time = 0, time.monotonic()
            await asyncio.sleep(0)
            if time.monotonic() - start_time > MAX_ITERATION_SECONDS:
                self._batch_size = max(1, self._batch_size // 2)
            else:
                self._batch_size = min(self._batch_size + 1, self._max_batch_size)


class BackgroundTasks:
    """Tasks that nobody awaits. Unlike in a TaskGroup, a failure is logged and ends no other."""

    def __init__(self) -> None:
        self._tasks: set[asyncio.Task[Any]] = set()

    def start(self, coroutine: Coroutine[Any, Any, _Result]) -> asyncio.Task[_Result]:
        task = asyncio.create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._finish)
        return task

    async def close(self) -> None:
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)

    def _finish(self, task: asyncio.Task[Any]) -> None:
        self._tasks.discard(task)
        if not task.cancelled() and (error := task.exception()):
            logger.error("a background task failed", exc_info=error)


class SingleFlight(Generic[_Result]):
    """Concurrent calls with one key share one execution, which outlives a cancelled caller."""

    def __init__(self) -> None:
        self._tasks: dict[str, asyncio.Task[_Result]] = {}

    async def run(self, key: str, function: Callable[[], Coroutine[Any, Any, _Result]]) -> _Result:
        task = self._tasks.get(key)
        if task is None:
            task = self._tasks[key] = asyncio.create_task(function())
            task.add_done_callback(partial(self._finish, key))
        return await asyncio.shield(task)

    def _finish(self, key: str, task: asyncio.Task[_Result]) -> None:
        del self._tasks[key]
        if not task.cancelled():
            task.exception()  # Marks it as retrieved, in case every caller has left.


class CallBatcher(Generic[_Result]):
    """Calls share an execution that starts after each of them, so none gets an earlier result.

    Executions start at least interval_seconds apart, and may overlap.
    """

    def __init__(
        self, function: Callable[[], Coroutine[Any, Any, _Result]], interval_seconds: float
    ) -> None:
        self._function = function
        self._interval_seconds = interval_seconds
        self._flight = SingleFlight[_Result]()
        self._start_count = 0
        self._next_start_time = 0.0

    async def run(self) -> _Result:
        return await self._flight.run(str(self._start_count), self._execute)

    async def _execute(self) -> _Result:
        loop = asyncio.get_running_loop()
        await asyncio.sleep(self._next_start_time - loop.time())
        self._start_count += 1
        self._next_start_time = loop.time() + self._interval_seconds
        return await self._function()


class ByteLimiter:
    """Bounds the bytes of concurrent operations. One may always run.

    Operations start in the order of their ranks, and equal ranks in arrival order. A small one
    does not wait for large ones: small operations may exceed the limit by OVERDRAFT_FRACTION.
    """

    SMALL_FRACTION = 1 / 16
    OVERDRAFT_FRACTION = 1 / 4

    def __init__(self, limit_bytes: int) -> None:
        self._limit_bytes = limit_bytes
        self._reserved_bytes = self._small_bytes = 0
        # (rank, size, future), sorted by rank.
        self._waiters: list[tuple[float, int, asyncio.Future[None]]] = []

    @contextlib.asynccontextmanager
    async def reserve(
        self,
        size: int,
        enclose_wait: Callable[
            [], contextlib.AbstractContextManager[None]
        ] = contextlib.nullcontext,
        rank: float = 0.0,
    ) -> AsyncIterator[None]:
        future: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        bisect.insort(self._waiters, (rank, size, future), key=itemgetter(0))
        self._start_waiters()
        try:
            with enclose_wait():
                await future
            yield
        finally:
            if not future.cancelled():
                self._count_bytes(size, -1)
            self._start_waiters()

    def _is_small(self, size: int) -> bool:
        return size <= self.SMALL_FRACTION * self._limit_bytes

    def _count_bytes(self, size: int, sign: int) -> None:
        self._reserved_bytes += sign * size
        self._small_bytes += sign * size * self._is_small(size)

    def _start_waiters(self) -> None:
        overdraft_bytes = self.OVERDRAFT_FRACTION * self._limit_bytes
        waiters, self._waiters = self._waiters, []
        for waiter in waiters:
            _, size, future = waiter
            if future.cancelled():
                continue
            if self._is_small(size) and self._small_bytes + size <= overdraft_bytes:
                can_start = True
            else:
                # The overdraft is left out, or a stream of small operations would starve this one.
                used_bytes = self._reserved_bytes - min(self._small_bytes, overdraft_bytes)
                can_start = not self._waiters and (
                    not used_bytes or used_bytes + size <= self._limit_bytes
                )
            if can_start:
                self._count_bytes(size, 1)
                future.set_result(None)
            else:
                self._waiters.append(waiter)


async def call_in_thread(
    function: Callable[_Parameters, _Result], *args: _Parameters.args, **kwargs: _Parameters.kwargs
) -> _Result:
    """Like asyncio.to_thread, but a call that is still retrying does not delay the exit."""
    future: Future[_Result] = Future()
    future.set_running_or_notify_cancel()

    def call_function() -> None:
        try:
            future.set_result(function(*args, **kwargs))
        except Exception as error:
            future.set_exception(error)

    threading.Thread(target=call_function, daemon=True).start()
    return await asyncio.wrap_future(future)


@contextlib.contextmanager
def _raise_first_error() -> Iterator[None]:
    try:
        yield
    except ExceptionGroup as errors:
        error: Exception = errors
        while isinstance(error, ExceptionGroup):
            error = error.exceptions[0]
        raise error from None


async def run_together(coroutines: Iterable[Coroutine[Any, Any, object]]) -> None:
    """Run all to their end. The first error cancels the others, and is raised."""
    with _raise_first_error():
        async with asyncio.TaskGroup() as group:
            for coroutine in coroutines:
                group.create_task(coroutine)


async def run_with_background(
    main: Coroutine[Any, Any, object], *background: Coroutine[Any, Any, object]
) -> None:
    """Run the coroutines together until `main` returns. Raise the first error of any."""
    with _raise_first_error():
        async with asyncio.TaskGroup() as group:
            tasks = [group.create_task(coroutine) for coroutine in background]
            await group.create_task(main)
            for task in tasks:
                task.cancel()
