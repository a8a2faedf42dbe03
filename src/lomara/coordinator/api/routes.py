"""Serves the route table: admission, dispatch and error responses."""

import asyncio
import time
from collections.abc import AsyncIterator, Awaitable, Callable
from functools import cache, partial

import msgspec
import prometheus_client
from aiohttp import hdrs, web

from lomara.config import NodeConfig
from lomara.coordinator.access_recorder import ACCESS_RECORD_PATH, AccessUpdate
from lomara.coordinator.api.access import RateLimiter, authorize_request, check_coordinator
from lomara.coordinator.api.arrivals import ARRIVAL_TIME_KEY, ArrivalClock
from lomara.coordinator.api.calls import Envelope
from lomara.coordinator.api.forwarding import FORWARDING_PATH, LeaderForwarder
from lomara.coordinator.api.local_handlers import (
    FLEET_PATH,
    PROBE_PATH,
    SAMPLES_PATH,
    LocalHandlers,
    Probe,
)
from lomara.coordinator.api.metrics import ApiMetrics
from lomara.coordinator.api.openapi import create_openapi_document
from lomara.coordinator.api.operations import blobs as blob_operations
from lomara.coordinator.api.operations import bundles as bundle_operations
from lomara.coordinator.api.operations import cells as cell_operations
from lomara.coordinator.api.operations import cluster as cluster_operations
from lomara.coordinator.api.operations import credentials as credential_operations
from lomara.coordinator.api.operations import forks as fork_operations
from lomara.coordinator.api.operations import gateways as gateway_operations
from lomara.coordinator.api.operations import quotas as quota_operations
from lomara.coordinator.api.operations import recovery as recovery_operations
from lomara.coordinator.api.operations import rotation as rotation_operations
from lomara.coordinator.api.operations import sites as site_operations
from lomara.coordinator.api.operations import statistics as statistics_operations
from lomara.coordinator.api.operations import tasks as task_operations
from lomara.coordinator.api.operations import usage as usage_operations
from lomara.coordinator.api.operations import user_tokens as user_token_operations
from lomara.coordinator.api.operations import versions as version_operations
from lomara.coordinator.api.operations.backup import REPLICA_PATH, SnapshotExporter
from lomara.coordinator.api.pacing import create_flow
from lomara.coordinator.api.requests import create_envelope
from lomara.coordinator.api.transfers import BlobTransfers
from lomara.coordinator.api.uploads import ActiveUploads
from lomara.coordinator.cells.endpoints import WORKERS_PATH
from lomara.coordinator.cells.gathering import CELL_QUERIES
from lomara.coordinator.cells.leaders import hand_over_to_preferred_leader
from lomara.coordinator.cells.task_counts import TaskLoads, list_cell_loads
from lomara.coordinator.cluster_version import raise_cluster_version
from lomara.coordinator.dashboard.actions import PAGE_ACTIONS
from lomara.coordinator.dashboard.assets import (
    DASHBOARD_PATH,
    SECURITY_HEADERS,
    create_asset_response,
)
from lomara.coordinator.replication.admission import Priority
from lomara.coordinator.replication.driver import Driver
from lomara.coordinator.replication.isolation import resign_when_cut_from_site, resign_when_isolated
from lomara.coordinator.replication.standby import poll_followers
from lomara.coordinator.responses import create_error_response
from lomara.protocol import api, routes
from lomara.protocol.cells import ROOT_CELL
from lomara.protocol.errors import LomaraError
from lomara.protocol.routes import Route
from lomara.runtime.concurrency import BackgroundTasks
from lomara.security.identity import Identity, get_peer_expiry_time

Result = web.StreamResponse | msgspec.Struct | bytes
Handler = Callable[[web.Request, Identity | None], Awaitable[Result]]

_QUERIES = (
    *blob_operations.QUERIES,
    *bundle_operations.QUERIES,
    *cell_operations.QUERIES,
    *cluster_operations.QUERIES,
    *credential_operations.QUERIES,
    *gateway_operations.QUERIES,
    *quota_operations.QUERIES,
    *recovery_operations.QUERIES,
    *rotation_operations.QUERIES,
    *site_operations.QUERIES,
    *statistics_operations.QUERIES,
    *task_operations.QUERIES,
    *usage_operations.QUERIES,
    *version_operations.QUERIES,
)
_ACTIONS = (
    *blob_operations.ACTIONS,
    *bundle_operations.ACTIONS,
    *cell_operations.ACTIONS,
    *cluster_operations.ACTIONS,
    *credential_operations.ACTIONS,
    *quota_operations.ACTIONS,
    *fork_operations.ACTIONS,
    *recovery_operations.ACTIONS,
    *site_operations.ACTIONS,
    *task_operations.ACTIONS,
    *user_token_operations.ACTIONS,
    *version_operations.ACTIONS,
)

# Routes outside the public API and its OpenAPI document.
_NODES = frozenset({"node"})
_FORWARD = Route("forward", "POST", FORWARDING_PATH, _NODES, bytes, "Run an operation.")
_PROBE = Route("probe", "POST", PROBE_PATH, _NODES, Probe, "Get this coordinator's role.")
_SAVE_REPLICA = Route("save_replica", "POST", REPLICA_PATH, _NODES, bytes, "Encode the state.")
_SAVE_ACCESS = Route("save_access", "POST", ACCESS_RECORD_PATH, _NODES, bytes, "Save the rules.")
_COPY_SAMPLES = Route("copy_samples", "POST", SAMPLES_PATH, _NODES, bytes, "Get recent shares.")
_LIST_WORKERS = Route("list_workers", "POST", WORKERS_PATH, _NODES, dict, "List a cell's workers.")
_GET_FLEET = Route("get_fleet", "POST", FLEET_PATH, _NODES, dict, "Count a cell's boxes.")
_GET_ROOT = Route("get_root", "GET", "/", routes.USERS, str, "Redirect to the dashboard.")
_GET_ASSET = Route(
    "get_asset", "GET", DASHBOARD_PATH + "{name:[^/]*}", routes.USERS, str, "Get a dashboard file."
)
# Load balancers probe with any of these methods, and read only the status.
_HEALTH_CHECKS = (routes.GET_HEALTH, routes.GET_READINESS)
_HEALTH_CHECK_METHODS = (hdrs.METH_GET, hdrs.METH_HEAD, hdrs.METH_OPTIONS)
SERVED_ROUTES: tuple[Route[object], ...] = (
    *routes.ROUTES,
    _FORWARD,
    _PROBE,
    _COPY_SAMPLES,
    _SAVE_REPLICA,
    _SAVE_ACCESS,
    _GET_ROOT,
    _GET_ASSET,
)
# Users reach the other cells only through a coordinator of the root.
CELL_ROUTES: tuple[Route[object], ...] = (
    routes.GET_HEALTH,
    _FORWARD,
    _PROBE,
    _LIST_WORKERS,
    _GET_FLEET,
)


def add_routes(app: web.Application, driver: Driver, node_config: NodeConfig) -> None:
    """Call this in a running event loop, after adding every other route to `app`."""
    server = _ApiServer(driver, node_config)
    for route in SERVED_ROUTES if node_config.cell == ROOT_CELL else CELL_ROUTES:
        endpoint = server.create_endpoint(route)
        for method in _HEALTH_CHECK_METHODS if route in _HEALTH_CHECKS else [route.method]:
            app.router.add_route(method, route.path, endpoint)
    app.router.add_route(hdrs.METH_ANY, "/{path:.*}", _refuse_unknown_route)
    app.on_response_prepare.append(server.add_headers)
    app.cleanup_ctx.append(server.run_background_tasks)


async def _refuse_unknown_route(request: web.Request) -> web.Response:
    message = f"no route {request.method} {request.path!r}; see {routes.GET_OPENAPI.path}"
    return create_error_response("not_found", message)


@cache
def _encode_openapi_document() -> bytes:
    return msgspec.json.encode(create_openapi_document())


class _ApiServer:
    def __init__(self, driver: Driver, node: NodeConfig) -> None:
        self._driver = driver
        self._node = node
        self._limiter = RateLimiter()
        self._arrivals = ArrivalClock()
        self._uploads = ActiveUploads()
        self._metrics = ApiMetrics(driver, node)
        operations = (_QUERIES, _ACTIONS) if node.cell == ROOT_CELL else (CELL_QUERIES, ())
        self._forwarder = LeaderForwarder(driver, node, *operations)
        self._local = local = LocalHandlers(driver, node, self._forwarder)
        self._transfers = transfers = BlobTransfers(self._forwarder, node, local.check_download)
        driver.upgrade.probe_format_versions = local.probe_format_versions
        snapshots = SnapshotExporter(driver, node, self._forwarder)
        # Every other route runs the leader's operation of the same name.
        self._handlers: dict[Route[object], Handler] = {
            routes.GET_HEALTH: self._get_health,
            routes.GET_READINESS: local.get_readiness,
            routes.GET_ENDPOINTS: local.get_endpoints,
            routes.GET_STATUS: local.get_status,
            routes.LIST_SITES: local.list_sites,
            routes.LIST_TENANTS: local.list_tenants,
            routes.GET_SHARE_HISTORY: local.get_share_history,
            routes.SUBMIT_TASK: partial(self._uploads.track_upload, transfers.submit_task),
            routes.PULL_MODEL: partial(transfers.send_blob, routes.PULL_MODEL),
            routes.GET_MANIFEST: partial(transfers.send_blob, routes.GET_MANIFEST),
            routes.DOWNLOAD_BLOB: partial(transfers.send_blob, routes.DOWNLOAD_BLOB),
            routes.PUSH_BUNDLE: partial(self._uploads.track_upload, transfers.push_bundle),
            routes.PULL_BUNDLE: partial(transfers.send_blob, routes.PULL_BUNDLE),
            routes.CREATE_SNAPSHOT: snapshots.create_snapshot,
            routes.GET_METRICS: self._get_metrics,
            routes.GET_OPENAPI: self._get_openapi,
            _FORWARD: self._run_forwarded_operation,
            _SAVE_REPLICA: snapshots.save_replica,
            _SAVE_ACCESS: self._save_access_record,
            _PROBE: local.probe_self,
            _COPY_SAMPLES: local.encode_samples,
            _LIST_WORKERS: local.list_workers,
            _GET_FLEET: local.summarize_fleet,
            _GET_ROOT: self._redirect_to_dashboard,
            _GET_ASSET: self._get_asset,
        }

    async def run_background_tasks(self, _: web.Application) -> AsyncIterator[None]:
        driver, local, tasks = self._driver, self._local, BackgroundTasks()
        tasks.start(self._arrivals.run())
        tasks.start(resign_when_isolated(driver, local.list_unlinked_nodes))
        tasks.start(resign_when_cut_from_site(driver, local.list_unlinked_sites))
        tasks.start(hand_over_to_preferred_leader(driver, self._node, local.list_followers))
        if self._node.cell == ROOT_CELL:
            tasks.start(local.record_shares())
            list_gateways = partial(local.list_gateways, Identity("node", self._node.name))
            tasks.start(raise_cluster_version(driver, local.describe_cluster, list_gateways))
            tasks.start(local.record_gateway_sites())
            tasks.start(self._forwarder.archiver.run())
            tasks.start(self._forwarder.access_recorder.run())
        else:
            collect_reports = local.collect_follower_reports
            await driver.standby.record_reports(await collect_reports())  # Before the first load.
            tasks.start(poll_followers(driver.standby, driver.is_known_small, collect_reports))
        yield
        await tasks.close()
        self._transfers.close()
        await self._local.close()
        await self._forwarder.close()

    async def add_headers(self, _: web.Request, response: web.StreamResponse) -> None:
        response.headers.update(SECURITY_HEADERS)
        response.headers[api.NODE_HEADER] = self._node.name

    def create_endpoint(
        self, route: Route[object]
    ) -> Callable[[web.Request], Awaitable[web.StreamResponse]]:
        handler = self._handlers.get(route, partial(self._call_operation, route))

        async def handle_request(request: web.Request) -> web.StreamResponse:
            start_time = time.monotonic()
            request[ARRIVAL_TIME_KEY] = self._arrivals.get_arrival(request.get_extra_info("socket"))
            response = await self._create_response(request, route, handler)
            self._metrics.record_request(route.name, response.status, time.monotonic() - start_time)
            return response

        return handle_request

    async def _create_response(
        self, request: web.Request, route: Route[object], handler: Handler
    ) -> web.StreamResponse:
        try:
            identity = authorize_request(request, route.roles, is_page_action=route in PAGE_ACTIONS)
            if route.roles == _NODES:
                check_coordinator(self._node.cluster, identity)
            self._limiter.admit_request(identity, request.remote or "", time.monotonic())
            await self._local.refuse_if_revoked(identity)
            if identity and identity.role in routes.USERS | routes.BACKUP_TAKERS:
                self._metrics.record_user(identity, get_peer_expiry_time(request))
            result = await handler(request, identity)
        except LomaraError as error:
            return create_error_response(error.code, error.message)
        except (ConnectionError, TimeoutError, web.RequestPayloadError):
            return create_error_response("unavailable", "the request body stalled or was cut off")
        if isinstance(result, web.StreamResponse):
            return result
        content_type = "application/octet-stream" if route.response is bytes else "application/json"
        body = result if isinstance(result, bytes) else msgspec.json.encode(result)
        return await self._transfers.send_body(request, identity, body, content_type)

    async def _call_operation(
        self, route: Route[object], request: web.Request, identity: Identity | None
    ) -> Result:
        envelope = await create_envelope(request, route, identity)
        return await self._forwarder.call_leader(envelope, request[ARRIVAL_TIME_KEY])

    async def _run_forwarded_operation(
        self, request: web.Request, identity: Identity | None
    ) -> Result:
        # request.read() refuses over 1 MiB, which the cells' answers can exceed.
        envelope = msgspec.msgpack.decode(await request.content.read(), type=Envelope)
        return await self._forwarder.run_operation(envelope)

    async def _save_access_record(self, request: web.Request, identity: Identity | None) -> Result:
        # request.read() refuses over 1 MiB, and the record grows with the fleet.
        update = msgspec.msgpack.decode(await request.content.read(), type=AccessUpdate)
        await self._forwarder.access_recorder.save_update(update)
        return b""

    async def _get_health(self, request: web.Request, identity: Identity | None) -> Result:
        health = await self._local.get_health(request, identity)
        health.has_upload = request.query.get("upload", "") in self._uploads
        return health

    async def _get_metrics(self, request: web.Request, identity: Identity | None) -> Result:
        local, metrics = self._local, self._metrics
        assert identity is not None
        voters, cell_statuses, cell_loads, overview = await asyncio.gather(
            local.find_voters(),
            local.list_cell_statuses(),
            local.query_live_cells(list_cell_loads, TaskLoads),
            local.describe_sites(identity),
        )
        flow, pacer = create_flow(Priority.READS, identity), self._forwarder.pacer
        await pacer.wait_for_turn(flow, is_started=False)
        metrics.voters, metrics.cell_statuses = voters, cell_statuses
        metrics.cell_loads, (metrics.sites, metrics.gateways) = cell_loads, overview
        parts: list[bytes] = []
        await pacer.run_steps(flow, metrics.write_text(parts))
        content_type = prometheus_client.CONTENT_TYPE_PLAIN_0_0_4
        return await self._transfers.send_body(request, identity, b"".join(parts), content_type)

    async def _get_openapi(self, request: web.Request, identity: Identity | None) -> Result:
        return _encode_openapi_document()

    async def _redirect_to_dashboard(
        self, request: web.Request, identity: Identity | None
    ) -> Result:
        return web.Response(status=302, headers={hdrs.LOCATION: DASHBOARD_PATH})

    async def _get_asset(self, request: web.Request, identity: Identity | None) -> Result:
        return create_asset_response(request.match_info["name"])
