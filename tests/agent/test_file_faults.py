"""Deleted, damaged or hung files on a box, and the residual that a lease leaves for the next."""

import contextlib
import os
import shutil
import threading

import numpy as np
import pytest
from agent.test_failures import TRAINER, install_trainer
from support.scripted_worker import wait_until
from support.sites import get_delta, run_lease, run_site

from lomara.protocol.box import Release, Revoke
from lomara.protocol.tasks import PrivacySpec
from lomara.protocol.tensors import serialize_tensors
from lomara.runtime.files import write_directory_atomically

DIGEST = "a" * 64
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


@contextlib.asynccontextmanager
async def run_site_with_hung_dataset(worker, directory, monkeypatch):
    is_hung, is_released, resolve_path = threading.Event(), threading.Event(), os.path.realpath

    def resolve_hung_path(path, **options):
        if path == str(directory / "archive"):
            is_hung.set()
            assert threading.current_thread() is not loop_thread
            is_released.wait()
        return resolve_path(path, **options)

    loop_thread = threading.current_thread()
    path = install_trainer(directory, bundles={}, datasets={"data": {}, "x": {"path": "archive"}})
    async with run_site(worker, path):
        monkeypatch.setattr(os.path, "realpath", resolve_hung_path)
        try:
            yield is_hung, is_released
        finally:
            is_released.set()


@NEEDS_SANDBOX
@pytest.mark.usefixtures("state_directory")
async def test_hung_dataset_does_not_block_the_agent(worker, tmp_path, monkeypatch):
    async with run_site_with_hung_dataset(worker, tmp_path, monkeypatch) as (is_hung, is_released):
        await worker.send_grant("box:1", trainer=BUNDLE)
        await wait_until(is_hung.is_set)
        release = await run_lease(worker, "box:2")
        assert (release.lease, release.outcome) == ("box:2", "uploaded")
        await worker.send_message(Revoke("box:1"))
        assert (await worker.receive_message(Release)).outcome == "revoked"
        is_released.set()
        assert (await run_lease(worker, "box:3", trainer=BUNDLE)).outcome == "uploaded"


@NEEDS_SANDBOX
@pytest.mark.usefixtures("state_directory")
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="7.122")
async def test_bundle_trains_while_another_dataset_hangs(worker, tmp_path, monkeypatch):
    async with run_site_with_hung_dataset(worker, tmp_path, monkeypatch):
        release = await run_lease(worker, "box:1", trainer=BUNDLE, timeout_seconds=3.0)

    assert release.outcome == "uploaded"
