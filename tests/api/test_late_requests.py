"""Attempts of an action that reach the leader after their caller has gone on."""

import asyncio
import socket
import time

import pytest

from lomara.coordinator.api import arrivals, forwarding
from lomara.core.cluster import requests
from lomara.protocol import api, bundles, routes
from lomara.protocol.timing import TimingConfig
from lomara.testing.api_cluster import MEMBER, create_spec, wait_until

KEY_HEADERS = {api.IDEMPOTENCY_HEADER: "key"}
FAMILY_KEYS = {"merge_family": "chest", "head_tensors": ("head",)}
PUSH_PATH = routes.PUSH_BUNDLE.format_path(tenant="radiology")
TASK_ACTIONS = [
    (routes.PAUSE_TASK, None),
    (routes.CANCEL_TASK, None),
    (routes.SET_TASK_WEIGHT, {"weight": 5}),
    (routes.UPDATE_TASK, {"changes": {"min_updates": 5}}),
    (routes.PIN_VERSION, {}),
    (routes.SPLIT_FAMILY, {"groups": [["xray"], ["ct"]]}),
]


async def get_start_headers(cluster):
    reply = await cluster.call(routes.GET_READINESS)
    return {api.START_TIME_HEADER: str(reply.json["cluster_time"])}


async def submit_family(cluster):
    for name in ("xray", "ct"):
        assert (await cluster.submit(create_spec(name, **FAMILY_KEYS))).code == "ok"


async def replace_family(cluster):
    for name in ("xray", "ct"):
        for route in (routes.CANCEL_TASK, routes.DELETE_TASK):
            assert (await cluster.call(route, task=name)).code == "ok"
    await submit_family(cluster)


async def start_delayed_call(monkeypatch, call, operation):
    """Hold the first message for `operation` between its follower and the leader."""
    held, released = asyncio.Event(), asyncio.Event()
    run_operation = forwarding.LeaderForwarder.run_operation

    async def delay_operation(self, envelope):
        if envelope.operation == operation and not held.is_set():
            held.set()
            await released.wait()
        return await run_operation(self, envelope)

    monkeypatch.setattr(TimingConfig, "forwarding_timeout_seconds", 300)
    monkeypatch.setattr(forwarding.LeaderForwarder.post_to_coordinator, "__defaults__", (300,))
    monkeypatch.setattr(forwarding.LeaderForwarder, "run_operation", delay_operation)
    task = asyncio.create_task(call)
    await held.wait()
    return task, released


@pytest.mark.slow
@pytest.mark.parametrize(("route", "body"), TASK_ACTIONS, ids=lambda x: getattr(x, "name", ""))
async def test_delayed_action_does_not_reach_the_next_task(api_cluster, monkeypatch, route, body):
    await submit_family(api_cluster)
    path = {"task": "xray", "family": "chest", "version": "0"}
    headers = await get_start_headers(api_cluster)
    call = api_cluster.call(route, body, **path)
    forwarded, released = await start_delayed_call(monkeypatch, call, route.name)
    await replace_family(api_cluster)
    entry_count = len(api_cluster.state.audit_log)

    released.set()
    for reply in (await forwarded, await api_cluster.call(route, body, headers=headers, **path)):
        assert reply.code == "conflict"
        assert "was deleted after" in reply.json["message"]
    assert len(api_cluster.state.audit_log) == entry_count
    headers = await get_start_headers(api_cluster)
    assert (await api_cluster.call(route, body, headers=headers, **path)).code == "ok"


@pytest.mark.slow
@pytest.mark.parametrize("is_submitted", [True, False])
async def test_refused_request_stays_refused_under_the_next_leader(api_cluster, is_submitted):
    if is_submitted:
        await api_cluster.submit()
    refusal = await api_cluster.call(routes.DELETE_TASK, headers=KEY_HEADERS, task="xray")
    assert refusal.code == ("conflict" if is_submitted else "not_found")
    await api_cluster.submit()
    await api_cluster.call(routes.CANCEL_TASK, task="xray")
    api_cluster.logs[api_cluster.leader].is_paused = True
    node = await wait_until(lambda: api_cluster.leader)

    reply = await api_cluster.call(routes.DELETE_TASK, node=node, headers=KEY_HEADERS, task="xray")

    assert reply.json == refusal.json
    assert "xray" in api_cluster.state.tasks


@pytest.mark.slow
async def test_request_from_before_a_revocation_has_no_effect_after_it_ends(api_cluster):
    await api_cluster.submit()
    headers = await get_start_headers(api_cluster)
    for is_revoked, expected_code in [(True, "unauthenticated"), (False, "conflict")]:
        body = {"kind": "user", "name": MEMBER.name, "revoked": is_revoked, "force": True}
        await api_cluster.call(routes.SET_REVOCATION, body)
        reply = await api_cluster.call(routes.CANCEL_TASK, None, MEMBER, None, headers, task="xray")
        assert reply.code == expected_code
    assert api_cluster.state.tasks["xray"].status == "running"


@pytest.mark.parametrize("is_repetition", [True, False])
async def test_late_push_does_not_undo_the_deletion_of_a_bundle(api_cluster, is_repetition):
    archive = bundles.pack_bundle({"trainer.py": b"", "bundle.toml": b'entry = "trainer"'})
    headers = KEY_HEADERS if is_repetition else await get_start_headers(api_cluster)
    pushed = await api_cluster.send("POST", PUSH_PATH, data=archive, headers=KEY_HEADERS)
    await api_cluster.call(routes.DELETE_BUNDLE, tenant="radiology", bundle=pushed.json["digest"])

    reply = await api_cluster.send("POST", PUSH_PATH, data=archive, headers=headers)

    assert reply.code == ("ok" if is_repetition else "conflict")
    assert not api_cluster.state.bundles


@pytest.mark.parametrize("task_name", ["xray", "missing"])
async def test_request_whose_answer_may_be_forgotten_is_refused(
    api_cluster, monkeypatch, task_name
):
    monkeypatch.setattr(requests, "MAX_AUDIT_ENTRY_COUNT", 3)
    monkeypatch.setattr(requests, "MAX_REFUSAL_COUNT", 3)
    await api_cluster.submit()
    headers = KEY_HEADERS | await get_start_headers(api_cluster)
    for _ in range(5):
        await api_cluster.call(routes.RESUME_TASK, task=task_name)

    reply = await api_cluster.call(routes.PAUSE_TASK, headers=headers, task="xray")

    assert (reply.code, api_cluster.state.tasks["xray"].status) == ("conflict", "running")
    assert len(api_cluster.state.refusals) <= 3
    assert (await api_cluster.call(routes.PAUSE_TASK, task="xray")).code == "ok"


async def test_request_that_may_have_followed_a_deletion_can_be_retried(api_cluster, monkeypatch):
    """A coordinator that was paused knows only that the request arrived during the pause."""
    await submit_family(api_cluster)
    pause_time = time.monotonic()
    await replace_family(api_cluster)

    with monkeypatch.context() as patch:
        patch.setattr(arrivals.ArrivalClock, "_get_pause_time", lambda *_: pause_time - 10)
        reply = await api_cluster.call(routes.PAUSE_TASK, headers=KEY_HEADERS, task="xray")

    assert (reply.code, api_cluster.state.tasks["xray"].status) == ("unavailable", "running")
    reply = await api_cluster.call(routes.PAUSE_TASK, headers=KEY_HEADERS, task="xray")
    assert reply.code == "ok"


def test_arrival_time_includes_a_short_wait_in_the_socket():
    clock = arrivals.ArrivalClock()
    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        socket.create_connection(listener.getsockname()) as client,
        listener.accept()[0] as connection,
    ):
        send_time = time.monotonic()
        client.sendall(b"request")
        connection.recv(1)
        receive_time = time.monotonic()
        time.sleep(0.3)

        assert send_time <= clock.get_arrival(connection).latest < receive_time + 0.2


@pytest.mark.parametrize("value", ["soon", "nan", "-1"])
async def test_malformed_start_time_is_refused_by_name(api_cluster, value):
    headers = {api.START_TIME_HEADER: value}
    reply = await api_cluster.call(routes.PAUSE_TASK, headers=headers, task="xray")
    assert reply.code == "invalid" and api.START_TIME_HEADER in reply.json["message"]


@pytest.mark.slow
async def test_refusals_of_one_caller_do_not_expire_the_request_of_another(
    api_cluster, monkeypatch
):
    monkeypatch.setattr(requests, "MAX_REFUSAL_COUNT", 3)
    await api_cluster.submit()
    headers = await get_start_headers(api_cluster)
    for _ in range(5):
        await api_cluster.call(routes.RESUME_TASK, None, MEMBER, task="missing")

    assert (await api_cluster.call(routes.PAUSE_TASK, headers=headers, task="xray")).code == "ok"


@pytest.mark.parametrize(
    ("route", "body"),
    [
        (routes.CREATE_USER_TOKEN, {"name": "maya", "role": "monitor"}),
        (routes.CREATE_SITE_TOKEN, {"site": "north"}),
    ],
    ids=lambda x: getattr(x, "name", ""),
)
async def test_repeated_request_for_a_token_changes_no_token(api_cluster, route, body):
    first = await api_cluster.call(route, body, headers=KEY_HEADERS)
    assert (await api_cluster.call(route, body, headers=KEY_HEADERS)).json == first.json
    assert (await api_cluster.call(route, body)).json["token"] != first.json["token"]
    expected = dict(api_cluster.state.enrolment_tokens)

    assert (await api_cluster.call(route, body, headers=KEY_HEADERS)).code == "ok"

    assert api_cluster.state.enrolment_tokens == expected
    entries = [entry for entry in api_cluster.state.audit_log if entry.action == route.name]
    assert [entry.response for entry in entries] == [b"{}"] * 2
