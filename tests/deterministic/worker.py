"""An aggregator worker whose blobs hold each lease's weight instead of tensors."""

import asyncio
import contextlib
import itertools
from collections import Counter

import msgspec

from deterministic.environment import Socket, draw_delay
from lomara.aggregator.commit import SumCommitter
from lomara.coordinator.links.handler import serve_link
from lomara.protocol import link
from lomara.protocol.box import Heartbeat, SetSlices
from lomara.protocol.errors import LomaraError


class Worker:
    def __init__(self, cluster, machine):
        self.cluster = cluster
        self.machine = machine
        self.info = link.WorkerInfo(f"{machine.name}/0", machine.name, "", "", "", 10**12)
        self._connection_numbers = itertools.count()
        self._boxes = {}  # (connection, socket) by box name.
        self._box_sites = {}  # By box name.
        self._link = None
        self._session = None
        self._time = 0.0
        self._sequence = 0
        self._unconfirmed = []
        self._uploaders = {}  # The box of each unanswered lease.
        self._committer = SumCommitter(cluster.generator.choice((1, 64, 64)))

    @property
    def session(self):
        return self._session

    def _start_task(self, coroutine):
        if self.machine.is_up:
            self.cluster.start_task(coroutine, self.machine.name)
        else:
            coroutine.close()

    def _report(self, report):
        self._sequence += 1
        self._unconfirmed.append(link.ReportFrame(self._sequence, [report]))
        if self._link:
            self._link.send(msgspec.msgpack.encode(self._unconfirmed[-1]))

    async def run(self):
        self._start_task(self._run_timers())
        generator = self.cluster.generator
        while True:
            await asyncio.sleep(0.1)
            name, driver = generator.choice(list(self.cluster.drivers.items()))
            target = self.cluster.machines[name]
            if driver.is_leader and target.is_connected() and self.machine.is_connected():
                socket, other_end = Socket.create_pair(generator, self.machine, target)
                hello = link.LinkHello(self.info, self._session, self._time)
                rights = self._create_rights(driver)
                self.cluster.start_task(
                    self._serve(driver.get_term(), other_end, hello, rights), name
                )
                with contextlib.suppress(TimeoutError):
                    await self._receive_frames(socket)
                socket.close()
                self._link = None

    def _create_rights(self, driver):
        return None

    def _start_batches(self):
        for key in self._committer.list_keys():
            for batch in self._committer.take_batches(key, self._time):
                self._start_task(self._store_sum(batch))

    def _repeat_reports(self):
        for report in self._committer.list_unanswered_reports():
            self._report(report)

    @staticmethod
    async def _serve(term, socket, hello, rights):
        try:
            await serve_link(term, socket, hello, rights)
        except LomaraError as error:
            assert error.code != "forbidden", error
        socket.close()

    async def _run_timers(self):
        for step in itertools.count():
            await asyncio.sleep(0.4)
            await self.machine.wait_until_resumed()
            self._start_batches()
            if self._link:
                self._link.send(msgspec.msgpack.encode(link.ReportFrame(self._sequence, [])))
            for _, socket in self._boxes.values() if step % 5 == 0 else ():
                socket.send(Heartbeat())

    async def _receive_frames(self, socket):
        while True:
            async with asyncio.timeout(link.LINK_TIMEOUT_SECONDS):
                data = await socket.receive()
            if data is None:
                return
            frame = msgspec.msgpack.decode(data, type=link.OrderFrame)
            self._time = frame.time
            if frame.session != self._session:
                self._session, self._sequence, self._unconfirmed = frame.session, 0, []
                self.close_boxes()
            if self._link is None:
                self._link = socket
                for report_frame in self._unconfirmed:
                    socket.send(msgspec.msgpack.encode(report_frame))
                self._repeat_reports()
            committed = frame.committed_sequence
            self._unconfirmed = [x for x in self._unconfirmed if x.sequence > committed]
            for order in frame.orders:
                self._execute_order(order)

    def accept_box(self, socket):
        self._start_task(self._serve_box(socket))

    async def _serve_box(self, socket):
        hello, connection = await socket.receive(), next(self._connection_numbers)
        if hello is None:
            return
        if replaced := self._boxes.get(hello.box):
            replaced[1].close()
        self._boxes[hello.box], self._box_sites[hello.box] = (connection, socket), hello.site
        self._report(link.BoxJoined(connection, hello))
        while (message := await socket.receive()) is not None:
            self._report(link.BoxSent(message))
        self._report(link.BoxLeft(hello.box, connection, 0.0))

    def close_boxes(self):
        for _, socket in self._boxes.values():
            socket.close()

    def _send_to_box(self, box_or_lease, message, connection=None):
        current = self._boxes.get(box_or_lease.partition(":")[0])
        if current and connection in (None, current[0]):
            current[1].send(message)

    def _execute_order(self, order):
        match order:
            case link.GrantLeases(terms=terms, leases=leases):
                for lease in leases:
                    self._send_to_box(lease.lease, (terms, lease), lease.connection)
            case link.SendSlices(slices):
                for connection, box_slices in slices.items():
                    self._send_to_box(next(iter(box_slices)), SetSlices(box_slices), connection)
            case link.WelcomeBox():
                self._send_to_box(order.box, order, order.connection)
            case link.DisconnectBox(box, connection):
                if self._boxes.get(box, (None,))[0] == connection:
                    self._boxes[box][1].close()
            case link.Directory():  # A failover can lose the DisconnectBox of a site's move.
                for box, (_, socket) in self._boxes.items():
                    if order.site_cells.get(self._box_sites[box], 0) != order.cell:
                        socket.close()
            case link.RevokeLease(lease):
                self._send_to_box(lease, order)
            case link.AnswerBox(answer):
                self._send_to_box(answer.lease, answer)
            case link.SumVerdict():
                for answer in self._committer.apply_verdict(order, self._time):
                    self._uploaders.pop(answer.lease).record_answer(answer)
            case link.CompactSums() | link.AggregateRound() | link.ComposeJob():
                self._start_task(self._run_round_order(order))
            case link.CopyBlob(blob):
                if (contents := self._fetch(blob)) is not None:
                    self.machine.disk[blob.id] = contents
                    self._report(link.CopyStored(blob.id))
            case link.DeleteBlobs(blob_ids):
                for blob_id in blob_ids:
                    self.machine.disk.pop(blob_id, None)
            case link.ListBlobs(requested_time):
                self._report(link.Inventory(requested_time, list(self.machine.disk)))

    def _get_reachable_machines(self):
        machines = self.cluster.machines.values() if self.machine.is_connected() else ()
        return [machine for machine in machines if machine.is_connected()]

    def _fetch(self, blob):
        if owner := self.cluster.find_remote_owner(blob):
            machines = owner.machines.values() if self.machine.is_connected() else ()
            disks = (machine.disk for machine in machines if machine.is_connected())
            return next((disk[blob.id] for disk in disks if blob.id in disk), None)
        for machine in self._get_reachable_machines():
            if blob.id in machine.disk and machine.name in blob.nodes:
                return machine.disk[blob.id]
        return None

    async def _store(self, contents):
        blob = self.cluster.create_blob(self._time)
        while True:
            await asyncio.sleep(draw_delay(self.cluster.generator))
            machines = self._get_reachable_machines()
            if len(machines) >= self.cluster.copy_count:
                for machine in self.cluster.generator.sample(machines, self.cluster.copy_count):
                    machine.disk[blob.id] = contents
                    blob.nodes.append(machine.name)
                return blob

    def accept_upload(self, box, terms, order):
        lease = order.lease
        if self.machine.is_up and lease not in self._uploaders:
            self._uploaders[lease] = box
            update = link.Update(lease, 3, 3.0, 1.0, {})
            self._committer.add_update(terms.model.id, update, self._time)

    async def _store_sum(self, batch):
        blob = await self._store({update.lease: update.weight for update in batch.updates})
        if self.cluster.generator.random() < 0.05:
            self._committer.record_failure(batch, self._time)
        else:
            report = link.SumStored(blob, batch.updates, link.SumOrigin(batch.key, ()))
            self._committer.record_stored(batch, report)
            self._report(report)

    async def _run_round_order(self, order):
        if isinstance(order, link.ComposeJob):
            model = await self._store({})
            self._report(link.JobComposed(order.job, order.round_id, model))
            return
        inputs, total = order.inputs, Counter()
        for item in inputs.sums:
            if (contents := self._fetch(item.blob)) is None:
                self._report(link.OrderFailed(inputs.round_id, "a sum is unreachable"))
                return
            total.update({lease: weight * item.scale for lease, weight in contents.items()})
        blob = await self._store(dict(total))
        if isinstance(order, link.CompactSums):
            self._report(link.SumsCompacted(inputs.round_id, inputs.sums[-1].end_index, blob))
            return
        members = inputs.members if len(inputs.members) > 1 else []
        models = [await self._store(dict(total)) for _ in members]
        manifest, state = await self._store(order.manifest), await self._store({})
        report = link.RoundAggregated(
            inputs.job, inputs.round_id, blob, 1.0, models, manifest, state
        )
        self._report(report)
