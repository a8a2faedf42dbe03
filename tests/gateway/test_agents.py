"""Real agents and a real gateway on a real cluster."""

import contextlib
from collections.abc import Iterator

import ml_dtypes
import numpy as np
import pytest
from msgspec.structs import replace
from support.agents import run_agent
from support.gateways import submit_task
from support.policies import write_policy
from support.proxies import run_proxy
from support.scripted_trainers import install_trainer
from support.waiting import wait_until

from lomara.config import NODE_FILE_NAME, NodeSettings
from lomara.deployment.local import LocalCluster
from lomara.runtime.toml import load_toml, save_toml

pytestmark = pytest.mark.slow

QUICK = {"train_seconds": 1, "round_seconds": 100, "max_staleness": 0}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[LocalCluster]:
    local = LocalCluster.create(tmp_path_factory.mktemp("cluster"), worker_count=2)
    local.shared_addresses = set()
    for name in local.node_names:
        path = local.directory.get_node_directory(name) / NODE_FILE_NAME
        port = local.ports.allocate_range(1)
        save_toml(path, replace(load_toml(path, NodeSettings), shared_port=port))
        local.shared_addresses.add(f"127.0.0.1:{port}")
    with local:
        yield local


def count_central_boxes(client) -> int:
    return sum(worker.box_count for worker in client.get_status().workers)


@pytest.mark.parametrize("encoding", ["native", "int8"])
def test_site_behind_a_proxy_and_one_port_trains_to_the_weighted_mean(
    cluster, client, start_gateway, tmp_path, encoding
):
    model = {
        "weight": np.arange(12, dtype=np.float32),
        "half": np.ones(3, ml_dtypes.bfloat16),
        "count": np.array(5),
    }
    with run_proxy() as proxy, contextlib.ExitStack() as stack:
        gateway = start_gateway(encoding, proxy=proxy.url, min_sum_size=2)
        token = client.admin.create_site_token(encoding).token
        for index, options in enumerate(({"step": 0.5}, {"step": 2.0, "sample_count": 30})):
            path = write_policy(tmp_path / f"{encoding}-{index}", options=options)
            stack.enter_context(run_agent(path, token))
        wait_until(lambda: gateway.get_status().box_count == 2)
        fields = {"min_updates": 2, "target_updates": 2, "max_versions": 2, **QUICK}
        submit_task(
            client,
            encoding,
            model,
            dataset="data",
            encoding=encoding,
            evaluation_box_count=2,
            **fields,
        )

        assert [item.number for item in client.watch_task(encoding, timeout_seconds=90)] == [1, 2]
        wait_until(lambda: client.get_version(encoding).evaluation_count)
        gateway.kill()

    expected = model["weight"] + 2 * (0.5 * 10 + 2.0 * 30) / 40
    actual = client.pull_model(encoding).to_numpy()
    np.testing.assert_allclose(actual["weight"], expected, rtol=1e-5)
    assert actual["count"] == 7
    assert client.get_version(encoding).evaluation == {"loss": pytest.approx(expected.mean())}
    assert gateway.list_sent_sums() == [{f"{encoding}-0", f"{encoding}-1"}] * 2
    assert proxy.targets and proxy.targets <= cluster.shared_addresses


def test_boxes_move_to_a_new_gateway_and_back_unless_their_policy_forbids_it(
    client, start_gateway, tmp_path
):
    token = client.admin.create_site_token("moving").token
    wait_until(lambda: client.get_status().online_box_count == 0)
    with (
        run_agent(write_policy(tmp_path / "free"), token),
        run_agent(write_policy(tmp_path / "strict", require_gateway=True), token),
    ):
        wait_until(lambda: count_central_boxes(client) == 1)
        gateway = start_gateway("moving")
        wait_until(lambda: gateway.get_status().box_count == 2)
        assert count_central_boxes(client) == 0

        gateway.kill()
        wait_until(lambda: count_central_boxes(client) == 1)
        submit_task(client, "moving", dataset="data", target_updates=1, max_versions=3, **QUICK)
        versions = [item.number for item in client.watch_task("moving", timeout_seconds=90)]

    manifests = [client.get_manifest("moving", number) for number in versions]
    assert {item.lease.partition(":")[0] for one in manifests for item in one.updates} == {"free"}


ZEROING_TRAINER = """
def train(model, context):
    return TrainResult({"weight": 0 * model["weight"]}, 1, work_fraction=0.5)
"""


def test_dithered_update_is_accepted_whatever_its_values(client, start_gateway, tmp_path):
    """base + delta is -base, which is on the grid of bfloat16 as in an undithered update."""
    model = {"weight": np.random.default_rng(0).uniform(0.5, 1, 1024).astype(ml_dtypes.bfloat16)}
    gateway = start_gateway("zero", min_sum_size=2)
    token = client.admin.create_site_token("zero").token
    with contextlib.ExitStack() as stack:
        for index in range(2):
            (directory := tmp_path / f"zero-{index}").mkdir()
            datasets = {"zero": {"path": "samples.txt"}}
            path = install_trainer(directory, ZEROING_TRAINER, datasets=datasets)
            stack.enter_context(run_agent(path, token))
        wait_until(lambda: gateway.get_status().box_count == 2)
        fields = {"min_updates": 2, "target_updates": 2, "min_work_fraction": 0.25, **QUICK}
        submit_task(client, "zero", model, **fields)

        assert [item.number for item in client.watch_task("zero", timeout_seconds=90)] == [1]

    assert np.abs(client.pull_model("zero").to_numpy()["weight"].astype(np.float32)).max() < 1e-6
