"""What the parts of a gateway's worker share, and the reports that may leave the site."""

from collections.abc import Callable

from msgspec.structs import replace

from lomara.agent.sum_ledger import SumLedger
from lomara.aggregator.access import AccessPolicy
from lomara.aggregator.context import IngestContext
from lomara.aggregator.discovery import LinkSettings
from lomara.aggregator.link import LinkListener
from lomara.aggregator.tickets import Ticket, decode_site_ticket
from lomara.gateway.central import CentralClient
from lomara.gateway.evaluations import HeldEvaluations
from lomara.gateway.models import ModelCache
from lomara.gateway.policy import GatewayDirectory, GatewayPolicy
from lomara.protocol import link
from lomara.protocol.box import Evaluation, Resolve
from lomara.protocol.clock import ClusterClock
from lomara.protocol.gateway_api import GatewaySettings
from lomara.protocol.gateways import get_cell_protocol_name, get_gateway_node_name
from lomara.protocol.values import Blob
from lomara.security.profile import load_profile
from lomara.storage.memory_cache import MemoryCache

# Shares of the memory budget. A sum stays in memory while it crosses the wide-area link.
UPLOAD_MEMORY_SHARE = 0.2
CACHE_MEMORY_SHARE = 0.3
SUM_MEMORY_SHARE = 0.3


class GatewayContext(IngestContext):
    def __init__(
        self,
        policy: GatewayPolicy,
        directory: GatewayDirectory,
        settings: GatewaySettings,
        listener: LinkListener,
        index: int,
    ) -> None:
        credentials = directory.credentials
        identity = credentials.load_identity()
        node = get_gateway_node_name(identity.scope, identity.name)
        self.worker_name = f"{node}/{index}"
        self.ssl_context = credentials.create_client_context()
        self.cell, self.link_addresses = settings.cell, settings.link_addresses
        link_context = credentials.create_client_context()
        link_context.set_alpn_protocols([get_cell_protocol_name(self.cell), "http/1.1"])
        link_settings = LinkSettings(
            node,
            ClusterClock(settings.time_scale),
            link_context,
            lambda: self.link_addresses or load_profile(credentials.directory).coordinators,
            policy.proxy,
        )
        access = AccessPolicy(insecure=False, site=identity.scope)
        super().__init__(link_settings, listener, access, policy.memory_budget_mb * 1_000_000)
        self.policy = policy
        # Sums need their buffers only at the send times, and fresh pages are expensive.
        self.buffers.idle_seconds += self.cluster_clock.to_real_seconds(2 * policy.hold_seconds)
        self.site = identity.scope
        self.central = CentralClient(
            credentials.create_client_context, policy.proxy, lambda: self.directory, self.cell
        )
        self.memory_cache = MemoryCache(self.get_memory_share(CACHE_MEMORY_SHARE), self.buffers)
        self.models = ModelCache(
            directory.model_directory,
            self.buffers,
            self.memory_cache,
            self.central,
            policy.cache_mb * 1_000_000,
        )
        self.evaluations = HeldEvaluations(policy.min_sum_size)
        self.sum_ledger = SumLedger(directory.sum_ledger_path)
        self.is_update_held: Callable[[str], bool] = lambda lease_id: False
        self._settings = settings

    def decode_ticket(self, text: str) -> Ticket:
        ticket = decode_site_ticket(
            self._settings.ticket_key, text, self._settings.alternate_ticket_key
        )
        self.retain_blobs(ticket)
        return ticket

    def retain_blobs(self, ticket: Ticket) -> None:
        seconds = ticket.deadline - self.link.get_cluster_time() + self.policy.hold_seconds
        if self.link.has_quorum:
            self.models.retain_blobs(ticket, self.cluster_clock.to_real_seconds(seconds))

    def issue_ticket(self, ticket: Ticket, order: link.LeaseOrder) -> str:
        return order.ticket

    async def load_blob(self, ticket: Ticket, blob: Blob) -> memoryview:
        return await self.models.load_blob(ticket, blob)

    def send_report(self, report: link.Report) -> None:
        """Withhold what would abandon a held update, and what min_sum_size forbids."""
        if isinstance(report, link.BoxSent):
            message = report.message
            if isinstance(message, Resolve) and self.is_update_held(message.lease):
                return
            if isinstance(message, Evaluation) and self.policy.min_sum_size > 1:
                if not any(message.scalars.values()) and message.arrays is None:
                    return  # The release then counts as a failure.
                self.evaluations.add_evaluation(message)
                report = link.EvaluationHeld(message.lease)
        elif isinstance(report, link.UpdateRejected) and self.policy.min_sum_size > 1:
            message_text = "the site's gateway rejected the update; its box's log has the reason"
            excess = report.excess and replace(report.excess, norm=None)
            report = replace(report, message=message_text, excess=excess)
        super().send_report(report)
