"""The agent tells the scheduler when an import has taken a lease's time."""

from unittest import mock

import numpy as np
import pytest
from support.policies import write_policy
from support.scripted_worker import wait_until
from support.sites import compute_source_digest, run_lease, run_site

from lomara.agent.lease import Lease
from lomara.agent.site.policy import TrainerPolicy
from lomara.agent.site.pool import TrainerPool
from lomara.agent.site.processes import TrainerProcess
from lomara.agent.site.programs import Program
from lomara.agent.site.timing import LeaseTimer
from lomara.protocol.box import Release
from lomara.protocol.tasks import PrivacySpec
from lomara.protocol.tensors import serialize_tensors
from lomara.runtime.files import write_directory_atomically

TRAINER = """
import os, pathlib, time
from lomara.trainer import TrainResult

def hang_on_request(phase):
    while pathlib.Path(os.environ["MARKER_DIRECTORY"], phase).exists():
        pathlib.Path(os.environ["MARKER_DIRECTORY"], "hung-" + phase).touch()
        time.sleep(0.01)

def train(model, context):
    hang_on_request("train")
    return TrainResult(model, 1)

hang_on_request("import")
"""
DIGEST = compute_source_digest(TRAINER)


@pytest.fixture
def policy_path(worker, tmp_path, monkeypatch):
    monkeypatch.setenv("MARKER_DIRECTORY", str(tmp_path))
    worker.model = bytes(serialize_tensors({"weight": np.zeros(1, np.float32)}))
    files = {"trainer.py": TRAINER.encode()}
    (tmp_path / "lomara-agent/bundles").mkdir(parents=True)
    for name in ("code", f"lomara-agent/bundles/{DIGEST}"):
        write_directory_atomically(tmp_path / name, files)
    return write_policy(
        tmp_path,
        trainers={"trainer": {"entry": "trainer", "directory": "code"}},
        datasets={"data": {}, "other": {}},
        bundles={"sandbox": False},
    )


@pytest.mark.slow
@pytest.mark.parametrize(
    ("phase", "fields", "expected_error"),
    [
        ("import", {"dataset": "other", "train_seconds": 600.0}, "slow_import"),
        ("train", {"dataset": "other", "train_seconds": 600.0}, "slow_import"),
        ("train", {"dataset": "other"}, None),  # The import left enough time.
        ("train", {"train_seconds": 600.0}, None),  # The process was reused.
        ("import", {"trainer": f"bundle:{DIGEST}", "train_seconds": 600.0}, None),  # Never loaded.
    ],
)
async def test_expired_lease_reports_a_slow_import(
    worker, tmp_path, policy_path, monkeypatch, phase, fields, expected_error
):
    schedule_expiry = mock.create_autospec(Lease._schedule_expiry)
    monkeypatch.setattr(Lease, "_schedule_expiry", schedule_expiry)
    method = TrainerProcess.wait_until_loaded
    wait_until_loaded = mock.Mock(side_effect=method)
    async with run_site(worker, policy_path):
        assert (await run_lease(worker, "box:1")).outcome == "uploaded"
        monkeypatch.setattr(TrainerProcess, "wait_until_loaded", lambda x: wait_until_loaded(x))
        (tmp_path / "import").touch()
        (tmp_path / "train").touch()
        await worker.send_grant("box:2", timeout_seconds=600.0, **fields)
        await wait_until(lambda: wait_until_loaded.called)
        if phase == "train":
            (tmp_path / "import").unlink()
        await wait_until((tmp_path / f"hung-{phase}").exists)
        schedule_expiry.call_args.args[0].stop("expired")
        release = await worker.receive_message(Release)

    assert (release.outcome, release.error_type) == ("expired", expected_error)


@pytest.mark.parametrize(("wait_seconds", "expected_error"), [(20, "slow_import"), (500, None)])
async def test_import_that_hangs_after_a_successful_one_is_not_slow(
    worker, tmp_path, policy_path, monkeypatch, wait_seconds, expected_error
):
    schedule_expiry = mock.create_autospec(Lease._schedule_expiry)
    monkeypatch.setattr(Lease, "_schedule_expiry", schedule_expiry)
    async with run_site(worker, policy_path):
        assert (await run_lease(worker, "box:1")).outcome == "uploaded"
        monkeypatch.setattr(LeaseTimer, "get_time", get_time := mock.Mock(return_value=0.0))
        (tmp_path / "import").touch()
        await worker.send_grant("box:2", dataset="other", timeout_seconds=600, train_seconds=600)
        await wait_until(lambda: get_time.called)
        get_time.return_value = wait_seconds
        schedule_expiry.call_args.args[0].stop("expired")
        release = await worker.receive_message(Release)

    assert (release.outcome, release.error_type) == ("expired", expected_error)


async def test_alternating_tasks_of_one_dataset_get_a_loaded_process(tmp_path):
    (tmp_path / "trainer.py").write_text("def train(model, context): ...\n")
    policy = TrainerPolicy(entry="trainer", directory=str(tmp_path))
    program = Program("trainer", policy, dataset_settings="data")
    pool, trained_indexes = TrainerPool(tmp_path / "logs"), set()  # Its limit is one process.
    try:
        for task_index in (0, 1) * 3:
            process = await pool.acquire_process(program, 1.0, frozenset({"tenant"}))
            if process.is_loaded:  # Otherwise the lease expires during the import.
                process.request_count += 1
                trained_indexes.add(task_index)
            pool.release_process(process)
            await process.wait_until_loaded()
    finally:
        await pool.close()

    assert trained_indexes == {0, 1}


@pytest.mark.parametrize("is_private", [False, True])
async def test_private_bundle_reports_no_slow_import(
    worker, tmp_path, policy_path, monkeypatch, is_private
):
    schedule_expiry = mock.create_autospec(Lease._schedule_expiry)
    monkeypatch.setattr(Lease, "_schedule_expiry", schedule_expiry)
    privacy = PrivacySpec(clip_norm=1.0, max_epsilon=1.0) if is_private else None
    fields = {"trainer": f"bundle:{DIGEST}", "timeout_seconds": 600, "train_seconds": 600}
    async with run_site(worker, policy_path):
        assert (await run_lease(worker, "box:1", **fields)).outcome == "uploaded"
        monkeypatch.setattr(LeaseTimer, "get_time", get_time := mock.Mock(return_value=0.0))
        (tmp_path / "import").touch()
        await worker.send_grant("box:2", dataset="other", privacy=privacy, **fields)
        await wait_until(lambda: get_time.called)
        schedule_expiry.call_args.args[0].stop("expired")
        release = await worker.receive_message(Release)

    expected_error = None if is_private else "slow_import"
    assert (release.outcome, release.error_type) == ("expired", expected_error)
