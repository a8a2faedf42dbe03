"""A gateway's worker: `python -m lomara.gateway.worker STATE_DIRECTORY INDEX`."""

import argparse
import asyncio
import logging
from contextlib import AsyncExitStack
from functools import partial
from pathlib import Path

from msgspec.structs import replace

from lomara.agent.connector import Connector
from lomara.agent.site.egress import EgressLog
from lomara.aggregator.access import Peer
from lomara.aggregator.ingest import IngestWorker, ListenSettings
from lomara.gateway.context import UPLOAD_MEMORY_SHARE, GatewayContext
from lomara.gateway.evaluations import MeanReporter
from lomara.gateway.policy import GatewayDirectory, GatewayPolicy
from lomara.gateway.privacy import is_too_coarse
from lomara.gateway.reachability import watch_cell, watch_coordinators, watch_workers
from lomara.gateway.sums import GatewaySumWriter
from lomara.gateway.update_store import HeldUpdates
from lomara.protocol import link, routes
from lomara.protocol.addresses import format_address
from lomara.protocol.errors import LomaraError
from lomara.protocol.gateway_api import GatewaySettings
from lomara.protocol.gateways import format_gateway_address
from lomara.protocol.health import WorkerHealth
from lomara.protocol.tensors.layout import parse_header
from lomara.runtime.files import write_file_if_changed
from lomara.runtime.process import run_process
from lomara.runtime.toml import load_toml
from lomara.runtime.version import get_version
from lomara.security.profile import load_profile
from lomara.storage.disk_threads import DiskThreads
from lomara.storage.health import SLOW_STEP_SECONDS, SlownessDetector
from lomara.storage.spool import Spool
from lomara.transport.connection import Connection
from lomara.transport.messages import EvaluationsTaken, ServerRequest, TakeEvaluations

logger = logging.getLogger(__name__)

_SETTINGS_RETRY_SECONDS = 1.0
_SYNC_INTERVAL_SECONDS = 1.0


class GatewayWorker(IngestWorker[GatewayContext, GatewaySumWriter]):
    def __init__(
        self,
        policy: GatewayPolicy,
        directory: GatewayDirectory,
        settings: GatewaySettings,
        index: int,
    ) -> None:
        assert policy.host is not None and policy.listen_host is not None
        context = GatewayContext(policy, directory, settings, self, index)
        self._credentials = directory.credentials
        self._index = index
        self._held = HeldUpdates(directory.get_held_directory(index))
        self._sync_thread = DiskThreads("sync", 1)
        self._disk_slowness = SlownessDetector()
        self._egress_log = EgressLog(directory.get_egress_log_path(f"worker-{index}"))
        budget_mb = policy.spool_budget_mb
        file_bytes = budget_mb and budget_mb * 1_000_000 // policy.worker_count
        memory_bytes = context.get_memory_share(UPLOAD_MEMORY_SHARE)
        spool = Spool(
            directory.get_spool_directory(index),
            context.buffers,
            min(memory_bytes, file_bytes or memory_bytes),  # HeldUpdates saves those to disk too.
            file_bytes,
            policy.worker_count,
            context.cluster_clock.to_real_seconds(policy.hold_seconds / 2),
        )
        ports = policy.ports[2 * index : 2 * index + 2]
        control_address, bulk_address = (
            format_gateway_address(context.site, format_address(policy.host, port))
            for port in ports
        )
        info = link.WorkerInfo(
            name=context.worker_name,
            node=context.node,
            control_address=control_address,
            bulk_address=bulk_address,
            peer_address="",
            spool_bytes=0,
            version=get_version(),
            site=context.site,
            min_sum_size=policy.min_sum_size,
        )
        ssl_context = directory.credentials.create_server_context()
        listen = ListenSettings(policy.listen_host, ports[0], ports[1], ssl_context)
        peer_context = directory.credentials.create_client_context()
        peer_context.load_verify_locations(cadata=settings.client_authority)
        self._means = MeanReporter(
            bulk_address, context.evaluations, peer_context, context.link.send_report
        )
        sums = GatewaySumWriter(context, self._held, self._egress_log)
        super().__init__(context, info, listen, spool, sums)
        self._uploads.saves_complete_uploads = False
        self._uploads.min_sum_size = policy.min_sum_size

    async def start(self, stack: AsyncExitStack) -> None:
        context = self._context
        for close in (
            self._egress_log.close,
            self._sums.close,
            self._sync_thread.close,
            context.models.close,
            context.central.close,
            self._means.close,
        ):
            stack.callback(close)
        await self._restore_updates()
        context.tasks.start(self._sync_held_updates())
        context.tasks.start(watch_workers(context, self._find_write_error))
        context.tasks.start(watch_cell(context, self._credentials))
        if self._index == 0:  # The workers share the saved profile.
            context.tasks.start(watch_coordinators(context, self._credentials))

    def get_health(self) -> WorkerHealth:
        """Every download and every answer waits for the disk, so a slow one counts as failed."""
        if (
            max(self._context.models.max_step_seconds, self._sums.max_step_seconds)
            > SLOW_STEP_SECONDS
        ):
            self._disk_slowness.record_slow_operation()
        if self._disk_slowness.is_slow:
            return WorkerHealth(f"its disk takes over {SLOW_STEP_SECONDS:g} s for a call")
        return super().get_health()

    async def handle_server_request(
        self, connection: Connection, peer: Peer, request: ServerRequest
    ) -> None:
        if not isinstance(request, TakeEvaluations):
            return await super().handle_server_request(connection, peer, request)
        context = self._context
        context.access.check_role(peer, "gateway")
        if peer.identity is None or peer.identity.scope != context.site:
            raise LomaraError("forbidden", f"expected a gateway of {context.site}")
        return connection.send_header(
            EvaluationsTaken(context.evaluations.take_evaluations(request))
        )

    def on_order(self, order: link.Order) -> None:
        match order:
            case link.MembersReserved():
                self._sums.record_reservation(order)
            case link.RoundDeadlines():
                self._sums.set_deadlines(order)
            case link.PoolEvaluations():
                self._context.tasks.start(self._means.report_mean(order))
            case link.GrantLeases():
                self._sums.withdraw_superseded_updates(order)
                super().on_order(self._omit_coarse_leases(order))
            case link.Directory():
                self._sums.set_directory(order)
                super().on_order(self._raise_min_sum_size(order))
            case link.CheckHeldUpdate(lease_id):
                if not self._context.is_update_held(lease_id):
                    self._context.resolver.resolve_lease(lease_id)
            case _:
                super().on_order(order)

    def _raise_min_sum_size(self, directory: link.Directory) -> link.Directory:
        """The boxes learn it from this worker, and must not depend on the leader for it."""
        site, own_size = self._context.site, self._context.policy.min_sum_size
        size = max(directory.gateway_sites.get(site, 1), own_size)
        return replace(directory, gateway_sites=directory.gateway_sites | {site: size})

    def _omit_coarse_leases(self, order: link.GrantLeases) -> link.GrantLeases:
        """A box encodes by its grant, and check_ticket sees only the ticket."""
        if self._context.policy.min_sum_size > 1 and is_too_coarse(order.terms.quantization):
            return replace(order, leases=[lease for lease in order.leases if not lease.train])
        return order

    async def maintain(self) -> None:
        context = self._context
        if context.link.has_quorum:
            self._sums.review_updates()
            context.evaluations.forget_expired()
            try:
                await context.models.delete_unused_files()
            except OSError as error:
                logger.warning("cannot delete unused models: %s", error)

    def _find_write_error(self) -> str | None:
        """With min_sum_size, the boxes can only use another gateway, so it must have one."""
        context = self._context
        has_alternative = any(x.node != context.node for x in context.directory.gateways)
        members_error = self._sums.members_error if has_alternative else None
        return self._egress_log.find_write_error() or members_error

    async def _sync_held_updates(self) -> None:
        while True:
            await asyncio.sleep(_SYNC_INTERVAL_SECONDS)
            await self._sums.probe_disk()
            try:
                await self._sync_thread.run(self._held.sync_updates)
            except OSError as error:
                logger.warning(
                    "cannot fsync held updates, which a power loss would drop: %s", error
                )

    async def _restore_updates(self) -> None:
        """Before the link opens, so that no Resolve of a held update abandons it."""
        context = self._context
        updates, groups = await asyncio.to_thread(self._held.load)
        for lease_ids in groups:
            self._sums.groups.fix_members(lease_ids)
        for lease_id, (record, path) in updates.items():
            upload = record.upload
            try:
                ticket = context.decode_ticket(upload.ticket)
                layout = parse_header(record.model_header)
                slot = self._spool.adopt_file(path, upload.size)
            except (LomaraError, OSError) as error:
                logger.warning("dropping the held update of %s: %s", lease_id, error)
                self._held.delete_update(lease_id)
                continue
            self._sums.expect_restored_update(ticket)
            outcome = self._uploads.restore_upload(ticket, upload, layout, slot)
            outcome.add_done_callback(partial(self._sums.forget_restored_update, lease_id))
        if updates:
            logger.info("restored held updates", extra={"update_count": len(updates)})


async def fetch_settings(policy: GatewayPolicy, directory: GatewayDirectory) -> GatewaySettings:
    """Wait for the cluster. A refusal raises LomaraError."""
    credentials = directory.credentials
    context = credentials.create_client_context()
    coordinators = load_profile(credentials.directory).coordinators
    async with Connector(coordinators, context, proxy=policy.proxy) as connector:
        while True:
            try:
                settings = await connector.send_request(routes.GET_GATEWAY_SETTINGS)
                break
            except LomaraError as error:
                if error.code != "unavailable":
                    raise
                logger.warning("waiting for the cluster: %s", error.message)
                await asyncio.sleep(_SETTINGS_RETRY_SECONDS)
    write_file_if_changed(credentials.client_authority_path, settings.client_authority.encode())
    return settings


def main() -> None:
    parser = argparse.ArgumentParser(description="Run one worker of a gateway.")
    parser.add_argument("state_directory", type=Path)
    parser.add_argument("index", type=int)
    arguments = parser.parse_args()

    async def run_worker() -> None:
        directory = GatewayDirectory(arguments.state_directory)
        policy = load_toml(directory.effective_policy_path, GatewayPolicy)
        settings = await fetch_settings(policy, directory)
        await GatewayWorker(policy, directory, settings, arguments.index).run()

    run_process(f"gateway-{arguments.index}", run_worker)


if __name__ == "__main__":
    main()
