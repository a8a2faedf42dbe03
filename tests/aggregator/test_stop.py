"""The stop of a node's worker, on a real cluster."""

import os

import psutil
import pytest
from gateway.test_held_evaluations import CLOCK_INJECTOR
from gateway.test_held_updates import wait_in_thread
from support.agents import run_agent
from support.gateways import ScriptedBox, submit_task
from support.policies import write_policy
from support.waiting import wait_until

from lomara.config import get_control_offset
from lomara.protocol.box import Evaluation, EvaluationReceipt

pytestmark = pytest.mark.slow

# The loss is the number of calls so far. Each returns once the file `resume` exists.
BLOCKING_TRAINER = """
import time
from lomara.trainer import EvaluationResult

def train(model, context):
    raise NotImplementedError

def evaluate(model, context):
    with context.data_path.with_name("calls").open("a") as file:
        file.write("x")
        call_count = file.tell()
    while not context.data_path.with_name("resume").exists():
        time.sleep(0.01)
    return EvaluationResult(4, {"loss": call_count})
"""


class EvaluationLostError(Exception):
    pass


def find_process(cluster, node, module):
    children = psutil.Process(cluster.get_node_pid(node.name)).children()
    (process,) = [x for x in children if module in x.cmdline()]
    return process


async def test_stop_keeps_an_evaluation_in_transit(start_cluster, tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(CLOCK_INJECTOR)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    cluster = start_cluster().cluster
    node = cluster.config.nodes[0]
    worker = find_process(cluster, node, "lomara.aggregator.worker")
    log_path = cluster.get_log_path(node.name)
    with cluster.create_client() as client:
        submit_task(client, "task", evaluation_box_count=1)
        async with ScriptedBox(client, tmp_path / "box", "site", dataset="task") as box:
            await box.connect(node.get_public_address(get_control_offset(0)))
            await box.start_lease()

            # The event loop is blocked, so the box sends without having seen the stop.
            worker.terminate()
            wait_until(lambda: '"draining"' in log_path.read_text() or not worker.is_running())
            box.send(Evaluation(box.grant.lease, 10, {"task": {"loss": 2.0}}))
            await wait_in_thread(lambda: not worker.is_running())

        assert client.get_version("task").evaluation == {"loss": 2.0}


def test_agent_repeats_the_evaluation_of_an_ended_lease_after_a_crash(start_cluster, tmp_path):
    cluster = start_cluster(coordinator_count=1).cluster
    worker = find_process(cluster, cluster.config.nodes[0], "lomara.aggregator.worker")
    directory = tmp_path / "box"
    trainers = {"trainer": {"entry": "blocking_trainer", "directory": str(directory)}}
    path = write_policy(directory, trainers=trainers, state_directory="state")
    (directory / "blocking_trainer.py").write_text(BLOCKING_TRAINER)
    with (
        cluster.create_client() as client,
        run_agent(path, client.admin.create_site_token("site").token),
    ):
        submit_task(client, "task", dataset="data", evaluation_box_count=1, max_versions=0)
        wait_until((directory / "calls").exists)

        worker.suspend()
        wait_until(lambda: worker.status() == psutil.STATUS_STOPPED)
        (directory / "resume").touch()
        wait_until(lambda: '"evaluated"' in (directory / "state" / "egress.jsonl").read_text())
        worker.kill()

        wait_until(lambda: client.get_task("task").status == "finished")
        version = client.get_version("task")
        assert (version.evaluation_count, version.evaluation) == (1, {"loss": 1.0})


async def test_evaluation_before_a_hello_needs_the_certificate_of_its_box(start_cluster, tmp_path):
    cluster = start_cluster(coordinator_count=1).cluster
    address = cluster.config.nodes[0].get_public_address(get_control_offset(0))
    with cluster.create_client() as client:
        submit_task(client, "task", evaluation_box_count=1)
        async with (
            ScriptedBox(client, tmp_path / "box", "site", dataset="task") as box,
            ScriptedBox(client, tmp_path / "other", "site", dataset="task") as other,
        ):
            await box.connect(address)
            await box.start_lease()

            other.control = await other.connector.open_control_connection(address, 10)
            other.send(Evaluation(box.grant.lease, 10, {"task": {"loss": 100.0}}))
            with pytest.raises(ConnectionError, match="not that of box box"):
                await other.control.receive_message()
            box.send(Evaluation(box.grant.lease, 10, {"task": {"loss": 2.0}}))
            assert await box.receive(EvaluationReceipt) == EvaluationReceipt(box.grant.lease)

        assert client.get_version("task").evaluation == {"loss": 2.0}


@pytest.mark.xfail(strict=True, raises=EvaluationLostError, reason="7.298: no box repeats it")
async def test_stop_without_a_leader_keeps_an_evaluation(start_cluster, tmp_path):
    cluster = start_cluster(coordinator_count=1).cluster
    (node,) = cluster.config.nodes
    worker = find_process(cluster, node, "lomara.aggregator.worker")
    coordinator = find_process(cluster, node, "lomara.coordinator.server")
    with cluster.create_client() as client:
        submit_task(client, "task", evaluation_box_count=1)
        async with ScriptedBox(client, tmp_path / "box", "site", dataset="task") as box:
            await box.connect(node.get_public_address(get_control_offset(0)))
            await box.start_lease()

            coordinator.suspend()
            await wait_in_thread(lambda: coordinator.status() == psutil.STATUS_STOPPED)
            box.send(Evaluation(box.grant.lease, 10, {"task": {"loss": 2.0}}))
            worker.terminate()
            await wait_in_thread(lambda: not worker.is_running())
            coordinator.kill()  # The node restarts both processes.

        cluster.wait_until_ready()
        if client.get_version("task").evaluation != {"loss": 2.0}:
            raise EvaluationLostError


async def test_revoked_box_gets_no_evaluation_scope(start_cluster, tmp_path):
    cluster = start_cluster(coordinator_count=1).cluster
    address = cluster.config.nodes[0].get_public_address(get_control_offset(0))
    with cluster.create_client() as client:
        async with ScriptedBox(client, tmp_path / "box", "site", dataset="task") as box:
            await box.connect(address)
            assert box.control.evaluation_scope

            client.admin.set_revocation("box", box.name)
            with pytest.raises(ConnectionError, match="revoked"):
                await box.control.receive_message()
            box.control = await box.connector.open_control_connection(address, 10)

            assert not box.control.evaluation_scope


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="7.370: workers lack the site rules")
async def test_box_of_a_paused_site_gets_no_evaluation_scope(start_cluster, tmp_path):
    cluster = start_cluster(coordinator_count=1).cluster
    with cluster.create_client() as client:
        async with ScriptedBox(client, tmp_path / "box", "site", dataset="task") as box:
            client.get_site("site").pause()
            for _ in range(2):  # The first Welcome shows that the worker has the leader's state.
                await box.connect(cluster.config.nodes[0].get_public_address(get_control_offset(0)))
                box.control.socket.abort()

            assert not box.control.evaluation_scope
