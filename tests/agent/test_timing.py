"""The timeout of an evaluation."""

import asyncio

import pytest

from lomara.agent.site.timing import LeaseTimer


async def test_timeout_excludes_a_suspension():
    timer, is_resumed = LeaseTimer(), False
    with pytest.raises(TimeoutError):
        async with timer.apply_timeout(0.05):
            timer.set_suspended(True)
            await asyncio.sleep(0.2)
            timer.set_suspended(False)
            is_resumed = True
            await asyncio.sleep(60)

    assert is_resumed
