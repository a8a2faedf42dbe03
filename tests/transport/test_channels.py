"""Bulk requests inside a WebSocket."""

import asyncio
import socket
from collections.abc import AsyncIterator

import pytest
from support.scripted_worker import wait_until

from lomara.protocol.box import Receipt
from lomara.protocol.errors import LomaraError
from lomara.transport import channels, messages
from lomara.transport.box_client import BoxTransferClient
from lomara.transport.channels import Channel, Multiplexer
from lomara.transport.connection import Connection
from lomara.transport.server import serve_channel
from lomara.transport.stream import SocketStream
from lomara.transport.websocket import WebSocket

ADDRESS = "home"  # Not an address that a connection could be made to.
CONTENT = (bytes(range(251)) * 3000)[: channels.MAX_TRANSFER_BYTES]


class Endpoint:
    """The server sends CONTENT, and keeps what it is sent."""

    def __init__(self, connected: socket.socket, *, is_client: bool) -> None:
        stream = SocketStream(connected, 60)
        self.socket = WebSocket(stream, b"", self, is_client=is_client, max_message_bytes=2**18)
        self.multiplexer = Multiplexer(self.socket)
        self.received = bytearray()
        self.tasks: list[asyncio.Task[None]] = []
        self._is_client = is_client

    def on_message(self, payload: bytes) -> None:
        self.multiplexer.receive_message(payload, None if self._is_client else self._accept)

    def on_close(self, reason: str) -> None:
        self.multiplexer.close()

    def _accept(self, channel: Channel) -> None:
        serving = serve_channel(channel, lambda item: lambda request: self._handle(item, request))
        self.tasks.append(asyncio.create_task(serving))

    async def _handle(self, connection: Connection, request: messages.AnyRequest) -> None:
        if request.ticket == "forged":
            raise LomaraError("forbidden", "the ticket is forged")
        if isinstance(request, messages.Download):
            connection.send_header(messages.Body(len(CONTENT)))
            await connection.send_body(memoryview(CONTENT))
        else:
            connection.send_header(messages.Continue(len(self.received)))
            await connection.receive_stream(request.size - len(self.received), self.received.extend)
            connection.send_header(messages.Received())


@pytest.fixture
async def home() -> AsyncIterator[tuple[BoxTransferClient, Endpoint, Endpoint]]:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        box = Endpoint(socket.create_connection(listener.getsockname()), is_client=True)
        worker = Endpoint(listener.accept()[0], is_client=False)
    transfers = BoxTransferClient(None)
    transfers.set_home_worker(ADDRESS, box.multiplexer)
    yield transfers, box, worker
    box.socket.abort()
    worker.socket.abort()
    await asyncio.gather(*worker.tasks)


async def download_model(transfers: BoxTransferClient, ticket: str = "ticket") -> bytes:
    content = bytearray()
    await transfers.download(lambda: [ADDRESS], ticket, content.extend, None, len(CONTENT))
    return bytes(content)


async def test_concurrent_downloads_arrive_whole_and_leave_no_channel(home):
    transfers, box, worker = home

    for _ in range(3):
        downloads = [download_model(transfers) for _ in range(channels.MAX_CHANNEL_COUNT)]
        assert await asyncio.gather(*downloads) == [CONTENT] * len(downloads)
    with pytest.raises(LomaraError, match="forged"):
        await download_model(transfers, "forged")

    assert box.multiplexer.channels == worker.multiplexer.channels == {}


async def test_aborted_upload_resumes_on_another_channel_and_gets_its_answer(home):
    transfers, _, worker = home
    remaining_sizes = []

    async def pace(remaining_bytes: int) -> int:
        remaining_sizes.append(remaining_bytes)
        if len(remaining_sizes) == 3:
            (channel,) = worker.multiplexer.channels.values()
            await wait_until(lambda: channel._buffered_bytes == 200_000)
            channel.finish()
            worker.socket.send_binary([channels._PREFIX.pack(1)])
        await asyncio.sleep(0.01)
        return min(remaining_bytes, 100_000)

    request = messages.Upload("ticket", len(CONTENT), "0" * 32, 1)
    upload = await transfers.upload(lambda: [ADDRESS], request, [CONTENT], pace, lease_id="box:1")
    transfers.deliver_answer("box:1", Receipt("box:1"))

    assert await upload.wait_for_answer() == Receipt("box:1")
    assert (worker.received, len(worker.tasks)) == (CONTENT, 2)
    assert remaining_sizes.count(len(CONTENT)) == 1


async def test_end_of_the_websocket_ends_its_channels(home):
    _, box, worker = home
    channel = box.multiplexer.open_channel()
    channel.write(b"\0")
    await wait_until(lambda: worker.tasks)

    worker.socket.abort()

    with pytest.raises(ConnectionError):
        await Connection(channel).receive_stream(1, print)
    assert box.multiplexer.open_channel() is None


async def test_channel_count_and_unread_bytes_are_bounded(home):
    multiplexer, accepted = home[2].multiplexer, []
    for channel_id in range(1, channels.MAX_CHANNEL_COUNT + 1):
        multiplexer.receive_message(channels._PREFIX.pack(channel_id) + b"a", accepted.append)

    with pytest.raises(LomaraError, match="channels are open"):
        multiplexer.receive_message(channels._PREFIX.pack(99) + b"a", accepted.append)
    for _ in range(3):
        multiplexer.receive_message(channels._PREFIX.pack(1) + CONTENT, accepted.append)

    assert [channel.is_closing() for channel in accepted] == [True, False, False, False]
