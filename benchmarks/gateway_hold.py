"""Compare gateways' hold times in the simulator. It prints one JSON line for each run.

python benchmarks/gateway_hold.py consortium none 30 60 150 300 --fail-at 1000
"""

import argparse
import gc
import json
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor
from functools import partial

import numpy as np
from msgspec.structs import replace

from lomara.simulation.virtual.simulator import Simulator
from lomara.simulation.workload import Scale, WorkloadEvent, load_workload
from lomara.verification.history import BoxUp
from lomara.verification.report import create_report
from lomara.verification.run import index_history

PEAK_WINDOW_SECONDS = 10


def compute_peak(changes):
    """Return the highest running total of (time, change) pairs."""
    return float(np.cumsum([change for _, change in sorted(changes)]).max())


def measure_history(events):
    run = index_history(events)
    sites = {event.box: event.site for event in events if type(event) is BoxUp}
    disk_changes, lost_counts, lost_seconds = defaultdict(list), Counter(), 0.0
    for lease in run.leases.values():
        size_gb = run.tasks[lease.start.tasks[0]].update_mb / 1e3
        if lease.ack_time is not None:
            changes = disk_changes[sites[lease.start.box]]
            changes += [(lease.end_time, size_gb), (lease.ack_time, -size_gb)]
        elif lease.outcome != "vanished":
            lost_counts[lease.outcome] += 1
            lost_seconds += lease.end_time - lease.start.time
    staleness = [
        version.version - 1 - lease.start.base_versions[0]
        for version, manifest in zip(run.versions, run.manifests, strict=True)
        for lease in manifest
    ]
    peaks = sorted(map(compute_peak, disk_changes.values()))
    return {
        "mean_staleness": np.mean(staleness),
        "held_gb_largest_site": peaks[-1],
        "held_gb_median_site": peaks[len(peaks) // 2],
        "unacknowledged_leases": dict(lost_counts),
        "unacknowledged_lease_hours": lost_seconds / 3600,
    }


def simulate(workload, hold_text):
    gc.disable()
    hold_seconds = None if hold_text == "none" else float(hold_text)
    simulator = Simulator(workload, gateway_hold_seconds=hold_seconds)
    totals, reserved_gb = [], Counter()
    for time in range(0, int(workload.duration_seconds), PEAK_WINDOW_SECONDS):
        simulator.run_until(time)
        totals.append(simulator.get_central_bytes())
        for worker in simulator.controller.state.workers.values():
            site = worker.info.site
            reserved_gb[site] = max(reserved_gb[site], worker.reserved_bytes / 1e9)
    central_gb, site_gb = reserved_gb.pop(""), sorted(reserved_gb.values()) or [0.0]
    events = simulator.run()
    report = create_report(events, include_bound=False)
    peaks = np.diff(totals, axis=0).max(axis=0) / 1e6 / PEAK_WINDOW_SECONDS
    result = {
        "hold_seconds": hold_seconds,
        "broken": [name for name, item in report.promises.items() if item.verdict == "broken"],
        "worst_useful_share": report.worst_useful_share,
        "updates_per_hour": report.updates_per_hour,
        "slow_box_participation": report.slow_box_participation,
        "max_publish_lag_seconds": report.publish_lag_seconds.max,
        "ingress_mb_per_second": report.central_ingress_mb_per_second,
        "ingress_ratio": report.box_upload_mb_per_second / report.central_ingress_mb_per_second,
        "peak_ingress_mb_per_second": peaks[0],
        "egress_mb_per_second": report.central_egress_mb_per_second,
        "egress_ratio": report.box_upload_mb_per_second / report.central_egress_mb_per_second,
        "peak_egress_mb_per_second": peaks[1],
        "reserved_gb_centre": central_gb,
        "reserved_gb_largest_site": site_gb[-1],
        "reserved_gb_median_site": site_gb[len(site_gb) // 2],
        "ack_p50_seconds": report.ack_latency_seconds.p50,
        "ack_p99_seconds": report.ack_latency_seconds.p99,
    } | measure_history(events)
    return {key: round(x, 3) if isinstance(x, float) else x for key, x in result.items()}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload")
    parser.add_argument("holds", nargs="+", help="hold_seconds, or `none` for no gateways")
    parser.add_argument("--fleet-scale", type=float, default=1.0)
    parser.add_argument("--duration-seconds", type=float)
    parser.add_argument("--fail-at", type=float, help="kill the largest site's gateway for good")
    parser.add_argument("--processes", type=int, default=4)
    arguments = parser.parse_args()
    workload = load_workload(arguments.workload, Scale(arguments.fleet_scale))
    if arguments.duration_seconds is not None:
        workload = replace(workload, duration_seconds=arguments.duration_seconds)
    if arguments.fail_at is not None:
        fault = WorkloadEvent(arguments.fail_at, "kill", "gateway")
        workload = replace(workload, events=(*workload.events, fault))
    with ProcessPoolExecutor(arguments.processes, max_tasks_per_child=1) as executor:
        for result in executor.map(partial(simulate, workload), arguments.holds):
            print(json.dumps(result), flush=True)


if __name__ == "__main__":
    main()
