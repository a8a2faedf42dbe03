"""The seeded faults, with tasks that compete for the boxes' memory and GPUs."""

import os

import pytest
from msgspec.structs import replace

from deterministic.cluster import Cluster, run_seed
from deterministic.queuing import QueuingCluster

pytestmark = pytest.mark.slow

SEED_COUNT = 20 if os.environ.get("CI") else 5


@pytest.mark.parametrize("seed", range(SEED_COUNT))
@pytest.mark.parametrize("base_class", [Cluster, QueuingCluster])
def test_no_box_exceeds_its_memory_or_gpus(base_class, seed):
    class ResourceCluster(base_class):
        def __init__(self, seed, has_suspension=False):
            super().__init__(seed, has_suspension)
            for box in self.boxes:
                box.capacity = replace(box.capacity, memory_mb=1000, gpus=1)

        async def _submit_task(self, name, **keys):
            needs = {"memory_mb": self.generator.choice((300, 600, 900))}
            needs["gpus"] = self.generator.choice((0, 0, 1))
            await super()._submit_task(name, **keys, **needs)

    cluster = run_seed(seed, seed % 2 == 1, ResourceCluster)

    assert any(box.reserving_start_count for box in cluster.boxes)
