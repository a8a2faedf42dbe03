"""The production leaders of one or several cells, with scripted boxes, in virtual time."""

import itertools
from collections import Counter, defaultdict
from dataclasses import dataclass, field

from support.scheduling import create_boxes, create_task, create_workload

from lomara.core import commands
from lomara.protocol import link
from lomara.protocol.box import PROTOCOL_VERSION, Capacity, Evaluation, Hello, Release
from lomara.protocol.tasks import ModelInfo
from lomara.simulation.virtual.cells import VirtualCell
from lomara.simulation.virtual.servers import ServerCapacity
from lomara.simulation.virtual.timeline import Timeline
from lomara.simulation.virtual.worker import VirtualWorker

SAMPLE_COUNT = 10
BEST_VERSION = 2  # The loss of every evaluation is its version's distance from this one.


@dataclass(frozen=True)
class Site:
    name: str
    cell: int  # In a cluster of several cells.
    box_count: int
    slot_count: int = 2
    is_failing: bool = False  # Each training lease fails at once.
    empty_tasks: tuple[str, ...] = ()  # Its boxes have no samples of these.


@dataclass
class ScriptedBox:
    name: str
    site: Site
    cell: VirtualCell | None = None  # None while it is offline.
    connection: int = 0
    return_time: float = 0.0  # It stays offline until then.
    leases: dict = field(default_factory=dict)  # By ID.


@dataclass
class ScriptedLease:
    box: ScriptedBox
    terms: link.LeaseTerms
    order: link.LeaseOrder
    remaining_seconds: float
    is_suspended: bool = False

    @property
    def tasks(self):
        return [member.task for member in self.terms.members]


class ScriptedCluster:
    def __init__(self, sites, task_names, cell_count):
        self.timeline, self._connection_ids = Timeline(), itertools.count(1)
        workload = create_workload([create_boxes(1)], list(map(create_task, task_names)))
        servers = ServerCapacity()
        self.cells = [
            VirtualCell(
                number,
                VirtualWorker(workload, self.timeline, number),
                servers.get_spool_bytes(),
                servers.create_credits(1.0),
            )
            for number in range(cell_count)
        ]
        self.boxes = {
            (name := f"{site.name}-{index}"): ScriptedBox(name, site)
            for site in sites
            for index in range(site.box_count)
        }
        self.update_counts = defaultdict(Counter)  # Of receipts, by task and then site.
        self.limit_violations = []  # The tasks that got a lease beyond their max_leases.
        self._leases, self._lost_blob_ids = {}, set()
        for number in range(1, cell_count):
            self.root.apply(commands.AddCell(number))
            self._connect_cell(number)
        for site in sites:
            self.move_site(site.name, site.cell)
        self.run_until(1)

    @property
    def root(self):
        return self.cells[0].controller

    def _connect_cell(self, number):
        self.cells[0].connect(number)
        self.cells[number].connect(0)

    def submit_task(self, spec):
        model = self.cells[0].worker.create_blob(1000)
        self.root.apply(commands.SubmitTask(spec, ModelInfo(1000, 250, 1.0, 800, "trunk"), model))

    def move_site(self, site, cell):
        if len(self.cells) > 1:
            self.root.apply(commands.AssignSite(site, cell))

    def fail_over(self, number):
        """Replace the leader of that cell, or else of the only one."""
        number %= len(self.cells)
        self.cells[number].fail_over()
        for other in [number] if number else range(1, len(self.cells)):
            self._connect_cell(other)

    def disconnect_site(self, site, seconds):
        """Its boxes restart, and so lose their leases."""
        for box in self.boxes.values():
            if box.site.name == site and box.cell:
                box.cell.worker.reports.append(link.BoxLeft(box.name, box.connection, 0.0))
                box.cell, box.leases, box.return_time = None, {}, self.timeline.now + seconds

    def lose_pending_sums(self, task):
        """Destroy the sums of the task's open round in every cell."""
        for cell in self.cells:
            state = cell.controller.state
            for item in state.jobs[state.tasks[task].job].open_round.sums:
                self._lost_blob_ids.add(item.blob_id)
                cell.worker.reports.append(link.CopyLost(item.blob_id))

    def run_until(self, time):
        while self.timeline.now < time:
            previous_time = self.timeline.now
            self.timeline.run_tick()
            for box in self.boxes.values():
                self._advance_box(box, self.timeline.now - previous_time)
            for cell in self.cells:
                self._run_batch(cell)

    def _run_batch(self, cell):
        controller = cell.controller
        controller.advance(self.timeline.now)
        cell.receive_frames()
        controller.plan()
        while controller.has_more_decisions:
            controller.plan()
        assert controller.scheduler_guard.last_error is None
        orders_by_worker = controller.take_output()[1]
        cell.send_frames(self.cells)
        for order in itertools.chain.from_iterable(orders_by_worker.values()):
            self._deliver(cell, order)

    def _deliver(self, cell, order):
        match order:
            case link.GrantLeases():
                for lease_order in order.leases:
                    self._start_lease(cell, order.terms, lease_order)
            case link.SendSlices():
                for slices in order.slices.values():
                    self._set_slices(slices)
            case link.RevokeLease():
                self._revoke_lease(cell, order.lease)
            case link.DisconnectBox():
                cell.worker.reports.append(link.BoxLeft(order.box, order.connection, 0.0))
                if self.boxes[order.box].connection == order.connection:
                    self.boxes[order.box].cell = None
            case link.SumVerdict():
                cell.worker.handle_verdict(order)
                for lease in map(self._leases.__getitem__, order.acknowledged):
                    for task in lease.tasks:
                        self.update_counts[task][lease.box.site.name] += 1
            case link.ListBlobs():
                blob_ids = [key for key in order.digests if key not in self._lost_blob_ids]
                cell.inventories.append(link.Inventory(order.requested_time, blob_ids))
            case link.CompactSums():
                cell.worker.compact_sums(order)
            case link.ComposeJob():
                cell.worker.compose_job(order, 1000)
            case link.AggregateRound():
                cell.worker.aggregate_round(order)

    def _start_lease(self, cell, terms, order):
        if order.lease in self._leases:  # A new leader repeats its grants.
            return
        box = self.boxes[order.lease.rpartition(":")[0]]
        if box.cell is None:
            return
        self._set_slices(order.slices or {})
        seconds = terms.train_seconds if order.train else terms.train_seconds / 4
        lease = self._leases[order.lease] = ScriptedLease(box, terms, order, seconds)
        box.leases[order.lease] = lease
        for task in lease.tasks:
            max_leases = cell.controller.state.tasks[task].spec.max_leases
            leases = (x for other in self.boxes.values() for x in other.leases.values())
            if max_leases and sum(task in x.tasks for x in leases) > max_leases:
                self.limit_violations.append(task)

    def _set_slices(self, slices):
        for lease_id, uplink_mbps in slices.items():
            if lease := self._leases.get(lease_id):
                lease.is_suspended = not uplink_mbps
            elif not uplink_mbps:  # It was suspended before its grant was sent.
                self._revoke_lease(self.boxes[lease_id.rpartition(":")[0]].cell, lease_id)

    def _revoke_lease(self, cell, lease_id):
        self.boxes[lease_id.rpartition(":")[0]].leases.pop(lease_id, None)
        cell.worker.reports.append(link.BoxSent(Release(lease_id, "revoked")))

    def _advance_box(self, box, seconds):
        if box.cell is None and self.timeline.now >= box.return_time:
            self._connect_box(box)
        for lease in list(box.leases.values()):
            lease.remaining_seconds -= 0.0 if lease.is_suspended else seconds
            has_samples = not set(lease.tasks) <= set(box.site.empty_tasks)
            if lease.order.train and (box.site.is_failing or not has_samples):
                self._end_lease(lease, "failed")
            elif lease.remaining_seconds <= 0:
                self._end_lease(lease, "uploaded" if lease.order.train else "evaluated")
            elif self.timeline.now > lease.order.deadline:
                self._end_lease(lease, "expired")

    def _connect_box(self, box):
        """A box waits until both the root and its site's cell know of the assignment."""
        site = box.site
        cell = self.cells[self.root.state.get_site_cell(site.name)]
        is_moving = site.name in self.root.state.site_moves
        if is_moving or cell.controller.state.get_site_cell(site.name) != cell.number:
            return
        box.cell, box.connection = cell, next(self._connection_ids)
        capacity = Capacity(
            site.slot_count, 8.0, 100.0, 100.0, ("data",), ("trainer",), max_suspended_leases=2
        )
        hello = Hello(PROTOCOL_VERSION, box.name, site.name, capacity, [], [])
        cell.worker.reports.append(link.BoxJoined(box.connection, hello))

    def _end_lease(self, lease, outcome):
        box, terms, lease_id = lease.box, lease.terms, lease.order.lease
        worker = box.cell.worker
        del box.leases[lease_id]
        if outcome == "evaluated":
            scalars = {lease.tasks[0]: {"loss": abs(terms.base_versions[0] - BEST_VERSION) + 1.0}}
            worker.reports.append(link.BoxSent(Evaluation(lease_id, SAMPLE_COUNT, scalars)))
        error_type = "RuntimeError" if outcome == "failed" else None
        worker.reports.append(link.BoxSent(Release(lease_id, outcome, error_type)))
        if outcome == "uploaded":
            update = worker.create_update(terms, lease_id, SAMPLE_COUNT)
            empty_tasks = [task for task in lease.tasks if task in box.site.empty_tasks]
            update.members = dict.fromkeys(empty_tasks, link.MemberWeight(0, 0.0)) or None
            for task in lease.tasks:
                update.scalars[task] = {} if task in empty_tasks else {"loss": 0.5}
            worker.add_update(terms.job, terms.model, update)
