"""The SDK against scripted coordinators on real TLS sockets."""

import socket
import threading
import time
from collections.abc import Callable, Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import msgspec
import numpy as np
import pytest

from lomara.client import Client, LomaraError, TaskSpec, session
from lomara.deployment.initialize import ClusterDirectory, create_cluster, plan_nodes
from lomara.protocol import api, routes
from lomara.protocol.tasks import OptimizerSpec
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


def close_connection(handler: Handler) -> None:
    handler.close_connection = True


def withhold_reply(handler: Handler) -> None:
    handler.rfile.read()


NO_QUORUM = create_reply(503, b'{"code": "no_quorum", "message": "1 of 3 members"}')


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


def test_retries_repeat_the_whole_request_with_one_idempotency_key(
    coordinators: Coordinators,
) -> None:
    accept = create_reply(200, b'{"task": "triage", "digest": "d", "warnings": []}')
    client = coordinators.start(close_connection, NO_QUORUM, accept)

    assert client.submit_task(create_spec(), MODEL).task == "triage"
    client.pause_task("triage")

    *attempts, (next_key, _) = coordinators.requests
    assert attempts == attempts[:1] * 3
    assert attempts[0][1].endswith(b"\n" + MODEL)
    assert next_key != attempts[0][0]
    *start_times, next_start_time = map(float, coordinators.start_times)
    assert start_times == start_times[:1] * 3
    assert next_start_time > start_times[0]


def test_silent_coordinator_is_skipped(
    coordinators: Coordinators, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(session, "READ_TIMEOUT_SECONDS", 1)
    client = coordinators.start(withhold_reply, create_reply(200, b'{"sites": []}'))

    assert client.list_sites() == []


def test_coordinator_without_a_handshake_is_skipped_before_the_full_timeout(
    coordinators: Coordinators, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(session, "CONNECT_TIMEOUT_SECONDS", 1e6)
    monkeypatch.setattr(session, "QUICK_CONNECT_SECONDS", 3.0)
    coordinators.start(create_reply(200, b'{"sites": []}'))
    with socket.create_server(("127.0.0.1", 0)) as silent:
        ports = [silent.getsockname()[1], coordinators.servers[0].server_port]
        addresses = [f"127.0.0.1:{port}" for port in ports]
        client = Client(coordinators.cluster.operator_directory, coordinators=addresses)

        assert client.list_sites() == []


def test_slow_handshake_still_gets_the_full_timeout(
    coordinators: Coordinators, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(session, "CONNECT_TIMEOUT_SECONDS", 60.0)
    client = coordinators.start(create_reply(200, b'{"sites": []}'))
    server = coordinators.servers[0]

    def accept_late() -> tuple[socket.socket, object]:
        time.sleep(2 * session.QUICK_CONNECT_SECONDS)
        return server.socket.accept()

    server.get_request = accept_late

    assert client.list_sites() == []


def test_refusal_is_not_retried(coordinators: Coordinators) -> None:
    client = coordinators.start(
        create_reply(403, b'{"code": "forbidden", "message": "no"}'), NO_QUORUM
    )

    with pytest.raises(LomaraError) as raised:
        client.cancel_task("triage")

    assert (raised.value.code, len(coordinators.requests)) == ("forbidden", 1)


def test_outage_reports_the_most_specific_cause(coordinators: Coordinators) -> None:
    with pytest.raises(LomaraError, match="1 of 3 members") as raised:
        coordinators.start(close_connection, NO_QUORUM).list_tasks()

    assert raised.value.code == "no_quorum"


def test_truncated_and_corrupt_downloads_fail_over(coordinators: Coordinators) -> None:
    client = coordinators.start(
        create_reply(200, MODEL[:-4], MODEL_HEADERS | {"Content-Length": str(len(MODEL))}),
        create_reply(200, MODEL[:-1] + b"\0", MODEL_HEADERS),
        create_reply(200, MODEL, MODEL_HEADERS),
    )

    model = client.pull_model("triage")

    assert (model.version, model.to_numpy()["weight"].tolist()) == (7, [0, 1, 2, 3])


def test_profile_of_another_cluster_names_the_certificate(
    coordinators: Coordinators, tmp_path: Path
) -> None:
    other = create_cluster(tmp_path / "other", plan_nodes(1))

    with pytest.raises(LomaraError, match="certificate was refused") as raised:
        coordinators.start(NO_QUORUM, profile=other.operator_directory).list_tasks()

    assert raised.value.code == "unauthenticated"


@pytest.mark.parametrize(
    ("spec", "model", "expected"),
    [
        (create_spec(max_update_norm=float("nan")), MODEL, "key `max_update_norm`"),
        (create_spec(), MODEL[:-1], "not a valid safetensors file"),
        (create_spec(), {"weight": [1.0]}, "'weight' is a list"),
        (create_spec(), object(), "expected a state_dict"),
    ],
)
def test_invalid_member_stops_a_submission_before_any_request(
    coordinators: Coordinators, spec: TaskSpec, model: object, expected: str
) -> None:
    with pytest.raises(LomaraError, match=expected):
        coordinators.start(NO_QUORUM).submit_tasks([(create_spec(name="a"), MODEL), (spec, model)])

    assert coordinators.requests == []


@pytest.mark.parametrize(
    ("pattern", "merge_size", "is_refused"),
    [("typo", 1, True), ("bias", 1, False), ("typo", 3, False)],
)
def test_buffer_pattern_must_match_a_tensor_of_a_whole_family(
    coordinators: Coordinators, monkeypatch, pattern: str, merge_size: int, is_refused: bool
) -> None:
    keys = {"merge_family": "family", "merge_size": merge_size}
    keys["optimizer"] = OptimizerSpec(buffer_tensors=(pattern,))
    submissions = [
        (create_spec(name="a", **keys), MODEL),
        (create_spec(name="b", **keys), {"bias": np.zeros(1, np.float32)}),
    ]
    client = coordinators.start(NO_QUORUM)
    monkeypatch.setattr(client, "submit_task", lambda spec, model: spec.name)

    if is_refused:
        with pytest.raises(LomaraError, match="pattern 'typo' matches no tensor"):
            client.submit_tasks(submissions)
    else:
        assert client.submit_tasks(submissions) == ["a", "b"]
