"""The node list and the log after a forced recovery, a restore or a removal."""

import contextlib
import shutil
from pathlib import Path
from unittest import mock

import msgspec
import pytest
from msgspec import UNSET
from msgspec.structs import replace
from support.etcd import EtcdCluster, acquire_log, run_etcd_cluster, wait_until
from support.restores import Deployment

from lomara.config import BOOTSTRAP_FILE_NAME, CLUSTER_FILE_NAME, ClusterConfig, NodeSpec
from lomara.consensus.endpoints import create_etcd_client
from lomara.consensus.keys import CLUSTER_KEY
from lomara.consensus.log import SEED_FILE_NAME
from lomara.consensus.messages import put_key
from lomara.core.commands import SetRevoked
from lomara.deployment.backup import restore_backup
from lomara.deployment.initialize import plan_nodes
from lomara.deployment.local import LocalCluster
from lomara.deployment.membership import ClusterOperator, connect_operator
from lomara.deployment.node_list import EARLIER_LIST_DELAY_SECONDS, NodeListSelector
from lomara.leadership.formats import decode_snapshot
from lomara.protocol.errors import LomaraError
from lomara.runtime.toml import save_toml

pytestmark = pytest.mark.slow


async def recover_quorum(etcd, *survivor_names):
    async def have_no_quorum():
        statuses = await etcd.get_statuses()
        is_complete = sorted(statuses) == list(survivor_names)
        return is_complete and all(status.state != "voter" for status in statuses.values())

    await wait_until(have_no_quorum)
    async with connect_operator(etcd.local.directory) as operator:
        return await operator.recover_quorum()


async def store_node_list(etcd, cluster):
    async with create_etcd_client(etcd.get_config("node0")) as client:
        await client.write([], [put_key(CLUSTER_KEY, msgspec.json.encode(cluster))], timeout=60)


@pytest.fixture(autouse=True)
def extend_status_timeout(monkeypatch: pytest.MonkeyPatch) -> None:
    """On an overloaded machine, a running supervisor must not count as a lost one."""
    monkeypatch.setattr("lomara.consensus.peers.STATUS_TIMEOUT_SECONDS", 30)


@pytest.fixture
def etcd(request, tmp_path):
    with run_etcd_cluster(tmp_path / "cluster", getattr(request, "param", 3)) as cluster:
        yield cluster


@pytest.mark.parametrize("source", ["cluster_directory", "survivor_file", "survivor_log"])
async def test_recovery_from_a_minority_keeps_the_latest_node_list(etcd, source):
    initial = etcd.local.directory.load_config()
    added = NodeSpec(name="added", roles=("aggregator",), base_port=1)
    latest = replace(initial, nodes=(*initial.nodes, added), revoked_node_serials=("ab",))
    await store_node_list(etcd, latest if source == "survivor_log" else initial)
    await etcd.commit("node2", b"confirmed")
    etcd.kill(*etcd.names)
    if source != "survivor_log":
        is_survivor = source == "survivor_file"
        directory = etcd.get_directory("node2") if is_survivor else etcd.local.directory.path
        save_toml(directory / CLUSTER_FILE_NAME, latest)
    etcd.start("node2")

    await recover_quorum(etcd, "node2")

    membership = await etcd.read_membership("node2")
    assert membership.stored_cluster
    assert membership.cluster == latest
    assert await etcd.read("node2") == [b"confirmed"]


async def test_recovery_from_a_minority_keeps_a_removal_by_the_first_release(etcd):
    """Such a removal revoked no serial, so the earlier list has the higher version."""
    current = etcd.local.directory.load_config()
    removed = NodeSpec(name="removed", roles=("aggregator",), base_port=1)
    await store_node_list(etcd, current)
    await etcd.commit("node2", b"confirmed")
    etcd.kill(*etcd.names)
    earlier = replace(current, nodes=(*current.nodes, removed))
    save_toml(etcd.local.directory.path / CLUSTER_FILE_NAME, earlier)
    etcd.start("node2")

    await recover_quorum(etcd, "node2")

    assert (await etcd.read_membership("node2")).cluster == current


async def test_recovery_from_a_minority_keeps_a_changed_worker_count(etcd):
    await store_node_list(etcd, etcd.local.directory.load_config())
    await etcd.commit("node2", b"confirmed")
    etcd.kill(*etcd.names)
    operator = ClusterOperator(etcd.local.directory, mock.AsyncMock(), mock.AsyncMock())
    cluster = etcd.local.directory.load_config()
    with mock.patch.object(operator, "_wait_for_audit"):  # The survivor misses this commit.
        node = replace(cluster.nodes[0], base_port=1, worker_count=2)
        await operator._admit_node(mock.AsyncMock(cluster=cluster), node, None, None)
    etcd.start("node2")

    await recover_quorum(etcd, "node2")

    assert (await etcd.read_membership("node2")).cluster.nodes[0] == node


@pytest.mark.parametrize(
    ("is_stored", "serials", "is_applied"),
    [
        (True, ("ab",), True),
        (False, UNSET, True),
        (True, UNSET, False),  # The directory may precede a removal by the first release.
    ],
)
async def test_recovery_from_a_majority_keeps_the_latest_node_list(
    etcd, is_stored, serials, is_applied
):
    """The logs lack the change, as when one survivor missed it and the other's disk is old."""
    initial = etcd.local.directory.load_config()
    added = NodeSpec(name="added", roles=("aggregator",), base_port=1)
    latest = replace(initial, nodes=(*initial.nodes, added), revoked_node_serials=serials)
    if is_stored:
        await store_node_list(etcd, initial)
    await etcd.commit("node2", b"confirmed")
    etcd.kill(*etcd.names)
    save_toml(etcd.local.directory.path / CLUSTER_FILE_NAME, latest)
    etcd.start("node1", "node2")

    await recover_quorum(etcd, "node1", "node2")

    await etcd.wait_for_voters("node1", "node2")
    membership = await etcd.read_membership("node2")
    assert membership.stored_cluster
    assert membership.cluster == (latest if is_applied else initial)
    assert await etcd.read("node2") == [b"confirmed"]


def test_node_applies_an_earlier_list_only_after_a_delay():
    known = ClusterConfig(
        format_version=1, cluster_id="id", copy_count=2, nodes=tuple(plan_nodes(3, 4))
    )
    earlier = replace(known, nodes=known.nodes[:3])
    later = replace(earlier, revoked_node_serials=("ab",))
    selector = NodeListSelector()

    assert selector.select_list(known, earlier, now=0) == known
    assert selector.select_list(known, later, now=1) == later
    assert selector.select_list(known, earlier, now=100) == known
    assert selector.select_list(known, earlier, now=99 + EARLIER_LIST_DELAY_SECONDS) == known
    assert selector.select_list(known, earlier, now=101 + EARLIER_LIST_DELAY_SECONDS) == earlier


@pytest.mark.parametrize("survivor_names", [("node1",), ("node0", "node2")])
async def test_recovery_starts_a_restored_cluster_without_its_lost_coordinators(
    etcd, tmp_path, survivor_names
):
    original = Deployment(tmp_path / "original")
    original.controller.apply(SetRevoked("user", "maya", True))
    backup_directory = await original.create_backup()
    etcd.kill(*etcd.names)
    for name in etcd.names:
        shutil.rmtree(etcd.get_directory(name) / "data")
    restore_backup(backup_directory, etcd.local.directory)
    etcd.start(*survivor_names)

    lost_names = await recover_quorum(etcd, *survivor_names)

    assert lost_names == [name for name in etcd.names if name not in survivor_names]
    await etcd.wait_for_voters(*survivor_names)
    etcd.start(*lost_names)
    await etcd.wait_for_voters(*etcd.names)
    async with etcd.open_log(lost_names[0]) as log:
        await acquire_log(log)  # Waits for any election.
        snapshot, _ = await log.load()
    assert decode_snapshot(snapshot)[0].revoked["user"] == ["maya"]


@pytest.mark.parametrize("cause", ["discarded_seed", "lost_data", "earlier_release"])
async def test_recovery_refuses_a_seed_that_may_be_outdated(etcd, tmp_path, cause):
    backup_directory = await Deployment(tmp_path / "original").create_backup()
    etcd.kill(*etcd.names)
    for name in etcd.names:
        shutil.rmtree(etcd.get_directory(name) / "data")
    restore_backup(backup_directory, etcd.local.directory)
    if cause == "discarded_seed":
        for name in (BOOTSTRAP_FILE_NAME, SEED_FILE_NAME):
            (etcd.get_directory("node0") / "data" / name).unlink()
    elif cause == "lost_data":
        shutil.rmtree(etcd.get_directory("node0") / "data")
    else:  # Its restore wrote no history.
        for name in etcd.names:
            shutil.rmtree(etcd.get_directory(name) / "data" / "etcd")
    etcd.start("node0", "node1")

    with pytest.raises(LomaraError, match=r"no log on.*lomara restore"):
        await recover_quorum(etcd, "node0", "node1")


async def test_recovery_does_not_form_an_empty_cluster(tmp_path: Path):
    """A node directory from `lomara init` may be the replacement of a coordinator with data."""
    with contextlib.closing(LocalCluster.create(tmp_path)) as local:
        etcd = EtcdCluster(local)
        etcd.start("node0", "node1")

        with pytest.raises(LomaraError, match="no log on"):
            await recover_quorum(etcd, "node0", "node1")


@pytest.mark.parametrize("etcd", [5], indirect=True)
async def test_voter_of_an_unlisted_node_is_removed(etcd):
    cluster = etcd.local.directory.load_config()
    etcd.kill("node4")
    await store_node_list(etcd, replace(cluster, nodes=cluster.nodes[:4]))

    async def has_only_listed_members():
        members = (await etcd.read_membership("node0")).members
        return sorted(member.name for member in members) == etcd.names[:4]

    await wait_until(has_only_listed_members)
