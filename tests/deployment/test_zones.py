"""Giving nodes zones, restoring into them, and the verdict on which zones a cluster can lose."""

from collections import Counter

import numpy as np
import pytest
from support.commands import run_lomara
from support.waiting import wait_until
from typer.testing import CliRunner

from lomara.cli.main import app
from lomara.cli.zones import parse_labels
from lomara.client import Client
from lomara.config import CLUSTER_FILE_NAME, load_cluster_config, load_node_config
from lomara.coordinator.zones import assess_zones, summarize_zones
from lomara.deployment.backup import create_backup, restore_backup
from lomara.deployment.initialize import create_cluster, plan_nodes
from lomara.deployment.local import LocalCluster
from lomara.protocol import routes
from lomara.protocol.errors import LomaraError
from lomara.protocol.tasks import TaskSpec
from lomara.storage.blob_store import BLOB_DIRECTORY_NAME, BlobStore


def initialize_cluster(directory, zones, *options):
    arguments = ["init", "--directory", str(directory), *(f"--zone={zone}" for zone in zones)]
    return CliRunner().invoke(app, [*arguments, *options], catch_exceptions=False)


def list_stored_zones(cluster):
    """Return the zones that have a file of each blob, as one sorted string for each blob."""
    zones = {}
    for name in cluster.node_names:
        directory = load_node_config(cluster.get_node_directory(name)).data_directory
        for blob_id in BlobStore(directory / BLOB_DIRECTORY_NAME).list_ids():
            zones.setdefault(blob_id, set()).add(cluster.config.node_zones[name])
    return ["".join(sorted(item)) for item in zones.values()]


def submit_tasks(client, count):
    keys = {"dataset": "data", "trainer": "trainer", "train_seconds": 1, "round_seconds": 60}
    for index in range(count):
        spec = TaskSpec(name=f"task{index}", tenant="tenant", min_updates=1, **keys)
        client.submit_task(spec, {"weights": np.ones(4, np.float32)})


@pytest.mark.parametrize("zones", ["abc", "aabbcc", "abcabc", "aaaabc"])
def test_init_puts_one_coordinator_in_each_zone(tmp_path, zones):
    result = initialize_cluster(tmp_path, zones)

    cluster = load_node_config(tmp_path / "nodes/node0").cluster
    assert list(cluster.node_zones.values()) == list(zones)
    assert [cluster.node_zones[node.name] for node in cluster.coordinators] == ["a", "b", "c"]
    assert "(coordinator, aggregator in zone c)" in result.stdout
    assert result.stderr == ""


def test_init_warns_of_a_zone_that_cannot_be_lost(tmp_path):
    result = initialize_cluster(tmp_path, "aabbbc", "--separate-coordinators")

    assert result.stderr.splitlines() == [
        "warning: the cluster cannot lose zone a: the other zones have 1 of the 2 voting "
        "coordinators that a quorum needs",
        "warning: the cluster cannot lose zone b: the other zones have 1 of the 2 working "
        "aggregators that an update needs",
    ]


@pytest.mark.parametrize(
    ("zones", "options", "expected"),
    [
        ("ab", [], "expected 3 zones.*pass --zone once for each node"),
        (["a,b,c"], [], "expected 3 zones"),
        ("abc", ["--aggregators=4"], "expected 4 zones"),
        ("abcd", [f"--host=127.0.0.{index}" for index in (1, 2, 3)], "expected 3 zones"),
        (["a", "b", ""], [], "`node2`: expected a name.*got ''"),
        (["a", "room 1", "c"], [], "`node1`: expected a name.*got 'room 1'"),
        (["a", "b", "x" * 65], [], "up to 64 letters"),
        (["east", "East", "west"], [], "one spelling of each zone, got 'east' and 'East'"),
    ],
)
def test_init_refuses_invalid_zones_and_creates_nothing(tmp_path, zones, options, expected):
    with pytest.raises(LomaraError, match=expected):
        initialize_cluster(tmp_path, zones, *options)

    assert not any(tmp_path.iterdir())


def test_node_list_has_a_zone_for_every_node_or_no_such_key(tmp_path):
    initialize_cluster(tmp_path, "")
    content = (tmp_path / CLUSTER_FILE_NAME).read_text()
    assert "zone" not in content

    (tmp_path / CLUSTER_FILE_NAME).write_text(f'{content}\n[zones]\nnode1 = "a"\n')

    with pytest.raises(LomaraError, match="got none for node0, node2"):
        load_cluster_config(tmp_path)


@pytest.mark.parametrize("labels", [["node0"], ["node0="], ["=a"], ["node0=a", "node0=b"]])
def test_malformed_labels_are_refused(labels):
    with pytest.raises(LomaraError, match=r"expected (NODE=ZONE|one zone for node0)"):
        parse_labels(labels)


@pytest.mark.parametrize(
    ("voters", "storage_nodes", "confined_counts", "expected"),
    [
        ("012", "012345", {}, {}),
        ("01", "012345", {}, dict.fromkeys("ab", "1 of the 2 voting coordinators")),
        ("012", "013", {}, {"a": "1 of the 2 working aggregators"}),
        ("012", "012345", {"b": 7}, {"b": "7 blobs have no confirmed copy outside it"}),
        ("012", "012345", None, dict.fromkeys("abc", "only a leader")),
    ],
)
def test_zone_can_be_lost_only_with_a_quorum_aggregators_and_copies_outside_it(
    tmp_path, voters, storage_nodes, confined_counts, expected
):
    cluster = create_cluster(tmp_path, plan_nodes(3, 6), zones="abcabc").load_config()
    zones = summarize_zones(cluster, {f"node{x}" for x in storage_nodes}, confined_counts)

    zones = assess_zones(zones, cluster, {f"node{x}" for x in voters})

    reasons = {zone.name: zone.reasons for zone in zones if not zone.can_be_lost}
    assert reasons.keys() == expected.keys()
    assert all(expected[name] in reason for name, (reason,) in reasons.items())


@pytest.mark.slow
def test_copies_follow_the_zones_through_every_change_of_nodes(tmp_path):
    with LocalCluster.create(tmp_path / "cluster", 3, 4) as cluster:

        def run_command(*arguments, error=""):
            result = run_lomara("cluster", *arguments, "--directory", cluster.directory.path)
            assert bool(result.returncode) == bool(error), result.stderr
            assert error in result.stderr
            return result

        def wait_for_zones(expected):
            wait_until(
                lambda: [x.name for x in cluster.get_status().zones if x.can_be_lost] == [*expected]
            )

        pids = [cluster.get_node_pid(name) for name in cluster.node_names]
        with cluster.create_client() as client:
            submit_tasks(client, 24)
        run_command("add", "node4", "--zone=a", error="needs a cluster with zones")
        run_command("relabel", "node0=a", error="got none for node1, node2, node3")
        run_command("relabel", "node0=a", "node1=b", "node2=c", "node3=a")
        run_command("relabel", "node9=a", error="none named 'node9'")
        wait_for_zones("abc")
        assert min(map(len, list_stored_zones(cluster))) == 2
        status = run_lomara("status", "--profile", cluster.directory.operator_directory)
        assert "the cluster can lose any one of a, b, c" in status.stdout

        assert "cannot lose zone b" in run_command("relabel", "node2=b").stderr
        wait_for_zones("a")
        wait_until(lambda: list_stored_zones(cluster) == ["ab"] * 24)
        assert [cluster.get_node_pid(name) for name in cluster.node_names] == pids

        run_command("add", "node4", error="pass --zone with the zone of node4")
        run_command("add", "node4", "--zone=a")
        cluster.start_node("node4")
        cluster.wait_until_ready()
        run_command("remove", "node3")
        assert list_stored_zones(cluster) == ["ab"] * 24
        assert "node3" not in cluster.config.node_zones

        run_command("replace", "node2", "--zone=c")
        wait_for_zones("abc")
        with cluster.create_client() as client:
            details = [item.detail for item in client.admin.get_audit_log()]
            assert "node0=a node1=b node2=b node3=a" in details
            create_backup(client, tmp_path / "backup")
        leader = cluster.config.get_node(cluster.get_status().leader)
        with Client(
            cluster.directory.operator_directory, coordinators=[leader.get_public_address(0)]
        ) as client:
            metrics = client.session.send("GET", routes.GET_METRICS.path, lambda x: x.read())
        assert b'lomara_zone_can_be_lost{zone="c"} 1.0' in metrics

        run_command("relabel", "--clear")
        wait_until(lambda: cluster.get_status().zones == [])

    restored = LocalCluster.create(tmp_path / "restored", zones="xxyyzz")
    state = restore_backup(tmp_path / "backup", restored.directory)
    assert list(map(len, list_stored_zones(restored))) == [2] * 24
    copy_counts = Counter(node for blob in state.blobs.values() for node in blob.copies)
    assert min(copy_counts[name] for name in restored.node_names) >= 7
    with restored:
        wait_until(lambda: [x.can_be_lost for x in restored.get_status().zones] == [True] * 3)
