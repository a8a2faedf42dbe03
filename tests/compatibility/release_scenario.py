"""Two real boxes and four tasks, stopped halfway, whose files a release leaves for later versions.

Run with the release's interpreter, this writes an archive for test_upgrade.py:

    PYTHONPATH=tests RELEASE/bin/python tests/compatibility/release_scenario.py ARCHIVE.tar.xz

The archive has no credentials, since they expire. Never regenerate one: add another.
"""

import contextlib
import json
import shutil
import sys
import tarfile
import tempfile
from pathlib import Path

import msgspec
import numpy as np
from support.agents import run_agent
from support.policies import write_policy
from support.stateful_trainer import BLOCK_FILE_NAME
from support.waiting import wait_until

from lomara.client import Client, TaskSpec
from lomara.deployment.backup import create_backup
from lomara.deployment.local import LocalCluster
from lomara.protocol.tasks import OptimizerSpec

SITE = "hospital"
BOX_STEPS = {"fast": 1.0, "slow": 2.0}
STOP_VERSION, LAST_VERSION = 2, 4
_FAMILY = {"merge_family": "family", "merge_size": 2, "head_tensors": ("head",)}
TASKS = {
    "momentum": {"optimizer": OptimizerSpec("fedavgm")},
    "quantized": {"encoding": "int8"},
    "left": {**_FAMILY, "optimizer": OptimizerSpec("fedadam")},
    "right": {**_FAMILY, "optimizer": OptimizerSpec("fedadam"), "config": {"factor": 2}},
}
_JOB_COUNT = 3
_FIRST_SNAPSHOT_SECONDS = 21


def write_box_policy(directory: Path) -> Path:
    capacity = {"slot_count": 4, "compute_units": 4, "uplink_mbps": 900, "downlink_mbps": 900}
    options = {"step": BOX_STEPS[directory.name]}
    return write_policy(directory, "stateful_trainer", options, capacity=capacity)


def finish_training(client: Client, directory: Path) -> dict[str, dict[str, list[float]]]:
    """Run the enrolled boxes until every task has ended, and return the last models."""
    with contextlib.ExitStack() as stack:
        for box in BOX_STEPS:
            stack.enter_context(run_agent(write_box_policy(directory / box)))
        wait_until(lambda: all(client.get_task(task).status == "finished" for task in TASKS))
    models = {task: client.pull_model(task).to_numpy() for task in TASKS}
    return {task: {key: x.tolist() for key, x in model.items()} for task, model in models.items()}


def submit_task(client: Client, name: str, **fields: object) -> None:
    defaults = {"tenant": "tenant", "dataset": "data", "trainer": "trainer", "min_updates": 2}
    defaults |= {"target_updates": 2, "max_staleness": 0, "max_versions": LAST_VERSION}
    spec = TaskSpec(name=name, train_seconds=1, round_seconds=600, **defaults | fields)
    client.submit_task(spec, {key: np.ones(4, np.float32) for key in ("trunk", "head")})


def _is_halfway(client: Client, task: str) -> bool:
    detail = client.get_task(task)
    progress = detail.latest.number, detail.pending_count, detail.running_count
    return progress == (STOP_VERSION, 1, 1)


def _run_first_half(cluster: LocalCluster, client: Client, directory: Path) -> dict[str, object]:
    """Kill everything while `fast` has a receipt and `slow` an unanswered update of each job."""
    block_path = write_box_policy(directory / "slow").with_name(BLOCK_FILE_NAME)
    block_path.write_text(str(STOP_VERSION))
    token = client.admin.create_site_token(SITE).token
    for name, fields in TASKS.items():
        submit_task(client, name, **fields)
    with contextlib.ExitStack() as stack:
        paths = [write_box_policy(directory / box) for box in BOX_STEPS]
        agents = [stack.enter_context(run_agent(path, token)) for path in paths]
        wait_until(lambda: all(_is_halfway(client, task) for task in TASKS))
        wait_until(lambda: client.get_status().cluster_time > _FIRST_SNAPSHOT_SECONDS)
        submit_task(client, "late", dataset="absent")
        client.admin.set_task_weight("momentum", 3)
        client.admin.set_revocation("user", "leaver")
        create_backup(client, directory / "backup")
        assert all(_is_halfway(client, task) for task in TASKS)
        assert client.get_status().cluster_time < 2 * _FIRST_SNAPSHOT_SECONDS - 3
        expected = {
            "tasks": {task.name: client.get_task(task.name) for task in client.list_tasks()},
            "versions": {task: client.list_versions(task) for task in TASKS},
            "manifests": {task: client.get_manifest(task) for task in TASKS},
            "pending": {task: client.list_pending_leases(task).leases for task in TASKS},
            "audit": client.admin.get_audit_log(),
        }
        cluster.pause_node("node0")
        block_path.unlink()
        wait_until(lambda: len(list(directory.glob("slow/*/leases/*/*lease.json"))) == _JOB_COUNT)
        for agent in agents:
            agent.kill()
    cluster.kill_nodes(["node0"])
    return expected


def create_archive(directory: Path, archive_path: Path) -> None:
    cluster = LocalCluster.create(directory / "cluster", coordinator_count=1)
    output_directory = directory.with_name("output")
    with cluster, cluster.create_client() as client:
        expected = msgspec.to_builtins(_run_first_half(cluster, client, directory))
        omitted = ("*.key", "*.crt", "*.secret", "*.log", "*.tmp", "authority", "policy.toml")
        shutil.copytree(directory, output_directory, ignore=shutil.ignore_patterns(*omitted))
        cluster.start()
        expected["models"] = finish_training(client, directory)
    (output_directory / "expected.json").write_text(json.dumps(expected))
    with tarfile.open(archive_path, "w:xz") as archive:
        archive.add(output_directory, ".")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        create_archive(Path(temporary_directory, "input"), Path(sys.argv[1]))
