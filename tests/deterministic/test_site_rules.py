"""The seeded fault runs, while the site's rules change at random."""

import asyncio
from collections import Counter

import pytest

from deterministic import cluster as cluster_module
from lomara.core.commands import SetSiteRules
from lomara.core.tasks.records import get_records
from lomara.protocol.site_api import SiteRules

pytestmark = pytest.mark.slow


class RestrictedCluster(cluster_module.Cluster):
    async def _administer(self):
        self.start_task(self._change_rules())
        await super()._administer()

    async def _change_rules(self):
        generator = self.generator
        while asyncio.get_running_loop().time() < cluster_module.FAULT_SECONDS:
            names = generator.sample(["steady", *cluster_module.FAMILY], generator.randint(0, 2))
            keys = tuple(f"tenant/{name}" for name in names)
            rules = SiteRules(is_paused=generator.random() < 0.2, withdrawals=keys)
            await self._execute(SetSiteRules("site", rules))
            await asyncio.sleep(generator.uniform(0.5, 3))
            state = self.auditor.state
            for lease in (x for box in state.boxes.values() for x in box.leases.values()):
                assert not lease.running or (
                    not rules.is_paused and set(names).isdisjoint(lease.tasks)
                )
        await self._execute(SetSiteRules("site", SiteRules()))


@pytest.mark.parametrize("seed", range(10))
def test_rules_and_records_hold_under_seeded_faults(seed, monkeypatch):
    monkeypatch.setattr(cluster_module, "Cluster", RestrictedCluster)

    state = cluster_module.run_seed(seed, has_suspension=seed % 2 == 1).auditor.state

    for task in state.tasks.values():
        counts = Counter()
        for record in get_records(state, task):
            counts.update({site: use.update_count for site, use in record.sites.items()})
        assert counts == Counter(task.site_update_counts)
