"""Requests while the leader changes or the quorum is lost."""

import asyncio

import pytest
from msgspec.structs import replace

from lomara.client import Client
from lomara.config import CLUSTER_FILE_NAME, ClusterFile, load_node_config
from lomara.consensus.peers import get_advice_path
from lomara.protocol import api, routes
from lomara.runtime.toml import save_toml
from lomara.testing.api_cluster import BOX, COORDINATORS, wait_until


def count_audit_entries(cluster, action):
    return sum(entry.action == action for entry in cluster.state.audit_log)


@pytest.mark.slow
async def test_follower_retries_on_the_successor_of_a_paused_leader(api_cluster):
    await api_cluster.submit()
    paused, follower = api_cluster.leader, api_cluster.follower
    api_cluster.logs[paused].is_paused = True
    reply = await api_cluster.call(routes.PAUSE_TASK, node=follower, task="xray")
    assert (reply.code, reply.headers[api.NODE_HEADER]) == ("ok", follower)
    assert api_cluster.leader != paused
    assert api_cluster.state.tasks["xray"].status == "paused"
    assert count_audit_entries(api_cluster, "pause_task") == 1


@pytest.mark.slow
async def test_action_that_commits_without_a_reply_takes_effect_once(api_cluster):
    await api_cluster.submit()
    await api_cluster.call(routes.CANCEL_TASK, task="xray")
    leader, state = api_cluster.leader, api_cluster.state
    api_cluster.logs[leader].pause_predicate = lambda: "xray" not in state.tasks
    assert (await api_cluster.call(routes.DELETE_TASK, task="xray")).code == "ok"
    assert api_cluster.leader != leader
    assert count_audit_entries(api_cluster, "delete_task") == 1


async def test_repeated_idempotency_key_does_not_undo_a_later_action(api_cluster):
    await api_cluster.submit()
    headers = {api.IDEMPOTENCY_HEADER: "key"}
    await api_cluster.call(routes.PAUSE_TASK, headers=headers, task="xray")
    await api_cluster.call(routes.RESUME_TASK, headers=headers, task="xray")
    node = api_cluster.leader
    reply = await api_cluster.call(routes.PAUSE_TASK, node=node, headers=headers, task="xray")
    assert (reply.code, api_cluster.state.tasks["xray"].status) == ("ok", "running")


@pytest.mark.slow
async def test_deposed_leader_never_answers_with_an_old_version(api_cluster):
    await api_cluster.submit()
    deposed = api_cluster.leader
    api_cluster.logs[deposed].is_paused = True
    await wait_until(lambda: api_cluster.leader)
    api_cluster.join_boxes({"north-1": "north"})
    await api_cluster.publish_version()
    reading = asyncio.create_task(
        api_cluster.call(routes.GET_VERSION, node=deposed, task="xray", version="latest")
    )
    # The paused replica still serves HTTP and believes that it leads.
    await asyncio.wait([reading], timeout=0.3)
    assert not reading.done()
    api_cluster.logs[deposed].is_paused = False
    reply = await reading
    assert reply.code == "no_quorum" or reply.json["number"] == 1


@pytest.mark.slow
async def test_minority_refuses_requests_but_explains_its_status(api_cluster):
    await api_cluster.submit()
    await api_cluster.wait_for_replicas()
    node = api_cluster.follower
    config = load_node_config(api_cluster.directory.get_node_directory(node))
    get_advice_path(config).write_text("run `lomara recover`")
    api_cluster.logs[node].is_partitioned = True
    await wait_until(lambda: api_cluster.drivers[node].leader is None)

    for route in (routes.GET_VERSION, routes.PULL_MODEL, routes.CANCEL_TASK, routes.GET_READINESS):
        reply = await api_cluster.call(route, node=node, task="xray", version="latest")
        assert (reply.status, reply.code) == (503, "no_quorum")
    assert (await api_cluster.call(routes.GET_ENDPOINTS, None, BOX, node)).code == "no_quorum"
    assert (await api_cluster.submit(node=node)).code == "no_quorum"
    assert (await api_cluster.call(routes.GET_HEALTH, None, None, node)).json["leader"] is None
    metrics = (await api_cluster.call(routes.GET_METRICS, node=node)).body.decode()
    assert "lomara_has_quorum 0.0" in metrics and "lomara_needs_operator 1.0" in metrics
    assert "lomara_task_version" not in metrics

    status = (await api_cluster.call(routes.GET_STATUS, node=node)).json
    assert (status["leader"], status["task_count"]) == (None, 1)
    assert status["advice"][0].startswith("No quorum")
    majority_status = (await api_cluster.call(routes.GET_STATUS, node=api_cluster.leader)).json
    assert majority_status["advice"] == [f"{node}: run `lomara recover`"]
    roles = {item["name"]: item["role"] for item in majority_status["nodes"]}
    assert sorted(roles[name] for name in COORDINATORS) == ["follower", "leader", "no_quorum"]


@pytest.mark.parametrize("is_revoked", [False, True], ids=["unlisted", "revoked"])
async def test_refusal_of_the_forwarding_node_is_retryable(api_cluster, monkeypatch, is_revoked):
    """The leader learns of a removal before the removed node does (7.315)."""
    monkeypatch.setattr(ClusterFile, "_RELOAD_INTERVAL_SECONDS", 0.0)
    directory, follower = api_cluster.directory, api_cluster.follower
    cluster = directory.load_config()
    nodes = tuple(node for node in cluster.nodes if node.name != follower)
    serials = tuple(directory.list_node_serials(follower)) if is_revoked else ()
    for name in set(COORDINATORS) - {follower}:
        path = directory.get_node_directory(name) / CLUSTER_FILE_NAME
        save_toml(path, replace(cluster, nodes=nodes, revoked_node_serials=serials))

    assert (await api_cluster.call(routes.LIST_TASKS, node=follower)).code == "unavailable"


async def test_client_takes_the_status_from_a_coordinator_with_a_quorum(api_cluster):
    """The first coordinator of the profile is cut off from the others (7.316)."""
    node = api_cluster.follower
    api_cluster.logs[node].is_partitioned = True
    await wait_until(lambda: api_cluster.drivers[node].leader is None)

    def get_leader(*names):
        addresses = list(map(api_cluster.get_address, names))
        with Client(api_cluster.directory.operator_directory, coordinators=addresses) as client:
            return client.get_status().leader

    assert await asyncio.to_thread(get_leader, node) is None
    assert await asyncio.to_thread(get_leader, node, api_cluster.leader) is not None
