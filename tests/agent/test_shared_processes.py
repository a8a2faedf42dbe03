"""Which tasks of a sandboxed bundle share a process, and what each of them finds in it."""

import json
import shutil

import pytest
from support.policies import write_policy
from support.scripted_trainers import set_model  # noqa: F401
from support.sites import compute_source_digest, run_lease, run_site

from lomara.protocol.tasks import Member, PrivacySpec
from lomara.runtime.files import write_directory_atomically

pytestmark = [
    pytest.mark.slow,
    pytest.mark.skipif(not shutil.which("bwrap"), reason="needs bubblewrap"),
]

TRAINER = """
import json, multiprocessing, os, random, tempfile
from pathlib import Path
from lomara.trainer import TrainResult

TOKEN = os.urandom(8).hex()
Path("/tmp/imported").touch()
pools = []

def train(model, context):
    task_root = context.state_directory.parents[1]
    exec(context.config.get("statement", ""))
    with (context.state_directory / "reports").open("a") as file:
        report = {
            "process": TOKEN,
            "tasks": sorted(path.parts[-3] for path in task_root.glob("*/*/reports")),
            "has_file": os.path.exists("/tmp/checkpoint"),
            "random": random.random(),
        }
        print(json.dumps(report), file=file)
    return TrainResult(model, 1)
"""
DIGEST = compute_source_digest(TRAINER)
PRIVACY = PrivacySpec(clip_norm=1.0, max_epsilon=1.0)


@pytest.fixture
def policy_path(tmp_path):
    """The dataset contains the agent's state, whose mount points are then read-only."""
    directory = tmp_path / f"lomara-agent/bundles/{DIGEST}"
    write_directory_atomically(directory, {"trainer.py": TRAINER.encode()})
    datasets = {"data": {"path": "."}, "other": {"path": "."}}
    return write_policy(tmp_path, trainers={}, bundles={}, datasets=datasets)


@pytest.fixture
def run_task(worker, tmp_path):
    """Return a function that runs a lease of a task, and returns the trainer's report."""

    async def run_task_lease(task, statement="", **fields):
        fields |= {"members": [Member(task)], "configs": [{"statement": statement}]}
        lease = f"box:{len(worker.uploads) + 1}"
        release = await run_lease(worker, lease, trainer=f"bundle:{DIGEST}", **fields)
        assert (release.outcome, release.error_type) == ("uploaded", None)
        path = tmp_path / f"lomara-agent/tasks/{task}/bundle/reports"
        return json.loads(path.read_text().splitlines()[-1])

    return run_task_lease


async def test_sweep_imports_once_and_each_lease_sees_only_its_task(worker, policy_path, run_task):
    tasks = [f"task-{index}" for index in range(8)] * 2
    async with run_site(worker, policy_path):
        reports = [await run_task(task) for task in tasks]

    assert len({report["process"] for report in reports}) == 1
    assert [report["tasks"] for report in reports] == [[task] for task in tasks]
    assert len({report["random"] for report in reports}) == len(tasks)


async def test_tenants_datasets_and_private_tasks_share_no_process(worker, policy_path, run_task):
    async with run_site(worker, policy_path):
        reports = [
            await run_task("plain"),
            await run_task("private", privacy=PRIVACY),
            await run_task("second-private", privacy=PRIVACY),
            await run_task("other-tenant", tenants=["other"]),
            await run_task("other-dataset", dataset="other"),
        ]

    assert len({report["process"] for report in reports}) == len(reports)
    assert all(len(report["tasks"]) == 1 for report in reports)


async def test_temporary_file_serves_no_other_job(worker, policy_path, run_task):
    async with run_site(worker, policy_path):
        first = await run_task("a", "tempfile.TemporaryFile().close()")
        writer = await run_task("b", "Path('/tmp/checkpoint').touch()")
        other, later = await run_task("a"), await run_task("b")

    assert first["process"] == writer["process"] == later["process"] != other["process"]
    assert (other["has_file"], later["has_file"]) == (False, True)


async def test_workers_of_a_sandboxed_lease_serve_later_tasks(worker, policy_path, run_task):
    write_file = "pools[0].apply(Path.touch, [context.state_directory / 'worker'])"
    async with run_site(worker, policy_path):
        first = await run_task("a", "pools.append(multiprocessing.Pool(1))")
        second = await run_task("b", write_file)

    assert first["process"] == second["process"]
    assert (policy_path.parent / "lomara-agent/tasks/b/bundle/worker").exists()


async def test_renamed_mount_point_is_still_unmounted(worker, policy_path, run_task):
    rename = "(task_root / 'a').rename(task_root / 'moved'); (task_root / 'a').symlink_to('moved')"
    async with run_site(worker, policy_path):
        first, second = await run_task("a", rename), await run_task("b")

    assert (second["process"], second["tasks"]) == (first["process"], ["b"])


async def test_machine_that_cannot_change_mounts_has_a_process_for_each_task(
    worker, policy_path, run_task, monkeypatch
):
    monkeypatch.setattr("lomara.agent.site.state_mounts.create_mounter_command", lambda _: ["true"])
    async with run_site(worker, policy_path):
        first, second = await run_task("a"), await run_task("b")

    assert first["process"] != second["process"]
    assert second["tasks"] == ["b"]
