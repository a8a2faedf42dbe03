"""A process with the mock workers, gateways and boxes of one cell, for leader_cost.py."""

import asyncio
import contextlib
import ctypes
import gc
import itertools
import logging
import time
from functools import partial

import uvloop
from mock_fleet import MockFleet, MockGateway, MockWorker

from lomara.agent.site.egress import EgressLog
from lomara.agent.site.identity import load_or_enrol
from lomara.aggregator.discovery import create_link_settings
from lomara.aggregator.tickets import TicketSigner
from lomara.config import load_node_config
from lomara.deployment.local import LocalCluster
from lomara.protocol.gateways import get_gateway_node_name
from lomara.protocol.link import WorkerInfo
from lomara.runtime.concurrency import run_with_background
from lomara.runtime.process import tune_process
from lomara.simulation.virtual import worker as virtual_worker
from lomara.testing.api_cluster import wait_until
from lomara.testing.mocks import MemoryWorker
from lomara.transport.server import BulkServer

GATEWAYS_PER_SITE = 2
SPOOL_BYTES = 2**49
COPY_SECONDS = 0.05
START_TIMEOUT_SECONDS = 600


class CellCounters(ctypes.Structure):
    """In shared memory. The parent writes start_time, and the mock process everything else."""

    _fields_ = [
        (name, ctypes.c_double)
        for name in (
            "start_time",  # Monotonic, as is last_grant_time.
            "is_connected",
            "used_slot_count",
            "online_slot_count",
            "lease_count",
            "acknowledged_count",
            "last_grant_time",
            "cpu_seconds",
            "welcome_count",
            "receipt_seconds",  # For which the oldest sum has waited for its verdict.
            "lost_session_count",
            "cut_off_count",  # The workers that would have closed their boxes' connections.
        )
    ]


class MockCell:
    def __init__(self, directory, workload, options, cell, sites, counters):
        self._cluster = LocalCluster(directory)
        self._has_gateways = options.gateways
        self._flood_times = options.phase_times[0], options.phase_times[0] + options.join_flood
        self._failed_cell = options.failed_cell
        self._cell = cell
        virtual_worker.SUM_SECONDS = options.sum_seconds
        self._sites = sites
        self._counters = counters
        self._fleet = MockFleet(
            workload, options.time_scale, sites, self._cluster.config.copy_count
        )

    async def run(self):
        async with contextlib.AsyncExitStack() as stack:
            for node in self._cluster.config.aggregators:
                config = await self._add_aggregator(stack, node)
            if self._has_gateways:
                await self._add_gateways(config)
            await run_with_background(self._run_boxes(), self._fleet.run_links())

    async def _add_aggregator(self, stack, node):
        config = load_node_config(self._cluster.directory.get_node_directory(node.name), self._cell)
        store = MemoryWorker()

        async def store_model(connection, request):
            self._fleet.blob_ids[node.name].add(request.id)
            await store.handle_request(connection, request)

        server = BulkServer(partial(partial, store_model), 1000)
        port = await server.listen("127.0.0.1", 0, config.credentials.create_server_context())
        stack.push_async_callback(server.close)
        for index in node.worker_indexes:
            address = f"127.0.0.1:{port}"
            info = WorkerInfo(f"{node.name}/{index}", node.name, "", "", address, SPOOL_BYTES)
            self._fleet.add_worker(MockWorker(self._fleet, create_link_settings(config), info))
        return config

    async def _add_gateways(self, config):
        """`config` is that of any node, which has the coordinators' addresses and the secret."""
        fleet, signer = self._fleet, TicketSigner(config.ticket_secret)
        central_workers = itertools.cycle(list(fleet.workers.values()))
        for site, index in itertools.product(self._sites, range(GATEWAYS_PER_SITE)):
            name = f"{site}-gateway-{index}"
            directory = self._cluster.directory.path / name
            directory.mkdir()
            with self._cluster.create_client(120) as client:
                token = client.admin.create_site_token(site).token
            with contextlib.closing(EgressLog(directory / "egress.jsonl")) as log:
                profile = await load_or_enrol(
                    directory / "identity", token, "gateway", name, None, log
                )
            node = get_gateway_node_name(site, name)
            settings = create_link_settings(config)._replace(
                node=node, ssl_context=profile.credentials.create_client_context()
            )
            address = "127.0.0.1:1"  # No mock dials it.
            info = WorkerInfo(f"{node}/0", node, address, address, "", SPOOL_BYTES, site=site)
            fleet.add_worker(MockGateway(fleet, settings, info, signer, next(central_workers)))

    async def _run_boxes(self):
        fleet, counters, timeout = self._fleet, self._counters, START_TIMEOUT_SECONDS
        box_count = sum(fleet.population.sites[site] for site in self._sites)
        await wait_until(lambda: all(x.session_count for x in fleet.workers.values()), timeout)
        fleet.connect_boxes()
        await wait_until(lambda: fleet.welcome_count >= box_count, timeout)
        gc.disable()
        self._copy_counters(set())
        counters.is_connected = True
        await wait_until(lambda: counters.start_time, timeout)
        await run_with_background(fleet.run_workload(), self._publish_counters())

    async def _publish_counters(self):
        cut_off_workers, is_flooded = set(), self._cell == self._failed_cell
        while True:
            workers = self._fleet.workers.items()
            cut_off_workers |= {name for name, worker in workers if not worker.link.has_quorum}
            self._copy_counters(cut_off_workers)
            seconds = time.monotonic() - self._counters.start_time
            if is_flooded and self._flood_times[0] <= seconds < self._flood_times[1]:
                for _, worker in workers:
                    worker.flood_joins(self._sites[0])
            await asyncio.sleep(COPY_SECONDS)

    def _copy_counters(self, cut_off_workers):
        fleet, counters = self._fleet, self._counters
        counters.used_slot_count = fleet.used_slot_count
        counters.online_slot_count = fleet.online_slot_count
        counters.lease_count = fleet.lease_count
        counters.acknowledged_count = fleet.acknowledged_count
        counters.last_grant_time = fleet.last_grant_time
        counters.cpu_seconds = time.process_time()
        counters.welcome_count, now = fleet.welcome_count, time.monotonic()
        send_times = (next(iter(x.send_times.values()), now) for x in fleet.workers.values())
        counters.receipt_seconds = now - min(send_times)
        counters.lost_session_count = sum(x.session_count - 1 for x in fleet.workers.values())
        counters.cut_off_count = len(cut_off_workers)


def run_mock_cell(*arguments):
    """`arguments` are those of MockCell. It runs until it is killed."""
    tune_process()
    logging.getLogger("asyncio").disabled = True  # It reports each abandoned TLS handshake.
    uvloop.run(MockCell(*arguments).run())
