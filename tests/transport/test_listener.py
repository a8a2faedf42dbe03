import asyncio
import contextlib
import socket

import uvloop

from lomara.transport.listener import MAX_HANDSHAKE_COUNT, Listener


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
