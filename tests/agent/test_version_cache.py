"""A real box's downloads of versions that have patches."""

import pytest
from support import scripted_worker
from support.policies import write_policy
from support.sites import run_site
from support.versions import VersionChain

from lomara.protocol.box import Evaluation, Release
from lomara.protocol.tensors import compute_digest, view_tensors

CHAIN = VersionChain(4)
MODEL_BYTES = len(CHAIN.models[0])


@pytest.fixture
async def worker():
    async with scripted_worker.ScriptedWorker().serve() as server:
        server.blobs = {compute_digest(patch): patch for patch in CHAIN.patches}
        server.lease_count = 0
        yield server


async def evaluate_version(worker, version, first_version=0, **fields):
    """Return the bytes and the patches that the box downloaded."""
    worker.model, worker.sent_byte_count = CHAIN.models[version], 0
    worker.lease_count += 1
    fields = {"patches": CHAIN.describe_patches(first_version, version), **fields}
    lease = f"box:{worker.lease_count}"
    await worker.send_grant(lease, evaluate=True, base_versions=[version], **fields)
    (scalars,) = (await worker.receive_message(Evaluation)).scalars.values()
    release = await worker.receive_message(Release)

    assert scalars["loss"] == view_tensors(worker.model)["weight"].mean()
    assert release.download_bytes == worker.sent_byte_count
    return release.download_bytes, release.patch_count


def count_patch_bytes(first, last):
    return sum(map(len, CHAIN.patches[first:last]))


def list_cached_files(tmp_path):
    return list(tmp_path.glob("lomara-agent/cache/*/*"))


async def test_box_downloads_only_the_patches_after_its_version(worker, tmp_path):
    async with run_site(worker, write_policy(tmp_path)):
        assert await evaluate_version(worker, 0) == (MODEL_BYTES, 0)
        assert await evaluate_version(worker, 1) == (count_patch_bytes(0, 1), 1)
        assert await evaluate_version(worker, 1) == (0, 0)
        assert await evaluate_version(worker, 0) == (MODEL_BYTES, 0)  # It keeps version 1.
    async with run_site(worker, write_policy(tmp_path)):
        assert await evaluate_version(worker, 4) == (count_patch_bytes(1, 4), 3)

    assert [path.read_bytes() for path in list_cached_files(tmp_path)] == [CHAIN.models[4]]


@pytest.mark.parametrize(
    "fault", ["changed_file", "empty_file", "deleted_file", "lost_patch", "changed_patch", "gap"]
)
async def test_box_falls_back_to_the_whole_model(worker, tmp_path, fault):
    async with run_site(worker, write_policy(tmp_path)):
        await evaluate_version(worker, 0)
        (path,), digest = list_cached_files(tmp_path), compute_digest(CHAIN.patches[1])
        match fault:
            case "changed_file":
                path.write_bytes(CHAIN.models[0][:-1] + b"\x3f")
            case "empty_file":
                path.write_bytes(b"")
            case "deleted_file":
                path.unlink()
            case "lost_patch":
                del worker.blobs[digest]
            case "changed_patch":
                worker.blobs[digest] = CHAIN.patches[1][:-1] + bytes([CHAIN.patches[1][-1] ^ 1])

        byte_count, patch_count = await evaluate_version(worker, 2, int(fault == "gap"))

        assert byte_count >= MODEL_BYTES and patch_count == 0
        assert await evaluate_version(worker, 3) == (count_patch_bytes(2, 3), 1)


@pytest.mark.parametrize("fields", [{"tenants": ["other"]}, {"task_ids": ("2-other",)}])
async def test_job_does_not_use_the_file_of_another(worker, tmp_path, fields):
    async with run_site(worker, write_policy(tmp_path)):
        await evaluate_version(worker, 0)

        assert await evaluate_version(worker, 1, **fields) == (MODEL_BYTES, 0)


async def test_cache_evicts_the_least_recently_used_job(worker, tmp_path):
    async with run_site(worker, write_policy(tmp_path, cache_mb=3)):  # Two models fit.
        for task_id in "abac":
            await evaluate_version(worker, 0, task_ids=(f"1-{task_id}",))

        assert len(list_cached_files(tmp_path)) == 2
        assert (await evaluate_version(worker, 1, task_ids=("1-a",)))[1] == 1
        assert (await evaluate_version(worker, 1, task_ids=("1-b",)))[1] == 0
    async with run_site(worker, write_policy(tmp_path, cache_mb=0)):
        assert await evaluate_version(worker, 2, task_ids=("1-a",)) == (MODEL_BYTES, 0)
        assert list_cached_files(tmp_path) == []


async def test_grant_without_patches_caches_and_reports_nothing(worker, tmp_path):
    worker.model = CHAIN.models[0]
    async with run_site(worker, write_policy(tmp_path)):
        await worker.send_grant("box:1")
        assert (await worker.receive_message(Release)).outcome == "uploaded"

    # A worker of an earlier release refuses these fields.
    assert b"download_bytes" not in worker.received_bytes and b"blobs" not in worker.received_bytes
    assert list_cached_files(tmp_path) == []
