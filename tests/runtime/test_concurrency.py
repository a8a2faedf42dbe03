"""Computations that share the event loop."""

import asyncio
import time
from collections.abc import Iterator

import pytest

from lomara.runtime.concurrency import StepRunner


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
