import asyncio
import contextlib

from support.scripted_worker import wait_until

from lomara.agent import connector
from lomara.agent.connector import HandshakeLimiter


@contextlib.asynccontextmanager
async def start_stalled_attempts(count: int):
    """Yield the list of the attempts that have been given a permit. None of them ends."""
    limiter, admitted = HandshakeLimiter(), []

    async def attempt_connection(index: int) -> None:
        async with limiter.hold_permit():
            admitted.append(index)
            await asyncio.Future()

    tasks = [asyncio.create_task(attempt_connection(index)) for index in range(count)]
    yield admitted
    for task in tasks:
        task.cancel()


async def test_concurrent_handshakes_are_bounded(monkeypatch):
    monkeypatch.setattr(connector, "_MAX_PERMIT_SECONDS", 3600)
    async with start_stalled_attempts(100) as admitted:
        await asyncio.sleep(0.05)

        assert admitted == list(range(connector._HANDSHAKE_PERMIT_COUNT))


async def test_stalled_handshakes_do_not_block_later_ones(monkeypatch):
    monkeypatch.setattr(connector, "_MAX_PERMIT_SECONDS", 0.001)
    async with start_stalled_attempts(100) as admitted:
        await wait_until(lambda: len(admitted) == 100)

        assert admitted == list(range(100))
