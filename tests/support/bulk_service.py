"""A bulk server with its credentials."""

import asyncio
import random
from collections.abc import AsyncIterator, Callable
from dataclasses import dataclass, field
from functools import partial

import pytest

from lomara.config import load_node_config
from lomara.deployment.initialize import create_cluster, plan_nodes
from lomara.protocol.box import Receipt
from lomara.protocol.errors import LomaraError
from lomara.security.credentials import Credentials
from lomara.transport import messages
from lomara.transport.box_client import BoxTransferClient
from lomara.transport.connection import Connection
from lomara.transport.server import BulkServer, send_pending_frames

CONTENT = random.Random(1).randbytes(1_500_001)
UPLOAD = messages.Upload("ticket", len(CONTENT), "0" * 32, 1)


@dataclass
class Service:
    """Serves CONTENT, and breaks each of its first failure_count transfers halfway."""

    create_client: Callable[..., BoxTransferClient]
    address: str = ""
    failure_count: int = 0
    delay_seconds: float = 0.0
    drops_answer: bool = False
    errors: list[LomaraError] = field(default_factory=list)
    received: bytearray = field(default_factory=bytearray)
    requests: list[messages.Request] = field(default_factory=list)
    connections: set[Connection] = field(default_factory=set)

    def get_addresses(self) -> list[str]:
        return [self.address]

    async def handle_request(self, connection: Connection, request: messages.AnyRequest) -> None:
        self.requests.append(request)
        self.connections.add(connection)
        if self.errors:
            raise self.errors.pop(0)
        with send_pending_frames(connection):
            await asyncio.sleep(self.delay_seconds)
        is_failing = self.failure_count > 0
        self.failure_count -= 1
        if isinstance(request, messages.Download):
            remaining = memoryview(CONTENT)[request.offset :]
            connection.send_header(messages.Body(len(remaining)))
            await connection.send_body(remaining[: len(remaining) // (1 + is_failing)])
        elif isinstance(request, messages.Upload):
            connection.send_header(messages.Continue(len(self.received)))
            size = (request.size - len(self.received)) // (1 + is_failing)
            await connection.receive_stream(size, self.received.extend)
            if not is_failing:
                connection.send_header(messages.Received())
            is_failing |= self.drops_answer
        if is_failing:
            connection.abort()
        elif not isinstance(request, messages.Download):
            connection.send_header(Receipt("box:1"))


@pytest.fixture(scope="module")
def credentials(tmp_path_factory: pytest.TempPathFactory) -> Credentials:
    directory = create_cluster(tmp_path_factory.mktemp("cluster"), plan_nodes(1))
    return load_node_config(directory.get_node_directory("node0")).credentials


@pytest.fixture(params=["plain", "tls"])
async def service(
    request: pytest.FixtureRequest, credentials: Credentials
) -> AsyncIterator[Service]:
    use_tls = request.param == "tls"
    clients = []

    def create_client(**options: object) -> BoxTransferClient:
        context = credentials.create_client_context() if use_tls else None
        clients.append(BoxTransferClient(context, **options))
        return clients[-1]

    service = Service(create_client)
    server = BulkServer(lambda connection: partial(service.handle_request, connection), 100)
    context = credentials.create_server_context() if use_tls else None
    service.address = f"127.0.0.1:{await server.listen('127.0.0.1', 0, context)}"
    yield service
    for client in clients:
        client.close()
    await server.close()
