"""The seeded clusters, with boxes that take queued grants and with tasks that can use them.

python -m deterministic.queuing FIRST_SEED LAST_SEED [PROCESS_COUNT]
"""

import asyncio
import contextlib

from msgspec.structs import replace

from deterministic.cluster import FAULT_SECONDS, RECOVERY_SECONDS, Cluster, run_seeds
from deterministic.gateway_cluster import GatewayCluster
from lomara.core.commands import ChangeTask, SetSiteRules, UpdateTask
from lomara.protocol.box import QUEUED_GRANTS_FEATURE
from lomara.protocol.errors import LomaraError
from lomara.protocol.site_api import SiteRules
from lomara.testing.waiting import wait_until_async

TASKS = ("first", "second", "limited")
LEADER_FAULTS = ("crash", "pause", "mute", "deafen", "etcd", "all")


class QueuingCluster(Cluster):
    def __init__(self, seed, has_suspension=False):
        super().__init__(seed, has_suspension)
        for box in self.boxes[1:]:
            box.capacity = replace(box.capacity, features=(QUEUED_GRANTS_FEATURE,))

    async def _administer(self):
        await self._submit_tasks()
        generator = self.generator
        while asyncio.get_running_loop().time() < FAULT_SECONDS - 6:
            await asyncio.sleep(generator.uniform(1, 4))
            for command in generator.choice(self._list_changes(generator.choice(TASKS))):
                with contextlib.suppress(LomaraError):
                    await self._execute(command)

    async def _submit_tasks(self):
        generator = self.generator
        for name in TASKS:
            max_leases = generator.choice((None, 2)) if name == "limited" else None
            await self._submit_task(
                name,
                train_seconds=generator.choice((0.5, 1.5, 2.5)),
                round_seconds=generator.choice((1.5, 3.0)),
                min_updates=1,
                max_staleness=generator.choice((2, 4)),
                evaluation_box_count=generator.choice((0, 0, 1)),
                compute_units=generator.choice((1.0, 1.0, 2.0, 4.0)),
                max_leases=max_leases,
            )

    def _list_changes(self, name):
        site = self.generator.choice(self.boxes).site
        return [
            [ChangeTask(name, "pause"), ChangeTask(name, "resume")],
            [UpdateTask(name, {"config": {"value": self.generator.random()}})],
            [SetSiteRules(site, SiteRules(is_paused=True)), SetSiteRules(site, SiteRules())],
        ]

    async def _check_redundancy(self):
        await asyncio.gather(super()._check_redundancy(), self._check_max_leases())

    async def _check_max_leases(self):
        while True:
            await asyncio.sleep(0.02)
            for task in self.auditor.state.tasks.values():
                assert task.running_count <= (task.spec.max_leases or task.running_count)


class QueuingGatewayCluster(QueuingCluster, GatewayCluster):
    pass


class DirectedCluster(QueuingCluster):
    """Each of LEADER_FAULTS occurs while a box holds a queued grant, and a queued start follows."""

    def __init__(self, seed, has_suspension=False):
        super().__init__(seed, has_suspension)
        self.completed_faults = []

    async def _submit_tasks(self):
        """All of them qualify for queued grants."""
        for name in TASKS:
            await self._submit_task(
                name,
                train_seconds=1.5,
                round_seconds=3.0,
                min_updates=1,
                max_staleness=4,
                abort_seconds=None,
                evaluation_box_count=0,
                max_leases=2 if name == "limited" else None,
            )

    def count_queued_starts(self):
        return sum(box.queued_start_count for box in self.boxes)

    async def _inject_node_fault(self):
        if not self.completed_faults:
            for action in self.generator.sample(LEADER_FAULTS, len(LEADER_FAULTS)):
                await self._inject_leader_fault(action)
                self.completed_faults.append(action)

    async def _inject_leader_fault(self, action):
        await wait_until_async(lambda: any(x.queued for x in self.boxes), RECOVERY_SECONDS, 0.02)
        await self._run_fault(self.machines[self.store.leader], action)
        count = self.count_queued_starts()
        await wait_until_async(lambda: self.count_queued_starts() > count, RECOVERY_SECONDS, 0.02)


class DirectedGatewayCluster(DirectedCluster, GatewayCluster):
    pass


if __name__ == "__main__":
    run_seeds(QueuingCluster)
