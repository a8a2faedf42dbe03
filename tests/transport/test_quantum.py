"""How streams share the event loop."""

import asyncio
import contextlib
import fcntl
import socket
import struct
import termios

import pytest

from lomara.transport.connection import Connection
from lomara.transport.quantum import count_transfer, get_quantum_bytes
from lomara.transport.stream import NODE_STREAM_WEIGHT, READ_BYTES, SocketStream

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
async def test_quantum_sends_a_mebibyte_times_the_weight(
    stream: CountingStream, weight: int
) -> None:
    stream.weight = weight

    stream.write(bytes(100 * PIECE_BYTES))

    assert stream.piece_count == 4 * weight
    await stream.drain()
    assert stream.piece_count == 100


@pytest.mark.parametrize(("transfer_count", "expected_mebibytes"), [(32, 4), (33, 2), (385, 1)])
async def test_few_transfers_take_larger_quanta(
    stream: CountingStream, transfer_count: int, expected_mebibytes: int
) -> None:
    body = memoryview(bytes(100 * PIECE_BYTES))
    with contextlib.ExitStack() as stack:
        for _ in range(transfer_count - 1):
            stack.enter_context(count_transfer(len(body)))
        for _ in range(100):
            stack.enter_context(count_transfer(1000))
        sending = asyncio.create_task(Connection(stream).send_body(body))
        await asyncio.sleep(0)

        assert stream.piece_count == 4 * expected_mebibytes
        await sending


def test_few_short_transfers_take_several_quanta() -> None:
    with count_transfer(2 * 10**6):
        assert get_quantum_bytes() == 2**19
        with count_transfer(10**8):
            assert get_quantum_bytes() == 4 * 2**20
        assert get_quantum_bytes() == 2**19


async def test_large_read_yields_once_for_each_ordinary_read_that_it_replaces(
    stream: CountingStream, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(stream, "read_into", len)
    read_size, read_sizes, iteration_count = 4 * 2**20 + 256 * 1024, [], 0
    receiving = asyncio.create_task(
        Connection(stream).receive_into(
            memoryview(bytearray(3 * read_size)), lambda part: read_sizes.append(len(part))
        )
    )
    while not receiving.done():
        await asyncio.sleep(0)
        iteration_count += 1

    assert read_sizes == [read_size] * 3
    assert iteration_count == 2 * read_size // READ_BYTES + 1  # None follows the last read.


@pytest.mark.parametrize(("transfer_count", "expected_mebibytes"), [(1, 2), (384, 2), (385, 1)])
async def test_reader_waits_for_fewer_bytes_among_very_many_transfers(
    stream: CountingStream, transfer_count: int, expected_mebibytes: int
) -> None:
    with contextlib.ExitStack() as stack:
        for _ in range(transfer_count):
            stack.enter_context(count_transfer(10**7))
        waiting = asyncio.create_task(stream.wait_until_readable(10**7))
        await asyncio.sleep(0)
        waiting.cancel()

    low_water = stream.get_extra_info("socket").getsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT)
    assert low_water == expected_mebibytes * 2**20


class RecordingStream(SocketStream):
    write_size = PIECE_BYTES
    quantum_count = 0

    def _send_quantum(self) -> None:
        self.quantum_count += 1
        super()._send_quantum()


async def test_slow_reader_wakes_the_sender_once_a_mebibyte_and_pins_little_memory() -> None:
    size, loop = 16 * 2**20, asyncio.get_running_loop()
    with socket.create_server(("127.0.0.1", 0)) as listener, socket.socket() as reader:
        reader.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 64 * 1024)
        reader.connect(listener.getsockname())
        reader.setblocking(False)
        sender = listener.accept()[0]
        stream = RecordingStream(sender, timeout_seconds=60.0)
        stream.write(bytes(size))
        queued_sizes = []
        while size:
            size -= len(await loop.sock_recv(reader, 32 * 1024))
            queued_sizes += struct.unpack("i", fcntl.ioctl(sender, termios.TIOCOUTQ, bytes(4)))
            await asyncio.sleep(0)
        stream.abort()

    assert stream.quantum_count <= 24
    assert max(queued_sizes) < 1.6 * 2**20
