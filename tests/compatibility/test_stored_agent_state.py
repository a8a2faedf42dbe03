"""Agents' state directories as each release wrote them. See record_agent_state.py."""

import shutil
import tarfile
import time
from pathlib import Path

import numpy as np
import pytest
from compatibility.record_agent_state import DIGEST, TRAINER
from support.scripted_worker import ScriptedWorker, wait_until
from support.sites import compute_source_digest, get_delta, run_lease, run_site

from lomara.agent.site.policy import load_policy
from lomara.agent.site.service import open_site
from lomara.protocol.box import Receipt, Resolve
from lomara.protocol.identifiers import create_task_id
from lomara.protocol.tasks import Member
from lomara.protocol.tensors import serialize_tensors

BUNDLE = f"bundle:{compute_source_digest(TRAINER)}"
TASK_IDS = {"d384105": "", "92ef98a": "1000-a"}


@pytest.fixture
async def worker():
    async with ScriptedWorker().serve() as value:
        value.model = bytes(serialize_tensors({"weight": np.zeros(1, np.float32)}))
        yield value


def extract_state(commit, directory):
    with tarfile.open(Path(__file__).with_name(f"agent-state-{commit}.tar.xz")) as archive:
        archive.extractall(directory)
    return directory / "policy.toml"


async def acknowledge_stored_update(worker, directory):
    assert await worker.receive_message(Resolve) == Resolve("box:99")
    await worker.send_message(Receipt("box:99"))
    await wait_until(lambda: any(directory.glob("lomara-agent/residuals/*")))


async def count_leases(worker, task, task_id, **fields):
    lease = f"box:{100 + len(worker.uploads)}"
    await run_lease(worker, lease, members=[Member(task)], task_ids=(task_id,), **fields)
    return get_delta(worker, lease)["weight"][0]


@pytest.mark.parametrize("commit", TASK_IDS)
@pytest.mark.parametrize("is_same_task", [True, False])
async def test_stored_files_reach_only_their_task(worker, tmp_path, commit, is_same_task):
    path = extract_state(commit, tmp_path)
    later_id = create_task_id(max(time.time(), path.stat().st_mtime + 3600))
    async with run_site(worker, path):
        await acknowledge_stored_update(worker, tmp_path)
        for task in ("installed", "emptied"):
            task_id = TASK_IDS[commit] if is_same_task else later_id
            counts = [await count_leases(worker, task, task_id) for _ in range(2)]
            assert counts == ([3, 4] if is_same_task else [1, 2])


@pytest.mark.skipif(not shutil.which("bwrap"), reason="needs bubblewrap")
@pytest.mark.parametrize("trainers", [("trainer", BUNDLE), (BUNDLE, "trainer")])
async def test_files_last_through_changes_between_trainer_and_bundle(worker, tmp_path, trainers):
    path, cache_directory = extract_state("92ef98a", tmp_path), tmp_path / "lomara-agent/bundles"
    # The recording has a placeholder for the digest, which the agent now verifies.
    (cache_directory / DIGEST).rename(cache_directory / compute_source_digest(TRAINER))
    async with run_site(worker, path):
        await acknowledge_stored_update(worker, tmp_path)
        for task, first_count in (("installed", 3), ("bundled", 3), ("new", 1)):
            counts = [await count_leases(worker, task, "1000-a", trainer=x) for x in 2 * trainers]
            assert counts == list(range(first_count, first_count + 4))


async def test_renamed_box_does_not_ask_about_its_former_names_update(worker, tmp_path):
    async with (
        open_site(load_policy(extract_state("d384105", tmp_path))) as site,
        worker.create_connector() as connector,
        worker.run_box(site.create_box("renamed", "site", connector)) as hello,
    ):
        assert hello.uploaded == []
        assert not any(tmp_path.glob("lomara-agent/leases/*"))
