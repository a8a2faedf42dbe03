"""Members whose hosts do not resolve, or are not in their certificates."""

import asyncio
import contextlib
from collections.abc import Iterator
from pathlib import Path

import msgspec
import pytest
from msgspec.structs import replace
from support.etcd import EtcdCluster, run_etcd_cluster

from lomara.config import CLUSTER_FILE_NAME, NODE_FILE_NAME, NodeSettings, load_node_config
from lomara.consensus.binary import EtcdBinary
from lomara.consensus.client import EtcdError
from lomara.consensus.endpoints import create_etcd_client, get_client_url, get_peer_url
from lomara.consensus.keys import CLUSTER_KEY
from lomara.consensus.member import LocalMember
from lomara.consensus.messages import EtcdMember, MemberList, ResponseHeader, put_key
from lomara.consensus.versions import EtcdVersion
from lomara.deployment.initialize import create_cluster, plan_nodes
from lomara.runtime.toml import save_toml

UNRESOLVABLE_HOST = "lost..test"  # A resolver refuses the empty label without a query.


@pytest.mark.parametrize(
    ("initial_host", "listen_host", "expected_host"),
    [
        ("0.0.0.0", "10.0.0.5", "a.example.org"),
        ("10.0.0.5", "10.0.0.5", "10.0.0.5"),
        ("0.0.0.0", "0.0.0.0", "127.0.0.1"),
        ("0.0.0.0", "LocalHost", "LocalHost"),
    ],
)
def test_node_reaches_itself_at_a_host_of_its_certificate(
    tmp_path: Path, initial_host: str, listen_host: str, expected_host: str
) -> None:
    nodes, settings = plan_nodes(1, hosts=["a.example.org"]), NodeSettings(listen_host=initial_host)
    directory = create_cluster(tmp_path, nodes, settings=settings).get_node_directory("node0")
    save_toml(directory / NODE_FILE_NAME, NodeSettings(name="node0", listen_host=listen_host))

    assert load_node_config(directory).get_local_address(0) == f"{expected_host}:7400"


@pytest.mark.parametrize("version", [EtcdVersion(3, 4, 16), EtcdVersion(3, 5, 30)], ids=str)
async def test_learner_gets_its_ids_from_a_log_if_a_host_does_not_resolve(
    tmp_path: Path, version: EtcdVersion
) -> None:
    config = load_node_config(create_cluster(tmp_path, plan_nodes(1)).get_node_directory("node0"))
    member = LocalMember(config, EtcdBinary(Path("true"), version))
    members = [
        EtcdMember(1, peer_urls=[f"https://{UNRESOLVABLE_HOST}:7401"]),
        EtcdMember(2, peer_urls=[get_peer_url(config.spec)], is_learner=True),
    ]

    await member.start_as_learner(MemberList(members, ResponseHeader(cluster_id=2**64 - 1)))
    await member.stop(timeout=60)

    log = member.read_disk()
    assert (log.member_id, log.cluster_id, log.rank.last_index) == (2, 2**64 - 1, 0)


async def set_host(etcd: EtcdCluster, name: str, host: str) -> None:
    """Change the host of a stopped node and of its member, which stands for a change of DNS."""
    config = etcd.get_config("node0")
    node = replace(config.cluster.get_node(name), host=host)
    nodes = tuple(node if other.name == name else other for other in config.cluster.nodes)
    cluster = replace(config.cluster, nodes=nodes)
    for other in nodes:
        save_toml(etcd.get_directory(other.name) / CLUSTER_FILE_NAME, cluster)
    operation = put_key(CLUSTER_KEY, msgspec.json.encode(cluster))
    members = (await etcd.read_membership("node0")).members
    request = {
        "ID": next(x.id for x in members if x.name == name),
        "peerURLs": [get_peer_url(node)],
    }
    endpoint = get_client_url(config, config.spec)
    async with asyncio.timeout(90), create_etcd_client(config) as client:
        await client.write([], [operation], timeout=60)
        while True:
            with contextlib.suppress(EtcdError):
                await client.call(endpoint, "cluster/member/update", request, MemberList, 10)
                return
            await asyncio.sleep(0.1)


@pytest.fixture
def etcd(tmp_path: Path) -> Iterator[EtcdCluster]:
    """node4 is lost, and its host does not resolve."""
    with run_etcd_cluster(tmp_path, 5) as cluster:
        cluster.kill("node4")
        asyncio.run(set_host(cluster, "node4", UNRESOLVABLE_HOST))
        yield cluster


@pytest.mark.slow
async def test_member_rejoins_while_a_lost_host_does_not_resolve(etcd: EtcdCluster) -> None:
    await etcd.commit("node0", b"before")
    etcd.kill("node1")

    etcd.start("node1")

    await etcd.wait_for_voters("node1")
    await etcd.commit("node1", b"after")
    etcd.kill("node0", "node1", "node2", "node3")
    etcd.start("node0", "node1", "node2", "node3")  # A cold start needs the report of node1.
    await etcd.wait_for_voters("node0", "node1", "node2", "node3")
    assert await etcd.read("node1") == [b"before", b"after"]
