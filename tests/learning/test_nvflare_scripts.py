"""Scripts that know only NVFlare's Client API train on real agents."""

import contextlib
import importlib.util

import numpy as np
import pytest
from support.agents import run_agent
from support.policies import write_policy
from support.three_sites import create_spec, wait_for_steps
from support.waiting import wait_until

pytestmark = [
    pytest.mark.slow,
    pytest.mark.skipif(not importlib.util.find_spec("nvflare"), reason="needs lomara[nvflare]"),
]

MODEL = {"weight": np.zeros((1, 4), np.float32), "bias": np.zeros(1, np.float32)}
PYTORCH_SCRIPT = """
import argparse, torch
import nvflare.client as flare
from nvflare.client.tracking import SummaryWriter

def main():
    parser = argparse.ArgumentParser()
    parser.add_argument("--step", type=float)
    parser.add_argument("--rate", type=float)
    arguments, network = parser.parse_args(), torch.nn.Linear(4, 1)
    flare.init()
    writer = SummaryWriter()
    while flare.is_running():
        received = flare.receive()
        network.load_state_dict(received.params)
        metrics = {"loss": network.weight.mean(), "accuracy": received.current_round, "note": "x"}
        writer.add_scalar("loss", 1.0, 0)
        if flare.is_evaluate():
            flare.send(flare.FLModel(metrics=metrics))
            continue
        network.weight.data += arguments.step * arguments.rate
        meta = {"NUM_STEPS_CURRENT_ROUND": arguments.step}
        flare.send(flare.FLModel(params=network.state_dict(), metrics=metrics, meta=meta))
        network.weight.data += 100
    torch.save(network.state_dict(), "last.pt")

if __name__ == "__main__":
    main()
"""
NUMPY_SCRIPT = """
import sys
import nvflare.client as flare

flare.init()
for _ in range(100):
    weight = flare.receive().params["weight"]
    if sys.argv[1] == "no send":
        break
    before = weight.copy()
    weight += int(flare.get_site_name())
    params, metrics = {"weight": weight - before}, {"loss": (before.mean() - 2) ** 2}
    flare.send(flare.FLModel(params=params, params_type="DIFF", metrics=metrics))
"""
JOB = """
from lomara.nvflare import ScriptRunner
pytorch = ScriptRunner("torch_client.py", "--step {data_options[site_name]} --rate {config[rate]}")
numpy = ScriptRunner("numpy_client.py", "{config[mode]}", framework="numpy")
"""


@pytest.fixture(scope="module")
def client(cluster, tmp_path_factory):
    code = tmp_path_factory.mktemp("code")
    files = {"torch_client": PYTORCH_SCRIPT, "numpy_client": NUMPY_SCRIPT, "job": JOB}
    for name, text in files.items():
        (code / f"{name}.py").write_text(text)
    trainers = {x: {"entry": f"job:{x}", "directory": str(code)} for x in ("pytorch", "numpy")}
    with cluster.create_client() as client, contextlib.ExitStack() as stack:
        for step in (1, 3):
            directory = tmp_path_factory.mktemp("box")
            policy = write_policy(directory, options={"site_name": step}, trainers=trainers)
            stack.enter_context(run_agent(policy, client.admin.create_site_token(f"s{step}").token))
        wait_until(lambda: client.get_status().online_box_count == 2)
        yield client


def submit_task(client, name, trainer, config, **keys):
    keys |= {"min_updates": 2, "target_updates": 2, "train_seconds": 20}
    client.submit_task(create_spec(name, trainer=trainer, config=config, **keys), MODEL)


def test_pytorch_script_trains_with_its_weights_and_evaluates(client):
    submit_task(client, "pytorch", "pytorch", {"rate": 2}, evaluation_box_count=2)

    assert wait_for_steps(client, "pytorch") == pytest.approx([5, 5])
    client.wait_for_task("pytorch", timeout_seconds=60)
    for site in client.list_site_metrics("pytorch"):
        assert site.evaluation.values == {"loss": 10, "accuracy": 2}


def test_numpy_script_with_a_fixed_loop_sends_a_partial_difference(client):
    submit_task(client, "numpy", "numpy", {"mode": "send"})

    assert wait_for_steps(client, "numpy") == pytest.approx([2, 2])


def test_training_metrics_count_for_the_received_version(client):
    submit_task(client, "best", "numpy", {"mode": "send"}, best_metric="loss", max_versions=3)

    assert client.wait_for_task("best", timeout_seconds=120).best_version == 1
    versions = [client.get_version("best", number) for number in range(4)]
    assert [x.metrics.get("loss") for x in versions] == [4, 0, 4, None]
    assert [x.base_metrics.get("loss") for x in versions] == [None, 4, 0, 4]


@pytest.mark.parametrize(
    ("config", "error_type"), [({"mode": "no send"}, "RuntimeError"), ({}, "KeyError")]
)
def test_missing_send_or_config_key_fails_the_lease(client, config, error_type):
    submit_task(client, name := error_type.lower(), "numpy", config)

    wait_until(lambda: error_type in client.get_task(name).error_counts)
    client.cancel_task(name)
