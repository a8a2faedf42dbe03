"""A transfer leaves a coordinator that has stopped, and no other."""

import threading
import time
from collections.abc import Iterator

import pytest
from client.test_failover import (
    MODEL,
    MODEL_HEADERS,
    Coordinators,
    Handler,
    coordinators,  # noqa: F401
    create_reply,
)

from lomara.client import session
from lomara.protocol import routes

SEND_MODEL = create_reply(200, MODEL, MODEL_HEADERS)
STALL_SECONDS = 3.0


@pytest.fixture
def servers(request: pytest.FixtureRequest, monkeypatch: pytest.MonkeyPatch) -> Coordinators:
    monkeypatch.setattr(session, "READ_TIMEOUT_SECONDS", 1.0)
    return request.getfixturevalue("coordinators")


@pytest.fixture
def resumed() -> Iterator[threading.Event]:
    yield (event := threading.Event())
    event.set()


@pytest.mark.parametrize("has_sent_header", [False, True])
def test_download_leaves_a_paused_coordinator(servers, resumed, has_sent_header) -> None:
    def pause_coordinator(handler: Handler) -> None:
        if has_sent_header and handler.path != routes.GET_HEALTH.path:
            create_reply(200, b"", MODEL_HEADERS | {"Content-Length": str(len(MODEL))})(handler)
        resumed.wait(30)
        resumed.set()

    assert servers.start(pause_coordinator, SEND_MODEL).pull_model("triage").version == 7
    assert not resumed.is_set()


@pytest.mark.parametrize("is_network_stalled", [False, True])
def test_download_stays_with_a_slow_coordinator(servers, is_network_stalled) -> None:
    model_requests = []

    def send_late(handler: Handler) -> None:
        if handler.path != routes.GET_HEALTH.path:
            model_requests.append(handler.path)
            time.sleep(STALL_SECONDS)
        elif is_network_stalled:
            handler.rfile.read()
            return
        SEND_MODEL(handler)

    assert servers.start(send_late, send_late).pull_model("triage").version == 7
    assert len(model_requests) == 1


def test_upload_continues_after_a_stall(servers, monkeypatch) -> None:
    handle_request, body = Handler.do_POST, bytes(range(256)) * 100_000

    def read_late(handler: Handler) -> None:
        time.sleep(session.CONNECT_TIMEOUT_SECONDS + 1)
        handle_request(handler)

    monkeypatch.setattr(Handler, "do_POST", read_late)
    client = servers.start(create_reply(200, b"{}"))

    client.session.send("POST", "/", lambda reply: reply.read(), [body], is_transfer=True)

    assert [content == body for _, content in servers.requests] == [True]
