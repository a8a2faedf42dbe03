"""An aggregator worker whose blobs hold each lease's weight instead of tensors."""

import asyncio
import contextlib
import itertools
from collections import Counter
from types import SimpleNamespace

import msgspec

from deterministic.box import InlineUpload
from deterministic.environment import Socket, draw_delay
from lomara.aggregator.commit import SumCommitter
from lomara.aggregator.preparation import PreparedRounds
from lomara.coordinator.links.handler import serve_link
from lomara.protocol import link
from lomara.protocol.box import Heartbeat, NoAnswer, SetSlices
from lomara.protocol.errors import LomaraError
from lomara.protocol.manifests import encode_manifests
from lomara.protocol.values import Blob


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
        self._holdable_model_ids = set()  # The bases of the rounds that end by their count.
        self._holds = {}  # By blob ID: the future of the verdict, or of None to store the sum.
        self.memory = {}  # The contents of held and fetched sums, by blob ID.
        context = SimpleNamespace(
            tasks=SimpleNamespace(start=self._start_task),
            link=SimpleNamespace(send_report=self._report),
            blobs=SimpleNamespace(load_held_blob=self._load_held_blob),
            directory=SimpleNamespace(workers=[]),
        )
        self._directory = context.directory
        self._preparations = PreparedRounds(context, self._aggregate_round)

    @property
    def session(self):
        return self._session

    def _start_task(self, coroutine):
        if self.machine.is_up:
            return self.cluster.start_task(coroutine, self.machine.name)
        coroutine.close()
        return None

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
            if step % 5 == 0:
                for _, socket in self._boxes.values():
                    socket.send(Heartbeat())

    async def _receive_frames(self, socket):
        while True:
            async with asyncio.timeout(self.cluster.timing.link_timeout_seconds):
                data = await socket.receive()
            if data is None:
                return
            frame = msgspec.msgpack.decode(data, type=link.OrderFrame)
            if not frame.is_committed:
                assert frame.session == self._session
                assert all(isinstance(order, link.Hint) for order in frame.orders)
                self._execute_order(*frame.orders)
                continue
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
            if not isinstance(message, InlineUpload):
                self._report(link.BoxSent(message))
            elif self._link is None or self.cluster.generator.random() < 0.1:
                socket.send(NoAnswer(message.order.lease, is_discarded=True))
            else:
                self.accept_upload(*message)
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
                self._directory.workers = order.workers
                for box, (_, socket) in self._boxes.items():
                    if order.site_cells.get(self._box_sites[box], 0) != order.cell:
                        socket.close()
            case link.RevokeLease(lease):
                self._send_to_box(lease, order)
            case link.AnswerBox(answer):
                self._send_to_box(answer.lease, answer)
            case link.SumVerdict() if self.is_holding(order):
                self._holds.pop(order.blob_id).set_result(order)
            case link.SumVerdict():
                self._apply_verdict(order)
            case link.StoreSum(blob_id) if blob_id in self._holds:
                self._holds.pop(blob_id).set_result(None)
            case link.FetchSum():
                self._preparations.prefetch_sum(order)
            case link.PrepareRound():
                self._preparations.start_preparation(order)
            case link.CompactSums() | link.AggregateRound() | link.ComposeJob():
                self._start_task(self._run_round_order(order))
            case link.CopyBlob(blob):
                if (contents := self._fetch(blob)) is not None:
                    self.machine.disk[blob.id] = contents
                    self._report(link.CopyStored(blob.id))
            case link.DeleteBlobs(blob_ids):
                for blob_id in blob_ids:
                    self.machine.disk.pop(blob_id, None)
                    self.memory.pop(blob_id, None)
            case link.ListBlobs(requested_time):
                self._report(link.Inventory(requested_time, list(self.machine.disk)))

    def is_holding(self, order):
        """Return whether the order is the verdict on a sum that was never stored."""
        return isinstance(order, link.SumVerdict) and order.blob_id in self._holds

    def _apply_verdict(self, verdict):
        for answer in self._committer.apply_verdict(verdict, self._time):
            self._uploaders.pop(answer.lease).record_answer(answer)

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

    async def _load_held_blob(self, blob, holder):
        await asyncio.sleep(draw_delay(self.cluster.generator))
        source = self.cluster.workers[holder.name]
        if source.machine not in self._get_reachable_machines() or blob.id not in source.memory:
            raise LomaraError("unavailable", f"sum {blob.id} is unreachable")
        self.memory[blob.id] = source.memory[blob.id]

    async def _store(self, contents, blob=None):
        blob = blob or self.cluster.create_blob(self._time)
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
            if not terms.due_time:
                self._holdable_model_ids.add(terms.model.id)
            self._committer.add_update(terms.model.id, update, self._time)

    async def _hold_sum(self, batch, report, contents):
        """Return the verdict that ends the hold, if any does."""
        self.memory[report.blob.id] = contents
        outcome = self._holds[report.blob.id] = asyncio.get_running_loop().create_future()
        self._report(link.SumHeld(report))
        with self._committer.hold_batch(batch):
            await asyncio.wait([outcome], timeout=self.cluster.generator.choice((0.02, 1, 3, 3)))
        self._holds.pop(report.blob.id, None)
        return outcome.result() if outcome.done() else None

    async def _store_sum(self, batch):
        contents = {update.lease: update.weight for update in batch.updates}
        blob, origin = self.cluster.create_blob(self._time), link.SumOrigin(batch.key, ())
        if batch.key in self._holdable_model_ids:
            report = link.SumStored(
                Blob(blob.id, blob.digest, blob.size, []), batch.updates, origin
            )
            if verdict := await self._hold_sum(batch, report, contents):
                self._committer.record_stored(batch, report)
                self._apply_verdict(verdict)
                return
        await self._store(contents, blob)
        if self.cluster.generator.random() < 0.05:
            self._committer.record_failure(batch, self._time)
        else:
            report = link.SumStored(blob, batch.updates, origin)
            self._committer.record_stored(batch, report)
            self._report(report)

    async def _run_round_order(self, order):
        if isinstance(order, link.ComposeJob):
            model = await self._store({})
            self._report(link.JobComposed(order.job, order.round_id, model))
            return
        inputs = order.inputs
        try:
            if isinstance(order, link.CompactSums):
                blob = await self._store(self._compute_total(inputs))
                self._report(link.SumsCompacted(inputs.round_id, inputs.sums[-1].end_index, blob))
            else:
                result = await self._preparations.take_result(order)
                self._report(result or await self._aggregate_round(order))
        except LomaraError as error:
            self._report(link.OrderFailed(inputs.round_id, error.message))

    def _compute_total(self, inputs):
        total = Counter()
        for item in inputs.sums:
            if (contents := self.memory.get(item.blob.id) or self._fetch(item.blob)) is None:
                raise LomaraError("unavailable", "a sum is unreachable")
            total.update({lease: weight * item.scale for lease, weight in contents.items()})
        return dict(total)

    async def _aggregate_round(self, order, worker_names=None):
        inputs, total = order.inputs, self._compute_total(order.inputs)
        blob = await self._store(total)
        members = inputs.members if len(inputs.members) > 1 else []
        models = [await self._store(total) for _ in members]
        manifest, state = await self._store(encode_manifests(order)[0]), await self._store({})
        return link.RoundAggregated(inputs.job, inputs.round_id, blob, 1.0, models, manifest, state)
