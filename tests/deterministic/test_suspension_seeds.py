"""The seeded faults, on boxes whose leases are suspended, resumed and resliced at random."""

import os

import pytest

from deterministic.cluster import run_seed
from lomara.coordinator.replication import term
from lomara.protocol.timing import DEFAULT_TIMING

pytestmark = pytest.mark.slow

SEED_COUNT = 100 if os.environ.get("CI") else 20


@pytest.mark.parametrize("is_batched", [False, True])
def test_capacity_and_promises_hold_with_suspensions(is_batched, monkeypatch):
    if is_batched:
        monkeypatch.setattr(
            term, "get_frame_interval", lambda *counts: DEFAULT_TIMING.heartbeat_seconds
        )
    clusters = (run_seed(seed, has_suspension=True) for seed in range(is_batched, SEED_COUNT, 2))
    assert sum(box.suspension_count for cluster in clusters for box in cluster.boxes) > SEED_COUNT
