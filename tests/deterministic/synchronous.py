"""The seeded clusters, with short synchronous rounds that one commit can publish.

python -m deterministic.synchronous FIRST_SEED LAST_SEED [PROCESS_COUNT]
"""

import asyncio
import contextlib
import itertools
from functools import partial
from typing import NamedTuple
from unittest import mock

from deterministic.cluster import (
    FAMILY,
    FAULT_SECONDS,
    RECOVERY_SECONDS,
    Cluster,
    run_seed,
    run_seeds,
)
from deterministic.worker import Worker
from lomara.core.commands import ChangeTask, CommitRound, SplitJob, UpdateTask
from lomara.leadership.controller import Controller
from lomara.leadership.formats import decode_batch
from lomara.protocol.errors import LomaraError

TASK = "counted"
SYNCHRONOUS_KEYS = {"round_seconds": 8.0, "abort_seconds": None, "evaluation_box_count": 0}
# The reports, orders and commands of a round with one commit, in their sequence.
STEPS = (
    "SumHeld sent",
    "PrepareRound received",
    "RoundPrepared sent",
    "CommitRound applied",
    "CommitRound committed",
    "SumVerdict received",
)
# "worker" is the machine whose worker took the last step.
TARGETS = ("leader", "worker")
ACTIONS = ("crash", "pause", "mute", "deafen", "etcd", "all")
STEP_FAULT_SECONDS = 4.0  # Another coordinator takes over meanwhile.


class SynchronousCluster(Cluster):
    def count_commands(self, command_type):
        commands = itertools.chain.from_iterable(map(decode_batch, self.auditor.batches))
        return sum(isinstance(command, command_type) for command in commands)

    async def _administer(self):
        generator = self.generator
        for name, target_updates in ((TASK, generator.randint(3, 6)), ("all", "all")):
            await self._submit_task(name, target_updates=target_updates, **SYNCHRONOUS_KEYS)
        family_keys = {"merge_family": "family", "head_tensors": ("head",), "target_updates": "all"}
        if generator.random() < 0.5:
            for name in FAMILY[:2]:
                await self._submit_task(name, **family_keys, **SYNCHRONOUS_KEYS)
        while asyncio.get_running_loop().time() < FAULT_SECONDS - 6:
            await asyncio.sleep(generator.uniform(1, 6))
            name = generator.choice((TASK, "all"))
            changes = [
                [ChangeTask(name, "pause"), ChangeTask(name, "resume")],
                [UpdateTask(name, {"min_updates": generator.randint(1, 3)})],
                [UpdateTask(name, {"max_staleness": 2})],
                [SplitJob([[member] for member in FAMILY[:2]])],
            ]
            for command in generator.choice(changes):
                with contextlib.suppress(LomaraError):
                    await self._execute(command)


class StepFault(NamedTuple):
    step: str
    target: str
    action: str


class StepFaultCluster(SynchronousCluster):
    """Each listed fault follows one step. It has no random fault of a node."""

    def __init__(self, faults, seed, has_suspension):
        super().__init__(seed, has_suspension)
        self._faults = faults
        self._trigger = None  # The next fault, and the future of the task that runs it.
        self._last_worker = None
        self.completed_faults = []

    def _record_step(self, step, worker=None):
        self._last_worker = worker or self._last_worker
        if self._trigger is None or self._trigger[0].step != step:
            return
        (fault, fault_task), self._trigger = self._trigger, None
        is_leader = fault.target == "leader"
        machine = self.machines[self.store.leader] if is_leader else self._last_worker.machine
        fault_task.set_result(self.start_task(self._fail_machine(machine, fault.action)))

    async def _fail_machine(self, machine, action):
        await self._run_fault(machine, action, STEP_FAULT_SECONDS)
        if action == "deafen":  # A real worker does this when its boxes' heartbeats stop.
            self.workers[f"{machine.name}/0"].close_boxes()

    @contextlib.contextmanager
    def _observe_steps(self):
        report, execute_order, apply = Worker._report, Worker._execute_order, Controller.apply
        record_batch = self.auditor.record_batch

        def observe_report(worker, message):
            report(worker, message)
            if type(message).__name__ in ("SumHeld", "RoundPrepared"):
                self._record_step(f"{type(message).__name__} sent", worker)

        def observe_order(worker, order):
            is_direct = getattr(order, "sources", None) or worker.is_holding(order)
            execute_order(worker, order)
            if is_direct:
                self._record_step(f"{type(order).__name__} received", worker)

        def observe_command(controller, command):
            apply(controller, command)
            if isinstance(command, CommitRound):
                self._record_step("CommitRound applied")

        def observe_batch(batch):
            record_batch(batch)
            if any(isinstance(command, CommitRound) for command in decode_batch(batch)):
                self._record_step("CommitRound committed")

        self.store = type(self.store)(observe_batch)
        with (
            mock.patch.multiple(Worker, _report=observe_report, _execute_order=observe_order),
            mock.patch.object(Controller, "apply", observe_command),
        ):
            yield

    async def run(self):
        with self._observe_steps():
            async with self._tasks:
                self._start_servers()
                for box in self.boxes:
                    self.start_task(box.run())
                self.start_task(self._read_versions())
                await self._submit_task(TASK, target_updates="all", **SYNCHRONOUS_KEYS)
                for fault in self._faults:
                    await self._run_step_fault(fault)
                    self.completed_faults.append(fault)
                for node in list(self.node_tasks):
                    self._cancel_tasks(node)

    async def _run_step_fault(self, fault):
        fault_task = asyncio.get_running_loop().create_future()
        self._trigger = (fault, fault_task)
        async with asyncio.timeout(3 * RECOVERY_SECONDS):
            await (await fault_task)
        await self._wait_for_recovery()
        self.auditor.check_exactly_once()


def run_step_faults(faults, seed):
    """Return the faults after which every promise held, and training continued."""
    return run_seed(seed, cluster_class=partial(StepFaultCluster, faults)).completed_faults


if __name__ == "__main__":
    run_seeds(SynchronousCluster)
