"""A holder of a version's predecessor builds its copy from the patch."""

import numpy as np
import pytest
from support.storage_nodes import find_other_node, nodes

from lomara.aggregation import aggregate_round, get_sum_layout
from lomara.protocol.tensors import parse_layout, serialize_tensors, view_tensors
from lomara.protocol.tensors.layout import allocate_file
from lomara.storage.peers import BlobPatch
from lomara.transport.connection import Connection

__all__ = ["nodes"]

SIZE = 300_000


def create_version(model, seed):
    """Return the next model and its patch."""
    total = allocate_file(get_sum_layout(parse_layout(model)))
    view_tensors(total)["weight"][:] = np.random.default_rng(seed).standard_normal(SIZE)
    result = aggregate_round(model, total, 100.0, patch_bits=1.0)
    return memoryview(result.model), memoryview(result.rounding.patch)


@pytest.fixture
def body_sizes(monkeypatch):
    sizes, send_body = [], Connection.send_body

    async def record_size(connection, data, *arguments):
        sizes.append(len(data))
        await send_body(connection, data, *arguments)

    monkeypatch.setattr(Connection, "send_body", record_size)
    return sizes


async def store_base(nodes, key="job"):
    model = serialize_tensors({"weight": np.ones(SIZE, np.float32)})
    return model, await nodes["node0"].blobs.store(model, 0.0, key)


def check_copies(nodes, blob, expected):
    assert len(blob.nodes) == 2
    assert all(nodes[name].store.read(blob.id, blob.digest) == expected for name in blob.nodes)


async def test_only_the_patch_crosses_the_link(nodes, body_sizes):
    for index in range(6):  # The job's own rank prefers the other node for some.
        model, base = await store_base(nodes, f"other{index}")
        version, patch = create_version(model, index)
        nodes[base.nodes[1]].blobs.memory_cache.remove(base.id)
        body_sizes.clear()

        blob = await nodes["node0"].blobs.store(version, 0.0, "job", patch=BlobPatch(base, patch))

        check_copies(nodes, blob, version)
        assert body_sizes == [len(patch)]


@pytest.mark.parametrize("fault", ["lost base", "corrupt base", "other patch", "short patch"])
async def test_holder_gets_the_whole_version_if_it_cannot_build_it(nodes, body_sizes, fault):
    model, base = await store_base(nodes)
    version, patch = create_version(model, 0)
    holder = nodes[base.nodes[1]]
    holder.blobs.memory_cache.remove(base.id)
    if fault == "lost base":
        holder.store.delete([base.id])
    elif fault == "corrupt base":
        holder.corrupt_copy(base)
    else:
        patch = create_version(model, 1)[1] if fault == "other patch" else patch[:12]
    body_sizes.clear()

    blob = await nodes["node0"].blobs.store(version, 0.0, "job", patch=BlobPatch(base, patch))

    check_copies(nodes, blob, version)
    assert (blob.nodes, body_sizes) == (base.nodes, [len(patch), len(version)])


@pytest.mark.parametrize("fault", ["dead", "paused", "failed_disk"])
async def test_another_node_replaces_a_faulty_holder_of_the_base(nodes, fault):
    model, base = await store_base(nodes)
    version, patch = create_version(model, 0)
    await nodes[base.nodes[1]].start_fault(fault)

    blob = await nodes["node0"].blobs.store(version, 0.0, "job", patch=BlobPatch(base, patch))

    check_copies(nodes, blob, version)
    assert find_other_node(nodes, base).config.name in blob.nodes
