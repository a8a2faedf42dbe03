"""Trainer processes that are kept between leases, and the CPUs that leases run on."""

import asyncio
import os
import random
import sys
import time
from collections import Counter
from pathlib import Path

from lomara.agent.site.policy import TrainerPolicy
from lomara.agent.site.processes import TrainerProcess
from lomara.agent.work import WorkError
from lomara.runtime.files import read_last_line

_MAX_LOG_BYTES = 16 << 20
# For how long a process that was loaded for a lease is kept, beyond the limit, until its first use.
_FIRST_USE_SECONDS = 900.0


class TrainerPool:
    """Keeps max_idle_count processes. A process only ever serves one set of tenants."""

    def __init__(self, log_directory: Path) -> None:
        self.max_idle_count = 0
        self._log_directory = log_directory
        self._idle: list[TrainerProcess] = []  # Least recently used first.
        cpus = os.sched_getaffinity(0) if sys.platform == "linux" else range(os.cpu_count() or 1)
        self._lease_counts = Counter(dict.fromkeys(cpus, 0))  # By CPU.

    async def find_load_error(self, name: str, policy: TrainerPolicy) -> str | None:
        """Load the trainer in a new process, and return why that failed."""
        log_path = self.get_log_path(name)
        self._truncate_log(name)
        try:
            process = self._start_process(name, policy, thread_count=1)
            try:
                await process.wait_until_loaded()
            finally:
                self.release_process(process)
        except WorkError as error:
            return f"{read_last_line(log_path) or error.error_type} (see {log_path})"
        return None

    def acquire_process(
        self, name: str, policy: TrainerPolicy, compute_units: float, tenants: frozenset[str]
    ) -> TrainerProcess:
        thread_count = min(max(1, int(compute_units)), len(self._lease_counts))
        self._truncate_log(name)
        suitable = [
            process
            for process in reversed(self._idle)
            if (process.policy, process.thread_count) == (policy, thread_count)
            and process.log_path == self.get_log_path(name)
            and process.tenants in (None, tenants)
        ]
        for process in sorted(suitable, key=lambda process: not process.is_loaded):
            self._idle.remove(process)
            if process.check_reusable():
                break
            process.kill()
        else:
            process = self._start_process(name, policy, thread_count)
        process.tenants = tenants
        return process

    def release_process(self, process: TrainerProcess) -> None:
        """Take back a process in any state."""
        process.set_stopped(False)
        self._idle.append(process)
        for other in [other for other in self._idle if not other.is_alive]:
            self._discard_process(other)  # Ends its children, before its ID can be reused.
        # Evicting a process before its first lease would repeat a slow import for ever.
        min_start_time = time.monotonic() - _FIRST_USE_SECONDS
        evictable = [
            other
            for other in self._idle
            if other.request_count or other.tenants is None or other.start_time < min_start_time
        ]
        for other in evictable[: max(0, len(evictable) - self.max_idle_count)]:
            self._discard_process(other)

    def reserve_cpus(self, count: int) -> list[int]:
        """Return the `count` CPUs with the fewest leases."""
        counts = self._lease_counts
        cpus = sorted(counts, key=lambda cpu: (counts[cpu], random.random()))[:count]
        counts.update(cpus)
        return cpus

    def release_cpus(self, cpus: list[int]) -> None:
        self._lease_counts.subtract(cpus)

    async def close(self) -> None:
        processes, self._idle = self._idle, []
        await asyncio.gather(*(process.stop() for process in processes))

    def get_log_path(self, name: str) -> Path:
        return self._log_directory / f"{name}.log"

    def _start_process(self, name: str, policy: TrainerPolicy, thread_count: int) -> TrainerProcess:
        return TrainerProcess(policy, thread_count, self.get_log_path(name))

    def _discard_process(self, process: TrainerProcess) -> None:
        self._idle.remove(process)
        process.kill()

    def _truncate_log(self, name: str) -> None:
        path = self.get_log_path(name)
        if path.exists() and path.stat().st_size > _MAX_LOG_BYTES:
            os.truncate(path, 0)
