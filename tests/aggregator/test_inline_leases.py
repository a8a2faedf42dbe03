"""Inline downloads and uploads on real workers, message by message."""

import asyncio
import contextlib
import itertools

import aiohttp
import msgspec
import numpy as np
import pytest
from support.held_boxes import submit_task
from support.scripted_box import ScriptedBox

from lomara.protocol import box as control
from lomara.protocol.tensors import compute_digest, serialize_tensors
from lomara.transport import inline

pytestmark = pytest.mark.slow

_task_numbers = itertools.count()


def create_tensors(value: float, length: int = 10_000) -> bytes:
    return bytes(serialize_tensors({"weight": np.full(length, value, np.float32)}))


class InlineBox(ScriptedBox):
    async def receive_body(self) -> bytes:
        while (message := await self.socket.receive()).type == aiohttp.WSMsgType.TEXT:
            pass
        decoder = msgspec.json.Decoder(inline.InlineDownload)
        header, body = inline.decode_inline_message(message.data, decoder)
        assert header.lease == self.grant.lease
        return bytes(body)

    def encode_update(self, update: bytes, **fields) -> bytes:
        defaults = {
            "ticket": self.grant.ticket,
            "size": len(update),
            "digest": compute_digest(update),
            "sample_count": 1,
            "lease": self.grant.lease,
        }
        return inline.encode_inline_header(inline.InlineUpload(**defaults | fields)) + update

    async def upload_inline(self, update: bytes, **fields):
        await self.socket.send_bytes(self.encode_update(update, **fields))
        return await self.receive(control.Receipt | control.Rejection | control.NoAnswer)


class Scenario:
    def __init__(self, cluster, stack):
        self.task = f"inline{next(_task_numbers)}"
        self.client = stack.enter_context(cluster.create_client())
        self._cluster, self._stack = cluster, stack

    def submit_task(self, length=10_000):
        keys = {"min_updates": 1, "target_updates": 1, "max_versions": 1, "max_update_norm": 1e4}
        model = create_tensors(0.0, length)
        submit_task(self.client, model, name=self.task, dataset=self.task, **keys)

    async def join_box(self, features=(control.INLINE_FEATURE,), downlink_mbps=1000.0):
        """Join through the worker that gets the lease, which is not yet known."""
        for node_index in range(len(self._cluster.config.nodes)):
            box = InlineBox(self._cluster, self.task, None)
            self._stack.push_async_callback(box.close)
            box.capacity = msgspec.structs.replace(
                box.capacity, features=features, downlink_mbps=downlink_mbps
            )
            await box.join(node_index)
            if box.grant.bulk_address == box.welcome.bulk_address:
                return box
            await box.send(control.Release(box.grant.lease, "refused"))
        raise AssertionError("no box got a lease on its home worker")

    async def start_lease(self):
        self.submit_task()
        box = await self.join_box()
        assert box.grant.inline_blobs == (box.grant.model_digest,)
        assert compute_digest(await box.receive_body()) == box.grant.model_digest
        return box

    async def pull_published_values(self):
        await asyncio.to_thread(list, self.client.watch_task(self.task, timeout_seconds=60))
        return np.unique(self.client.pull_model(self.task, 1).to_numpy()["weight"]).tolist()


@pytest.fixture
async def scenario(cluster):
    async with contextlib.AsyncExitStack() as stack:
        yield Scenario(cluster, stack)


async def test_repeated_update_counts_once_on_every_path(scenario):
    box = await scenario.start_lease()
    expected, update = control.Receipt(box.grant.lease), create_tensors(2.0)

    await box.socket.send_bytes(box.encode_update(update))
    assert await box.upload_inline(update) == expected
    assert await box.upload_inline(create_tensors(5.0)) == expected
    for node_index in range(3):
        assert await box.upload(memoryview(update), node_index) == expected

    assert await scenario.pull_published_values() == [2.0]
    assert scenario.client.get_version(scenario.task, 1).update_count == 1


@pytest.mark.parametrize(
    ("update", "fields", "expected_text"),
    [
        (create_tensors(np.nan), {}, "NaN or infinity"),
        (create_tensors(1e6), {}, "exceeds"),
        (create_tensors(1.0, 9_999), {}, "shape"),
        (create_tensors(1.0, 20_000), {}, "the limit is"),
        (create_tensors(1.0), {"sample_count": 0}, "sample_count=0"),
        (create_tensors(1.0), {"scalars": {"other": {"loss": 1.0}}}, "another task|other than"),
    ],
    ids=["nan", "norm", "shape", "size", "samples", "scalars"],
)
async def test_invalid_update_is_rejected(scenario, update, fields, expected_text):
    box = await scenario.start_lease()

    answer = await box.upload_inline(update, **fields)

    assert isinstance(answer, control.Rejection)
    assert any(text in answer.message for text in expected_text.split("|"))
    assert await box.upload(memoryview(create_tensors(1.0))) == answer


@pytest.mark.parametrize("fields", [{"digest": "0" * 32}, {"ticket": "forged"}], ids=str)
async def test_discarded_update_can_be_sent_again(scenario, fields):
    box = await scenario.start_lease()

    answer = await box.upload_inline(create_tensors(7.0), **fields)

    assert answer == control.NoAnswer(box.grant.lease, is_discarded=True)
    assert await box.upload(memoryview(create_tensors(1.0))) == control.Receipt(box.grant.lease)
    assert await scenario.pull_published_values() == [1.0]


@pytest.mark.parametrize(
    ("encode_message", "expected_reason"),
    [
        (lambda box: b"\x01\x00", "invalid: expected an inline prefix"),
        (lambda box: b"\x01\x00\x00\x01\x00{}", "invalid: an inline header of 256 bytes exceeds"),
        (lambda box: b"\x01\x00\x00\x00\x01{", "invalid: malformed inline header"),
        (lambda box: box.encode_update(b"abc", size=4), "invalid: an inline upload declares size"),
        (lambda box: box.encode_update(b"abc", lease="other:1"), "forbidden: lease other:1"),
    ],
    ids=["prefix", "header_size", "header", "body_size", "lease"],
)
async def test_malformed_message_closes_the_connection(scenario, encode_message, expected_reason):
    box = await scenario.start_lease()

    await box.socket.send_bytes(encode_message(box))

    code, reason = await box.receive_close()
    assert (code, reason[: len(expected_reason)]) == (1008, expected_reason)


@pytest.mark.parametrize(
    ("length", "options"),
    [(10_000, {"features": ()}), (70_000, {}), (50_000, {"downlink_mbps": 1.0})],
    ids=["no_feature", "large_model", "slow_downlink"],
)
async def test_model_does_not_follow_the_grant(scenario, length, options):
    scenario.submit_task(length)

    assert (await scenario.join_box(**options)).grant.inline_blobs is None
