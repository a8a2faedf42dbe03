"""The seeded faults, with gateways that crash, pause, are cut off and lose their disks."""

import os

import pytest

from deterministic.cluster import run_seed
from deterministic.gateway_cluster import GatewayCluster, PooledGatewayCluster

pytestmark = pytest.mark.slow

SEED_COUNT = 40 if os.environ.get("CI") else 20


@pytest.mark.parametrize("has_suspension", [False, True])
def test_promises_and_min_sum_size_hold_with_faulty_gateways(has_suspension):
    seeds = range(has_suspension, SEED_COUNT, 2)
    clusters = [run_seed(seed, has_suspension, GatewayCluster) for seed in seeds]

    for min_sum_size in (1, 2):
        assert any(
            cluster.auditor.answers.get(lease)
            for cluster in clusters
            if cluster.policy.min_sum_size == min_sum_size
            for lease in cluster.sent_sums
        )


def test_no_sums_overlap_and_tasks_continue_after_faults_that_follow_a_sum():
    clusters = [run_seed(seed, seed % 2 == 1, PooledGatewayCluster) for seed in (1, 4, 5, 17)]

    assert sum(cluster.repeated_sum_count for cluster in clusters) > 0


def test_seed_with_gateways_replays_the_same_log():
    first, second = (run_seed(1, cluster_class=GatewayCluster) for _ in range(2))

    assert first.store.batches == second.store.batches


@pytest.mark.parametrize("seed", [36, 50, 54, 72])
def test_update_that_a_gateway_cannot_send_does_not_stall_its_task(seed):
    """run_seed fails if a task stops publishing."""
    assert run_seed(seed, False, GatewayCluster).sent_sums
