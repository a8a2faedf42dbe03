"""A follower whose reads of the log time out (16.89)."""

import asyncio
from types import SimpleNamespace

import pytest
from deterministic.environment import VirtualLoop

from lomara.consensus.log import SLOW_APPEND_TIMEOUT_SECONDS
from lomara.coordinator.links.acceptance import create_follower_response
from lomara.coordinator.replication import known_leader
from lomara.protocol import routes
from lomara.protocol.link import NO_LEADER_HEADER
from lomara.testing.api_cluster import wait_until


async def test_follower_keeps_its_leader_until_the_members_have_no_quorum(api_cluster, monkeypatch):
    monkeypatch.setattr(known_leader, "SLOW_APPEND_TIMEOUT_SECONDS", 3600)
    await api_cluster.wait_for_replicas()
    followers = [name for name in api_cluster.drivers if name != api_cluster.leader]
    for name in followers:  # So neither takes over.
        api_cluster.logs[name].has_slow_reads = True
    node, driver = followers[0], api_cluster.drivers[followers[0]]
    await wait_until(lambda: NO_LEADER_HEADER in create_follower_response(driver).headers)

    status = (await api_cluster.call(routes.GET_STATUS, node=node)).json

    assert (status["leader"], status["advice"]) == (api_cluster.leader, [])
    assert "no_quorum" not in {item["role"] for item in status["nodes"]}
    assert (await api_cluster.call(routes.LIST_TASKS, node=node)).code == "ok"

    api_cluster.logs[node].is_partitioned = True
    await wait_until(lambda: driver.leader is None)
    assert (await api_cluster.call(routes.GET_STATUS, node=node)).json["leader"] is None


@pytest.mark.parametrize("has_quorum", [False, True])
def test_known_leader_is_forgotten_only_while_reads_fail(has_quorum):
    async def check_members():
        await asyncio.sleep(0.5)
        return has_quorum

    async def list_names():
        leader, names = known_leader.KnownLeader(SimpleNamespace(check_members=check_members)), []
        leader.set_name("a")
        leader.record_failed_read()
        await asyncio.sleep(0.25)
        leader.set_name("b")  # The check that is in progress is now outdated.
        for _ in range(round(SLOW_APPEND_TIMEOUT_SECONDS) + 1):
            await asyncio.sleep(1.01)
            leader.record_failed_read()
            names.append(leader.name)
        return names

    with asyncio.Runner(loop_factory=VirtualLoop) as runner:
        names = runner.run(list_names())

    named_count = 9 if has_quorum else 1
    assert names == ["b"] * named_count + [None] * (11 - named_count)
