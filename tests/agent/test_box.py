"""The protocol client against a scripted worker."""

import asyncio
import socket
from collections.abc import AsyncIterator
from unittest import mock

import pytest
from support.echo_box import CAPACITY, EchoHost, expect_release
from support.scripted_worker import ScriptedWorker, wait_until

from lomara.agent import control
from lomara.agent.box import Box
from lomara.protocol.box import (
    Evaluation,
    Hello,
    Receipt,
    Rejection,
    Resolve,
    Revoke,
)
from lomara.transport.box_client import BoxTransferClient, CompletedUpload


@pytest.fixture
async def host(worker: ScriptedWorker) -> AsyncIterator[EchoHost]:
    echo_host = EchoHost()
    async with (
        worker.create_connector() as connector,
        worker.run_box(Box("box", "site", CAPACITY, echo_host, connector)),
    ):
        yield echo_host


async def test_evaluation_has_only_declared_finite_scalars(worker, host):
    await worker.send_grant("box:1", evaluate=True)
    (await host.wait_for_work()).may_finish.set()

    assert (await worker.receive_message(Evaluation)).scalars == {"task": {"loss": 0.5}}
    await expect_release(worker, "box:1", "evaluated")


async def test_lease_sends_only_declared_finite_scalars(worker, host):
    await worker.send_grant("box:1")
    work = await host.wait_for_work()
    work.may_finish.set()

    await expect_release(worker, "box:1", "uploaded")
    request, body = worker.uploads["box:1"]
    assert (body, request.sample_count) == (worker.model, 7)
    assert request.scalars == {"task": {"loss": 0.5}}
    await wait_until(lambda: work.close_calls == [True])


async def test_slot_is_released_before_the_receipt(worker, host):
    worker.upload_reply = "pending"
    await worker.send_grant("box:1")
    work = await host.wait_for_work()
    work.may_finish.set()

    await expect_release(worker, "box:1", "uploaded")
    worker.drop_control_connection()
    hello = await worker.welcome_box()

    assert (hello.running, hello.uploaded, work.close_calls) == ([], ["box:1"], [])


@pytest.mark.slow
async def test_update_without_an_answer_is_sent_again_to_the_home_worker(worker, host):
    async with ScriptedWorker().serve() as failing_worker:
        failing_worker.upload_reply = "disconnect"
        await worker.send_grant("box:1", bulk_address=failing_worker.bulk_address)
        work = await host.wait_for_work()
        work.may_finish.set()

        await wait_until(lambda: work.close_calls)

    assert work.close_calls == [True]
    assert worker.uploads == failing_worker.uploads


async def test_repeated_grant_moves_a_lease_off_a_silent_worker(worker, host):
    with socket.create_server(("127.0.0.1", 0)) as silent_worker:
        silent_worker.setblocking(False)
        await worker.send_grant("box:1", bulk_address=f"127.0.0.1:{silent_worker.getsockname()[1]}")
        connection, _ = await asyncio.get_running_loop().sock_accept(silent_worker)
        async with ScriptedWorker().serve() as successor:
            with connection:
                await worker.send_grant("box:1", bulk_address=successor.bulk_address)
                (await host.wait_for_work()).may_finish.set()
                await expect_release(worker, "box:1", "uploaded")

    assert (list(successor.uploads), worker.uploads, len(host.works)) == (["box:1"], {}, 1)


@pytest.mark.slow
@pytest.mark.parametrize("answer", [Receipt("box:1"), Rejection("box:1", "stale", "")])
async def test_lost_answer_is_resolved_again_after_reconnection(worker, host, answer):
    worker.upload_reply = "disconnect"
    await worker.send_grant("box:1")
    work = await host.wait_for_work()
    work.may_finish.set()
    await expect_release(worker, "box:1", "uploaded")
    await worker.receive_message(Resolve)

    worker.drop_control_connection()
    await worker.welcome_box()
    assert await worker.receive_message(Resolve) == Resolve("box:1")
    await worker.send_message(answer)

    await wait_until(lambda: work.close_calls == [isinstance(answer, Receipt)])


async def test_lease_survives_a_connection_dropped_during_training(worker, host):
    await worker.send_grant("box:1")
    work = await host.wait_for_work()

    worker.drop_control_connection()
    assert (await worker.welcome_box()).running == ["box:1"]
    await worker.send_grant("box:1")  # A new leader repeats its grants.
    work.may_finish.set()

    await expect_release(worker, "box:1", "uploaded")
    assert len(host.works) == 1


async def test_release_between_hello_and_welcome_is_delivered(worker, host):
    await worker.send_grant("box:1")
    work = await host.wait_for_work()
    worker.drop_control_connection()
    assert (await worker.receive_message(Hello)).running == ["box:1"]

    work.may_finish.set()
    await wait_until(lambda: work.close_calls)
    await worker.send_welcome()

    await expect_release(worker, "box:1", "uploaded")


async def test_welcome_frees_revoked_leases_before_the_next_grant(worker, host):
    await worker.send_grant("box:1", slot_count=2)
    await host.wait_for_work()
    worker.drop_control_connection()

    await worker.welcome_box(revoked=("box:1",))
    await worker.send_grant("box:2", slot_count=2)

    await expect_release(worker, "box:1", "revoked")
    assert (await host.wait_for_work(1)).grant.lease == "box:2"


async def test_revocation_of_a_lost_grant_is_confirmed_and_remembered(worker, host):
    await worker.send_message(Revoke("box:1"))
    await expect_release(worker, "box:1", "revoked")

    await worker.send_grant("box:1")
    await worker.send_grant("box:2")

    assert (await host.wait_for_work()).grant.lease == "box:2"


@pytest.mark.parametrize(
    ("fields", "expected_reason"),
    [
        ({"slot_count": 2}, "capacity"),
        ({"compute_units": 3.5}, "capacity"),
        ({"uplink_mbps": 601.0}, "capacity"),
        ({"compute_units": -10.0}, "slice"),
        ({"dataset": "other"}, "dataset"),
        ({"trainer": "other"}, "trainer"),
        ({"tenants": ["tenant", "other"]}, "tenant"),
        ({"tenants": []}, "tenant"),
    ],
)
async def test_grant_beyond_the_declaration_is_refused(worker, host, fields, expected_reason):
    await worker.send_grant("box:1")
    await worker.send_grant("box:2", **fields)

    await expect_release(worker, "box:2", "refused", expected_reason)


async def test_lease_expires_at_its_scaled_deadline(worker, host):
    worker.time_scale, worker.heartbeat_seconds = 1e4, 1e5
    worker.drop_control_connection()
    await worker.welcome_box()

    await worker.send_grant("box:1", timeout_seconds=1000.0)

    await expect_release(worker, "box:1", "expired")


async def test_lease_whose_upload_cannot_fit_is_released_early(worker, host):
    await worker.send_grant("box:1", uplink_mbps=1e-6, timeout_seconds=3600.0)

    await expect_release(worker, "box:1", "expired")


async def test_transfers_fall_back_to_the_home_worker(worker, host):
    with socket.socket() as closed_server:
        closed_server.bind(("127.0.0.1", 0))  # Keeps the port, and refuses connections.
        port = closed_server.getsockname()[1]
        await worker.send_grant("box:1", bulk_address=f"127.0.0.1:{port}")
        (await host.wait_for_work()).may_finish.set()

        await expect_release(worker, "box:1", "uploaded")


async def test_corrupt_model_is_not_trained_on(worker, host):
    await worker.send_grant("box:1", model_digest="0" * 32)

    await expect_release(worker, "box:1", "failed", "corrupt")
    assert not host.works[0].is_computing


async def test_update_without_samples_is_not_uploaded(worker, host):
    await worker.send_grant("box:1")
    work = await host.wait_for_work()
    work.sample_count = 0
    work.may_finish.set()

    await expect_release(worker, "box:1", "failed", "no_samples")
    assert not worker.uploads


@pytest.mark.slow
async def test_worker_that_is_silent_after_an_upload_is_abandoned_early(worker, host, monkeypatch):
    monkeypatch.setattr(control, "_MIN_SILENCE_SECONDS", 0)
    monkeypatch.setattr(control, "_PROBE_INTERVAL_SECONDS", 0.01)
    worker.heartbeat_seconds, worker.echoes_heartbeats = 3600.0, False
    worker.upload_reply = "disconnect"
    worker.drop_control_connection()
    await worker.welcome_box()
    await worker.send_grant("box:1")
    (await host.wait_for_work()).may_finish.set()
    await expect_release(worker, "box:1", "uploaded")
    await worker.receive_message(Resolve)

    assert (await worker.receive_message(Hello)).uploaded == ["box:1"]


async def test_silent_worker_is_abandoned(worker, host, monkeypatch):
    monkeypatch.setattr(control, "_MIN_SILENCE_SECONDS", 0)
    worker.heartbeat_seconds, worker.echoes_heartbeats = 0.01, False
    worker.drop_control_connection()
    await worker.welcome_box()

    assert (await worker.receive_message(Hello)).box == "box"


async def test_heartbeats_follow_probe_seconds_and_keep_their_timeout(worker, host, monkeypatch):
    monkeypatch.setattr(control, "_MIN_SILENCE_SECONDS", 0)
    worker.heartbeat_seconds, worker.probe_seconds, worker.echoes_heartbeats = 3600.0, 0.01, False
    worker.drop_control_connection()
    await worker.welcome_box()

    await wait_until(lambda: worker.heartbeat_count > 20)

    await worker.send_grant("box:1")
    await host.wait_for_work()


async def test_update_is_repeated_without_a_query_after_a_heartbeat_timeout():
    client, pool = BoxTransferClient(None), mock.AsyncMock()
    client.set_home_worker("silent:1", None)
    answer = client._control_answers["box:1"] = asyncio.get_running_loop().create_future()

    client.record_silent_home_worker()

    assert await CompletedUpload(pool, "silent:1", "ticket", answer).wait_for_answer() is None
    pool.send_request.assert_not_called()
