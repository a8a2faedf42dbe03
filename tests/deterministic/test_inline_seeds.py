"""The seeded faults, on boxes whose updates travel on their control connections."""

from collections import Counter

import pytest
from msgspec.structs import replace

from deterministic.cell_cluster import CellCluster
from deterministic.cluster import run_seed
from deterministic.queuing import QueuingCluster, QueuingGatewayCluster
from lomara.protocol.box import INLINE_FEATURE

pytestmark = pytest.mark.slow


@pytest.mark.parametrize(
    ("base_class", "seed_count"),
    [(QueuingCluster, 10), (QueuingGatewayCluster, 10), (CellCluster, 2)],
)
def test_promises_hold_when_inline_uploads_are_lost_or_discarded(base_class, seed_count):
    class InlineCluster(base_class):
        def __init__(self, seed, has_suspension=False):
            super().__init__(seed, has_suspension)
            for box in self.boxes[:-1]:
                features = (*box.capacity.features, INLINE_FEATURE)
                box.capacity = replace(box.capacity, features=features)

    clusters = [run_seed(seed, seed % 2 == 1, InlineCluster) for seed in range(seed_count)]

    counts = sum((box.inline_counts for cluster in clusters for box in cluster.boxes), Counter())
    assert counts["sent"] > 5 * seed_count
    assert counts["repeated"] > seed_count / 2
