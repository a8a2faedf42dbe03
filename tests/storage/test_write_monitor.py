"""A node reports a disk that takes no copies, although other nodes take them."""

import errno
import os

import pytest
from support.storage_nodes import DATA, nodes

from lomara.storage import blob_store, write_monitor
from lomara.storage.node_blobs import describe_blob

__all__ = ["nodes"]


@pytest.fixture
def free_bytes(monkeypatch):
    """By blob directory."""
    sizes = {}
    for module in (blob_store, write_monitor):
        monkeypatch.setattr(module, "get_usable_disk_bytes", lambda x: sizes.get(x, 10**12))
    return sizes


async def check_disk(node):
    await node.blobs.check_disk()
    return node.blobs.get_health().disk_problem


async def test_disk_is_full_until_it_has_space_for_the_refused_blob(nodes, free_bytes):
    node = nodes["node0"]
    free_bytes[node.store.directory] = len(DATA) - 1
    assert await check_disk(node) == ""

    assert "node0" not in (await node.blobs.store(DATA, 1.0, "job")).nodes
    assert "No space left" in node.blobs.get_health().disk_problem
    await node.blobs.write_copy(await describe_blob(DATA[:10], 1.0), DATA[:10])
    assert "No space left" in await check_disk(node)

    free_bytes.clear()
    assert await check_disk(node) == ""
    assert len(node.store.list_ids()) == 1


async def test_full_disk_is_found_without_a_store(nodes, free_bytes):
    free_bytes[nodes["node0"].store.directory] = 0
    assert "No space left" in await check_disk(nodes["node0"])


async def test_write_error_lasts_until_a_write_succeeds(nodes, monkeypatch):
    def fail_write(*arguments):
        raise OSError(errno.EIO, os.strerror(errno.EIO))

    node = nodes["node0"]
    with monkeypatch.context() as patch:
        patch.setattr(node.blobs._store, "write", fail_write)
        await node.blobs.store(DATA, 1.0, "job")
        assert "Input/output error" in await check_disk(node)
    assert await check_disk(node) == ""
