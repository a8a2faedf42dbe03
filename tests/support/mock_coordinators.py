"""HTTP servers that give a client scripted replies."""

import threading
import time
from collections.abc import Callable, Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import msgspec
import numpy as np
import pytest

from lomara.client import Client, TaskSpec
from lomara.deployment.initialize import ClusterDirectory, create_cluster, plan_nodes
from lomara.protocol import api, routes
from lomara.protocol.tensors import compute_digest, serialize_tensors
from lomara.security.credentials import Credentials

MODEL = bytes(serialize_tensors({"weight": np.arange(4, dtype=np.float32)}))
MODEL_HEADERS = {api.VERSION_HEADER: "7", api.DIGEST_HEADER: compute_digest(MODEL)}
Script = Callable[["Handler"], None]


class Handler(BaseHTTPRequestHandler):
    def handle_request(self) -> None:
        if self.path.startswith(routes.GET_READINESS.path):
            health = api.Health("node0", "node0", time.monotonic())
            return create_reply(200, msgspec.json.encode(health))(self)
        self.server.start_times.append(self.headers[api.START_TIME_HEADER])
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        self.server.requests.append((self.headers[api.IDEMPOTENCY_HEADER], body))
        self.server.script(self)

    do_GET = do_POST = handle_request

    def log_message(self, *arguments: object) -> None:
        pass


def create_reply(status: int, body: bytes, headers: dict[str, str] | None = None) -> Script:
    def send_reply(handler: Handler) -> None:
        handler.send_response(status)
        for name, value in ({"Content-Length": str(len(body))} | (headers or {})).items():
            handler.send_header(name, value)
        handler.end_headers()
        handler.wfile.write(body)

    return send_reply


class Coordinators:
    def __init__(self, cluster: ClusterDirectory) -> None:
        self.cluster = cluster
        self.servers: list[ThreadingHTTPServer] = []
        self.requests: list[tuple[str, bytes]] = []
        self.start_times: list[str | None] = []

    def start(self, *scripts: Script, profile: Path | None = None) -> Client:
        context = Credentials(self.cluster.get_node_directory("node0")).create_server_context()
        for script in scripts:
            server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
            server.socket = context.wrap_socket(server.socket, server_side=True)
            server.script, server.requests = script, self.requests
            server.start_times = self.start_times
            threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
            self.servers.append(server)
        addresses = [f"127.0.0.1:{server.server_port}" for server in self.servers]
        profile = profile or self.cluster.operator_directory
        return Client(profile, coordinators=addresses, retry_seconds=0)


@pytest.fixture
def coordinators(tmp_path: Path) -> Iterator[Coordinators]:
    coordinators = Coordinators(create_cluster(tmp_path / "cluster", plan_nodes(1)))
    yield coordinators
    for server in coordinators.servers:
        server.shutdown()
        server.server_close()


def create_spec(**overrides: object) -> TaskSpec:
    names = dict.fromkeys(("name", "tenant", "dataset", "trainer"), "triage")
    return TaskSpec(**names | overrides, train_seconds=1, round_seconds=1, min_updates=1)
