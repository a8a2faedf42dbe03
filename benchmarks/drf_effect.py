"""Print each tenant's dominant share of compute and uplink, with DRF and without it.

python benchmarks/drf_effect.py consortium --fleet-scale 0.25

Without DRF, no job gets more than its least target, and slices follow throughput alone.
"""

import argparse
import math
import os
from collections import defaultdict
from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor
from contextlib import nullcontext
from functools import partial
from unittest.mock import patch

os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")

import numpy as np

from lomara.scheduling.jobs import JobState
from lomara.simulation.virtual.simulator import Simulator
from lomara.simulation.workload import Scale, Workload, load_workload
from lomara.verification.report import create_report

FIRST_SAMPLE_SECONDS = 600
SAMPLE_SECONDS = 30


def skip_drf(jobs: Sequence[JobState], *_: object) -> None:
    for job in jobs:
        job.uplink_weight = math.sqrt(job.upload_megabits * job.lease_seconds) + 1e-9


def measure_shares(workload: Workload, uses_drf: bool) -> tuple[dict[str, np.ndarray], str]:
    """Return each tenant's mean shares of compute and uplink, and a summary of the run."""
    times = range(FIRST_SAMPLE_SECONDS, int(workload.duration_seconds), SAMPLE_SECONDS)
    shares: dict[str, np.ndarray] = defaultdict(partial(np.zeros, 2))
    with nullcontext() if uses_drf else patch("lomara.scheduling.lag.apply_drf", skip_drf):
        simulator = Simulator(workload)
        for time in times:
            simulator.run_until(time)
            state = simulator.controller.state
            boxes = [box for box in state.boxes.values() if box.worker]
            total = np.sum([(b.capacity.compute_units, b.capacity.uplink_mbps) for b in boxes], 0)
            for lease in (lease for box in boxes for lease in box.leases.values()):
                if lease.running and not lease.suspended:
                    tenant = state.tasks[lease.tasks[0]].spec.tenant
                    shares[tenant] += (lease.compute_units, lease.uplink_mbps) / total / len(times)
        report = create_report(simulator.run(), include_bound=False)
    return shares, (
        f"worst_share {report.worst_share:.3f}, useful {report.worst_useful_share:.3f}, "
        f"{report.updates_per_hour:,.0f} updates an hour"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload")
    parser.add_argument("--fleet-scale", type=float, default=1.0)
    arguments = parser.parse_args()
    workload = load_workload(arguments.workload, Scale(arguments.fleet_scale))
    with ProcessPoolExecutor(2) as executor:
        runs = list(executor.map(partial(measure_shares, workload), (True, False)))
    print(f"{'tenant':<18}weight{'with DRF':>16}{'without':>16}")
    for tenant, weight in workload.tenant_weights.items():
        cells = (
            f"{shares[tenant].max():.3f} {('compute', 'uplink')[shares[tenant].argmax()]}"
            for shares, _ in runs
        )
        print(f"{tenant:<18}{weight:>6g}" + "".join(f"{cell:>16}" for cell in cells))
    print(f"with DRF: {runs[0][1]}\nwithout: {runs[1][1]}")


if __name__ == "__main__":
    main()
