"""Sample the memory, descriptors and disk use of a local cluster, to see whether a long run leaks.

Run `python benchmarks/sample_resources.py DIRECTORY` beside `lomara bench workload --directory
DIRECTORY`. It writes every sample to DIRECTORY/resources.csv, and when the cluster has stopped it
prints each series' median in the last third of every period.
"""

import argparse
import contextlib
import csv
import itertools
import statistics
import time
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

import psutil

PROGRAM_NAMES = {
    "lomara.deployment.node": "parent",
    "lomara.consensus.supervisor": "supervisor",
    "lomara.coordinator.server": "coordinator",
    "lomara.aggregator.worker": "worker",
    "lomara.gateway.worker": "worker",
    "lomara": "parent",
}
QUANTITIES = ("resident_mb", "descriptors", "disk_mb")


class Sample(NamedTuple):
    seconds: int
    name: str
    pid: int  # 0 for a directory.
    quantity: str
    value: float


def get_program_name(arguments: list[str]) -> str | None:
    if Path(arguments[0]).name == "etcd":
        return "etcd"
    if arguments[1:3] != ["-P", "-m"] or (name := PROGRAM_NAMES.get(arguments[3])) is None:
        return None
    return f"{name} {arguments[-1]}" if name == "worker" else name


def sample_processes(directories: list[Path], seconds: int) -> Iterator[Sample]:
    """A process belongs to the node or gateway whose directory is in its command line."""
    for process in psutil.process_iter(["cmdline"]):
        arguments = process.info["cmdline"] or []
        for directory in directories:
            is_member = any(f"{directory}/" in f"{argument}/" for argument in arguments)
            if is_member and (program := get_program_name(arguments)):
                name, pid = f"{directory.name} {program}", process.pid
                with contextlib.suppress(psutil.Error):
                    yield Sample(seconds, name, pid, "resident_mb", process.memory_info().rss / 1e6)
                    yield Sample(seconds, name, pid, "descriptors", process.num_fds())


def sample_disk(directory: Path, seconds: int) -> Sample:
    total_bytes = 0
    for path in directory.rglob("*"):
        with contextlib.suppress(FileNotFoundError):
            total_bytes += path.stat().st_size
    return Sample(seconds, directory.name, 0, "disk_mb", total_bytes / 1e6)


def collect_samples(cluster_directory: Path, interval_seconds: float) -> Iterator[Sample]:
    """Count time from the cluster's first process, and end when none is left."""
    start_time: float | None = None
    while True:
        directories = [*cluster_directory.glob("nodes/*"), *cluster_directory.glob("gateways/*")]
        seconds = 0 if start_time is None else round(time.monotonic() - start_time)
        if samples := list(sample_processes(directories, seconds)):
            start_time = start_time or time.monotonic()
            yield from samples
            with contextlib.suppress(FileNotFoundError):  # A subdirectory was deleted meanwhile.
                yield from (sample_disk(directory, seconds) for directory in directories)
        elif start_time is not None:
            return
        time.sleep(interval_seconds)


def print_summary(samples: list[Sample], period_seconds: int) -> None:
    series: defaultdict[tuple[str, str], list[Sample]] = defaultdict(list)
    for sample in samples:
        series[sample.quantity, sample.name].append(sample)
    # The last sample can precede the end of the last period by one interval.
    end_times = range(period_seconds, samples[-1].seconds + period_seconds // 10, period_seconds)
    for quantity in QUANTITIES:
        print(f"\n| {quantity} | restarts |", *(f"{time / 60:g} min |" for time in end_times))
        print("|", *itertools.repeat("--- |", 2 + len(end_times)))
        for name in sorted(name for kind, name in series if kind == quantity):
            own = series[quantity, name]
            windows = (
                [x.value for x in own if end_time - period_seconds / 3 < x.seconds <= end_time]
                for end_time in end_times
            )
            medians = (f"{statistics.median(x):.1f} |" if x else "|" for x in windows)
            print(f"| {name} | {len({x.pid for x in own}) - 1} |", *medians)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--interval-seconds", type=float, default=10.0)
    parser.add_argument("--period-seconds", type=int, default=900)
    arguments = parser.parse_args()
    directory = arguments.directory.resolve()
    directory.mkdir(parents=True, exist_ok=True)
    samples = []
    with (directory / "resources.csv").open("w", buffering=1, newline="") as file:
        writer = csv.writer(file)
        writer.writerow(Sample._fields)
        for sample in collect_samples(directory / "cluster", arguments.interval_seconds):
            writer.writerow(sample)
            samples.append(sample)
    print_summary(samples, arguments.period_seconds)


if __name__ == "__main__":
    main()
