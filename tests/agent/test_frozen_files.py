"""A real box's files of frozen tensors, and what its trainer may do with them."""

import hashlib

import numpy as np
import pytest
from support import scripted_worker
from support.policies import write_policy
from support.sites import get_delta, run_lease, run_site

from lomara.protocol.box import GrantedFrozen, Release, Revoke
from lomara.protocol.tasks import Member
from lomara.protocol.tensors import compute_digest, serialize_tensors

FROZEN = bytes(serialize_tensors({"base.weight": np.linspace(0.1, 2, 500_000, dtype=np.float32)}))
GRANTED = GrantedFrozen(hashlib.sha256(FROZEN).hexdigest(), compute_digest(FROZEN), len(FROZEN))
MODEL = bytes(serialize_tensors({"base.weight": np.zeros(0, np.float32), "adapter": np.zeros(3)}))


@pytest.fixture
async def worker():
    async with scripted_worker.ScriptedWorker().serve() as server:
        server.model, server.blobs = MODEL, {GRANTED.digest: FROZEN}
        yield server


def run_adapter_site(worker, tmp_path, **keys):
    return run_site(worker, write_policy(tmp_path, "adapter_trainer", **keys))


def count_frozen_downloads(worker):
    return worker.sent_byte_count // len(FROZEN)


async def train_adapter(worker, lease, **fields):
    release = await run_lease(worker, lease, frozen=GRANTED, **fields)

    assert (release.outcome, release.error_type) == ("uploaded", None)
    deltas = {name: delta.tolist() for name, delta in get_delta(worker, lease).items()}
    assert deltas == {"adapter": [2, 2, 2], "base.weight": []}
    return release


async def test_file_reaches_the_box_once_for_each_tenant(worker, tmp_path):
    async with run_adapter_site(worker, tmp_path):
        for index in (1, 2):  # Two tasks start together.
            await worker.send_grant(f"box:{index}", frozen=GRANTED, members=[Member(f"t{index}")])
        releases = [await worker.receive_message(Release) for _ in range(2)]
        assert {release.outcome for release in releases} == {"uploaded"}
        assert sum(release.download_bytes for release in releases) == worker.sent_byte_count
    async with run_adapter_site(worker, tmp_path):
        assert (await train_adapter(worker, "box:3")).download_bytes == len(MODEL)
        assert count_frozen_downloads(worker) == 1

        await train_adapter(worker, "box:4", tenants=["other"])
        assert count_frozen_downloads(worker) == 2


@pytest.mark.parametrize("mode", ["omit", "convert"])
async def test_trainer_may_omit_or_convert_a_frozen_tensor(worker, tmp_path, mode):
    async with run_adapter_site(worker, tmp_path):
        await train_adapter(worker, "box:1", configs=[{"mode": mode}])


@pytest.mark.parametrize("mode", ["in_place", "in_place_and_omit", "replace"])
async def test_trainer_that_changes_a_frozen_tensor_fails(worker, tmp_path, mode):
    async with run_adapter_site(worker, tmp_path):
        release = await run_lease(worker, "box:1", frozen=GRANTED, configs=[{"mode": mode}])

        assert (release.outcome, release.error_type) == ("failed", "frozen_tensor_changed")
        await train_adapter(worker, "box:2")
        assert count_frozen_downloads(worker) == 1


async def test_damaged_file_is_downloaded_again_and_a_partial_one_continued(worker, tmp_path):
    async with run_adapter_site(worker, tmp_path):
        await train_adapter(worker, "box:1")
        (path,) = tmp_path.glob("lomara-agent/cache/*/*")
        path.write_bytes(FROZEN[:-1] + b"\x00")
        assert (await train_adapter(worker, "box:2")).download_bytes == len(FROZEN) + len(MODEL)

        path.unlink()
        path.with_name("partial").write_bytes(FROZEN[:-100])
        assert (await train_adapter(worker, "box:3")).download_bytes == 100 + len(MODEL)


async def test_file_with_another_sha256_is_not_kept(worker, tmp_path):
    forged = GrantedFrozen("0" * 64, GRANTED.digest, GRANTED.size)
    async with run_adapter_site(worker, tmp_path):
        assert (await run_lease(worker, "box:1", frozen=forged)).error_type == "corrupt"

    assert list(tmp_path.glob("lomara-agent/cache/*/*")) == []


async def test_download_outlives_its_lease(worker, tmp_path):
    capacity = {"slot_count": 2, "compute_units": 2, "uplink_mbps": 900, "downlink_mbps": 16}
    async with run_adapter_site(worker, tmp_path, capacity=capacity):
        await worker.send_grant("box:1", frozen=GRANTED)
        await scripted_worker.wait_until(lambda: worker.sent_byte_count)
        await worker.send_message(Revoke("box:1"))
        assert (await worker.receive_message(Release)).outcome == "revoked"

        await scripted_worker.wait_until(lambda: list(tmp_path.glob("*/cache/*/frozen*")))
        await train_adapter(worker, "box:2")

    assert count_frozen_downloads(worker) == 1


async def test_file_beyond_the_cache_limit_lasts_for_its_lease(worker, tmp_path):
    async with run_adapter_site(worker, tmp_path, cache_mb=1):
        await train_adapter(worker, "box:1")

        await scripted_worker.wait_until(lambda: not list(tmp_path.glob("*/cache/*/*")))
