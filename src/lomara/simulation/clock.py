"""Workload time in a run on real processes."""

import asyncio
import time


class WorkloadClock:
    """Processes that share start_time (Unix seconds of workload time 0) share this clock."""

    def __init__(self, start_time: float, time_scale: float) -> None:
        self.start_time = start_time
        self.time_scale = time_scale
        self._monotonic_start = time.monotonic() + start_time - time.time()

    def get_time(self) -> float:
        """Return workload seconds; 0 during the warm-up before start_time."""
        return max(0.0, (time.monotonic() - self._monotonic_start) * self.time_scale)

    def convert_time(self, wall_time: float) -> float:
        """Return the workload time of a Unix time."""
        return (wall_time - self.start_time) * self.time_scale

    def get_delay(self, workload_time: float) -> float:
        """Return the real seconds until workload_time, or 0 if it has passed."""
        return max(0.0, self._monotonic_start + workload_time / self.time_scale - time.monotonic())

    async def sleep_until(self, workload_time: float) -> None:
        await asyncio.sleep(self.get_delay(workload_time))
