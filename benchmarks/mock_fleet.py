"""The simulator's boxes and workers in real time, behind production links to a real leader."""

import asyncio
import math
import random
import time
from collections import defaultdict
from types import SimpleNamespace

from lomara.aggregator.clock import ResponsiveClock
from lomara.aggregator.control import MAX_JOINING_COUNT
from lomara.aggregator.link import LeaderLink
from lomara.gateway.privacy import compute_sum_id
from lomara.protocol import link
from lomara.protocol.box import Capacity, Hello
from lomara.protocol.gateways import MAX_SUM_SIZE
from lomara.protocol.values import Blob, create_blob_id
from lomara.simulation.population import Population
from lomara.simulation.virtual import timeline, worker
from lomara.simulation.virtual.boxes import VirtualFleet
from lomara.verification import history

# Workload seconds. Reports are spread as finely as a real worker's.
timeline.TICK_SECONDS = 0.005
GATEWAY_SUM_SECONDS = 60.0
NORM_SIGMA = 0.5  # Of the logarithm of an update's norm.
FIRST_FLOOD_CONNECTION = 10**9
FLOOD_CAPACITY = Capacity(2, 4.0, 10.0, 50.0, ("unused",), ("unused",))


class MockWorker(worker.VirtualWorker):
    def __init__(self, fleet, settings, info):
        super().__init__(fleet.workload, fleet.timeline)
        self._fleet = fleet
        self.info = info
        self.link = LeaderLink(settings, fleet.clock, self)
        self.get_info = lambda: self.info
        self.reports = SimpleNamespace(append=self.link.send_report)
        self._is_first_of_node = info.name.endswith("/0")
        self.session_count = 0
        self.send_times = {}  # Monotonic, of the sums without a verdict, by blob ID.
        self.flood_connections = set()  # Of the boxes of flood_joins that await a welcome.
        self._origins = {}  # Of the updates without a verdict, by lease ID.

    def create_blob(self, size):
        self._blob_count += 1
        suffix = f"{hash((self.info.name, self._blob_count)) % 2**64:016x}"
        other_nodes = [node for node in self._fleet.blob_ids if node != self.info.node]
        indexes = range(self._blob_count, self._blob_count + self._fleet.copy_count - 1)
        nodes = [self.info.node, *(other_nodes[index % len(other_nodes)] for index in indexes)]
        blob = Blob(create_blob_id(self.link.get_cluster_time(), suffix), suffix * 2, size, nodes)
        for node in nodes:
            self._fleet.blob_ids[node].add(blob.id)
        return blob

    def create_update(self, terms, lease_id, sample_count):
        """Report what a real worker does: each box's own norm and scalars, and its origin."""
        update = super().create_update(terms, lease_id, sample_count)
        update.norm = random.lognormvariate(0.0, NORM_SIGMA)
        for member in terms.members:
            scalars = {"loss": random.random(), "accuracy": random.random()}
            update.scalars[member.task] = scalars | update.scalars.get(member.task, {})
        self._origins[lease_id] = link.SumOrigin(terms.model.id, terms.task_ids)
        return update

    def create_sum_report(self, updates, size):
        return link.SumStored(self.create_blob(size), updates, self._origins[updates[0].lease])

    def _store_sum(self, updates, size):
        report = self.create_sum_report(updates, size)
        self._stored_sums[report.blob.id] = report
        self.send_times[report.blob.id] = time.monotonic()
        self.link.send_report(report)

    def flood_joins(self, site):
        """Keep as many boxes waiting as a worker admits. Each leaves at its welcome."""
        prefix = self.info.name.replace("/", "-")
        for index in range(MAX_JOINING_COUNT):
            if (connection := FIRST_FLOOD_CONNECTION + index) not in self.flood_connections:
                self.flood_connections.add(connection)
                hello = Hello(1, f"{prefix}-{index}", site, FLOOD_CAPACITY, [], [])
                self.link.send_report(link.BoxJoined(connection, hello))

    def handle_verdict(self, verdict):
        super().handle_verdict(verdict)
        self.send_times.pop(verdict.blob_id, None)
        for lease_id in [*verdict.acknowledged, *(item.lease for item in verdict.rejected)]:
            self._origins.pop(lease_id, None)

    def on_link_opened(self, is_new_session):
        self.session_count += is_new_session
        for report in self._stored_sums.values():
            self.link.send_report(report)

    def get_credits(self):
        return None

    def get_aggregating_round_ids(self):
        return ()

    def on_order(self, order):
        fleet, blob_ids = self._fleet, self._fleet.blob_ids.get(self.info.node, set())
        match order:
            case link.GrantLeases():
                fleet.start_leases(order)
            case link.SendSlices():
                fleet.boxes.send_slices(order)
                fleet.check_slots()
            case link.SumVerdict() if order.blob_id in self._stored_sums:
                fleet.boxes.record_receipts(order.acknowledged)
                self.handle_verdict(order)
            case link.WelcomeBox():
                fleet.welcome_count += 1
                if order.connection in self.flood_connections:
                    self.flood_connections.remove(order.connection)
                    self.link.send_report(link.BoxLeft(order.box, order.connection, 0.0))
            case link.RevokeLease():
                fleet.boxes.revoke_lease(order.lease)
            case link.CompactSums():
                self.compact_sums(order)
            case link.AggregateRound():
                self.aggregate_round(order)
            case link.ComposeJob():
                self.compose_job(order, sum(model.size for model in order.models[:1]))
            case link.CopyBlob():
                blob_ids.add(order.blob.id)
                self.link.send_report(link.CopyStored(order.blob.id))
            case link.DeleteBlobs() if self._is_first_of_node:
                blob_ids.difference_update(order.blob_ids)
            case link.ListBlobs():
                self.link.send_report(link.Inventory(order.requested_time, list(blob_ids)))


class MockGateway(MockWorker):
    """Holds each sum for a fixed time, reserves it, and has a central worker store it."""

    def __init__(self, fleet, settings, info, signer, central_worker):
        super().__init__(fleet, settings, info)
        self._signer = signer
        self.create_blob = central_worker.create_blob

    def on_link_opened(self, is_new_session):
        self.link.send_report(link.SpoolChanged(self.info.spool_bytes))
        super().on_link_opened(is_new_session)

    def add_update(self, job_name, model, update):
        key = (job_name, model.id)
        update.weight = float(update.weight)  # The leader checks the signature of what it decoded.
        if key not in self._open_sums:
            close_time = self._timeline.now + GATEWAY_SUM_SECONDS
            self._timeline.schedule(close_time, self._close_sum, (key, model.size))
        self._open_sums.setdefault(key, []).append(update)

    def _store_sum(self, updates, size):
        if len(updates) > MAX_SUM_SIZE:
            self._store_sum(updates[MAX_SUM_SIZE:], size)
            updates = updates[:MAX_SUM_SIZE]
        lease_ids = [update.lease for update in updates]
        self.link.send_report(link.ReserveMembers(compute_sum_id(lease_ids), lease_ids, False))
        super()._store_sum(updates, size)

    def create_sum_report(self, updates, size):
        report = super().create_sum_report(updates, size)
        report.signature = self._signer.sign_sum(report)
        return report


class MockFleet:
    """Divides the boxes among the workers, and counts the slots in use as the boxes see them."""

    def __init__(self, workload, time_scale, sites, copy_count):
        self.workload = workload
        self.copy_count = copy_count
        self.timeline = timeline.Timeline()
        self.clock = ResponsiveClock()
        self.workers = {}
        self.blob_ids = defaultdict(set)  # By central node.
        self.welcome_count = self.lease_count = self.acknowledged_count = 0
        self.online_slot_count = self.used_slot_count = 0
        self.last_grant_time = 0.0  # Monotonic.
        self._time_scale = time_scale
        self._start_time = math.inf  # Monotonic.
        self._start_cluster_time = 0.0
        self._pools = defaultdict(list)  # The workers by site, and the central ones under "".
        self._upload_workers = {}  # By lease ID.
        self._lease_starts = {}  # Of the running and suspended leases, by ID.
        self._running_lease_ids = set()
        self._slot_counts = {}  # By box name.
        self._free_slot_counts = {}
        self._changed_boxes = set()  # Since check_slots.
        self.ingress_bytes = self.egress_bytes = 0
        self.reports = SimpleNamespace(append=self._send_report)
        self._box_sites = {}
        self.population = Population(workload)
        site_workers = dict.fromkeys(sites, self)
        self.boxes = VirtualFleet(self.population, self.timeline, site_workers, self._record_event)

    def add_worker(self, mock):
        self.workers[mock.info.name] = mock
        self._pools[mock.info.site].append(mock)
        if not mock.info.site:
            self.blob_ids.setdefault(mock.info.node, set())

    async def run_links(self):
        """The links start one after another, because their TLS handshakes share one core."""
        async with asyncio.TaskGroup() as group:
            group.create_task(self.clock.run())
            for mock in self.workers.values():
                group.create_task(mock.link.run())
                await asyncio.sleep(0.02)

    def connect_boxes(self):
        self.timeline.run_tick()

    async def run_workload(self):
        self._start_time = time.monotonic()
        self._start_cluster_time = self._pools[""][0].link.get_cluster_time()
        while True:
            now = (time.monotonic() - self._start_time) * self._time_scale
            while self.timeline.now < now:
                self.timeline.run_tick()
            await asyncio.sleep(timeline.TICK_SECONDS / self._time_scale)

    def start_leases(self, order):
        """A new leader repeats recent grants, which a box ignores."""
        order.leases = [item for item in order.leases if item.lease not in self._upload_workers]
        for item in order.leases:
            self._upload_workers[item.lease] = self.workers[item.upload_worker]
            item.deadline -= self._start_cluster_time
            item.start_deadline -= self._start_cluster_time
        self.boxes.start_leases(order, order.terms.model.size)
        self.check_slots()
        self.last_grant_time = time.monotonic()

    def check_slots(self):
        """Call after a whole order, whose suspensions and resumptions take effect together."""
        for box in self._changed_boxes:
            assert self._free_slot_counts[box] >= 0, f"box {box} is leased beyond its slot_count"
        self._changed_boxes.clear()

    def add_upload(self, terms, lease_id, sample_count):
        self._upload_workers[lease_id].add_upload(terms, lease_id, sample_count)

    def _send_report(self, report):
        if isinstance(report, link.BoxSent):
            box = report.message.lease.rpartition(":")[0]
        else:
            box = report.hello.box if isinstance(report, link.BoxJoined) else report.box
        pool = self._pools.get(self._box_sites[box]) or self._pools[""]
        pool[int(box.rpartition("-")[2]) % len(pool)].link.send_report(report)

    def _record_event(self, event):
        match event:
            case history.LeaseStart():
                self.lease_count += 1
                self._lease_starts[event.lease] = event
                self._set_running(event.lease, True)
            case history.LeaseSuspend() | history.LeaseResume():
                self._set_running(event.lease, isinstance(event, history.LeaseResume))
            case history.LeaseEnd():
                self._set_running(event.lease, False)
                del self._lease_starts[event.lease]
            case history.Ack():
                self.acknowledged_count += 1
            case history.BoxUp():
                self._box_sites[event.box] = event.site
                self._slot_counts[event.box] = self._free_slot_counts[event.box] = event.slot_count
                self.online_slot_count += event.slot_count
            case history.BoxDown():
                self.online_slot_count -= self._slot_counts[event.box]

    def _set_running(self, lease_id, is_running):
        """A suspended lease uses no slot."""
        if is_running == (lease_id in self._running_lease_ids):
            return
        self._running_lease_ids ^= {lease_id}
        start = self._lease_starts[lease_id]
        box, slot_count = start.box, start.slot_count if is_running else -start.slot_count
        self.used_slot_count += slot_count
        self._free_slot_counts[box] -= slot_count
        self._changed_boxes.add(box)
