"""Workload time in a run on real processes."""

import asyncio
import time

from lomara.protocol.clock import ClusterClock


class WorkloadClock(ClusterClock):
    """Processes that share start_time (Unix seconds of workload time 0) share this clock."""

    def __init__(self, start_time: float, time_scale: float) -> None:
        super().__init__(time_scale)
        self.start_time = start_time
        self._monotonic_start = time.monotonic() + start_time - time.time()

    def get_time(self) -> float:
        """Return workload seconds; 0 during the warm-up before start_time."""
        return max(0.0, self.to_cluster_seconds(time.monotonic() - self._monotonic_start))

    def convert_time(self, wall_time: float) -> float:
        """Return the workload time of a Unix time."""
        return self.to_cluster_seconds(wall_time - self.start_time)

    def get_delay(self, workload_time: float) -> float:
        """Return the real seconds until workload_time, or 0 if it has passed."""
        end_time = self._monotonic_start + self.to_real_seconds(workload_time)
        return max(0.0, end_time - time.monotonic())

    async def sleep_until(self, workload_time: float) -> None:
        await asyncio.sleep(self.get_delay(workload_time))
