"""Trainer processes that are kept between leases, and the CPUs that leases run on."""

import asyncio
import os
import random
import sys
import time
from collections import Counter
from pathlib import Path

from lomara.agent.site.processes import TrainerProcess
from lomara.agent.site.programs import Program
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
        self._newest: dict[str, TrainerProcess] = {}  # Of each unsandboxed program, by log name.
        cpus = os.sched_getaffinity(0) if sys.platform == "linux" else range(os.cpu_count() or 1)
        self._lease_counts = Counter(dict.fromkeys(cpus, 0))  # By CPU.

    async def find_load_error(self, program: Program) -> str | None:
        """Load the trainer in a new process, and return why that failed."""
        log_path = self._prepare_log(program)
        try:
            process = self._start_process(program, 1, log_path)
            try:
                await process.wait_until_loaded()
            finally:
                self.release_process(process)
        except WorkError as error:
            return f"{read_last_line(log_path) or error.error_type} (see {log_path})"
        return None

    def is_load_outdated(self, program: Program) -> bool:
        """Return whether find_load_error may now give another answer. It reads the disk."""
        return self._newest[program.log_name].is_load_outdated()

    def acquire_process(
        self, program: Program, compute_units: float, tenants: frozenset[str]
    ) -> TrainerProcess:
        """A process never serves two tasks of one name, under which it may have cached state."""
        thread_count = min(max(1, int(compute_units)), len(self._lease_counts))
        log_path = self._prepare_log(program)
        suitable = [
            process
            for process in reversed(self._idle)
            if (process.program, process.thread_count) == (program, thread_count)
            and process.tenants in (None, tenants)
            and not process.has_name_conflict(program.task_directories)
        ]
        for process in sorted(suitable, key=lambda process: not process.is_loaded):
            self._idle.remove(process)
            if process.check_reusable():
                break
            process.kill()
        else:
            process = self._start_process(program, thread_count, log_path)
        process.tenants = tenants
        process.task_directories.update(program.task_directories)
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

    def _start_process(self, program: Program, thread_count: int, log_path: Path) -> TrainerProcess:
        process = TrainerProcess(program, thread_count, log_path)
        if program.sandbox is None:
            self._newest[program.log_name] = process
        return process

    def _discard_process(self, process: TrainerProcess) -> None:
        self._idle.remove(process)
        process.kill()

    def _prepare_log(self, program: Program) -> Path:
        path = self._log_directory / f"{program.log_name}.log"
        if path.exists() and path.stat().st_size > _MAX_LOG_BYTES:
            os.truncate(path, 0)
        return path
