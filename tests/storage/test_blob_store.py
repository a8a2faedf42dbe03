import os
import random
import shutil
from pathlib import Path

import numpy as np
import pytest

from lomara.protocol.errors import LomaraError
from lomara.protocol.placement import RELAY_FAN_OUT, find_relay_node
from lomara.protocol.tensors import compute_digest
from lomara.protocol.values import Blob
from lomara.storage.blob_store import RESERVED_DISK_BYTES, BlobStore
from lomara.storage.buffers import BufferPool, round_to_size_class
from lomara.storage.memory_cache import MemoryCache
from lomara.storage.peers import create_blob


def write_blob(store: BlobStore, size: int, allocate=bytearray) -> tuple[Blob, memoryview]:
    data = memoryview(allocate(size))
    data[:] = random.Random(size).randbytes(size)
    blob = create_blob(7.5, compute_digest(data), size)
    store.write(blob, data)
    return blob, data


@pytest.mark.parametrize("size", [0, 1, 4096, 256 * 1024, 1_000_003])
@pytest.mark.parametrize("allocate", [bytearray, BufferPool(0).allocate], ids=["heap", "aligned"])
def test_blob_is_read_back_by_another_process_view(tmp_path: Path, size: int, allocate) -> None:
    blob, data = write_blob(BlobStore(tmp_path), size, allocate)

    store = BlobStore(tmp_path)

    assert store.read(blob.id, blob.digest, lambda size: memoryview(allocate(size))) == data
    assert store.list_ids() == [blob.id]


def test_write_syncs_the_file_before_its_name(tmp_path: Path, monkeypatch) -> None:
    store = BlobStore(tmp_path)
    events = []

    def record_fsync(descriptor: int) -> None:
        is_directory = Path(f"/proc/self/fd/{descriptor}").is_dir()
        has_name = any(not name.startswith(".") for name in os.listdir(tmp_path))
        events.append(("directory" if is_directory else "file", has_name))

    monkeypatch.setattr(os, "fsync", record_fsync)
    write_blob(store, 100)

    assert events == [("file", False), ("directory", True)]


def test_every_damaged_file_is_refused(tmp_path: Path) -> None:
    store = BlobStore(tmp_path)
    blob, _ = write_blob(store, 20)
    path = store.get_path(blob.id)
    content = path.read_bytes()
    damaged = [content[:size] for size in range(len(content))] + [content + b"\0"]
    damaged += [
        content[:index] + bytes([content[index] ^ 1]) + content[index + 1 :]
        for index in range(len(content))
    ]
    for damaged_content in damaged:
        path.write_bytes(damaged_content)
        with pytest.raises(LomaraError) as caught:
            store.read(blob.id)
        assert caught.value.code == "corrupt"


def test_later_format_version_is_not_mistaken_for_corruption(tmp_path: Path, monkeypatch) -> None:
    store = BlobStore(tmp_path)
    with monkeypatch.context() as patch:
        patch.setattr("lomara.storage.blob_store.FORMAT_VERSION", 2)
        blob, _ = write_blob(store, 20)

    with pytest.raises(LomaraError, match="format version 2") as caught:
        store.read(blob.id)
    assert caught.value.code == "invalid"


def test_write_leaves_the_reserved_space_free(tmp_path: Path, monkeypatch) -> None:
    usage = shutil.disk_usage(tmp_path)._replace(free=RESERVED_DISK_BYTES + 99)
    monkeypatch.setattr(shutil, "disk_usage", lambda _: usage)

    with pytest.raises(OSError, match="No space"):
        write_blob(BlobStore(tmp_path), 100)
    assert not os.listdir(tmp_path)


def test_blob_id_cannot_name_another_directory(tmp_path: Path) -> None:
    with pytest.raises(LomaraError, match="not a blob ID"):
        BlobStore(tmp_path / "blobs").delete(["../1-file"])


def test_buffer_is_reused_only_after_its_last_view() -> None:
    pool = BufferPool(10**7)
    first = pool.allocate(100_000)
    first[:4] = b"kept"
    view = np.frombuffer(first[:4], np.uint8)
    del first

    second = pool.allocate(100_000)
    second[:4] = b"next"
    assert view.tobytes() == b"kept"

    del view
    assert pool.used_bytes == round_to_size_class(100_000)
    assert pool.allocate(100_001)[:4] == b"kept"


def test_memory_cache_is_bounded_and_shares_blobs_in_use() -> None:
    cache = MemoryCache(250, BufferPool(1000))
    in_use = memoryview(bytes(100))
    cache.add("in-use", in_use)
    for name in ("first", "second", "third"):
        cache.add(name, memoryview(bytes(100)))

    assert cache.get("first") is None
    assert cache.get("third") is not None
    assert cache.get("in-use") is in_use


def test_relay_tree_bounds_every_sender_and_has_no_cycle() -> None:
    nodes = {f"node{index}" for index in range(100)}
    blob = Blob("1-a", "", 1, ["node0", "node1"])

    parents = {node: find_relay_node(blob, node, nodes) for node in nodes - set(blob.nodes)}

    senders = list(parents.values())
    assert senders.count(None) == 2 * RELAY_FAN_OUT
    assert max(senders.count(node) for node in nodes) == RELAY_FAN_OUT
    for node in parents:
        for _ in range(3):
            node = node and parents[node]
        assert node is None


@pytest.mark.parametrize("size", [3 * 2**20, 5 * 2**20])
def test_full_pool_keeps_the_pages_of_a_buffer_of_another_size(size: int) -> None:
    pool = BufferPool(6 * 2**20)
    pool.allocate(4 * 2**20)[:4] = b"kept"

    buffer = pool.allocate(size)
    buffer[-1] = 1

    assert (len(buffer), bytes(buffer[:4]), pool.used_bytes) == (size, b"kept", size)
    assert bytes(pool.allocate(4 * 2**20)[:4]) == bytes(4)
