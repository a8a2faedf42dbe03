"""A failing seed replays with `pytest tests/deterministic/test_cell_seeds.py -k SEED`."""

import os

import pytest

from deterministic.cell_cluster import CellCluster
from deterministic.cluster import run_seed
from lomara.core.rounds import packed_parts

pytestmark = pytest.mark.slow

SEED_COUNT = 30 if os.environ.get("CI") else 6


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_promises_hold_while_either_side_fails_after_each_step(seed, monkeypatch):
    if seed % 3 == 0:
        monkeypatch.setattr(packed_parts, "MIN_PACKED_ENTRY_COUNT", 1)
    cluster = run_seed(seed, seed % 2 == 1, CellCluster)

    assert cluster.step_fault_counts
    assert cluster.move_count
    answered_boxes = {lease.partition(":")[0] for lease in cluster.auditor.published["steady"]}
    assert len({box.site for box in cluster.boxes if box.name in answered_boxes}) > 1


def test_seed_replays_the_same_logs():
    first, second = (run_seed(1, cluster_class=CellCluster) for _ in range(2))

    assert [log.store.batches for log in first.logs] == [log.store.batches for log in second.logs]
