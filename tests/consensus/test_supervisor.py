"""Restarts of real etcd members on current, old and empty disks."""

import asyncio
import itertools
import socket
from collections.abc import Iterator
from pathlib import Path

import pytest
from support.etcd import EtcdCluster, acquire_log, run_etcd_cluster
from support.waiting import wait_until

from lomara.config import ETCD_PEER_PORT
from lomara.consensus.client import EtcdClient
from lomara.consensus.endpoints import get_client_url
from lomara.consensus.keys import PREFIX
from lomara.consensus.log import RECOVERY_EPOCH_INCREMENT, LeadershipLost, LogCompacted
from lomara.consensus.messages import get_range
from lomara.deployment.membership import connect_operator
from lomara.protocol.errors import LomaraError
from lomara.simulation.faults.disks import copy_disk, roll_back_disk, wipe_disk

pytestmark = pytest.mark.slow


@pytest.fixture
def etcd(request: pytest.FixtureRequest, tmp_path: Path) -> Iterator[EtcdCluster]:
    with run_etcd_cluster(tmp_path / "cluster", getattr(request, "param", 3)) as cluster:
        yield cluster


async def assert_no_quorum(etcd: EtcdCluster, name: str, expected_command: str) -> None:
    await etcd.wait_for_advice(name, expected_command)
    async with etcd.open_log(name) as log:
        with pytest.raises(LomaraError) as caught:
            await log.read(0)
    assert caught.value.code == "no_quorum"


@pytest.mark.parametrize(
    ("etcd", "damage"), [(3, "rollback"), (3, "wipe"), (5, "rollback")], indirect=["etcd"]
)
async def test_write_survives_a_bad_disk_beside_lagging_members(
    etcd: EtcdCluster, damage: str, tmp_path: Path
) -> None:
    """Plain etcd loses the write here: the bad disk and the lagging members are a majority."""
    majority_count = len(etcd.names) // 2 + 1
    damaged, *current = etcd.names[:majority_count]
    lagging = etcd.names[majority_count:]
    await etcd.commit(damaged, b"before")
    etcd.kill(*lagging)
    copy_disk(etcd.get_directory(damaged), tmp_path / "image")
    await etcd.commit(damaged, b"acknowledged")
    etcd.kill(damaged, *current)
    if damage == "rollback":
        roll_back_disk(etcd.get_directory(damaged), tmp_path / "image")
    else:
        wipe_disk(etcd.get_directory(damaged))

    etcd.start(damaged, *lagging)
    await assert_no_quorum(etcd, damaged, "lomara cluster recover")

    etcd.start(current[0])  # Four of five nodes are enough.
    await etcd.wait_for_voters(current[0])
    etcd.start(*current[1:])
    await etcd.wait_for_voters(*etcd.names)
    for name in etcd.names:
        assert await etcd.read(name) == [b"before", b"acknowledged"]


async def test_each_member_in_turn_rejoins_from_an_empty_disk(etcd: EtcdCluster) -> None:
    for name in etcd.names:
        etcd.kill(name)
        wipe_disk(etcd.get_directory(name))
        etcd.start(name)
        await etcd.commit(name, name.encode())
        await etcd.wait_for_voters(*etcd.names)
    assert await etcd.read("node0") == [name.encode() for name in etcd.names]


@pytest.mark.parametrize("etcd", [5], indirect=True)
async def test_two_members_rejoin_at_once(etcd: EtcdCluster) -> None:
    etcd.kill("node1", "node3")
    await etcd.commit("node0", b"written by three")
    etcd.start("node1", "node3")
    await etcd.wait_for_voters(*etcd.names)
    etcd.kill("node0", "node2")
    assert await etcd.read("node1") == [b"written by three"]


async def test_member_that_cannot_start_is_reported_until_it_votes(etcd: EtcdCluster) -> None:
    etcd.kill("node2")
    port = etcd.get_config("node2").get_listen_port(ETCD_PEER_PORT)
    with socket.create_server(("127.0.0.1", port)):
        etcd.start("node2")
        await etcd.wait_for_advice("node2", "does not vote")
    await etcd.wait_for_voters(*etcd.names)
    assert (await etcd.get_statuses())["node2"].advice == ""


@pytest.mark.parametrize("etcd", [5], indirect=True)
async def test_removal_waits_for_a_member_that_is_rejoining(etcd: EtcdCluster) -> None:
    etcd.kill("node1", "node4")
    port = etcd.get_config("node1").get_listen_port(ETCD_PEER_PORT)
    async with connect_operator(etcd.local.directory) as operator:
        with socket.create_server(("127.0.0.1", port)):
            etcd.start("node1")
            await etcd.wait_for_advice("node1", "does not vote")
            removal = asyncio.create_task(operator.remove_node("node4", drain_timeout=0))
            finished, _ = await asyncio.wait([removal], timeout=2)
            assert not finished, removal.exception()
        await removal
    assert etcd.local.node_names == ["node0", "node1", "node2", "node3"]
    await etcd.wait_for_voters(*etcd.local.node_names)


async def test_wiped_cluster_does_not_bootstrap_again(etcd: EtcdCluster) -> None:
    await etcd.commit("node0", b"lost")
    etcd.kill(*etcd.names)
    for name in etcd.names:
        await asyncio.to_thread(wipe_disk, etcd.get_directory(name))
    etcd.start(*etcd.names)
    await etcd.wait_for_advice("node0", "do not form a majority")
    await assert_no_quorum(etcd, "node0", "lomara restore")


async def test_forced_recovery_of_a_majority_keeps_the_last_write(etcd: EtcdCluster) -> None:
    await etcd.commit("node2", b"acknowledged")
    etcd.kill(*etcd.names)
    etcd.start("node0", "node1")
    await etcd.wait_for_advice("node0", "waiting for node2,")
    async with connect_operator(etcd.local.directory) as operator:
        assert await operator.recover_quorum() == ["node2"]
    assert await etcd.read("node0") == [b"acknowledged"]


async def test_forced_recovery_waits_for_a_survivor_that_misses_probes(
    etcd: EtcdCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    await etcd.commit("node2", b"acknowledged")
    etcd.kill(*etcd.names)
    etcd.start("node0", "node1")
    await etcd.wait_for_advice("node0", "waiting for node2,")
    async with connect_operator(etcd.local.directory) as operator:
        get_statuses, call_counter = operator._supervisors.get_statuses, itertools.count()

        async def omit_first_answers(nodes):
            is_busy = next(call_counter) < 3
            return await get_statuses([x for x in nodes if not (is_busy and x.name == "node1")])

        monkeypatch.setattr(operator._supervisors, "get_statuses", omit_first_answers)
        assert await operator.recover_quorum() == ["node2"]
    assert await etcd.read("node0") == [b"acknowledged"]


async def test_forced_recovery_of_a_majority_replaces_corrupt_values(etcd: EtcdCluster) -> None:
    """Each survivor has a flipped bit in another batch, so either log alone is unreadable."""
    batches = {"node0": b"first acknowledged batch", "node1": b"second acknowledged batch"}
    paths = {name: etcd.get_directory(name) / "data/etcd/member/snap/db" for name in batches}
    for name, batch in batches.items():
        await etcd.commit(name, batch)
    await etcd.commit("node0", b"last")

    def has_all_batches() -> bool:
        return all(x in path.read_bytes() for x in batches.values() for path in paths.values())

    await asyncio.to_thread(wait_until, has_all_batches)
    await asyncio.sleep(1)  # etcd commits its database every 100 ms, and replays the rest.
    etcd.kill(*etcd.names)
    for name, batch in batches.items():
        flipped = bytes([batch[0] ^ 1]) + batch[1:]
        paths[name].write_bytes(paths[name].read_bytes().replace(batch, flipped))
    etcd.start(*batches)
    await etcd.wait_for_advice("node0", "waiting for node2,")
    async with connect_operator(etcd.local.directory) as operator:
        assert await operator.recover_quorum() == ["node2"]
    for name in batches:
        assert await etcd.read(name) == [*batches.values(), b"last"]


async def test_forced_recovery_of_a_majority_with_an_old_disk_starts_a_history(
    etcd: EtcdCluster, tmp_path: Path
) -> None:
    await etcd.commit("node0", b"kept")
    etcd.kill("node1", "node2")
    copy_disk(etcd.get_directory("node1"), tmp_path / "image")
    etcd.start("node1", "node2")
    await etcd.wait_for_voters(*etcd.names)
    etcd.kill("node2")
    async with etcd.open_log("node0") as stale_log:
        epoch, index = await acquire_log(stale_log)
        await stale_log.append(epoch, index + 1, b"lost")
        etcd.kill("node0", "node1")
        roll_back_disk(etcd.get_directory("node1"), tmp_path / "image")
        etcd.start("node1", "node2")
        await etcd.wait_for_advice("node1", "waiting for node0,")
        async with connect_operator(etcd.local.directory) as operator:
            assert await operator.recover_quorum() == ["node0"]
            statuses = await operator.get_member_statuses()
        assert [x.state for x in statuses.values() if x] == ["voter", "voter"]
        await etcd.commit("node1", b"new")
        with pytest.raises(LogCompacted):  # It has applied another batch at that index.
            await stale_log.read(index + 1)
    assert await etcd.read("node2") == [b"kept", b"new"]
    async with etcd.open_log("node2") as log:
        assert (await acquire_log(log))[0] >= epoch + RECOVERY_EPOCH_INCREMENT


async def test_members_agree_after_a_forced_recovery(etcd: EtcdCluster) -> None:
    """The survivor dies when its database holds a write that its WAL does not mark as committed."""
    async with etcd.open_log("node0") as stale_log:
        epoch, _ = await acquire_log(stale_log)
        for name in etcd.names:
            etcd.local.list_processes(name)[0].suspend()  # The supervisors' checks also append.
        await stale_log.append(epoch, 1, b"applied")
        await asyncio.sleep(0.5)  # etcd writes its database every 0.1 s.
        etcd.kill(*etcd.names)
        etcd.start("node0")
        await etcd.wait_for_advice("node0", "lomara cluster recover")
        async with connect_operator(etcd.local.directory) as operator:
            assert await operator.recover_quorum() == ["node1", "node2"]
        etcd.start("node1", "node2")
        await etcd.wait_for_voters(*etcd.names)

        with pytest.raises(LeadershipLost):
            await stale_log.append(epoch, 2, b"stale")
        with pytest.raises(LogCompacted):
            await stale_log.read(1)

    config = etcd.get_config("node0")
    contents = []
    for node in config.cluster.coordinators:
        endpoints = [get_client_url(config, node)]
        async with EtcdClient(endpoints.copy, config.credentials.create_client_context()) as client:
            result = await client.read([get_range(PREFIX, PREFIX + b"\xff", limit=0)], timeout=30)
        contents.append(result.get_values(0))
    assert contents[0] == contents[1] == contents[2]
    assert await etcd.read("node1") == [b"applied"]
