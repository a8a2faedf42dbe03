"""What the leader caches between batches follows the copies of a blob."""

import itertools

import pytest

from lomara.core.commands import SubmitTask
from lomara.core.state import ClusterState
from lomara.leadership.controller import Controller
from lomara.leadership.repair import SCAN_INTERVAL_SECONDS
from lomara.protocol import link
from lomara.protocol.box import Capacity, Hello
from lomara.protocol.tasks import ModelInfo, TaskSpec
from lomara.protocol.values import Blob

MODEL_ID = "0-model"


class Leader:
    def __init__(self):
        self.controller = Controller(ClusterState(copy_count=2))
        self._sequences = itertools.count(1)
        self.sessions = {
            node: self.controller.connect(
                link.LinkHello(link.WorkerInfo(f"{node}/0", node, "", "", "", 10**9), None, 0.0)
            )
            for node in "abc"
        }
        keys = {"dataset": "data", "trainer": "trainer", "min_updates": 1}
        spec = TaskSpec(name="task", tenant="tenant", train_seconds=10, round_seconds=60, **keys)
        model = Blob(MODEL_ID, "digest", 1000, ["a", "b"])
        self.controller.apply(SubmitTask(spec, ModelInfo(1000, 250, 1.0), model))

    def report(self, node, *reports):
        frame = link.ReportFrame(next(self._sequences), list(reports))
        self.controller.receive(f"{node}/0", self.sessions[node], frame)

    def join_box(self, name):
        capacity = Capacity(1, 4.0, 20.0, 50.0, ("data",), ("trainer",))
        self.report("c", link.BoxJoined(1, Hello(1, name, "site", capacity, [], [])))

    def collect_orders(self, order_type, seconds):
        orders = []
        for _ in range(round(seconds * 4)):
            self.controller.advance(self.controller.state.time + 0.25)
            for node in self.sessions:
                self.report(node)
            self.controller.plan()
            orders += itertools.chain(*self.controller.take_output()[1].values())
        return [order for order in orders if isinstance(order, order_type)]


@pytest.mark.parametrize("loss", [link.CopyLost(MODEL_ID), link.Inventory(1.0, [])])
def test_lost_copy_is_repaired_at_the_next_scan(loss):
    leader = Leader()
    assert leader.collect_orders(link.CopyBlob, 1) == []

    leader.report("a", loss)

    (order,) = leader.collect_orders(link.CopyBlob, SCAN_INTERVAL_SECONDS)
    assert order.blob.nodes == ["b"]


def test_grant_names_the_current_copies_of_the_model():
    leader = Leader()
    leader.join_box("first")
    (first,) = leader.collect_orders(link.GrantLeases, 5)

    leader.report("c", link.CopyStored(MODEL_ID))
    leader.join_box("second")

    (second,) = leader.collect_orders(link.GrantLeases, 5)
    assert (first.terms.model.nodes, second.terms.model.nodes) == (["a", "b"], ["a", "b", "c"])
