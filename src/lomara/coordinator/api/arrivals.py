"""When a request arrived, which for a paused coordinator is long before its handler starts."""

import asyncio
import time

from aiohttp import web

ARRIVAL_TIME_KEY = web.RequestKey("arrival_time", float)  # Monotonic.
# Real seconds.
TICK_SECONDS = 0.05
MIN_PAUSE_SECONDS = 1.0
# The handlers of the requests that a pause left in the sockets start within this many ticks.
_BACKLOG_TICK_COUNT = 3


class ArrivalClock:
    def __init__(self) -> None:
        self._tick_time = self._pause_start_time = time.monotonic()
        self._backlog_tick_count = 0

    def get_earliest_arrival_time(self) -> float:
        """Return the earliest monotonic time at which a request that starts now can have come."""
        now = time.monotonic()
        if self._backlog_tick_count:
            return self._pause_start_time
        return self._tick_time if now - self._tick_time > MIN_PAUSE_SECONDS else now

    async def run(self) -> None:
        while True:
            await asyncio.sleep(TICK_SECONDS)
            now = time.monotonic()
            if now - self._tick_time > MIN_PAUSE_SECONDS:
                self._pause_start_time = self.get_earliest_arrival_time()
                self._backlog_tick_count = _BACKLOG_TICK_COUNT
            elif self._backlog_tick_count:
                self._backlog_tick_count -= 1
            self._tick_time = now
