"""A seeded run of three cells: `python -m deterministic.cell_cluster FIRST_SEED LAST_SEED`.

Each log has its own coordinators, workers and disks. Besides the random faults of one log, each
fault of `_inject_step_faults` follows one step of a seal or of a site's move.
"""

import asyncio
import contextlib
from collections import Counter

from deterministic.box import Box
from deterministic.cluster import FAULT_SECONDS, RECOVERY_SECONDS, Cluster, run_seeds
from deterministic.environment import Socket
from deterministic.gateway_cluster import SITE, GatewayCluster
from deterministic.invariants import validate_cells
from lomara.coordinator.cells.link import serve_cell_link
from lomara.core.commands import AddCell, AssignSite, ChangeTask, UpdateTask
from lomara.protocol.errors import LomaraError
from lomara.protocol.timing import DEFAULT_TIMING

CELL_COUNT = 3
SITES = ("east", "south", "west")  # They move. The gateways' site stays in cell 1.
SEAL_STEPS = ("sealed", "seal applied", "part sent", "part added", "published", "version applied")
MOVE_STEPS = ("move started", "move applied", "site exported", "site relayed", "site imported")
ACTIONS = ("crash", "pause", "mute", "deafen")


def list_facts(state):
    """Return pairs of a step and its subject. A pair appears with the commit of that step."""
    facts = set()
    for job in state.jobs.values():
        version = state.tasks[job.tasks[0]].versions[-1].number
        if version:
            facts.add(("published" if state.is_root else "version applied", (job.name, version)))
        if sealed := job.sealed_round:
            facts.add(("sealed" if state.is_root else "seal applied", sealed.id))
            if sealed.is_sent:
                facts.add(("part sent", sealed.id))
            for cell in set(state.active_cells).difference(sealed.awaited_cells):
                facts.add(("part added", (sealed.id, cell)))
    for site in state.site_moves:
        facts.add(("move started" if state.is_root else "move applied", site))
    for site, cell in state.site_cells.items():
        if cell == state.cell:
            facts.add(("site imported", site))
        elif state.is_root:
            facts.add(("site relayed", (site, cell)))
        else:
            facts.add(("site exported", site))
    return facts


class CellLog:
    """What a Cluster needs to be one of several logs."""

    cell_count = CELL_COUNT

    def join_root(self, root):
        self.root, self.log_auditor, self._facts = root, self.auditor, set()
        self.is_faulty = False
        self.store.on_commit = self._record_batch

    def _record_batch(self, batch):
        self.log_auditor.record_batch(batch)
        validate_cells(self.root.auditor.states)
        previous_facts, self._facts = self._facts, list_facts(self.log_auditor.state)
        self.root.record_steps(self, {step for step, _ in self._facts - previous_facts})

    def find_remote_owner(self, blob):
        owner = self.root.logs[int(blob.id.partition("-")[2]) // 10**9]
        return None if owner is self else owner

    async def _run_fault(self, machine, action):
        """One log has at most one fault at a time."""
        if not self.is_faulty:
            self.is_faulty = True
            await super()._run_fault(machine, action)
            self.is_faulty = False


class OtherCell(CellLog):
    def attach(self, root):
        self.join_root(root)
        self.generator, self._tasks = root.generator, root._tasks
        root.auditor.states.append(self.log_auditor.state)
        self.auditor = _AnswerAuditor(self.log_auditor, root.auditor)

    def _start_node(self, machine):
        super()._start_node(machine)
        self.start_task(self._link_to_root(self.drivers[machine.name], machine), machine.name)

    async def _link_to_root(self, driver, machine):
        """A deposed leader of either log may link too."""
        root = self.root
        while True:
            await asyncio.sleep(0.05)
            name, root_driver = self.generator.choice(list(root.drivers.items()))
            target = root.machines[name]
            is_reachable = machine.is_connected() and target.is_connected()
            if driver.is_leader and root_driver.is_leader and is_reachable:
                socket, other_end = Socket.create_pair(self.generator, machine, target)
                root.start_task(_serve_link(root_driver.get_term(), self.cell, other_end), name)
                await _serve_link(driver.get_term(), 0, socket)


class _AnswerAuditor:
    """A cell's own auditor, except that the root's records what the boxes see."""

    def __init__(self, own, root):
        self.state, self.find_copies = own.state, own.find_copies
        self.record_answer, self.record_grant = root.record_answer, root.record_grant


async def _serve_link(term, peer, socket):
    async def receive():
        async with asyncio.timeout(DEFAULT_TIMING.link_timeout_seconds):
            data = await socket.receive()
        if data is None:
            raise ConnectionResetError
        return data

    try:
        await serve_cell_link(term, peer, socket, receive)
    except (TimeoutError, ConnectionResetError):
        pass
    except LomaraError as error:
        # A deposed leader may be behind what its successor has committed.
        assert error.code in ("no_quorum", "not_found", "conflict"), error
    socket.close()


class GatewayCell(OtherCell, GatewayCluster):
    cell = 1


class PlainCell(OtherCell, Cluster):
    cell = 2


class MovingBox(Box):
    """It uses the cell that last had its site, as a worker's redirect makes it."""

    def __init__(self, root, name, capacity, site):
        self._root, self._log = root, root
        super().__init__(root, name, capacity)
        self.site = site

    @property
    def cluster(self):
        for log in self._root.logs:
            if log.log_auditor.state.site_cells.get(self.site) == log.cell:
                self._log = log
        return self._log

    @cluster.setter
    def cluster(self, _):
        pass


class CellCluster(CellLog, Cluster):
    cell_classes = (GatewayCell, PlainCell)

    def __init__(self, seed, has_suspension=False):
        super().__init__(seed, has_suspension)
        self.join_root(self)
        self.logs = [self, *(cell_class(seed, has_suspension) for cell_class in self.cell_classes)]
        for log in self.logs[1:]:
            log.attach(self)
        self.boxes = [
            MovingBox(self, f"mover{index}", box.capacity, SITES[index % len(SITES)])
            for index, box in enumerate(self.boxes)
        ]
        self.boxes += [box for box in self.logs[1].boxes if box.site == SITE][:3]
        self.step_fault_counts = Counter()  # By step, the side that failed, and action.
        self.move_count = 0
        self._awaited_steps = {}  # A future for the log that commits it, by step.

    def record_steps(self, log, steps):
        for step in sorted(steps & self._awaited_steps.keys()):
            if not (future := self._awaited_steps.pop(step)).done():
                future.set_result(log)

    async def run(self):
        with GatewayCluster.patch_clocks():
            await super().run()

    def _start_servers(self):
        super()._start_servers()
        for log in self.logs[1:]:
            log._start_servers()
            log.start_task(log._check_redundancy())
            self.fault_tasks += log.fault_tasks
            self.fault_tasks.append(self.start_task(self._inject_cell_faults(log)))
        for steps in (SEAL_STEPS, MOVE_STEPS):
            self.fault_tasks.append(self.start_task(self._inject_step_faults(steps)))

    async def _inject_cell_faults(self, log):
        while asyncio.get_running_loop().time() < FAULT_SECONDS:
            await asyncio.sleep(self.generator.uniform(5, 20))
            await log._inject_node_fault()
            self.fault_count += 1

    async def _inject_step_faults(self, steps):
        """Fail the leader that has just committed a step, or its peer's."""
        generator, loop = self.generator, asyncio.get_running_loop()
        await asyncio.sleep(4)  # The sites' first assignments are no moves.
        while loop.time() < 2 * FAULT_SECONDS:
            step, action = generator.choice(steps), generator.choice(ACTIONS)
            future = self._awaited_steps[step] = loop.create_future()
            with contextlib.suppress(TimeoutError):
                log = await asyncio.wait_for(future, 10)
                if generator.random() < 0.5:
                    log = generator.choice(self.logs[1:]) if log is self else self
                await asyncio.sleep(generator.choice((0, 0, 0.05)))
                if not log.is_faulty:
                    self.step_fault_counts[step, "root" if log is self else "cell", action] += 1
                    self.fault_count += 1
                    await log._run_fault(log.machines[log.store.leader], action)
            await asyncio.sleep(generator.uniform(0, 3))

    async def _administer(self):
        for log in self.logs[1:]:
            await self._execute(AddCell(log.cell))
        for site, cell in ((SITE, 1), ("east", 0), ("south", 1)):
            await self._execute(AssignSite(site, cell))
        self.fault_tasks.append(self.start_task(self._move_sites()))
        await self._submit_task("limited", max_leases=2, min_updates=4, abort_seconds=None)
        await self._submit_task("complete", target_updates="all")
        await self._submit_task("ranked", evaluation_box_count=4, best_metric="loss")
        await self._submit_task("deleted")
        await super()._administer()
        for command in (
            UpdateTask("steady", {"config": {"rate": 2}, "round_seconds": 3}),
            ChangeTask("deleted", "cancel"),
        ):
            await self._execute(command)
        await asyncio.sleep(self.generator.uniform(0, 3))
        with contextlib.suppress(LomaraError):  # A repetition finds no task.
            await self._execute(ChangeTask("deleted", "delete"))

    async def _move_sites(self):
        """Cell 2 gets its first site while rounds are in progress."""
        generator, command = self.generator, AssignSite("west", 2)
        while asyncio.get_running_loop().time() < 2 * FAULT_SECONDS:
            await asyncio.sleep(generator.uniform(2, 8))
            with contextlib.suppress(LomaraError):  # The site is still moving.
                await self._execute(command)
                self.move_count += 1
            command = AssignSite(generator.choice(SITES), generator.randrange(CELL_COUNT))

    async def _wait_for_recovery(self):
        """Also, every move ends, and every cell has what the root decided and releases the rest."""
        await asyncio.gather(*self.fault_tasks)
        await super()._wait_for_recovery()
        for _ in range(RECOVERY_SECONDS * 10):
            if not (problem := self._find_difference()):
                break
            await asyncio.sleep(0.1)
        assert not problem, problem
        for log in self.logs[1:]:
            if log.store.snapshot[0]:
                log.log_auditor.check_snapshot(*log.store.snapshot)
            for node in list(log.node_tasks):
                log._cancel_tasks(node)

    def _find_difference(self):
        root, *others = self.auditor.states
        if root.site_moves:
            return f"unfinished moves: {root.site_moves}"
        for state in others:
            if state.cell not in root.active_cells:
                continue
            if _describe_tasks(state) != _describe_tasks(root):
                return f"cell {state.cell} has {_describe_tasks(state)}"
            if state.site_cells != root.site_cells:
                return f"cell {state.cell} has {state.site_cells}"
            if state.remote_blobs.keys() != root.peers[state.cell].exports.keys():
                return f"the root keeps blobs that cell {state.cell} does not need"
        return ""


def _describe_tasks(state):
    return {
        name: (task.job, task.status, task.spec, task.versions[-1].digest)
        for name, task in state.tasks.items()
    }


if __name__ == "__main__":
    run_seeds(CellCluster)
