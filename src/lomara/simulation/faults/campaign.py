"""Random faults under load, within what the cluster promises to survive.

Faults that keep the disks may hit any number of nodes, also while an earlier recovery is under
way. A fault that loses a disk starts only when the cluster has recovered completely.
"""

import asyncio
import contextlib
import logging
import math
import random
import re
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from functools import partial
from pathlib import Path

import psutil

from lomara.protocol.errors import LomaraError
from lomara.simulation.clock import WorkloadClock
from lomara.simulation.faults.injector import FaultInjector
from lomara.simulation.faults.proxy import Direction
from lomara.verification.history import FaultEnd, FaultStart, Recorder

logger = logging.getLogger(__name__)

# Real seconds.
FAULT_SECONDS = (0.2, 4.0)
GATEWAY_FAULT_SECONDS = (0.2, 8.0)  # Some outlast the gateway's session.
RECOVERY_TIMEOUT_SECONDS = 90.0
MAX_AWAITED_ROUND_SECONDS = 10.0  # A recovery includes a version, if some rounds are this short.
FINAL_RECOVERY_SECONDS = 20.0  # No fault starts this close to the end of the run.
INTERRUPTION_PROBABILITY = 0.4  # That the next fault starts before the cluster has recovered.
MIN_GATEWAY_BOX_FRACTION = 0.95  # Of the online boxes, after a recovery.

_CRASH_PATTERN = re.compile("the (process|scheduler) failed")
_TARGETS = ("leader", "follower", "aggregator", "minority")
_DIRECTIONS: dict[str, Direction] = {"outbound": "outbound", "inbound": "inbound"}
# ACTION:TARGET. `outbound` and `inbound` are one-way partitions, `crash` kills one process of a
# node, and `wipe:all` and `rollback:all` kill every node and damage the disk of one.
FAULT_KINDS = (
    *(f"{action}:{target}" for action in ("kill", "pause", "partition") for target in _TARGETS),
    *(f"{action}:{target}" for action in _DIRECTIONS for target in ("leader", "follower")),
    *(f"{action}:{target}" for action in ("wipe", "rollback") for target in (*_TARGETS, "all")),
    "crash:leader",
    "crash:follower",
    "kill:majority",
    "pause:majority",
    "kill:all",
)
# `gateway` is that of a random site, and `gateways` are those of all sites.
GATEWAY_FAULT_KINDS = (
    *(
        f"{action}:{target}"
        for action in ("kill", "pause", "partition", "wipe", "rollback")
        for target in ("gateway", "gateways")
    ),
    *(f"{action}:gateway" for action in (*_DIRECTIONS, "crash")),
)


class FaultCampaign:
    def __init__(
        self, seed: int, end_seconds: float, kinds: Sequence[str], interrupt_recovery: bool
    ) -> None:
        known_kinds = FAULT_KINDS + GATEWAY_FAULT_KINDS
        if unknown := sorted(set(kinds) - set(known_kinds)):
            raise LomaraError("invalid", f"unknown faults {unknown}; expected {known_kinds}")
        self._random = random.Random(seed)
        self._end_seconds = end_seconds
        self._kinds = kinds
        self._interrupt_recovery = interrupt_recovery
        self.injected_kinds: list[str] = []
        self.crashes: list[str] = []  # The log lines of servers that failed by themselves.

    @property
    def has_partitions(self) -> bool:
        return any(kind.startswith(("partition", *_DIRECTIONS)) for kind in self._kinds)

    @property
    def loses_quorum(self) -> bool:
        return any(kind.endswith((":majority", ":all")) for kind in self._kinds)

    async def run(self, injector: FaultInjector, clock: WorkloadClock, record: Recorder) -> None:
        """Inject faults until shortly before end_seconds. Raises if a recovery does not finish."""
        run = _CampaignRun(injector, clock, record, self._random)
        while clock.get_delay(self._end_seconds) > FINAL_RECOVERY_SECONDS:
            kind = self._random.choice(self._kinds)
            action, _, target = kind.partition(":")
            is_interruption = self._random.random() < INTERRUPTION_PROBABILITY
            if self._interrupt_recovery and is_interruption and action not in ("wipe", "rollback"):
                await asyncio.sleep(self._random.uniform(0, 3))
            else:
                await run.wait_for_recovery()
            await run.inject_fault(action, target)
            self.injected_kinds.append(kind)
        await run.wait_for_recovery()
        gateway_names = injector.gateways.node_names if injector.gateways else []
        for name in injector.cluster.node_names + gateway_names:
            log_path = injector.get_groups(name).get_log_path(name)
            lines = log_path.read_text(errors="replace").splitlines()
            self.crashes += [f"{name}: {line}" for line in lines if _CRASH_PATTERN.search(line)]


class _CampaignRun:
    def __init__(
        self,
        injector: FaultInjector,
        clock: WorkloadClock,
        record: Recorder,
        generator: random.Random,
    ) -> None:
        self._injector = injector
        self._cluster = injector.cluster
        self._clock = clock
        self._record = record
        self._random = generator

    async def inject_fault(self, action: str, target: str) -> None:
        async with contextlib.AsyncExitStack() as stack:
            images, gateways = None, self._select_gateways(target)
            if action == "rollback":
                copying = self._injector.copy_disks(gateways or self._cluster.node_names)
                images = await stack.enter_async_context(copying)
                await asyncio.sleep(self._random.uniform(*FAULT_SECONDS))
            nodes = gateways or await self._select_nodes(target)
            logger.info("injecting %s:%s", action, target, extra={"nodes": nodes})
            if action == "crash":
                self._kill_process(nodes[0])
                return
            if action in ("wipe", "rollback") and not gateways and target == "all":
                await stack.enter_async_context(self._hold_fault("kill", nodes))
                nodes = (self._random.choice(nodes),)
            await stack.enter_async_context(self._hold_fault(action, nodes, images))
            seconds = GATEWAY_FAULT_SECONDS if gateways else FAULT_SECONDS
            await asyncio.sleep(self._random.uniform(*seconds))

    @contextlib.asynccontextmanager
    async def _hold_fault(
        self, action: str, nodes: tuple[str, ...], images: Path | None = None
    ) -> AsyncIterator[None]:
        direction = _DIRECTIONS.get(action, "both")
        action = "partition" if action in _DIRECTIONS else action
        await self._injector.start_fault(action, nodes, direction=direction, images=images)
        self._record(FaultStart(self._clock.get_time(), action, nodes))
        yield
        self._record(FaultEnd(self._clock.get_time(), action, nodes))
        self._injector.end_fault(action, nodes)
        logger.info("ended %s", action, extra={"nodes": nodes})

    def _select_gateways(self, target: str) -> tuple[str, ...]:
        if self._injector.gateways is None or target not in ("gateway", "gateways"):
            return ()
        names = self._injector.gateways.node_names
        return tuple(names) if target == "gateways" else (self._random.choice(names),)

    async def _select_nodes(self, target: str) -> tuple[str, ...]:
        if target == "all":
            return tuple(self._cluster.node_names)
        if target == "majority":
            names = [node.name for node in self._cluster.config.coordinators]
            return tuple(self._random.sample(names, len(names) // 2 + 1))
        return await self._injector.select_nodes(target)

    def _kill_process(self, name: str) -> None:
        if children := self._injector.get_groups(name).list_processes(name)[1:]:
            process = self._random.choice(children)
            with contextlib.suppress(psutil.NoSuchProcess):
                process.kill()
        now = self._clock.get_time()
        self._record(FaultStart(now, "crash", (name,)))
        self._record(FaultEnd(now, "crash", (name,)))

    async def wait_for_recovery(self) -> None:
        """Wait for every voter and worker, every blob's copies, and a newly published version."""
        await asyncio.to_thread(self._cluster.wait_until_ready, RECOVERY_TIMEOUT_SECONDS)
        start_time = (await self._injector.wait_for_leader()).cluster_time
        if self._injector.gateways:
            await _wait_until(self._are_gateways_used, "boxes are not back at their gateways")
        await _wait_until(self._injector.are_all_voters, "an etcd member is not a voter")
        await _wait_until(self._are_blobs_replicated, "blobs lack copies")
        await _wait_until(partial(self._has_version_since, start_time), "no version is published")

    async def _are_gateways_used(self) -> bool:
        assert self._injector.gateways is not None
        wait = self._injector.gateways.wait_until_ready
        gateways = await asyncio.to_thread(wait, RECOVERY_TIMEOUT_SECONDS)
        online_count = (await self._injector.wait_for_leader()).online_box_count
        return sum(item.box_count for item in gateways) >= MIN_GATEWAY_BOX_FRACTION * online_count

    async def _are_blobs_replicated(self) -> bool:
        return (await self._injector.wait_for_leader()).under_replicated_blob_count == 0

    async def _has_version_since(self, cluster_time: float) -> bool:
        """Only the running tasks with short rounds must publish in time."""

        def check_tasks() -> bool:
            with self._cluster.create_client(RECOVERY_TIMEOUT_SECONDS) as client:
                tasks = [client.get_task(x.name) for x in client.list_tasks()]
            max_seconds = self._clock.to_cluster_seconds(MAX_AWAITED_ROUND_SECONDS)
            publish_times = [
                task.latest.publish_time
                for task in tasks
                if task.status == "running" and task.spec.round_seconds <= max_seconds
            ]
            return max(publish_times, default=math.inf) > cluster_time

        return await asyncio.to_thread(check_tasks)


async def _wait_until(condition: Callable[[], Awaitable[bool]], problem: str) -> None:
    deadline = time.monotonic() + RECOVERY_TIMEOUT_SECONDS
    while not await condition():
        if time.monotonic() > deadline:
            raise LomaraError(
                "unavailable", f"{problem} {RECOVERY_TIMEOUT_SECONDS:g} s after the last fault"
            )
        await asyncio.sleep(0.2)
