import asyncio
import contextlib
import socket

import pytest
import uvloop
from aiohttp import web

from lomara.runtime.http import serve_application
from lomara.transport.listener import KEPT_CLIENT_COUNT, MAX_HANDSHAKE_COUNT, Listener


async def count_first_accepts(client_count: int) -> int:
    """Return how many waiting clients are accepted in the iteration that accepts the first."""
    accepted_count = 0

    async def open_connection(accepted: socket.socket) -> None:
        nonlocal accepted_count
        accepted_count += 1
        accepted.close()

    listener = Listener("127.0.0.1", 0, open_connection)
    with contextlib.ExitStack() as stack:
        for _ in range(client_count):
            stack.enter_context(socket.create_connection(("127.0.0.1", listener.port)))
        while not accepted_count:
            await asyncio.sleep(0)
        first_count = accepted_count
        await listener.close()
    return first_count


def test_one_iteration_of_the_loop_fills_every_handshake_slot() -> None:
    assert uvloop.run(count_first_accepts(3 * MAX_HANDSHAKE_COUNT)) == MAX_HANDSHAKE_COUNT


async def list_served_clients(client_count: int, closed_count: int, max_queue_seconds: float):
    """The first closed_count clients hang up in the backlog. Each sends its index."""
    served: list[int] = []

    async def open_connection(accepted: socket.socket) -> None:
        with accepted:
            served.append(accepted.recv(1)[0])

    listener = Listener("127.0.0.1", 0, open_connection, max_queue_seconds)
    with contextlib.ExitStack() as stack:
        for index in range(client_count):
            client = stack.enter_context(socket.create_connection(("127.0.0.1", listener.port)))
            client.sendall(bytes([index]))
            if index < closed_count:
                client.close()
        while client_count - 1 not in served:
            await asyncio.sleep(0)
        await listener.close()
    return served


def test_client_that_hung_up_in_the_backlog_gets_no_handshake() -> None:
    assert uvloop.run(list_served_clients(100, 90, 60.0)) == list(range(90, 100))


def test_lasting_backlog_is_shed_except_for_its_newest_clients() -> None:
    assert uvloop.run(list_served_clients(200, 0, 0.0)) == [0, *range(200 - KEPT_CLIENT_COUNT, 200)]


@pytest.mark.skipif(not socket.has_dualstack_ipv6(), reason="needs IPv6")
async def test_ipv6_wildcard_accepts_ipv4():
    async def close_connection(accepted: socket.socket) -> None:
        accepted.close()

    listener = Listener("::", 0, close_connection)
    async with serve_application(web.Application(), "::", 0, shutdown_seconds=0.1) as http_port:
        for port in (listener.port, http_port):
            with socket.socket() as client:
                assert client.connect_ex(("127.0.0.1", port)) == 0
    await listener.close()
