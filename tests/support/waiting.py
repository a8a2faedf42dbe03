"""Polling for a condition that other processes bring about."""

import time
from collections.abc import Callable


def wait_until(condition: Callable[[], object], timeout: float = 90) -> None:
    deadline = time.monotonic() + timeout
    while not condition():
        assert time.monotonic() < deadline, f"the condition is false after {timeout} s"
        time.sleep(0.2)
