"""What a worker sends with a grant, and what bounds the memory of inline transfers."""

import asyncio
from types import SimpleNamespace
from unittest import mock

import msgspec
import pytest

from lomara.aggregator import inline_downloads
from lomara.aggregator.inline_downloads import InlineRecipient, InlineSender
from lomara.aggregator.uploads import UploadReceiver
from lomara.protocol.box import Capacity
from lomara.protocol.errors import LomaraError
from lomara.protocol.patches import VersionPatch
from lomara.protocol.values import Blob
from lomara.runtime.concurrency import BackgroundTasks
from lomara.storage.buffers import BufferPool
from lomara.storage.spool import Spool
from lomara.transport.inline import InlineDownload, decode_inline_message
from lomara.transport.messages import Upload

CAPACITY = Capacity(1, 1.0, 100.0, 100.0, (), ())
MODEL = memoryview(b"model")


def create_ticket(version=0, first_version=None, train=True, lease="box:1"):
    """first_version is the base of its oldest patch."""
    patches = None
    if first_version is not None:
        patches = tuple(
            VersionPatch(Blob("", f"patch{number + 1}", 10, []), "", f"model{number}")
            for number in range(first_version, version)
        )
    model = Blob(f"1-{version}", f"model{version}", len(MODEL), [])
    fields = {"job": "job", "model": model, "patches": patches, "base_version": version}
    return SimpleNamespace(lease=lease, train=train, **fields)


def test_recipient_gets_the_patches_after_the_version_of_its_last_lease():
    recipient = InlineRecipient(mock.Mock(), CAPACITY)

    def select_digests(*arguments, **options):
        blobs = recipient.select_blobs(create_ticket(*arguments, **options))
        return blobs if blobs is None else [blob.digest for blob in blobs]

    assert select_digests(2, 0) is None
    assert select_digests(4, 1) == ["patch3", "patch4"]
    assert select_digests(4, 1) == []
    assert select_digests(3, 1, train=False) == ["model3"]
    assert select_digests(5, 1) == ["patch5"]
    assert select_digests(9, 6) == ["model9"]


@pytest.fixture
async def context():
    worker_context = mock.Mock(memory_cache={}, tasks=BackgroundTasks(), is_stopping=False)
    worker_context.statistics = SimpleNamespace(inline_download_count=0, inline_upload_count=0)
    worker_context.load_blob = mock.AsyncMock(return_value=MODEL)
    worker_context.admission = asyncio.Event()
    worker_context.load.is_congested = False
    worker_context.load.wait_for_admission = lambda step: worker_context.admission.wait()
    yield worker_context
    await worker_context.tasks.close()


class RecordingSocket:
    def __init__(self, is_output_queued=False):
        self.is_output_queued = is_output_queued
        self.body = asyncio.get_running_loop().create_future()

    def send_binary(self, payloads):
        _, body = decode_inline_message(*payloads, msgspec.json.Decoder(InlineDownload))
        self.body.set_result(bytes(body))


def send_downloads(context, sockets):
    sender, ticket = InlineSender(context, mock.Mock()), create_ticket()
    for socket in sockets:
        sender.send_download(socket, ticket, [ticket.model])
    return asyncio.gather(*(socket.body for socket in sockets))


async def test_one_load_serves_every_box_except_one_that_does_not_read(context):
    sockets = [RecordingSocket(), RecordingSocket(is_output_queued=True), RecordingSocket()]

    assert await send_downloads(context, sockets) == [MODEL, b"", MODEL]
    assert context.load_blob.call_count == 1


@pytest.mark.parametrize("fault", ["error", "timeout"])
async def test_boxes_get_an_empty_body_if_the_model_cannot_be_loaded(context, monkeypatch, fault):
    async def load_blob(ticket, blob):
        if fault == "error":
            raise LomaraError("unavailable", "no copy")
        await asyncio.Future()

    monkeypatch.setattr(inline_downloads, "LOAD_TIMEOUT_SECONDS", 0.01)
    context.load_blob = load_blob

    assert await send_downloads(context, [RecordingSocket(), RecordingSocket()]) == [b"", b""]


async def test_download_waits_for_admission(context):
    context.memory_cache["1-0"], context.load.is_congested = MODEL, True

    bodies = send_downloads(context, [RecordingSocket()])
    for _ in range(10):
        await asyncio.sleep(0)
    assert not bodies.done()
    context.admission.set()

    assert await bodies == [MODEL]


async def test_uploads_that_wait_for_admission_fit_in_the_memory_budget(context, tmp_path):
    budget_bytes, body = 4_000_000, memoryview(bytes(50_000))
    buffers = BufferPool(budget_bytes)
    spool = Spool(tmp_path, buffers, budget_bytes // 2, 10**9)
    receiver = UploadReceiver(context, spool, mock.Mock(), mock.Mock())
    context.load.is_congested, codes = True, []

    for index in range(1000):
        ticket = create_ticket(lease=f"box{index}:1")
        try:
            receiver.accept_inline_upload(ticket, Upload("", len(body), "", 1), body)
        except LomaraError as error:
            codes.append(error.code)
        await asyncio.sleep(0)

    assert budget_bytes // 4 < buffers.used_bytes <= budget_bytes
    assert codes == ["overloaded"] * (1000 - receiver.count_active_uploads())
    await context.tasks.close()
    await spool.close()
