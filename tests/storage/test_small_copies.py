"""A small blob's body follows its request without a round trip."""

import pytest
from support.storage_nodes import DATA, nodes

from lomara.protocol.errors import LomaraError
from lomara.protocol.tensors import compute_digest
from lomara.storage.peers import create_blob
from lomara.transport.connection import Connection
from lomara.transport.messages import MAX_SMALL_BLOB_BYTES, Continue, Pending, PutBlob, Stored

__all__ = ["nodes"]


@pytest.fixture
def replies(monkeypatch) -> list[type]:
    types, send_header = [], Connection.send_header

    def record_header(connection, header, body=b""):
        if not isinstance(header, PutBlob | Pending):
            types.append(type(header))
        send_header(connection, header, body)

    monkeypatch.setattr(Connection, "send_header", record_header)
    return types


async def copy_blob(nodes, size: int, digest: str = "") -> None:
    data, receiver = DATA[:size], nodes["node1"]
    blob = create_blob(0.0, digest or compute_digest(data), size)
    address = receiver.directory.workers[1].peer_address
    await nodes["node0"].blobs.peers.client.put_blob(address, blob, data)
    assert receiver.store.read(blob.id) == data


async def test_only_a_large_copy_waits_for_continue(nodes, replies) -> None:
    for size in (1, 5000, 100_000, MAX_SMALL_BLOB_BYTES, MAX_SMALL_BLOB_BYTES + 1):
        await copy_blob(nodes, size)

    assert replies == [Stored] * 4 + [Continue, Stored]


async def test_receiver_that_always_sends_continue_gets_the_body_once(
    nodes, replies, monkeypatch
) -> None:
    """Release 0.5.0 does so."""
    monkeypatch.setattr(Connection, "has_buffered_input", False)
    for size in (0, 5000, MAX_SMALL_BLOB_BYTES, 1):
        await copy_blob(nodes, size)

    assert replies == [Continue, Stored] * 4


async def test_small_copy_with_another_digest_is_not_stored(nodes) -> None:
    with pytest.raises(LomaraError, match="another digest"):
        await copy_blob(nodes, 5000, "0" * 32)

    assert nodes["node1"].store.list_ids() == []
