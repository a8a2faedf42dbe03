"""Three coordinators in one event loop, with real TLS, drivers and controllers.

The log and the aggregators are mocks, so that a test can fail them at an exact point.
"""

import asyncio
import itertools
import socket
import ssl
from collections.abc import AsyncIterator, Callable, Mapping
from contextlib import AsyncExitStack, asynccontextmanager
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any, cast

import aiohttp
import msgspec
import numpy as np
from aiohttp import web

from lomara.config import NodeConfig, NodeSpec, load_node_config
from lomara.consensus.log import LogTail, ReplicatedLog
from lomara.coordinator.api.routes import add_routes
from lomara.coordinator.links.handler import handle_link
from lomara.coordinator.replication.driver import Driver
from lomara.coordinator.replication.leader_probe import PortState, probe_coordinator
from lomara.core.state import ClusterState, Job
from lomara.deployment.initialize import ClusterDirectory, create_cluster
from lomara.leadership.controller import Controller
from lomara.protocol import link, routes
from lomara.protocol.box import Capacity, Hello, Release
from lomara.protocol.tasks import TaskSpec
from lomara.protocol.tensors import compute_digest, serialize_tensors
from lomara.protocol.values import Blob
from lomara.security.credentials import Credentials, create_anonymous_context
from lomara.security.identity import Identity
from lomara.security.profile import Profile
from lomara.storage.peers import create_blob
from lomara.testing.mocks import MemoryLog, MemoryWorker
from lomara.testing.waiting import wait_until_async
from lomara.transport.server import BulkServer

COORDINATORS = ("node0", "node1", "node2")
AGGREGATORS = ("store0", "store1", "store2")
OPERATOR = Identity("operator", "olga")
MEMBER = Identity("member", "maya", "radiology")
OTHER_MEMBER = Identity("member", "omar", "cardiology")
SITE_ADMIN = Identity("site_admin", "sam", "north")
BOX = Identity("box", "north-1", "north")
CAPACITY = Capacity(2, 4.0, 100.0, 100.0, ("scans",), ("trainer",))

Caller = Identity | Credentials | None  # None presents no certificate.


async def wait_until(condition: Callable[[], Any], timeout: float = 30) -> Any:
    return await wait_until_async(condition, timeout)


def create_spec(name: str = "xray", **keys: Any) -> TaskSpec:
    defaults: dict[str, Any] = {"tenant": "radiology", "dataset": "scans", "trainer": "trainer"}
    defaults |= {"train_seconds": 1, "round_seconds": 60, "min_updates": 1, "target_updates": 1}
    return TaskSpec(name=name, **defaults | keys)


def create_model(element_count: int = 8, seed: int = 0) -> bytes:
    trunk = np.random.default_rng(seed).random(element_count, np.float32)
    return bytes(serialize_tensors({"trunk": trunk, "head": np.ones(2, np.float32)}))


@dataclass
class Reply:
    status: int
    headers: Mapping[str, str]
    body: bytes

    @property
    def json(self) -> Any:
        return msgspec.json.decode(self.body)

    @property
    def code(self) -> str:
        return "ok" if self.status < 400 else str(self.json["code"])


class ApiCluster:
    def __init__(self, directory: ClusterDirectory, session: aiohttp.ClientSession) -> None:
        self.directory = directory
        self.session = session
        self.drivers: dict[str, Driver] = {}
        self.logs: dict[str, MemoryLog] = {}
        self.workers: dict[str, MemoryWorker] = {}
        self.worker_infos: dict[str, link.WorkerInfo] = {}
        self._contexts: dict[Caller, ssl.SSLContext] = {
            None: create_anonymous_context(directory.node_authority_path)
        }
        self._connection_ids = itertools.count(1)
        self.silent_nodes: set[str] = set()  # The aggregators that send no heartbeats.

    @property
    def leader(self) -> str | None:
        return next((name for name in self.drivers if self._is_leading(name)), None)

    def _is_leading(self, name: str) -> bool:
        log = self.logs[name]
        return self.drivers[name].is_leader and not log.is_paused and not log.is_partitioned

    @property
    def follower(self) -> str:
        return next(name for name, driver in self.drivers.items() if not driver.is_leader)

    @property
    def state(self) -> ClusterState:
        return self._get_leader_driver().controller.state

    async def probe_coordinator(self, config: NodeConfig, name: str) -> PortState:
        """The process of a paused or partitioned log would complete no handshake."""
        state, log = await probe_coordinator(config, name), self.logs[name]
        is_silent = state is PortState.RESPONSIVE and (log.is_paused or log.is_partitioned)
        return PortState.SILENT if is_silent else state

    def _get_leader_driver(self) -> Driver:
        assert self.leader, "no coordinator is the leader"
        return self.drivers[self.leader]

    def create_profile(self, identity: Identity) -> Profile:
        return self.directory.create_profile(self.directory.path / identity.name, identity)

    def get_context(self, identity: Caller) -> ssl.SSLContext:
        if identity is not None and identity not in self._contexts:
            if isinstance(identity, Credentials):
                credentials = identity
            elif identity.role == "node":
                credentials = Credentials(self.directory.get_node_directory(identity.name))
            else:
                credentials = self.create_profile(identity).credentials
            self._contexts[identity] = credentials.create_client_context()
        return self._contexts[identity]

    def get_address(self, node: str) -> str:
        return self.directory.load_config().get_node(node).get_public_address(0)

    async def send(
        self,
        method: str,
        path: str,
        identity: Caller = OPERATOR,
        node: str | None = None,
        **options: Any,
    ) -> Reply:
        url = f"https://{self.get_address(node or self.follower)}{path}"
        context = self.get_context(identity)
        async with self.session.request(
            method, url, ssl=context, allow_redirects=False, **options
        ) as response:
            return Reply(response.status, response.headers, await response.read())

    async def call(
        self,
        route: routes.Route[Any],
        body: Any = None,
        identity: Caller = OPERATOR,
        node: str | None = None,
        headers: dict[str, str] | None = None,
        **path: Any,
    ) -> Reply:
        options = {"params" if route.method == "GET" else "json": body, "headers": headers}
        return await self.send(route.method, route.format_path(**path), identity, node, **options)

    async def submit(
        self,
        spec: TaskSpec | None = None,
        model: bytes | None = None,
        identity: Caller = OPERATOR,
        node: str | None = None,
    ) -> Reply:
        body = msgspec.json.encode(spec or create_spec()) + b"\n" + (model or create_model())
        headers = {"Content-Length": str(len(body))}
        return await self.send(
            "POST",
            routes.SUBMIT_TASK.path,
            identity,
            node,
            data=iterate_chunks(body),
            headers=headers,
        )

    def report(self, *reports: link.Report, node: str = AGGREGATORS[0]) -> None:
        """Deliver reports, or a heartbeat, from a worker to the leader."""

        def deliver_frame(controller: Controller) -> None:
            info = self.worker_infos[node]
            if info.name not in controller.state.workers:
                controller.connect(link.LinkHello(info, None, 0.0))
            worker = controller.state.workers[info.name]
            frame = link.ReportFrame(worker.last_sequence + bool(reports), list(reports))
            controller.receive(info.name, worker.session, frame)

        self._get_leader_driver().get_term().submit(deliver_frame)

    async def send_heartbeats(self) -> None:
        while True:
            for node in AGGREGATORS:
                if self.leader and node not in self.silent_nodes:
                    self.report(node=node)
            await asyncio.sleep(0.1)

    def join_boxes(self, sites_by_box: dict[str, str], capacity: Capacity = CAPACITY) -> None:
        hellos = [Hello(1, box, site, capacity, [], []) for box, site in sites_by_box.items()]
        self.report(*(link.BoxJoined(next(self._connection_ids), hello) for hello in hellos))

    def store_blob(self, data: bytes) -> Blob:
        blob = create_blob(self.state.time, compute_digest(data), len(data))
        blob.nodes = list(AGGREGATORS[:2])
        for node in blob.nodes:
            self.workers[node].blobs[blob.id] = bytearray(data)
        return blob

    def get_job(self, task: str) -> Job:
        return self.state.jobs[self.state.tasks[task].job]

    async def acknowledge_update(
        self, task: str = "xray", scalars: dict[str, float] | None = None, affinity: Any = None
    ) -> str:
        """Complete one of the task's leases, and return its ID."""
        job = self.get_job(task)
        if job.model_id is None:
            self.report(link.JobComposed(job.name, job.open_round.id, self.store_blob(b"model")))
        lease: str = await wait_until(lambda: next(iter(job.leases.values()), None))
        task_scalars = dict.fromkeys(job.tasks, scalars or {"loss": 0.5})
        update = link.Update(lease, 10, 10.0, 1.0, task_scalars, affinity)
        release = link.BoxSent(Release(lease, "uploaded"))
        self.report(release, link.SumStored(self.store_blob(b"sum"), [update]))
        return lease

    async def publish_version(
        self, task: str = "xray", model: bytes = b"model", **update_fields: Any
    ) -> None:
        await self.acknowledge_update(task, **update_fields)
        job = self.get_job(task)
        sealed = await wait_until(lambda: job.sealed_round)
        content = {"format_version": 1, "total_weight": 10.0, "updates": sealed.entries}
        manifest = msgspec.json.encode(content)
        members = [self.store_blob(model) for _ in job.tasks] if len(job.tasks) > 1 else []
        model_blob, manifest_blob = self.store_blob(model), self.store_blob(manifest)
        self.report(
            link.RoundAggregated(job.name, sealed.id, model_blob, 1.0, members, manifest_blob, None)
        )

    async def wait_for_replicas(self) -> None:
        time = self.state.time
        await wait_until(
            lambda: all(driver.controller.state.time > time for driver in self.drivers.values())
        )


async def iterate_chunks(body: bytes, chunk_size: int = 1 << 20) -> AsyncIterator[bytes]:
    for offset in range(0, len(body), chunk_size):
        yield body[offset : offset + chunk_size]


async def _cancel_task(task: asyncio.Task[None]) -> None:
    task.cancel()
    (outcome,) = await asyncio.gather(task, return_exceptions=True)
    assert isinstance(outcome, asyncio.CancelledError), repr(outcome)


@asynccontextmanager
async def start_api_cluster(path: Path, time_scale: float = 1.0) -> AsyncIterator[ApiCluster]:
    async with AsyncExitStack() as stack:
        sockets = {name: socket.create_server(("127.0.0.1", 0)) for name in COORDINATORS}
        nodes = [
            NodeSpec(name=name, roles=("coordinator",), base_port=listener.getsockname()[1])
            for name, listener in sockets.items()
        ] + [NodeSpec(name=name, roles=("aggregator",)) for name in AGGREGATORS]
        directory = create_cluster(path, nodes, time_scale=time_scale)
        cluster = ApiCluster(directory, await stack.enter_async_context(aiohttp.ClientSession()))
        for name in AGGREGATORS:
            worker = cluster.workers[name] = MemoryWorker()
            server = BulkServer(partial(partial, worker.handle_request), 1000)
            context = Credentials(directory.get_node_directory(name)).create_server_context()
            address = f"127.0.0.1:{await server.listen('127.0.0.1', 0, context)}"
            stack.push_async_callback(server.close)
            info = link.WorkerInfo(f"{name}/0", name, address, address, address, 10**12)
            cluster.worker_infos[name] = info
        shared_log = [LogTail(0, "", 0, [])]
        for name, listener in sockets.items():
            config = load_node_config(directory.get_node_directory(name))
            log = cluster.logs[name] = MemoryLog(name, shared_log)
            driver = cluster.drivers[name] = Driver(
                config,
                cast(ReplicatedLog, log),
                check_coordinator=partial(cluster.probe_coordinator, config),
            )
            app = web.Application()
            app.router.add_get(link.LINK_PATH, partial(handle_link, driver, config))
            add_routes(app, driver, config)
            runner = web.AppRunner(app, shutdown_timeout=0.01)
            await runner.setup()
            stack.push_async_callback(runner.cleanup)
            context = config.credentials.create_server_context(require_certificate=False)
            await web.SockSite(runner, listener, ssl_context=context).start()
            stack.push_async_callback(_cancel_task, asyncio.create_task(driver.run()))
        stack.push_async_callback(_cancel_task, asyncio.create_task(cluster.send_heartbeats()))
        await wait_until(lambda: cluster.leader and cluster.state.workers)
        await cluster.wait_for_replicas()
        yield cluster
