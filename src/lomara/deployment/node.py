"""The parent process of a node: runs its servers, restarts them and keeps cluster.toml current."""

import asyncio
import contextlib
import fcntl
import itertools
import logging
import os
import struct
import sys
import time
from collections.abc import Iterator
from functools import partial
from pathlib import Path

from lomara.config import CLUSTER_FILE_NAME, SUPERVISOR_PORT, NodeConfig, load_node_config
from lomara.consensus.binary import find_node_etcd
from lomara.consensus.endpoints import create_etcd_client
from lomara.consensus.keys import CLUSTER_KEY, GENERATION_KEY, get_serial_key
from lomara.consensus.membership import decode_generation
from lomara.consensus.messages import get_key
from lomara.consensus.peers import SupervisorClient
from lomara.consensus.serials import store_node_serial
from lomara.deployment.node_list import NodeListSelector, NodeListWriter, confirm_node_list
from lomara.deployment.readiness import find_node_problem
from lomara.deployment.staged_data import install_staged_data
from lomara.deployment.state_directory import prepare_state_directory
from lomara.protocol.cells import ROOT_CELL
from lomara.protocol.errors import LomaraError
from lomara.runtime.children import stop_children
from lomara.runtime.probes import Readiness, run_with_probes
from lomara.runtime.process import run_process
from lomara.runtime.services import Service
from lomara.security.expiry import NODE_REMEDY, list_expiry_warnings
from lomara.security.trust import describe_authorities
from lomara.transport.listener import find_listen_error

logger = logging.getLogger("lomara.deployment.node")

LOCK_FILE_NAME = "node.lock"
CLUSTER_POLL_SECONDS = 1.0
EXPIRY_CHECK_SECONDS = 86_400.0
STOP_TIMEOUT_SECONDS = 3.0
# A stopping worker first completes its uploads, for up to 8 s, and then saves the others.
SERVER_STOP_TIMEOUT_SECONDS = 15.0
_FILE_LOCK = struct.Struct("hhqqi")  # struct flock: type, whence, start, length, pid.


async def serve_node(
    directory: Path, state_directory: Path | None = None, readiness: Readiness | None = None
) -> None:
    """Run until cancelled, or until the node is removed from the cluster."""
    config = load_node_config(directory)
    with _lock_node_directory(state_directory or config.directory):
        if state_directory is not None:
            prepare_state_directory(directory, state_directory)
            config = load_node_config(directory := state_directory)
        if config.spec.is_coordinator:  # A refused etcd leaves the data as it is.
            await asyncio.to_thread(find_node_etcd, config)
        install_staged_data(config)
        config = load_node_config(directory)
        if listen_error := find_listen_error(config.listen_host, config.listen_ports):
            raise LomaraError("conflict", listen_error)
        context = config.credentials.create_client_context()  # Names an expired certificate.
        if config.spec.is_coordinator:
            describe_authorities(config.credentials)  # Names a partial copy of a rotation's files.
        if readiness is not None:
            readiness.find_problem = partial(find_node_problem, config, context)
        writer = NodeListWriter(config)
        dependencies: list[Service] = []  # The servers need these until they have stopped.
        servers: list[Service] = []
        if config.spec.is_coordinator:
            dependencies.append(Service("lomara.consensus.supervisor", config.directory))
        if config.settings.shared_port:
            dependencies.append(Service("lomara.deployment.shared_port", config.directory))
        logger.info("started", extra={"node": config.name, "roles": config.spec.roles})
        try:
            async with asyncio.TaskGroup() as group:
                tasks = [group.create_task(item.keep_running()) for item in dependencies]
                tasks.append(group.create_task(_run_cells(config, servers)))
                tasks.append(group.create_task(_warn_of_expiry(config)))
                tasks.append(group.create_task(writer.save_lists()))
                await _follow_cluster(config, servers, writer)
                for task in tasks:
                    task.cancel()
        finally:
            await stop_children([item.process for item in servers], SERVER_STOP_TIMEOUT_SECONDS)
            await stop_children([item.process for item in dependencies], STOP_TIMEOUT_SECONDS)


async def _run_cells(config: NodeConfig, servers: list[Service]) -> None:
    """Start the servers of each cell, also of one that is added later, and append to `servers`."""
    async with asyncio.TaskGroup() as group:
        for cell in itertools.count():
            while cell >= config.cluster.cell_count:  # It is a file's content.
                await asyncio.sleep(CLUSTER_POLL_SECONDS)
            for service in _start_cell(config, cell):
                servers.append(service)
                group.create_task(service.keep_running())


def _start_cell(config: NodeConfig, cell: int) -> Iterator[Service]:
    options = () if cell == ROOT_CELL else ("--cell", cell)
    if config.spec.is_coordinator:
        yield Service("lomara.coordinator.server", config.directory, *options)
    for index in config.spec.worker_indexes:
        yield Service("lomara.aggregator.worker", config.directory, index, *options)


async def _warn_of_expiry(config: NodeConfig) -> None:
    while True:
        with contextlib.suppress(LomaraError):  # The file may be being replaced.
            for warning in list_expiry_warnings(config.credentials, NODE_REMEDY):
                logger.warning(warning)
        await asyncio.sleep(EXPIRY_CHECK_SECONDS)


async def _follow_cluster(
    config: NodeConfig, servers: list[Service], writer: NodeListWriter
) -> None:
    """Apply committed changes of the node list. Returns when this node is no longer in it."""
    serial = config.credentials.load_identity().serial
    keys = (CLUSTER_KEY, GENERATION_KEY, get_serial_key(config.name, serial))
    operations = list(map(get_key, keys))
    previous_generation, selector = None, NodeListSelector()
    supervisors = SupervisorClient(
        lambda node: config.get_address(node, SUPERVISOR_PORT),
        config.credentials.create_client_context(),
    )
    async with create_etcd_client(config) as client, contextlib.AsyncExitStack() as stack:
        stack.push_async_callback(supervisors.close)
        while not supervisors.is_removed:
            await asyncio.sleep(CLUSTER_POLL_SECONDS)
            try:
                result = await client.read(operations, CLUSTER_POLL_SECONDS)
                generation = decode_generation(result.get_value(1))
                cluster = await confirm_node_list(client, config, result.get_value(0))
                cluster = selector.select_list(config.cluster, cluster, time.monotonic())
                if config.spec not in cluster.nodes:
                    break
                if cluster != config.cluster:
                    writer.publish_list(cluster)
            except (LomaraError, OSError):
                # etcd refuses a removed node without a reason.
                await supervisors.get_statuses(config.cluster.coordinators)
                continue
            if previous_generation not in (None, generation):
                logger.warning("restarting the servers after a forced recovery")
                await stop_children([item.process for item in servers], STOP_TIMEOUT_SECONDS)
            previous_generation = generation
            if result.get_value(2) is None:
                with contextlib.suppress(LomaraError, OSError):  # The next iteration repeats it.
                    await store_node_serial(client, config.name, serial)
    logger.warning(
        "stopping: %s was removed or replaced. If this machine is to stay %s, copy %s from the "
        "cluster directory and start the node again",
        config.name,
        config.name,
        CLUSTER_FILE_NAME,
    )


@contextlib.contextmanager
def _lock_node_directory(directory: Path) -> Iterator[None]:
    try:
        directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        lock_file = (directory / LOCK_FILE_NAME).open("w")
    except OSError as error:
        raise LomaraError(
            "invalid",
            f"{directory} must be writable: {error.strerror}. To keep a node's own directory "
            "read-only, name a writable one with --state-directory",
        ) from error
    with lock_file:
        try:
            fcntl.lockf(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except OSError as error:
            pid = find_node_pid(directory)
            raise LomaraError("conflict", f"process {pid} already runs {directory}") from error
        yield


def find_node_pid(directory: Path) -> int | None:
    """Return the process that runs the node directory on this machine, if any."""
    try:
        descriptor = os.open(directory / LOCK_FILE_NAME, os.O_RDONLY)
    except FileNotFoundError:
        return None
    try:
        query = _FILE_LOCK.pack(fcntl.F_WRLCK, os.SEEK_SET, 0, 0, 0)
        lock_type, *_, pid = _FILE_LOCK.unpack(fcntl.fcntl(descriptor, fcntl.F_GETLK, query))
    finally:
        os.close(descriptor)
    return None if lock_type == fcntl.F_UNLCK else int(pid)


def run_node(
    directory: Path, state_directory: Path | None = None, probe_address: str | None = None
) -> None:
    # The servers scale by processes; a BLAS thread pool in each would only contend.
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    serve = partial(serve_node, directory, state_directory)
    run_process("node", partial(run_with_probes, probe_address, serve))


if __name__ == "__main__":
    run_node(Path(sys.argv[1]))
