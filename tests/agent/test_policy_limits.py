"""A running box keeps to its present policy, and to its tasks' fixed slices."""

import asyncio
import hashlib
import time
from unittest import mock

import numpy as np
import pytest
from support.policies import write_policy
from support.reloading_sites import change_policy, run_reloading_site, write_trainer
from support.scripted_worker import wait_until
from support.sites import open_checked_site

from lomara.agent.lease import Lease
from lomara.agent.pacing import Link
from lomara.agent.site import availability, reloading
from lomara.agent.site.cache import FileCache
from lomara.agent.site.frozen import FrozenFiles
from lomara.agent.site.policy import load_policy
from lomara.protocol.box import GrantedFrozen
from lomara.protocol.clock import ClusterClock
from lomara.protocol.errors import LomaraError
from lomara.protocol.tensors import compute_digest, serialize_tensors
from lomara.protocol.work import WorkBounds
from lomara.runtime.files import write_directory_atomically

TRAINERS = {"trainer": {"entry": "trainer", "directory": "code"}}
CAPACITY = {"slot_count": 2, "compute_units": 2, "uplink_mbps": 900, "downlink_mbps": 900}


@pytest.fixture(autouse=True)
def prepare_worker(worker, monkeypatch):
    worker.model = bytes(serialize_tensors({"weight": np.zeros(1, np.float32)}))
    monkeypatch.delenv("CUDA_VISIBLE_DEVICES", raising=False)
    monkeypatch.setattr(reloading, "_POLL_SECONDS", 0.02)
    monkeypatch.setattr(availability, "_CHECK_INTERVAL_SECONDS", 0.02)


async def finish_leases(site, directory):
    (directory / "proceed").touch()
    await wait_until(lambda: not site._slices)


@pytest.mark.parametrize(
    ("old_keys", "new_keys", "fields", "is_stopped"),
    [
        ({"gpus": [0, 1]}, {"gpus": [1]}, {"gpus": 1}, True),
        ({"gpus": [0, 1]}, {"gpus": [0]}, {"gpus": 1}, False),
        ({}, {"gpus": [1]}, {}, True),
        ({"gpus": [0]}, {}, {}, False),
    ],
)
async def test_lease_stops_only_if_it_sees_a_gpu_that_is_no_longer_offered(
    worker, tmp_path, old_keys, new_keys, fields, is_stopped
):
    write_trainer(tmp_path / "code")
    path = write_policy(tmp_path, trainers=TRAINERS, capacity=CAPACITY | old_keys)
    async with run_reloading_site(worker, path) as site:
        await worker.send_grant("box:1", **fields)
        await wait_until((tmp_path / "started").exists)
        await change_policy(site, tmp_path, trainers=TRAINERS, capacity=CAPACITY | new_keys)
        await worker.welcome_box()
        await finish_leases(site, tmp_path)

    assert list(worker.uploads) == ([] if is_stopped else ["box:1"])


@pytest.mark.parametrize("key", ["gpus", "memory_mb"])
async def test_removed_resource_spares_a_newer_lease_without_it(worker, tmp_path, key):
    write_trainer(tmp_path / "code")
    path = write_policy(tmp_path, trainers=TRAINERS, capacity=CAPACITY | {key: 1})
    async with run_reloading_site(worker, path) as site:
        await worker.send_grant("box:1", **{key: 1})
        await wait_until((tmp_path / "started").exists)
        (tmp_path / "started").unlink()
        await worker.send_grant("box:2")
        await wait_until((tmp_path / "started").exists)
        await change_policy(site, tmp_path, trainers=TRAINERS, capacity=CAPACITY | {key: 0})
        await worker.welcome_box()
        await finish_leases(site, tmp_path)

    assert list(worker.uploads) == ["box:2"]


async def test_elastic_lease_sends_no_work_after_timings_are_removed(worker, tmp_path):
    write_trainer(tmp_path / "code")
    async with run_reloading_site(worker, write_policy(tmp_path, trainers=TRAINERS)) as site:
        await worker.send_grant("box:1", work_bounds=WorkBounds(0.25, 1.0))
        await wait_until((tmp_path / "started").exists)
        await change_policy(site, tmp_path, trainers=TRAINERS, scalars=["loss", "accuracy"])
        await finish_leases(site, tmp_path)

    assert not worker.uploads


async def test_import_check_sees_only_the_offered_gpus(tmp_path, monkeypatch):
    monkeypatch.setenv("CUDA_VISIBLE_DEVICES", "0,1")
    source = "import os\nopen('../seen', 'w').write(os.environ['CUDA_VISIBLE_DEVICES'])\n"
    source += "def train(model, context): pass\n"
    write_directory_atomically(tmp_path / "code", {"trainer.py": source.encode()})
    path = write_policy(tmp_path, trainers=TRAINERS, capacity=CAPACITY | {"gpus": [1]})

    async with open_checked_site(path):
        assert (tmp_path / "seen").read_text() == "1"


def test_index_outside_the_agents_own_gpus_is_refused(tmp_path, monkeypatch):
    monkeypatch.setenv("CUDA_VISIBLE_DEVICES", "4,5")

    with pytest.raises(LomaraError, match="CUDA_VISIBLE_DEVICES is '4,5'"):
        load_policy(write_policy(tmp_path, capacity=CAPACITY | {"gpus": [0, 1]}))


@pytest.mark.parametrize(("is_fixed", "expected_mbps"), [(True, 2.0), (False, 40.0)])
async def test_repeated_update_keeps_a_fixed_slice(is_fixed, expected_mbps):
    link = Link(40.0)

    async def get_limit(*arguments, **options):
        return link.pacers[0].limit_mbps

    context = mock.Mock(has_min_sum_size=False, uplink=link, clock=ClusterClock(1.0))
    context.transfers.upload = get_limit
    lease = mock.Mock(_context=context, _is_abandoned=False, _deadline=time.monotonic() + 600)
    lease.grant = mock.Mock(is_uplink_fixed=is_fixed, uplink_mbps=2.0)

    assert await Lease._resend_update(lease, None, mock.Mock(size=1000), "") == expected_mbps


async def test_frozen_tensors_beyond_cache_mb_stay_for_the_next_lease(tmp_path):
    content, cache = b"frozen", FileCache(tmp_path / "cache")
    frozen = GrantedFrozen(hashlib.sha256(content).hexdigest(), compute_digest(content), 6)
    files, path = FrozenFiles(cache), cache.root / "owner" / "frozen.safetensors"
    offsets, may_finish = [], asyncio.Event()

    async def transfer(offset, write):
        offsets.append(offset)
        await may_finish.wait()
        write(content)

    first_lease = asyncio.create_task(files.fetch_file(path, frozen, transfer))
    await wait_until(lambda: offsets)
    first_lease.cancel()
    may_finish.set()
    await wait_until(lambda: not files._fetches)

    cache.pin_directory(path.parent)
    await files.fetch_file(path, frozen, transfer)
    cache.unpin_directory(path.parent)

    assert offsets == [0]
    assert not path.exists()
