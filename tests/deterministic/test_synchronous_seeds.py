"""Rounds that one commit publishes, under random faults and under a fault at each step."""

import itertools

import pytest

from deterministic.cluster import run_seed
from deterministic.synchronous import (
    ACTIONS,
    STEPS,
    TARGETS,
    StepFault,
    SynchronousCluster,
    run_step_faults,
)
from lomara.core.commands import CommitRound, PublishRound

pytestmark = pytest.mark.slow


@pytest.mark.parametrize("first_seed", range(0, 20, 10))
def test_promises_hold_under_seeded_faults(first_seed):
    seeds = range(first_seed, first_seed + 10)

    clusters = [run_seed(seed, cluster_class=SynchronousCluster) for seed in seeds]

    for command_type in (CommitRound, PublishRound):
        assert any(cluster.count_commands(command_type) for cluster in clusters)


@pytest.mark.parametrize("step", STEPS)
def test_promises_hold_if_the_leader_or_the_worker_fails_at_the_step(step):
    faults = [StepFault(step, *case) for case in itertools.product(TARGETS, ACTIONS)]

    assert run_step_faults(faults, seed=1) == faults
