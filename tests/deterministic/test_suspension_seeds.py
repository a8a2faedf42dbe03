"""The seeded faults, on boxes whose leases are suspended, resumed and resliced at random."""

import os

import pytest

from deterministic.cluster import run_seed
from lomara.coordinator.replication import term
from lomara.protocol.timing import DEFAULT_TIMING

pytestmark = pytest.mark.slow

SEED_COUNT = 100 if os.environ.get("CI") else 20
SEEDS_PER_TEST = 20  # All seeds in one test would approach its timeout.


@pytest.mark.parametrize("first_seed", range(0, SEED_COUNT, SEEDS_PER_TEST))
@pytest.mark.parametrize("is_batched", [False, True])
def test_capacity_and_promises_hold_with_suspensions(is_batched, first_seed, monkeypatch):
    if is_batched:
        monkeypatch.setattr(
            term, "get_frame_interval", lambda *counts: DEFAULT_TIMING.heartbeat_seconds
        )
    seeds = range(first_seed + is_batched, first_seed + SEEDS_PER_TEST, 2)
    clusters = (run_seed(seed, has_suspension=True) for seed in seeds)
    suspension_count = sum(box.suspension_count for cluster in clusters for box in cluster.boxes)
    assert suspension_count > SEEDS_PER_TEST
