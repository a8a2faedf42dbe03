"""The CPU time of a box with under one compute unit, which CPU affinity cannot limit."""

import asyncio
import time

from lomara.agent.site.processes import TrainerProcess

_PERIOD_SECONDS = 0.5  # Credit accumulates for this long, so busy trainers stop about this often.
_MIN_POLL_SECONDS = 0.02


class CpuThrottle:
    """A token bucket of CPU seconds. All trainers are stopped while it refills."""

    def __init__(self) -> None:
        self._core_fraction = 1.0
        self._cpu_seconds: dict[TrainerProcess, float] = {}  # Each one's last measurement.
        self._running: set[TrainerProcess] = set()
        self._unmeasured: set[TrainerProcess] = set()  # They have run since the last measurement.
        self._is_throttled = False
        self._task: asyncio.Task[None] | None = None

    def set_processes(self, running: set[TrainerProcess], compute_units: float) -> None:
        """`running` has the processes that have CPUs, and compute_units is the box's."""
        if compute_units >= 1:
            self.close()
            return
        self._core_fraction, self._running = compute_units, running
        self._unmeasured |= running
        for process in running:
            if process not in self._cpu_seconds:
                self._cpu_seconds[process] = process.measure_usage().cpu_seconds
            process.set_throttled(self._is_throttled)
        if self._task is None:
            self._task = asyncio.create_task(self._enforce_limit())

    def close(self) -> None:
        if self._task is not None:
            self._task.cancel()
            self._task = None
        self._set_throttled(False)
        self._cpu_seconds, self._running, self._unmeasured = {}, set(), set()

    async def _enforce_limit(self) -> None:
        credit_seconds, previous_time = 0.0, time.monotonic()
        while True:
            max_credit_seconds = self._core_fraction * _PERIOD_SECONDS
            delay_seconds = credit_seconds  # The trainers share one CPU.
            if self._is_throttled:
                delay_seconds = (max_credit_seconds - credit_seconds) / self._core_fraction
            await asyncio.sleep(min(max(delay_seconds, _MIN_POLL_SECONDS), _PERIOD_SECONDS))
            now = time.monotonic()
            elapsed_seconds, previous_time = now - previous_time, now
            credit_seconds += self._core_fraction * elapsed_seconds
            credit_seconds -= self._measure_cpu_seconds(elapsed_seconds)
            credit_seconds = min(credit_seconds, max_credit_seconds)
            self._set_throttled(credit_seconds < (max_credit_seconds if self._is_throttled else 0))

    def _measure_cpu_seconds(self, elapsed_seconds: float) -> float:
        """Return the trainers' use since the last call, which was elapsed_seconds ago."""
        used_seconds = 0.0
        for process in self._unmeasured & self._cpu_seconds.keys():
            total_seconds = process.measure_usage().cpu_seconds
            used_seconds += max(0.0, total_seconds - self._cpu_seconds[process])
            self._cpu_seconds[process] = total_seconds
            if not process.is_alive and not self._is_throttled:
                used_seconds = max(used_seconds, elapsed_seconds)  # Its last use is unknown.
        self._cpu_seconds = {x: total for x, total in self._cpu_seconds.items() if x.is_alive}
        self._unmeasured = set(self._running)
        # A child that is reaped during one measurement reappears in the next with all of its time.
        return min(used_seconds, 2 * elapsed_seconds)

    def _set_throttled(self, is_throttled: bool) -> None:
        self._is_throttled = is_throttled
        for process in self._cpu_seconds:
            process.set_throttled(is_throttled)
