"""A node that starts while its disk is not mounted."""

import asyncio
import shutil

import numpy as np
import pytest
from support.waiting import wait_until

from lomara.client import TaskSpec
from lomara.deployment.initialize import ClusterDirectory
from lomara.deployment.local import LocalCluster
from lomara.deployment.membership import connect_operator, drain_node
from lomara.protocol.errors import LomaraError

pytestmark = pytest.mark.slow


async def remove_node(directory, name, **options):
    async with connect_operator(ClusterDirectory(directory)) as operator:
        await operator.remove_node(name, 30, **options)


@pytest.mark.parametrize("is_disk_lost", [False, True])
def test_removal_is_refused_while_an_unmounted_disk_has_the_last_copy(tmp_path, is_disk_lost):
    keys = {"dataset": "data", "trainer": "trainer", "train_seconds": 1, "round_seconds": 60}
    spec = TaskSpec(name="task", tenant="tenant", min_updates=1, **keys)
    with (
        LocalCluster.create(tmp_path, 1, 2, separate_aggregators=True) as cluster,
        cluster.create_client() as client,
    ):
        client.submit_task(spec, {"weights": np.ones(4, np.float32)})
        wait_until(lambda: any(node.blob_count for node in client.get_status().nodes))
        (holder,) = (node.name for node in client.get_status().nodes if node.blob_count)

        def has_listed_empty_disk():
            status = client.get_status()
            node = next(node for node in status.nodes if node.name == holder)
            return status.unavailable_blob_count and not (node.problem or node.blob_count)

        cluster.kill_nodes([holder])
        (cluster.get_node_directory(holder) / "data").rename(tmp_path / "unmounted")
        cluster.start_node(holder)
        wait_until(has_listed_empty_disk)

        assert drain_node(client, holder, timeout=30) == 1  # It can be stopped for maintenance.
        with pytest.raises(LomaraError, match="last copy of 1 blobs"):
            asyncio.run(remove_node(tmp_path, holder))
        if is_disk_lost:
            asyncio.run(remove_node(tmp_path, holder, accept_data_loss=True))
            wait_until(lambda: all(node.name != holder for node in client.get_status().nodes))
            return

        cluster.kill_nodes([holder])
        shutil.rmtree(cluster.get_node_directory(holder) / "data")
        (tmp_path / "unmounted").rename(cluster.get_node_directory(holder) / "data")
        cluster.start_node(holder)
        wait_until(lambda: not client.get_status().unavailable_blob_count)
        drain_node(client, holder, timeout=30)
        assert not client.get_status().under_replicated_blob_count
        asyncio.run(remove_node(tmp_path, holder))
