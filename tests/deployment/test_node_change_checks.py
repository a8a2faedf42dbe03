"""Node changes beside a revoked operator, and beside another change."""

from pathlib import Path

import pytest
from support.etcd import run_etcd_cluster

from lomara.client import Client
from lomara.config import NodeSpec
from lomara.deployment.local import LocalCluster
from lomara.deployment.membership import connect_operator
from lomara.protocol.errors import LomaraError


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
