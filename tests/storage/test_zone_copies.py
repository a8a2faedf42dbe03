"""A new blob's copies span the zones, while nodes are slow, full or unreachable."""

import asyncio
import random
from collections import Counter

import pytest

from lomara.config import load_node_config
from lomara.deployment.initialize import create_cluster, plan_nodes
from lomara.protocol.copies import CopyRule
from lomara.protocol.errors import LomaraError
from lomara.protocol.link import WorkerInfo
from lomara.storage.peers import BlobPeers, create_blob

HEDGE_SECONDS = 0.001


class Network:
    """A node's zone is the first letter of its name. `faults` is by node name."""

    def __init__(self, config, nodes, faults, copy_count=2, worker_count=1):
        self.zones = {node: node[0] for node in nodes}
        self.faults = faults
        self.copy_count = copy_count
        self.workers = [
            WorkerInfo(f"{node}/{index}", node, "", "", node, 0)
            for node in nodes
            for index in range(worker_count)
        ]
        self.attempts = []
        self.written_nodes = set()
        self.peers = BlobPeers(config)
        self.peers.client.put_blob = self.put_blob

    async def put_blob(self, node, *_):
        self.attempts.append(node)
        match self.faults.get(node):
            case "unreachable":
                raise ConnectionRefusedError
            case "full":
                raise LomaraError("unavailable", f"node {node} cannot store a blob")
            case "slow":
                await asyncio.sleep(10 * HEDGE_SECONDS)
            case "stalled":
                await asyncio.Event().wait()
        self.written_nodes.add(node)

    async def list_workers(self):
        return self.workers

    async def store_blob(self, key="job", **options):
        blob = await self.peers.store(
            create_blob(0.0, "", 1),
            memoryview(b"x"),
            self.workers,
            self.copy_count,
            key,
            zones=self.zones,
            list_workers=self.list_workers,
            **options,
        )
        assert len(set(blob.nodes)) == len(blob.nodes) >= self.copy_count
        assert self.written_nodes.issuperset(blob.nodes)
        return blob.nodes


def get_zones(nodes):
    return {node[0] for node in nodes}


def draw_nodes(generator):
    zones = "abcd"[: generator.randint(1, 4)]
    nodes = [f"{zone}{index}" for zone in zones for index in range(generator.randint(1, 3))]
    generator.shuffle(nodes)
    return nodes


@pytest.fixture(scope="module")
def config(tmp_path_factory):
    cluster = create_cluster(tmp_path_factory.mktemp("cluster"), plan_nodes(1), insecure=True)
    return load_node_config(cluster.get_node_directory("node0"))


@pytest.fixture(autouse=True)
def shorten_timeouts(monkeypatch):
    monkeypatch.setattr("lomara.storage.peers.MIN_HEDGE_SECONDS", HEDGE_SECONDS)
    monkeypatch.setattr("lomara.storage.peers.HEDGE_FACTOR", 0.0)
    monkeypatch.setattr("lomara.storage.peers.ZONE_RETRY_SECONDS", HEDGE_SECONDS)


@pytest.mark.parametrize("seed", range(200))
async def test_store_spans_every_zone_that_works_or_fails(config, monkeypatch, seed):
    monkeypatch.setattr("lomara.storage.peers.ZONE_TIMEOUT_SECONDS", 5 * HEDGE_SECONDS)
    generator = random.Random(seed)
    nodes = draw_nodes(generator)
    faults = {x: generator.choice(["", "", "", "slow", "full", "unreachable"]) for x in nodes}
    copy_count = generator.randint(1, 4)
    network = Network(config, nodes, faults, copy_count, worker_count=generator.randint(1, 2))
    working_nodes = [node for node in nodes if faults[node] in ("", "slow")]
    live_zones = get_zones(node for node in nodes if faults[node] != "full")
    zone_count = min(copy_count, len(get_zones(working_nodes)))

    if len(working_nodes) < copy_count or zone_count < min(2, copy_count, len(live_zones)):
        with pytest.raises(LomaraError) as caught:
            await network.store_blob(str(seed))
        assert caught.value.code == "unavailable"
    else:
        assert len(get_zones(await network.store_blob(str(seed)))) >= zone_count


@pytest.mark.parametrize("seed", range(50))
def test_chosen_nodes_are_as_even_over_the_zones_as_their_sizes_allow(seed):
    generator = random.Random(seed)
    nodes = draw_nodes(generator)
    copy_count = generator.randint(1, len(nodes))

    chosen = CopyRule(copy_count, {node: node[0] for node in nodes}).choose_nodes(nodes)

    assert len(set(chosen)) == copy_count
    counts = Counter(node[0] for node in chosen)
    for zone in get_zones(set(nodes) - set(chosen)):
        assert counts[zone] >= max(counts.values()) - 1
    assert CopyRule(copy_count, {}).choose_nodes(nodes) == nodes[:copy_count]


@pytest.mark.parametrize("copy_count", [2, 3, 4])
async def test_healthy_store_sends_no_extra_copy_and_uses_every_node(
    config, monkeypatch, copy_count
):
    monkeypatch.setattr("lomara.storage.peers.MIN_HEDGE_SECONDS", 60.0)
    network = Network(config, ["a0", "a1", "b0", "b1", "c0", "c1"], {}, copy_count)

    for index in range(30):
        await network.store_blob(str(index))

    assert len(network.attempts) == 30 * copy_count
    assert network.written_nodes == network.zones.keys()


@pytest.mark.parametrize("key", "012345")
async def test_spare_overtakes_a_stalled_node_only_from_its_zone(config, key):
    network = Network(config, ["a0", "a1", "a2", "b0", "b1"], {"b0": "stalled"})

    assert "b1" in await network.store_blob(key)


@pytest.mark.parametrize("is_zone_down", [False, True])
async def test_store_waits_for_an_unreachable_zone_until_it_answers_or_is_down(
    config, is_zone_down
):
    network = Network(config, ["a0", "a1", "b0"], {"b0": "unreachable"})
    store = asyncio.create_task(network.store_blob())
    while network.attempts.count("b0") < 3:
        assert not store.done()
        await asyncio.sleep(HEDGE_SECONDS)

    if is_zone_down:
        network.workers = network.workers[:2]
    else:
        network.faults.clear()

    assert get_zones(await store) == ({"a"} if is_zone_down else {"a", "b"})


async def test_error_names_the_unreachable_zones(config, monkeypatch):
    monkeypatch.setattr("lomara.storage.peers.ZONE_TIMEOUT_SECONDS", 0.0)
    network = Network(config, ["a0", "a1", "b0"], {"b0": "unreachable"})

    with pytest.raises(LomaraError, match=r"no node of the live zones \['b'\]: b0/0: Connection"):
        await network.store_blob()


async def test_store_does_not_wait_for_an_excluded_node_in_a_third_zone(config):
    network = Network(config, ["a0", "a1", "b0", "b1", "c0"], {"c0": "stalled"}, copy_count=3)

    assert get_zones(await network.store_blob(excluded_nodes=["c0"])) == {"a", "b"}
