"""How streams share the event loop."""

import socket

import pytest

from lomara.transport.stream import NODE_STREAM_WEIGHT, SocketStream

PIECE_BYTES = 256 * 1024


class CountingStream(SocketStream):
    """Sends one byte for each piece, so that the socket never fills."""

    write_size = PIECE_BYTES
    piece_count = 0

    def _encode(self, data: memoryview) -> memoryview:
        self.piece_count += 1
        return data[:1]


@pytest.fixture
async def stream():
    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        socket.create_connection(listener.getsockname()),
    ):
        stream = CountingStream(listener.accept()[0], timeout_seconds=60.0)
        yield stream
        stream.abort()


@pytest.mark.parametrize("weight", [1, NODE_STREAM_WEIGHT])
async def test_turn_sends_a_mebibyte_times_the_weight(stream: CountingStream, weight: int) -> None:
    stream.weight = weight

    stream.write(bytes(100 * PIECE_BYTES))

    assert stream.piece_count == 4 * weight
    await stream.drain()
    assert stream.piece_count == 100
