"""The gateways of a virtual run: their links to the controller, and their faults."""

from collections.abc import Mapping
from dataclasses import dataclass, field

from lomara.core.updates.commit import GATEWAY_RESTART_SECONDS
from lomara.leadership.controller import Controller
from lomara.protocol import link
from lomara.protocol.box import Resolve
from lomara.simulation.population import Population, get_gateway_node
from lomara.simulation.virtual.boxes import DETECTION_SECONDS, VirtualFleet
from lomara.simulation.virtual.gateway import HeldUpdate, VirtualGateway
from lomara.simulation.virtual.timeline import Timeline
from lomara.simulation.virtual.worker import VirtualWorker
from lomara.simulation.workload import WorkloadEvent
from lomara.verification import history

HEARTBEAT_SECONDS = 1.0
# Until a failed gateway's boxes have joined the centre. A killed one's connections are reset, and
# one that is cut off from the centre closes them.
RECONNECT_SECONDS = 1.0
_FAILOVER_SECONDS = {"pause": DETECTION_SECONDS, "partition": 4.0}
# A box sends an unanswered update again with this part of its uplink, which it finds idle.
RESEND_UPLINK_FRACTION = 0.5
RESOLVE_INTERVAL_SECONDS = 10.0


@dataclass(eq=False)
class _Site:
    name: str
    gateway: VirtualGateway
    session: str | None = None  # None until the running gateway has a link.
    sequence: int = 0
    frame_time: float = 0.0
    fault_count: int = 0
    # Disks by the time of the rollback that restores them, and the disk of the next start.
    images: dict[float, dict[str, HeldUpdate]] = field(default_factory=dict)
    disk: dict[str, HeldUpdate] = field(default_factory=dict)


_Fault = tuple[WorkloadEvent, list[_Site]]


class VirtualSites:
    def __init__(
        self,
        population: Population,
        hold_seconds: float,
        timeline: Timeline,
        centres: Mapping[str, VirtualWorker],
        fleet: VirtualFleet,
        record: history.Recorder,
    ) -> None:
        self._hold_seconds = hold_seconds
        self._timeline = timeline
        self._centres = centres  # By site.
        self._fleet = fleet
        self._record = record
        self._end_time = population.workload.duration_seconds
        names = [name for name in population.sites if name in centres]
        self._sites = {name: _Site(name, self._create_gateway(name)) for name in names}
        for site in self._sites.values():
            fleet.set_home(site.name, site.gateway)
        for event, names in population.list_gateway_faults():
            fault = (event, [self._sites[name] for name in names if name in centres])
            if not fault[1]:
                continue
            if event.age_seconds is not None:
                timeline.schedule(event.at_seconds - event.age_seconds, self._copy_disks, fault)
            timeline.schedule(event.at_seconds, self._start_fault, fault)
            timeline.schedule(event.end_seconds, self._end_fault, fault)

    @property
    def is_idle(self) -> bool:
        return not any(site.gateway.held for site in self._sites.values() if not site.fault_count)

    def send_frames(self, controller: Controller, centre: VirtualWorker) -> None:
        now = self._timeline.now
        for site in self._sites.values():
            gateway = site.gateway
            if site.fault_count or self._centres[site.name] is not centre:
                continue
            if site.session is None:
                site.session = controller.connect(link.LinkHello(gateway.info, None, 0.0))
                site.sequence = 0
            if gateway.reports or now >= site.frame_time + HEARTBEAT_SECONDS:
                reports, gateway.reports = gateway.reports, []
                site.sequence, site.frame_time = site.sequence + bool(reports), now
                frame = link.ReportFrame(site.sequence, reports)
                controller.receive(gateway.info.name, site.session, frame)

    def _create_gateway(self, site_name: str) -> VirtualGateway:
        centre = self._centres[site_name]
        gateway = VirtualGateway(site_name, self._hold_seconds, self._timeline, centre)
        self._fleet.gateways[gateway.info.name] = gateway
        return gateway

    def _copy_disks(self, fault: _Fault, _time: float) -> None:
        for site in fault[1]:
            site.images[fault[0].at_seconds] = site.gateway.held.copy()

    def _start_fault(self, fault: _Fault, time: float) -> None:
        event, sites = fault
        nodes = tuple(get_gateway_node(site.name) for site in sites)
        self._record(history.FaultStart(time, event.action, nodes))
        if event.end_seconds <= self._end_time:
            self._record(history.FaultEnd(event.end_seconds, event.action, nodes))
        for site in sites:
            gateway = site.gateway
            site.fault_count += 1
            if gateway.is_running:
                gateway.is_running, site.disk = False, gateway.held
                self._fleet.restart_uploads(site.name, gateway)
                delay = _FAILOVER_SECONDS.get(event.action, RECONNECT_SECONDS)
                self._timeline.schedule(time + delay, self._leave_gateway, gateway)
            if event.action in ("wipe", "rollback"):
                site.disk = site.images.get(event.at_seconds, {}) if event.age_seconds else {}
                gateway.model_ids.clear()

    def _leave_gateway(self, gateway: VirtualGateway, time: float) -> None:
        """Each box sends its unanswered updates to the centre, or asks what became of them."""
        self._fleet.leave_home(gateway.info.site, gateway)
        for item in gateway.held.values():
            ticket = item.ticket
            resend_time = time + self._fleet.get_upload_seconds(ticket) / RESEND_UPLINK_FRACTION
            subject = (self._centres[gateway.info.site], item)
            self._timeline.schedule(min(resend_time, ticket.deadline), self._resend_update, subject)

    def _resend_update(self, subject: tuple[VirtualWorker, HeldUpdate], time: float) -> None:
        centre, item = subject
        ticket = item.ticket
        if time < ticket.deadline:
            centre.ingress_bytes += item.size
            centre.add_update(ticket.job, ticket.model, item.update)
            return
        centre.reports.append(link.BoxSent(Resolve(ticket.lease)))
        if time <= ticket.deadline + GATEWAY_RESTART_SECONDS:
            self._timeline.schedule(time + RESOLVE_INTERVAL_SECONDS, self._resend_update, subject)

    def _end_fault(self, fault: _Fault, time: float) -> None:
        """A gateway always returns with a new session."""
        for site in fault[1]:
            site.fault_count -= 1
            if not site.fault_count:
                previous, site.gateway = site.gateway, self._create_gateway(site.name)
                self._fleet.leave_home(site.name, previous)
                site.session, site.gateway.model_ids = None, previous.model_ids
                site.gateway.restore_updates(site.disk)
                self._timeline.schedule(time + RECONNECT_SECONDS, self._join_gateway, site.gateway)

    def _join_gateway(self, gateway: VirtualGateway, _time: float) -> None:
        if gateway.is_running:
            self._fleet.set_home(gateway.info.site, gateway)
