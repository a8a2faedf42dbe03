"""Real agents give each task the same head and metrics merged or apart, with a gateway or not."""

import contextlib
import json
from collections.abc import Iterator

import numpy as np
import pytest
from support.agents import run_agent
from support.merged_trainer import COUNTER_DELTAS, DELTAS, SAMPLE_COUNTS
from support.policies import write_policy
from support.waiting import wait_until

from lomara.deployment.local import LocalCluster
from lomara.protocol.tasks import TaskSpec

pytestmark = pytest.mark.slow

OWN_KEYS = {
    "common": {"scalars": ("prevalence",)},
    "rare": {},
    "capped": {"max_sample_count": 200},
    "partial": {},
}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[LocalCluster]:
    with LocalCluster.create(tmp_path_factory.mktemp("cluster")) as local:
        yield local


def train_tasks(client, prefix, roles, **keys):
    """Publish and evaluate version 1 of a task for each role, from every box that has samples."""
    model = {
        f"{prefix}-rare/kernel": np.zeros(3, np.float32),  # A trunk tensor, named like a head's.
        "complex": np.zeros(2, np.complex64),
        "head.weight": np.zeros(2, np.float32),
        "head.count": np.zeros((), np.int64),
    }
    box_counts = {role: int(np.count_nonzero(SAMPLE_COUNTS[role])) for role in roles}
    specs = [
        TaskSpec(
            name=f"{prefix}-{role}",
            tenant="tenant",
            dataset="data",
            trainer="trainer",
            train_seconds=1,
            round_seconds=100,
            min_updates=count,
            target_updates=count,
            evaluation_box_count=count,
            max_versions=1,
            config={"role": role},
            **OWN_KEYS[role],
            **keys,
        )
        for role, count in box_counts.items()
    ]
    client.submit_tasks([(spec, model) for spec in specs])
    for spec in specs:
        assert [item.number for item in client.watch_task(spec.name, 0, timeout_seconds=90)] == [1]


def check_member(client, name, role, evaluation_count):
    weights = np.minimum(SAMPLE_COUNTS[role], OWN_KEYS[role].get("max_sample_count", 10**6))
    mean = np.average(np.nan_to_num(DELTAS[role]), weights=weights)
    scalars = {"loss": mean} | ({"prevalence": 2 * mean} if role == "common" else {})
    model = client.pull_model(name).to_numpy()
    np.testing.assert_allclose(model["head.weight"], mean, rtol=1e-5)
    assert model["head.count"] == round(np.average(COUNTER_DELTAS, weights=weights))
    wait_until(lambda: client.get_version(name).evaluation_count >= evaluation_count)
    version, manifest = client.get_version(name), client.get_manifest(name)
    assert version.metrics == pytest.approx(scalars)
    assert version.evaluation == pytest.approx(scalars)
    listed = {(item.sample_count, item.weight) for item in manifest.updates}
    assert listed - {(0, 0)} == set(zip(SAMPLE_COUNTS[role], weights, strict=True)) - {(0, 0)}
    assert manifest.total_weight == weights.sum()


@pytest.mark.parametrize("min_sum_size", [None, 1, 3], ids=["direct", "gateway", "pooled"])
def test_heads_and_metrics_are_equal_merged_and_apart(
    client, start_gateway, tmp_path, min_sum_size
):
    site = f"site{min_sum_size or 0}"
    # Apart, a task that only two boxes can train forms no sum of three.
    roles = ["common", "rare"] if min_sum_size == 3 else list(OWN_KEYS)
    gateway = start_gateway(site, min_sum_size=min_sum_size) if min_sum_size else None
    token = client.admin.create_site_token(site).token
    with contextlib.ExitStack() as stack:
        for index in range(3):
            directory, scalars = tmp_path / f"{site}-{index}", ["loss", "prevalence"]
            path = write_policy(directory, "merged_trainer", {"index": index}, scalars=scalars)
            stack.enter_context(run_agent(path, token))
        if gateway:
            wait_until(lambda: gateway.get_status().box_count == 3)
        train_tasks(client, f"{site}-apart", roles)
        train_tasks(client, site, roles, merge_family=site, head_tensors=("head.*",))

        for role in roles:
            count = np.count_nonzero(SAMPLE_COUNTS[role])
            check_member(client, f"{site}-apart-{role}", role, count)
            check_member(client, f"{site}-{role}", role, count)

    assert len(client.get_task(f"{site}-rare").group) == len(roles)
    counts = np.max([SAMPLE_COUNTS[role] for role in roles], axis=0)
    weights = np.minimum(counts, 200) if "capped" in roles else counts
    trunk = np.average(np.nanmean([DELTAS[role] for role in roles], axis=0), weights=weights)
    model = client.pull_model(f"{site}-rare").to_numpy()
    for name in (f"{site}-rare/kernel", "complex"):
        np.testing.assert_allclose(model[name], trunk, rtol=1e-5)
    assert client.get_manifest(f"{site}-rare").trunk_total_weight == weights.sum()
    lines = next((tmp_path / f"{site}-0").rglob("egress*")).read_text().splitlines()
    sent = [record.get("content", record).get("scalars", {}) for record in map(json.loads, lines)]
    assert {name for scalars in sent for name in scalars.get(f"{site}-rare", ())} == {"loss"}
