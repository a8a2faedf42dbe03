"""The seeded faults, in a cluster that starts at version 4 and is raised among them."""

import asyncio
import os

import pytest

from deterministic.cell_cluster import CellCluster
from deterministic.cluster import FAULT_SECONDS, run_seed
from deterministic.gateway_cluster import GatewayCluster
from lomara.coordinator.replication import term
from lomara.core.commands import SetClusterVersion
from lomara.protocol.versions import MAX_CLUSTER_VERSION

pytestmark = pytest.mark.slow

SEED_COUNT = 6 if os.environ.get("CI") else 2


@pytest.mark.parametrize("seed", range(SEED_COUNT))
@pytest.mark.parametrize("cluster_class", [GatewayCluster, CellCluster])
def test_promises_hold_through_the_raise(cluster_class, seed, monkeypatch):
    class UpgradedCluster(cluster_class):
        def _start_servers(self):
            super()._start_servers()
            self.fault_tasks.append(self.start_task(self._raise_version()))

        async def _raise_version(self):
            await asyncio.sleep(self.generator.uniform(5, FAULT_SECONDS))
            await self._execute(SetClusterVersion(MAX_CLUSTER_VERSION))

    monkeypatch.setattr(term, "MAX_CLUSTER_VERSION", 4)

    auditor = run_seed(seed, seed % 2 == 1, UpgradedCluster).auditor

    assert auditor.batches[0][0] == 4
    assert {state.cluster_version for state in auditor.states} == {MAX_CLUSTER_VERSION}
