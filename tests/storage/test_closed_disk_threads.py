"""Disk calls during a process's shutdown."""

import asyncio

import pytest

from lomara.storage.disk_threads import DiskThreads


async def test_call_after_close_is_cancelled_like_a_queued_call():
    threads, calls = DiskThreads("test", 1), []
    threads.close()

    with pytest.raises(asyncio.CancelledError):
        await threads.run(calls.append, 1)

    assert not calls
