"""Credentials that must stop working whatever the clock or the connection."""

import asyncio
import contextlib
import math
import time
from types import SimpleNamespace

import aiohttp
import msgspec
import numpy as np
import pytest
from msgspec.structs import replace
from support.enrolment import create_token, enrol_box

from lomara.aggregator.access import AccessPolicy, Peer
from lomara.config import CLUSTER_FILE_NAME
from lomara.coordinator.api import local_handlers
from lomara.coordinator.api.operations import credentials as credential_operations
from lomara.protocol import link, routes
from lomara.protocol.errors import LomaraError
from lomara.protocol.link import Directory
from lomara.protocol.link_version import (
    encode_hello,
)
from lomara.protocol.tensors import serialize_tensors
from lomara.runtime.toml import save_toml
from lomara.security.identity import Identity
from lomara.testing.api_cluster import AGGREGATORS, MEMBER, OPERATOR, wait_until


async def test_token_is_deleted_while_the_clock_is_ahead(api_cluster, monkeypatch):
    token = await create_token(api_cluster, "north", valid_seconds=3600)
    with monkeypatch.context() as patch:
        clock = SimpleNamespace(time=lambda: time.time() + 7200)
        patch.setattr(credential_operations, "time", clock)
        assert (await api_cluster.call(routes.DELETE_SITE_TOKENS, site="north")).code == "ok"

    assert (await enrol_box(api_cluster, token)).code == "unauthenticated"


@pytest.mark.slow
async def test_open_link_of_a_replaced_node_is_ended(api_cluster):
    name, directory, leader = AGGREGATORS[0], api_cluster.directory, api_cluster.leader
    url = f"https://{api_cluster.get_address(leader)}{link.LINK_PATH}"
    context = api_cluster.get_context(Identity("node", name))
    info = replace(api_cluster.worker_infos[name], name=f"{name}/1")
    async with api_cluster.session.ws_connect(url, ssl=context) as socket, asyncio.timeout(30):
        await socket.send_bytes(encode_hello(link.LinkHello(info, None, 0.0)))
        await socket.receive()
        serials = tuple(directory.list_node_serials(name))
        cluster = replace(directory.load_config(), revoked_node_serials=serials)
        save_toml(directory.get_node_directory(leader) / CLUSTER_FILE_NAME, cluster)

        with contextlib.suppress(ConnectionError):
            async for _ in socket:
                await socket.send_bytes(msgspec.msgpack.encode(link.ReportFrame(0, [])))

    await wait_until(lambda: api_cluster.leader and info.name not in api_cluster.state.workers)


def test_worker_refuses_a_revoked_operator():
    policy, peer = AccessPolicy(insecure=False), Peer(OPERATOR, math.inf)
    policy.check_role(peer, "operator")

    policy.update_revocations(Directory([], [], 1, [], [], [], revoked_users=(OPERATOR.name,)))

    with pytest.raises(LomaraError, match="is revoked"):
        policy.check_role(peer, "operator")
    policy.check_role(Peer(Identity("box", OPERATOR.name, "north"), math.inf), "box")


@pytest.mark.slow
@pytest.mark.parametrize(
    ("role", "is_partitioned"),
    [("leader", False), ("follower", False), ("follower", True)],
)
async def test_revocation_ends_a_download_in_progress(
    api_cluster, monkeypatch, role, is_partitioned
):
    monkeypatch.setattr(local_handlers, "DOWNLOAD_CONFIRMATION_SECONDS", 0.1)
    model = bytes(serialize_tensors({"weight": np.zeros(16_000_000, np.float32)}))
    assert (await api_cluster.submit(model=model)).code == "ok"
    path = routes.PULL_MODEL.format_path(task="xray", version="0")
    node = getattr(api_cluster, role)
    url = f"https://{api_cluster.get_address(node)}{path}"
    async with api_cluster.session.get(url, ssl=api_cluster.get_context(MEMBER)) as response:
        assert response.status == 200
        api_cluster.logs[node].is_partitioned = is_partitioned
        revocation = {"kind": "user", "name": MEMBER.name, "force": True}
        other_node = next(name for name in api_cluster.logs if name != node)

        async def revoke_member():
            reply = await api_cluster.call(routes.SET_REVOCATION, revocation, node=other_node)
            return reply.code == "ok"

        await wait_until(revoke_member)
        if not is_partitioned:
            await api_cluster.wait_for_replicas()

        with pytest.raises(aiohttp.ClientPayloadError):
            await response.read()


@pytest.mark.slow
async def test_download_continues_once_its_coordinator_has_a_leader_again(api_cluster, monkeypatch):
    monkeypatch.setattr(local_handlers, "DOWNLOAD_CONFIRMATION_SECONDS", 60)
    model = bytes(serialize_tensors({"weight": np.zeros(16_000_000, np.float32)}))
    assert (await api_cluster.submit(model=model)).code == "ok"
    node, path = api_cluster.follower, routes.PULL_MODEL.format_path(task="xray", version="0")
    url = f"https://{api_cluster.get_address(node)}{path}"
    async with api_cluster.session.get(url, ssl=api_cluster.get_context(MEMBER)) as response:
        api_cluster.logs[node].is_partitioned = True
        await wait_until(lambda: api_cluster.drivers[node].leader is None)
        download = asyncio.create_task(response.read())
        assert not (await asyncio.wait([download], timeout=0.5))[0]

        api_cluster.logs[node].is_partitioned = False
        assert len(await download) == len(model)
