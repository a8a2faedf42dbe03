"""Measure one peer, in its own virtual environment, and write a report like `bench ingest`."""

import argparse
import json
import signal
import sys
import time
from contextlib import suppress
from pathlib import Path

import numpy as np
import psutil
from deployments import DEPLOYMENTS, Deployment
from workload import create_model

MIN_ROUND_COUNT = 2
TIMEOUT_SECONDS = 900


class ServerMonitor:
    """CPU time and resident memory of the server's process tree."""

    def __init__(self, server: psutil.Process) -> None:
        self._server = server
        self._cpu_seconds_by_pid: dict[int, float] = {}
        self.times: list[float] = []
        self.cpu_seconds: list[float] = []
        self.peak_rss_bytes = 0

    def take_sample(self) -> None:
        rss_bytes = 0
        for process in [self._server, *self._server.children(recursive=True)]:
            with suppress(psutil.NoSuchProcess):
                self._cpu_seconds_by_pid[process.pid] = sum(process.cpu_times()[:2])
                rss_bytes += process.memory_info().rss
        self.times.append(time.time())
        self.cpu_seconds.append(sum(self._cpu_seconds_by_pid.values()))
        self.peak_rss_bytes = max(self.peak_rss_bytes, rss_bytes)


def measure_ingest(deployment: Deployment, seconds: float) -> dict[str, float]:
    """Measure whole rounds after the warm-up, for at least `seconds`."""
    monitor = ServerMonitor(deployment.processes["server"])
    versions: list[dict[str, float]] = []
    first_index = deployment.warmup_round_count - 1

    def is_complete() -> bool:
        lines = deployment.version_log.read_text().split("\n")[:-1]
        versions.extend(map(json.loads, lines[len(versions) :]))
        monitor.take_sample()
        return (
            len(versions) > first_index + MIN_ROUND_COUNT
            and versions[-1]["time"] - versions[first_index]["time"] >= seconds
        )

    deployment.wait_until(is_complete, "the measured rounds", seconds + TIMEOUT_SECONDS)
    # Each round adds the mean of 1, 2, ..., client_count to every element.
    increment = (deployment.client_count + 1) / 2
    expected = create_model(deployment.size_mb)[-1][-1] + len(versions) * increment
    if not np.isclose(versions[-1]["last_value"], expected, rtol=1e-4):
        raise RuntimeError(f"the model holds {versions[-1]['last_value']}; expected {expected}")

    start_time, end_time = versions[first_index]["time"], versions[-1]["time"]
    start_cpu, end_cpu = np.interp([start_time, end_time], monitor.times, monitor.cpu_seconds)
    update_count = sum(version["update_count"] for version in versions[first_index + 1 :])
    update_mb = update_count * deployment.size_mb
    return {
        "updates_per_second": update_count / (end_time - start_time),
        "ingest_mb_per_second": update_mb / (end_time - start_time),
        "cpu_seconds_per_gb": (end_cpu - start_cpu) / (update_mb / 1000),
        "peak_rss_mb": monitor.peak_rss_bytes / 1e6,
    }


def stop_descendants() -> None:
    processes = psutil.Process().children(recursive=True)
    for process in processes:
        with suppress(psutil.NoSuchProcess):
            process.kill()
    psutil.wait_procs(processes, timeout=5)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("peer", choices=DEPLOYMENTS)
    parser.add_argument("--update-mb", type=int, required=True)
    parser.add_argument("--box-count", type=int, required=True)
    parser.add_argument("--seconds", type=float, required=True)
    parser.add_argument("--base-port", type=int, required=True)
    parser.add_argument("--report", type=Path, required=True, help="Logs go beside it.")
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    deployment = DEPLOYMENTS[options.peer](
        options.report.resolve().parent, options.base_port, options.update_mb, options.box_count
    )
    try:
        deployment.start()
        options.report.write_text(json.dumps(measure_ingest(deployment, options.seconds)))
    finally:
        stop_descendants()


if __name__ == "__main__":
    main()
