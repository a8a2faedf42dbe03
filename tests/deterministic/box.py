"""A box that follows the protocol and checks its own capacity."""

import asyncio
from collections import Counter
from dataclasses import dataclass
from typing import NamedTuple

from deterministic.environment import Machine, Socket
from lomara.protocol.box import (
    INLINE_FEATURE,
    MAX_QUEUED_SECONDS,
    QUEUED_GRANTS_FEATURE,
    Evaluation,
    Hello,
    NoAnswer,
    Receipt,
    Rejection,
    Release,
    Resolve,
    SetSlices,
)
from lomara.protocol.link import LeaseOrder, LeaseTerms, RevokeLease, WelcomeBox


@dataclass
class RunningLease:
    order: LeaseOrder
    tasks: list[str]
    task: asyncio.Task
    uplink_mbps: float  # 0 while it is suspended.


class InlineUpload(NamedTuple):
    box: "Box"
    terms: LeaseTerms
    order: LeaseOrder


class Box:
    def __init__(self, cluster, name, capacity):
        self.cluster = cluster
        self.name = name
        self.site = "site"
        self.may_resend = True
        self.capacity = capacity
        self.machine = Machine(name)
        self.running = {}
        self.queued = {}  # Terms, order and expiry timer, by lease ID.
        self.queued_start_count = 0
        self.reserving_start_count = 0  # Of the leases with memory_mb or gpus.
        self.released_ids = set()  # Those that it released as uploaded.
        self.uploaded = set()
        self.seen = set()
        self.suspension_count = 0
        self.socket = None
        self._home_worker = None
        self._inline_uploads = {}  # Those that it has not repeated, by lease ID. They are on disk.
        self.inline_counts = Counter()

    def send(self, message):
        if self.socket:
            self.socket.send(message)

    def restart(self):
        """Running leases are lost; uploaded ones are on disk."""
        self._drop_queued_grants()
        for lease_id in list(self.running):
            self.running.pop(lease_id).task.cancel()
        if self.socket:
            self.socket.close()

    async def run(self):
        generator = self.cluster.generator
        while True:
            await asyncio.sleep(generator.uniform(0, 0.3))
            worker = generator.choice(self.cluster.list_workers(self))
            self.socket, other_end = Socket.create_pair(generator, self.machine, worker.machine)
            worker.accept_box(other_end)
            self._home_worker = worker.info.name
            self.send(
                Hello(
                    1, self.name, self.site, self.capacity, [*self.running], sorted(self.uploaded)
                )
            )
            try:
                await self._receive_messages()
            except TimeoutError:
                self.socket.close()
            self._drop_queued_grants()

    async def _receive_messages(self):
        is_welcomed = False
        while True:
            async with asyncio.timeout(6 if is_welcomed else 2):
                message = await self.socket.receive()
            match message:
                case None:
                    return
                case WelcomeBox(revoked=revoked):
                    is_welcomed = True
                    for lease_id in revoked:
                        self._stop(lease_id)
                    for lease_id in list(self._inline_uploads):
                        self._repeat_inline_upload(lease_id)
                case NoAnswer(lease_id, is_discarded=True):
                    self._repeat_inline_upload(lease_id)
                case (LeaseTerms() as terms, LeaseOrder() as order) if is_welcomed:
                    self._set_slices(order.slices or {})
                    if order.follows:
                        self._queue(terms, order)
                    else:
                        self._start(terms, order)
                case SetSlices(slices) if is_welcomed:
                    self._set_slices(slices)
                case RevokeLease(lease_id):
                    self._stop(lease_id)
                    self.send(Release(lease_id, "revoked"))
                case Receipt() | Rejection():
                    self.record_answer(message)

    def _stop(self, lease_id):
        self.seen.add(lease_id)
        if item := self.queued.pop(lease_id, None):
            item[2].cancel()
        if lease := self.running.pop(lease_id, None):
            lease.task.cancel()
            self._start_successor(lease_id)

    def _queue(self, terms, order):
        assert QUEUED_GRANTS_FEATURE in self.capacity.features
        if order.lease not in self.seen and order.lease not in self.queued:
            loop = asyncio.get_running_loop()
            timer = loop.call_later(MAX_QUEUED_SECONDS, self._drop_queued_grant, order.lease)
            self.queued[order.lease] = (terms, order, timer)
            if order.follows not in self.running:
                self._start_successor(order.follows)

    def _start_successor(self, lease_id):
        for terms, order, timer in list(self.queued.values()):
            if order.follows == lease_id and lease_id in self.released_ids:
                del self.queued[order.lease]
                timer.cancel()
                self.queued_start_count += 1
                self._start(terms, order)
            elif order.follows == lease_id:
                self._drop_queued_grant(order.lease)

    def _drop_queued_grant(self, lease_id):
        self._stop(lease_id)
        self.send(Release(lease_id, "revoked"))

    def _drop_queued_grants(self):
        for lease_id in list(self.queued):
            self._stop(lease_id)

    def _set_slices(self, slices):
        assert self.capacity.max_suspended_leases or not slices
        for lease_id, uplink_mbps in slices.items():
            if lease := self.running.get(lease_id):
                self.suspension_count += lease.uplink_mbps > uplink_mbps == 0
                lease.uplink_mbps = uplink_mbps
            elif not uplink_mbps and lease_id not in self.seen:
                self._stop(lease_id)
                self.send(Release(lease_id, "revoked"))
        self._check_capacity()

    def _start(self, terms, order):
        if order.lease in self.seen:
            return
        assert order.lease not in self.queued, "a queued lease was granted before its start"
        self.seen.add(order.lease)
        self.reserving_start_count += bool(order.memory_mb or order.gpus)
        tasks = [member.task for member in terms.members]
        self.cluster.auditor.record_grant(order.lease, terms)
        task = self.cluster.start_task(self._run_lease(terms, order))
        self.running[order.lease] = RunningLease(order, tasks, task, order.uplink_mbps)
        self._check_capacity()

    def _check_capacity(self):
        active = [lease for lease in self.running.values() if lease.uplink_mbps]
        for resource, used in {
            "slot_count": sum(lease.order.slot_count for lease in active),
            "compute_units": sum(lease.order.compute_units for lease in active),
            "uplink_mbps": sum(lease.uplink_mbps for lease in active),
            "max_suspended_leases": len(self.running) - len(active),
            "memory_mb": sum(lease.order.memory_mb for lease in self.running.values()),
            "gpus": sum(lease.order.gpus for lease in self.running.values()),
        }.items():
            assert used <= getattr(self.capacity, resource) * (1 + 1e-8), f"{resource} exceeded"
        held_tasks = [task for lease in self.running.values() for task in lease.tasks]
        assert len(held_tasks) == len(set(held_tasks)), "two leases of one task"

    async def _run_lease(self, terms, order):
        generator, lease_id = self.cluster.generator, order.lease
        await asyncio.sleep(terms.train_seconds * generator.lognormvariate(0, 0.6))
        while not self.running[lease_id].uplink_mbps:
            await asyncio.sleep(0.2)
        del self.running[lease_id]
        if not order.train:
            scalars = {member.task: {"loss": 1.0} for member in terms.members}
            self.send(Evaluation(lease_id, 5, scalars))
        if not order.train or generator.random() < 0.05:
            self.send(Release(lease_id, "failed" if order.train else "evaluated"))
            self._start_successor(lease_id)
            return
        self.uploaded.add(lease_id)
        self.released_ids.add(lease_id)
        is_inline = self._send_inline_upload(terms, order)
        self.send(Release(lease_id, "uploaded"))
        self._start_successor(lease_id)
        if not is_inline:
            self.cluster.workers[order.upload_worker].accept_upload(self, terms, order)
        # Duplicates go to other workers, at any time before or after the receipt.
        while self.may_resend and generator.random() < 0.2:
            await asyncio.sleep(generator.choice((0, 0.05, 2)))
            generator.choice(self.cluster.list_workers(self)).accept_upload(self, terms, order)
        while lease_id in self.uploaded:
            await asyncio.sleep(generator.uniform(0, 4))
            if lease_id in self.uploaded:
                self.send(Resolve(lease_id))

    def _send_inline_upload(self, terms, order):
        """It shares the fate of the control connection, and nothing confirms its arrival."""
        if not (INLINE_FEATURE in self.capacity.features and self.may_resend):
            return False
        if order.upload_worker != self._home_worker:
            return False
        self._inline_uploads[order.lease] = upload = InlineUpload(self, terms, order)
        self.inline_counts["sent"] += 1
        self.send(upload)
        return True

    def _repeat_inline_upload(self, lease_id):
        upload = self._inline_uploads.pop(lease_id, None)
        if upload and lease_id in self.uploaded:
            self.inline_counts["repeated"] += 1
            self.cluster.generator.choice(self.cluster.list_workers(self)).accept_upload(*upload)

    def record_answer(self, answer):
        self.uploaded.discard(answer.lease)
        self.cluster.auditor.record_answer(answer)
