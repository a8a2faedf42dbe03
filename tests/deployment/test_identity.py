"""A task's name and a lease's counter identify nothing across a deletion or a restore."""

import asyncio
import contextlib
import secrets
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta

import numpy as np
import pytest
from support.agents import run_agent
from support.policies import write_policy
from support.scripted_box import LENGTH, ScriptedBox, create_update
from support.stateful_trainer import BLOCK_FILE_NAME, VERSIONS_FILE_NAME
from support.waiting import wait_until

from lomara.client import Client, TaskSpec
from lomara.config import COORDINATOR_PORT
from lomara.deployment.backup import create_backup, restore_backup
from lomara.deployment.local import LocalCluster
from lomara.protocol.box import Receipt, Rejection
from lomara.protocol.errors import LomaraError
from lomara.security.credentials import Credentials
from lomara.security.identity import Identity

pytestmark = pytest.mark.slow

MODEL = {"weight": np.ones(LENGTH, np.float32)}


def submit_task(client, name, **fields):
    defaults = {"dataset": "data", "min_updates": 1, "target_updates": 1, "max_versions": 1}
    keys = {"tenant": "tenant", "trainer": "trainer", "train_seconds": 1, "round_seconds": 1000}
    return client.submit_task(TaskSpec(name=name, **keys, **defaults | fields), MODEL)


def remove_task(client, name):
    client.cancel_task(name)
    client.delete_task(name)


def pull_final_weights(client, name):
    list(client.watch_task(name, timeout_seconds=60))
    return client.pull_model(name).to_numpy()["weight"]


def run_stateful_agent(client, directory):
    token = client.admin.create_site_token("site").token
    return run_agent(write_policy(directory, "stateful_trainer"), token)


def read_base_versions(directory, task):
    root = directory / "lomara-agent/tasks"
    path = max(root.glob(f"{task}@*"), default=root / task) / VERSIONS_FILE_NAME
    return list(map(int, path.read_text().split())) if path.exists() else []


def restore_in_place(cluster, backup_directory):
    cluster.kill_nodes(cluster.node_names)
    for name in cluster.node_names:
        shutil.rmtree(cluster.directory.get_node_directory(name) / "data")
    restore_backup(backup_directory, cluster.directory)
    cluster.start()
    cluster.wait_until_ready()


@pytest.fixture
def client(cluster):
    with cluster.create_client() as operator:
        yield operator


@pytest.fixture
def private_cluster(tmp_path):
    with LocalCluster.create(tmp_path / "cluster", coordinator_count=1) as cluster:
        yield cluster


async def test_update_of_a_lost_history_enters_no_other_task(private_cluster, tmp_path):
    """The backup lacks the box, and its first lease in each history is for another task."""
    cluster, credentials = private_cluster, Credentials(tmp_path / "box")
    identity = Identity("box", "enrolled", "site")
    cluster.directory.issue_credentials(credentials, identity, timedelta(days=1))
    boxes = {name: ScriptedBox(cluster, name, credentials) for name in ("first", "second", "last")}
    async with contextlib.AsyncExitStack() as stack:
        client = stack.enter_context(cluster.create_client())
        for name, box in boxes.items():
            stack.push_async_callback(box.close)
            submit_task(client, name, dataset=name)
        create_backup(client, tmp_path / "backup")
        await boxes["first"].join()
        for name in ("second", "last"):
            await asyncio.to_thread(restore_in_place, cluster, tmp_path / "backup")
            await boxes[name].join()

        for name in ("first", "second"):
            assert isinstance(await boxes[name].upload(create_update(100.0)), Rejection)
        assert isinstance(await boxes["last"].upload(create_update(1.0)), Receipt)
        assert set(await asyncio.to_thread(pull_final_weights, client, "last")) == {2.0}
        assert [task.acknowledged_count for task in client.list_tasks()] == [0, 0, 1]


def test_restore_to_an_earlier_version_keeps_the_trainer_state(private_cluster, tmp_path):
    cluster, directory = private_cluster, tmp_path / "box"
    with cluster.create_client() as client:
        submit_task(client, "task", max_versions=3)
        create_backup(client, tmp_path / "backup")
        with run_stateful_agent(client, directory):
            (directory / BLOCK_FILE_NAME).write_text("2")
            wait_until(lambda: read_base_versions(directory, "task") == [0, 1, 2])
            restore_in_place(cluster, tmp_path / "backup")
            (directory / BLOCK_FILE_NAME).unlink()
            assert pull_final_weights(client, "task")[0] == 4

    assert read_base_versions(directory, "task") == [0, 1, 2, 0, 1, 2]


@pytest.mark.parametrize("encoding", ["int8", "bfloat16"])
def test_task_inherits_nothing_from_a_deleted_one_of_its_name(client, tmp_path, encoding):
    directory = tmp_path / f"box-{encoding}"
    with run_stateful_agent(client, directory):
        submit_task(client, encoding, encoding=encoding, config={"factor": 3.7})
        pull_final_weights(client, encoding)
        wait_until(lambda: list(directory.glob("lomara-agent/residuals/*")))
        client.delete_task(encoding)

        submit_task(client, encoding, encoding=encoding, config={"factor": 0})

        assert set(pull_final_weights(client, encoding)) == {1.0}
    assert read_base_versions(directory, encoding) == [0]


def test_repeated_submission_does_not_recreate_a_deleted_task(client, monkeypatch):
    monkeypatch.setattr(secrets, "token_hex", lambda _: "idempotency-key")
    response = submit_task(client, "repeated", dataset="absent")
    remove_task(client, "repeated")

    assert submit_task(client, "repeated", dataset="absent") == response
    assert "repeated" not in [task.name for task in client.list_tasks()]


@contextlib.contextmanager
def hold_request(cluster, send_request, retry_seconds=0):
    """Yield the future of a request that waits in a paused follower until the block ends."""
    leader = cluster.get_status().leader
    # Other clients try the first coordinator first.
    node = next(node for node in cluster.config.coordinators[1:] if node.name != leader)
    [process] = [
        process
        for process in cluster.list_processes(node.name)
        if "lomara.coordinator.server" in process.cmdline()
    ]
    profile, address = (
        cluster.directory.operator_directory,
        node.get_public_address(COORDINATOR_PORT),
    )
    with (
        Client(profile, coordinators=[address], retry_seconds=retry_seconds) as client,
        ThreadPoolExecutor() as executor,
    ):
        client.list_tasks()  # A paused process completes no TLS handshake.
        process.suspend()
        try:
            future = executor.submit(send_request, client)
            time.sleep(1.2)
            yield future
        finally:
            process.resume()


def test_submission_in_a_paused_coordinator_does_not_recreate_a_deleted_task(cluster, client):
    with hold_request(cluster, lambda x: submit_task(x, "held", dataset="absent")) as future:
        submit_task(client, "held", dataset="absent")
        remove_task(client, "held")

    assert "held" not in [task.name for task in client.list_tasks()]
    # A pause during the coordinator's read of the log makes it doubt the quorum first.
    assert future.exception().code in ("conflict", "no_quorum")


def test_cancellation_in_a_paused_coordinator_spares_the_next_task_of_the_name(cluster, client):
    submit_task(client, "replaced", dataset="absent")
    with hold_request(cluster, lambda x: x.cancel_task("replaced")):
        remove_task(client, "replaced")
        submit_task(client, "replaced", dataset="absent")

    assert client.get_task("replaced").status == "running"


def test_submission_in_a_paused_coordinator_succeeds_without_a_deletion(cluster, client):
    with hold_request(cluster, lambda x: submit_task(x, "delayed", dataset="absent"), 30) as future:
        pass

    assert future.result().task == client.get_task("delayed").name


def test_watch_ends_when_its_task_is_replaced(client, tmp_path):
    with run_stateful_agent(client, tmp_path / "watched"):
        submit_task(client, "watched", max_versions=None)
        versions = client.watch_task("watched", timeout_seconds=30)
        next(versions)
        remove_task(client, "watched")
        submit_task(client, "watched")

        with pytest.raises(LomaraError, match="deleted"):
            list(versions)
