"""Which files a sandboxed bundle can read, against a scripted worker."""

import shutil
import subprocess

import numpy as np
import pytest
from support.policies import write_policy
from support.scripted_worker import wait_until
from support.sites import compute_source_digest, run_site

from lomara.agent.site.mounts import MAX_REBUILT_ENTRY_COUNT
from lomara.protocol.box import Release
from lomara.protocol.tasks import Member
from lomara.protocol.tensors import serialize_tensors

pytestmark = pytest.mark.skipif(not shutil.which("bwrap"), reason="needs bubblewrap")

# Once `proceed` exists, it records the content of each file that it can read.
TRAINER = """
import contextlib, os, time
from pathlib import Path
from lomara.trainer import TrainResult

def train(model, context):
    (context.state_directory / "started").touch()
    while not (context.state_directory / "proceed").exists():
        time.sleep(0.01)
    assert not os.access(context.data_path, os.W_OK)
    contents = set()
    for path in Path(context.config.get("root", context.data_path)).rglob("*"):
        with contextlib.suppress(OSError):
            contents.add(path.read_text())
    (context.state_directory / "contents").write_text(" ".join(contents))
    return TrainResult(model, 1)
"""
DIGEST = compute_source_digest(TRAINER)


def write_files(directory, files):
    for name, content in files.items():
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).write_text(content)


@pytest.fixture
def read_files(worker, tmp_path):
    """Return a function that runs a lease, calls `change` during it, and returns what it read."""
    worker.model = bytes(serialize_tensors({"weight": np.zeros(1, np.float32)}))
    write_files(tmp_path / "state", {f"bundles/{DIGEST}/trainer.py": TRAINER})
    directory = tmp_path / "state/tasks/task/bundle"

    async def run_probe(change=lambda: None, **config):
        lease = f"box:{len(worker.uploads) + 1}"
        await worker.send_grant(lease, trainer=f"bundle:{DIGEST}", configs=[config])
        await wait_until((directory / "started").exists)
        change()
        (directory / "proceed").touch()
        assert (await worker.receive_message(Release)).outcome == "uploaded"
        for name in ("started", "proceed"):
            (directory / name).unlink()
        return set((directory / "contents").read_text().split())

    return run_probe


def write_bundle_policy(root, paths, hidden_paths=()):
    datasets = {name: {"path": str(path)} for name, path in paths.items()}
    keys = {"trainers": {}, "bundles": {"hidden_paths": hidden_paths}, "datasets": datasets}
    return write_policy(root / "config", state_directory=str(root / "state"), **keys)


@pytest.mark.slow
@pytest.mark.parametrize("file_count", [1, MAX_REBUILT_ENTRY_COUNT + 1])
async def test_replaced_or_created_path_stays_hidden(worker, tmp_path, read_files, file_count):
    if file_count > 1 and b"--ro-overlay" not in subprocess.check_output(["bwrap", "--help"]):
        pytest.skip("needs bubblewrap 0.11")
    data = tmp_path / "data"
    write_files(data, {f"{index}.txt": "sample" for index in range(file_count)})
    write_files(data, {"a/b/sample": "nested", "notes": "secret", "a/b/ids/1": "secret"})
    write_files(tmp_path, {"target": "secret"})
    (data / "link").symlink_to("../target")
    hidden_paths = [str(data / name) for name in ("a/b/ids", "missing", "link")]
    path = write_bundle_policy(tmp_path, {"data": data, "notes": data / "notes"}, hidden_paths)

    def replace_files():
        for name in ("notes", "missing", "link"):
            write_files(tmp_path, {"export": f"secret-{name}"})
            (tmp_path / "export").replace(data / name)
        (data / "a").rename(tmp_path / "old")
        write_files(data, {"a/b/ids/1": "secret-ids", "a/b/sample": "nested"})

    async with run_site(worker, path):
        assert await read_files(replace_files) == {"sample", "nested"}
        write_files(tmp_path, {"export": "replaced", "data/added": "sample"})
        (tmp_path / "export").replace(data / "0.txt")
        assert await read_files() == {"sample", "nested", "replaced"}


@pytest.mark.slow
@pytest.mark.parametrize("policy_directory", ["config", "etc/link"])
async def test_parent_steps_resolve_as_on_the_host(worker, tmp_path, read_files, policy_directory):
    write_files(tmp_path / "data", {"sample": "sample", "ids/1": "secret", "other/1": "secret"})
    write_bundle_policy(tmp_path, {"data": "../data", "other": "../data/other"}, ["../data/ids"])
    (tmp_path / "etc").mkdir()
    (tmp_path / "etc/link").symlink_to("../config")

    async with run_site(worker, tmp_path / policy_directory / "policy.toml"):
        assert await read_files() == {"sample"}


@pytest.mark.parametrize(
    ("python_path", "expected_contents"),
    [(":/missing", set()), (".", set()), ("{home}", {"module", "package"})],
)
async def test_import_path_shows_only_code(
    worker, tmp_path, monkeypatch, read_files, python_path, expected_contents
):
    home = tmp_path / "home"
    write_files(home, {"notes": "secret", "exports/1": "secret"})
    write_files(home, {"module.py": "module", "package/__init__.py": "package"})
    monkeypatch.chdir(home)
    monkeypatch.setenv("PYTHONPATH", python_path.format(home=home))

    async with run_site(worker, write_bundle_policy(tmp_path, {"data": "samples.txt"})):
        assert await read_files(root=str(home)) == expected_contents


LOG_READING_TRAINER = """
import os
from lomara.trainer import TrainResult

def train(model, context):
    with open(os.open("/proc/self/fd/1", os.O_RDONLY | os.O_NONBLOCK), "rb") as output:
        (context.state_directory / "contents").write_bytes(output.read() or b"")
    print("x" * 200_000, context.config["marker"])
    return TrainResult(model, 1)
"""


@pytest.mark.slow
async def test_trainer_cannot_read_another_tenants_output(worker, tmp_path):
    worker.model = bytes(serialize_tensors({"weight": np.zeros(1, np.float32)}))
    digest = compute_source_digest(LOG_READING_TRAINER)
    write_files(tmp_path, {f"state/bundles/{digest}/trainer.py": LOG_READING_TRAINER, "data/a": ""})
    async with run_site(worker, write_bundle_policy(tmp_path, {"data": tmp_path / "data"})):
        for index, name in enumerate(["first", "second"], start=1):
            fields = {"tenants": [name], "members": [Member(name)], "configs": [{"marker": name}]}
            await worker.send_grant(f"box:{index}", trainer=f"bundle:{digest}", **fields)
            assert (await worker.receive_message(Release)).outcome == "uploaded"

    assert (tmp_path / "state/tasks/second/bundle/contents").stat().st_size == 0
    log_path = tmp_path / f"state/trainer-logs/bundle-{digest[:12]}-data.log"
    assert log_path.read_text().split()[1::2] == ["first", "second"]


def write_large_dataset(directory):
    if b"--ro-overlay" not in subprocess.check_output(["bwrap", "--help"]):
        pytest.skip("needs bubblewrap 0.11")
    write_files(directory, dict.fromkeys(map(str, range(MAX_REBUILT_ENTRY_COUNT + 1)), "sample"))


@pytest.mark.slow
async def test_directory_created_in_a_large_dataset_stays_hidden(worker, tmp_path, read_files):
    write_large_dataset(data := tmp_path / "data")
    path = write_bundle_policy(tmp_path, {"data": data}, [f"{data}/ids", f"{data}/new/ids"])
    files = {"ids/1": "secret", "new/ids/1": "nested-secret"}

    async with run_site(worker, path):
        assert await read_files(lambda: write_files(data, files)) == {"sample"}


@pytest.mark.slow
async def test_dataset_with_a_hidden_file_may_have_long_names(worker, tmp_path, read_files):
    files = {f"{index:0200}é": "sample" for index in range(400)}
    write_files(data := tmp_path / "data", files | {"ids": "secret"})

    async with run_site(worker, write_bundle_policy(tmp_path, {"data": data}, [f"{data}/ids"])):
        assert await read_files() == {"sample"}


async def test_large_dataset_may_contain_the_agent_state(worker, tmp_path, read_files):
    write_large_dataset(tmp_path)
    write_files(tmp_path, {"state/notes": "secret"})

    async with run_site(worker, write_bundle_policy(tmp_path, {"data": tmp_path})):
        assert await read_files() & {"sample", "secret"} == {"sample"}


async def test_installed_namespace_package_is_visible(worker, tmp_path, monkeypatch, read_files):
    home = tmp_path / "home"
    files = {"vendor/library/__init__.py": "package", "gpu/blas/lib/libblas.so.12": "library"}
    write_files(home, {**files, "vendor/notes": "secret"})
    record = [f"{name},," for name in (*files, "../outside.py")]
    write_files(home, {"library-1.dist-info/RECORD": "\n".join(record)})
    monkeypatch.setenv("PYTHONPATH", str(home))

    async with run_site(worker, write_bundle_policy(tmp_path, {"data": "samples.txt"})):
        assert await read_files(root=str(home)) == {"package", "library", *record}


LIBRARY_FINDING_TRAINER = """
import ctypes.util, os
from lomara.trainer import TrainResult

def train(model, context):
    os.environ["PATH"] = "/missing"  # A box has no compiler to fall back on.
    assert ctypes.util.find_library("m")
    return TrainResult(model, 1)
"""


@pytest.mark.usefixtures("read_files")
async def test_system_library_is_found_by_name(worker, tmp_path):
    digest = compute_source_digest(LIBRARY_FINDING_TRAINER)
    write_files(tmp_path, {f"state/bundles/{digest}/trainer.py": LIBRARY_FINDING_TRAINER})

    async with run_site(worker, write_bundle_policy(tmp_path, {"data": "."})):
        await worker.send_grant("box:1", trainer=f"bundle:{digest}")
        assert (await worker.receive_message(Release)).outcome == "uploaded"
