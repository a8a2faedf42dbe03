"""Cold starts of real etcd members after changes of the nodes, recoveries and restores."""

import asyncio
import contextlib
from collections.abc import Iterator
from pathlib import Path

import msgspec
import pytest
from support.etcd import (
    EtcdCluster,
    run_etcd_cluster,
    wait_until,
    write_etcd_wrapper,
)

from lomara.config import CLUSTER_FILE_NAME, NODE_FILE_NAME, NodeSpec
from lomara.consensus.client import EtcdError
from lomara.consensus.endpoints import create_etcd_client, get_client_url
from lomara.consensus.keys import PREFIX
from lomara.consensus.log import SEED_FILE_NAME
from lomara.consensus.membership import Membership, read_membership
from lomara.consensus.messages import TransactionResult, put_key
from lomara.core.state import ClusterState
from lomara.deployment.backup import restore_backup
from lomara.deployment.backup_snapshots import write_snapshots
from lomara.deployment.membership import connect_operator
from lomara.deployment.ports import PortAllocator
from lomara.leadership.controller import Controller
from lomara.protocol.errors import LomaraError
from lomara.runtime.toml import save_toml
from lomara.simulation.faults.disks import copy_disk, roll_back_disk, wipe_disk

pytestmark = pytest.mark.slow

TIMEOUT_SECONDS = 90
TEST_KEY = PREFIX + b"test"


@pytest.fixture
def etcd(request: pytest.FixtureRequest, tmp_path: Path) -> Iterator[EtcdCluster]:
    with run_etcd_cluster(tmp_path / "cluster", getattr(request, "param", 3)) as cluster:
        yield cluster


async def restart_nodes(etcd: EtcdCluster, *names: str) -> None:
    etcd.start(*names)
    await etcd.wait_for_voters(*names)


async def recover_quorum(etcd: EtcdCluster, *names: str) -> list[str]:
    async def have_started() -> bool:
        return (await etcd.get_statuses()).keys() == set(names)

    etcd.start(*names)
    await wait_until(have_started)
    async with connect_operator(etcd.local.directory) as operator:
        return await operator.recover_quorum()


def distribute_node_list(etcd: EtcdCluster, *names: str) -> None:
    """Do the work of the node process, which these clusters lack."""
    for name in names:
        save_toml(etcd.get_directory(name) / CLUSTER_FILE_NAME, etcd.local.directory.load_config())


def make_log_unreadable(etcd: EtcdCluster, name: str) -> None:
    (path,) = etcd.get_config(name).data_directory.glob("etcd/member/wal/*.wal")
    path.unlink()
    path.symlink_to(path.name)


def restore_empty_backup(etcd: EtcdCluster, backup_directory: Path) -> None:
    snapshot = Controller(ClusterState(copy_count=2, time_scale=1.0)).save()
    write_snapshots(backup_directory, [snapshot])
    for name in etcd.names:
        wipe_disk(etcd.get_directory(name))
    restore_backup(backup_directory, etcd.local.directory, accept_lost_revocations=True)


async def test_added_coordinator_does_not_count_before_it_votes(etcd: EtcdCluster) -> None:
    etcd.kill("node1")
    await etcd.commit("node0", b"confirmed")
    etcd.kill("node0", "node2")
    wipe_disk(etcd.get_directory("node0"))
    directory = etcd.local.directory
    with contextlib.closing(PortAllocator()) as ports:
        node = NodeSpec(name="node3", roles=("coordinator",), base_port=ports.allocate_range(10))
        cluster = directory.load_config()
        cluster = msgspec.structs.replace(cluster, nodes=(*cluster.nodes, node))
        save_toml(directory.path / CLUSTER_FILE_NAME, cluster)
        directory.create_node_directory("node3")
        distribute_node_list(etcd, *etcd.names)
        await restart_nodes(etcd, *etcd.names, "node3")
        assert await etcd.read("node0") == [b"confirmed"]


async def test_one_of_two_voters_restarts_with_an_empty_disk(etcd: EtcdCluster) -> None:
    etcd.kill("node2")
    await etcd.commit("node0", b"before")
    config = etcd.get_config("node0")
    async with create_etcd_client(config) as client:

        async def remove_member() -> bool:
            with contextlib.suppress(EtcdError, LomaraError):
                endpoint = get_client_url(config, config.spec)
                membership = await read_membership(client, endpoint, config.cluster)
                await membership.remove_member(config.cluster.get_node("node2"))
                return True
            return False

        await wait_until(remove_member)
    await etcd.commit("node0", b"confirmed")
    etcd.kill("node0", "node1")
    wipe_disk(etcd.get_directory("node0"))
    await restart_nodes(etcd, *etcd.names)
    assert await etcd.read("node0") == [b"before", b"confirmed"]


async def test_later_recovery_of_a_majority_outranks_that_of_one_node(etcd: EtcdCluster) -> None:
    await etcd.commit("node0", b"before")
    etcd.kill(*etcd.names)
    await recover_quorum(etcd, "node0")
    etcd.kill("node0")
    await recover_quorum(etcd, "node1", "node2")
    await etcd.commit("node1", b"confirmed")
    etcd.kill("node1", "node2")
    await restart_nodes(etcd, *etcd.names)
    assert await etcd.read("node0") == [b"before", b"confirmed"]


async def test_disk_from_before_a_restore_counts_as_empty(
    etcd: EtcdCluster, tmp_path: Path
) -> None:
    async with create_etcd_client(etcd.get_config("node2")) as client:
        for _ in range(3):  # Each election raises the rank of the discarded log.
            await client.write([], [put_key(TEST_KEY, b"discarded")], timeout=TIMEOUT_SECONDS)
            etcd.kill(*etcd.names)
            await restart_nodes(etcd, *etcd.names)
    etcd.kill(*etcd.names)
    copy_disk(etcd.get_directory("node2"), tmp_path / "image")
    restore_empty_backup(etcd, tmp_path / "backup")
    await restart_nodes(etcd, *etcd.names)
    etcd.kill("node1")
    await restart_nodes(etcd, "node1")  # It learns the history's ID from the others.
    async with create_etcd_client(etcd.get_config("node2")) as client:
        await client.write([], [put_key(TEST_KEY, b"confirmed")], timeout=TIMEOUT_SECONDS)
        etcd.kill(*etcd.names)
        roll_back_disk(etcd.get_directory("node2"), tmp_path / "image")
        await restart_nodes(etcd, *etcd.names)
        assert (await client.get(TEST_KEY, TIMEOUT_SECONDS)).value == b"confirmed"


async def test_restored_log_begins_only_from_an_intact_seed(
    etcd: EtcdCluster, tmp_path: Path
) -> None:
    etcd.kill(*etcd.names)
    restore_empty_backup(etcd, tmp_path / "backup")
    paths = [etcd.get_config(name).data_directory / SEED_FILE_NAME for name in etcd.names]
    paths[0].write_bytes(paths[0].read_bytes()[:-5])
    paths[1].unlink()
    await restart_nodes(etcd, *etcd.names)

    async def load_log(name: str) -> int | str:
        async with asyncio.timeout(TIMEOUT_SECONDS), etcd.open_log(name) as log:
            while True:
                try:
                    return (await log.load())[1]
                except LomaraError as error:
                    if error.code != "no_quorum":
                        return error.code

    assert [await load_log(name) for name in etcd.names] == ["corrupt", "corrupt", 1]
    assert [await load_log(name) for name in etcd.names] == [1, 1, 1]
    assert not any(map(Path.exists, paths))


@pytest.mark.parametrize("etcd", [5], indirect=True)
async def test_four_of_five_restart_beside_an_unreadable_disk(etcd: EtcdCluster) -> None:
    await etcd.commit("node0", b"confirmed")
    etcd.kill(*etcd.names)
    make_log_unreadable(etcd, "node0")
    await restart_nodes(etcd, *etcd.names)
    assert await etcd.read("node0") == [b"confirmed"]


async def test_unreadable_disk_is_not_counted_as_empty(etcd: EtcdCluster) -> None:
    await etcd.commit("node0", b"confirmed")
    etcd.kill(*etcd.names)
    make_log_unreadable(etcd, "node1")
    etcd.start(*etcd.names)
    await etcd.wait_for_advice("node0", "node1, which does not vote: its disk is unreadable")
    async with connect_operator(etcd.local.directory) as operator:
        assert await operator.recover_quorum() == ["node1"]
    assert await etcd.read("node0") == [b"confirmed"]


@pytest.mark.parametrize("etcd", [5], indirect=True)
async def test_node_that_missed_two_removals_runs_the_cold_start(etcd: EtcdCluster) -> None:
    etcd.kill("node0")
    async with connect_operator(etcd.local.directory) as operator:
        for name in ("node4", "node3"):
            await etcd.commit("node1", name.encode())
            await operator.remove_node(name, drain_timeout=0)
            etcd.kill(name)
    await etcd.commit("node1", b"confirmed")
    distribute_node_list(etcd, "node1", "node2")
    etcd.kill("node1", "node2")
    await restart_nodes(etcd, "node0", "node1", "node2")
    assert await etcd.read("node0") == [b"node4", b"node3", b"confirmed"]


@pytest.mark.parametrize("etcd", [5], indirect=True)
async def test_removal_that_an_outage_interrupted_is_finished(
    etcd: EtcdCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def interrupt_command(*arguments: object) -> None:
        raise InterruptedError

    async def has_three_members() -> bool:
        return len((await etcd.read_membership("node0")).members) == 3

    async with connect_operator(etcd.local.directory) as operator:
        await operator.remove_node("node4", drain_timeout=0)
        await etcd.commit("node0", b"confirmed")
        monkeypatch.setattr(Membership, "_call_member_method", interrupt_command)
        with pytest.raises(InterruptedError):
            await operator.remove_node("node3", drain_timeout=0)
    cluster = (await etcd.read_membership("node0")).cluster
    etcd.kill(*etcd.names)
    for name in etcd.names[:3]:
        save_toml(etcd.get_directory(name) / CLUSTER_FILE_NAME, cluster)
    await restart_nodes(etcd, *etcd.names[:3])
    await wait_until(has_three_members)
    assert await etcd.read("node0") == [b"confirmed"]


@pytest.mark.parametrize("etcd", [1], indirect=True)
async def test_member_listens_on_a_host_name(etcd: EtcdCluster) -> None:
    etcd.kill("node0")
    # Every resolver knows this name, and etcd accepts only its lower-case form.
    settings = msgspec.structs.replace(etcd.get_config("node0").settings, listen_host="LocalHost")
    save_toml(etcd.get_directory("node0") / NODE_FILE_NAME, settings)
    await restart_nodes(etcd, "node0")
    assert await etcd.read("node0") == []


@pytest.mark.parametrize("etcd", [1], indirect=True)
async def test_writes_resume_after_a_space_alarm(etcd: EtcdCluster, tmp_path: Path) -> None:
    etcd.kill("node0")
    script = 'exec "$etcd" "$@" --quota-backend-bytes=4000000 --auto-compaction-retention=3s'
    etcd.set_binary("node0", write_etcd_wrapper(tmp_path / "etcd", script))
    await restart_nodes(etcd, "node0")
    config = etcd.get_config("node0")
    async with create_etcd_client(config) as client:

        async def exceed_quota() -> bool:
            endpoint = get_client_url(config, config.spec)
            request = {"success": [put_key(TEST_KEY, bytes(1_000_000))]}
            try:
                await client.call(endpoint, "kv/txn", request, TransactionResult, TIMEOUT_SECONDS)
            except EtcdError as error:
                return "database space exceeded" in str(error)
            return False

        await wait_until(exceed_quota)
        result = await client.write([], [put_key(TEST_KEY, b"")], timeout=TIMEOUT_SECONDS)
        assert result.succeeded
