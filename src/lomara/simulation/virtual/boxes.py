"""Virtual boxes: they run leases by arithmetic, and write the history that real ones would."""

import math

from msgspec import Struct

from lomara.protocol.box import PROTOCOL_VERSION, Hello, LeaseOutcome, Release
from lomara.protocol.link import BoxJoined, BoxLeft, BoxSent, GrantLeases, LeaseOrder, LeaseTerms
from lomara.scheduling.requirements import MEGABITS_PER_BYTE
from lomara.simulation.population import Population, SimulatedBox
from lomara.simulation.virtual.timeline import Timeline
from lomara.simulation.virtual.worker import VirtualWorker
from lomara.verification import history

# A worker reports a box after this much silence.
DETECTION_SECONDS = 10.0
# A box abandons an upload that is too slow for its deadline after measuring it for this long.
MEASUREMENT_SECONDS = 30.0


class VirtualLease(Struct, gc=False):
    box: "VirtualBox"
    order: LeaseOrder
    terms: LeaseTerms
    download_seconds: float
    train_seconds: float
    upload_start_time: float
    remaining_megabits: float
    rate_mbps: float = 0.0
    end_time: float = math.inf
    outcome: LeaseOutcome = "uploaded"


class VirtualBox:
    __slots__ = ("connection", "is_online", "leases", "progress_time", "spec")

    def __init__(self, spec: SimulatedBox) -> None:
        self.spec = spec
        self.connection = 0
        self.is_online = False
        self.leases: dict[str, VirtualLease] = {}
        self.progress_time = 0.0  # When the remaining megabits of its uploads were last updated.


class VirtualFleet:
    def __init__(
        self,
        population: Population,
        timeline: Timeline,
        worker: VirtualWorker,
        record: history.Recorder,
    ) -> None:
        self._timeline = timeline
        self._worker = worker
        self._record = record
        self._end_time = population.workload.duration_seconds
        self._boxes = {spec.name: VirtualBox(spec) for spec in population.create_boxes()}
        self.running_count = 0
        for box in self._boxes.values():
            timeline.schedule(0.0, self._connect, box)
            for start_time, end_time in box.spec.outages:
                timeline.schedule(start_time, self._vanish, box)
                if end_time < self._end_time:
                    timeline.schedule(end_time, self._connect, box)
            for start_time, end_time, _ in box.spec.throttles:
                timeline.schedule(start_time, self._share_uplink, box)
                timeline.schedule(end_time, self._share_uplink, box)

    def start_leases(self, grant: GrantLeases, upload_bytes: int) -> None:
        now, terms = self._timeline.now, grant.terms
        if now >= self._end_time:
            return
        tasks = tuple([member.task for member in terms.members])
        base_versions = tuple(terms.base_versions)
        download_megabits = terms.model.size * MEGABITS_PER_BYTE
        upload_megabits = upload_bytes * MEGABITS_PER_BYTE
        for order in grant.leases:
            box = self._boxes[order.lease.rpartition(":")[0]]
            if not box.is_online or box.connection != order.connection:
                continue
            spec = box.spec
            self._record(
                history.LeaseStart(
                    now,
                    order.lease,
                    spec.name,
                    tasks,
                    order.slot_count,
                    order.compute_units,
                    order.uplink_mbps,
                    grant.node,
                    base_versions,
                )
            )
            download_seconds = download_megabits / spec.capacity.downlink_mbps
            train_seconds = terms.train_seconds * order.work_fraction / spec.speed
            start_time = now + download_seconds + train_seconds
            lease = box.leases[order.lease] = VirtualLease(
                box, order, terms, download_seconds, train_seconds, start_time, upload_megabits
            )
            self.running_count += 1
            end_time = start_time + upload_megabits / order.uplink_mbps
            if end_time > order.deadline:
                self._schedule_end(lease, min(start_time, order.deadline), "expired")
            elif spec.throttles:
                self._timeline.schedule(start_time, self._share_uplink, box)
            else:
                self._schedule_end(lease, end_time, "uploaded")

    def revoke_lease(self, lease_id: str) -> None:
        box = self._boxes[lease_id.rpartition(":")[0]]
        if lease := box.leases.get(lease_id):
            lease.outcome, lease.end_time = "revoked", self._timeline.now
            self._end_lease(lease, lease.end_time)

    def record_receipts(self, lease_ids: list[str]) -> None:
        now = self._timeline.now
        for lease_id in lease_ids:
            self._record(history.Ack(now, lease_id))

    def _schedule_end(self, lease: VirtualLease, time: float, outcome: LeaseOutcome) -> None:
        lease.end_time, lease.outcome = time, outcome
        self._timeline.schedule(time, self._end_lease, lease)

    def _end_lease(self, lease: VirtualLease, time: float) -> None:
        box, lease_id = lease.box, lease.order.lease
        if time != lease.end_time or box.leases.pop(lease_id, None) is None:
            return  # The lease has ended, or its end was scheduled anew.
        self.running_count -= 1
        outcome = lease.outcome
        assert outcome in ("uploaded", "expired", "revoked")
        self._record(history.LeaseEnd(time, lease_id, outcome))
        upload_seconds = time - lease.upload_start_time
        train_seconds = lease.train_seconds
        if upload_seconds < 0:
            train_seconds, upload_seconds = max(0.0, train_seconds + upload_seconds), 0.0
        release = Release(
            lease_id, outcome, None, lease.download_seconds, train_seconds, upload_seconds
        )
        self._worker.reports.append(BoxSent(release))
        if outcome == "uploaded":
            self._worker.add_upload(lease.terms, lease_id, box.spec.sample_count)
        if box.spec.throttles:
            self._share_uplink(box, time)

    def _share_uplink(self, box: VirtualBox, time: float) -> None:
        """Divide a throttled box's real uplink among its uploads, in proportion to their slices."""
        time = max(time, box.progress_time)
        uploads = [lease for lease in box.leases.values() if lease.upload_start_time <= time]
        demand = sum(lease.order.uplink_mbps for lease in uploads)
        supply = box.spec.capacity.uplink_mbps * box.spec.get_uplink_factor(time)
        for lease in uploads:
            lease.remaining_megabits -= lease.rate_mbps * (time - box.progress_time)
            lease.rate_mbps = lease.order.uplink_mbps * min(1.0, supply / demand)
            end_time = time + max(0.0, lease.remaining_megabits) / lease.rate_mbps
            deadline = lease.order.deadline
            alone_mbps = min(supply, lease.order.uplink_mbps)
            if end_time <= deadline:
                self._schedule_end(lease, end_time, "uploaded")
            elif time + lease.remaining_megabits / alone_mbps <= deadline:
                self._schedule_end(lease, max(time, deadline), "expired")
            else:
                self._schedule_end(
                    lease, max(time, min(deadline, time + MEASUREMENT_SECONDS)), "expired"
                )
        box.progress_time = time

    def _connect(self, box: VirtualBox, time: float) -> None:
        spec = box.spec
        box.is_online = True
        box.connection += 1
        self._record(spec.create_up_event(time))
        hello = Hello(PROTOCOL_VERSION, spec.name, spec.site, spec.capacity, [], [])
        self._worker.reports.append(BoxJoined(box.connection, hello))

    def _vanish(self, box: VirtualBox, time: float) -> None:
        box.is_online = False
        for lease_id in box.leases:
            self._record(history.LeaseEnd(time, lease_id, "vanished"))
        self.running_count -= len(box.leases)
        box.leases.clear()
        self._record(history.BoxDown(time, box.spec.name))
        report = BoxLeft(box.spec.name, box.connection, DETECTION_SECONDS)
        self._timeline.schedule(time + DETECTION_SECONDS, self._report_silence, report)

    def _report_silence(self, report: BoxLeft, _time: float) -> None:
        self._worker.reports.append(report)
