"""An agent that restarts during an upload resumes it, if its lease and its policy still hold."""

import asyncio
import os
from unittest import mock

import numpy as np
import pytest
from support.agents import run_agent
from support.policies import write_policy
from support.scripted_trainers import install_trainer
from support.scripted_worker import wait_until
from support.sites import get_delta, open_checked_site, run_lease, run_site

from lomara.agent.training.messages import UPDATE_FILE_NAME
from lomara.protocol.box import Extend, Rejection, Release, Resolve
from lomara.protocol.tasks import PrivacySpec, TaskSpec
from lomara.protocol.tensors import serialize_tensors
from lomara.transport.messages import Query, Upload

pytestmark = pytest.mark.slow

ELEMENT_COUNT = 10_000
PRIVACY = PrivacySpec(clip_norm=0.5, max_epsilon=8.0, delta=1e-5, noise_multiplier=1.0)


@pytest.fixture
def bulk_requests(worker, monkeypatch):
    """The worker's requests. It leaves the first upload unanswered."""
    requests, serve_request = [], worker._serve_bulk
    worker.model = bytes(serialize_tensors({"weight": np.zeros(ELEMENT_COUNT, np.float32)}))

    async def record_request(connection, request):
        requests.append(request)
        if isinstance(request, Upload) and count_uploads(requests) == 1:
            await asyncio.Future()
        await serve_request(connection, request)

    monkeypatch.setattr(worker, "_serve_bulk", record_request)
    return requests


def count_uploads(requests):
    return sum(isinstance(request, Upload) for request in requests)


async def stop_during_upload(worker, policy_path, requests, **fields):
    async with run_site(worker, policy_path):
        await worker.send_grant("box:1", **fields)
        await wait_until(lambda: count_uploads(requests))


def list_leases(tmp_path):
    return list(tmp_path.glob("lomara-agent/leases/*"))


@pytest.mark.parametrize("privacy", [None, PRIVACY], ids=["plain", "private"])
async def test_restarted_agent_sends_the_same_update(worker, tmp_path, bulk_requests, privacy):
    path = install_trainer(tmp_path)
    await stop_during_upload(worker, path, bulk_requests, privacy=privacy, max_extension_seconds=60)
    first_request = bulk_requests[-1]

    async with run_site(worker, path) as hello:
        assert (hello.running, hello.uploaded) == (["box:1"], [])
        assert 0 < (await worker.receive_message(Extend)).seconds <= 60
        assert (await worker.receive_message(Release)).outcome == "uploaded"
        await wait_until(lambda: not list_leases(tmp_path))

    assert bulk_requests[-2:] == [first_request, first_request]
    norm = np.linalg.norm(get_delta(worker, "box:1")["weight"])
    assert norm == pytest.approx(privacy.clip_norm if privacy else ELEMENT_COUNT**0.5, rel=1e-3)


@pytest.mark.parametrize(
    "policy_keys",
    [
        None,
        {"tenants": ["another"]},
        {"scalars": ["accuracy"]},
        {"privacy": {"min_boxes": 5}},
        {"datasets": {"data": {"path": "code"}}},
    ],
    ids=str,
)
async def test_revoked_lease_or_changed_policy_sends_no_byte(
    worker, tmp_path, bulk_requests, policy_keys
):
    path = install_trainer(tmp_path)
    await stop_during_upload(worker, path, bulk_requests)
    install_trainer(tmp_path, **policy_keys or {})

    async with open_checked_site(path) as site, worker.create_connector() as connector:
        runner = asyncio.create_task(site.create_box("box", "site", connector).run())
        await worker.welcome_box(revoked=() if policy_keys else ("box:1",))
        assert (await worker.receive_message(Release)).outcome == "revoked"
        await worker.receive_message(Resolve)
        await worker.send_message(Rejection("box:1", "lease_ended", ""))
        await wait_until(lambda: not list_leases(tmp_path))
        runner.cancel()

    assert count_uploads(bulk_requests) == 1


async def test_damaged_update_is_not_resumed(worker, tmp_path, bulk_requests):
    path = install_trainer(tmp_path)
    await stop_during_upload(worker, path, bulk_requests)
    with (list_leases(tmp_path)[0] / UPDATE_FILE_NAME).open("r+b") as file:
        file.seek(ELEMENT_COUNT)
        file.write(bytes(4096))

    async with run_site(worker, path) as hello:
        await worker.receive_message(Resolve)

    assert (hello.running, hello.uploaded, count_uploads(bulk_requests)) == ([], ["box:1"], 1)


async def test_complete_upload_is_queried_before_it_is_abandoned(worker, tmp_path, bulk_requests):
    path, worker.upload_reply = install_trainer(tmp_path), "pending"
    bulk_requests.append(Upload("", 1, "", 1))  # The fixture then answers every upload.
    async with run_site(worker, path):
        await run_lease(worker, "box:1")

    async with run_site(worker, path) as hello:
        await worker.receive_message(Resolve)

    assert (hello.uploaded, bulk_requests[-1]) == (["box:1"], Query("box:1"))


TRAINER = """
from pathlib import Path
from lomara.trainer import TrainResult

def train(model, context):
    with Path(__file__).with_name("calls").open("a") as file:
        file.write("x")
    return TrainResult({"weight": model["weight"] + 1}, 10)
"""


async def test_killed_agent_trains_once_for_its_update(cluster, tmp_path):
    capacity = {"slot_count": 1, "compute_units": 1, "uplink_mbps": 0.5, "downlink_mbps": 900}
    trainers = {"trainer": {"entry": "main", "directory": "."}}
    path = write_policy(tmp_path / "box", capacity=capacity, trainers=trainers)
    path.with_name("main.py").write_text(TRAINER)
    keys = {"dataset": "data", "trainer": "trainer", "train_seconds": 1, "round_seconds": 300}
    keys |= {"min_updates": 1, "target_updates": 1, "max_versions": 1}
    spec = TaskSpec(name="task", tenant="tenant", **keys)
    with cluster.create_client() as client:
        client.submit_task(spec, {"weight": np.zeros(250_000, np.float32)})
        with run_agent(path, client.admin.create_site_token("site").token) as agent:
            nodes_directory = cluster.directory.path / "nodes"
            await wait_until(lambda: list(nodes_directory.glob("*/spool/*/index")), timeout=120)
            agent.kill()
        with run_agent(path):
            await wait_until(lambda: client.get_task("task").latest.number, timeout=120)

        assert client.pull_model("task").to_numpy()["weight"].min() == 1
    assert path.with_name("calls").read_text() == "x"


@pytest.mark.parametrize("size", [0, 100])
async def test_record_truncated_by_a_power_loss_drops_its_update(
    worker, tmp_path, bulk_requests, size
):
    path = install_trainer(tmp_path)
    await stop_during_upload(worker, path, bulk_requests)
    (record_path,) = list_leases(tmp_path)[0].glob("*.json")
    os.truncate(record_path, size)

    async with run_site(worker, path) as hello:
        assert (hello.running, hello.uploaded, list_leases(tmp_path)) == ([], [], [])
        assert (await run_lease(worker, "box:2")).outcome == "uploaded"


@pytest.mark.parametrize(("encoding", "is_synced"), [("native", False), ("int8", True)])
async def test_later_lease_syncs_only_for_a_residual(
    worker, tmp_path, monkeypatch, encoding, is_synced
):
    worker.model = bytes(serialize_tensors({"weight": np.zeros(ELEMENT_COUNT, np.float32)}))
    fields = {"task_ids": ("1000-a",), "encoding": encoding}
    async with run_site(worker, install_trainer(tmp_path)):
        await run_lease(worker, "box:1", base_versions=[1], **fields)
        monkeypatch.setattr(os, "fsync", sync_file := mock.Mock(wraps=os.fsync))
        release = await run_lease(worker, "box:2", base_versions=[2], **fields)

    assert (release.outcome, sync_file.called) == ("uploaded", is_synced)
