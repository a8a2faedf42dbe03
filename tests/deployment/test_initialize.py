import shutil
from pathlib import Path

import pytest
from support.commands import run_lomara

from lomara.config import NodeSettings, NodeSpec, load_node_config
from lomara.coordinator.api.operations.cluster import summarize_cluster
from lomara.core.state import ClusterState
from lomara.deployment.initialize import ClusterDirectory, create_cluster, plan_nodes
from lomara.deployment.local import LocalCluster
from lomara.deployment.membership import connect_operator
from lomara.leadership.controller import Controller
from lomara.protocol.errors import LomaraError
from lomara.security.profile import load_profile


def test_node_directory_works_after_it_is_moved(tmp_path: Path) -> None:
    cluster = create_cluster(tmp_path / "cluster", plan_nodes(3))
    moved_directory = shutil.move(cluster.get_node_directory("node1"), tmp_path / "moved")
    shutil.rmtree(cluster.path)

    config = load_node_config(Path(moved_directory))
    config.credentials.create_server_context()

    assert (config.name, config.listen_host, config.cluster.copy_count) == ("node1", "127.0.0.1", 2)
    assert config.data_directory.is_relative_to(moved_directory)


def test_secrets_are_private_and_only_where_needed(tmp_path: Path) -> None:
    cluster = create_cluster(tmp_path, plan_nodes(1, aggregator_count=2))

    secrets = [*tmp_path.rglob("*.key"), *tmp_path.rglob("*.secret")]

    assert {path.stat().st_mode & 0o777 for path in secrets} == {0o600}
    holders = {
        name: {path.parent.name for path in secrets if path.name == name}
        for name in ("node-ca.key", "client-ca.key")
    }
    assert holders == {"node-ca.key": {"authority"}, "client-ca.key": {"authority", "node0"}}
    assert load_profile(cluster.operator_directory).credentials.load_identity().role == "operator"


def test_nodes_on_one_host_get_disjoint_ports() -> None:
    nodes = plan_nodes(3, aggregator_count=5, worker_count=4)

    ports = [node.base_port + offset for node in nodes for offset in range(node.port_count)]

    assert len(set(ports)) == len(ports)


def test_node_on_another_loopback_address_listens_there(tmp_path: Path) -> None:
    hosts = ["127.0.0.2", "127.0.0.3", "127.0.0.4"]
    cluster = create_cluster(tmp_path / "cluster", plan_nodes(3, hosts=hosts))

    assert load_node_config(cluster.get_node_directory("node1")).listen_host == "127.0.0.3"


def test_existing_cluster_is_never_overwritten(tmp_path: Path) -> None:
    cluster = create_cluster(tmp_path, plan_nodes(1))
    expected = cluster.node_authority_path.read_bytes()

    with pytest.raises(LomaraError, match="not empty"):
        create_cluster(tmp_path, plan_nodes(1))

    assert cluster.node_authority_path.read_bytes() == expected


@pytest.mark.parametrize(
    ("plan", "options", "expected"),
    [
        ({"coordinator_count": 2}, {}, "odd number"),
        ({"coordinator_count": 3, "aggregator_count": 1}, {}, "copy_count=2"),
        ({"coordinator_count": 3, "hosts": ["node.example"]}, {}, "expected 3 hosts"),
        ({"coordinator_count": 1, "hosts": ["node.example"]}, {"insecure": True}, "loopback"),
        ({"coordinator_count": 1, "hosts": ["node.example:7400"]}, {}, "or a port"),
        ({"coordinator_count": 1, "hosts": ["192.0.2.1:7400"]}, {}, "or a port"),
        ({"coordinator_count": 1, "hosts": ["https://node.example"]}, {}, "without a scheme"),
        ({"hosts": ["a", "b", "c"], "separate_coordinators": True}, {}, "expected 6 hosts"),
        ({"coordinator_count": 1, "base_port": 65530}, {}, "65535"),
        ({"coordinator_count": 1}, {"time_scale": 0}, "time_scale"),
    ],
)
def test_invalid_cluster_writes_nothing(
    tmp_path: Path, plan: dict, options: dict, expected: str
) -> None:
    with pytest.raises(LomaraError, match=expected):
        create_cluster(tmp_path, plan_nodes(**plan), **options)

    assert list(tmp_path.iterdir()) == []


def test_insecure_node_refuses_a_public_listener(tmp_path: Path) -> None:
    settings = NodeSettings(listen_host="0.0.0.0")
    cluster = create_cluster(tmp_path, plan_nodes(1), insecure=True, settings=settings)

    with pytest.raises(LomaraError, match="loopback listen_host"):
        load_node_config(cluster.get_node_directory("node0"))


def test_node_paths_start_at_the_home_directory(tmp_path: Path, monkeypatch) -> None:
    monkeypatch.setenv("HOME", str(tmp_path))
    settings = NodeSettings(data_directory="~/data", spool_directory="$HOME/spool")
    cluster = create_cluster(tmp_path / "cluster", plan_nodes(1), settings=settings)

    config = load_node_config(cluster.get_node_directory("node0"))

    assert (config.data_directory, config.spool_directory) == (
        tmp_path / "data",
        tmp_path / "spool",
    )
    assert (tmp_path / "data/bootstrap").exists()


@pytest.mark.parametrize("host", ["::", "::1", "2001:db8::7", "::ffff:192.0.2.1", "a-1.example"])
def test_host_may_be_a_name_or_an_ipv6_address(host: str) -> None:
    assert plan_nodes(1, hosts=[host])[0].host == host


def test_cluster_for_several_machines_does_not_start_on_one(tmp_path: Path) -> None:
    nodes = plan_nodes(3, hosts=["127.0.0.2", "127.0.0.3", "127.0.0.4"])
    directory = create_cluster(tmp_path, nodes, settings=NodeSettings(listen_host="0.0.0.0"))
    expected = set(tmp_path.rglob("*"))

    with pytest.raises(LomaraError, match="node0 and node1 both listen"), LocalCluster(directory):
        pass

    assert set(tmp_path.rglob("*")) == expected


def test_cluster_directory_is_not_taken_for_a_node_directory(tmp_path: Path) -> None:
    create_cluster(tmp_path, plan_nodes(1))

    with pytest.raises(LomaraError, match="is a cluster directory"):
        load_node_config(tmp_path)


async def test_node_of_a_cluster_on_several_machines_needs_a_host(tmp_path: Path) -> None:
    directory = create_cluster(tmp_path, plan_nodes(1, hosts=["node.example"]))

    async with connect_operator(directory) as operator:
        with pytest.raises(LomaraError, match="pass --host"):
            await operator.add_node(NodeSpec(name="extra", roles=("aggregator",)))


@pytest.mark.parametrize(("host_count", "aggregator_count"), [(0, 3), (7, 4)])
def test_separate_coordinators_have_no_workers(
    tmp_path: Path, host_count: int, aggregator_count: int
) -> None:
    hosts = [f"--host=127.0.0.{index + 2}" for index in range(host_count)]

    result = run_lomara("init", "--directory", tmp_path, "--separate-coordinators", *hosts)

    assert result.returncode == 0, result.stderr
    roles = [node.roles for node in ClusterDirectory(tmp_path).load_config().nodes]
    assert roles == [("coordinator",)] * 3 + [("aggregator",)] * aggregator_count


@pytest.mark.parametrize(
    "arguments",
    [
        ["init", "--separate-coordinators", "--aggregators=2"],
        ["init", "--coordinators=5", "--aggregators=4"],
        ["up", "--aggregators=2"],
    ],
)
def test_layout_that_stops_with_f_nodes_down_is_refused(tmp_path: Path, arguments) -> None:
    result = run_lomara(*arguments, "--directory", tmp_path)

    assert result.returncode == 1
    assert "aggregator nodes to keep storing updates" in result.stderr
    assert not any(tmp_path.iterdir())


@pytest.mark.parametrize("aggregator_count", [2, 3])
def test_existing_layout_loads_and_says_what_it_lacks(tmp_path: Path, aggregator_count) -> None:
    cluster = create_cluster(tmp_path, plan_nodes(3, aggregator_count))
    config = load_node_config(cluster.get_node_directory("node0"))

    status = summarize_cluster(Controller(ClusterState(copy_count=2)), config, is_leader=True)

    assert ("Add 1 with `lomara cluster add`" in " ".join(status.advice)) == (aggregator_count == 2)
