"""Blob stores that replicate to each other."""

import asyncio
import random
import shutil
from collections.abc import AsyncIterator, Callable
from functools import partial
from pathlib import Path

import pytest

from lomara.config import NodeConfig, get_bulk_offset, load_node_config
from lomara.deployment.local import LocalCluster
from lomara.protocol.link import (
    Directory,
    Report,
    WorkerInfo,
)
from lomara.protocol.values import Blob
from lomara.storage.blob_service import BlobService
from lomara.storage.blob_store import BLOB_DIRECTORY_NAME, BlobStore
from lomara.storage.buffers import BufferPool
from lomara.storage.node_blobs import NodeBlobs
from lomara.storage.peers import MIN_HEDGE_SECONDS, MIN_RESPONSE_SECONDS
from lomara.transport.connection import Connection
from lomara.transport.messages import GetBlob, PutBlob
from lomara.transport.server import BulkServer, send_pending_frames

DATA = memoryview(random.Random(3).randbytes(600_000))


class Node:
    def __init__(
        self, config: NodeConfig, directory: Directory, restore_timeouts: Callable[[], None]
    ) -> None:
        self._restore_timeouts = restore_timeouts
        self.config = config
        self.directory = directory
        self.reports: list[Report] = []
        self.store = BlobStore(config.data_directory / BLOB_DIRECTORY_NAME)
        self.blobs = self.create_worker()
        self.fault = ""
        self.get_count = 0
        self.service = BlobService(self.blobs, BufferPool(10**8), 10**7)
        self.server = BulkServer(lambda connection: partial(self.handle_request, connection), 100)

    def create_worker(self) -> NodeBlobs:
        pool = BufferPool(10**8)
        return NodeBlobs(self.config, pool, 10**7, lambda: self.directory, self.reports.append)

    async def handle_request(self, connection: Connection, request: PutBlob | GetBlob) -> None:
        self.get_count += isinstance(request, GetBlob)
        if self.fault == "paused":
            await asyncio.Event().wait()
        if self.fault == "slow":
            with send_pending_frames(connection):
                await asyncio.Event().wait()
        await self.service.handle_request(connection, request)

    async def start_fault(self, fault: str) -> None:
        self.fault = fault
        if fault == "dead":
            await self.server.close()
        elif fault == "failed_disk":
            shutil.rmtree(self.store.directory)
        else:
            self._restore_timeouts()

    def corrupt_copy(self, blob: Blob) -> None:
        with self.store.get_path(blob.id).open("r+b") as file:
            file.write(b"damage")
        self.blobs.memory_cache.remove(blob.id)


@pytest.fixture
async def nodes(tmp_path: Path, monkeypatch) -> AsyncIterator[dict[str, Node]]:
    """Until a node is paused or slow, a slow fsync causes no spare copy and no second fetch."""

    def set_timeouts(hedge_seconds=MIN_HEDGE_SECONDS, response_seconds=MIN_RESPONSE_SECONDS):
        monkeypatch.setattr("lomara.storage.peers.MIN_HEDGE_SECONDS", hedge_seconds)
        monkeypatch.setattr("lomara.storage.peers.MIN_RESPONSE_SECONDS", response_seconds)

    set_timeouts(3600.0, 3600.0)
    cluster = LocalCluster.create(tmp_path, worker_count=2, insecure=True)
    directory = Directory([], [], 2, [], [], [])
    nodes = {}
    for spec in cluster.config.nodes:
        config = load_node_config(cluster.directory.get_node_directory(spec.name))
        nodes[spec.name] = node = Node(config, directory, set_timeouts)
        await node.server.listen("127.0.0.1", config.get_listen_port(get_bulk_offset(0)), None)
        address = spec.get_peer_address(get_bulk_offset(0))
        directory.workers.append(WorkerInfo(f"{spec.name}/0", spec.name, "", address, address, 0))
    yield nodes
    for node in nodes.values():
        await node.server.close()
        await node.blobs.close()
    cluster.close()


def find_other_node(nodes: dict[str, Node], blob: Blob) -> Node:
    (name,) = nodes.keys() - set(blob.nodes)
    return nodes[name]


class StubConnection:
    """Supplies `data`, and fails once at failure_offset."""

    def __init__(self, data: memoryview, failure_offset: int) -> None:
        self.data, self.failure_offset, self.offset = data, failure_offset, 0

    async def receive_into(self, destination: memoryview, consume=len) -> None:
        size = min(len(destination), self.failure_offset - self.offset)
        destination[:size] = self.data[self.offset : self.offset + size]
        consume(destination[:size])
        self.offset += size
        if size < len(destination):
            self.failure_offset = len(self.data)
            raise ConnectionResetError
