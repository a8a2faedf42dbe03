"""The duration of a simulated box's elastic training, whose limit changes while it runs."""

import asyncio
import contextlib
import math
import time

from lomara.agent.site.timing import LeaseTimer
from lomara.agent.work import WorkLimit
from lomara.protocol.work import WorkBounds


class ElasticTimer:
    def __init__(self, bounds: WorkBounds) -> None:
        self._bounds = bounds
        self._limit = WorkLimit(1.0, math.inf)
        self._timer = LeaseTimer()
        self._is_suspended = False
        self._changed = asyncio.Event()

    def set_limit(self, limit: WorkLimit) -> None:
        self._limit = limit
        self._changed.set()

    def set_suspended(self, is_suspended: bool) -> None:
        self._is_suspended = is_suspended
        self._timer.set_suspended(is_suspended)
        self._changed.set()

    async def wait_for_end(self, nominal_seconds: float, overhead_seconds: float) -> float:
        """Wait for overhead_seconds and the training, and return its work fraction."""
        if not nominal_seconds:
            await asyncio.sleep(overhead_seconds)
            return self._limit.work_fraction
        start_time = self._timer.get_time() + overhead_seconds
        while True:
            done = (self._timer.get_time() - start_time) / nominal_seconds
            latest = done + (self._limit.stop_time - time.monotonic()) / nominal_seconds
            target = self._bounds.clamp_fraction(max(min(self._limit.work_fraction, latest), done))
            self._changed.clear()
            timeout = None if self._is_suspended else (target - done) * nominal_seconds
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(timeout):
                    await self._changed.wait()
            if not self._changed.is_set():
                return target
