"""A finished disk call keeps none of its arguments."""

import asyncio
import threading
import weakref

import numpy as np

from lomara.storage.disk_threads import DiskThreads


async def test_buffer_is_free_before_the_thread_runs_again(monkeypatch):
    threads, may_return, may_continue = DiskThreads("test", 1), threading.Event(), threading.Event()
    futures, submit = [], threads._executor.submit

    def record_submission(*arguments):
        futures.append(submit(*arguments))
        return futures[-1]

    monkeypatch.setattr(threads._executor, "submit", record_submission)
    buffers = [np.zeros(1)]
    reference = weakref.ref(buffers[0])
    call = asyncio.create_task(threads.run(lambda _: may_return.wait(), buffers.pop()))
    await asyncio.sleep(0)
    futures[0].add_done_callback(lambda _: may_continue.wait())  # It runs in the thread.
    may_return.set()
    try:
        await call
        assert reference() is None
    finally:
        may_continue.set()
        threads.close()
