"""A failing seed replays with `pytest 'tests/deterministic/test_seeds.py' -k SEED`."""

import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from deterministic.cluster import run_seed
from deterministic.digests import CLUSTER_CLASSES
from lomara.coordinator.replication import term
from lomara.leadership import controller
from lomara.protocol.timing import DEFAULT_TIMING

SEED_COUNT = 300 if os.environ.get("CI") else 40
FAST_SEED_COUNT = 8
SEEDS = [
    *range(FAST_SEED_COUNT),
    *(pytest.param(seed, marks=pytest.mark.slow) for seed in range(FAST_SEED_COUNT, SEED_COUNT)),
]


@pytest.mark.parametrize("seed", SEEDS)
def test_promises_hold_under_seeded_faults(seed):
    cluster = run_seed(seed)
    assert any(cluster.auditor.answers.values())


def test_seed_replays_the_same_log():
    assert run_seed(1).store.batches == run_seed(1).store.batches


def read_log_digests(hash_seed):
    return subprocess.check_output(
        [sys.executable, "-m", "deterministic.digests", "0"],
        cwd=Path(__file__).parents[1],
        env=os.environ | {"PYTHONHASHSEED": str(hash_seed)},
        text=True,
    ).splitlines()


@pytest.mark.slow
def test_seed_replays_the_same_logs_with_another_hash_seed():
    with ThreadPoolExecutor() as pool:
        first, second = pool.map(read_log_digests, (1, 2))

    assert len(first) == len(CLUSTER_CLASSES)
    assert first == second


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(10))
def test_seed_with_the_batching_of_a_large_cluster(seed, monkeypatch):
    """Grants are then decided during an append, and frames carry the orders of several batches."""
    monkeypatch.setattr(controller, "MAX_DECISIONS_PER_PLAN", 1)
    monkeypatch.setattr(
        term, "get_frame_interval", lambda *counts: DEFAULT_TIMING.heartbeat_seconds
    )
    run_seed(seed)
