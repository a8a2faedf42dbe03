"""The leader spreads copies over the zones after failures, drains and changes of zones."""

import random

import pytest
from support.leader import MODEL_ID, Leader

from lomara.core.blobs import add_blob
from lomara.core.commands import SetCopyCount, SetDraining, SetZones
from lomara.leadership.repair import COPY_TIMEOUT_SECONDS
from lomara.protocol import link
from lomara.protocol.values import Blob

SETTLE_SECONDS = 9  # A silent node's session ends, and its blobs are copied.


class ZonedLeader(Leader):
    """The nodes a, b, ... are in `zones`. They obey every order, and a and b have the model."""

    def __init__(self, zones):
        super().__init__()
        self.nodes = "abcdefgh"[: len(zones)]
        self.files = {node: {MODEL_ID} if node in "ab" else set() for node in self.nodes}
        self.full_nodes = set()
        for node in self.nodes[3:]:
            self.connect(node)
        self.set_zones(zones)

    def set_zones(self, zones):
        self.controller.apply(SetZones(dict(zip(self.nodes, zones, strict=True))))

    def run_repairs(self, seconds=SETTLE_SECONDS):
        """Return the nodes that were told to store a copy."""
        targets = []
        for _ in range(round(seconds * 4)):
            for node, order in self.collect_deliveries(link.ListBlobs | link.CopyBlob, 0.25):
                if isinstance(order, link.ListBlobs):
                    self.report(node, link.Inventory(order.requested_time, [*self.files[node]]))
                    continue
                targets.append(node)
                if node not in self.full_nodes:
                    self.files[node].add(order.blob.id)
                    self.report(node, link.CopyStored(order.blob.id))
        return targets


@pytest.mark.parametrize("seed", range(30))
def test_copies_span_the_live_zones_after_every_change(seed):
    generator = random.Random(seed)
    node_count, copy_count = generator.randint(5, 8), generator.randint(2, 3)
    leader = ZonedLeader(generator.choices("xyz", k=node_count))
    leader.controller.apply(SetCopyCount(copy_count))
    for index in range(10):
        holders = generator.sample(leader.nodes, copy_count)
        add_blob(leader.controller.state, Blob(f"0-{index}", "digest", 1, holders))
        for node in holders:
            leader.files[node].add(f"0-{index}")

    for action in generator.choices(["toggle", "toggle", "wipe", "drain", "label", "elect"], k=8):
        node, state = generator.choice(leader.nodes), leader.controller.state
        has_spare_node = len(leader.sessions.keys() - set(state.draining_nodes)) > copy_count
        if action == "label":
            leader.set_zones(generator.choices("xyz", k=node_count))
        elif action == "elect":
            live_nodes = list(leader.sessions)
            leader.fail_over()
            for name in live_nodes:
                leader.connect(name)
        elif node not in leader.sessions:
            leader.connect(node)
        elif action == "wipe":
            leader.files[node].clear()
            leader.connect(node)
        elif action == "drain":
            leader.controller.apply(SetDraining(node, has_spare_node))
        elif has_spare_node:
            del leader.sessions[node]
        leader.run_repairs()

        state = leader.controller.state
        nodes = leader.sessions.keys() - set(state.draining_nodes)
        expected_count = min(copy_count, len({state.zones[name] for name in nodes}))
        for blob_id in state.blobs:
            holders = [name for name in nodes if blob_id in leader.files[name]]
            assert len(holders) >= copy_count
            assert len({state.zones[name] for name in holders}) >= expected_count
        redundancy = leader.controller.measure_redundancy()
        assert (redundancy.under_replicated_count, redundancy.unspread_count) == (0, 0)
    assert leader.run_repairs() == []


def test_relabelled_node_causes_one_copy_in_another_zone():
    leader = ZonedLeader("xyxy")
    assert leader.run_repairs() == []

    leader.set_zones("xxxy")

    redundancy = leader.controller.measure_redundancy()
    assert (redundancy.unspread_count, redundancy.confined_counts) == (1, {"x": 1})
    assert leader.run_repairs(1) == ["d"]
    assert leader.controller.measure_redundancy().confined_counts == {}


def test_copies_stay_in_one_zone_only_until_another_returns():
    leader = ZonedLeader("xyx")
    del leader.sessions["b"]
    assert leader.run_repairs() == ["c"]
    redundancy = leader.controller.measure_redundancy()
    assert (redundancy.unspread_count, redundancy.confined_counts) == (0, {"x": 1})

    leader.files["b"].clear()
    leader.connect("b")

    assert leader.run_repairs() == ["b"]


def test_full_zone_does_not_keep_a_blob_below_its_copy_count():
    leader = ZonedLeader("xyyx")
    leader.full_nodes.add("c")
    del leader.sessions["b"]

    assert leader.run_repairs(SETTLE_SECONDS + COPY_TIMEOUT_SECONDS) == ["c", "d", "c"]


def test_copy_on_a_silent_node_does_not_let_the_other_zone_be_lost():
    leader = ZonedLeader("xyz")
    leader.run_repairs()
    del leader.sessions["b"]

    assert leader.run_repairs(2) == []
    assert leader.controller.measure_redundancy().confined_counts == {"x": 1}


def test_workers_learn_of_a_change_of_zones():
    leader = ZonedLeader("xyz")
    leader.run_repairs(1)

    leader.set_zones("xxz")

    directories = leader.collect_orders(link.Directory, 1)
    assert [item.zones for item in directories] == [{"a": "x", "b": "x", "c": "z"}] * 3
