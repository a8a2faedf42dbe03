"""Restarts of real etcd members while one coordinator is out for repair."""

import asyncio
import contextlib
from collections.abc import Iterator
from pathlib import Path
from unittest import mock

import pytest
from support.etcd import EtcdCluster, run_etcd_cluster, wait_until, write_etcd_wrapper

from lomara.config import CLUSTER_FILE_NAME, NodeSpec
from lomara.consensus.binary import find_etcd
from lomara.consensus.client import EtcdError
from lomara.consensus.endpoints import create_etcd_client, get_client_url
from lomara.consensus.keys import MEMBERSHIP_LOCK_KEY, PREFIX
from lomara.consensus.member import LocalMember
from lomara.consensus.membership import MembershipLock, read_leader_term, read_membership
from lomara.consensus.messages import put_key
from lomara.consensus.wal import list_segments
from lomara.deployment.membership import ClusterOperator, connect_operator
from lomara.deployment.ports import PortAllocator
from lomara.protocol.errors import LomaraError
from lomara.runtime.toml import save_toml
from lomara.simulation.faults.disks import copy_disk, roll_back_disk, wipe_disk

pytestmark = pytest.mark.slow

TEST_KEY = PREFIX + b"test"


@pytest.fixture
def etcd(request: pytest.FixtureRequest, tmp_path: Path) -> Iterator[EtcdCluster]:
    with run_etcd_cluster(tmp_path / "cluster", getattr(request, "param", 3)) as cluster:
        yield cluster


async def wait_for_demotion(etcd: EtcdCluster, name: str) -> None:
    async def is_demoted() -> bool:
        voters = [x for x in (await etcd.get_statuses()).values() if x.state == "voter"]
        return {status.demoted_name for status in voters} == {name}

    await wait_until(is_demoted)


async def begin_demotion(etcd: EtcdCluster, name: str) -> None:
    """Take the first step without the delay of 30 s, like a supervisor that then crashes."""
    config = etcd.get_config(next(other for other in etcd.names if other != name))
    async with create_etcd_client(config) as client:

        async def remove_member() -> bool:
            with contextlib.suppress(EtcdError, LomaraError):
                endpoint = get_client_url(config, config.spec)
                membership = await read_membership(client, endpoint, config.cluster)
                await membership.begin_demotion(config.cluster.get_node(name))
                return True
            return False

        await wait_until(remove_member)


async def kill_and_demote(etcd: EtcdCluster, name: str) -> None:
    etcd.kill(name)
    await begin_demotion(etcd, name)
    await wait_for_demotion(etcd, name)


async def restart_node(etcd: EtcdCluster, name: str) -> None:
    etcd.kill(name)
    etcd.start(name)
    await etcd.wait_for_voters(name)


async def test_each_survivor_restarts_after_the_third_has_been_absent(etcd: EtcdCluster) -> None:
    etcd.kill("node0")
    await etcd.commit("node1", b"before")
    assert (await etcd.read_membership("node1")).voter_count == 3
    await wait_for_demotion(etcd, "node0")
    for name in ("node1", "node2"):
        await restart_node(etcd, name)
        await etcd.commit(name, name.encode())
    etcd.kill("node1", "node2")
    etcd.start("node1", "node2")
    await etcd.wait_for_voters("node1", "node2")

    etcd.start("node0")
    await etcd.wait_for_voters(*etcd.names)
    etcd.kill("node1")
    assert await etcd.read("node0") == [b"before", b"node1", b"node2"]


@pytest.mark.parametrize("damage", ["wipe", "before-demotion", "after-demotion"])
async def test_damaged_survivor_catches_up_before_it_starts(
    etcd: EtcdCluster, damage: str, tmp_path: Path
) -> None:
    await etcd.commit("node1", b"before")
    directory = etcd.get_directory("node1")
    copy_disk(directory, tmp_path / "before-demotion")
    await kill_and_demote(etcd, "node0")
    copy_disk(directory, tmp_path / "after-demotion")
    await etcd.commit("node1", b"confirmed")
    etcd.kill("node1")
    if damage == "wipe":
        wipe_disk(directory)
    else:
        roll_back_disk(directory, tmp_path / damage)
    etcd.start("node1")
    await etcd.commit("node1", b"later")

    etcd.kill("node2")  # Only the repaired disk then has the log.
    wipe_disk(etcd.get_directory("node2"))
    etcd.start("node2")
    assert await etcd.read("node2") == [b"before", b"confirmed", b"later"]


async def test_copied_log_has_several_segments_and_a_snapshot(
    etcd: EtcdCluster, tmp_path: Path
) -> None:
    await kill_and_demote(etcd, "node0")
    etcd.set_binary(
        "node2", write_etcd_wrapper(tmp_path / "etcd", 'exec "$etcd" "$@" --snapshot-count=50')
    )
    await restart_node(etcd, "node2")
    config = etcd.get_config("node2")
    async with create_etcd_client(config) as client:
        for index in range(80):
            await client.write([], [put_key(TEST_KEY, bytes([index]) * 10**6)], timeout=60)
        etcd.kill("node1")
        wipe_disk(etcd.get_directory("node1"))
        assert len(list_segments(config.data_directory / "etcd")) > 1
        assert list(config.data_directory.glob("etcd/member/snap/*.snap"))
        etcd.start("node1")
        await etcd.wait_for_voters("node1")
        await restart_node(etcd, "node1")
        etcd.start("node0")
        await etcd.wait_for_voters(*etcd.names)
        etcd.kill("node2")
        assert (await client.get(TEST_KEY, 60)).value == bytes([79]) * 10**6


async def test_running_demoted_member_gets_no_vote_from_an_old_disk(
    etcd: EtcdCluster, tmp_path: Path
) -> None:
    """node0's etcd never learns of its removal, and its log is ahead of node1's image."""
    copy_disk(etcd.get_directory("node1"), tmp_path / "image")
    await etcd.commit("node0", b"before")
    await kill_and_demote(etcd, "node0")
    await etcd.commit("node1", b"confirmed")
    etcd.kill("node1", "node2")
    roll_back_disk(etcd.get_directory("node1"), tmp_path / "image")
    # A slow start of the current member gives the other two time for an election.
    script = 'sleep 3; exec "$etcd" "$@"'
    etcd.set_binary("node2", write_etcd_wrapper(tmp_path / "etcd", script))
    stale_member = LocalMember(etcd.get_config("node0"), find_etcd())
    stale_member.start_from_disk()  # As if it had run behind a partition, without its supervisor.
    try:
        etcd.start("node1", "node2")
        await etcd.wait_for_voters("node1")
        assert await etcd.read("node1") == [b"before", b"confirmed"]
    finally:
        await stale_member.stop()


async def test_ended_demotion_on_an_old_disk_starts_nothing_beside_a_rejoin(
    etcd: EtcdCluster, tmp_path: Path
) -> None:
    """node1 has emptied its own disk, so that is no evidence that node2's is current."""
    await kill_and_demote(etcd, "node0")
    copy_disk(etcd.get_directory("node2"), tmp_path / "image")
    etcd.start("node0")
    await etcd.wait_for_voters(*etcd.names)
    await etcd.commit("node0", b"confirmed")
    etcd.kill("node1")
    etcd.set_binary("node1", write_etcd_wrapper(tmp_path / "etcd", "exec sleep 600"))
    etcd.start("node1")

    async def has_empty_disk() -> bool:
        status = (await etcd.get_statuses()).get("node1")
        return bool(status and not status.has_log)

    await wait_until(has_empty_disk)
    etcd.kill(*etcd.names)
    etcd.set_binary("node1", None)
    roll_back_disk(etcd.get_directory("node2"), tmp_path / "image")
    etcd.start("node1", "node2")
    await etcd.wait_for_advice("node1", "waiting for node0,")

    etcd.start("node0")
    await etcd.wait_for_voters(*etcd.names)
    assert await etcd.read("node1") == [b"confirmed"]


async def test_demoted_node_does_not_stand_in_for_a_survivor(etcd: EtcdCluster) -> None:
    await kill_and_demote(etcd, "node0")
    await etcd.commit("node1", b"confirmed")
    etcd.kill("node2")
    etcd.start("node0")
    await etcd.wait_for_advice("node0", "waiting for node2,")
    async with connect_operator(etcd.local.directory) as operator:
        assert await operator.recover_quorum() == ["node2"]
    await etcd.wait_for_voters("node0", "node1")
    assert await etcd.read("node0") == [b"confirmed"]


async def test_demotion_whose_removal_was_never_sent_blocks_no_restart(etcd: EtcdCluster) -> None:
    """Its supervisor crashed after it took the lock, and the absent node returned."""
    membership = await etcd.read_membership("node1")
    (member_id,) = [item.id for item in membership.members if item.name == "node0"]
    config = etcd.get_config("node1")
    async with create_etcd_client(config) as client:
        lock = MembershipLock("node0", [member_id], is_demotion=True)
        await client.write([], [membership.put_value(MEMBERSHIP_LOCK_KEY, lock)], timeout=60)
    await etcd.commit("node0", b"confirmed")
    await restart_node(etcd, "node1")
    await etcd.wait_for_voters(*etcd.names)
    assert await etcd.read("node1") == [b"confirmed"]


async def test_demotion_is_not_finished_in_a_later_term(etcd: EtcdCluster) -> None:
    config = etcd.get_config("node0")
    async with create_etcd_client(config) as client:
        urls = [get_client_url(config, node) for node in config.cluster.coordinators]
        terms = await asyncio.gather(*(read_leader_term(client, url) for url in urls))
        (leader_term,) = filter(None, terms)
        membership = await read_membership(client, urls[terms.index(leader_term)], config.cluster)
        with pytest.raises(LomaraError, match="has ended"):
            await membership.finish_demotion(NodeSpec(name="other", base_port=1), leader_term - 1)
    assert len((await etcd.read_membership("node0")).members) == 3


@pytest.mark.parametrize("etcd", [5], indirect=True)
async def test_one_of_two_absent_nodes_is_demoted_and_three_restart(etcd: EtcdCluster) -> None:
    etcd.kill("node0", "node1")
    await wait_for_demotion(etcd, "node0")
    await etcd.commit("node2", b"confirmed")
    await restart_node(etcd, "node3")
    membership = await etcd.read_membership("node3")
    assert membership.voter_count == 4
    assert not membership.can_demote(membership.cluster.get_node("node1"))

    etcd.start("node1")  # It must not leave three voters, whose quorum would be two.
    while not await etcd.are_voters("node1"):
        assert (await etcd.read_membership("node2")).voter_count >= 4
    assert await etcd.read("node1") == [b"confirmed"]


@pytest.mark.parametrize("etcd", [5], indirect=True)
@pytest.mark.parametrize("removed_name", ["node3", "node4"])
async def test_any_coordinator_is_removed_during_a_demotion(
    etcd: EtcdCluster, removed_name: str
) -> None:
    await kill_and_demote(etcd, "node3")
    async with connect_operator(etcd.local.directory) as operator:
        await operator.remove_node(removed_name, drain_timeout=0)
    membership = await etcd.read_membership("node1")
    assert (len(membership.members), membership.voter_count) == (4, 4)
    assert membership.get_lock_holder() is None
    await etcd.commit("node1", b"confirmed")


async def test_demoted_node_is_replaced_on_other_ports(etcd: EtcdCluster) -> None:
    await kill_and_demote(etcd, "node0")
    await etcd.commit("node1", b"confirmed")
    with contextlib.closing(PortAllocator()) as ports:
        async with connect_operator(etcd.local.directory) as operator:
            port = ports.allocate_range(etcd.get_config("node0").spec.port_count)
            await operator.replace_node("node0", base_port=port)
        for name in ("node1", "node2"):  # The work of the node process, which this cluster lacks.
            save_toml(etcd.get_directory(name) / CLUSTER_FILE_NAME, etcd.local.config)
        await restart_node(etcd, "node1")
        etcd.start("node0")
        await etcd.wait_for_voters(*etcd.names)
        assert await etcd.read("node0") == [b"confirmed"]


async def test_coordinator_is_added_and_the_demoted_one_removed(
    etcd: EtcdCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(ClusterOperator, "_open_client", mock.MagicMock())  # No API runs here.
    await kill_and_demote(etcd, "node0")
    await etcd.commit("node1", b"confirmed")
    async with connect_operator(etcd.local.directory) as operator:
        await operator.add_node(NodeSpec(name="node3", roles=("coordinator", "aggregator")))
        await restart_node(etcd, "node1")
        etcd.start("node3")
        await etcd.wait_for_voters("node3")
        await operator.remove_node("node0", drain_timeout=0)
    members = (await etcd.read_membership("node3")).members
    assert sorted(item.name for item in members) == ["node1", "node2", "node3"]
    assert await etcd.read("node3") == [b"confirmed"]
