"""Simulating the tasks that missed their share again, each with the fleet to itself."""

import multiprocessing
import os
from concurrent.futures import ProcessPoolExecutor
from functools import partial

from lomara.simulation.virtual.simulator import Simulator
from lomara.simulation.workload import Workload
from lomara.verification.misses import compute_solo_share
from lomara.verification.share import Entitlements

# A smaller fleet is simulated in less time than a new process needs for its imports.
MIN_PARALLEL_BOX_COUNT = 1000
# Of all processes together. Each box takes about 10 kB.
MAX_PARALLEL_BOX_COUNT = 600_000


def simulate_alone(
    workload: Workload,
    entitlements: dict[str, Entitlements],
    process_count: int = 1,
    gateway_hold_seconds: float | None = None,
) -> list[float | None]:
    """Return the worst share of each task in `entitlements`."""
    simulate = partial(_simulate_task, workload, gateway_hold_seconds)
    max_process_count = MAX_PARALLEL_BOX_COUNT // workload.fleet.box_count
    process_count = min(process_count, len(entitlements), max_process_count)
    if process_count <= 1 or workload.fleet.box_count < MIN_PARALLEL_BOX_COUNT:
        return list(map(simulate, entitlements, entitlements.values()))
    os.environ["PYTHONSAFEPATH"] = "1"  # The processes import nothing from the working directory.
    with ProcessPoolExecutor(process_count, multiprocessing.get_context("spawn")) as executor:
        return list(executor.map(simulate, entitlements, entitlements.values()))


def _simulate_task(
    workload: Workload, gateway_hold_seconds: float | None, name: str, entitlements: Entitlements
) -> float | None:
    simulator = Simulator(workload, solo_task=name, gateway_hold_seconds=gateway_hold_seconds)
    return compute_solo_share(simulator.run(), entitlements)
