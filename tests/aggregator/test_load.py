"""A worker's credits follow its measured load, and new transfers queue behind other work."""

import asyncio
import time

import pytest

from lomara.aggregator import load
from lomara.aggregator.load import NOMINAL_LEASES_PER_SECOND, CreditEstimator, LoadMonitor


def estimate_capacity(*phases):
    """Each phase is (seconds, work, utilization, delay_seconds). 1 is the nominal capacity."""
    estimator = CreditEstimator()
    for seconds, *sample in phases:
        for _ in range(2 * seconds):
            estimator.add_sample(0.5, *sample)
    return estimator.compute_credits().leases_per_second / NOMINAL_LEASES_PER_SECOND


@pytest.mark.parametrize("capacity", [0.1, 0.5, 4.0])
@pytest.mark.parametrize("utilization", [0.7, 1.0])
def test_credits_approach_the_measured_capacity(capacity, utilization):
    phase = (30, capacity * utilization, utilization, load.TARGET_DELAY_SECONDS)

    assert estimate_capacity(phase) == pytest.approx(capacity, rel=0.1)


def test_queue_lowers_the_credits_below_the_rate_served_until_it_ends():
    overload = (30, 0.5, 1.0, 20.0)

    assert estimate_capacity(overload) < 0.3
    assert estimate_capacity(overload, (10, 0.25, 0.5, 0.0)) > 0.5


def test_credits_recover_within_seconds_of_a_mass_reconnection():
    assert estimate_capacity((30, 0.05, 1.0, 0.0), (6, 0.05, 0.1, 0.0)) > 0.25


def test_work_other_than_transfers_leaves_the_credits_of_an_idle_worker():
    assert estimate_capacity((600, 0.0, 1.0, 0.0)) >= 1


async def test_late_event_loop_queues_transfers_and_admits_work_in_progress_first():
    monitor, admitted = LoadMonitor(), []

    async def start_step(step):
        await monitor.wait_for_admission(step)
        admitted.append(step)

    runner = asyncio.create_task(monitor.run())
    await asyncio.sleep(0)
    time.sleep(load.TICK_SECONDS + 2 * load.MAX_ITERATION_SECONDS)
    assert monitor.is_congested

    await asyncio.gather(*map(start_step, ["download", "upload", "quantum"] * 50))
    runner.cancel()

    assert admitted == ["quantum"] * 50 + ["upload"] * 50 + ["download"] * 50
