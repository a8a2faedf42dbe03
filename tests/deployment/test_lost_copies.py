"""What the status and a drain say while real nodes lose their blobs."""

import shutil
from functools import partial
from pathlib import Path

import numpy as np
import pytest
from support.waiting import wait_until

from lomara.deployment.local import LocalCluster
from lomara.deployment.membership import drain_node
from lomara.protocol.errors import LomaraError
from lomara.protocol.tasks import TaskSpec

pytestmark = pytest.mark.slow


def test_drain_is_refused_for_a_last_copy_but_not_for_a_lost_blob(tmp_path: Path) -> None:
    keys = {"dataset": "data", "trainer": "trainer", "train_seconds": 1, "round_seconds": 60}
    spec = TaskSpec(name="task", tenant="tenant", min_updates=1, **keys)
    with (
        LocalCluster.create(tmp_path, 1, 2, separate_aggregators=True) as cluster,
        cluster.create_client() as client,
    ):
        client.submit_task(spec, {"weights": np.ones(4, np.float32)})
        holder, *spare_names = (node.name for node in client.get_status().nodes if node.blob_count)
        assert not spare_names

        def get_holder_status():
            return next(node for node in client.get_status().nodes if node.name == holder)

        cluster.kill_nodes([holder])
        wait_until(lambda: client.get_status().unavailable_blob_count == 1)
        with pytest.raises(LomaraError, match="may hold the last copy of 1 blobs"):
            drain_node(client, holder, timeout=1)
        drain_node(client, holder, timeout=30, accept_data_loss=True)

        client.admin.drain_node(holder, draining=False)
        cluster.start_node(holder)
        wait_until(lambda: client.get_status().under_replicated_blob_count == 0)
        shutil.rmtree(cluster.get_node_directory(holder) / "data")
        wait_until(lambda: "blob directory is missing" in get_holder_status().problem)
        wait_until(lambda: "1 blobs have no known copy" in " ".join(client.get_status().advice))
        # An unmounted disk also has no directory, and keeps its files when the node stops.
        with pytest.raises(LomaraError, match="may hold the last copy of 1 blobs"):
            drain_node(client, holder, timeout=1)
        cluster.kill_nodes([holder])
        wait_until(lambda: get_holder_status().problem == "down")
        assert get_holder_status().last_copy_count == 1
        cluster.start_node(holder)
        drain_node(client, holder, timeout=30)
        client.admin.drain_node(holder, draining=False)
        # A node that never held the lost blob can also be removed without accept_data_loss.
        other = next(x for x in client.get_status().nodes if x.worker_count and x.name != holder)
        drain_node(client, other.name, timeout=30, is_removal=True)
        client.admin.drain_node(other.name, draining=False)

        with pytest.MonkeyPatch.context() as patch, pytest.raises(LomaraError, match="was undone"):
            undo_drain = partial(client.admin.drain_node, draining=False)
            patch.setattr(client.admin, "drain_node", undo_drain)
            drain_node(client, holder, timeout=30)
