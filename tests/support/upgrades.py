"""The boxes of an earlier release's stored cluster, and the checks of its tasks."""

import shutil

import numpy as np
import pytest
from support.agents import run_agent
from support.blocking_trainer import BLOCK_FILE_NAME, STATISTICS, get_step
from support.gateways import Gateway
from support.policies import write_policy
from support.stored_clusters import issue_credentials
from support.waiting import wait_until

from lomara.protocol.tensors import compute_digest
from lomara.security.identity import Identity

BOX_SITES = dict.fromkeys("abc", "north") | dict.fromkeys("de", "south")
BOX_STEPS = {box: step for step, box in enumerate(BOX_SITES, start=1)}


def start_sites(stack, cluster, client, release_directory):
    identity = Identity("gateway", "gateway", "south")
    issue_credentials(release_directory, cluster, "gateway/state", identity)
    gateway = Gateway(cluster, client, release_directory.with_name("gateway"), "south")
    shutil.move(release_directory / "gateway/state", gateway.directory)
    gateway.start(min_sum_size=2)
    stack.callback(gateway.kill)
    capacity = {"slot_count": 8, "compute_units": 8, "uplink_mbps": 900, "downlink_mbps": 900}
    for box, site in BOX_SITES.items():
        directory, identity = release_directory / box, Identity("box", box, site)
        issue_credentials(release_directory, cluster, f"{box}/lomara-agent", identity)
        (directory / BLOCK_FILE_NAME).write_text("{}")
        datasets = {site: {"path": "samples.txt", "options": {"step": BOX_STEPS[box]}}}
        path = write_policy(directory, "blocking_trainer", capacity=capacity, datasets=datasets)
        stack.enter_context(run_agent(path))


def assert_state_is_whole(client, expected):
    for task, versions in expected["versions"].items():
        assert client.list_pending_leases(task).leases == expected["pending"][task]
        for actual, version in zip(client.list_versions(task), versions, strict=True):
            content = client.pull_model(task, version["number"]).content
            assert compute_digest(content) == version["digest"]
            for key in ("metrics", "evaluation", "evaluation_count"):
                assert getattr(actual, key) == pytest.approx(version[key])


def assert_versions_follow_manifests(client, task, pending_leases):
    spec, leases = client.get_task(task).spec, []
    for number in range(1, spec.max_versions + 1):
        manifest = client.get_manifest(task, number)
        leases += [update.lease for update in manifest.updates]
        previous, model = (client.pull_model(task, x).to_numpy() for x in (number - 1, number))
        total = sum(
            x.weight * get_step(BOX_STEPS[x.lease[0]], spec.config, number - 1 - x.staleness)
            for x in manifest.updates
        )
        if spec.optimizer.name == "fedavg":
            expected = previous["trunk"] + total / manifest.total_weight
            np.testing.assert_allclose(model["trunk"], expected, rtol=1e-5)
        for name in STATISTICS.keys() & model.keys():
            np.testing.assert_allclose(model[name], STATISTICS[name], rtol=1e-5)
    assert len(leases) == len(set(leases))
    assert set(pending_leases) <= set(leases)


def assert_each_box_counts_once(client, task):
    spec = client.get_task(task).spec
    steps = [BOX_STEPS[box] for box, site in BOX_SITES.items() if site == spec.dataset]
    # Evaluations may follow the task's end. A lost one makes this time out.
    wait_until(lambda: all(x.evaluation_count >= len(steps) for x in client.list_versions(task)))
    for version in client.list_versions(task):
        assert version.evaluation_count == len(steps), (task, version.number)
        assert version.evaluation["loss"] == pytest.approx(np.mean(steps) / (1 + version.number))
