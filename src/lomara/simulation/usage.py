"""The CPU time and memory of a local cluster's processes, etcd included."""

import contextlib

import psutil

from lomara.deployment.local import LocalCluster
from lomara.verification.report import ServerUsage


class UsageMeter:
    """Measures from its creation. Call `sample` often: a killed process keeps its last sample."""

    def __init__(self, cluster: LocalCluster) -> None:
        self._cluster = cluster
        self._cpu_seconds: dict[psutil.Process, float] = {}
        self._peak_rss_bytes = 0
        self.sample()
        self._initial_cpu_seconds = sum(self._cpu_seconds.values())

    def sample(self) -> None:
        rss_bytes = 0
        for process in self._cluster.list_processes():
            with contextlib.suppress(psutil.NoSuchProcess), process.oneshot():
                times = process.cpu_times()
                self._cpu_seconds[process] = times.user + times.system
                rss_bytes += process.memory_info().rss
        self._peak_rss_bytes = max(self._peak_rss_bytes, rss_bytes)

    def get_usage(self) -> ServerUsage:
        self.sample()
        cpu_seconds = sum(self._cpu_seconds.values()) - self._initial_cpu_seconds
        return ServerUsage(cpu_seconds, self._peak_rss_bytes / 1e6)
