"""Which coordinator writes the periodic snapshots."""

import asyncio
import itertools
from collections import Counter
from unittest import mock

import pytest

from lomara.config import load_node_config
from lomara.coordinator.replication.snapshots import SNAPSHOT_INTERVAL_SECONDS, SnapshotWriter
from lomara.core.state import ClusterState
from lomara.deployment.initialize import create_cluster, plan_nodes
from lomara.leadership.controller import Controller


class SnapshotLog:
    def __init__(self):
        self.indexes = [0]

    async def read_snapshot_index(self):
        return self.indexes[-1]

    async def save_snapshot(self, index, data):
        self.indexes.append(index)


@pytest.mark.parametrize("coordinator_count", [3, 5])
@pytest.mark.parametrize("has_follower", [False, True])
async def test_leader_writes_snapshots_only_if_no_follower_does(
    tmp_path, coordinator_count, has_follower
):
    directory = create_cluster(tmp_path, plan_nodes(coordinator_count))
    log, controller = SnapshotLog(), Controller(ClusterState(copy_count=2))
    leader, follower = (
        SnapshotWriter(load_node_config(directory.get_node_directory(name)), log)
        for name in ("node0", "node1")
    )

    with mock.patch.object(leader, "start_saving", wraps=leader.start_saving) as start_saving:
        for interval in range(1, 41):
            controller.state.time = (interval + 0.5) * SNAPSHOT_INTERVAL_SECONDS
            if snapshot := leader.encode_if_due(controller, is_leader=True):
                leader.start_saving(interval, snapshot)
            if has_follower and (snapshot := follower.encode_if_due(controller)):
                follower.start_saving(interval, snapshot)
            await asyncio.sleep(0)

    assert start_saving.called != has_follower
    assert log.indexes[-1] > 40 - 3 * coordinator_count


async def test_cells_save_their_snapshots_at_different_times_and_on_all_nodes(tmp_path):
    cell_count = 12
    directory = create_cluster(tmp_path, plan_nodes(3))
    saves = []  # (time, node), in the second interval.
    for cell, name in itertools.product(range(cell_count), ("node0", "node1", "node2")):
        controller = Controller(ClusterState(copy_count=2, cell=cell))
        writer = SnapshotWriter(load_node_config(directory.get_node_directory(name)), SnapshotLog())
        for step in range(200):
            controller.state.time = step / 100 * SNAPSHOT_INTERVAL_SECONDS
            if writer.encode_if_due(controller) and step >= 100:
                saves.append((controller.state.time, name))

    assert len({time for time, _ in saves}) == len(saves) == cell_count
    assert max(Counter(name for _, name in saves).values()) <= cell_count / 3 + 1
