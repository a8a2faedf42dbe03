"""A box's inline downloads and uploads, and their fallbacks, against a scripted worker."""

import asyncio
import contextlib

import numpy as np
import pytest
from msgspec.structs import replace
from support.echo_box import CAPACITY, EchoHost, expect_release
from support.inline_worker import InlineWorker
from support.policies import write_policy
from support.scripted_trainers import install_trainer
from support.scripted_worker import wait_until
from support.sites import run_site
from support.versions import VersionChain

from lomara.agent import redelivery
from lomara.agent.box import Box
from lomara.protocol.box import (
    INLINE_FEATURE,
    QUEUED_GRANTS_FEATURE,
    Evaluation,
    NoAnswer,
    Receipt,
    Release,
    Resolve,
    Revoke,
)
from lomara.protocol.tensors import compute_digest, serialize_tensors, view_tensors
from lomara.transport import channels
from lomara.transport.inline import MAX_MESSAGE_BYTES
from lomara.transport.messages import Download, Query, Upload

INLINE_CAPACITY = replace(CAPACITY, features=(INLINE_FEATURE, QUEUED_GRANTS_FEATURE))


@pytest.fixture
async def worker(monkeypatch):
    monkeypatch.setattr(channels, "MAX_CHANNEL_COUNT", 0)
    async with InlineWorker().serve() as inline_worker:
        yield inline_worker


@contextlib.asynccontextmanager
async def run_echo_box(worker, capacity=INLINE_CAPACITY):
    host = EchoHost()
    async with worker.create_connector() as connector:
        host.box = Box("box", "site", capacity, host, connector)
        async with worker.run_box(host.box):
            yield host


@pytest.fixture
async def host(worker):
    async with run_echo_box(worker) as echo_host:
        yield echo_host


async def finish_lease(worker, host, lease="box:1", index=0):
    work = await host.wait_for_work(index)
    work.may_finish.set()
    await expect_release(worker, lease, "uploaded")
    return work


def list_request_types(worker):
    return [type(request) for request in worker.bulk_requests]


async def test_lease_needs_no_request(worker, host):
    await worker.send_inline_grant("box:1")
    work = await finish_lease(worker, host)
    await worker.send_message(Receipt("box:1"))

    await wait_until(lambda: work.close_calls == [True])
    ((header, body),) = worker.inline_uploads
    assert (body, header.digest) == (worker.model, compute_digest(worker.model))
    assert (header.lease, header.sample_count) == ("box:1", 7)
    assert header.scalars == {"task": {"loss": 0.5}}
    assert worker.bulk_requests == []


@pytest.mark.parametrize("fault", ["empty_body", "short_body", "lost_connection"])
async def test_missing_body_is_requested(worker, host, fault):
    await worker.send_grant("box:1", inline_blobs=(compute_digest(worker.model),))
    await wait_until(lambda: host.works)
    if fault == "lost_connection":
        worker.drop_control_connection()
        await worker.welcome_box()
    else:
        await worker.send_body("box:1", worker.model[: 100 * (fault == "short_body")])

    assert (await host.wait_for_work()).model == worker.model
    assert list_request_types(worker) == [Download]


async def test_changed_body_fails_the_lease(worker, host):
    await worker.send_grant("box:1", inline_blobs=(compute_digest(worker.model),))
    await worker.send_body("box:1", worker.model[::-1])

    await expect_release(worker, "box:1", "failed", "corrupt")


async def test_queued_grant_keeps_its_body_until_it_starts(worker, host):
    await worker.send_inline_grant("box:1")
    await worker.send_inline_grant("box:2", follows="box:1", start_timeout_seconds=60.0)

    await finish_lease(worker, host)
    assert (await finish_lease(worker, host, "box:2", 1)).model == worker.model
    assert worker.bulk_requests == []


async def test_bodies_of_ended_leases_are_freed(worker, host):
    await worker.send_inline_grant("box:1", slot_count=3)
    await expect_release(worker, "box:1", "refused", "capacity")
    await worker.send_grant("box:2", inline_blobs=(compute_digest(worker.model),))
    await worker.send_inline_grant("box:3", follows="box:2", start_timeout_seconds=60.0)
    await worker.send_body("box:9", worker.model)
    await worker.send_message(Revoke("box:2"))

    await expect_release(worker, "box:2", "revoked")
    await expect_release(worker, "box:3", "revoked")
    assert not host.box._context.inline_bodies._bodies


@pytest.mark.parametrize(
    "reason", ["no_feature", "earlier_worker", "other_worker", "size", "slice", "min_sum_size"]
)
async def test_update_uses_a_request(worker, reason):
    worker.accepts_inline_uploads = reason != "earlier_worker"
    if reason == "size":  # Only the header exceeds the limit.
        worker.model = bytes(MAX_MESSAGE_BYTES - 10)
    async with (
        InlineWorker().serve() as other_worker,
        run_echo_box(worker, CAPACITY if reason == "no_feature" else INLINE_CAPACITY) as host,
    ):
        target = other_worker if reason == "other_worker" else worker
        uplink_mbps = 0.25 if reason == "slice" else 400.0
        await worker.send_grant("box:1", bulk_address=target.bulk_address, uplink_mbps=uplink_mbps)
        await host.wait_for_work()
        host.box._context.has_min_sum_size = reason == "min_sum_size"
        await finish_lease(worker, host)

    assert (worker.inline_uploads, target.uploads["box:1"][1]) == ([], worker.model)


async def test_connection_lost_during_the_pacing_sends_the_update_with_a_request(worker, host):
    await worker.send_inline_grant("box:1", uplink_mbps=0.4)
    work = await host.wait_for_work()
    work.may_finish.set()
    await wait_until(lambda: host.box.uplink.pacers)
    host.box.reconnect()
    await wait_until(lambda: work.close_calls)

    assert (worker.inline_uploads, worker.uploads["box:1"][1]) == ([], worker.model)


async def test_discarded_update_is_sent_again_without_a_delay(worker, host, monkeypatch):
    monkeypatch.setattr(redelivery, "RESEND_DELAY_SECONDS", 3600.0)
    await worker.send_inline_grant("box:1")
    work = await finish_lease(worker, host)
    await worker.send_message(NoAnswer("box:1", is_discarded=True))

    await wait_until(lambda: work.close_calls == [True])
    assert (list_request_types(worker), worker.uploads["box:1"][1]) == ([Upload], worker.model)


async def test_update_that_its_connection_lost_is_sent_again(worker, host, monkeypatch):
    monkeypatch.setattr(redelivery, "RESEND_DELAY_SECONDS", 0.0)
    await worker.send_inline_grant("box:1")
    work = await finish_lease(worker, host)
    worker.drop_control_connection()

    assert (await worker.welcome_box()).uploaded == ["box:1"]
    await wait_until(lambda: work.close_calls == [True])
    assert list_request_types(worker)[:2] == [Query, Upload]


async def test_repetition_proceeds_while_another_upload_fills_the_uplink(worker):
    capacity = replace(INLINE_CAPACITY, uplink_mbps=4.0)
    async with run_echo_box(worker, capacity) as host:
        await worker.send_inline_grant("box:1", uplink_mbps=4.0, timeout_seconds=10.0)
        short_work = await finish_lease(worker, host)
        worker.model = bytes(20_000_000)  # 40 s
        await worker.send_grant("box:2", uplink_mbps=4.0)
        (await host.wait_for_work(1)).may_finish.set()
        await wait_until(lambda: host.box.uplink.pacers)

        await worker.send_message(NoAnswer("box:1", is_discarded=True))

        async with asyncio.timeout(20):
            await wait_until(lambda: short_work.close_calls)
        assert (short_work.close_calls, list(worker.uploads)) == ([True], ["box:1"])


@pytest.mark.slow
async def test_agent_applies_inline_patches_or_requests_those_that_it_needs(worker, tmp_path):
    chain = VersionChain(4)
    digests = [compute_digest(patch) for patch in chain.patches]
    worker.blobs = dict(zip(digests, chain.patches, strict=True))

    async def evaluate_version(version, inline_blobs, body):
        worker.model, lease = chain.models[version], f"box:{next(sequences)}"
        fields = {"patches": chain.describe_patches(0, version), "base_versions": [version]}
        await worker.send_grant(lease, evaluate=True, inline_blobs=inline_blobs, **fields)
        if inline_blobs:
            await worker.send_body(lease, body)
        (scalars,) = (await worker.receive_message(Evaluation)).scalars.values()
        assert scalars["loss"] == view_tensors(worker.model)["weight"].mean()
        return (await worker.receive_message(Release)).patch_count, len(worker.bulk_requests)

    sequences = iter(range(1, 100))
    async with run_site(worker, write_policy(tmp_path)):
        model = bytes(chain.models[0])
        assert await evaluate_version(0, (compute_digest(model),), model) == (0, 0)
        assert await evaluate_version(0, (), b"") == (0, 0)
        assert await evaluate_version(2, (*digests[:2],), b"".join(chain.patches[:2])) == (2, 0)
        assert await evaluate_version(4, (digests[3],), bytes(chain.patches[3])) == (2, 1)


@pytest.mark.slow
@pytest.mark.parametrize("is_policy_changed", [False, True])
async def test_restarted_agent_repeats_the_update_that_never_arrived(
    worker, tmp_path, is_policy_changed
):
    worker.model = bytes(serialize_tensors({"weight": np.zeros(1000, np.float32)}))
    path = install_trainer(tmp_path)
    async with run_site(worker, path):
        await worker.send_inline_grant("box:1")
        await worker.receive_message(Release)
    if is_policy_changed:
        install_trainer(tmp_path, scalars=["accuracy"])

    async with run_site(worker, path) as hello:
        if is_policy_changed:
            await worker.receive_message(Resolve)
        else:
            await wait_until(lambda: not list(tmp_path.glob("lomara-agent/leases/*")))

    assert (hello.running, hello.uploaded) == ([], ["box:1"])
    if is_policy_changed:
        assert list_request_types(worker) == [Query]
    else:
        assert list_request_types(worker) == [Query, Upload]
        assert worker.uploads["box:1"][1] == worker.inline_uploads[0][1]
