"""The faults of the check. Starting clusters and cutting links is left to the product's tools."""

import asyncio
import contextlib
import os
import random
import resource
from collections.abc import AsyncIterator, Sequence
from pathlib import Path
from unittest import mock

import psutil

from lomara.deployment.membership import connect_operator
from lomara.simulation.faults.injector import FaultInjector

HOST_FAULTS_DIRECTORY = Path(__file__).parent / "host_faults"
MARKER_ACTIONS = ("slow_disk", "stalled_disk", "stalled_reads", "clock_forward", "clock_backward")
ONE_WAY_DIRECTIONS = {"partition_inbound": "inbound", "partition_outbound": "outbound"}
ROLLBACK_AGE_SECONDS = 3.0
# On both sides of the 2 s after which a worker gives up on a peer.
SHORT_PAUSE_SECONDS = (0.5, 3.5)
# host_faults/aggregation_breakpoints.py says where each one is.
AGGREGATION_BREAKPOINTS = (
    "add_sums",
    "send_range",
    "add_range",
    "gather",
    "store",
    "receive_stripe",
)
BREAKPOINT_TIMEOUT_SECONDS = 120.0


def enable_host_faults(
    *, has_breakpoints: bool = False, has_gateways: bool = False
) -> contextlib.AbstractContextManager[object]:
    """Make the processes that start in this context obey the marker files of MARKER_ACTIONS."""
    paths = [str(HOST_FAULTS_DIRECTORY), *filter(None, [os.environ.get("PYTHONPATH")])]
    flags = {"AGGREGATION_BREAKPOINTS": "1"} if has_breakpoints else {}
    flags |= {"RECORD_SUMS": "1"} if has_gateways else {}
    return mock.patch.dict(os.environ, flags, PYTHONPATH=os.pathsep.join(paths))


async def stop_at_breakpoint(injector: FaultInjector, name: str) -> str:
    """Return the first node whose worker stops at the breakpoint. resume_worker releases it."""
    directory = injector.cluster.directory
    nodes = {node: directory.get_node_directory(node) for node in injector.cluster.node_names}
    (next(iter(nodes.values())).parent / f"breakpoint-{name}").touch()
    async with asyncio.timeout(BREAKPOINT_TIMEOUT_SECONDS):
        while True:
            for node, path in nodes.items():
                if (path / "stopped").exists():
                    return node
            await asyncio.sleep(0.01)


async def start_rejoin(injector: FaultInjector) -> str:
    """Restart a follower, and return it once its etcd runs as a learner."""
    nodes = await injector.select_nodes("follower")
    async with (
        asyncio.timeout(BREAKPOINT_TIMEOUT_SECONDS),
        connect_operator(injector.cluster.directory) as operator,
    ):
        while True:
            await injector.start_fault("kill", nodes)
            injector.end_fault("kill", nodes)
            member = None
            while member is None or member.state == "stopped":
                await asyncio.sleep(0.01)
                member = (await operator.get_member_statuses())[nodes[0]]
            if member.state == "running":
                return nodes[0]


def resume_worker(injector: FaultInjector, node: str) -> None:
    (injector.cluster.directory.get_node_directory(node) / "stopped").unlink(missing_ok=True)


@contextlib.asynccontextmanager
async def inject_fault(
    injector: FaultInjector, action: str, nodes: Sequence[str]
) -> AsyncIterator[None]:
    directories = [injector.cluster.directory.get_node_directory(name) for name in nodes]
    if action in MARKER_ACTIONS:
        for directory in directories:
            (directory / action).touch()
        yield
        for directory in directories:
            (directory / action).unlink()
    elif action == "full_disk":
        _limit_file_size(injector, nodes, 0)
        yield
        _limit_file_size(injector, nodes, resource.RLIM_INFINITY)
    elif action == "corrupt":
        for directory in directories:
            await asyncio.to_thread(_corrupt_files, directory / "data" / "blobs")
        yield
    elif action in ("cut_link", "cut_aggregator_links"):
        peers = [x.name for x in injector.cluster.config.aggregators if x.name not in nodes]
        if action == "cut_link":  # To the busiest aggregator, or from it to another.
            busiest = await injector.select_nodes("aggregator")
            peers = [max(peers, key=busiest.__contains__)]
        await injector.start_fault("partition", nodes, peers=peers)
        yield
        injector.end_fault("partition", nodes)
    elif action == "power_loss":
        await injector.start_fault("kill", nodes)
        for directory in directories:
            await asyncio.to_thread(_damage_spool, directory / "spool")
        yield
        injector.end_fault("kill", nodes)
    elif action == "short_pause":
        await injector.start_fault("pause", nodes)
        await asyncio.sleep(random.uniform(*SHORT_PAUSE_SECONDS))
        injector.end_fault("pause", nodes)
        yield
    elif action == "rollback":
        async with injector.copy_disks(nodes) as images:
            await asyncio.sleep(ROLLBACK_AGE_SECONDS)
            await injector.start_fault(action, nodes, images=images)
        yield
        injector.end_fault(action, nodes)
    else:
        direction = ONE_WAY_DIRECTIONS.get(action, "both")
        action = "partition" if action in ONE_WAY_DIRECTIONS else action
        await injector.start_fault(action, nodes, direction=direction)
        yield
        injector.end_fault(action, nodes)


def _limit_file_size(injector: FaultInjector, nodes: Sequence[str], size: int) -> None:
    """With size 0, every write to a file fails, in etcd too. A full filesystem would need root."""
    for name in nodes:
        for process in injector.cluster.list_processes(name):
            with contextlib.suppress(psutil.NoSuchProcess):
                process.rlimit(psutil.RLIMIT_FSIZE, (size, resource.RLIM_INFINITY))


def _corrupt_files(directory: Path) -> None:
    paths = [path for path in directory.rglob("*") if path.is_file()]
    assert paths, f"{directory} has no blob to corrupt"
    for path in paths:
        with contextlib.suppress(FileNotFoundError), path.open("r+b") as file:
            file.seek(path.stat().st_size // 2)
            file.write(b"corrupt!")


def _damage_spool(directory: Path) -> None:
    """Truncate a third of the uploads' files, and zero a page of another third."""
    for index, path in enumerate(sorted(directory.glob("worker-*/[0-9]*"))):
        offset = random.randrange(1 + path.stat().st_size)
        with path.open("r+b") as file:
            if index % 3 == 1:
                file.truncate(offset)
            elif index % 3 == 2:
                file.seek(offset)
                file.write(bytes(4096))
