"""Which workers serve a short round of few leases."""

from collections import Counter

import pytest
from support.scenario import WORKER, Scenario

from lomara.core.commands import StartSession
from lomara.leadership.short_rounds import choose_round_worker, compute_worker_count
from lomara.protocol.link import WorkerInfo
from lomara.protocol.placement import SHORT_ROUND_SECONDS, rank_workers


def create_scenario(model_bytes, round_seconds=1.0, update_count=8):
    """Six workers on three nodes, of which node0 and node1 hold the latest model."""
    scenario = Scenario()
    for name in [f"node{node}/{index}" for node in range(3) for index in range(2)]:
        if name != WORKER:
            scenario.apply(StartSession(WorkerInfo(name, name[:-2], "", "", "", 10**12), name))
    scenario.submit(target_updates=1)
    scenario.advance(round_seconds)
    scenario.upload(scenario.grant("a"))
    scenario.report(scenario.create_aggregation_report())
    job = scenario.get_job()
    job.download_bytes = job.upload_bytes = model_bytes
    scenario.state.tasks["task"].versions[-1].update_count = update_count
    return scenario


def route_leases(scenario, lease_count, has_credit=lambda name, size: True):
    state, job, counts = scenario.state, scenario.get_job(), Counter()
    for _ in range(lease_count):
        name = choose_round_worker(state, job, state.workers, has_credit)
        counts[name] += 1
        if name:
            state.workers[name].reserved_bytes += job.upload_bytes
    return counts


def list_holders(scenario):
    ranked = rank_workers(scenario.get_job().name, scenario.state.workers)
    return [next(name for name in ranked if name.startswith(node)) for node in ("node0", "node1")]


def test_small_round_is_divided_between_the_holders_of_its_model():
    scenario = create_scenario(2 * 10**6)

    assert route_leases(scenario, 8) == dict.fromkeys(list_holders(scenario), 4)


@pytest.mark.parametrize(
    ("lease_count", "model_mb", "expected_count"), [(4, 2, 2), (8, 20, 4), (8, 200, 4), (32, 2, 5)]
)
def test_more_or_larger_leases_get_more_workers(lease_count, model_mb, expected_count):
    assert compute_worker_count(lease_count, model_mb * 10**6, copy_count=2) == expected_count


@pytest.mark.parametrize(
    "settings", [{"round_seconds": 2 * SHORT_ROUND_SECONDS}, {"update_count": 256}]
)
def test_long_or_large_round_is_left_to_the_router(settings):
    assert route_leases(create_scenario(2 * 10**6, **settings), 8) == {None: 8}


@pytest.mark.parametrize("cause", ["credit", "load"])
def test_holder_without_credit_or_with_other_jobs_load_gets_no_lease(cause):
    scenario = create_scenario(2 * 10**6)
    busy_holder, other_holder = list_holders(scenario)
    scenario.state.workers[busy_holder].reserved_bytes = 10**8 * (cause == "load")

    counts = route_leases(scenario, 4, lambda name, size: name != busy_holder or cause == "load")

    assert counts == {other_holder: 4}
