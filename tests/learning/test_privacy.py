"""Differential privacy on real agents whose sites require it."""

import json

import numpy as np
import pytest
from msgspec.structs import replace
from support.three_sites import BOX_NAMES, create_spec, run_three_sites
from support.waiting import wait_until

from lomara.coordinator.api.accountant import compute_epsilon
from lomara.protocol.errors import LomaraError
from lomara.protocol.tasks import OptimizerSpec, PrivacySpec

pytestmark = pytest.mark.slow

SIZE = 40_000
MODEL = {"weight": np.zeros(SIZE, np.float32), "count": np.array(7)}
# Steps far above the clip, and a sample count that must not be published.
CONFIG = {"a_step": 50.0, "b_step": 900.0, "c_step": 7.0, "b_count": 987_654}


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    return tmp_path_factory.mktemp("boxes")


@pytest.fixture(scope="module")
def client(cluster, directory):
    with run_three_sites(
        cluster, directory, privacy={"max_epsilon": 300, "min_boxes": 3}
    ) as client:
        yield client


def run_task(client, name, privacy, **fields):
    client.submit_task(create_spec(name, privacy=privacy, config=CONFIG, **fields), MODEL)
    return wait_for_changes(client, name)


def wait_for_changes(client, name):
    """Return each version's change of `weight`."""
    numbers = [0, *(version.number for version in client.watch_task(name, timeout_seconds=60))]
    return np.diff([client.pull_model(name, n).to_numpy()["weight"] for n in numbers], axis=0)


def assert_clipped_and_noised_once(steps, clip_norm, noise_multiplier):
    deviation = noise_multiplier * clip_norm / len(BOX_NAMES)
    for step in steps:
        # Each limit is over 6 standard errors.
        assert step.mean() == pytest.approx(clip_norm / SIZE**0.5, abs=0.035 * deviation)
        assert step.std() == pytest.approx(deviation, rel=0.025)
    assert abs(np.corrcoef(steps[:2])[0, 1]) < 0.035


@pytest.mark.parametrize("encoding", ["native", "bfloat16", "int8"])
def test_versions_are_clipped_and_noised(client, encoding):
    privacy = PrivacySpec(clip_norm=2.0, max_epsilon=300, noise_multiplier=0.15)

    assert_clipped_and_noised_once(run_task(client, encoding, privacy, encoding=encoding), 2, 0.15)


def test_task_stops_at_its_budget_and_publishes_nothing_else(client, directory):
    privacy = PrivacySpec(clip_norm=1.0, max_epsilon=4.0, noise_multiplier=5.0)
    steps = run_task(
        client, "budget", privacy, max_versions=None, optimizer=OptimizerSpec("fedadam")
    )

    detail, versions = client.get_task("budget"), client.list_versions("budget")
    expected = [compute_epsilon(5.0, count, 1e-6) for count in range(1, len(steps) + 2)]
    assert [version.epsilon for version in versions] == [0, *expected[:-1]]
    assert detail.privacy.epsilon == expected[-2] <= 4.0 < expected[-1]
    assert detail.status == "finished"
    for max_versions in (len(steps) + 1, 10**6):
        with pytest.raises(LomaraError, match="privacy budget"):
            client.update_task("budget", {"max_versions": max_versions})
    with pytest.raises(LomaraError, match="`privacy` cannot change"):
        client.update_task("budget", {"privacy": {"max_epsilon": 9}})

    manifest = client.get_manifest("budget")
    assert {(item.sample_count, item.weight) for item in manifest.updates} == {(1, 1)}
    assert (manifest.total_weight, manifest.noise_deviation) == (3, 5.0)
    assert manifest.integer_limits is None
    assert all(not version.metrics and not version.evaluation for version in versions)
    assert client.pull_model("budget").to_numpy()["count"] == 7
    entries = map(json.loads, (directory / "b/lomara-agent/egress.jsonl").read_text().splitlines())
    updates = [entry for entry in entries if entry["message"] == "update"]
    assert updates and all((x["sample_count"], x["scalars"]) == (1, {}) for x in updates)


def test_exception_class_of_a_private_task_is_withheld(client):
    privacy = PrivacySpec(clip_norm=1.0, max_epsilon=4.0)
    client.submit_task(create_spec("raising", privacy=privacy, config={"a_step": "text"}), MODEL)
    wait_until(lambda: client.get_task("raising").error_counts)

    assert client.get_task("raising").error_counts.keys() == {"trainer_failed"}
    client.cancel_task("raising")


@pytest.mark.parametrize(
    ("name", "fields", "rule"),
    [
        ("exact", {}, "max_epsilon <= 300"),
        ("weak", {"privacy": PrivacySpec(1.0, 301)}, "max_epsilon <= 300"),
        ("leaky", {"privacy": PrivacySpec(1.0, 1.0, delta=0.01)}, "delta <= 1e-05"),
        ("thin", {"privacy": PrivacySpec(1.0, 1.0), "min_updates": 2}, "min_updates >= 3"),
        ("judge", {"max_versions": 0, "evaluation_box_count": 3}, "max_epsilon <= 300"),
    ],
)
def test_site_leases_no_task_that_breaks_its_rules(client, name, fields, rule):
    response = client.submit_task(create_spec(name, **fields), MODEL)
    run_task(client, f"after-{name}", PrivacySpec(1.0, 1.0), max_versions=1)

    detail = client.get_task(name)
    assert rule in response.warnings[0] and rule in detail.share.reason
    assert (detail.acknowledged_count, detail.latest.evaluation_count) == (0, 0)
    assert detail.error_counts == {}


def test_noise_is_added_once_through_a_failover(start_cluster, tmp_path):
    cluster = start_cluster().cluster
    privacy = PrivacySpec(clip_norm=2.0, max_epsilon=1000, noise_multiplier=0.3)
    spec = create_spec("failover", privacy=privacy, config=CONFIG, max_versions=15)
    with run_three_sites(cluster, tmp_path) as client:
        client.submit_task(replace(spec, retain_versions=21), MODEL)
        leader = client.get_status().leader
        wait_until(lambda: client.get_version("failover").number > 0)
        cluster.kill_nodes([leader])
        client.update_task("failover", {"max_versions": 20})
        steps = wait_for_changes(client, "failover")

    assert len(steps) == 20
    assert_clipped_and_noised_once(steps, 2, 0.3)
