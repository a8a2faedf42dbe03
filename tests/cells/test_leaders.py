"""The leaders of the cells are spread over the coordinators."""

import pytest
from support.waiting import wait_until

from lomara.deployment.local import LocalCluster

pytestmark = pytest.mark.slow


def test_restarted_node_leads_a_cell_again(tmp_path):
    cluster = LocalCluster.create(tmp_path / "cluster", cell_count=3)
    with cluster, cluster.create_client() as client:

        def get_leaders():
            return {cell.leader for cell in client.get_status().cells}

        cluster.kill_nodes(["node1"])
        wait_until(lambda: get_leaders() == {"node0", "node2"})

        cluster.start_node("node1")

        wait_until(lambda: get_leaders() == set(cluster.node_names), timeout=120)
