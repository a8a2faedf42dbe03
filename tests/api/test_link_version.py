"""The leader links only the workers of its own release, and names the program to upgrade."""

import asyncio

import msgspec
import pytest
from msgspec.structs import replace

from lomara.protocol import link, routes
from lomara.protocol.link_version import LINK_VERSION, encode_hello
from lomara.security.identity import Identity
from lomara.testing.api_cluster import AGGREGATORS

NODE = Identity("node", AGGREGATORS[0])


@pytest.fixture
def hello(api_cluster):
    info = replace(api_cluster.worker_infos[NODE.name], name=f"{NODE.name}/1")
    return link.LinkHello(info, None, 0.0)


async def send_first_frame(api_cluster, identity, frame):
    url = f"https://{api_cluster.get_address(api_cluster.leader)}{link.LINK_PATH}"
    context = api_cluster.get_context(identity)
    async with api_cluster.session.ws_connect(url, ssl=context) as socket, asyncio.timeout(30):
        await socket.send_bytes(frame)
        return (await socket.receive()).data


async def get_advice(api_cluster):
    return " ".join((await api_cluster.call(routes.GET_STATUS)).json["advice"])


@pytest.mark.parametrize("identity", [NODE, Identity("gateway", "edge", "north")])
async def test_worker_of_an_earlier_release_is_refused_by_name(api_cluster, hello, identity):
    worker_names, peer = set(api_cluster.state.workers), f"{identity.role} {identity.name}"

    reply = await send_first_frame(api_cluster, identity, msgspec.msgpack.encode(hello))

    assert reply.endswith(f"upgrade {peer}")
    assert f"An earlier release of Lomara runs on {peer}." in await get_advice(api_cluster)
    assert api_cluster.state.workers.keys() == worker_names


async def test_worker_of_a_later_release_is_told_to_upgrade_the_leader(api_cluster):
    frame = msgspec.msgpack.encode((LINK_VERSION + 1, "unknown"))

    reply = await send_first_frame(api_cluster, NODE, frame)

    assert reply.endswith(f"upgrade node {api_cluster.leader}")


async def test_advice_ends_when_the_upgraded_worker_links(api_cluster, hello):
    await send_first_frame(api_cluster, NODE, msgspec.msgpack.encode(hello))

    await send_first_frame(api_cluster, NODE, encode_hello(hello))

    assert hello.info.name in api_cluster.state.workers
    assert "earlier release" not in await get_advice(api_cluster)
