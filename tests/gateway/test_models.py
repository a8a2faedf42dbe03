"""A gateway's models on disk, without which a restart cannot send the updates that it held."""

import os
from types import SimpleNamespace

import pytest
from support.versions import VersionChain

from lomara.gateway.models import ModelCache
from lomara.protocol.errors import LomaraError
from lomara.protocol.gateways import MAX_HOLD_SECONDS
from lomara.protocol.patches import VersionPatch
from lomara.protocol.tensors import compute_digest
from lomara.protocol.values import Blob
from lomara.storage.buffers import BufferPool
from lomara.storage.memory_cache import MemoryCache

CHAIN = VersionChain(3)
CONTENTS = {f"1-model{index}": content for index, content in enumerate(CHAIN.models)}
CONTENTS |= {f"1-patch{index + 1}": content for index, content in enumerate(CHAIN.patches)}
BLOBS = {key: Blob(key, compute_digest(x), len(x), []) for key, x in CONTENTS.items()}


class Cluster:
    def __init__(self):
        self.contents, self.fetched_ids = dict(CONTENTS), []

    async def fetch_blob(self, ticket, blob, destination):
        if blob.id not in self.contents:
            raise LomaraError("unavailable", "no worker has it")
        self.fetched_ids.append(blob.id.removeprefix("1-"))
        destination[:] = self.contents[blob.id]


def create_ticket(version, has_patches=True):
    models = [BLOBS[f"1-model{number}"] for number in range(version + 1)]
    patches = [
        VersionPatch(BLOBS[f"1-patch{number}"], base.id, base.digest)
        for number, base in enumerate(models[:-1], 1)
    ]
    fields = {"job": "task", "task_ids": ("1-a",), "base_version": version, "frozen": None}
    fields["lease"] = "box:1"
    return SimpleNamespace(model=models[-1], patches=patches if has_patches else None, **fields)


async def load_version(directory, cluster, ticket, retained_seconds=0, cache_bytes=10**8):
    """Start a new cache, and return the files that it still needs after a long time."""
    buffers = BufferPool(10**8)
    cache = ModelCache(directory, buffers, MemoryCache(10**7, buffers), cluster, cache_bytes)
    assert await cache.load_blob(ticket, ticket.model) == CONTENTS[ticket.model.id]
    for path in directory.iterdir():
        os.utime(path, (0, 0))
    cache.retain_blobs(ticket, retained_seconds)
    await cache.delete_unused_files()
    cache.close()
    return sorted(path.name.removeprefix("1-") for path in directory.iterdir())


@pytest.mark.parametrize(("retained_seconds", "is_kept"), [(MAX_HOLD_SECONDS, True), (0, False)])
async def test_old_file_is_kept_only_while_a_lease_needs_it(tmp_path, retained_seconds, is_kept):
    ticket = create_ticket(0, has_patches=False)

    assert await load_version(tmp_path, Cluster(), ticket, retained_seconds) == ["model0"] * is_kept


async def test_gateway_fetches_only_the_patches_after_its_version(tmp_path):
    cluster = Cluster()

    assert await load_version(tmp_path, cluster, create_ticket(1)) == ["model1"]
    assert await load_version(tmp_path, cluster, create_ticket(3)) == ["model3", "patch2", "patch3"]
    assert sorted(cluster.fetched_ids) == ["model1", "patch2", "patch3"]


async def test_version_beyond_the_cache_limit_is_not_kept(tmp_path):
    assert await load_version(tmp_path, Cluster(), create_ticket(0), cache_bytes=10**6) == []


@pytest.mark.parametrize("fault", ["lost_patch", "wrong_patch", "damaged_file"])
async def test_gateway_falls_back_to_the_whole_model(tmp_path, fault):
    cluster = Cluster()
    await load_version(tmp_path, cluster, create_ticket(0))
    if fault == "lost_patch":
        del cluster.contents["1-patch1"]
    elif fault == "wrong_patch":  # The first record is that of the integer tensor.
        cluster.contents["1-patch1"] = CHAIN.patches[0][:9] + b"\x55" + CHAIN.patches[0][10:]
    else:
        (tmp_path / "1-model0").write_bytes(b"damaged")

    await load_version(tmp_path, cluster, create_ticket(1))

    assert cluster.fetched_ids[-1] == "model1"
