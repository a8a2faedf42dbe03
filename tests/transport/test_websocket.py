"""The WebSocket's frames, byte by byte. The box protocol's tests cover aiohttp as the peer."""

import asyncio
import socket
from collections.abc import AsyncIterator

import pytest
from support.scripted_worker import wait_until
from websockets.frames import CloseCode

from lomara.transport import polling, upgrade, websocket
from lomara.transport.stream import SocketStream
from lomara.transport.websocket import WebSocket

MAX_MESSAGE_BYTES = 100_000
MASK = b"\x01\x02\x03\x04"


def encode_frame(first_byte: int, payload: bytes) -> bytes:
    masked = bytes(value ^ MASK[index % 4] for index, value in enumerate(payload))
    return bytes([first_byte, 0x80 | len(payload)]) + MASK + masked


def create_stream_pair() -> tuple[SocketStream, SocketStream]:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        client = socket.create_connection(listener.getsockname())
        return SocketStream(client, 60), SocketStream(listener.accept()[0], 60)


async def read_bytes(stream: SocketStream, size: int) -> bytes:
    buffer, offset = memoryview(bytearray(size)), 0
    while (offset := offset + stream.read_into(buffer[offset:])) < size:
        await stream.wait_until_readable(1)
    return bytes(buffer)


class Endpoint:
    def __init__(self, stream: SocketStream, *, is_client: bool) -> None:
        self.messages: list[bytes] = []
        self.close_reasons: list[str] = []
        self.ping_count = 0
        self.socket = WebSocket(
            stream, b"", self, is_client=is_client, max_message_bytes=MAX_MESSAGE_BYTES
        )

    def on_message(self, payload: bytes) -> None:
        self.messages.append(payload)

    def on_ping(self) -> None:
        self.ping_count += 1

    def on_close(self, reason: str) -> None:
        self.close_reasons.append(reason)


@pytest.fixture
async def streams() -> AsyncIterator[tuple[SocketStream, SocketStream]]:
    pair = create_stream_pair()
    yield pair
    for stream in pair:
        stream.abort()


async def test_messages_of_every_length_encoding_and_the_close_reason_arrive(streams):
    client, server = Endpoint(streams[0], is_client=True), Endpoint(streams[1], is_client=False)
    sizes = [0, 1, 125, 126, 65_535, 65_536, MAX_MESSAGE_BYTES]
    expected = [(b"0123456" * size)[:size] for size in sizes]

    for payload in expected:
        client.socket.send_text(payload)
        server.socket.send_text(payload)
    await wait_until(lambda: len(server.messages) == len(expected))
    server.socket.close(websocket.TRY_AGAIN_LATER, "overloaded: full")
    await wait_until(lambda: all(stream.is_closing() for stream in streams))

    assert client.messages == server.messages == expected
    assert client.close_reasons == server.close_reasons == ["overloaded: full"]


async def test_fragments_around_a_ping_are_joined_when_bytes_arrive_singly(streams):
    server = Endpoint(streams[1], is_client=False)

    for value in encode_frame(0x01, b"ab") + encode_frame(0x89, b"p") + encode_frame(0x80, b"c"):
        streams[0].write(bytes([value]))
        await asyncio.sleep(0.001)

    assert await read_bytes(streams[0], 3) == b"\x8a\x01p"
    await wait_until(lambda: server.messages)
    assert (server.messages, server.ping_count) == ([b"abc"], 1)


@pytest.mark.parametrize(
    ("frames", "expected_code"),
    [
        (b"\x81\x01a", CloseCode.PROTOCOL_ERROR),
        (encode_frame(0xC1, b"a"), CloseCode.PROTOCOL_ERROR),
        (encode_frame(0x80, b"a"), CloseCode.PROTOCOL_ERROR),
        (encode_frame(0x01, b"a") + encode_frame(0x81, b"b"), CloseCode.PROTOCOL_ERROR),
        (encode_frame(0x09, b"a"), CloseCode.PROTOCOL_ERROR),
        (b"\x81\xff" + (2**62).to_bytes(8), CloseCode.MESSAGE_TOO_BIG),
        (encode_frame(0x01, b"") + encode_frame(0, bytes(125)) * 801, CloseCode.MESSAGE_TOO_BIG),
    ],
    ids=["unmasked", "reserved", "continuation", "nested", "split_ping", "size", "total_size"],
)
async def test_invalid_frame_closes_the_connection(streams, frames: bytes, expected_code: int):
    server = Endpoint(streams[1], is_client=False)

    streams[0].write(frames + encode_frame(0x81, b"later"))

    reply = await read_bytes(streams[0], 4)
    assert (reply[0], int.from_bytes(reply[2:])) == (0x88, expected_code)
    assert (server.messages, len(server.close_reasons)) == ([], 1)


async def test_peer_that_does_not_read_loses_its_connection(streams):
    server = Endpoint(streams[1], is_client=False)

    for _ in range(1000):
        server.socket.send_text(bytes(MAX_MESSAGE_BYTES))
        await asyncio.sleep(0)

    assert server.close_reasons == [""]


async def test_peer_that_never_pauses_gets_a_bounded_part_of_each_iteration(streams):
    server = Endpoint(streams[1], is_client=False)
    frame = encode_frame(0x81, bytes(122))
    streams[0].write(frame * 100_000)

    message_counts = []
    for _ in range(100):
        await asyncio.sleep(0)
        message_counts.append(len(server.messages))
        server.messages.clear()

    assert 0 < max(message_counts) * len(frame) <= 3 * websocket._READ_BYTES


async def test_batched_connections_deliver_messages_and_closes(monkeypatch: pytest.MonkeyPatch):
    monkeypatch.setattr(polling, "MIN_READER_COUNT", 2)
    monkeypatch.setattr(polling, "_MAX_BATCH_SIZE", 4)
    pairs = [create_stream_pair() for _ in range(20)]
    clients = [Endpoint(client, is_client=True) for client, _ in pairs]
    servers = [Endpoint(server, is_client=False) for _, server in pairs]
    poller = polling.get_batch_poller("control")

    for count in (1, 2):  # The second burst finds the poller idle.
        for client in clients:
            client.socket.send_text(b"message")
        await wait_until(lambda count=count: all(len(item.messages) == count for item in servers))
        await wait_until(lambda: poller._is_idle)
    assert len(poller._callbacks) == 40
    for client in clients:
        client.socket.abort()

    await wait_until(lambda: all(server.close_reasons for server in servers))
    assert not poller._callbacks and not poller._loop_callbacks


async def test_upgrade_is_accepted_with_the_key_of_the_standard(streams):
    streams[0].write(
        b"GET /chat HTTP/1.1\r\nHost: a\r\nUpgrade: WebSocket\r\nsec-websocket-version: 13\r\n"
        b"Sec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\n\r\nframe"
    )

    request = await upgrade.receive_request(streams[1])
    upgrade.accept_upgrade(streams[1], request)

    response = await read_bytes(streams[0], 129)
    assert request.following_bytes == b"frame"
    assert response.endswith(b"Sec-WebSocket-Accept: s3pPLMBiTxaQ9kYGzzhZRbK+xOo=\r\n\r\n")


async def test_endless_head_is_refused(streams):
    streams[0].write(b"GET /" + b"a" * 2 * upgrade.MAX_HEAD_BYTES)

    with pytest.raises(ConnectionError, match="too long"):
        await upgrade.receive_request(streams[1])
