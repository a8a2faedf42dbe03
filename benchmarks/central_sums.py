"""Measure the bytes and the waits of gateways' sums at the centre, on real processes.

It runs some of the consortium's tasks, `quantized` and at their true sizes, on a few sites with
gateways. See journal/sums-by-bytes.md.
"""

import argparse
import os
import sys
import tempfile
import tomllib
from collections import Counter
from pathlib import Path

import msgspec
import numpy as np
from time_table.records import Span, read_lines

from lomara.simulation.bench.workload import BenchOptions, run_workload
from lomara.simulation.workload import Scale, find_workload

TRACING_DIRECTORY = Path(__file__).parent / "time_table" / "tracing"
REPORT_KEYS = ("is_broken", "lease_count", "updates_per_second", "publish_lag_seconds")


def write_workload(path: Path, arguments: argparse.Namespace) -> None:
    workload = tomllib.loads(find_workload("consortium").read_text())
    workload["duration_seconds"] = arguments.seconds
    workload["fleet"]["site_count"] = arguments.site_count
    workload["tasks"] = [task for task in workload["tasks"] if task["name"] in arguments.tasks]
    workload["events"] = []
    if arguments.kill_at:
        workload["events"] = [
            {"at_seconds": arguments.kill_at, "action": "kill", "target": "leader"}
        ]
    path.write_bytes(msgspec.toml.encode(workload))


def print_waits(name: str, spans: list[Span]) -> None:
    seconds = np.percentile([span.end - span.start for span in spans], [50, 90, 99])
    activities = Counter()
    for span in spans:
        for _, _, phase_activities in span.phases:
            activities.update(phase_activities)
    shares = ", ".join(f"{x} {n / activities.total():.0%}" for x, n in activities.most_common(4))
    print(f"{name}: {len(spans)}; 50%, 90%, 99%: {seconds.round(2)} s; {shares}")


def print_spans(directory: Path, upload_bytes: float) -> None:
    by_process = {path.stem: list(read_lines(path, Span)) for path in directory.glob("*.spans")}
    spans = [span for items in by_process.values() for span in items if not span.error]
    sums = [span for span in spans if span.type == "PutSum"]
    print_waits("sums at the centre", sums)
    batches = [span for span in spans if span.name == "batch" and span.leases]
    print_waits("sums at the gateways", batches)
    phase_seconds = Counter()
    for span in (rounds := [span for span in spans if span.name == "round"]):
        for name, seconds, _ in span.phases:
            phase_seconds[name] += seconds / len(rounds)
    print("a round's mean seconds:", ", ".join(f"{x} {n:.2f}" for x, n in phase_seconds.items()))
    compactions = [span for span in spans if span.type == "CompactSums"]
    repairs = [span for span in spans if span.name == "repair"]
    sum_bytes, copy_bytes, compaction_bytes, repair_bytes = (
        sum(span.size for span in items) for items in (sums, batches, compactions, repairs)
    )
    print(
        f"MB received: sums {sum_bytes / 1e6:.0f}, their copies {copy_bytes / 1e6:.0f}, "
        f"{len(compactions)} compactions {compaction_bytes / 1e6:.0f}, "
        f"repairs {repair_bytes / 1e6:.0f}"
    )
    ratio = (sum_bytes + copy_bytes + compaction_bytes) / upload_bytes
    print(f"without repairs, over the {upload_bytes / 1e6:.0f} MB of the boxes: {ratio:.2f}")
    worker_bytes = [
        sum(span.size for span in items if span.type == "PutSum")
        for process, items in by_process.items()
        if process.startswith("aggregator")
    ]
    print("each worker's sums:", " ".join(f"{x / sum_bytes:.0%}" for x in sorted(worker_bytes)))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--tasks", nargs="+", default=["fracture", "triage-acuity", "arrhythmia"])
    parser.add_argument("--site-count", type=int, default=5)
    parser.add_argument("--fleet-scale", type=float, default=0.05)
    parser.add_argument("--time-scale", type=float, default=3.0)
    parser.add_argument("--seconds", type=float, default=480.0, help="of the workload")
    parser.add_argument("--hold-seconds", type=float, default=15.0, help="of the gateways")
    parser.add_argument("--kill-at", type=float, help="workload seconds; kills the leader's node")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        write_workload(path := directory / "workload.toml", arguments)
        os.environ["TRACE_DIRECTORY"] = name
        os.environ["PYTHONPATH"] = os.pathsep.join([str(TRACING_DIRECTORY), *sys.path[1:]])
        scale = Scale(fleet_scale=arguments.fleet_scale, time_scale=arguments.time_scale)
        options = BenchOptions(
            worker_count=1,
            drain_seconds=0,
            encoding="quantized",
            gateway_hold_seconds=arguments.hold_seconds,
        )
        report, _ = run_workload(path, scale, options)
        print_spans(directory, 1e6 * report.box_upload_mb_per_second * report.duration_seconds)
    for key in REPORT_KEYS:
        print(f"{key}: {getattr(report, key)}")


if __name__ == "__main__":
    main()
