"""Sending frozen memory, to which the kernel refers until the peer has read it."""

import asyncio
import errno
import random
import socket
from collections.abc import AsyncIterator, Callable

import pytest

from lomara.storage.buffers import BufferPool, freeze_buffer
from lomara.transport import zero_copy
from lomara.transport.connection import Connection
from lomara.transport.stream import SocketStream

Connector = Callable[[], tuple[Connection, Connection]]


@pytest.fixture
async def connect() -> AsyncIterator[Connector]:
    connections: list[Connection] = []

    def connect() -> tuple[Connection, Connection]:
        for end in (socket.create_connection(listener.getsockname()), listener.accept()[0]):
            connections.append(Connection(SocketStream(end, timeout_seconds=60.0)))
        return connections[-2], connections[-1]

    with socket.create_server(("127.0.0.1", 0)) as listener:
        yield connect
    for connection in connections:
        connection.abort()


async def receive_bytes(connection: Connection, size: int) -> bytearray:
    received = bytearray()
    await connection.receive_stream(size, received.extend)
    return received


async def check_transfer(connect: Connector, seed: int) -> None:
    sender, receiver = connect()
    content = memoryview(random.Random(seed).randbytes(12_000_001))[seed:]
    _, received = await asyncio.gather(
        sender.send_body(content, is_frozen=True), receive_bytes(receiver, len(content))
    )
    assert received == content


async def test_concurrent_transfers_get_their_own_bytes_beside_a_failed_one(
    connect: Connector,
) -> None:
    sender, receiver = connect()
    failing = asyncio.create_task(sender.send_body(memoryview(bytes(10**8)), is_frozen=True))
    await receive_bytes(receiver, 10**6)
    receiver.abort()

    await asyncio.gather(*(check_transfer(connect, seed) for seed in range(4)))

    with pytest.raises(ConnectionError):
        await failing


@pytest.mark.parametrize("is_frozen", [True, False])
async def test_only_frozen_memory_is_sent_without_a_copy(
    connect: Connector, is_frozen: bool
) -> None:
    sender, receiver = connect()
    data = bytearray(300_000)
    await sender.send_body(memoryview(data), is_frozen=True)
    await receive_bytes(receiver, len(data))

    await sender.send_body(memoryview(data), is_frozen=is_frozen)
    data[-1] = 1

    assert (await receive_bytes(receiver, len(data)))[-1] == is_frozen


async def test_freed_buffer_arrives_unchanged_while_its_pool_is_in_use(connect: Connector) -> None:
    sender, receiver = connect()
    pool, content = BufferPool(10**7), random.Random(1).randbytes(300_000)
    data = pool.allocate(len(content))
    data[:] = content

    await sender.send_body(data, is_frozen=freeze_buffer(data))
    del data
    assert pool.used_bytes == 0
    pool.allocate(len(content))[:] = bytes(len(content))

    assert await receive_bytes(receiver, len(content)) == content


async def test_bytes_are_copied_when_no_pipe_is_available(
    connect: Connector, monkeypatch: pytest.MonkeyPatch
) -> None:
    def refuse_pipe() -> None:
        raise OSError(errno.EMFILE, "too many open files")

    monkeypatch.setattr(zero_copy, "_open_pipe", refuse_pipe)

    await check_transfer(connect, seed=1)
