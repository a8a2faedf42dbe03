"""A clock for failure detection."""

import asyncio
import time

_TICK_SECONDS = 0.15
_MAX_STEP_SECONDS = 0.2


class ResponsiveClock:
    """Real seconds, less the stalls of this event loop, during which no peer could be heard."""

    def __init__(self) -> None:
        self._time = 0.0
        self._tick_time = time.monotonic()

    def get_time(self) -> float:
        return self._time + min(time.monotonic() - self._tick_time, _MAX_STEP_SECONDS)

    async def run(self) -> None:
        while True:
            await asyncio.sleep(_TICK_SECONDS)
            self._time, self._tick_time = self.get_time(), time.monotonic()
