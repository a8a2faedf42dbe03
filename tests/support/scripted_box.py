"""A box whose every message a test decides."""

import asyncio
import contextlib
import itertools

import aiohttp
import msgspec
import numpy as np

from lomara.config import get_bulk_offset, get_control_offset
from lomara.deployment.local import LocalCluster
from lomara.protocol import box as control
from lomara.protocol.tensors import compute_digest, serialize_tensors
from lomara.security.credentials import Credentials
from lomara.transport import messages
from lomara.transport.box_client import BoxTransferClient
from lomara.transport.pool import ConnectionPool

LENGTH = 100_000
_name_numbers = itertools.count()


def create_update(value: float) -> memoryview:
    return serialize_tensors({"weight": np.full(LENGTH, value, np.float32)})


def get_address(cluster: LocalCluster, node_index: int, offset: int) -> str:
    return cluster.config.nodes[node_index].get_public_address(offset)


class ScriptedBox:
    """A box with one dataset, named like its task."""

    def __init__(self, cluster: LocalCluster, task: str, credentials: Credentials | None) -> None:
        self.cluster = cluster
        self.name = "enrolled" if credentials else f"sim-{next(_name_numbers)}"
        credentials = credentials or Credentials(cluster.directory.fleet_directory)
        self.ssl_context = credentials.create_client_context()
        self.capacity = control.Capacity(1, 1.0, 1000.0, 1000.0, (task,), ("trainer",))
        self.http = aiohttp.ClientSession()
        self.transfers = BoxTransferClient(self.ssl_context)
        self.pool = ConnectionPool(self.ssl_context, timeout_seconds=30, max_idle_count=0)
        self.tasks: list[asyncio.Task] = []

    async def open_socket(self, node_index: int = 0) -> None:
        address = get_address(self.cluster, node_index, get_control_offset(0))
        url = f"https://{address}/v1/control"
        self.socket = await self.http.ws_connect(url, ssl=self.ssl_context)

    async def join(self, node_index: int = 0) -> None:
        await self.open_socket(node_index)
        await self.send(control.Hello(1, self.name, "site", self.capacity, [], []))
        self.welcome = await self.receive(control.Welcome)
        self.tasks.append(asyncio.create_task(self._send_heartbeats()))
        self.grant = await self.receive(control.Grant)

    async def send(self, message: msgspec.Struct) -> None:
        await self.socket.send_bytes(msgspec.json.encode(message))

    async def receive(self, expected_type):
        while True:
            text = await self.socket.receive_str()
            message = msgspec.json.decode(text, type=control.WorkerMessage)
            if isinstance(message, expected_type):
                return message

    async def receive_close(self) -> tuple[int, str]:
        while (message := await self.socket.receive()).type == aiohttp.WSMsgType.TEXT:
            pass
        return message.data, message.extra

    def create_request(self, update: memoryview, **fields) -> messages.Upload:
        fields = {"digest": compute_digest(update), "sample_count": 1, **fields}
        return messages.Upload(self.grant.ticket, len(update), **fields)

    async def upload(self, update: memoryview, node_index: int | None = None, **fields):
        address = self.grant.bulk_address
        if node_index is not None:
            address = get_address(self.cluster, node_index, get_bulk_offset(0))
        request = self.create_request(update, **fields)
        upload = await self.transfers.upload(lambda: [address], request, [update])
        return await upload.wait_for_answer()

    async def close(self) -> None:
        for task in self.tasks:
            task.cancel()
        self.transfers.close()
        self.pool.close()
        await self.http.close()

    async def _send_heartbeats(self) -> None:
        with contextlib.suppress(ConnectionError):
            while True:
                await self.send(control.Heartbeat())
                await asyncio.sleep(0.3)
