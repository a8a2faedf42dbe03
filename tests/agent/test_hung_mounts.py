"""A mount that hangs stops only the leases that need it."""

import os
import shutil
import threading
from types import SimpleNamespace

import numpy as np
import pytest
from support.policies import write_policy
from support.reloading_sites import change_policy, run_reloading_site, write_trainer
from support.scripted_worker import wait_until
from support.sites import compute_source_digest, run_lease

from lomara.agent.site import reloading
from lomara.protocol.box import Release, Revoke
from lomara.protocol.tensors import serialize_tensors

NEEDS_SANDBOX = pytest.mark.skipif(not shutil.which("bwrap"), reason="needs bubblewrap")
BUNDLE_SOURCE = """
import time
from lomara.trainer import TrainResult

def train(model, context):
    (context.state_directory / "started").touch()
    while not (context.state_directory / "proceed").exists():
        time.sleep(0.01)
    return TrainResult(model, 1)
"""
DIGEST = compute_source_digest(BUNDLE_SOURCE)
BUNDLE = f"bundle:{DIGEST}"


@pytest.fixture
def mount(worker, tmp_path, monkeypatch):
    """Once is_hung is set, a status call on a path below `path`, by default `share`, blocks."""
    worker.model = bytes(serialize_tensors({"weight": np.zeros(1, np.float32)}))
    monkeypatch.setattr(reloading, "_POLL_SECONDS", 0.01)
    mount = SimpleNamespace(is_hung=False, blocked_threads=set(), loop_call_count=0)
    mount.path = tmp_path / "share"
    is_released, loop_thread = threading.Event(), threading.current_thread()

    def wrap_call(function):
        def call_function(path, **options):
            if mount.is_hung and str(path).startswith(str(mount.path)):
                if threading.current_thread() is loop_thread:
                    mount.loop_call_count += 1
                else:
                    mount.blocked_threads.add(threading.current_thread().name)
                    is_released.wait()
            return function(path, **options)

        return call_function

    for name in ("stat", "lstat"):
        monkeypatch.setattr(os, name, wrap_call(getattr(os, name)))
    mount.release = is_released.set
    yield mount
    mount.is_hung = False
    is_released.set()


@pytest.fixture
def task_directory(tmp_path):
    for name in ("share", "data", f"lomara-agent/bundles/{DIGEST}"):
        (tmp_path / name).mkdir(parents=True)
    (tmp_path / "lomara-agent/bundles" / DIGEST / "trainer.py").write_text(BUNDLE_SOURCE)
    return tmp_path / "lomara-agent/tasks/task/bundle"


def create_keys(*other_paths):
    others = {f"other{index}": {"path": path} for index, path in enumerate(other_paths)}
    return {"trainers": {}, "bundles": {}, "datasets": {"data": {"path": "data"}, **others}}


@pytest.mark.slow
@NEEDS_SANDBOX
async def test_bundle_trains_once_the_hung_dataset_is_removed(
    worker, tmp_path, mount, task_directory
):
    (tmp_path / "data/share").mkdir()  # Only a dataset inside the lease's own blocks its plan.
    mount.path = tmp_path / "data/share"
    path = write_policy(tmp_path, **create_keys("data/share"))
    async with run_reloading_site(worker, path) as site:
        mount.is_hung = True
        await worker.send_grant("box:1", trainer=BUNDLE)
        await wait_until(lambda: any("Executor" in name for name in mount.blocked_threads))
        await change_policy(site, tmp_path, **create_keys())
        await worker.welcome_box()
        assert mount.loop_call_count == 0
        (task_directory / "proceed").touch()
        assert (await run_lease(worker, "box:2", trainer=BUNDLE)).outcome == "uploaded"
        mount.release()


@pytest.mark.slow
@NEEDS_SANDBOX
@pytest.mark.parametrize(
    ("added_path", "expected_outcome"),
    [("data/inner", "revoked"), ("link", "revoked"), ("share", "revoked"), ("other", "uploaded")],
)
async def test_added_dataset_stops_the_sandboxes_that_may_show_it(
    worker, tmp_path, mount, task_directory, monkeypatch, added_path, expected_outcome
):
    monkeypatch.setattr(reloading, "_RESOLVE_TIMEOUT_SECONDS", 0.1 if added_path == "share" else 60)
    (tmp_path / "link").symlink_to("data/inner")
    outcomes = []
    async with run_reloading_site(worker, write_policy(tmp_path, **create_keys())) as site:
        site.record_lease_end = lambda grant, outcome, error_type: outcomes.append(outcome)
        await worker.send_grant("box:1", trainer=BUNDLE)
        await wait_until((task_directory / "started").exists)
        mount.is_hung = True
        await change_policy(site, tmp_path, **create_keys(added_path))
        (task_directory / "proceed").touch()
        await wait_until(lambda: outcomes)

    assert (outcomes, mount.loop_call_count) == ([expected_outcome], 0)


async def test_hung_trainer_directory_stops_no_other_trainer(worker, tmp_path, mount):
    names = ("share", "code")
    for name in names:
        write_trainer(tmp_path / name)
    (tmp_path / "proceed").touch()
    trainers = {name: {"entry": "trainer", "directory": name} for name in names}
    async with run_reloading_site(worker, write_policy(tmp_path, trainers=trainers)):
        assert (await run_lease(worker, "box:1", trainer="share")).outcome == "uploaded"
        mount.is_hung = True
        await worker.send_grant("box:2", trainer="share")
        release = await run_lease(worker, "box:3", trainer="code")
        assert (release.lease, release.outcome, mount.loop_call_count) == ("box:3", "uploaded", 0)
        await worker.send_message(Revoke("box:2"))
        assert (await worker.receive_message(Release)).outcome == "revoked"
        mount.release()
        assert (await run_lease(worker, "box:4", trainer="share")).outcome == "uploaded"
