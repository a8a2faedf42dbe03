"""The SDK against scripted coordinators on real TLS sockets."""

import socket
import time
from pathlib import Path

import numpy as np
import pytest
from support.mock_coordinators import (
    MODEL,
    MODEL_HEADERS,
    Coordinators,
    Handler,
    coordinators,
    create_reply,
    create_spec,
)

from lomara.client import Client, LomaraError, TaskSpec, session
from lomara.deployment.initialize import create_cluster, plan_nodes
from lomara.protocol.tasks import OptimizerSpec

__all__ = ["coordinators"]


def close_connection(handler: Handler) -> None:
    handler.close_connection = True


def withhold_reply(handler: Handler) -> None:
    handler.rfile.read()


NO_QUORUM = create_reply(503, b'{"code": "no_quorum", "message": "1 of 3 members"}')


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


OVERLOADED = create_reply(429, b'{"code": "overloaded", "message": "later"}')


@pytest.mark.parametrize(
    ("scripts", "is_outcome_unknown"),
    [((NO_QUORUM,), True), ((close_connection, OVERLOADED), True), ((OVERLOADED,), False)],
)
def test_failed_action_says_whether_it_may_take_effect(
    coordinators: Coordinators, scripts: tuple, is_outcome_unknown: bool
) -> None:
    client = coordinators.start(*scripts)

    with pytest.raises(LomaraError) as action:
        client.cancel_task("triage")
    with pytest.raises(LomaraError) as read:
        client.list_tasks()

    assert ("may still take effect" in action.value.message) == is_outcome_unknown
    assert "take effect" not in read.value.message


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
