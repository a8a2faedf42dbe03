"""A state machine with one worker and three boxes, whose every command a test decides."""

import itertools

from deterministic.invariants import validate_state

from lomara.core import commands
from lomara.core.context import Context
from lomara.core.machine import apply_command
from lomara.core.observer import StateObserver
from lomara.core.state import ClusterState
from lomara.protocol import link
from lomara.protocol.box import Capacity, Hello, Release
from lomara.protocol.tasks import ModelInfo, QuantizedSize, TaskSpec
from lomara.protocol.values import Blob, create_blob_id

WORKER = "node0/0"
FAMILY = {"merge_family": "chest", "head_tensors": ("head.*",)}


class Scenario:
    site = "site"

    def __init__(self):
        self.state = ClusterState(copy_count=2)
        self.context = Context(self.state, StateObserver())
        self.session = "session"
        self.counter = itertools.count(1)
        info = link.WorkerInfo(WORKER, "node0", "", "", "", 10**9)
        self.apply(commands.StartSession(info, self.session))
        for box in "abc":
            self.join(box)

    def apply(self, command):
        self.context.orders.clear()
        apply_command(self.context, command)
        validate_state(self.state)
        return self.context.orders[WORKER]

    def report(self, report):
        return self.apply(commands.ApplyReports(WORKER, self.session, next(self.counter), [report]))

    def advance(self, seconds):
        return self.apply(commands.AdvanceTime(self.state.time + seconds))

    def create_blob(self, nodes=("node0", "node1")):
        suffix = str(next(self.counter))
        return Blob(create_blob_id(self.state.time, suffix), suffix, 100, list(nodes))

    def join(self, box, running=(), uploaded=(), uplink_mbps=10.0, connection=1):
        capacity = Capacity(
            2, 4.0, uplink_mbps, 50.0, ("data",), ("trainer",), features=("quantized",)
        )
        hello = Hello(1, box, self.site, capacity, list(running), list(uploaded))
        return self.report(link.BoxJoined(connection, hello))

    def submit(self, name="task", trunk_signature="trunk", **keys):
        defaults = {"tenant": "tenant", "dataset": "data", "trainer": "trainer", "min_updates": 1}
        spec = TaskSpec(name=name, train_seconds=10, round_seconds=60, **defaults | keys)
        info = ModelInfo(100, 25, 1.0, 80, trunk_signature)
        info.quantized_size, info.trunk_quantized_size = QuantizedSize(25, 10), QuantizedSize(20, 5)
        self.apply(commands.SubmitTask(spec, info, self.create_blob()))

    def get_job(self, task="task"):
        return self.state.jobs[self.state.tasks[task].job]

    def grant(self, box, task="task", uplink_mbps=5.0):
        job, deadline = self.get_job(task), self.state.time + 180
        self.apply(commands.GrantLease(box, job.name, 1, 1.0, uplink_mbps, deadline, 1.0, WORKER))
        return job.leases[box]

    def store_sum(self, *leases, blob=None, sample_count=10):
        updates = [link.Update(lease, sample_count, sample_count, 1.0, {}) for lease in leases]
        orders = self.report(link.SumStored(blob or self.create_blob(), updates))
        return next(order for order in orders if isinstance(order, link.SumVerdict))

    def upload(self, lease):
        self.report(link.BoxSent(Release(lease, "uploaded")))
        return self.store_sum(lease)

    def compose(self, task):
        job = self.get_job(task)
        round_id = (job.sealed_round or job.open_round).id
        self.report(link.JobComposed(job.name, round_id, self.create_blob()))

    def create_aggregation_report(self, task="task"):
        job = self.get_job(task)
        members = [self.create_blob() for _ in job.tasks] if len(job.tasks) > 1 else []
        model, manifest = self.create_blob(), self.create_blob()
        return link.RoundAggregated(
            job.name, job.sealed_round.id, model, 1.0, members, manifest, None
        )

    def publish(self, task="task"):
        """Close the open round, publish it and return its manifest's lease IDs."""
        self.advance(60)
        entries = self.get_job(task).sealed_round.entries
        self.report(self.create_aggregation_report(task))
        return [entry.lease for entry in entries]
