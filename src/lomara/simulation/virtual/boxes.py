"""Virtual boxes: they run leases by arithmetic, and write the history that real ones would."""

import math
from collections import defaultdict
from collections.abc import Mapping
from itertools import count

from msgspec import Struct

from lomara.aggregator.tickets import Ticket
from lomara.protocol.box import (
    PROTOCOL_VERSION,
    Evaluation,
    Hello,
    LeaseOutcome,
    Release,
    SetWork,
    Slices,
)
from lomara.protocol.link import (
    BoxJoined,
    BoxLeft,
    BoxSent,
    GrantLeases,
    LeaseOrder,
    LeaseTerms,
    SendSlices,
)
from lomara.protocol.uplink import MIN_UPDATE_FRACTIONS, divide_uplink, get_max_uplink
from lomara.protocol.values import BYTES_PER_MEGABIT
from lomara.protocol.work import WorkBounds, compute_upload_reserve
from lomara.simulation.population import EVALUATION_TIME_FRACTION, Population, SimulatedBox
from lomara.simulation.virtual.gateway import VirtualGateway
from lomara.simulation.virtual.timeline import Timeline
from lomara.simulation.virtual.transfers import (
    estimate_update_bytes,
    select_downloads,
    starts_with_keyframe,
)
from lomara.simulation.virtual.worker import VirtualWorker
from lomara.verification import history

# A worker reports a box after this much silence.
DETECTION_SECONDS = 10.0
# A box abandons an upload that is too slow for its deadline after measuring it for this long.
MEASUREMENT_SECONDS = 30.0
# A trainer that is asked to stop completes its present step.
STEP_SECONDS = 0.01


class ElasticWork(Struct, gc=False):
    bounds: WorkBounds
    target_fraction: float
    nominal_seconds: float  # Of the training, on this box.
    overhead_seconds: float  # The rest of the lease's work_seconds.

    def compute_work_seconds(self, work_fraction: float) -> float:
        return self.overhead_seconds + work_fraction * self.nominal_seconds


class VirtualLease(Struct, gc=False):
    box: "VirtualBox"
    id: str
    terms: LeaseTerms
    deadline: float
    uplink_mbps: float  # Its slice: 0 while it is suspended.
    max_uplink_mbps: float  # The most that it can ever get.
    download_seconds: float
    work_seconds: float  # Download and training.
    work_deadline: float  # After it, too little time is left for the upload.
    remaining_megabits: float
    rate_mbps: float  # Of its upload, once that has started.
    progress_time: float  # When active_seconds and remaining_megabits were last updated.
    active_seconds: float = 0.0
    wake_time: float = math.inf
    outcome: LeaseOutcome | None = None  # At wake_time. None: its upload starts then.
    abandon_time: float = math.inf  # Finite while its real link is too slow for its deadline.
    upload_rates: list[tuple[float, float]] | None = None
    route: tuple[VirtualGateway, Ticket] | None = None  # None: it uploads to the centre.
    train: bool = True
    upload_bytes: int = 0
    download_bytes: int = 0
    patch_count: int = 0
    elastic: ElasticWork | None = None

    def fit_training(self) -> None:
        """End an elastic lease's training at its target, or in time for the upload."""
        elastic, done_seconds = self.elastic, self.active_seconds
        if elastic is None or done_seconds >= self.work_seconds:
            return
        seconds = elastic.compute_work_seconds(elastic.target_fraction)
        if self.uplink_mbps:
            reserve = compute_upload_reserve(self.remaining_megabits, self.uplink_mbps)
            seconds = min(seconds, done_seconds + self.deadline - reserve - self.progress_time)
        min_seconds = elastic.compute_work_seconds(elastic.bounds.min_fraction)
        self.work_seconds = max(seconds, min_seconds, done_seconds + STEP_SECONDS)

    def get_work_fraction(self) -> float | None:
        """Return the local work that an elastic lease has done, if that is any."""
        if self.elastic is None or not self.elastic.nominal_seconds:
            return None
        seconds = min(self.active_seconds, self.work_seconds) - self.elastic.overhead_seconds
        return seconds / self.elastic.nominal_seconds if seconds > 0 else None

    def advance(self, time: float) -> None:
        if self.uplink_mbps:
            seconds = time - self.progress_time
            self.active_seconds += seconds
            upload_seconds = self.active_seconds - self.work_seconds
            if upload_seconds > 0:
                self.remaining_megabits -= self.rate_mbps * min(seconds, upload_seconds)
        self.progress_time = time

    def predict_event(self) -> tuple[float, LeaseOutcome | None]:
        """Return the time and the outcome of its next event, if no rate changes."""
        time, rate, deadline = self.progress_time, self.rate_mbps, self.deadline
        work_seconds = self.work_seconds - self.active_seconds
        if work_seconds > 0:
            if not self.uplink_mbps or time + work_seconds > self.work_deadline:
                return max(time, self.work_deadline), "expired"
            time += work_seconds
            if self.box.is_uplink_shared and self.train:
                return time, None
        if not self.train:
            return time, "evaluated"
        megabits, max_rate = max(0.0, self.remaining_megabits), self.max_uplink_mbps
        if rate and (end_time := time + megabits / rate) <= deadline:
            return end_time, "uploaded"
        # It gives up once even max_uplink_mbps would not suffice.
        slack_megabits = max_rate * (deadline - time) - megabits
        seconds = slack_megabits / (max_rate - rate) if slack_megabits > 0 < max_rate - rate else 0
        return max(time, min(time + seconds, self.abandon_time)), "expired"


class VirtualGrant(Struct, gc=False):
    box: "VirtualBox"
    node: str
    terms: LeaseTerms
    order: LeaseOrder
    upload_bytes: int
    receipt_time: float


class VirtualBox:
    __slots__ = (
        "centre",
        "connection",
        "held_model_ids",
        "home",
        "is_uplink_shared",
        "leases",
        "progress_time",
        "queued_grants",
        "spec",
        "uploaded_lease_ids",
    )

    def __init__(self, spec: SimulatedBox, centre: VirtualWorker) -> None:
        self.spec = spec
        self.centre = centre  # Of its site's cell.
        self.home: VirtualWorker | VirtualGateway = centre  # It holds the box's control connection.
        self.connection = 0  # 0 while it is offline.
        # An upload's rate depends on the other uploads.
        self.is_uplink_shared = bool(spec.throttles) or spec.capacity.borrows_uplink
        self.leases: dict[str, VirtualLease] = {}
        self.queued_grants: dict[str, VirtualGrant] = {}  # By lease ID.
        self.uploaded_lease_ids: dict[str, str] = {}  # The last of each job, which may be open.
        self.progress_time = 0.0  # When its uplink was last divided.
        self.held_model_ids: dict[str, str] = {}  # By job. The cache has no limit.

    def finish_download(self, lease: VirtualLease) -> int | None:
        """Cache the model of an ending lease. Return its downloaded bytes, if it has patches."""
        if lease.terms.patches is None:
            return None
        if lease.active_seconds < lease.download_seconds:
            return round(lease.download_bytes * lease.active_seconds / lease.download_seconds)
        self.held_model_ids[lease.terms.job] = lease.terms.model.id
        return lease.download_bytes


class VirtualFleet:
    def __init__(
        self,
        population: Population,
        timeline: Timeline,
        site_workers: Mapping[str, VirtualWorker],
        record: history.Recorder,
    ) -> None:
        """The fleet has the boxes of the sites in site_workers."""
        self._timeline = timeline
        self._record = record
        self._fleet = population.workload.fleet
        self._end_time = population.workload.duration_seconds
        self._boxes = {
            spec.name: VirtualBox(spec, site_workers[spec.site])
            for spec in population.create_boxes(sites=site_workers)
        }
        self._site_boxes: defaultdict[str, list[VirtualBox]] = defaultdict(list)
        self.gateways: dict[str, VirtualGateway] = {}  # By worker name.
        self._connection_ids = count(1)
        self._online_boxes: dict[int, VirtualBox] = {}  # By connection.
        self.running_count = 0  # Suspended leases included.
        for box in self._boxes.values():
            self._site_boxes[box.spec.site].append(box)
            timeline.schedule(0.0, self._connect, box)
            for start_time, end_time in box.spec.outages:
                timeline.schedule(start_time, self._vanish, box)
                if end_time < self._end_time:
                    timeline.schedule(end_time, self._connect, box)
            for start_time, end_time, _ in box.spec.throttles:
                timeline.schedule(start_time, self._share_uplink, box)
                timeline.schedule(end_time, self._share_uplink, box)

    def start_leases(self, grant: GrantLeases, upload_bytes: int) -> None:
        now = self._timeline.now
        for order in grant.leases:
            box = self._online_boxes.get(order.connection)
            if box is None:
                continue
            if order.slices:
                self._set_slices(box, order.slices)
            if order.lease in box.leases or order.lease in box.queued_grants:
                continue  # It was moved from a failed gateway, which restart_uploads has handled.
            item = VirtualGrant(box, grant.node, grant.terms, order, upload_bytes, now)
            if order.follows in box.leases:
                box.queued_grants[order.lease] = item
                self._timeline.schedule(order.start_deadline, self._drop_grant, item)
            elif order.follows is None or order.follows in box.uploaded_lease_ids.values():
                self._start_lease(item, now)
            else:
                self.revoke_lease(order.lease)

    def _drop_grant(self, item: VirtualGrant, _time: float) -> None:
        if item.order.lease in item.box.queued_grants:
            self.revoke_lease(item.order.lease)

    def _start_successor(self, lease: VirtualLease, outcome: LeaseOutcome, time: float) -> None:
        for item in list(lease.box.queued_grants.values()):
            if item.order.follows == lease.id and outcome == "uploaded":
                del lease.box.queued_grants[item.order.lease]
                self._start_lease(item, time)
            elif item.order.follows == lease.id:
                self._drop_grant(item, time)

    def _start_lease(self, item: VirtualGrant, now: float) -> None:
        box, terms, order = item.box, item.terms, item.order
        commit_time = item.receipt_time if order.follows else None
        if now >= self._end_time:
            box.home.reports.append(BoxSent(Release(order.lease, "revoked")))
            return
        spec, uplink_mbps = box.spec, order.uplink_mbps
        self._record(
            history.LeaseStart(
                now,
                order.lease,
                spec.name,
                tuple([member.task for member in terms.members]),
                order.slot_count,
                order.compute_units,
                uplink_mbps,
                item.node,
                tuple(terms.base_versions),
                commit_time,
                is_evaluation=not order.train,
            )
        )
        max_uplink_mbps = get_max_uplink(spec.capacity, uplink_mbps, terms.is_uplink_fixed)
        model_megabits = terms.model.size / BYTES_PER_MEGABIT
        min_upload_megabits = model_megabits * MIN_UPDATE_FRACTIONS[terms.encoding]
        downloads = select_downloads(terms, [box.held_model_ids.get(terms.job)])
        download_bytes = sum([blob.size for blob in downloads])
        download_seconds = download_bytes / BYTES_PER_MEGABIT / spec.capacity.downlink_mbps
        patch_count = sum([blob is not terms.model for blob in downloads])
        update_bytes = estimate_update_bytes(terms, item.upload_bytes, spec.sample_count)
        cpu_seconds = terms.train_seconds * order.work_fraction
        if terms.quantization:
            cpu_seconds += self._fleet.compute_codec_seconds(terms.model.size, patch_count)
        if patch_count and starts_with_keyframe(terms, downloads):
            patch_count = 0
        lease = box.leases[order.lease] = VirtualLease(
            box,
            order.lease,
            terms,
            order.deadline,
            uplink_mbps,
            max_uplink_mbps,
            download_seconds,
            download_seconds + cpu_seconds / spec.speed,
            order.deadline - min_upload_megabits / max_uplink_mbps,
            update_bytes / BYTES_PER_MEGABIT,
            uplink_mbps,
            now,
            upload_bytes=update_bytes,
            download_bytes=download_bytes,
            patch_count=patch_count,
        )
        if not order.train:
            lease.train, lease.work_deadline = False, order.deadline
            train_seconds = lease.work_seconds - download_seconds
            lease.work_seconds = download_seconds + EVALUATION_TIME_FRACTION * train_seconds
        elif order.work_bounds:
            nominal_seconds = terms.train_seconds / spec.speed
            overhead_seconds = lease.work_seconds - nominal_seconds * order.work_fraction
            lease.elastic = ElasticWork(
                order.work_bounds, order.work_fraction, nominal_seconds, overhead_seconds
            )
            lease.fit_training()
        gateway = self.gateways.get(order.upload_worker)
        if gateway and gateway.is_running:
            lease.route = (gateway, gateway.start_download(terms, order, downloads))
        else:
            box.centre.egress_bytes += download_bytes
        self.running_count += 1
        self._schedule_event(lease)

    def send_slices(self, order: SendSlices) -> None:
        for connection, slices in order.slices.items():
            if box := self._online_boxes.get(connection):
                self._set_slices(box, slices)

    def set_work(self, message: SetWork) -> None:
        lease = self._boxes[message.lease.rpartition(":")[0]].leases.get(message.lease)
        if lease is not None and lease.elastic is not None:
            lease.advance(max(self._timeline.now, lease.progress_time))
            lease.elastic.target_fraction = message.work_fraction
            lease.fit_training()
            self._schedule_event(lease)

    def revoke_lease(self, lease_id: str) -> None:
        box = self._boxes[lease_id.rpartition(":")[0]]
        if lease := box.leases.get(lease_id):
            self._end_lease(lease, self._timeline.now, "revoked")
        elif box.connection:  # It has ended or is queued, or its grant was never sent.
            box.queued_grants.pop(lease_id, None)
            box.home.reports.append(BoxSent(Release(lease_id, "revoked")))

    def record_receipts(self, lease_ids: list[str]) -> None:
        now = self._timeline.now
        for lease_id in lease_ids:
            self._record(history.Ack(now, lease_id))

    def set_home(self, site: str, home: VirtualWorker | VirtualGateway) -> None:
        """Move the control connections of the site's boxes."""
        for box in self._site_boxes[site]:
            box.home = home
            if box.connection:
                self._join_home(box)

    def leave_home(self, site: str, gateway: VirtualGateway) -> None:
        """Move a failed gateway's boxes to the centre. Their Hellos replace the lost releases."""
        box = self._site_boxes[site][0]
        if box.home is gateway:
            box.centre.reports += [item for item in gateway.reports if type(item) is BoxSent]
            self.set_home(site, box.centre)

    def restart_uploads(self, site: str, gateway: VirtualGateway) -> None:
        """Make the leases of a failed gateway upload to the centre, from the first byte."""
        for box in self._site_boxes[site]:
            for lease in box.leases.values():
                if lease.route and lease.route[0] is gateway:
                    lease.advance(max(self._timeline.now, lease.progress_time))
                    lease.route = None
                    lease.remaining_megabits = lease.upload_bytes / BYTES_PER_MEGABIT
                    self._schedule_event(lease)

    def get_upload_seconds(self, ticket: Ticket) -> float:
        """Return how long the update takes with its box's whole uplink."""
        capacity = self._boxes[ticket.lease.rpartition(":")[0]].spec.capacity
        return ticket.upload_bytes / BYTES_PER_MEGABIT / capacity.uplink_mbps

    def _set_slices(self, box: VirtualBox, slices: Slices) -> None:
        now = self._timeline.now
        for lease_id, uplink_mbps in slices.items():
            lease = box.leases.get(lease_id)
            if lease is None:
                if not uplink_mbps:
                    self.revoke_lease(lease_id)
            elif lease.uplink_mbps != uplink_mbps:
                self._record(history.create_slice_event(now, lease_id, uplink_mbps))
                lease.advance(now)
                lease.uplink_mbps = lease.rate_mbps = uplink_mbps
                lease.max_uplink_mbps = max(lease.max_uplink_mbps, uplink_mbps)
                lease.fit_training()
                self._schedule_event(lease)
        if box.is_uplink_shared:
            self._share_uplink(box, now)

    def _schedule_event(self, lease: VirtualLease) -> None:
        time, lease.outcome = lease.predict_event()
        if time != lease.wake_time:
            lease.wake_time = time
            self._timeline.schedule(time, self._wake_lease, lease)

    def _wake_lease(self, lease: VirtualLease, time: float) -> None:
        if time != lease.wake_time:
            return  # The lease has ended, or its event was scheduled anew.
        lease.wake_time = math.inf
        if lease.outcome is not None:
            self._end_lease(lease, time, lease.outcome)
            return
        lease.progress_time, lease.active_seconds = time, lease.work_seconds
        self._share_uplink(lease.box, time)

    def _end_lease(self, lease: VirtualLease, time: float, outcome: LeaseOutcome) -> None:
        assert outcome in ("uploaded", "evaluated", "expired", "revoked")
        box = lease.box
        if box.is_uplink_shared:  # Events that arise within one tick can be slightly out of order.
            time = max(time, box.progress_time)
        del box.leases[lease.id]
        if outcome == "uploaded":
            box.uploaded_lease_ids[lease.terms.job] = lease.id
        self.running_count -= 1
        lease.advance(time)
        lease.wake_time = math.inf
        download_bytes = box.finish_download(lease)
        is_size_known = outcome == "uploaded" and lease.terms.quantization is not None
        upload_bytes = lease.upload_bytes if is_size_known else None
        if outcome == "evaluated":
            scalars = {lease.terms.members[0].task: {"loss": 1.0}}
            box.home.reports.append(BoxSent(Evaluation(lease.id, box.spec.sample_count, scalars)))
        self._record(
            history.LeaseEnd(
                time,
                lease.id,
                "failed" if outcome == "evaluated" else outcome,
                None,
                None,
                lease.upload_rates,
                upload_bytes,
                download_bytes,
                lease.get_work_fraction() if outcome == "uploaded" else None,
            )
        )
        work_seconds = min(lease.active_seconds, lease.work_seconds)
        download_seconds = min(work_seconds, lease.download_seconds)
        train_seconds = work_seconds - download_seconds
        upload_seconds = lease.active_seconds - work_seconds
        release = Release(lease.id, outcome, None, download_seconds, train_seconds, upload_seconds)
        release.upload_bytes, release.download_bytes = upload_bytes, download_bytes
        release.work_fraction = lease.get_work_fraction()
        if download_bytes == lease.download_bytes:
            release.patch_count = lease.patch_count
        box.home.reports.append(BoxSent(release))
        if lease.route is not None:
            gateway, ticket = lease.route
            if outcome == "uploaded":
                update = box.centre.create_update(lease.terms, lease.id, box.spec.sample_count)
                gateway.add_update(ticket, update, lease.upload_bytes)
            else:
                gateway.forget_update(lease.id)
        elif outcome == "uploaded":
            box.centre.ingress_bytes += lease.upload_bytes
            box.centre.add_upload(lease.terms, lease.id, box.spec.sample_count)
        if box.is_uplink_shared:
            self._share_uplink(box, time)
        if box.queued_grants:
            self._start_successor(lease, outcome, time)

    def _share_uplink(self, box: VirtualBox, time: float) -> None:
        """Give each upload its rate limit, or its part of a real uplink that is slower."""
        uploads = [x for x in box.leases.values() if x.active_seconds >= x.work_seconds]
        if not uploads:
            return
        time = box.progress_time = max(time, *[lease.progress_time for lease in uploads])
        capacity = box.spec.capacity
        limits = [lease.uplink_mbps for lease in uploads]
        if capacity.borrows_uplink:
            is_fixed = [lease.terms.is_uplink_fixed for lease in uploads]
            limits = divide_uplink(capacity.uplink_mbps, limits, is_fixed)
        supply = capacity.uplink_mbps * box.spec.get_uplink_factor(time)
        scale = supply / max(supply, sum(limits))
        for lease, limit in zip(uploads, limits, strict=True):
            lease.advance(time)
            lease.rate_mbps = limit * scale
            if capacity.borrows_uplink:
                rates = lease.upload_rates = lease.upload_rates or []
                if not rates or rates[-1][1] != limit:
                    rates.append((time, limit))
            if limit and lease.remaining_megabits > supply * (lease.deadline - time):
                lease.abandon_time = min(lease.abandon_time, time + MEASUREMENT_SECONDS)
            else:
                lease.abandon_time = math.inf
            self._schedule_event(lease)

    def _connect(self, box: VirtualBox, time: float) -> None:
        self._record(box.spec.create_up_event(time))
        self._join_home(box)

    def _join_home(self, box: VirtualBox) -> None:
        spec = box.spec
        self._online_boxes.pop(box.connection, None)
        box.queued_grants.clear()
        box.connection = next(self._connection_ids)
        self._online_boxes[box.connection] = box
        uploaded = list(box.uploaded_lease_ids.values())
        hello = Hello(
            PROTOCOL_VERSION, spec.name, spec.site, spec.capacity, [*box.leases], uploaded
        )
        box.home.reports.append(BoxJoined(box.connection, hello))

    def _vanish(self, box: VirtualBox, time: float) -> None:
        for lease in box.leases.values():
            lease.wake_time = math.inf
            lease.advance(max(time, lease.progress_time))
            line = history.LeaseEnd(time, lease.id, "vanished", None, None, lease.upload_rates)
            line.download_bytes = box.finish_download(lease)
            self._record(line)
        self.running_count -= len(box.leases)
        box.leases.clear()
        box.queued_grants.clear()
        self._record(history.BoxDown(time, box.spec.name))
        report = BoxLeft(box.spec.name, box.connection, DETECTION_SECONDS)
        self._online_boxes.pop(box.connection, None)
        box.connection = 0
        self._timeline.schedule(time + DETECTION_SECONDS, _report_silence, (box.home, report))


def _report_silence(subject: tuple[VirtualWorker | VirtualGateway, BoxLeft], _time: float) -> None:
    home, report = subject
    home.reports.append(report)
