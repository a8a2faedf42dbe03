"""The seeded faults, while a task's max_staleness rises and falls."""

import asyncio

import pytest

from deterministic.cluster import FAULT_SECONDS, Cluster, run_seed
from lomara.core.commands import UpdateTask

pytestmark = pytest.mark.slow

TASKS = ("first", "second")


class StalenessCluster(Cluster):
    async def _administer(self):
        for name in TASKS:
            await self._submit_task(name, max_staleness=2, round_seconds=1.5)
        while asyncio.get_running_loop().time() < FAULT_SECONDS - 6:
            await asyncio.sleep(self.generator.uniform(0, 2))
            changes = {"max_staleness": self.generator.choice((0, 1, 2, 2))}
            await self._execute(UpdateTask(self.generator.choice(TASKS), changes))


def test_only_updates_acknowledged_earlier_exceed_a_lowered_max_staleness():
    clusters = [run_seed(seed, cluster_class=StalenessCluster) for seed in range(8)]

    assert any(cluster.auditor.exempt_update_count for cluster in clusters)
