"""Polling for a condition that other processes or tasks bring about."""

import asyncio
import time
from collections.abc import Callable


def wait_until(condition: Callable[[], object], timeout: float = 90, interval: float = 0.2) -> None:
    deadline = time.monotonic() + timeout
    while not condition():
        assert time.monotonic() < deadline, f"the condition is false after {timeout} s"
        time.sleep(interval)


async def run_ready_callbacks(iteration_count: int = 10) -> None:
    """Let cancellations and done callbacks propagate, without waiting for a timer or for input."""
    for _ in range(iteration_count):
        await asyncio.sleep(0)
