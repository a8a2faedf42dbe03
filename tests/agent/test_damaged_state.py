"""Files that a site moves, deletes or damages while its agent runs."""

import json
import os
import shutil
from unittest import mock

import numpy as np
import pytest
from support.scripted_trainers import TRAINER, install_trainer
from support.scripted_worker import wait_until
from support.sites import get_delta, open_checked_site, run_lease, run_site

from lomara.agent.site.bundles import BundleCache
from lomara.agent.site.egress import EgressLog
from lomara.agent.site.storage import LeaseFiles
from lomara.agent.training.messages import RESIDUAL_FILE_NAME
from lomara.protocol.bundles import compute_bundle_digest, pack_bundle
from lomara.protocol.errors import LomaraError
from lomara.protocol.tensors import serialize_tensors


@pytest.fixture
def state_directory(worker, tmp_path):
    worker.model = bytes(serialize_tensors({"weight": np.zeros(2, np.float32)}))
    return tmp_path / "lomara-agent"


@pytest.mark.parametrize("has_successor", [False, True])
def test_egress_log_continues_at_its_path_after_a_move(tmp_path, has_successor):
    log = EgressLog(path := tmp_path / "egress.jsonl")
    log.record("first")
    archive = path.rename(tmp_path / "archive")
    if has_successor:
        path.touch()
    log.record("second")
    log.close()

    assert [json.loads(x.read_text())["message"] for x in (archive, path)] == ["first", "second"]


@pytest.mark.slow
async def test_residual_that_is_not_finite_is_ignored(worker, tmp_path, state_directory):
    async with run_site(worker, install_trainer(tmp_path)):
        await run_lease(worker, "box:1", encoding="bfloat16")
        await wait_until(lambda: any((state_directory / "residuals").iterdir()))
        (path,) = (state_directory / "residuals").iterdir()
        path.write_bytes(path.read_bytes()[:-4] + b"\xff" * 4)
        assert (await run_lease(worker, "box:2", encoding="bfloat16")).outcome == "uploaded"

    assert get_delta(worker, "box:2")["weight"].tolist() == [1, 1]


def test_receipt_after_the_residuals_were_deleted(tmp_path):
    (directory := tmp_path / "lease").mkdir()
    (directory / RESIDUAL_FILE_NAME).write_text("residual")

    LeaseFiles("box:1", directory, tmp_path / "residuals/job").close(is_acknowledged=True)

    assert (tmp_path / "residuals/job").read_text() == "residual"
    assert not directory.exists()


@pytest.mark.slow
async def test_incomplete_bundle_is_repaired_before_a_lease(worker, tmp_path, state_directory):
    files = {
        "trainer.py": b"from code_package.main import train",
        "code_package/main.py": TRAINER.encode(),
    }
    digest, download_paths = compute_bundle_digest(archive := pack_bundle(files)), []

    async def download_archive(path):
        download_paths.append(path)
        return archive

    path = install_trainer(tmp_path, bundles={"sandbox": False})
    async with open_checked_site(path) as site, worker.create_connector() as connector:
        box = site.create_box("box", "site", connector)
        site._programs.bundle_cache.download = download_archive

        async def run_bundle(number, **fields):
            release = await run_lease(worker, f"box:{number}", trainer=f"bundle:{digest}", **fields)
            return release.outcome, len(download_paths)

        async with worker.run_box(box):
            assert await run_bundle(1) == ("uploaded", 1)
            shutil.rmtree(state_directory / "bundles" / digest / "code_package")
            assert await run_bundle(2) == ("uploaded", 2)
            assert await run_bundle(3) == ("uploaded", 2)
            assert await run_bundle(4, model_digest="0" * 32) == ("failed", 2)
            assert await run_bundle(5) == ("uploaded", 2)


async def test_changed_bundle_is_repaired_before_a_new_process_runs_it(
    worker, tmp_path, state_directory
):
    source = "from lomara.trainer import TrainResult\n"
    source += "def train(model, context): return TrainResult({'weight': model['weight'] + 1}, 5)"
    digest = compute_bundle_digest(archive := pack_bundle({"trainer.py": source.encode()}))
    path = install_trainer(tmp_path, bundles={"sandbox": False})
    for lease in ("box:1", "box:2"):
        async with open_checked_site(path) as site, worker.create_connector() as connector:
            box = site.create_box("box", "site", connector)
            site._programs.bundle_cache.download = mock.AsyncMock(return_value=archive)
            async with worker.run_box(box):
                await run_lease(worker, lease, trainer=f"bundle:{digest}")
        cached_path = state_directory / "bundles" / digest / "trainer.py"
        cached_path.unlink()
        cached_path.write_text(source.replace("+ 1", "+ 9"))

    assert get_delta(worker, "box:2")["weight"].tolist() == [1, 1]


REWRITING_TRAINER = b"""
from pathlib import Path
from lomara.trainer import TrainResult

def train(model, context):
    path = Path(__file__).with_name("count.txt")
    path.write_text(str(count := int(path.read_text()) + 1))
    return TrainResult({"weight": model["weight"] + count}, 5)
"""


@pytest.mark.slow
async def test_unsandboxed_trainer_keeps_its_changes_to_a_data_file(
    worker, tmp_path, state_directory
):
    """Also across the repair of a missing file, and a restart of the agent."""
    archive = pack_bundle({"trainer.py": REWRITING_TRAINER, "count.txt": b"0", "other.txt": b""})
    digest = compute_bundle_digest(archive)
    path = install_trainer(tmp_path, bundles={"sandbox": False})
    for leases in (("box:1", "box:2"), ("box:3",)):
        async with open_checked_site(path) as site, worker.create_connector() as connector:
            box = site.create_box("box", "site", connector)
            site._programs.bundle_cache.download = mock.AsyncMock(return_value=archive)
            async with worker.run_box(box):
                for lease in leases:
                    await run_lease(worker, lease, trainer=f"bundle:{digest}")
                    (state_directory / "bundles" / digest / "other.txt").unlink()

    assert [get_delta(worker, f"box:{x}")["weight"][0] for x in (1, 2, 3)] == [1, 2, 3]


@pytest.mark.parametrize(("name", "is_writable"), [("rate.txt", False), ("bundle.toml", True)])
async def test_changed_file_that_is_no_trainers_output_is_restored(tmp_path, name, is_writable):
    digest = compute_bundle_digest(archive := pack_bundle({"trainer.py": b"", name: b""}))
    cache = BundleCache(tmp_path)
    cache.download = mock.AsyncMock(return_value=archive)
    directory, _ = await cache.fetch_bundle(digest, is_writable)
    (directory / name).write_bytes(b"9")

    await cache.fetch_bundle(digest, is_writable)

    assert (directory / name).read_bytes() == b""


ARCHIVE = pack_bundle({"trainer.py": b"", "package/rate.py": b"RATE = 1"})
DIGEST = compute_bundle_digest(ARCHIVE)


def create_cache(root):
    cache = BundleCache(root)
    cache.download = mock.AsyncMock(return_value=ARCHIVE)
    return cache


@pytest.mark.parametrize("is_restarted", [False, True])
async def test_changed_bundle_is_not_used_until_it_is_repaired(tmp_path, is_restarted):
    directory, _ = await (cache := create_cache(tmp_path)).fetch_bundle(DIGEST)
    (directory / "package/rate.py").write_bytes(b"RATE = 9")
    os.utime(directory, (0, 0))  # The repair must not delete it as unused.
    cache = create_cache(tmp_path) if is_restarted else cache
    cache.download.side_effect = [LomaraError("unavailable", "no leader"), ARCHIVE]

    with pytest.raises(LomaraError, match="no leader"):
        await cache.fetch_bundle(DIGEST)
    await cache.fetch_bundle(DIGEST)

    assert (directory / "package/rate.py").read_bytes() == b"RATE = 1"


@pytest.mark.parametrize("has_output", [False, True])
async def test_intact_bundle_is_not_downloaded_for_each_lease(tmp_path, has_output):
    """After a restart, only a download tells the bundle's files from a trainer's output."""
    for expected_count in (1, int(has_output)):
        cache = create_cache(tmp_path)
        for index in range(3):
            directory, _ = await cache.fetch_bundle(DIGEST)
            if has_output:
                (directory / f"output-{index}.csv").touch()
        assert cache.download.call_count == expected_count
