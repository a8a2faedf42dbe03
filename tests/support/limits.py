"""Boxes that send chosen norms to the state machine, through the checks of a worker or gateway."""

import itertools
from collections import defaultdict

from lomara.core import commands
from lomara.core.context import Context
from lomara.core.leases.lifecycle import find_lease
from lomara.core.machine import apply_command
from lomara.core.observer import StateObserver
from lomara.core.state import ClusterState
from lomara.core.updates.norm_sample import MAX_SAMPLE_SIZE
from lomara.gateway.privacy import compute_pooled_norm, is_norm_comparable, pool_updates
from lomara.leadership.grants import GrantWriter
from lomara.protocol import link
from lomara.protocol.box import Capacity, Hello, Release
from lomara.protocol.tasks import ModelInfo, TaskSpec
from lomara.protocol.values import Blob, create_blob_id

WORKER = "node0/0"
PARAMETER_COUNT = 25
INITIAL_LIMIT = 50.0
SAMPLE_COUNT = 10


class RetryObserver(StateObserver):
    def __init__(self):
        self.box_names = []

    def on_limit_raised(self, job, box):
        self.box_names.append(box.name)


class LimitScenario:
    """Boxes are indexes. An update's size is a norm, or a pair of a sample count and a norm."""

    def __init__(self, box_count, model_norm=0.0, min_sum_size=1, **keys):
        """With min_sum_size, each run of that many boxes is a site behind a gateway."""
        self.state, self.observer = ClusterState(copy_count=1), RetryObserver()
        self.context = Context(self.state, self.observer)
        self._writer = GrantWriter(self.state)
        self.model_norm, self._min_sum_size = model_norm, min_sum_size
        self._counter = itertools.count(1)
        self._tickets = {}  # The lease ID and the limits, by box.
        self._held_updates = defaultdict(list)  # By site.
        self.apply(commands.StartSession(link.WorkerInfo(WORKER, "node0", "", "", "", 10**12), "s"))
        capacity = Capacity(2, 4.0, 10.0, 50.0, ("data",), ("trainer",))
        for box in range(box_count):
            self.report(link.BoxJoined(box, Hello(1, f"box{box}", "site", capacity, [], [])))
        self.submit_task("task", **keys)

    @property
    def job(self):
        return self.state.jobs[self.state.tasks["task"].job]

    def apply(self, command):
        self.context.orders.clear()
        apply_command(self.context, command)

    def report(self, report):
        self.apply(commands.ApplyReports(WORKER, "s", next(self._counter), [report]))

    def create_blob(self):
        suffix = str(next(self._counter))
        return Blob(create_blob_id(self.state.time, suffix), suffix, 100, ["node0"])

    def submit_task(self, name, **keys):
        defaults = {"tenant": "tenant", "dataset": "data", "trainer": "trainer", "min_updates": 1}
        spec = TaskSpec(name=name, train_seconds=10, round_seconds=60, **defaults | keys)
        info = ModelInfo(100, PARAMETER_COUNT, self.model_norm, 80, "trunk")
        self.apply(commands.SubmitTask(spec, info, self.create_blob()))
        if self.job.model_id is None:
            self.report(link.JobComposed(self.job.name, self.job.open_round.id, self.create_blob()))

    def disconnect_box(self, box):
        self.report(link.BoxLeft(f"box{box}", box, 0.0))

    def grant_lease(self, box):
        """Return the order that the box's worker receives."""
        grant = commands.GrantLease(f"box{box}", self.job.name, 1, 1.0, 5.0, self.state.time + 180)
        grant.upload_worker = WORKER
        grant.eligible_box_count = min(self.state.online_box_count, MAX_SAMPLE_SIZE)
        self.apply(grant)
        lease = find_lease(self.state, self.job.leases[f"box{box}"])
        ((_, order),) = self._writer.create_orders([lease])
        self._tickets[box] = lease.id, order.terms.limits
        return order

    def fail_lease(self, box, error_type="ValueError"):
        lease_id, _ = self._tickets.pop(box)
        self.report(link.BoxSent(Release(lease_id, "failed", error_type=error_type)))

    def upload_update(self, box, size):
        """Grant a lease unless the box has one, and return whether its ticket admits the update."""
        if box not in self._tickets:
            self.grant_lease(box)
        lease_id, limits = self._tickets.pop(box)
        sample_count, norm = size if isinstance(size, tuple) else (SAMPLE_COUNT, size)
        held = self._held_updates[box // self._min_sum_size]
        self.report(link.BoxSent(Release(lease_id, "uploaded")))
        if norm > limits.compute_norm_limit(sample_count):
            excess, ratio = limits.create_excess(norm, sample_count), limits.max_norm_ratio
            comparable = tuple(x.lease for x in held if is_norm_comparable(x, excess, ratio))
            if self._min_sum_size > 1:
                excess.norm = None
            self.report(link.UpdateRejected(lease_id, "invalid", "too large", excess, comparable))
            return False
        held.append(link.Update(lease_id, sample_count, sample_count, norm, {}))
        if len(held) == self._min_sum_size:
            report = link.SumStored(self.create_blob(), pool_updates(held))
            if self._min_sum_size > 1:
                report.pooled_norm = compute_pooled_norm(held)
            held.clear()
            self.report(report)
        return True

    def upload_round(self, sizes):
        """Upload in order, and again when the limit has risen. Return the rejected boxes."""
        boxes, rejected = list(range(len(sizes))), set()
        while boxes:
            self.observer.box_names.clear()
            for box in boxes:
                self.grant_lease(box)
            rejected -= set(boxes)
            rejected |= {box for box in boxes if not self.upload_update(box, sizes[box])}
            boxes = sorted(rejected) if self.observer.box_names else []
        return sorted(rejected)

    def publish_round(self):
        """Return the manifest's entries."""
        self.apply(commands.AdvanceTime(self.state.time + 60))
        job, sealed = self.job, self.job.sealed_round
        members = [self.create_blob() for _ in job.tasks] if len(job.tasks) > 1 else []
        model, manifest = self.create_blob(), self.create_blob()
        self.report(
            link.RoundAggregated(
                job.name, sealed.id, model, self.model_norm, members, manifest, None
            )
        )
        return sealed.entries

    def run_round(self, sizes):
        """Publish a version, check that every other box has its weight, and return the rejected."""
        rejected = self.upload_round(sizes)
        weights = {entry.lease.partition(":")[0]: entry.weight for entry in self.publish_round()}
        assert weights == {
            f"box{box}": size[0] if isinstance(size, tuple) else SAMPLE_COUNT
            for box, size in enumerate(sizes)
            if box not in rejected
        }
        return rejected
