"""A real agent's evaluation that is lost with its connection to a real gateway."""

import contextlib
import os

import numpy as np
import pytest
from support.agents import run_agent
from support.gateways import submit_task
from support.policies import write_policy
from support.waiting import wait_until

pytestmark = pytest.mark.slow

# Ends the connection instead of sending the first evaluation.
LOSS_INJECTOR = """
from lomara.agent.box import Box

send_evaluation = Box._send_evaluation
lost_evaluations = []

async def lose_first_evaluation(box, evaluation):
    if lost_evaluations:
        return await send_evaluation(box, evaluation)
    lost_evaluations.append(evaluation)
    await box.connected.wait()
    box.reconnect()
    await send_evaluation(box, evaluation)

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
        submit_task(
            client,
            name,
            model,
            evaluation_box_count=2,
            min_updates=2,
            target_updates=2,
            max_versions=5,
        )
        wait_until(lambda: client.get_version(name, 0).evaluation_count == 2)

        assert client.get_version(name, 0).evaluation == {"loss": 1.0}
