"""A leader without sockets, with three workers and one task."""

import itertools

from lomara.core.commands import SubmitTask
from lomara.core.state import ClusterState
from lomara.leadership.controller import Controller
from lomara.protocol import link
from lomara.protocol.box import Capacity, Hello
from lomara.protocol.tasks import ModelInfo, TaskSpec
from lomara.protocol.values import Blob

MODEL_ID = "0-model"


class Leader:
    def __init__(self):
        self.controller = Controller(ClusterState(copy_count=2))
        self.credits = None  # What every worker advertises.
        self.round_trip_seconds = {}  # By node. The others' frames have no order_time.
        self._sequences = itertools.count(1)
        self.sessions = {}  # Of the workers that send heartbeats, by node.
        for node in "abc":
            self.connect(node)
        keys = {"dataset": "data", "trainer": "trainer", "min_updates": 1}
        spec = TaskSpec(name="task", tenant="tenant", train_seconds=10, round_seconds=60, **keys)
        model = Blob(MODEL_ID, "digest", 1000, ["a", "b"])
        self.controller.apply(SubmitTask(spec, ModelInfo(1000, 250, 1.0), model))

    def connect(self, node, *hello_fields):
        worker = self.controller.state.workers.get(f"{node}/0")
        info = link.WorkerInfo(f"{node}/0", node, "", "", "", 10**9)
        hello = link.LinkHello(info, worker and worker.session, 0.0, *hello_fields)
        self.sessions[node] = self.controller.connect(hello)

    def fail_over(self):
        """Start another leader on the same state. No worker is connected to it yet."""
        self.controller = Controller.load(self.controller.save())
        self.controller.start_epoch(self.controller.state.epoch + 1, "successor")
        self.sessions.clear()

    def report(self, node, *reports):
        frame = link.ReportFrame(next(self._sequences), list(reports), self.credits)
        if node in self.round_trip_seconds:
            frame.order_time = self.controller.state.time - self.round_trip_seconds[node]
        self.controller.receive(f"{node}/0", self.sessions[node], frame)

    def join_box(self, name):
        capacity = Capacity(1, 4.0, 20.0, 50.0, ("data",), ("trainer",))
        self.report("c", link.BoxJoined(1, Hello(1, name, "site", capacity, [], [])))

    def collect_orders(self, order_type, seconds):
        return [order for _, order in self.collect_deliveries(order_type, seconds)]

    def collect_deliveries(self, order_type, seconds):
        """Return (node, order) pairs. An order to a worker that is not connected is lost."""
        deliveries = []
        for _ in range(round(seconds * 4)):
            self.controller.advance(self.controller.state.time + 0.25)
            for node in self.sessions:
                self.report(node)
            self.controller.plan()
            _, orders = self.controller.take_output()
            deliveries += [(node, x) for node in self.sessions for x in orders.get(f"{node}/0", [])]
        return [(node, order) for node, order in deliveries if isinstance(order, order_type)]

    def collect_during_silence(self, order_type, nodes, seconds):
        """The workers of `nodes` send nothing for `seconds`, and then continue."""
        silent_sessions = {node: self.sessions.pop(node) for node in nodes}
        deliveries = self.collect_deliveries(order_type, seconds)
        self.sessions |= silent_sessions
        return deliveries + self.collect_deliveries(order_type, 0.25)
