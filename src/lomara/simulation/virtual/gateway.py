"""One virtual gateway, which follows the production send-time rule and stores no bytes."""

import math
from typing import NamedTuple

from lomara.aggregator.commit import Batch, SumCommitter
from lomara.aggregator.tickets import SumKey, Ticket, create_ticket
from lomara.gateway.flush import GatewayFlushRule
from lomara.gateway.privacy import compute_sum_id
from lomara.protocol import link
from lomara.protocol.box import Resolve
from lomara.protocol.clock import REAL_TIME_CLOCK
from lomara.protocol.gateways import MAX_SUM_SIZE
from lomara.protocol.values import Blob
from lomara.simulation.population import get_gateway_node
from lomara.simulation.virtual.timeline import Timeline
from lomara.simulation.virtual.transfers import select_downloads
from lomara.simulation.virtual.worker import WORKER_INFO, VirtualWorker

# A sum is added up from its updates, sent to the centre, and stored there.
ADD_BYTES_PER_SECOND = 1e9
SEND_BYTES_PER_SECOND = 50e6
STORE_SECONDS = 0.25


class HeldUpdate(NamedTuple):
    ticket: Ticket
    update: link.Update
    size: int


class VirtualGateway:
    """One process's lifetime. A restart creates another from the disk: `held` and `model_ids`."""

    def __init__(
        self, site: str, hold_seconds: float, timeline: Timeline, centre: VirtualWorker
    ) -> None:
        node = get_gateway_node(site)
        self.info = link.WorkerInfo(
            f"{node}/0", node, "", "", "", WORKER_INFO.spool_bytes, site=site
        )
        self.reports: list[link.Report] = []  # Not yet delivered to the controller.
        self.held: dict[str, HeldUpdate] = {}  # By lease ID.
        self.model_ids: set[str] = set()
        self.is_running = True
        self._timeline = timeline
        self._centre = centre
        self._rule = GatewayFlushRule(node, REAL_TIME_CLOCK, hold_seconds)
        self._committer: SumCommitter[SumKey] = SumCommitter(MAX_SUM_SIZE)
        self._send_times: dict[SumKey, float] = {}
        self._reserving: dict[str, Batch[SumKey]] = {}  # By sum ID.
        self._restored: list[HeldUpdate] = []  # They wait for the first deadlines.

    def restore_updates(self, held: dict[str, HeldUpdate]) -> None:
        self._restored = list(held.values())
        self.held |= held

    def start_download(
        self, terms: link.LeaseTerms, order: link.LeaseOrder, downloads: list[Blob]
    ) -> Ticket:
        """`downloads` are the box's. The gateway also patches a model that it holds."""
        if needs_model := terms.model in downloads:
            downloads = select_downloads(terms, self.model_ids)
        for blob in downloads:
            if blob.id not in self.model_ids:
                self.model_ids.add(blob.id)
                self._centre.egress_bytes += blob.size
        if needs_model:
            self.model_ids.add(terms.model.id)
        ticket = create_ticket(terms, order, self.info.site)
        self._rule.expect_update(ticket)
        return ticket

    def forget_update(self, lease_id: str) -> None:
        if key := self._rule.forget_update(lease_id):
            self._start_batches(key, self._timeline.now)

    def add_update(self, ticket: Ticket, update: link.Update, size: int) -> None:
        self.held[ticket.lease] = HeldUpdate(ticket, update, size)
        self._rule.forget_update(ticket.lease)
        self._committer.add_update(ticket.sum_key, update, math.inf)
        self._schedule_send(ticket)
        self._start_batches(ticket.sum_key, self._timeline.now)

    def handle_order(self, order: link.Order) -> None:
        if type(order) is link.RoundDeadlines:
            self._set_deadlines(order)
        elif type(order) is link.Directory:
            self._rule.set_directory(order)
        elif type(order) is link.MembersReserved:
            self._handle_reservation(order)
        elif type(order) is link.SumVerdict:
            self._handle_verdict(order)
        elif type(order) is link.CheckHeldUpdate and order.lease not in self.held:
            self.reports.append(link.BoxSent(Resolve(order.lease)))

    def _set_deadlines(self, order: link.RoundDeadlines) -> None:
        self._rule.deadlines = order.apply_to(self._rule.deadlines)
        self._rule.forget_expired(self._timeline.now)
        tickets = {item.ticket.sum_key: item.ticket for item in self.held.values()}
        for key, ticket in tickets.items():
            if self._committer.count_waiting_updates(key):
                self._schedule_send(ticket)
        while self._restored:
            self.add_update(*self._restored.pop())

    def _handle_reservation(self, reply: link.MembersReserved) -> None:
        batch, now = self._reserving.pop(reply.sum_id), self._timeline.now
        if reply.excluded:
            self._committer.record_failure(batch, -math.inf)
            for lease_id in reply.excluded:
                self._committer.withdraw_update(batch.key, lease_id)
                del self.held[lease_id]
            self._send_now(batch.key)
            return
        ticket = self.held[batch.updates[0].lease].ticket
        self._rule.record_send(ticket, now)
        total_bytes = sum(self.held[item.lease].size for item in batch.updates)
        send_time = now + total_bytes / ADD_BYTES_PER_SECOND
        size = min(ticket.model.size, total_bytes)  # It forwards updates whose sum is larger.
        end_time = send_time + STORE_SECONDS + size / SEND_BYTES_PER_SECOND
        self._timeline.schedule(end_time, self._finish_delivery, (batch, ticket, size, send_time))

    def _handle_verdict(self, verdict: link.SumVerdict) -> None:
        key = self._committer.get_key(verdict.blob_id)
        assert key is not None
        waiting_count = self._committer.count_waiting_updates(key)
        for answer in self._committer.apply_verdict(verdict, -math.inf):
            del self.held[answer.lease]
        if self._committer.count_waiting_updates(key) > waiting_count:  # The sum was refused.
            self._send_now(key)

    def _schedule_send(self, ticket: Ticket) -> None:
        key, now = ticket.sum_key, self._timeline.now
        waiting_count = self._committer.count_waiting_updates(key)
        send_time = now + self._rule.get_hold_seconds(ticket, now, waiting_count)
        if send_time < self._send_times.get(key, math.inf):
            self._send_times[key] = send_time
            self._timeline.schedule(send_time, self._start_batches, key)

    def _send_now(self, key: SumKey) -> None:
        self._send_times[key] = self._timeline.now
        self._start_batches(key, self._timeline.now)

    def _start_batches(self, key: SumKey, _time: float) -> None:
        if not self.is_running:
            return
        now, committer = self._timeline.now, self._committer
        is_due = self._send_times.get(key, math.inf) <= now or self._rule.is_full(key)
        for batch in committer.take_batches(key, now, is_due):
            lease_ids = [update.lease for update in batch.updates]
            sum_id = compute_sum_id(lease_ids)
            self._reserving[sum_id] = batch
            self.reports.append(link.ReserveMembers(sum_id, lease_ids, is_exclusive=False))
        if not committer.count_waiting_updates(key):
            self._send_times.pop(key, None)

    def _finish_delivery(
        self, subject: tuple[Batch[SumKey], Ticket, int, float], time: float
    ) -> None:
        batch, ticket, size, start_time = subject
        if self.is_running:
            self._centre.ingress_bytes += size
            self._rule.record_delivery(ticket, time - start_time)
            blob = self._centre.create_blob(ticket.model.size)
            origin = link.SumOrigin(ticket.model.id, ticket.task_ids)
            report = link.SumStored(blob, batch.updates, origin)
            self._committer.record_stored(batch, report)
            self.reports.append(report)
            self._start_batches(batch.key, time)
