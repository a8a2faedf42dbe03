"""A burst of requests to one address, whose server makes one handshake at a time."""

import asyncio
from unittest import mock

import pytest

from lomara.transport import pool
from lomara.transport.messages import Query, Stored

TIMEOUT_SECONDS = 3.0
MAX_ATTEMPT_COUNT = 2


class SerialServer:
    """Stands in for the connections of a pool."""

    def __init__(self, monkeypatch, handshake_seconds):
        self.attempt_count = 0
        self.answers = asyncio.Event()
        self._handshake_seconds = handshake_seconds
        self.handshake_lock = asyncio.Lock()
        monkeypatch.setattr(pool, "open_stream", self._open_stream)
        monkeypatch.setattr(pool, "Connection", lambda stream: mock.Mock(stream=stream))
        monkeypatch.setattr(pool, "receive_reply", self._receive_reply)
        self.pool = pool.ConnectionPool(
            None,
            timeout_seconds=TIMEOUT_SECONDS,
            max_idle_count=256,
            max_attempt_count=MAX_ATTEMPT_COUNT,
        )

    async def _open_stream(self, *arguments):
        self.attempt_count += 1
        async with self.handshake_lock:
            await asyncio.sleep(self._handshake_seconds)
        return mock.Mock()

    async def _receive_reply(self, connection):
        await self.answers.wait()
        return Stored()

    async def send_request(self):
        connection, reply = await self.pool.send_request("worker:1", Query(""))
        self.pool.release(connection)
        return reply

    def start_requests(self, count):
        return [asyncio.create_task(self.send_request()) for _ in range(count)]


async def test_burst_reuses_connections_instead_of_waiting_for_handshakes(monkeypatch):
    server = SerialServer(monkeypatch, 0.01)
    server.answers.set()

    assert await asyncio.gather(*server.start_requests(200)) == [Stored()] * 200
    assert server.attempt_count <= 2 * MAX_ATTEMPT_COUNT


async def test_unanswered_requests_do_not_limit_the_connections(monkeypatch):
    server = SerialServer(monkeypatch, 0.01)
    requests = server.start_requests(350)  # Their handshakes outlast the timeout.

    while server.attempt_count < len(requests):
        assert not (await asyncio.wait(requests, timeout=0.01))[0]
    server.answers.set()

    assert await asyncio.gather(*requests) == [Stored()] * 350


async def test_requests_to_a_silent_server_share_its_timeout(monkeypatch):
    server = SerialServer(monkeypatch, 1000)
    requests = server.start_requests(1000)

    results = await asyncio.wait_for(asyncio.gather(*requests, return_exceptions=True), 30)

    assert all(isinstance(result, TimeoutError) for result in results)


@pytest.mark.parametrize("cancelled", [slice(0, 2), slice(2, 4), slice(0, 9)])
async def test_cancelled_requests_do_not_block_the_others(monkeypatch, cancelled):
    server = SerialServer(monkeypatch, 0.01)
    server.answers.set()
    requests = server.start_requests(10)
    await asyncio.sleep(0)

    for request in requests[cancelled]:
        request.cancel()
    del requests[cancelled]

    assert await asyncio.wait_for(asyncio.gather(*requests), 30) == [Stored()] * len(requests)


async def run_ready_callbacks():
    for _ in range(20):
        await asyncio.sleep(0)


async def start_request_behind_stalled_handshake(server):
    """Return the only connection, which is in use, and a request whose handshake has begun."""
    server.answers.set()
    connection, _ = await server.pool.send_request("worker:1", Query(""))
    await server.handshake_lock.acquire()
    (request,) = server.start_requests(1)
    await run_ready_callbacks()
    assert server.attempt_count == 2
    return connection, request


async def test_request_takes_a_connection_that_is_released_during_its_handshake(monkeypatch):
    server = SerialServer(monkeypatch, 0)
    connection, request = await start_request_behind_stalled_handshake(server)

    server.pool.release(connection)
    await run_ready_callbacks()

    assert request.done()
    assert request.result() == Stored()
    server.handshake_lock.release()
    await run_ready_callbacks()
    assert len(server.pool.list_transports()) == 2  # The next burst needs no handshake.


async def test_request_waits_again_if_another_takes_the_released_connection(monkeypatch):
    server = SerialServer(monkeypatch, 0)
    connection, request = await start_request_behind_stalled_handshake(server)

    server.pool.release(connection)
    assert (await server.pool.send_request("worker:1", Query("")))[0] is connection
    await run_ready_callbacks()
    assert not request.done()
    server.pool.release(connection)
    await run_ready_callbacks()

    assert request.done()
    server.pool.close()


async def test_close_cancels_a_handshake_that_no_request_awaits(monkeypatch):
    server = SerialServer(monkeypatch, 0)
    connection, request = await start_request_behind_stalled_handshake(server)
    server.pool.release(connection)
    await run_ready_callbacks()
    assert request.done()

    server.pool.close()
    server.handshake_lock.release()
    await run_ready_callbacks()

    assert server.pool.list_transports() == []
