"""A gateway's models on disk, without which a restart cannot send the updates that it held."""

import os
from types import SimpleNamespace

import pytest

from lomara.gateway.models import ModelCache
from lomara.protocol.gateways import MAX_HOLD_SECONDS
from lomara.protocol.tensors import compute_digest
from lomara.protocol.values import Blob
from lomara.storage.buffers import BufferPool
from lomara.storage.memory_cache import MemoryCache

CONTENT = b"model"
MODEL = Blob("1-model", compute_digest(CONTENT), len(CONTENT), [])


@pytest.mark.parametrize(("retained_seconds", "is_kept"), [(MAX_HOLD_SECONDS, True), (0, False)])
async def test_old_file_is_kept_only_while_a_lease_needs_it(tmp_path, retained_seconds, is_kept):
    async def fetch_model(ticket, destination):
        destination[:] = CONTENT

    buffers, client = BufferPool(10**7), SimpleNamespace(fetch_model=fetch_model)
    cache = ModelCache(tmp_path, buffers, MemoryCache(10**6, buffers), client)
    await cache.load_model(SimpleNamespace(model=MODEL))
    os.utime(tmp_path / MODEL.id, (0, 0))
    cache.retain_model(MODEL.id, retained_seconds)

    await cache.delete_unused_files()
    cache.close()

    assert (tmp_path / MODEL.id).exists() == is_kept
