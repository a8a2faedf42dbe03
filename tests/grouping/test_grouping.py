from collections.abc import Iterator

import numpy as np
import pytest

from lomara.core.state import RoundSummary
from lomara.grouping.affinity import measure_cosine_affinity, measure_lookahead_affinity
from lomara.grouping.decision import (
    MAX_ROUND_COUNT,
    MAX_STALLED_ROUND_COUNT,
    MIN_PLATEAU_ROUND_COUNT,
    decide_split,
)
from lomara.grouping.partition import find_partition, search_locally
from lomara.simulation.learning.grouping_runs import (
    LAYOUTS,
    create_federation,
    group_by_cluster,
    run_fixed_split,
    run_measured_split,
)

TASKS = ["a", "b", "c"]
AFFINITY = [[1.0, -0.05, 0.2], [-0.05, 1.0, -0.05], [0.2, -0.05, 1.0]]
GROUPS = [["a", "c"], ["b"]]


def enumerate_partitions(size: int) -> Iterator[list[list[int]]]:
    if size == 0:
        yield []
        return
    for groups in enumerate_partitions(size - 1):
        yield [*groups, [size - 1]]
        for index, group in enumerate(groups):
            yield [*groups[:index], [*group, size - 1], *groups[index + 1 :]]


def score_partition(scores, groups):
    return sum(scores[np.ix_(group, group)].sum() for group in groups)


def create_symmetric_noise(seed, size):
    upper = np.triu(np.random.default_rng(seed).standard_normal((size, size)), k=1)
    return upper + upper.T


def run_decision(losses, affinity=AFFINITY, count=200):
    """Return the round after which the decision is made, and the groups."""
    summaries = []
    for loss in losses:
        summaries.append(RoundSummary(affinity, count if affinity else 0, [loss] * 3))
        if groups := decide_split(TASKS, summaries):
            return len(summaries), groups
    return None


@pytest.mark.parametrize("seed", range(20))
def test_small_search_finds_the_optimum(seed):
    scores = create_symmetric_noise(seed, 1 + seed % 7)

    groups = find_partition(scores)

    expected = max(score_partition(scores, other) for other in enumerate_partitions(len(scores)))
    assert score_partition(scores, groups) == pytest.approx(expected)
    assert sorted(index for group in groups for index in group) == list(range(len(scores)))


@pytest.mark.parametrize("seed", range(10))
def test_local_search_is_near_the_optimum(seed):
    scores = create_symmetric_noise(seed, 10)
    optimum = score_partition(scores, find_partition(scores))
    assert score_partition(scores, search_locally(scores)) >= 0.95 * optimum


@pytest.mark.parametrize("size", [30, 64])
def test_large_family_recovers_noisy_planted_groups(size):
    clusters = np.random.default_rng(size).permutation(np.arange(size) % 5)
    scores = np.where(clusters[:, None] == clusters, 0.15, -0.06)

    groups = find_partition(scores + 0.05 * create_symmetric_noise(size, size))

    assert groups == group_by_cluster(range(size), clusters)


def test_cosine_spans_all_trunk_tensors_and_is_zero_for_a_zero_gradient():
    gradients = [[[3.0], [[4.0]]], [[1.0], [[0.0]]], [[0.0], [[0.0]]]]
    expected = [[1, 0.6, 0], [0.6, 1, 0], [0, 0, 0]]
    np.testing.assert_allclose(measure_cosine_affinity(gradients), expected)


def test_lookahead_is_indexed_by_recipient_then_source():
    optima = np.array([1.0, -2.0])

    matrix = measure_lookahead_affinity(
        [np.zeros(1)], [[[-2.0]], [[4.0]]], lambda trunk: (trunk[0] - optima) ** 2, 0.25
    )

    np.testing.assert_allclose(matrix, [[0.75, -3], [1 - 2.5**2 / 4, 0.75]])


@pytest.mark.parametrize(
    ("fall_per_round", "expected_round"), [(0.04, 5), (0.004, 39), (0.0005, MAX_ROUND_COUNT)]
)
def test_split_time_follows_training_progress(fall_per_round, expected_round):
    assert run_decision(1 - fall_per_round * np.arange(200)) == (expected_round, GROUPS)


def test_small_rounds_are_pooled_before_deciding():
    losses = 0.5 ** np.arange(30)
    assert run_decision(losses, count=200) == (4, GROUPS)
    assert run_decision(losses, count=3) == (15, GROUPS)


def test_loss_that_levels_off_early_still_leads_to_a_decision():
    losses = 0.95 + 0.05 * 0.5 ** np.arange(50)
    assert run_decision(losses) == (MIN_PLATEAU_ROUND_COUNT, GROUPS)


@pytest.mark.parametrize("loss", [None, 0.0, 1.0, -1.0])
def test_job_without_loss_progress_is_decided_at_the_round_limit(loss):
    assert run_decision([loss] * 100) == (MAX_STALLED_ROUND_COUNT, GROUPS)


def test_job_whose_trainer_measures_no_affinity_stays_merged():
    assert run_decision(0.9 ** np.arange(100), affinity=None) == (MAX_STALLED_ROUND_COUNT, [TASKS])


def test_task_without_gradient_is_separated():
    affinity = [[1.0, 0.0, 0.2], [0.0, 0.0, 0.0], [0.2, 0.0, 1.0]]
    assert run_decision(0.9 ** np.arange(9), affinity) == (4, GROUPS)


@pytest.mark.parametrize("layout", LAYOUTS)
def test_measured_affinity_recovers_the_planted_partition(layout):
    federation = create_federation(layout, seed=100)
    run = run_measured_split(federation, "cosine", stop_at_split=True)
    assert run.groups == group_by_cluster(federation.task_names, LAYOUTS[layout])


@pytest.mark.slow
def test_merge_and_split_beats_independent_training_at_equal_cost():
    federation = create_federation("3+3", seed=100)
    singletons = [[name] for name in federation.task_names]

    run = run_measured_split(federation, "cosine")

    assert run.curve[-1].cost <= 300
    assert run.curve[-1].loss < 0.98 * np.mean(run_fixed_split(federation, singletons, 0, 0.1))
