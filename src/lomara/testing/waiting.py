"""Polling for a condition that other processes or tasks bring about."""

import asyncio
import inspect
from collections.abc import Callable
from typing import Any


async def wait_until_async(
    condition: Callable[[], Any], timeout: float, interval: float = 0.005
) -> Any:
    """Return the first true result of `condition`, which may return a coroutine."""
    loop = asyncio.get_running_loop()
    deadline = loop.time() + timeout
    while True:
        result = condition()
        if result := await result if inspect.iscoroutine(result) else result:
            return result
        assert loop.time() < deadline, f"the condition is false after {timeout} s"
        await asyncio.sleep(interval)
