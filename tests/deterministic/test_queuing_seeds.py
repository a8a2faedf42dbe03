"""The seeded faults, on boxes that start queued grants by themselves."""

import os

import pytest

from deterministic.cluster import run_seed
from deterministic.queuing import (
    LEADER_FAULTS,
    DirectedCluster,
    DirectedGatewayCluster,
    QueuingCluster,
    QueuingGatewayCluster,
)

pytestmark = pytest.mark.slow

SEED_COUNT = 60 if os.environ.get("CI") else 20
SEEDS_PER_TEST = 20  # All seeds in one test would approach its timeout.


@pytest.mark.parametrize("first_seed", range(0, SEED_COUNT, SEEDS_PER_TEST))
@pytest.mark.parametrize("cluster_class", [QueuingCluster, QueuingGatewayCluster])
def test_capacity_and_promises_hold_with_queued_grants(cluster_class, first_seed):
    seeds = range(first_seed, first_seed + SEEDS_PER_TEST)
    clusters = [run_seed(seed, seed % 2 == 1, cluster_class) for seed in seeds]

    start_count = sum(box.queued_start_count for cluster in clusters for box in cluster.boxes)
    assert start_count > 5 * SEEDS_PER_TEST


@pytest.mark.parametrize("seed", range(10))
@pytest.mark.parametrize("cluster_class", [DirectedCluster, DirectedGatewayCluster])
def test_promises_hold_when_each_leader_fault_finds_a_queued_grant(cluster_class, seed):
    cluster = run_seed(seed, seed % 2 == 1, cluster_class)

    assert sorted(cluster.completed_faults) == sorted(LEADER_FAULTS)
    assert cluster.count_queued_starts() > 5
