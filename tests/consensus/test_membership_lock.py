"""A node that fails during its rejoin blocks no other node."""

import asyncio
import dataclasses
import errno
import os
from collections.abc import Iterator
from pathlib import Path

import pytest
from support.etcd import EtcdCluster, run_etcd_cluster, wait_until, write_etcd_wrapper

from lomara.consensus.client import EtcdError
from lomara.consensus.endpoints import create_etcd_client, get_client_url
from lomara.consensus.membership import Membership, read_membership

pytestmark = pytest.mark.slow

NO_SPACE = os.strerror(errno.ENOSPC)


@pytest.fixture
def etcd(tmp_path: Path) -> Iterator[EtcdCluster]:
    with run_etcd_cluster(tmp_path / "cluster", 5) as cluster:
        yield cluster


async def assert_progress_with_two_down(etcd: EtcdCluster) -> None:
    """node0 has failed in its rejoin. Restart node1, and then kill node2."""
    etcd.kill("node1")
    etcd.start("node1")
    await wait_until(lambda: etcd.are_voters("node1"), timeout=45)
    membership = await etcd.read_membership("node1")
    assert membership.voter_count // 2 + 1 == 3
    etcd.kill("node2")
    await etcd.commit("node1", b"written by three")


async def test_learner_that_dies_blocks_no_rejoin(etcd: EtcdCluster, tmp_path: Path) -> None:
    etcd.kill("node0")
    etcd.set_binary("node0", write_etcd_wrapper(tmp_path / "etcd", "exec sleep 600"))
    etcd.start("node0")

    async def has_learner() -> bool:
        return any(item.is_learner for item in (await etcd.read_membership("node3")).members)

    await wait_until(has_learner)
    etcd.kill("node0")
    await assert_progress_with_two_down(etcd)

    etcd.set_binary("node0", None)
    etcd.start("node0", "node2")
    await etcd.wait_for_voters(*etcd.names)
    assert await etcd.read("node0") == [b"written by three"]
    members = (await etcd.read_membership("node0")).members
    assert sorted(item.name for item in members) == etcd.names


async def test_full_disk_blocks_no_rejoin(etcd: EtcdCluster, tmp_path: Path) -> None:
    """The node stays alive, and takes the lock again for each of its attempts."""
    etcd.kill("node0")
    script = f"echo 'cannot create the WAL: {NO_SPACE}' >&2; exit 1"
    etcd.set_binary("node0", write_etcd_wrapper(tmp_path / "etcd", script))
    etcd.start("node0")
    await etcd.wait_for_advice("node0", "does not vote")
    await assert_progress_with_two_down(etcd)
    await etcd.wait_for_advice("node0", NO_SPACE)


async def test_delayed_requests_of_a_cancelled_holder_fail(etcd: EtcdCluster) -> None:
    etcd.kill("node0")
    await etcd.commit("node1", b"after any election")
    config = etcd.get_config("node1")
    holder = config.cluster.get_node("node0")
    async with create_etcd_client(config) as client:

        async def read() -> Membership:
            return await read_membership(
                client, get_client_url(config, config.spec), config.cluster
            )

        await (await read()).remove_member(holder)
        await (await read()).add_learner(holder)
        stale = await read()
        (learner,) = [item for item in stale.members if item.is_learner]
        assert stale.get_lock_holder() == "node0"

        await asyncio.sleep(1)  # A member's ID is a hash of its URL and the current second.
        await stale.cancel_change()
        with pytest.raises(EtcdError, match="already exist"):
            await stale.add_learner(holder)
        # Only etcd's leader names the cause. A follower repeats the request until it times out,
        # which can make the leader time out too, so the leader is asked first.
        urls = [get_client_url(config, node) for node in config.cluster.coordinators[1:]]
        statuses = {url: await client.call(url, "maintenance/status", {}, dict, 5) for url in urls}
        (leader_url,) = [
            url for url, item in statuses.items() if item["leader"] == item["header"]["member_id"]
        ]
        with pytest.raises(EtcdError, match="not found"):
            await dataclasses.replace(stale, endpoint=leader_url).promote(learner)
        promotions = [dataclasses.replace(stale, endpoint=url).promote(learner) for url in urls]
        errors = await asyncio.gather(*promotions, return_exceptions=True)
        assert all(isinstance(error, EtcdError) for error in errors)
        current = await read()
        assert (current.get_lock_holder(), current.voter_count) == (None, 5)
