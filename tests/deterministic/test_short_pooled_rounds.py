"""A small site with min_sum_size, whose task has rounds that are shorter than its leases."""

import asyncio
import functools

import pytest

from deterministic.cluster import run_seed
from deterministic.gateway_cluster import SITE, GatewayCluster
from lomara.gateway.policy import GatewayPolicy

pytestmark = pytest.mark.slow

RUN_SECONDS = 120


class ShortRoundCluster(GatewayCluster):
    """It has no faults. The other boxes have no gateway, and publish a version in most rounds."""

    min_sum_sizes = (2,)
    site_box_count = 3
    other_box_count = 0

    def __init__(self, seed, has_suspension=False):
        super().__init__(seed, has_suspension)
        self.policy = GatewayPolicy(min_sum_size=2)
        self.gateway_machines = self.gateway_machines[:1]
        others = [box for box in self.boxes if box.site != SITE]
        self.boxes = self.boxes[: self.site_box_count] + others[: self.other_box_count]

    async def _inject_gateway_faults(self, machine):
        pass

    async def run(self):
        with self.patch_clocks():
            async with self._tasks:
                self._start_servers()
                for box in self.boxes:
                    self.start_task(box.run())
                keys = {"min_updates": 1, "abort_seconds": None, "evaluation_box_count": 0}
                await self._submit_task(
                    "task", train_seconds=3.0, round_seconds=1.0, max_staleness=30, **keys
                )
                await asyncio.sleep(RUN_SECONDS)
                for node in list(self.node_tasks):
                    self._cancel_tasks(node)
        assert not self.violations

    def count_answers(self):
        """Return the numbers of the site's uploads with a receipt, and with a rejection."""
        lease_ids = [x for box in self.boxes if box.site == SITE for x in box.released_ids]
        answers = [self.auditor.answers.get(lease_id) for lease_id in lease_ids]
        return answers.count(True), answers.count(False)


@functools.cache
def measure_dropped_fraction(other_box_count):
    cluster_class = type("Cluster", (ShortRoundCluster,), {"other_box_count": other_box_count})
    counts = [run_seed(seed, False, cluster_class).count_answers() for seed in range(2)]
    receipt_count, rejection_count = map(sum, zip(*counts, strict=True))
    return rejection_count / (receipt_count + rejection_count)


@pytest.mark.parametrize("other_box_count", [0, 2])
def test_most_updates_find_partners(other_box_count):
    """Without PartnerRule, 29% and 44% are dropped."""
    assert measure_dropped_fraction(other_box_count) < 0.22


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="13.15")
def test_every_update_finds_partners():
    assert measure_dropped_fraction(2) == 0
