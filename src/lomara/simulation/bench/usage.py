"""CPU time and memory of a changing set of processes."""

import contextlib
import threading
from collections.abc import Callable, Iterable
from typing import Self

import psutil

from lomara.verification.report import ServerUsage

SAMPLE_INTERVAL_SECONDS = 1.0


class UsageMonitor:
    """Samples while it is entered. A killed process keeps the CPU time of its last sample."""

    def __init__(self, list_processes: Callable[[], Iterable[psutil.Process]]) -> None:
        self._list_processes = list_processes
        self._cpu_seconds: dict[psutil.Process, float] = {}
        self._initial_cpu_seconds = 0.0
        self._peak_rss_bytes = 0
        self._stopped = threading.Event()
        self._thread = threading.Thread(target=self._sample_periodically, daemon=True)

    def __enter__(self) -> Self:
        self._take_sample()
        self._initial_cpu_seconds = sum(self._cpu_seconds.values())
        self._thread.start()
        return self

    def __exit__(self, *exception_info: object) -> None:
        self._stopped.set()
        self._thread.join()
        self._take_sample()

    def get_usage(self) -> ServerUsage:
        """Call after the monitor has exited."""
        cpu_seconds = sum(self._cpu_seconds.values()) - self._initial_cpu_seconds
        return ServerUsage(cpu_seconds, self._peak_rss_bytes / 1e6)

    def _sample_periodically(self) -> None:
        while not self._stopped.wait(SAMPLE_INTERVAL_SECONDS):
            self._take_sample()

    def _take_sample(self) -> None:
        rss_bytes = 0
        for process in self._list_processes():
            with contextlib.suppress(psutil.NoSuchProcess), process.oneshot():
                times = process.cpu_times()
                self._cpu_seconds[process] = times.user + times.system
                rss_bytes += process.memory_info().rss
        self._peak_rss_bytes = max(self._peak_rss_bytes, rss_bytes)
