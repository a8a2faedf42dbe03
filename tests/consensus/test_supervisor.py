"""Restarts of real etcd members on current, old and empty disks."""

import asyncio
from collections.abc import Iterator
from pathlib import Path

import pytest
from support.etcd import EtcdCluster, run_etcd_cluster

from lomara.protocol.errors import LomaraError
from lomara.simulation.faults.disks import copy_disk, roll_back_disk, wipe_disk


@pytest.fixture
def etcd(request: pytest.FixtureRequest, tmp_path: Path) -> Iterator[EtcdCluster]:
    with run_etcd_cluster(tmp_path / "cluster", getattr(request, "param", 3)) as cluster:
        yield cluster


async def assert_no_quorum(etcd: EtcdCluster, name: str) -> None:
    await etcd.wait_for_advice(name, "lomara cluster recover")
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
    await assert_no_quorum(etcd, damaged)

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


async def test_wiped_cluster_does_not_bootstrap_again(etcd: EtcdCluster) -> None:
    await etcd.commit("node0", b"lost")
    etcd.kill(*etcd.names)
    for name in etcd.names:
        await asyncio.to_thread(wipe_disk, etcd.get_directory(name))
    etcd.start(*etcd.names)
    await etcd.wait_for_advice("node0", "do not form a majority")
    await assert_no_quorum(etcd, "node0")
