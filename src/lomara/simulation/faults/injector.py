"""Applies a workload's faults of nodes and gateways to a local cluster."""

import asyncio
import contextlib
import shutil
import tempfile
from collections.abc import AsyncIterator, Iterable, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from lomara.deployment.groups import ProcessGroups
from lomara.deployment.local import LocalCluster
from lomara.deployment.membership import connect_operator
from lomara.protocol.api import ClusterStatus
from lomara.protocol.errors import LomaraError
from lomara.simulation.clock import WorkloadClock
from lomara.simulation.faults.disks import copy_disk, roll_back_disk, wipe_disk
from lomara.simulation.faults.gateways import GatewayPlan, LocalGateways
from lomara.simulation.faults.proxy import Direction, Partition, PartitionProxy
from lomara.simulation.population import get_gateway_node
from lomara.simulation.workload import WorkloadEvent
from lomara.verification.history import FaultEnd, FaultStart, Recorder

LEADER_TIMEOUT_SECONDS = 30.0
_ASSIGNMENT_THREAD_COUNT = 16


def has_partitions(events: Iterable[WorkloadEvent]) -> bool:
    return any(event.action == "partition" for event in events)


def assign_sites(cluster: LocalCluster, site_cells: Mapping[str, int]) -> None:
    """Each request waits for commits in two logs, so several share them."""
    with cluster.create_client(120) as client, ThreadPoolExecutor(_ASSIGNMENT_THREAD_COUNT) as pool:
        list(pool.map(client.admin.set_site_cell, site_cells, site_cells.values()))


@contextlib.contextmanager
def run_cluster(
    path: Path,
    *,
    partitionable: bool,
    gateway_plan: GatewayPlan | None = None,
    site_cells: Mapping[str, int] | None = None,
    **options: Any,
) -> Iterator["FaultInjector"]:
    """Create and start a cluster with a fleet profile; `options` go to LocalCluster.create.

    A partitionable cluster sends all traffic between nodes through a proxy, which costs CPU.
    """
    cluster = LocalCluster.create(
        path, separate_peer_ports=partitionable, with_fleet=True, **options
    )
    with contextlib.ExitStack() as stack:
        proxy = gateways = tunnel_port = None
        if gateway_plan and gateway_plan.partitionable:
            tunnel_port = cluster.ports.allocate_range(1)
        if partitionable or tunnel_port:
            config = cluster.config
            proxy = stack.enter_context(
                PartitionProxy(config.nodes, tunnel_port, config.cell_count)
            )
        stack.enter_context(cluster)
        if site_cells:
            assign_sites(cluster, site_cells)
        if gateway_plan:
            gateways = stack.enter_context(LocalGateways(cluster, gateway_plan, tunnel_port))
        yield FaultInjector(cluster, proxy, gateways)


class FaultInjector:
    def __init__(
        self,
        cluster: LocalCluster,
        proxy: PartitionProxy | None = None,
        gateways: LocalGateways | None = None,
    ) -> None:
        self.cluster = cluster
        self.gateways = gateways
        self._proxy = proxy
        self._partitions: list[Partition] = []
        self._faulty_nodes: list[str] = []  # Once per active fault.
        self._selection_lock = asyncio.Lock()

    async def run_events(
        self,
        events: Iterable[WorkloadEvent],
        clock: WorkloadClock,
        record: Recorder,
        gateway_faults: Iterable[tuple[WorkloadEvent, list[str]]] = (),
    ) -> None:
        """Apply the node faults among `events`, and gateway_faults at their sites, on time.

        It returns when the last has ended. Cancelling it leaves the active faults in place.
        """
        async with asyncio.TaskGroup() as tasks:
            for event in events:
                if event.is_node_fault:
                    tasks.create_task(self._run_event(event, (), clock, record))
            if self.gateways:
                for event, sites in gateway_faults:
                    nodes = tuple(map(get_gateway_node, sites))
                    tasks.create_task(self._run_event(event, nodes, clock, record))

    def get_groups(self, name: str) -> ProcessGroups:
        """Return what runs the node or gateway."""
        return self.gateways if self.gateways and "/" in name else self.cluster

    async def _run_event(
        self, event: WorkloadEvent, nodes: tuple[str, ...], clock: WorkloadClock, record: Recorder
    ) -> None:
        """Without `nodes`, the event's target selects them at its time."""
        async with contextlib.AsyncExitStack() as stack:
            images = None
            if event.age_seconds is not None:
                await clock.sleep_until(event.at_seconds - event.age_seconds)
                copying = self.copy_disks(nodes or self.cluster.node_names)
                images = await stack.enter_async_context(copying)
            await clock.sleep_until(event.at_seconds)
            async with self._selection_lock:
                nodes = nodes or await self.select_nodes(event.target)
                await self.start_fault(event.action, nodes, images=images)
        start_time = clock.get_time()
        record(FaultStart(start_time, event.action, nodes))
        if event.duration_seconds is not None:
            await clock.sleep_until(start_time + event.duration_seconds)
            record(FaultEnd(clock.get_time(), event.action, nodes))
            self.end_fault(event.action, nodes)

    @contextlib.asynccontextmanager
    async def copy_disks(self, nodes: Sequence[str]) -> AsyncIterator[Path]:
        """Yield a directory with an image of each node's disk, for a later rollback."""
        images = Path(tempfile.mkdtemp(prefix="images-", dir=self.cluster.directory.path))
        try:
            for name in nodes:
                directory = self.get_groups(name).get_node_directory(name)
                await asyncio.to_thread(copy_disk, directory, images / name)
            yield images
        finally:
            await asyncio.to_thread(shutil.rmtree, images, ignore_errors=True)

    async def select_nodes(self, target: str) -> tuple[str, ...]:
        """Resolve leader, follower, minority or aggregator, preferring nodes without a fault."""
        status = await self.wait_for_leader()
        assert status.leader is not None
        coordinators = [node.name for node in self.cluster.config.coordinators]
        followers = [name for name in coordinators if name != status.leader]
        followers.sort(key=self._faulty_nodes.count)
        faulty_count = len(set(coordinators) & set(self._faulty_nodes))
        spare_count = (len(coordinators) - 1) // 2 - faulty_count
        if target == "aggregator":

            def get_priority(name: str) -> tuple[bool, bool, int, int]:
                workers = [worker for worker in status.workers if worker.node == name]
                return (
                    name not in self._faulty_nodes,
                    name not in coordinators or spare_count > 0,
                    sum(worker.reserved_bytes for worker in workers),
                    sum(worker.box_count for worker in workers),
                )

            return (max((n.name for n in self.cluster.config.aggregators), key=get_priority),)
        if target == "leader":
            return (status.leader,)
        if target == "minority":
            return (status.leader, *followers)[: max(spare_count, 0)]
        if target == "follower" and followers:
            return (followers[0],)
        raise LomaraError("invalid", f"the cluster has no node for the target {target!r}")

    async def start_fault(
        self,
        action: str,
        nodes: Sequence[str],
        *,
        direction: Direction = "both",
        peers: Sequence[str] = (),
        images: Path | None = None,
    ) -> None:
        """`direction` applies to a partition, and `images`, from copy_disks, to a rollback.

        A partition with `peers` cuts only the links to them.
        """
        self._faulty_nodes += nodes
        groups = self.get_groups(nodes[0]) if nodes else self.cluster
        if action == "pause":
            for name in nodes:
                groups.pause_node(name)
        elif action == "partition":

            def list_pids(names: Sequence[str]) -> tuple[int, ...]:
                return tuple(filter(None, (self.get_groups(x).get_node_pid(x) for x in names)))

            other_side = Partition(tuple(peers), list_pids(peers)) if peers else None
            partition = Partition(tuple(nodes), list_pids(nodes), direction, other_side)
            self._set_partitions([*self._partitions, partition])
        else:
            await asyncio.to_thread(groups.kill_nodes, nodes)
        for name in nodes:
            directory = groups.get_node_directory(name)
            if action == "wipe":
                await asyncio.to_thread(wipe_disk, directory)
            elif action == "rollback":
                assert images is not None
                await asyncio.to_thread(roll_back_disk, directory, images / name)

    def end_fault(self, action: str, nodes: Sequence[str]) -> None:
        if action == "partition":
            self._set_partitions([item for item in self._partitions if item.nodes != tuple(nodes)])
        for name in nodes:
            self._faulty_nodes.remove(name)
            groups = self.get_groups(name)
            if action == "pause":
                groups.resume_node(name)
            if name not in self._faulty_nodes and groups.get_node_pid(name) is None:
                groups.start_node(name)

    def _set_partitions(self, partitions: list[Partition]) -> None:
        if self._proxy is None:
            raise LomaraError("invalid", "a partition needs a cluster with partitionable=True")
        self._partitions = partitions
        self._proxy.set_partitions(partitions)

    async def are_all_voters(self) -> bool:
        """A restarted coordinator answers requests before its etcd member votes again."""
        async with connect_operator(self.cluster.directory) as operator:
            statuses = await operator.get_member_statuses()
        return all(status and status.state == "voter" for status in statuses.values())

    async def wait_for_leader(self) -> ClusterStatus:
        """Ask only nodes without a fault: the others would time out or report no quorum."""
        deadline = asyncio.get_running_loop().time() + LEADER_TIMEOUT_SECONDS
        while asyncio.get_running_loop().time() < deadline:
            for node in self.cluster.config.coordinators:
                if node.name not in self._faulty_nodes:
                    with contextlib.suppress(LomaraError):
                        status = await asyncio.to_thread(self.cluster.get_status, node.name)
                        if status.leader is not None:
                            return status
            await asyncio.sleep(0.1)
        raise LomaraError("no_quorum", f"no leader for {LEADER_TIMEOUT_SECONDS:g} s")
