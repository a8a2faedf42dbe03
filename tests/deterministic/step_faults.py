"""Three cells, in which each listed fault follows one step of a seal or of a site's move."""

import asyncio
import itertools
from dataclasses import dataclass
from functools import partial
from typing import NamedTuple
from unittest import mock

from deterministic import auditor
from deterministic.cell_cluster import ACTIONS, SITES, CellCluster, PlainCell, list_facts
from deterministic.cluster import RECOVERY_SECONDS, Cluster, run_seed
from lomara.core.commands import AddCell, AssignSite
from lomara.core.machine import apply_command
from lomara.leadership import controller

ROOT = 0
FAULT_SECONDS = 4.0  # Another coordinator takes over meanwhile.
TASK = "steady"
MOVING_SITE = "mobile"
# The step is in the leader's state and not yet in its log, or in its log and not yet sent.
TIMINGS = ("before commit", "after commit")
SEED = 1  # Each log has three nodes.


class StepFault(NamedTuple):
    step: str
    step_cell: int  # Its leader takes the step.
    timing: str
    failed_cell: int  # Its leader fails.
    action: str
    route: tuple[int, int] | None = None  # The source and the target of the move that has the step.


def list_step_faults(step, step_cell, failed_cells, route=None):
    cases = itertools.product(TIMINGS, failed_cells, ACTIONS)
    return [StepFault(step, step_cell, *case, route) for case in cases]


def _list_steps(state):
    """Extend list_facts by the steps before the seal, and after the last part and the version."""
    facts = list_facts(state)
    if state.is_root and (task := state.tasks.get(TASK)):
        job = state.jobs[task.job]
        if job.open_round.remote and job.open_round.remote.box_count:
            facts.add(("count logged", job.open_round.id))
        if job.sealed_round and not job.sealed_round.awaited_cells:
            facts.add(("last part added", job.sealed_round.id))
        facts.add(("model released", next(iter(state.peers[1].exports), None)))
    return facts


@dataclass
class _Trigger:
    fault: StepFault
    fault_task: asyncio.Future  # Its result is the task that runs the fault.


class FirstCell(PlainCell):
    cell = 1


class StepFaultCluster(CellCluster):
    """It has no random fault but those of the network and of etcd's transactions."""

    cell_classes = (FirstCell, PlainCell)

    def __init__(self, faults, seed, has_suspension):
        super().__init__(seed, has_suspension)
        for box, site in zip(self.boxes, (*SITES, *SITES[:1], *[MOVING_SITE] * 2), strict=True):
            box.site = site
        self._faults = faults
        self._trigger = None
        self.completed_faults = []

    def _apply_command(self, context, command):
        """Replaces apply_command in every replica and auditor."""
        trigger = self._trigger
        if trigger is None or context.state is not self._get_observed_state(trigger.fault):
            apply_command(context, command)
            return
        previous_facts = _list_steps(context.state)
        apply_command(context, command)
        steps = {step for step, _ in _list_steps(context.state) - previous_facts}
        if isinstance(command, AssignSite):  # An idle site of the root leaves within this command.
            steps.add("move started")
        if trigger.fault.step in steps:
            self._trigger, log = None, self.logs[trigger.fault.failed_cell]
            fault = _fail_leader(log, trigger.fault.action)
            trigger.fault_task.set_result(self.start_task(fault))

    def _get_observed_state(self, fault):
        log = self.logs[fault.step_cell]
        if fault.timing == "after commit":
            return log.log_auditor.state
        driver = log.drivers[log.store.leader]
        return driver.controller.state if driver.is_leader else None

    async def run(self):
        with (
            mock.patch.object(auditor, "apply_command", self._apply_command),
            mock.patch.object(controller, "apply_command", self._apply_command),
        ):
            async with self._tasks:
                await self._start_training()
                for fault in self._faults:
                    await self._run_step_fault(fault)
                    self.completed_faults.append(fault)
                for log in self.logs:
                    if log.store.snapshot[0]:
                        log.log_auditor.check_snapshot(*log.store.snapshot)
                    for node in list(log.node_tasks):
                        log._cancel_tasks(node)

    async def _start_training(self):
        for log in self.logs:
            Cluster._start_servers(log)
        for log in self.logs[1:]:
            await self._execute(AddCell(log.cell))
        for cell, site in enumerate(SITES):
            await self._execute(AssignSite(site, cell))
        await self._move_site(1)
        for box in self.boxes:
            self.start_task(box.run())
        self.start_task(self._read_versions())
        # No cell has min_updates boxes, so every version needs a part.
        await self._submit_task(
            TASK,
            round_seconds=2.0,
            min_updates=5,
            max_staleness=1,
            abort_seconds=None,
            evaluation_box_count=2,
        )
        await self._wait_for_version("the start")

    async def _move_site(self, cell):
        await self._execute(AssignSite(MOVING_SITE, cell))
        state = self.logs[cell].log_auditor.state
        await _wait_until(
            lambda: state.site_cells.get(MOVING_SITE) == cell and not self.auditor.state.site_moves,
            f"the site has not arrived in {cell=}",
        )

    async def _run_step_fault(self, fault):
        if fault.route:
            await self._move_site(fault.route[0])
        self._trigger = trigger = _Trigger(fault, asyncio.get_running_loop().create_future())
        if fault.route:
            await self._move_site(fault.route[1])
        await _wait_until(trigger.fault_task.done, f"the step did not occur: {fault}")
        await trigger.fault_task.result()
        await self._wait_for_version(fault)
        await _wait_until(lambda: not self._find_difference(), f"the cells differ after {fault}")
        self.auditor.check_exactly_once()

    async def _wait_for_version(self, cause):
        digests = self.auditor.digests[TASK]
        version_count = max(len(digests), 1)
        await _wait_until(lambda: len(digests) > version_count, f"no version after {cause}")


async def _fail_leader(log, action):
    machine = log.machines[log.store.leader]
    await Cluster._run_fault(log, machine, action, FAULT_SECONDS)
    if action == "deafen":  # A real worker does this when its boxes' heartbeats stop.
        log.workers[f"{machine.name}/0"].close_boxes()


async def _wait_until(condition, message):
    deadline = asyncio.get_running_loop().time() + RECOVERY_SECONDS
    while not condition():
        assert asyncio.get_running_loop().time() < deadline, message
        await asyncio.sleep(0.05)


def run_step_faults(faults, seed=SEED):
    """Return the faults after which every promise held, and training continued."""
    return run_seed(seed, cluster_class=partial(StepFaultCluster, faults)).completed_faults
