"""When a request arrived, which for a paused coordinator is long before its handler starts."""

import asyncio
import socket
import struct
import time

from aiohttp import web

from lomara.coordinator.api.calls import TimeBounds

ARRIVAL_TIME_KEY = web.RequestKey("arrival_time", TimeBounds)  # Monotonic.
# Real seconds.
TICK_SECONDS = 0.05
MIN_PAUSE_SECONDS = 1.0
# The handlers of the requests that a pause left in the sockets start within this many ticks.
_BACKLOG_TICK_COUNT = 3
# Linux's struct tcp_info up to tcpi_last_data_recv, in milliseconds. It advances once a jiffy.
_TCP_INFO = struct.Struct("52xI")
_CLOCK_MONOTONIC_COARSE = 6
_JIFFY_SECONDS = time.clock_getres(_CLOCK_MONOTONIC_COARSE)


class ArrivalClock:
    def __init__(self) -> None:
        self._tick_time = self._pause_start_time = time.monotonic()
        self._backlog_tick_count = 0

    def get_arrival(self, connection: socket.socket | None) -> TimeBounds:
        """Return when the request whose handler starts now arrived. `connection` is None if closed.

        The last bytes of a connection can follow its request's by a whole pause, if they waited
        for buffer space or only close the connection.
        """
        idle_seconds = 0.0
        if connection is not None and connection.fileno() >= 0:
            info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
            idle_seconds = max(0.0, _TCP_INFO.unpack(info)[0] / 1000 - _JIFFY_SECONDS)
        now = time.monotonic()
        return TimeBounds(min(self._get_pause_time(now), now - idle_seconds), now - idle_seconds)

    def _get_pause_time(self, now: float) -> float:
        """Return the start of the pause that has just ended, or else `now`."""
        if self._backlog_tick_count:
            return self._pause_start_time
        return self._tick_time if now - self._tick_time > MIN_PAUSE_SECONDS else now

    async def run(self) -> None:
        while True:
            await asyncio.sleep(TICK_SECONDS)
            now = time.monotonic()
            if now - self._tick_time > MIN_PAUSE_SECONDS:
                self._pause_start_time = self._get_pause_time(now)
                self._backlog_tick_count = _BACKLOG_TICK_COUNT
            elif self._backlog_tick_count:
                self._backlog_tick_count -= 1
            self._tick_time = now
