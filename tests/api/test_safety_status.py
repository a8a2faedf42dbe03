"""The status permits a stop only from counts that follow the last change, and working disks."""

import msgspec
import pytest

from lomara.coordinator.api import local_handlers
from lomara.core.commands import SetZones
from lomara.deployment.maintenance import list_stop_blockers
from lomara.protocol import api, link, routes
from lomara.protocol.errors import LomaraError
from lomara.protocol.health import WorkerHealth
from lomara.runtime.toml import save_toml
from lomara.testing.api_cluster import AGGREGATORS, COORDINATORS, wait_until

ZONES = dict(zip(COORDINATORS + AGGREGATORS, "abcabc", strict=True))


@pytest.fixture
async def cluster(api_cluster, monkeypatch):
    """Any one of its nodes can be stopped."""

    async def find_voters(self):
        return set(COORDINATORS)

    monkeypatch.setattr(local_handlers.LocalHandlers, "find_voters", find_voters)
    monkeypatch.setattr(local_handlers, "STATUS_TIMEOUT_SECONDS", 30.0)
    monkeypatch.setattr(local_handlers, "PROBE_TIMEOUT_SECONDS", 30.0)
    for node in AGGREGATORS:
        api_cluster.report(link.Inventory(api_cluster.state.time + 3600, []), node=node)
    assert list_stop_blockers(await get_status(api_cluster)) == []
    return api_cluster


async def get_status(cluster):
    return msgspec.json.decode((await cluster.call(routes.GET_STATUS)).body, type=api.ClusterStatus)


def commit_node_list(cluster, **changes):
    node_list = msgspec.structs.replace(cluster.directory.load_config(), **changes)

    async def read_node_list():
        return node_list

    for log in cluster.logs.values():
        log.read_node_list = read_node_list
    return node_list


async def test_no_zone_can_be_lost_until_the_leader_counts_with_the_new_labels(cluster):
    node_list = commit_node_list(cluster, zones=ZONES)
    assert "last change" in list_stop_blockers(await get_status(cluster))[0]

    for name, driver in cluster.drivers.items():
        save_toml(cluster.directory.get_node_directory(name) / "cluster.toml", node_list)
        await wait_until(lambda driver=driver: driver._config.cluster.node_zones)
    status = await get_status(cluster)
    assert [(x.can_be_lost, x.confined_blob_count) for x in status.zones] == [(False, None)] * 3

    await cluster.drivers[cluster.leader].execute(SetZones(ZONES))
    status = await get_status(cluster)
    assert [zone.can_be_lost for zone in status.zones] == [True] * 3
    assert list_stop_blockers(status) == []


@pytest.mark.parametrize("key", ["copy_count", "nodes", "cells"])
async def test_other_change_blocks_a_stop_until_the_leaders_have_it(cluster, key):
    nodes = cluster.directory.load_config().nodes
    added = msgspec.structs.replace(nodes[-1], name="added")
    values = {"copy_count": 3, "nodes": (*nodes, added), "cells": 2}
    commit_node_list(cluster, **{key: values[key]})
    assert list_stop_blockers(await get_status(cluster))


async def test_unreadable_node_list_blocks_a_stop(cluster):
    async def read_node_list():
        raise LomaraError("no_quorum", "etcd does not answer")

    cluster.logs[cluster.follower].read_node_list = read_node_list
    assert "cannot be read" in list_stop_blockers(await get_status(cluster))[0]


async def test_full_disk_blocks_a_stop(cluster):
    problem, worker = "its disk takes no copies", cluster.state.workers["store1/0"]
    controller = cluster.drivers[cluster.leader].controller
    credits = controller.credits.accounts["store1/0"].credits
    credits = msgspec.structs.replace(
        credits, leases_per_second=1e6, health=WorkerHealth(disk_problem=problem)
    )
    controller.receive("store1/0", worker.session, link.ReportFrame(0, [], credits))

    status = await get_status(cluster)
    assert [node.name for node in status.nodes if node.is_storing] == ["store0", "store2"]
    assert list_stop_blockers(status) == [f"store1: {problem}"]
