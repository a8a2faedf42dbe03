"""Requests that a coordinator answers from its own replica, to spare the leader or without one."""

import asyncio
import contextlib
import time
from collections.abc import Collection
from typing import Literal, NamedTuple, TypeVar

import aiohttp
import msgspec
from aiohttp import web

from lomara.config import SUPERVISOR_PORT, UNSAVED_CLUSTER_PROBLEM, ClusterConfig, NodeConfig
from lomara.consensus.peers import SupervisorClient, read_advice
from lomara.coordinator.api.access import can_access_site, can_access_tenant, check_revocation
from lomara.coordinator.api.arrivals import ARRIVAL_TIME_KEY
from lomara.coordinator.api.calls import Envelope, Query, TimeBounds, list_accessible_tasks
from lomara.coordinator.api.deferral import DeferringBuilder
from lomara.coordinator.api.forwarding import (
    FORWARDING_PATH,
    POLL_INTERVAL_SECONDS,
    LeaderForwarder,
)
from lomara.coordinator.api.operations import cluster as cluster_operations
from lomara.coordinator.api.operations import gateways as gateway_operations
from lomara.coordinator.api.operations import tasks as task_operations
from lomara.coordinator.api.pacing import create_flow
from lomara.coordinator.api.requests import decode_query
from lomara.coordinator.cells.endpoints import CellWorkers, EndpointDirectory, list_cell_workers
from lomara.coordinator.cells.status import add_cell_statuses
from lomara.coordinator.cluster_version import describe_pending_upgrade
from lomara.coordinator.dashboard.fleet import (
    FleetCounter,
    FleetSummary,
    add_site_counts,
    list_sites,
    summarize_fleet,
)
from lomara.coordinator.dashboard.recent_shares import ShareRecorder, ShareSample
from lomara.coordinator.dashboard.tenants import list_tenants
from lomara.coordinator.node_changes import UNREAD_LIST_PROBLEM, describe_pending_change
from lomara.coordinator.replication.admission import Priority
from lomara.coordinator.replication.driver import Driver
from lomara.coordinator.replication.standby import FollowerReport, FollowerReports
from lomara.coordinator.replication.upgrade import describe_outdated_peers, list_outdated_nodes
from lomara.coordinator.zones import assess_zones
from lomara.protocol import api
from lomara.protocol.cells import ROOT_CELL
from lomara.protocol.clock import ClusterClock
from lomara.protocol.errors import RETRYABLE_CODES, LomaraError
from lomara.protocol.gateway_api import GatewayList, GatewayStatus
from lomara.protocol.usage_api import TenantList
from lomara.protocol.versions import MAX_CLUSTER_VERSION
from lomara.runtime.concurrency import CallBatcher
from lomara.runtime.version import get_version
from lomara.security.expiry import NODE_REMEDY, describe_expiry, read_expiry_time
from lomara.security.identity import Identity

PROBE_PATH = "/v1/internal/probe"
SAMPLES_PATH = "/v1/internal/samples"
FLEET_PATH = "/v1/internal/fleet"
# Real seconds.
PROBE_TIMEOUT_SECONDS = 0.7
STATUS_TIMEOUT_SECONDS = 2.0  # For the answers of other cells.
QUORUM_POLL_SECONDS = 0.25
SURVEY_INTERVAL_SECONDS = 0.05  # The least time between the starts of two surveys.
MIN_SAMPLE_INTERVAL_SECONDS = 0.5
GATEWAY_SITE_POLL_SECONDS = 1.0
DOWNLOAD_CONFIRMATION_SECONDS = 8.0  # For which a download in progress waits for a leader.

CELL_STATUS_ATTEMPT_COUNT = 2  # The first can end just before the election of a leader.

SAMPLE_INTERVAL_SECONDS = 10.0  # Cluster seconds.

Answer = TypeVar("Answer")


class Probe(msgspec.Struct):
    """What one coordinator says about itself."""

    role: Literal["leader", "follower", "no_quorum"]
    advice: str
    certificate_expiry_time: float | None = None
    unlinked_nodes: tuple[str, ...] = ()  # Whose workers reach this follower, but no leader.
    format_version: int = 2  # The latest that it reads. Releases up to that one omit the field.
    has_unsaved_node_list: bool = False
    unlinked_sites: tuple[str, ...] = ()  # Whose gateways ask this follower for a leader.
    version: str | None = None  # Of its software.
    follower_report: FollowerReport | None = None
    is_lagging: bool = False  # Of a follower. One without a replica lags too.


class SiteOverview(NamedTuple):
    sites: list[api.SiteStatus]
    gateways: list[GatewayStatus]


class _Survey(NamedTuple):
    """The part of a status that is the same for every caller, and that none may change."""

    cell_statuses: dict[int, bytes]
    probes: dict[str, Probe]
    voters: set[str]
    cluster: ClusterConfig | None


class LocalHandlers:
    def __init__(self, driver: Driver, node: NodeConfig, forwarder: LeaderForwarder) -> None:
        self._driver = driver
        self._node = node
        self._forwarder = forwarder
        self._certificate_expiry_time = read_expiry_time(node.credentials.certificate_path)
        self._endpoints = EndpointDirectory(node, forwarder.cells, forwarder.get_leader)
        self._fleet = FleetCounter()
        self._surveys = CallBatcher(self._survey_cluster, SURVEY_INTERVAL_SECONDS)
        self._shares = ShareRecorder()
        self._supervisors = SupervisorClient(
            lambda other: node.get_address(other, SUPERVISOR_PORT),
            node.credentials.create_client_context(),
        )

    async def close(self) -> None:
        await self._supervisors.close()

    async def find_voters(self) -> set[str]:
        """Return the coordinators whose etcd member votes."""
        statuses = await self._supervisors.get_statuses(self._node.cluster.coordinators)
        return {name for name, status in statuses.items() if status.state == "voter"}

    async def _find_demoted_name(self) -> str:
        statuses = await self._supervisors.get_statuses([self._node.spec])
        return next((status.demoted_name for status in statuses.values()), "")

    async def record_gateway_sites(self) -> None:
        """Only the root's access record is saved, so it must have the other cells' sites too."""
        recorder = self._forwarder.access_recorder
        while True:
            recorder.other_gateway_sites |= await self._endpoints.list_gateway_sites()
            await asyncio.sleep(GATEWAY_SITE_POLL_SECONDS)

    async def record_shares(self) -> None:
        envelope = Envelope(cluster_operations.sample_shares.__name__, identity=None)
        clock = ClusterClock(self._node.cluster.time_scale)
        interval_seconds = max(
            clock.to_cluster_seconds(MIN_SAMPLE_INTERVAL_SECONDS), SAMPLE_INTERVAL_SECONDS
        )
        has_gap = True
        while True:
            try:
                encoded = await self._forwarder.call_leader(envelope)
            except LomaraError:
                has_gap = True
                await asyncio.sleep(MIN_SAMPLE_INTERVAL_SECONDS)
                continue
            self._shares.record_sample(msgspec.json.decode(encoded, type=ShareSample))
            if has_gap:
                await self._copy_samples(interval_seconds)
                has_gap = False
            await asyncio.sleep(clock.to_real_seconds(interval_seconds))

    async def _copy_samples(self, interval_seconds: float) -> None:
        for name in {node.name for node in self._node.cluster.coordinators} - {self._node.name}:
            with contextlib.suppress(aiohttp.ClientError, OSError, LomaraError):
                encoded = await self._forwarder.post_to_coordinator(name, SAMPLES_PATH, b"")
                samples = msgspec.msgpack.decode(encoded, type=list[ShareSample])
                self._shares.fill_gaps(samples, interval_seconds)

    async def encode_samples(self, request: web.Request, identity: Identity | None) -> bytes:
        return msgspec.msgpack.encode(list(self._shares.samples))

    async def refuse_if_revoked(self, identity: Identity | None) -> None:
        """Check this replica, which may lag. The leader checks again for each operation."""
        try:
            check_revocation(self._driver.controller.state, identity)
        except LomaraError:
            if self._driver.leader is None:
                raise
            await self._confirm_access(identity)  # The caller may have just been reinstated.

    async def check_download(self, identity: Identity | None, needs_leader: bool) -> None:
        """Call before each chunk. A replica without a leader may have missed a revocation."""
        await self.refuse_if_revoked(identity)
        deadline = time.monotonic() + DOWNLOAD_CONFIRMATION_SECONDS
        while needs_leader or not self._driver.has_confirmed_leader:
            try:
                return await self._confirm_access(identity)
            except LomaraError as error:
                if error.code not in RETRYABLE_CODES or time.monotonic() > deadline:
                    raise
            await asyncio.sleep(POLL_INTERVAL_SECONDS)

    async def get_health(self, request: web.Request, identity: Identity | None) -> api.Health:
        return api.Health(self._node.name, self._driver.leader)

    async def get_readiness(self, request: web.Request, identity: Identity | None) -> api.Health:
        await self._confirm_access(identity)
        age_seconds = decode_query(request, api.ReadinessQuery).age_seconds
        bounds = TimeBounds(*(time - age_seconds for time in request[ARRIVAL_TIME_KEY]))
        start = await self._forwarder.convert_arrival_time(bounds)
        return api.Health(self._node.name, self._driver.leader, start.latest)

    async def get_endpoints(self, request: web.Request, identity: Identity | None) -> api.Endpoints:
        assert identity is not None
        return await self._endpoints.get_endpoints(self._driver.controller.state, identity)

    async def list_workers(self, request: web.Request, identity: Identity | None) -> CellWorkers:
        self._check_replica()
        return list_cell_workers(self._driver.controller.state)

    async def summarize_fleet(self, request: web.Request, _: Identity | None) -> FleetSummary:
        """The body is the identity of the root's caller."""
        identity = msgspec.json.decode(await request.read(), type=Identity)
        self._check_replica()
        return await self._summarize_fleet(identity)

    def _check_replica(self) -> None:
        self._forwarder.get_leader()  # Without a quorum, this replica may be outdated.
        if not self._driver.has_current_replica:
            raise LomaraError(
                "unavailable", f"coordinator {self._node.name} has no current replica"
            )

    async def _summarize_fleet(self, identity: Identity) -> FleetSummary:
        controller = self._driver.controller
        summary = summarize_fleet(await self._fleet.get_totals(controller))
        steps = add_site_counts(summary, controller.state, identity)
        await self._forwarder.pacer.run_steps(create_flow(Priority.READS, identity), steps)
        return summary

    async def _summarize_cells(self, identity: Identity) -> list[FleetSummary]:
        cells, body = self._forwarder.list_active_cells(), msgspec.json.encode(identity)
        answers = await self._forwarder.cells.post_to_cells(cells, FLEET_PATH, body)
        others = (msgspec.json.decode(answer, type=FleetSummary) for answer in answers)
        return [await self._summarize_fleet(identity), *others]

    async def list_sites(self, request: web.Request, identity: Identity | None) -> api.SiteList:
        assert identity is not None
        await self._confirm_read(identity)
        sites = list_sites(self._driver.controller.state, await self._summarize_cells(identity))
        return api.SiteList([site for site in sites if can_access_site(identity, site.name)])

    async def describe_sites(self, identity: Identity) -> SiteOverview:
        """Return empty lists unless every cell answers, as a part would look like an outage."""
        if self._driver.leader is not None:
            with contextlib.suppress(LomaraError, TimeoutError):
                async with asyncio.timeout(STATUS_TIMEOUT_SECONDS):
                    gateways = await self.list_gateways(identity)
                    cells = await self._summarize_cells(identity)
                return SiteOverview(list_sites(self._driver.controller.state, cells), gateways)
        return SiteOverview([], [])

    async def list_tenants(self, request: web.Request, identity: Identity | None) -> TenantList:
        assert identity is not None
        envelope = Envelope(task_operations.list_tasks.__name__, identity)
        listing = msgspec.json.decode(
            await self._forwarder.call_leader(envelope), type=api.TaskList
        )
        cells = await self._summarize_cells(identity)
        return list_tenants(self._driver.controller.state, listing, cells)

    async def get_share_history(
        self, request: web.Request, identity: Identity | None
    ) -> api.ShareHistory:
        assert identity is not None
        query = decode_query(request, api.ShareHistoryQuery)
        await self._confirm_read(identity)
        tasks = list_accessible_tasks(self._driver.controller.state, identity)
        builder = DeferringBuilder()
        history = self._shares.get_history(tasks, query.point_count, builder)
        await self._forwarder.pacer.run_steps(create_flow(Priority.READS, identity), builder)
        history.tenant_series = [
            item for item in history.tenant_series if can_access_tenant(identity, item.tenant)
        ]
        return history

    async def probe_self(self, request: web.Request, identity: Identity | None) -> Probe:
        return self._create_probe()

    async def get_status(
        self, request: web.Request, identity: Identity | None
    ) -> api.ClusterStatus:
        assert identity is not None
        status = await self.describe_cluster(identity)
        status.caller = api.Caller(identity.name, identity.role, identity.scope)
        if identity.role == "site_admin":
            status.workers = []
        authorities = self._node.authorities
        if authorities and not identity.serial.startswith(authorities.serial_prefix):
            status.advice.append(
                "The cluster is replacing its authorities. Run `lomara user renew`, or you will "
                "lose your access."
            )
        version = status.cluster_version or MAX_CLUSTER_VERSION
        if status.leader and any((x.max_cluster_version or 0) > version for x in status.nodes):
            with contextlib.suppress(LomaraError):
                gateways = await self.list_gateways(identity) if identity.role != "member" else []
                status.advice += describe_pending_upgrade(status, gateways)
        return status

    async def list_gateways(self, identity: Identity) -> list[GatewayStatus]:
        envelope = Envelope(gateway_operations.list_gateways.__name__, identity)
        encoded = await self._forwarder.call_leader(envelope)
        return msgspec.json.decode(encoded, type=GatewayList).gateways

    async def describe_cluster(self, identity: Identity | None = None) -> api.ClusterStatus:
        names = [node.name for node in self._node.cluster.coordinators]
        status, (answers, probe_by_name, voters, cluster) = await asyncio.gather(
            self._summarize_cluster(identity), self._surveys.run()
        )
        cell_statuses = [msgspec.json.decode(x, type=api.ClusterStatus) for x in answers.values()]
        if status.leader and cluster:
            status.pending_change = describe_pending_change(cluster, [status, *cell_statuses])
        elif status.leader:
            status.pending_change = UNREAD_LIST_PROBLEM
        cluster = cluster or self._node.cluster
        if cluster.cell_count > 1 and self._node.cell == ROOT_CELL:
            add_cell_statuses(status, cell_statuses, cluster)
        if status.pending_change:
            for zone in status.zones:
                zone.confined_blob_count = None
        status.zones = assess_zones(status.zones, cluster, voters, status.pending_change)
        status.node = self._node.name
        unreachable = [name for name in names if name not in probe_by_name]
        demoted_name = await self._find_demoted_name() if unreachable else ""
        for node in status.nodes:
            node.is_demoted = node.name == demoted_name
            if node.name in names:
                node.is_voter = node.name in voters
            if probe := probe_by_name.get(node.name):
                node.role, node.advice = probe.role, probe.advice
                node.add_process_version(probe.version, probe.format_version)
                if probe.advice:
                    status.advice.append(f"{node.name}: {probe.advice}")
                node.certificate_expiry_wall_time = probe.certificate_expiry_time
                if probe.has_unsaved_node_list:
                    node.problem = node.problem or UNSAVED_CLUSTER_PROBLEM
            if node.role == "unreachable":
                node.problem = "its coordinator does not answer" if node.worker_count else "down"
            if expiry_time := node.certificate_expiry_wall_time:
                status.advice += describe_expiry(f"of node {node.name}", expiry_time, NODE_REMEDY)
        versions = {name: probe.format_version for name, probe in probe_by_name.items()}
        if outdated_peers := list_outdated_nodes(versions):
            status.advice.insert(0, describe_outdated_peers(outdated_peers))
        elif status.leader is None:
            status.advice.insert(0, _describe_missing_quorum(self._node.name, names, unreachable))
        return status

    async def _survey_cluster(self) -> _Survey:
        return _Survey(
            *await asyncio.gather(
                self._read_cell_statuses(),
                self._collect_probes(),
                self.find_voters(),
                self._find_node_list(),
            )
        )

    async def _read_cell_statuses(self) -> dict[int, bytes]:
        """Omit a cell without a leader. Raise `overloaded` if a leader is only slow."""
        for _ in range(CELL_STATUS_ATTEMPT_COUNT):
            answers = await self._post_to_live_cells(cluster_operations.get_status)
            silent_cells = [x for x in self._forwarder.cells.list_cells() if x not in answers]
            all_probes = await asyncio.gather(*map(self._collect_probes, silent_cells))
            slow_cells = [
                cell
                for cell, probes in zip(silent_cells, all_probes, strict=True)
                if any(probe.role == "leader" for probe in probes.values())
            ]
            if not slow_cells or self._driver.leader is None:
                return answers
        raise LomaraError(
            "overloaded",
            f"the leader of cell {slow_cells[0]} sent no status within "
            f"{STATUS_TIMEOUT_SECONDS:g} s; retry later",
        )

    async def _find_node_list(self) -> ClusterConfig | None:
        try:
            return await self._driver.read_node_list()
        except LomaraError:
            return None

    async def list_cell_statuses(self) -> list[api.ClusterStatus]:
        """Return those of the other cells whose leaders answer."""
        return await self.query_live_cells(cluster_operations.get_status, api.ClusterStatus)

    async def query_live_cells(self, query: Query, answer_type: type[Answer]) -> list[Answer]:
        answers = await self._post_to_live_cells(query)
        return [msgspec.json.decode(answer, type=answer_type) for answer in answers.values()]

    async def _post_to_live_cells(self, query: Query) -> dict[int, bytes]:
        body = msgspec.msgpack.encode(Envelope(query.__name__, identity=None))
        cells = self._forwarder.cells
        return await cells.post_to_live_cells(FORWARDING_PATH, body, STATUS_TIMEOUT_SECONDS)

    async def _confirm_access(self, identity: Identity | None) -> None:
        operation = cluster_operations.confirm_access.__name__
        await self._forwarder.call_leader(Envelope(operation, identity))

    async def _confirm_read(self, identity: Identity) -> None:
        """The confirmation has a command's priority, but counts among the caller's reads."""
        async with self._forwarder.read_limiter.admit_read(create_flow(Priority.READS, identity)):
            await self._confirm_access(identity)

    async def _summarize_cluster(self, identity: Identity | None) -> api.ClusterStatus:
        """Use the local replica only without a quorum. A slow read fails as any other does."""
        envelope = Envelope(cluster_operations.get_status.__name__, identity)
        read = asyncio.create_task(self._forwarder.call_leader(envelope))
        try:
            while not read.done() and self._driver.leader is not None:
                await asyncio.wait([read], timeout=QUORUM_POLL_SECONDS)
            if read.done():
                return msgspec.json.decode(read.result(), type=api.ClusterStatus)
        except LomaraError as error:
            if error.code not in RETRYABLE_CODES or self._driver.leader is not None:
                raise
        finally:
            read.cancel()
        status = cluster_operations.summarize_cluster(
            self._driver.controller, self._node, is_leader=False
        )
        # Advice that is derived from a stale replica could be wrong.
        return msgspec.structs.replace(status, leader=None, advice=[])

    def _create_probe(self) -> Probe:
        advice = read_advice(self._node) or self._driver.upgrade.get_advice()
        expiry_time = self._certificate_expiry_time
        probe = Probe("no_quorum", advice, expiry_time, format_version=MAX_CLUSTER_VERSION)
        probe.version = get_version()
        probe.has_unsaved_node_list = self._node.cluster_file.is_unsaved
        if self._driver.leader is None:
            return probe
        if self._driver.is_leader:
            probe.role = "leader"
        else:
            probe.role, probe.is_lagging = "follower", True
            # While etcd is slow, workers and gateways ask every follower for a leader.
            if self._driver.has_confirmed_leader:
                probe.unlinked_nodes = tuple(self._driver.list_unlinked_nodes())
                probe.unlinked_sites = tuple(self._driver.list_requesting_sites())
                probe.is_lagging = self._driver.is_lagging
            probe.follower_report = self._driver.create_follower_report()
        return probe

    async def list_unlinked_nodes(self) -> list[Collection[str]]:
        return [probe.unlinked_nodes for probe in (await self._collect_probes()).values()]

    async def list_unlinked_sites(self) -> set[str]:
        probes = await self._collect_probes()
        return {site for probe in probes.values() for site in probe.unlinked_sites}

    async def list_followers(self) -> dict[str, bool]:
        """Return whether each one lags, so that a handover should wait for it."""
        probes = await self._collect_probes()
        return {
            name: probe.is_lagging
            and not (probe.follower_report and probe.follower_report.is_ranked_by_resignation)
            for name, probe in probes.items()
            if probe.role == "follower"
        }

    async def collect_follower_reports(self) -> FollowerReports:
        probes = await self._collect_probes()
        return {name: x.follower_report for name, x in probes.items() if x.role != "no_quorum"}

    async def probe_format_versions(self) -> dict[str, int]:
        return {name: x.format_version for name, x in (await self._collect_probes()).items()}

    async def _collect_probes(self, cell: int | None = None) -> dict[str, Probe]:
        names = [node.name for node in self._node.cluster.coordinators]
        probes = await asyncio.gather(*(self._probe_coordinator(name, cell) for name in names))
        return {name: probe for name, probe in zip(names, probes, strict=True) if probe}

    async def _probe_coordinator(self, name: str, cell: int | None) -> Probe | None:
        """`cell` is None for this coordinator's own."""
        if name == self._node.name and cell is None:
            return self._create_probe()
        try:
            async with asyncio.timeout(PROBE_TIMEOUT_SECONDS):
                encoded = await self._forwarder.post_to_coordinator(
                    name, PROBE_PATH, b"", cell=cell
                )
        except (aiohttp.ClientError, OSError, LomaraError):
            return None
        return msgspec.json.decode(encoded, type=Probe)


def _describe_missing_quorum(node: str, coordinators: list[str], unreachable: list[str]) -> str:
    advice = (
        f"No quorum: {node} finds no leader with {len(coordinators) // 2 + 1} of "
        f"{len(coordinators)} coordinators, so this status may be out of date."
    )
    if unreachable:
        advice += (
            f" It cannot reach {', '.join(unreachable)}: check the network, or start them with "
            "`lomara node`."
        )
    return advice
