"""Three coordinators in one event loop, with real TLS, drivers and controllers.

The log and the aggregators are mocks, so that a test can fail them at an exact point.
"""

import asyncio
import itertools
import math
import socket
from contextlib import AsyncExitStack, asynccontextmanager
from dataclasses import dataclass
from functools import partial

import aiohttp
import msgspec
import numpy as np
from aiohttp import web
from support.waiting import wait_until_async

from lomara.config import NodeSpec, load_node_config
from lomara.consensus.log import LeadershipLost, LogTail
from lomara.coordinator.api.routes import add_routes
from lomara.coordinator.links.handler import handle_link
from lomara.coordinator.replication.driver import Driver
from lomara.deployment.initialize import create_cluster
from lomara.protocol import link, routes
from lomara.protocol.box import Capacity, Hello, Release
from lomara.protocol.errors import LomaraError
from lomara.protocol.tasks import TaskSpec
from lomara.protocol.tensors import compute_digest, serialize_tensors
from lomara.security.credentials import Credentials, create_anonymous_context
from lomara.security.identity import Identity
from lomara.storage.peers import create_blob
from lomara.transport import messages
from lomara.transport.server import BulkServer, send_pending_frames

COORDINATORS = ("node0", "node1", "node2")
AGGREGATORS = ("store0", "store1", "store2")
OPERATOR = Identity("operator", "olga")
MEMBER = Identity("member", "maya", "radiology")
OTHER_MEMBER = Identity("member", "omar", "cardiology")
SITE_ADMIN = Identity("site_admin", "sam", "north")
BOX = Identity("box", "north-1", "north")
CAPACITY = Capacity(2, 4.0, 100.0, 100.0, ("scans",), ("trainer",))
LOG_LATENCY_SECONDS = 0.002


async def wait_until(condition, timeout=30):
    return await wait_until_async(condition, timeout)


def create_spec(name="xray", **keys):
    defaults = {"tenant": "radiology", "dataset": "scans", "trainer": "trainer"}
    defaults |= {"train_seconds": 1, "round_seconds": 60, "min_updates": 1, "target_updates": 1}
    return TaskSpec(name=name, **defaults | keys)


def create_model(element_count=8, seed=0):
    trunk = np.random.default_rng(seed).random(element_count, np.float32)
    return bytes(serialize_tensors({"trunk": trunk, "head": np.ones(2, np.float32)}))


class MemoryLog:
    """One node's handle on a shared log. `shared` is a list of one LogTail."""

    def __init__(self, name, shared):
        self._name = name
        self._shared = shared
        self.is_partitioned = False
        self.is_paused = False  # Calls block, as those of a stopped process do.
        self.pause_predicate = lambda: False  # Pauses between an append and its acknowledgement.

    async def _get_tail(self):
        await asyncio.sleep(LOG_LATENCY_SECONDS)
        await wait_until(lambda: not self.is_paused, math.inf)
        if self.is_partitioned:
            raise LomaraError("no_quorum", "the log is unreachable")
        return self._shared[0]

    async def load(self):
        await self._get_tail()
        return None, 0

    async def save_snapshot(self, index, data):
        pass

    async def read_snapshot_index(self):
        return 0

    async def read(self, after_index):
        tail = await self._get_tail()
        return tail._replace(batches=tail.batches[after_index:])

    async def acquire(self, epoch, head_index):
        tail = await self._get_tail()
        if (tail.epoch, tail.head_index) != (epoch, head_index):
            return False
        self._shared[0] = tail._replace(epoch=epoch + 1, leader=self._name)
        return True

    async def append(self, epoch, index, batch):
        must_pause = self.pause_predicate()
        try:
            if (tail := await self._get_tail()).epoch != epoch:
                raise LeadershipLost("the epoch is over")
            tail.batches.append(batch)
            self._shared[0] = tail._replace(head_index=index)
            if must_pause:
                self.is_paused = True
                await self._get_tail()
        except LomaraError as error:  # As in ReplicatedLog, any failure ends the epoch.
            raise LeadershipLost(error.message) from error


class MemoryWorker:
    """The blob requests of an aggregator worker's bulk port."""

    def __init__(self):
        self.blobs = {}
        self.max_sent_bytes = None  # The connection is cut after this many bytes of a body.
        self.is_stalled = False

    async def handle_request(self, connection, request):
        if self.is_stalled:
            with send_pending_frames(connection):
                await asyncio.Event().wait()
        if isinstance(request, messages.PutBlob):
            connection.send_header(messages.Continue(0))
            data = bytearray(request.size)
            await connection.receive_into(memoryview(data))
            self.blobs[request.id] = data
            connection.send_header(messages.Stored())
        elif request.id in self.blobs:
            connection.send_header(messages.Body(request.size - request.offset))
            body = memoryview(self.blobs[request.id])[request.offset :]
            await connection.send_body(body[: self.max_sent_bytes])
            if self.max_sent_bytes is not None:
                await connection.drain()
                raise ConnectionResetError
        else:
            raise LomaraError("not_found", f"no blob {request.id}")


@dataclass
class Reply:
    status: int
    headers: dict
    body: bytes

    @property
    def json(self):
        return msgspec.json.decode(self.body)

    @property
    def code(self):
        return "ok" if self.status < 400 else self.json["code"]


class ApiCluster:
    def __init__(self, directory, session):
        self.directory = directory
        self.session = session
        self.drivers, self.logs, self.workers, self.worker_infos = {}, {}, {}, {}
        self._contexts = {None: create_anonymous_context(directory.node_authority_path)}
        self._connection_ids = itertools.count(1)
        self.silent_nodes = set()  # The aggregators that send no heartbeats.

    @property
    def leader(self):
        return next((name for name in self.drivers if self._is_leading(name)), None)

    def _is_leading(self, name):
        log = self.logs[name]
        return self.drivers[name].is_leader and not log.is_paused and not log.is_partitioned

    @property
    def follower(self):
        return next(name for name, driver in self.drivers.items() if not driver.is_leader)

    @property
    def state(self):
        return self.drivers[self.leader].controller.state

    def create_profile(self, identity):
        return self.directory.create_profile(self.directory.path / identity.name, identity)

    def get_context(self, identity):
        """`identity` is an Identity, a Credentials, or None for no certificate."""
        if identity not in self._contexts:
            if isinstance(identity, Credentials):
                credentials = identity
            elif identity.role == "node":
                credentials = Credentials(self.directory.get_node_directory(identity.name))
            else:
                credentials = self.create_profile(identity).credentials
            self._contexts[identity] = credentials.create_client_context()
        return self._contexts[identity]

    def get_address(self, node):
        return self.directory.load_config().get_node(node).get_public_address(0)

    async def send(self, method, path, identity=OPERATOR, node=None, **options):
        url = f"https://{self.get_address(node or self.follower)}{path}"
        context = self.get_context(identity)
        async with self.session.request(
            method, url, ssl=context, allow_redirects=False, **options
        ) as response:
            return Reply(response.status, response.headers, await response.read())

    async def call(self, route, body=None, identity=OPERATOR, node=None, headers=None, **path):
        options = {"params" if route.method == "GET" else "json": body, "headers": headers}
        return await self.send(route.method, route.format_path(**path), identity, node, **options)

    async def submit(self, spec=None, model=None, identity=OPERATOR, node=None):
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

    def report(self, *reports, node=AGGREGATORS[0]):
        """Deliver reports, or a heartbeat, from a worker to the leader."""

        def deliver_frame(controller):
            info = self.worker_infos[node]
            if info.name not in controller.state.workers:
                controller.connect(link.LinkHello(info, None, 0.0))
            worker = controller.state.workers[info.name]
            frame = link.ReportFrame(worker.last_sequence + bool(reports), list(reports))
            controller.receive(info.name, worker.session, frame)

        self.drivers[self.leader].get_term().submit(deliver_frame)

    async def send_heartbeats(self):
        while True:
            for node in AGGREGATORS if self.leader else ():
                if node not in self.silent_nodes:
                    self.report(node=node)
            await asyncio.sleep(0.1)

    def join_boxes(self, sites_by_box, capacity=CAPACITY):
        hellos = [Hello(1, box, site, capacity, [], []) for box, site in sites_by_box.items()]
        self.report(*(link.BoxJoined(next(self._connection_ids), hello) for hello in hellos))

    def store_blob(self, data):
        blob = create_blob(self.state.time, compute_digest(data), len(data))
        blob.nodes = list(AGGREGATORS[:2])
        for node in blob.nodes:
            self.workers[node].blobs[blob.id] = bytearray(data)
        return blob

    def get_job(self, task):
        return self.state.jobs[self.state.tasks[task].job]

    async def acknowledge_update(self, task="xray", scalars=None, affinity=None):
        """Complete one of the task's leases, and return its ID."""
        job = self.get_job(task)
        if job.model_id is None:
            self.report(link.JobComposed(job.name, job.open_round.id, self.store_blob(b"model")))
        lease = await wait_until(lambda: next(iter(job.leases.values()), None))
        task_scalars = dict.fromkeys(job.tasks, scalars or {"loss": 0.5})
        update = link.Update(lease, 10, 10.0, 1.0, task_scalars, affinity)
        release = link.BoxSent(Release(lease, "uploaded"))
        self.report(release, link.SumStored(self.store_blob(b"sum"), [update]))
        return lease

    async def publish_version(self, task="xray", model=b"model", **update_fields):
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

    async def wait_for_replicas(self):
        time = self.state.time
        await wait_until(
            lambda: all(driver.controller.state.time > time for driver in self.drivers.values())
        )


async def iterate_chunks(body, chunk_size=1 << 20):
    for offset in range(0, len(body), chunk_size):
        yield body[offset : offset + chunk_size]


async def _cancel_task(task):
    task.cancel()
    (outcome,) = await asyncio.gather(task, return_exceptions=True)
    assert isinstance(outcome, asyncio.CancelledError), repr(outcome)


@asynccontextmanager
async def start_api_cluster(path, time_scale=1.0):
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
            driver = cluster.drivers[name] = Driver(config, log)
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
