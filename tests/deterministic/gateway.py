"""A gateway around the production GatewaySumWriter, whose disk and transfers are models."""

import asyncio
import contextlib
import math
import sqlite3
from dataclasses import dataclass, field
from functools import partial
from types import SimpleNamespace

import numpy as np

from deterministic.environment import draw_delay
from deterministic.worker import Worker
from lomara.agent.sum_confirmation import confirm_sums
from lomara.agent.sum_ledger import SumLedger
from lomara.aggregator.resolver import REPEAT_SECONDS, Resolver
from lomara.aggregator.statistics import WorkerStatistics
from lomara.aggregator.tickets import TicketSigner, create_ticket
from lomara.coordinator.links.gateways import GatewayRights
from lomara.gateway.sums import GatewaySumWriter
from lomara.protocol import link
from lomara.protocol.box import Resolve
from lomara.protocol.clock import REAL_TIME_CLOCK
from lomara.protocol.errors import LomaraError
from lomara.protocol.sum_members import create_sum_base
from lomara.protocol.tensors import serialize_tensors
from lomara.security.identity import Identity

SIGNER = TicketSigner(b"secret")
LAYOUT = SimpleNamespace(header=b"")
TENSORS = serialize_tensors({"weight": np.zeros(1, np.float32)})  # Each model, and each update.


async def load_tensors():
    return TENSORS


SLOT = SimpleNamespace(size=1000, load_data=load_tensors)


class MemoryLedger(SumLedger):
    def __init__(self, content=b""):
        super().__init__("memory")
        self.content = content

    @contextlib.contextmanager
    def _connect(self):
        with contextlib.closing(sqlite3.connect(":memory:", isolation_level=None)) as database:
            if self.content:
                database.deserialize(self.content)
            yield database
            self.content = database.serialize()


@dataclass
class Disk:
    """The interface of HeldUpdates."""

    uploads: dict = field(default_factory=dict)  # By lease ID.
    groups: dict = field(default_factory=dict)  # Lease IDs by sum ID.
    ledger: MemoryLedger = field(default_factory=MemoryLedger)

    def copy(self):
        return Disk(self.uploads.copy(), self.groups.copy(), MemoryLedger(self.ledger.content))

    def save_update(self, record, slot):
        self.uploads[record.lease] = record.upload

    def delete_update(self, lease_id):
        self.uploads.pop(lease_id, None)

    def save_members(self, sum_id, lease_ids):
        self.groups[sum_id] = list(lease_ids)

    def delete_members(self, sum_id):
        self.groups.pop(sum_id, None)


class SumWriter(GatewaySumWriter):
    async def _compute_sum(self, batch):
        """A sum's contents are its members' weights."""
        return bytes(SLOT.size)


class Link:
    """The part of LeaderLink that a SumWriter uses."""

    def __init__(self, gateway):
        self._gateway = gateway
        self.send_report = gateway._report

    @property
    def has_quorum(self):
        return self._gateway._link is not None

    def get_cluster_time(self):
        return self._gateway._time


class Gateway(Worker):
    def __init__(self, cluster, machine, site, policy):
        super().__init__(cluster, machine)
        node = f"{site}/{machine.name}"
        self.info = link.WorkerInfo(
            f"{node}/0",
            node,
            "host:1",
            "host:2",
            "",
            0,
            site=site,
            min_sum_size=policy.min_sum_size,
        )
        self._identity = Identity("gateway", machine.name, site)
        threads = SimpleNamespace(run=self._call_later)
        self._context = SimpleNamespace(
            policy=policy,
            node=node,
            site=site,
            cluster_clock=REAL_TIME_CLOCK,
            get_memory_share=lambda share: 10**9,
            link=Link(self),
            tasks=SimpleNamespace(start=self._start_task),
            statistics=WorkerStatistics(),
            compute_threads=threads,
            sum_ledger=machine.disk.ledger,
            central=SimpleNamespace(put_sum=self._put_sum),
            memory_cache={},
            load_model=self._load_model,
        )
        self._resolver = Resolver(self._report)
        egress_log = SimpleNamespace(record=lambda *arguments, **fields: None)
        self._sums = SumWriter(self._context, machine.disk, egress_log)
        self._sums._threads = threads
        self._started_lease_ids = set()
        for lease_ids in machine.disk.groups.values():
            self._sums.groups.fix_members(lease_ids)
        for upload in list(machine.disk.uploads.values()):
            ticket = SIGNER.decode_ticket(upload.ticket)
            self._sums.expect_restored_update(ticket)
            self._start_commit(ticket, upload.confirms_sum)

    def _start_task(self, coroutine):
        """A timer of a crashed process can still fire here."""
        if self.cluster.workers.get(self.info.name) is self:
            super()._start_task(coroutine)
        else:
            coroutine.close()

    def _create_rights(self, driver):
        return GatewayRights(driver.controller.state, self._identity, math.inf, SIGNER)

    async def _call_later(self, function, *arguments):
        await asyncio.sleep(draw_delay(self.cluster.generator))
        await self.machine.wait_until_resumed()
        return function(*arguments)

    async def _load_model(self, ticket):
        """For the dither check. A model that the disk lacks comes from the cluster, or fails."""
        generator = self.cluster.generator
        if generator.random() < 0.05:
            await asyncio.sleep(generator.choice((0.2, 1, 5)))
            if not self.machine.is_connected():
                raise LomaraError("unavailable", "cannot fetch the model")
        return TENSORS

    def _report(self, report):
        message = getattr(report, "message", None)
        if not (isinstance(message, Resolve) and self._context.is_update_held(message.lease)):
            super()._report(report)

    def _repeat_reports(self):
        self._sums.repeat_reports()
        self._resolver.repeat_requests()
        self._report(link.SpoolChanged(10**12))

    def _start_batches(self):
        for _, socket in self._boxes.values():
            if socket.peer._is_broken:  # The box's heartbeats no longer arrive.
                socket.close()
        self._sums.forget_expired_leases()
        if self._link is not None:
            self._resolver.repeat_requests(REPEAT_SECONDS)
            self._sums.review_updates()

    def _execute_order(self, order):
        match order:
            case link.GrantLeases(leases=leases):
                self._sums.withdraw_superseded_updates(order)
                for lease in leases:
                    self._sums.expect_update(SIGNER.decode_ticket(lease.ticket))
            case link.RoundDeadlines():
                self._sums.set_deadlines(order)
            case link.MembersReserved():
                self._sums.record_reservation(order)
            case link.SumVerdict():
                self._sums.apply_verdict(order)
            case link.CheckHeldUpdate(lease_id):
                if not self._context.is_update_held(lease_id):
                    self._resolver.resolve_lease(lease_id)
            case link.RevokeLease(lease_id):
                self._sums.withdraw_update(lease_id)
            case link.AnswerBox(answer):
                self._resolver.record_answer(answer)
                self._sums.withdraw_update(answer.lease)
            case link.Directory():
                self._sums.set_directory(order)
            case link.WelcomeBox() | link.DisconnectBox() | link.SendSlices():
                pass
            case link.SendReports():  # A hint, which a real gateway ignores too.
                pass
            case _:
                raise AssertionError(f"a gateway received {order}")
        super()._execute_order(order)

    def accept_upload(self, box, terms, order):
        if self.machine.is_up and order.lease not in self._started_lease_ids:
            ticket = create_ticket(terms, order, box.site)
            ticket, confirms_sum = (
                SIGNER.decode_ticket(SIGNER.encode_ticket(ticket)),
                not box.may_resend,
            )
            self._start_commit(ticket, confirms_sum)
            if confirms_sum:
                base = create_sum_base(
                    ticket.lease,
                    ticket.tasks,
                    ticket.task_ids,
                    ticket.base_version,
                    ticket.model.digest,
                )
                poll = partial(self._poll_sum, box, ticket)
                self.cluster.start_task(confirm_sums(box.sum_ledger, base, ticket.lease, poll))

    async def _poll_sum(self, box, ticket, sums):
        """The box's request, to the process that has this one's address by then."""
        generator, machine = self.cluster.generator, self.machine
        await asyncio.sleep(draw_delay(generator))
        if generator.random() < 0.02:  # The box is paused.
            await asyncio.sleep(generator.choice((2, 5, 10)))
        if ticket.lease not in box.uploaded:
            raise LomaraError("lease_ended", "the update has its answer")
        gateway = self.cluster.workers[self.info.name]
        await machine.wait_until_resumed()
        if not (machine.is_up and machine.can_receive):
            raise ConnectionError("the request was lost")
        reply = await gateway._sums.poll_sum(ticket, sums)
        if not (machine.is_connected() and self.cluster.workers[self.info.name] is gateway):
            raise ConnectionError("the reply was lost")
        await asyncio.sleep(draw_delay(generator))
        return reply

    def _start_commit(self, ticket, confirms_sum):
        async def commit_update():
            update = link.Update(ticket.lease, 3, 3.0, 1.0, {})
            try:
                arguments = (ticket, LAYOUT, SLOT, "", update, confirms_sum)
                answer = await self._sums.commit_update(*arguments)
            except LomaraError as error:  # As in UploadReceiver.
                self._report(link.UpdateRejected(ticket.lease, error.code, error.message))
                answer = None
            answer = answer or await asyncio.shield(self._resolver.resolve_lease(ticket.lease))
            self._send_to_box(ticket.lease, answer)
            self.cluster.auditor.record_answer(answer)
            self._started_lease_ids.remove(ticket.lease)

        self._started_lease_ids.add(ticket.lease)
        self.cluster.start_task(commit_update(), self.machine.name)

    async def _put_sum(self, job, request, total):
        tickets = [SIGNER.decode_ticket(member.ticket) for member in request.members]
        updates = [link.Update(ticket.lease, 3, 3.0, 1.0, {}) for ticket in tickets]
        self.cluster.record_sent_sum(tickets)
        blob = await self._store({update.lease: update.weight for update in updates})
        if self.cluster.generator.random() < 0.1:
            raise LomaraError("unavailable", "the reply was lost")
        report = link.SumStored(blob, updates, link.SumOrigin(tickets[0].model.id, ()))
        report.signature = SIGNER.sign_sum(report)
        return report
