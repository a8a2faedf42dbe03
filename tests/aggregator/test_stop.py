"""The stop of a node's worker, on a real cluster."""

import os

import psutil
from gateway.test_held_evaluations import CLOCK_INJECTOR
from gateway.test_held_updates import wait_in_thread
from support.gateways import ScriptedBox, submit_task
from support.waiting import wait_until

from lomara.config import get_control_offset
from lomara.protocol.box import Evaluation


async def test_stop_keeps_an_evaluation_in_transit(start_cluster, tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(CLOCK_INJECTOR)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    cluster = start_cluster().cluster
    node = cluster.config.nodes[0]
    children = psutil.Process(cluster.get_node_pid(node.name)).children()
    (worker,) = [x for x in children if "lomara.aggregator.worker" in x.cmdline()]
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
