"""Node changes beside a revoked operator, another change or a lost node, and with bad hosts."""

from pathlib import Path

import msgspec
import pytest
from support.etcd import run_etcd_cluster

from lomara.client import Client
from lomara.config import NodeSpec
from lomara.core.cluster.access_record import ACCESS_RECORD_FILE_NAME, AccessRecord
from lomara.deployment.initialize import plan_nodes
from lomara.deployment.local import LocalCluster
from lomara.deployment.membership import connect_operator
from lomara.gateway.policy import GatewayPolicy
from lomara.protocol.errors import LomaraError

pytestmark = pytest.mark.slow


@pytest.fixture
def etcd(tmp_path: Path):
    with run_etcd_cluster(tmp_path, 3) as cluster:
        yield cluster


async def test_nodes_change_after_the_first_operator_is_revoked(tmp_path: Path) -> None:
    with LocalCluster.create(tmp_path / "cluster", 1) as cluster:
        with cluster.create_client() as client:
            client.admin.create_user("olga", "operator", tmp_path / "olga")
        with Client(tmp_path / "olga") as client:
            client.admin.set_revocation("user", "operator")

        async with connect_operator(cluster.directory) as operator:
            await operator.add_node(NodeSpec(name="storage", roles=("aggregator",)))
            await operator.remove_node("storage", drain_timeout=60)

        assert cluster.node_names == ["node0"]


async def test_replaced_coordinator_that_has_not_exited_is_no_part_of_a_quorum(etcd) -> None:
    """Without a node process, a supervisor never exits."""
    async with connect_operator(etcd.local.directory) as operator:
        await operator.replace_node("node0", worker_count=2)

        with pytest.raises(LomaraError, match=r"First start or replace.* node0"):
            await operator.replace_node("node1", worker_count=2)


async def test_refused_change_of_a_sole_coordinator_names_the_cause(tmp_path: Path) -> None:
    with LocalCluster.create(tmp_path / "cluster", 1) as cluster:
        async with connect_operator(cluster.directory) as operator:
            with pytest.raises(LomaraError, match="node0 is the only known coordinator"):
                await operator.replace_node("node0", worker_count=2)


@pytest.mark.parametrize("host", ["a..test", "a" * 64 + ".test", "1::2::3"])
def test_malformed_host_of_a_new_cluster_or_a_gateway_is_refused(host: str) -> None:
    with pytest.raises(LomaraError, match="Expected a DNS name"):
        plan_nodes(1, hosts=[host])
    with pytest.raises(ValueError, match="Expected a DNS name"):
        GatewayPolicy(host=host)


async def test_malformed_host_of_a_node_change_is_refused(etcd) -> None:
    host = "a..test"
    async with connect_operator(etcd.local.directory) as operator:
        with pytest.raises(LomaraError, match="Expected a DNS name"):
            await operator.add_node(NodeSpec(name="added"), host, listen_host="0.0.0.0")
        with pytest.raises(LomaraError, match="Expected a DNS name"):
            await operator.replace_node("node0", host, listen_host="0.0.0.0")
    assert (await etcd.read_membership("node0")).stored_cluster is None


async def test_revocation_succeeds_before_a_lost_coordinators_successor_starts(tmp_path) -> None:
    with LocalCluster.create(tmp_path / "cluster", 3) as cluster:
        with cluster.create_client() as client:
            client.admin.create_user("olga", "operator", tmp_path / "olga")
        async with connect_operator(cluster.directory) as operator:
            await operator.add_node(NodeSpec(name="added", roles=("coordinator",)))
        cluster.kill_nodes(["node2"])

        with Client(cluster.directory.operator_directory, retry_seconds=60) as client:
            client.admin.set_revocation("user", "olga")

        for name in ("node0", "node1"):
            path = cluster.get_node_directory(name) / ACCESS_RECORD_FILE_NAME
            record = msgspec.json.decode(path.read_bytes(), type=AccessRecord)
            assert "olga" in str(record.rules.revoked)
