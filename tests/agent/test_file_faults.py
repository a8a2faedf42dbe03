"""Deleted, damaged or hung files on a box, and the residual that a lease leaves for the next."""

import contextlib
import errno
import json
import logging
import os
import shutil
import threading
from unittest import mock

import numpy as np
import pytest
from support.hung_paths import hang_path
from support.scripted_trainers import TRAINER, install_trainer
from support.scripted_worker import wait_until
from support.sites import compute_source_digest, get_delta, open_checked_site, run_lease, run_site

from lomara.agent.site import availability
from lomara.protocol.box import Release, Revoke
from lomara.protocol.tasks import PrivacySpec
from lomara.protocol.tensors import serialize_tensors
from lomara.runtime.files import write_directory_atomically

DIGEST = compute_source_digest(TRAINER)
BUNDLE = f"bundle:{DIGEST}"
NEEDS_SANDBOX = pytest.mark.skipif(not shutil.which("bwrap"), reason="needs bubblewrap")


@pytest.fixture
def state_directory(worker, tmp_path):
    worker.model = bytes(serialize_tensors({"weight": np.zeros(2, np.float32)}))
    directory = tmp_path / "lomara-agent"
    write_directory_atomically(directory / "bundles" / DIGEST, {"trainer.py": TRAINER.encode()})
    return directory


async def wait_for_residual(state_directory):
    await wait_until(lambda: any((state_directory / "residuals").iterdir()))
    return next((state_directory / "residuals").iterdir())


@pytest.mark.slow
@pytest.mark.parametrize(
    ("name", "trainer"),
    [
        ("trainer-logs", "trainer"),
        ("leases", "trainer"),
        pytest.param("sandboxes", BUNDLE, marks=NEEDS_SANDBOX),
    ],
)
async def test_deleted_directory_is_created_again(worker, tmp_path, state_directory, name, trainer):
    keys = {"bundles": {}} if trainer == BUNDLE else {}
    async with run_site(worker, install_trainer(tmp_path, **keys)):
        # The second lease may reuse the process, and the third needs a new one.
        for index, tenant in enumerate(["tenant", "tenant", "other"], start=1):
            release = await run_lease(worker, f"box:{index}", trainer=trainer, tenants=[tenant])
            assert release.outcome == "uploaded"
            shutil.rmtree(state_directory / name, ignore_errors=True)


async def test_truncated_residual_is_ignored(worker, tmp_path, state_directory):
    async with run_site(worker, install_trainer(tmp_path)):
        await run_lease(worker, "box:1", encoding="bfloat16")
        os.truncate(await wait_for_residual(state_directory), 10)
        assert (await run_lease(worker, "box:2", encoding="bfloat16")).outcome == "uploaded"

    assert get_delta(worker, "box:2")["weight"][0] == 1


async def test_clipped_update_leaves_no_residual(worker, tmp_path, state_directory):
    source = """
        def train(model, context):
            return TrainResult({"weight": model["weight"] + context.config["step"]}, 1)
    """
    fields = {"encoding": "bfloat16", "privacy": PrivacySpec(1.0, 1.0)}
    async with run_site(worker, install_trainer(tmp_path, source)):
        await run_lease(worker, "box:1", configs=[{"step": 1_000_000}], **fields)
        await wait_for_residual(state_directory)
        await run_lease(worker, "box:2", configs=[{"step": 0.25}], **fields)

    assert get_delta(worker, "box:2")["weight"][0] == 0.25


@NEEDS_SANDBOX
@pytest.mark.usefixtures("state_directory")
async def test_hung_dataset_does_not_block_the_agent(worker, tmp_path, monkeypatch):
    datasets = {"data": {}, "x": {"path": "archive"}}
    (tmp_path / "archive").mkdir()
    async with run_site(worker, install_trainer(tmp_path, bundles={}, datasets=datasets)):
        with hang_path(monkeypatch, tmp_path / "archive", ["stat", "lstat"]) as thread_names:
            await worker.send_grant("box:1", trainer=BUNDLE, dataset="x")
            await wait_until(lambda: any("ThreadPoolExecutor" in x for x in thread_names))
            for lease, trainer in (("box:2", "trainer"), ("box:3", BUNDLE)):
                release = await run_lease(worker, lease, trainer=trainer)
                assert (release.lease, release.outcome) == (lease, "uploaded")
            await worker.send_message(Revoke("box:1"))
            assert (await worker.receive_message(Release)).outcome == "revoked"
        release = await run_lease(worker, "box:4", trainer=BUNDLE, dataset="x")
        assert release.outcome == "uploaded"


@NEEDS_SANDBOX
@pytest.mark.usefixtures("state_directory")
@pytest.mark.parametrize(
    ("name", "timeout_seconds"),
    [
        ("archive", 600.0),
        pytest.param(
            "rows/archive",
            3.0,
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="7.122"),
        ),
    ],
)
async def test_bundle_trains_while_another_dataset_hangs(
    worker, tmp_path, monkeypatch, name, timeout_seconds
):
    datasets = {"data": {"path": "rows"}, "x": {"path": name}}
    path = install_trainer(tmp_path, bundles={}, datasets=datasets)
    for directory in ("rows", name):
        (tmp_path / directory).mkdir()
    async with run_site(worker, path):
        with hang_path(monkeypatch, tmp_path / name):
            release = await run_lease(
                worker, "box:1", trainer=BUNDLE, timeout_seconds=timeout_seconds
            )

    assert release.outcome == "uploaded"


@contextlib.contextmanager
def fail_egress_writes(kind):
    """Give the entries of that kind a full disk, which takes half of the line."""
    emit = logging.StreamHandler.emit

    def emit_to_full_disk(handler, record):
        if (record.name, record.msg) != ("egress", kind):
            return emit(handler, record)
        stream = handler.stream

        def write_half(text):
            stream.write(text[: len(text) // 2])
            stream.flush()
            raise OSError(errno.ENOSPC, "No space left on device")

        with mock.patch.object(handler, "stream", mock.Mock(wraps=stream, write=write_half)):
            emit(handler, record)

    with mock.patch.object(logging.StreamHandler, "emit", emit_to_full_disk):
        yield


async def test_update_stays_on_the_box_without_its_egress_entry(worker, tmp_path, state_directory):
    async with run_site(worker, install_trainer(tmp_path)):
        with fail_egress_writes("update"):
            release = await run_lease(worker, "box:1")
        assert (release.outcome, release.error_type) == ("failed", "unavailable")
        await run_lease(worker, "box:2")

    assert list(worker.uploads) == ["box:2"]
    _, _, *lines = (state_directory / "egress.jsonl").read_text().splitlines()
    assert [json.loads(line)["message"] for line in lines] == ["control", "update", "control"]


async def test_box_is_offline_while_it_cannot_log_its_messages(worker, tmp_path, caplog):
    async with run_site(worker, install_trainer(tmp_path)):
        with fail_egress_writes("control"):
            await worker.send_grant("box:1", dataset="unknown")
            await wait_until(lambda: "egress.jsonl, so nothing is sent" in caplog.text)
        await worker.welcome_box()  # It fails if the refusal's Release has arrived.


@pytest.mark.slow
async def test_dataset_is_not_offered_while_its_check_hangs_or_raises(
    tmp_path, monkeypatch, caplog
):
    is_released, find_path_error = threading.Event(), availability._find_path_error
    monkeypatch.setattr(availability, "_CHECK_INTERVAL_SECONDS", 0.01)
    path = install_trainer(tmp_path, datasets={"data": {}, "archive": {"path": "."}})
    async with open_checked_site(path) as site:
        monkeypatch.setattr(availability, "_DISK_TIMEOUT_SECONDS", 0.2, raising=False)
        hung_check = mock.Mock(side_effect=lambda path: is_released.wait() and None)
        try:
            for check in (hung_check, mock.Mock(side_effect=ValueError("embedded null byte"))):
                monkeypatch.setattr(availability, "_find_path_error", check)
                await wait_until(lambda check=check: check.called)
                await wait_until(lambda: site.get_capacity().datasets == ("data",))
                assert is_released.is_set() or hung_check.call_count == 1
                monkeypatch.setattr(availability, "_find_path_error", find_path_error)
                is_released.set()
                await wait_until(lambda: site.get_capacity().datasets == ("data", "archive"))
        finally:
            is_released.set()

    assert "datasets.archive is not offered: its check has taken over" in caplog.text
    assert "embedded null byte" in caplog.text
