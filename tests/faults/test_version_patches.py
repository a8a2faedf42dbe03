"""A `quantized` family's rounded versions through a failover, a split and a restore."""

import contextlib
import json

import numpy as np
import pytest
from support.agents import run_agent
from support.gateways import Gateway
from support.noise_trainer import create_delta
from support.policies import write_policy
from support.waiting import wait_until

from lomara.client import TaskSpec
from lomara.deployment.backup import create_backup, restore_backup
from lomara.deployment.local import LocalCluster

pytestmark = pytest.mark.slow

TASKS = ("first", "second")
SITES = ("north", "south")  # Each has one box, and the first a gateway.
LAST_VERSION = 9
SIZES = {"trunk": 400_000, "head": 20_000, "bias": 10, "frozen": 100_000}
POSITIVE_MODEL = {
    x: np.random.default_rng(size).random(size, np.float32) for x, size in SIZES.items()
}
# At 16 bits, an update's error is under 2 ** -13 of its largest power of two, which is at most 4.
UPDATE_TOLERANCE = LAST_VERSION * 4 * 2**-13


def create_spec(name):
    keys = {"tenant": "tenant", "dataset": "data", "trainer": "trainer", "train_seconds": 1}
    keys |= {"round_seconds": 100, "min_updates": 2, "target_updates": 2, "max_staleness": 0}
    keys |= {"merge_family": "family", "head_tensors": ("head",), "frozen_tensors": ("frozen",)}
    return TaskSpec(
        name=name, encoding="quantized", bits_per_parameter=16, max_versions=LAST_VERSION, **keys
    )


@contextlib.contextmanager
def run_sites(cluster, directory, marker_directory):
    with contextlib.ExitStack() as stack:
        client = stack.enter_context(stack.enter_context(cluster).create_client(retry_seconds=60))
        gateway = Gateway(cluster, client, directory / f"{directory.name}-gateway", SITES[0])
        stack.callback(gateway.kill)
        gateway.start()
        for site in SITES:
            box = f"{directory.name}-{site}"
            options = {"box": box, "marker_directory": str(marker_directory)}
            path = write_policy(directory / box, "noise_trainer", options)
            stack.enter_context(run_agent(path, client.admin.create_site_token(site).token))
        yield client


def train_until(client, marker_directory, number):
    for version in range(number):
        (marker_directory / str(version)).touch()
    wait_until(lambda: all(client.get_version(x).number == number for x in TASKS), timeout=120)


def assert_versions_follow_the_exact_model(client, task, model):
    exact = {name: tensor.astype(np.float64) for name, tensor in model.items()}
    for number in range(1, LAST_VERSION + 1):
        manifest = client.get_manifest(task, number)
        steps = manifest.rounding.steps if manifest.rounding else {}
        assert steps.keys() == ({"trunk", "head"} if number < LAST_VERSION else set())
        for name, tensor in client.pull_model(task, number).to_numpy().items():
            boxes = [update.lease.partition(":")[0] for update in manifest.updates]
            if name != "frozen":
                deltas = [create_delta(box, number - 1, name, tensor.size) for box in boxes]
                exact[name] += np.mean(deltas, axis=0)
            max_error = 0.75 * steps.get(name, 0) + UPDATE_TOLERANCE
            assert 0.7 * steps.get(name, 0) <= np.abs(tensor - exact[name]).max() < max_error


def list_releases(box_directory):
    lines = (box_directory / "lomara-agent/egress.jsonl").read_text().splitlines()
    messages = (json.loads(line).get("content", {}) for line in lines)
    return [x for x in messages if x.get("type") == "release" and x["outcome"] == "uploaded"]


# A keyframe leaves these tensors exact if they have one sign, so the first download is the model.
@pytest.mark.parametrize(
    ("cell_count", "offset", "max_keyframe_bytes"),
    [
        (1, -0.5, SIZES["trunk"]),
        (2, -0.5, SIZES["trunk"]),
        (1, 0, 4 * (SIZES["trunk"] + 2 * SIZES["head"]) + 1024),
    ],
)
def test_final_version_is_exact_and_boxes_download_patches(
    tmp_path, cell_count, offset, max_keyframe_bytes
):
    model = {name: tensor + offset for name, tensor in POSITIVE_MODEL.items()}
    for name in ("markers", "old", "new"):
        (tmp_path / name).mkdir()
    markers = tmp_path / "markers"
    cluster = LocalCluster.create(tmp_path / "cluster", cell_count=cell_count)
    with run_sites(cluster, tmp_path / "old", markers) as client:
        client.submit_tasks([(create_spec(name), model) for name in TASKS])
        train_until(client, markers, 2)
        cluster.kill_nodes([leader := client.get_status().leader])
        train_until(client, markers, 4)
        cluster.start_node(leader)
        client.split_family("family", [[name] for name in TASKS])
        train_until(client, markers, 7)
        create_backup(client, tmp_path / "backup")
    restored = LocalCluster.create(tmp_path / "restored", cell_count=cell_count)
    restore_backup(tmp_path / "backup", restored.directory)
    with run_sites(restored, tmp_path / "new", markers) as client:
        train_until(client, markers, LAST_VERSION)
        for task in TASKS:
            assert_versions_follow_the_exact_model(client, task, model)

    for site in SITES:
        releases = list_releases(tmp_path / "old" / f"old-{site}")
        patched = [x["download_bytes"] for x in releases if x.get("patch_count")]
        # The merged job starts with a keyframe, and each group with a whole model.
        assert releases[0]["download_bytes"] < 4 * SIZES["frozen"] + max_keyframe_bytes
        assert len(patched) == len(releases) - 3 >= 5
        assert max(patched) < 4 * (SIZES["trunk"] + 2 * SIZES["head"]) / 16
    assert "whole model" not in (tmp_path / "old/old-gateway/gateway.log").read_text()
