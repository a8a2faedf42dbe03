"""A seeded run with gateways: `python -m deterministic.gateway_cluster FIRST_SEED LAST_SEED`.

With POOLED=1 in the environment, every run has a min_sum_size.
"""

import asyncio
import contextlib
import os
from types import SimpleNamespace
from unittest import mock

from deterministic.cluster import FAULT_SECONDS, Cluster, run_seeds
from deterministic.environment import Machine
from deterministic.gateway import Disk, Gateway, MemoryLedger
from lomara.aggregator import resolver, sums
from lomara.core.commands import UpdateTask
from lomara.gateway import confirmations
from lomara.gateway import sums as gateway_sums
from lomara.gateway.policy import GatewayPolicy
from lomara.protocol.errors import LomaraError

SITE = "north"
SITE_BOX_COUNT = 4  # The other boxes have no gateway.
_CLOCK = SimpleNamespace(monotonic=lambda: asyncio.get_running_loop().time())


async def _call_in_loop(function, *arguments):
    return function(*arguments)


class GatewayCluster(Cluster):
    min_sum_sizes = (1, 1, 2)

    def __init__(self, seed, has_suspension=False):
        super().__init__(seed, has_suspension)
        generator = self.generator
        self.policy = GatewayPolicy(
            min_sum_size=generator.choice(self.min_sum_sizes),
            hold_seconds=generator.choice((0, 1, 150)),
        )
        self.gateway_machines = [
            Machine(f"gateway{index}", Disk()) for index in range(generator.choice((1, 2)))
        ]
        self.sent_sums = {}  # The members of the last sum that left the site, by lease ID.
        self.sent_boxes = {}  # Likewise its boxes, by task, base version and box.
        self.violations = []  # A gateway would catch an AssertionError, and send its sum again.
        self.repeated_sum_count = 0  # Of those whose boxes had trained their version before.
        for box in self.boxes[:SITE_BOX_COUNT]:
            box.site, box.may_resend = SITE, self.policy.min_sum_size == 1
            box.sum_ledger = MemoryLedger()

    def list_workers(self, box):
        """A site's boxes prefer its gateways, and with a min_sum_size use nothing else."""
        gateways = [worker for worker in self.workers.values() if worker.info.site == box.site]
        others = [worker for worker in self.workers.values() if not worker.info.site]
        return gateways * 6 + others if box.may_resend else gateways

    def record_sent_sum(self, tickets):
        members = frozenset(ticket.lease for ticket in tickets)
        boxes = {lease.partition(":")[0] for lease in members}
        keys = [(task, tickets[0].base_version, x) for task in tickets[0].tasks for x in boxes]
        if self.policy.min_sum_size > 1:
            if len(boxes) < self.policy.min_sum_size:
                self.violations.append(f"the sum of {boxes} is too small")
            for lease in members:
                if (earlier := self.sent_sums.get(lease, members)) != members:
                    self.violations.append(f"sums {set(earlier)} and {set(members)} overlap")
            for key in keys:
                if (earlier := self.sent_boxes.get(key, boxes)) != boxes:
                    self.violations.append(f"sums {earlier} and {boxes} overlap at {key}")
            is_retrained = keys[0] in self.sent_boxes and members.isdisjoint(self.sent_sums)
            self.repeated_sum_count += is_retrained
        self.sent_boxes |= dict.fromkeys(keys, boxes)
        self.sent_sums |= dict.fromkeys(members, members)

    @staticmethod
    @contextlib.contextmanager
    def patch_clocks():
        with (
            mock.patch.multiple(
                sums, time=_CLOCK, get_sum_layout=lambda _: SimpleNamespace(size=0)
            ),
            mock.patch.object(gateway_sums, "time", _CLOCK),
            mock.patch.object(resolver, "time", _CLOCK),
            mock.patch.object(confirmations, "time", _CLOCK),
            mock.patch.object(asyncio, "to_thread", _call_in_loop),
        ):
            yield

    async def run(self):
        try:
            with self.patch_clocks():
                await super().run()
        finally:
            assert not self.violations, self.violations[0]

    def _start_servers(self):
        super()._start_servers()
        for machine in self.gateway_machines:
            self._start_gateway(machine)
            self.fault_tasks.append(self.start_task(self._inject_gateway_faults(machine)))

    def _start_gateway(self, machine):
        machine.is_up = True
        gateway = Gateway(self, machine, SITE, self.policy)
        self.workers[gateway.info.name] = gateway
        self.start_task(gateway.run(), machine.name)

    async def _wait_for_gateway_fault(self, machine, images):
        for _ in range(self.generator.randint(2, 12)):
            await asyncio.sleep(0.5)
            images.append(machine.disk.copy())

    async def _inject_gateway_faults(self, machine):
        generator, images = self.generator, []
        while asyncio.get_running_loop().time() < FAULT_SECONDS:
            await self._wait_for_gateway_fault(machine, images)
            action = generator.choice(("crash", "wipe", "rollback", "pause", "mute", "deafen"))
            if is_stopped := action in ("crash", "wipe", "rollback"):
                self._cancel_tasks(machine.name)
                machine.is_up = False
                disks = {"wipe": Disk(), "rollback": generator.choice(images[-4:])}
                machine.disk = disks.get(action, machine.disk).copy()
            machine.is_paused = action == "pause"
            machine.can_send, machine.can_receive = action != "mute", action != "deafen"
            await asyncio.sleep(generator.choice((0.1, 1, 2, 7)))
            machine.is_paused, machine.can_send, machine.can_receive = False, True, True
            if is_stopped:
                self._start_gateway(machine)
            self.fault_count += 1


class PooledGatewayCluster(GatewayCluster):
    """Its gateways fail, and its tasks change, just after a sum has left."""

    min_sum_sizes = (2, 2, 3)

    def __init__(self, seed, has_suspension=False):
        super().__init__(seed, has_suspension)
        self._sum_sent = asyncio.Event()

    def record_sent_sum(self, tickets):
        super().record_sent_sum(tickets)
        self._sum_sent.set()
        if asyncio.get_running_loop().time() < FAULT_SECONDS and self.generator.random() < 0.15:
            patch = {"max_norm_ratio": self.generator.uniform(100, 200)}
            self.start_task(self._change_task(UpdateTask(tickets[0].tasks[0], patch, None)))

    async def _change_task(self, command):
        with contextlib.suppress(LomaraError):
            await self._execute(command)

    async def _wait_for_gateway_fault(self, machine, images):
        await super()._wait_for_gateway_fault(machine, images)
        self._sum_sent.clear()
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(3):
                await self._sum_sent.wait()


if __name__ == "__main__":
    run_seeds(PooledGatewayCluster if os.environ.get("POOLED") else GatewayCluster)
