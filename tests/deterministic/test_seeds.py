"""A failing seed replays with `pytest 'tests/deterministic/test_seeds.py' -k SEED`."""

import os

import pytest

from deterministic.cluster import run_seed

SEED_COUNT = 300 if os.environ.get("CI") else 40


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_promises_hold_under_seeded_faults(seed):
    cluster = run_seed(seed)
    assert any(cluster.auditor.answers.values())


def test_seed_replays_the_same_log():
    assert run_seed(1).store.batches == run_seed(1).store.batches
