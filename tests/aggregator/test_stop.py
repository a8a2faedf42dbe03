"""The stop of a node's worker, on a real cluster."""

import os

import psutil
import pytest
from gateway.test_held_evaluations import CLOCK_INJECTOR
from gateway.test_held_updates import wait_in_thread
from support.gateways import ScriptedBox, submit_task
from support.waiting import wait_until

from lomara.config import get_control_offset
from lomara.protocol.box import Evaluation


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


@pytest.mark.xfail(strict=True, raises=EvaluationLostError, reason="7.298: no leader commits it")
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
