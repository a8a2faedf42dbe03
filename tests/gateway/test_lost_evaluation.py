"""A real agent's evaluation that is lost with its connection to a real gateway."""

import contextlib
import os

import numpy as np
import pytest
from gateway.test_held_updates import wait_in_thread
from support.agents import run_agent
from support.gateways import submit_task
from support.policies import write_policy
from support.waiting import wait_until

from lomara.agent.connector import Connector
from lomara.protocol.box import Evaluation, EvaluationReceipt, Grant, Release
from lomara.protocol.evaluation_scopes import CLUSTER_SCOPE
from lomara.security.identity import Identity
from lomara.security.profile import load_profile

pytestmark = pytest.mark.slow

# Ends the connection instead of sending the first evaluation. Its lease runs until the next one.
LOSS_INJECTOR = """
from lomara.agent.box import Box

send_evaluation = Box._send_evaluation
lost_evaluations = []

async def lose_first_evaluation(box, evaluation):
    if lost_evaluations:
        return await send_evaluation(box, evaluation)
    lost_evaluations.append(evaluation)
    await box.connected.wait()
    lease = box._leases[evaluation.lease]
    upload_update = lease._upload_update

    async def delay_upload(update):
        await box.connected.wait()
        await upload_update(update)

    lease._upload_update = delay_upload
    box.reconnect()
    await send_evaluation(box, evaluation)
    box.connected.clear()

Box._send_evaluation = lose_first_evaluation
"""


@pytest.mark.parametrize("min_sum_size", [1, 2])
def test_evaluation_counts_after_its_connection_ends(
    client, start_gateway, tmp_path, monkeypatch, min_sum_size
):
    name = f"lost-{min_sum_size}"
    gateway = start_gateway(name, min_sum_size=min_sum_size)
    (tmp_path / "sitecustomize.py").write_text(LOSS_INJECTOR)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    with contextlib.ExitStack() as stack:
        for index in range(2):
            datasets = {name: {"path": "samples.txt"}}
            path = write_policy(
                tmp_path / f"{name}-{index}", datasets=datasets, require_gateway=True
            )
            stack.enter_context(run_agent(path, client.admin.create_site_token(name).token))
        wait_until(lambda: gateway.get_status().box_count == 2)
        model = {"weight": np.ones(4, np.float32)}
        submit_task(client, name, model, evaluation_box_count=2, min_updates=2, target_updates=2)
        wait_until(
            lambda: (
                client.get_version(name, 0).evaluation_count >= 2
                or "evaluate.no_evaluation" in client.get_task(name).error_counts
            )
        )

        assert client.get_version(name, 0).evaluation_count == 2


async def test_worker_process_pools_one_evaluation_of_each_lease(client, start_gateway, create_box):
    gateway = start_gateway("repeated", min_sum_size=2)
    submit_task(client, "repeated", evaluation_box_count=2, max_versions=0)
    boxes = [await create_box("repeated", index) for index in range(2)]
    for box in boxes:
        await box.connect()
        await box.start_lease()
        box.send(Evaluation(box.grant.lease, 10, {"repeated": {"loss": 1.0}}))
        assert await box.receive(EvaluationReceipt) == EvaluationReceipt(box.grant.lease)

    for box in boxes:
        box.control.socket.abort()
        await box.connect(running=(box.grant.lease,))
        await box.receive(Grant)
        box.send(Evaluation(box.grant.lease, 10, {"repeated": {"loss": 100.0}}))
        box.send(Release(box.grant.lease, "evaluated"))
    await wait_in_thread(lambda: client.get_version("repeated").evaluation_count == 2)
    assert client.get_version("repeated").evaluation == {"loss": 1.0}

    previous_scope = box.control.evaluation_scope
    gateway.kill()
    await wait_in_thread(lambda: not gateway.count_workers())
    gateway.start()
    await box.connect()
    assert box.control.evaluation_scope not in ("", CLUSTER_SCOPE, previous_scope)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="7.340: a fleet's site is unknown")
async def test_fleet_box_gets_no_cluster_scope_with_min_sum_size(
    cluster, client, start_gateway, tmp_path
):
    start_gateway("simulated", min_sum_size=2)
    cluster.directory.create_profile(tmp_path / "fleet", Identity("fleet", "simulated"))
    profile = load_profile(tmp_path / "fleet")
    connector = Connector(profile.coordinators, profile.credentials.create_client_context())
    async with connector:
        await connector.refresh_control_addresses()
        control = await connector.open_control_connection(connector.control_addresses[0], 10)
        control.socket.abort()

    assert control.evaluation_scope != CLUSTER_SCOPE
