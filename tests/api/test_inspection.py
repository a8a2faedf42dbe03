"""Concurrent submissions of many tensors leave the event loop one rival for the GIL."""

import asyncio
import mmap
import threading
from unittest import mock

import numpy as np
from support.mock_coordinators import create_spec

from lomara.coordinator.api import transfers
from lomara.protocol.tensors import serialize_tensors


async def test_submissions_of_many_tensors_are_inspected_in_one_thread(monkeypatch):
    thread_ids = set()

    def record_thread(function):
        def call(*arguments):
            thread_ids.add(threading.get_ident())
            return function(*arguments)

        return call

    for name in ("parse_layout", "create_initial_metadata", "describe_model"):
        monkeypatch.setattr(transfers, name, record_thread(getattr(transfers, name)))
    content = serialize_tensors({f"layer{index}": np.ones(1, np.float32) for index in range(2000)})
    model = mmap.mmap(-1, len(content))
    model.write(content)
    service = object.__new__(transfers.BlobTransfers)
    service._store_blob = mock.AsyncMock()

    await asyncio.gather(
        *(service._store_initial_version(None, create_spec(), model) for _ in range(4))
    )

    assert len(thread_ids) == 1
    assert threading.get_ident() not in thread_ids
