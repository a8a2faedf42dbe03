"""Computations that share the event loop."""

import asyncio
import time
from collections.abc import Iterator

import pytest

from lomara.runtime.concurrency import ByteLimiter, StepRunner


async def test_computations_interleave_and_a_failure_ends_only_its_own() -> None:
    runner, events = StepRunner(), []

    def generate_steps(name: str, step_count: int) -> Iterator[None]:
        for _ in range(step_count):
            time.sleep(0.025)  # Longer than any time slice.
            events.append(name)
            yield
        if name == "failing":
            raise ValueError(name)

    running = asyncio.create_task(runner.run(generate_steps("long", 3)))
    with pytest.raises(ValueError, match="failing"):
        await runner.run(generate_steps("failing", 2))
    await running

    assert events == ["failing", "long", "failing", "long", "long"]


class LimitedOperations:
    """Operations that hold their bytes until they are cancelled."""

    def __init__(self, limit_bytes):
        self._limiter = ByteLimiter(limit_bytes)
        self._tasks = {}
        self.started = []

    async def start(self, name, size, rank=0.0):
        async def hold_bytes():
            async with self._limiter.reserve(size, rank=rank):
                self.started.append(name)
                await asyncio.Event().wait()

        self._tasks[name] = asyncio.create_task(hold_bytes())
        await asyncio.sleep(0)

    async def cancel(self, *names):
        tasks = [self._tasks.pop(name) for name in names or list(self._tasks)]
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)


async def test_limiter_starts_operations_by_rank_and_forgets_a_cancelled_one():
    operations = LimitedOperations(160)
    for name, rank in [("running", 9), ("late", 3), ("cancelled", 1), ("early", 2)]:
        await operations.start(name, 100, rank)

    await operations.cancel("cancelled", "running")
    assert operations.started == ["running", "early"]
    await operations.cancel("early")
    assert operations.started == ["running", "early", "late"]
    await operations.cancel()


async def test_small_operations_pass_large_ones_within_the_overdraft_and_starve_none():
    operations = LimitedOperations(160)
    await operations.start("first large", 200)
    await operations.start("second large", 200)
    for index in range(5):
        await operations.start(index, 10)
    assert operations.started == ["first large", 0, 1, 2, 3]

    await operations.cancel("first large")
    assert operations.started == ["first large", 0, 1, 2, 3, "second large"]
    await operations.cancel()
