"""One seeded run: `python -m deterministic.cluster FIRST_SEED LAST_SEED`, from tests/."""

import asyncio
import contextlib
import itertools
import logging
import math
import random
import sys
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from types import SimpleNamespace
from unittest import mock

from msgspec.structs import replace

from deterministic.auditor import Auditor
from deterministic.box import Box
from deterministic.environment import Log, LogStore, Machine, VirtualLoop
from deterministic.worker import Worker
from lomara.coordinator.replication import driver as driver_module
from lomara.coordinator.replication import term
from lomara.coordinator.replication.driver import Driver
from lomara.coordinator.replication.leader_probe import CONNECT_TIMEOUT_SECONDS, PortState
from lomara.core.commands import ChangeSlices, ChangeTask, SetWeight, SplitJob, SubmitTask
from lomara.leadership import compaction, scheduler_guard
from lomara.leadership.repair import estimate_redundancy
from lomara.protocol.box import Capacity
from lomara.protocol.errors import LomaraError
from lomara.protocol.tasks import ModelInfo, TaskSpec
from lomara.protocol.timing import DEFAULT_TIMING
from lomara.protocol.values import Blob, create_blob_id

FAULT_SECONDS = 25
RECOVERY_SECONDS = 60
FAMILY = ("x", "y", "z")


class Cluster:
    cell = 0
    cell_count = 1
    timing = DEFAULT_TIMING

    def __init__(self, seed, has_suspension=False):
        self.generator = generator = random.Random(seed)
        node_count = generator.choice((3, 3, 5))
        self.copy_count = node_count // 2 + 1
        self.machines = {f"node{index}": Machine(f"node{index}") for index in range(node_count)}
        self.auditor = Auditor(list(self.machines.values()), self.cell)
        self.store = LogStore(self.auditor.record_batch)
        self.drivers, self.workers, self.node_tasks = {}, {}, {}
        self.boxes = [
            Box(self, f"box{index}", Capacity(slots, 4.0, 10.0, 50.0, ("data",), ("trainer",)))
            for index, slots in enumerate(generator.choices((1, 2, 2), k=6))
        ]
        self._has_suspension = has_suspension
        if has_suspension:
            for box in self.boxes[1:]:
                box.capacity = replace(box.capacity, max_suspended_leases=generator.randint(1, 2))
        self.fault_count = 0
        self.fault_tasks = []  # They end before the recovery begins.
        self._blob_numbers = itertools.count(self.cell * 10**9)
        self._tasks = asyncio.TaskGroup()

    def start_task(self, coroutine, node=None):
        """An exception in any task fails the run. A node's tasks end when it crashes."""
        task = self._tasks.create_task(coroutine)
        self.node_tasks.setdefault(node, {})[task] = None
        task.add_done_callback(self.node_tasks[node].pop)
        return task

    def create_blob(self, cluster_time):
        number = str(next(self._blob_numbers))
        return Blob(create_blob_id(cluster_time, number), number, 1000, [])

    def find_remote_owner(self, blob):
        """Return the other cell that stores the blob, if any does."""
        return None

    def list_workers(self, box):
        return list(self.workers.values())

    def _start_servers(self):
        for machine in self.machines.values():
            self._start_node(machine)

    def _start_node(self, machine):
        machine.is_up = True
        cluster = SimpleNamespace(
            copy_count=self.copy_count,
            time_scale=1.0,
            node_zones={},
            cell_count=self.cell_count,
            coordinators=list(self.machines.values()),
        )
        log = Log(self.store, machine, self.generator)
        self.drivers[machine.name] = Driver(
            SimpleNamespace(name=machine.name, cluster=cluster, cell=self.cell, timing=self.timing),
            log,
            check_coordinator=partial(self._probe_machine, machine),
        )
        worker = Worker(self, machine)
        self.workers[worker.info.name] = worker
        self.start_task(self.drivers[machine.name].run(), machine.name)
        self.start_task(worker.run(), machine.name)

    async def _probe_machine(self, source, name):
        """A paused machine still accepts connections."""
        await asyncio.sleep(CONNECT_TIMEOUT_SECONDS)
        target = self.machines[name]
        if source.is_connected() and target.is_up and target.can_send and target.can_receive:
            return PortState.SILENT
        return PortState.UNREACHABLE

    def _cancel_tasks(self, node):
        for task in list(self.node_tasks.get(node, ())):
            task.cancel()

    async def _call_leader(self, function):
        """Try every node that believes that it leads, a deposed one too."""
        while True:
            await asyncio.sleep(0.2)
            names = [
                name
                for name, driver in self.drivers.items()
                if driver.is_leader and self.machines[name].is_up
            ]
            try:
                if names:
                    return await function(self.drivers[self.generator.choice(names)])
            except LomaraError as error:
                if error.code != "no_quorum":
                    raise

    async def _execute(self, command):
        await self._call_leader(lambda driver: driver.execute(command))

    async def _submit_task(self, name, **keys):
        generator = self.generator
        spec = TaskSpec(
            name=name,
            tenant="tenant",
            dataset="data",
            trainer="trainer",
            train_seconds=0.5,
            round_seconds=generator.uniform(2, 4),
            min_updates=generator.randint(1, 3),
            max_staleness=generator.choice((0, 1, 2)),
            abort_seconds=generator.choice((None, 5.0)),
            retain_versions=generator.choice((1, 3)),
            evaluation_box_count=generator.choice((0, 2)),
        )
        spec = replace(spec, **keys)

        def execute(driver):
            model = self.create_blob(driver.controller.state.time)
            model = Blob(model.id, name, 1000, list(self.machines))
            for machine in self.machines.values():
                machine.disk[model.id] = {}
            return driver.execute(SubmitTask(spec, ModelInfo(1000, 250, 1.0, 800, "trunk"), model))

        await self._call_leader(execute)

    async def _administer(self):
        generator = self.generator
        await self._submit_task("steady")
        await self._submit_task("finite", max_versions=3)
        for name in FAMILY:
            await self._submit_task(name, merge_family="family", head_tensors=("head",))
        for _ in range(3):
            await asyncio.sleep(generator.uniform(1, 8))
            name = generator.choice(FAMILY)
            members = self.auditor.state.jobs[self.auditor.state.tasks[name].job].tasks
            command = generator.choice(
                [
                    ChangeTask(name, generator.choice(("pause", "resume", "cancel"))),
                    SplitJob([list(members[:1]), list(members[1:])]),
                    SetWeight("task", name, generator.uniform(0.5, 3)),
                ]
            )
            with contextlib.suppress(LomaraError):
                await self._execute(command)

    async def _read_versions(self):
        def get_latest(controller):
            tasks = controller.state.tasks.items()
            return {name: (t.versions[-1].number, t.versions[-1].digest) for name, t in tasks}

        while True:
            floors = Counter({n: self.auditor.get_read_floor(n) for n in self.auditor.state.tasks})
            latest = await self._call_leader(lambda driver: driver.read(get_latest))
            for name, (number, digest) in latest.items():
                self.auditor.record_read(name, floors[name], number, digest)

    async def _check_redundancy(self):
        """Once each restarted worker has its session, a count of 0 implies f+1 files."""
        while True:
            await asyncio.sleep(0.1)
            driver = self.drivers.get(self.store.leader)
            if not (driver and driver.is_leader and self.machines[self.store.leader].is_up):
                continue
            state = driver.controller.state
            sessions = {worker.session for worker in state.workers.values()}
            if (
                all(x.machine.is_up and x.session in sessions for x in self.workers.values())
                and not driver.controller.measure_redundancy().under_replicated_count
            ):
                for blob_id in state.blobs:
                    assert len(self.auditor.find_copies(blob_id)) >= self.copy_count, blob_id

    async def _inject_node_fault(self):
        generator = self.generator
        targets = [self.machines.get(self.store.leader), *self.machines.values()]
        machine = generator.choices(targets, [3] + [1] * len(self.machines))[0] or targets[1]
        action = generator.choice(("crash", "wipe", "pause", "mute", "deafen", "etcd", "all"))
        await self._run_fault(machine, action)

    async def _run_fault(self, machine, action, seconds=None):
        generator = self.generator
        crashed = {"crash": [machine], "wipe": [machine], "all": list(self.machines.values())}
        for target in crashed.get(action, ()):
            self._cancel_tasks(target.name)
            target.is_up = False
        # Losing a disk is within the fault model only after the last loss has been repaired.
        if action == "wipe" and all(len(self.auditor.find_copies(x)) > 1 for x in machine.disk):
            machine.disk.clear()
        machine.is_paused = action == "pause"
        machine.can_send, machine.can_receive = action != "mute", action != "deafen"
        self.store.has_quorum = action != "etcd"
        await asyncio.sleep(seconds or generator.choice((0.1, 1, 2, 7)))
        machine.is_paused, machine.can_send, machine.can_receive = False, True, True
        self.store.has_quorum = True
        for target in crashed.get(action, ()):
            self._start_node(target)

    async def _disturb_boxes(self):
        while True:
            await asyncio.sleep(self.generator.uniform(0, 2))
            box = self.generator.choice(self.boxes)
            if self.generator.random() < 0.5:
                box.restart()
            elif box.socket:
                box.socket.close()

    async def _change_slices(self):
        """Suspend, resume and reslice at random, on top of what the scheduler does."""
        generator = self.generator

        async def execute(driver):
            for box in list(driver.controller.state.boxes.values()):
                slices = {key: generator.choice((0.0, 0.0, 1.0, 3.0, 8.0)) for key in box.leases}
                if slices and generator.random() < 0.5:
                    with contextlib.suppress(LomaraError):
                        await driver.execute(ChangeSlices(box.name, slices))

        while asyncio.get_running_loop().time() < FAULT_SECONDS:
            await self._call_leader(execute)

    async def run(self):
        loop = asyncio.get_running_loop()
        async with self._tasks:
            self._start_servers()
            for box in self.boxes:
                self.start_task(box.run())
            for _ in range(2):
                self.start_task(self._read_versions())
            self.start_task(self._administer())
            self.start_task(self._check_redundancy())
            if self._has_suspension:
                self.start_task(self._change_slices())
            disturbance = self.start_task(self._disturb_boxes())
            while loop.time() < FAULT_SECONDS:
                await asyncio.sleep(self.generator.uniform(1, 5))
                await self._inject_node_fault()
                self.fault_count += 1
            disturbance.cancel()
            await asyncio.gather(*self.fault_tasks)
            await self._wait_for_recovery()
            self.auditor.check_exactly_once()
            if self.store.snapshot[0]:
                self.auditor.check_snapshot(*self.store.snapshot)
            for node in list(self.node_tasks):
                self._cancel_tasks(node)

    async def _wait_for_recovery(self):
        """Once faults stop, every running task publishes again and every blob has f+1 copies."""
        auditor, state = self.auditor, self.auditor.state
        counts = Counter({name: len(digests) for name, digests in auditor.digests.items()})
        for _ in range(RECOVERY_SECONDS * 2):
            await asyncio.sleep(0.5)
            stalled = [
                name
                for name, task in state.tasks.items()
                if task.status == "running" and len(auditor.digests[name]) <= max(1, counts[name])
            ]
            under_replicated = [
                x for x in state.blobs if len(auditor.find_copies(x)) < self.copy_count
            ]
            recorded_count = estimate_redundancy(state).under_replicated_count
            if state.tasks and not (stalled or under_replicated or recorded_count):
                return
        raise AssertionError(f"no recovery: {stalled=}, {under_replicated=}")


# The leader commits the wall-clock time, and followers time their takeover by their CPU time.
VIRTUAL_TIME_MODULE = SimpleNamespace(
    **vars(time)
    | {
        "time": lambda: 1e9 + asyncio.get_running_loop().time(),
        "monotonic": lambda: asyncio.get_running_loop().time(),
        "thread_time": lambda: 0.0,
        "perf_counter": lambda: 0.0,
    }
)


def run_seed(seed: int, has_suspension: bool = False, cluster_class: type = Cluster) -> Cluster:
    cluster = cluster_class(seed, has_suspension)
    # Rounds of six boxes would never reach the production threshold for compaction.
    with (
        mock.patch.object(compaction, "MAX_COMPACTION_SUM_COUNT", 2),
        # Real CPU time would make a run depend on the machine.
        mock.patch.object(term, "time", VIRTUAL_TIME_MODULE),
        mock.patch.object(driver_module, "time", VIRTUAL_TIME_MODULE),
        mock.patch.multiple(term, BATCH_CPU_SECONDS=math.inf, PLAN_STEP_SECONDS=math.inf),
        # A controller would recover from a scheduler's exception, and the seed would pass.
        mock.patch.object(scheduler_guard.logger, "error", side_effect=AssertionError),
        asyncio.Runner(loop_factory=VirtualLoop) as runner,
    ):
        runner.run(cluster.run())
    return cluster


def _summarize_seed(cluster_class: type, seed: int) -> Counter:
    logging.disable(logging.WARNING)
    try:
        cluster = run_seed(seed, seed % 2 == 1, cluster_class)
    except Exception as error:
        print(f"seed {seed} failed: {getattr(error, 'exceptions', error)!r}", flush=True)
        return Counter(failed=1)
    return Counter(
        passed=1,
        faults=cluster.fault_count,
        suspensions=sum(box.suspension_count for box in cluster.boxes),
        queued_starts=sum(box.queued_start_count for box in cluster.boxes),
        epochs=cluster.store.epoch,
        receipts=sum(cluster.auditor.answers.values()),
        versions=sum(len(digests) - 1 for digests in cluster.auditor.digests.values()),
    )


def run_seeds(cluster_class: type) -> None:
    seeds = range(int(sys.argv[1]), int(sys.argv[2]) + 1)
    with ProcessPoolExecutor(int(sys.argv[3]) if len(sys.argv) > 3 else None) as pool:
        totals = sum(
            pool.map(partial(_summarize_seed, cluster_class), seeds, chunksize=5), Counter()
        )
    print(dict(totals))
    sys.exit(totals["failed"] > 0)


if __name__ == "__main__":
    run_seeds(Cluster)
