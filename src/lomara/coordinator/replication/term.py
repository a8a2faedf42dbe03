"""One term of leadership: plan, append to the log, then release the batch's effects."""

import asyncio
import contextlib
import logging
import time
from collections.abc import Callable, Iterable, Iterator
from functools import cache
from typing import TypeVar

from lomara.config import NodeConfig
from lomara.consensus.log import (
    RECOVERY_EPOCH_INCREMENT,
    WRITE_TIMEOUT_SECONDS,
    LeadershipLost,
    ReplicatedLog,
)
from lomara.coordinator.links.sender import FrameSender
from lomara.coordinator.links.workers import WorkerLink
from lomara.coordinator.replication.admission import AdmissionQueue, Flow, Priority
from lomara.coordinator.replication.deferral_pacing import DeferralPacer
from lomara.coordinator.replication.deferral_window import DeferralWindow
from lomara.coordinator.replication.join_window import JoinWindow
from lomara.coordinator.replication.snapshots import SnapshotWriter
from lomara.coordinator.replication.write_priority import WritePriority
from lomara.coordinator.site_hours import ClockSchedule, list_clock_commands
from lomara.core.commands import (
    RecordResignation,
    RestoreBackup,
    SetClusterVersion,
    SetCopyCount,
    SetZones,
)
from lomara.leadership.controller import Controller
from lomara.leadership.formats import encode_batch
from lomara.protocol.errors import LomaraError
from lomara.protocol.identifiers import compute_history_id
from lomara.protocol.link_pacing import get_frame_interval
from lomara.protocol.versions import MAX_CLUSTER_VERSION

# Advancing cluster time visits every job, so it happens at most this often, and at most this many
# times in the interval of paced batches.
CLOCK_RESOLUTION_SECONDS = 0.004
MAX_CLOCK_STEPS_PER_BATCH = 4
# With this many jobs it happens once in that interval. Every replica repeats each step.
ONE_CLOCK_STEP_JOB_COUNT = 200
# Reports and requests get this much CPU time per batch, so that a burst never delays the heartbeat.
BATCH_CPU_SECONDS = 0.08
# Of that time. Reads would otherwise fill every batch, and delay each grant and receipt.
BATCH_READ_SECONDS = 0.02
# Of a batch's reports and requests. At 100 Mbit/s, etcd sends them to two members in 0.1 s.
BATCH_BYTES = 512 * 1024
# The real seconds of a planning step, and of the pause for I/O before the next.
PLAN_STEP_SECONDS = 0.02
PLAN_PAUSE_SECONDS = 0.001
SHORT_STEP_SECONDS = 0.004  # While writes have priority.
# Real seconds for which most links may wait at the end of each batch, before grants yield to them.
MAX_BACKLOG_SECONDS = 0.5
MAX_STEPS_PER_APPEND = 6  # Bounds the size of the next batch.
# Commits vary in duration, and one that is slightly early must not postpone a frame to the next.
FRAME_INTERVAL_TOLERANCE = 0.75

Result = TypeVar("Result")
logger = logging.getLogger(__name__)


class Term:
    def __init__(
        self,
        config: NodeConfig,
        log: ReplicatedLog,
        controller: Controller,
        snapshots: SnapshotWriter,
        clock_origin: float,
    ) -> None:
        """`clock_origin` is the monotonic time at which cluster time was controller.state.time."""
        self._config = config
        self._log = log
        self._controller = controller
        self.timing = controller.timing
        self._snapshots = snapshots
        state = controller.state
        self._time_offset = state.time - state.clock.to_cluster_seconds(clock_origin)
        self._wakeup = asyncio.Event()
        self._urgent_wakeup = asyncio.Event()  # A caller waits for the next batch.
        self._commit_waiters: list[asyncio.Future[bool]] = []
        self._write_priority = WritePriority()
        self._admission = AdmissionQueue()
        self._batch_read_seconds = 0.0
        self._deferral_pacer = DeferralPacer()
        self.deferral_window = DeferralWindow(asyncio.get_running_loop().time(), time.thread_time())
        self.join_window = JoinWindow()
        self.deferred_bytes = 0  # The sum of ReportFrame.deferred_bytes in the open batch.
        self._batch_bytes = 0  # Of the frames and requests that the open batch has admitted.
        self._batch_cpu_time = time.thread_time()
        self._batch_plan_seconds = 0.0  # The CPU time of the open batch's planning steps.
        self._batch_interval = 0.0  # Real seconds between paced batches, or 0.
        self._no_backlog_time = asyncio.get_running_loop().time()
        self._failure: Exception | None = None
        self._clock_schedule = ClockSchedule()
        self.links: dict[str, WorkerLink] = {}
        self.cell_links: dict[int, FrameSender] = {}  # To the root, or on the root by cell.
        self.cell_epochs: dict[int, int] = {}  # On the root: of each cell's latest linked leader.
        self.is_active = True
        self._has_quorum = True
        self._append_start_time: float | None = None  # Of the append in progress.
        self.ended = asyncio.Event()
        self.start_time = self.get_cluster_time()

    @property
    def is_serving(self) -> bool:
        """Without a quorum it refuses requests and new links, but keeps its state and its links."""
        return self.is_active and self._has_quorum

    def record_quorum_loss(self) -> None:
        """It lasts until the append in progress commits."""
        if self._has_quorum:
            logger.warning("waiting for a quorum")
        self._has_quorum = False
        self._admission.resume_all(includes_reports=False)
        _resolve_waiters(self._commit_waiters, False)

    async def wait_for_capacity(
        self, flow: Flow, byte_count: int = 0, *, is_started: bool = False
    ) -> None:
        """Return once it is the flow's turn, and the open batch has CPU time and bytes left.

        The caller does its work before it awaits anything else, and logs about byte_count bytes.
        Raise `overloaded` if the flow's queue is too long, unless the work is_started.
        """
        is_read = flow.priority is Priority.READS
        is_awaited = self.is_active if flow.priority is Priority.REPORTS else self.is_serving
        if is_awaited and (
            self._admission.has_waiters(includes_reads=is_read)
            or self._is_batch_full()
            or (is_read and not self._admits_reads())
        ):
            waiter = self._admission.add_waiter(flow, is_started)
            self._request_batch()
            try:
                await waiter
            except LomaraError:
                self._check_append_not_stalled()
                raise
        self._batch_bytes += byte_count

    def _check_append_not_stalled(self) -> None:
        """A read that has timed out behind such an append did not wait for other reads."""
        start_time, now = self._append_start_time, asyncio.get_running_loop().time()
        if start_time is not None and now >= start_time + WRITE_TIMEOUT_SECONDS:
            message = f"{self._config.name} has not committed for {now - start_time:.1f} s"
            raise LomaraError("no_quorum", f"no quorum: {message}")

    @contextlib.contextmanager
    def measure_read(self) -> Iterator[None]:
        """Enclose each step of a read."""
        start_cpu_time = time.thread_time()
        try:
            yield
        finally:
            self._batch_read_seconds += time.thread_time() - start_cpu_time

    def _admits_reads(self) -> bool:
        return self._batch_read_seconds < BATCH_READ_SECONDS

    async def _admit_waiters(self) -> None:
        """Resume callers one by one, with no planning step between them to starve them."""
        while not self._is_batch_full() and self._admission.resume_next(
            includes_reads=self._admits_reads()
        ):
            start_cpu_time, start_bytes = time.thread_time(), self._batch_bytes
            await asyncio.sleep(0)
            cpu_fraction = (time.thread_time() - start_cpu_time) / BATCH_CPU_SECONDS
            byte_fraction = (self._batch_bytes - start_bytes) / BATCH_BYTES
            self._admission.finish_work(max(cpu_fraction, byte_fraction))
        if self._admission.has_waiters():
            self._request_batch()

    async def wait_for_worker_capacity(self, worker_name: str, byte_count: int) -> None:
        queued_workers = self._controller.sessions.queued_workers
        queued_workers.add(worker_name)
        try:
            await self.wait_for_capacity(Flow(Priority.REPORTS, worker_name), byte_count)
        finally:
            queued_workers.discard(worker_name)

    def request_plan(self) -> None:
        self._wakeup.set()

    def _request_batch(self) -> None:
        self._wakeup.set()
        self._urgent_wakeup.set()

    def _is_batch_full(self) -> bool:
        return self.is_active and (
            self._batch_bytes >= BATCH_BYTES
            or time.thread_time() > self._batch_cpu_time + BATCH_CPU_SECONDS
        )

    def submit(self, function: Callable[[Controller], Result], *, wake: bool = True) -> Result:
        """Run `function` on the controller. What it changes enters the next batch."""
        if not self.is_active:
            raise LomaraError("no_quorum", f"no quorum: {self._config.name} no longer leads")
        try:
            self._advance_time()
            result = function(self._controller)
            self._send_hints()
            return result
        except LomaraError:
            raise
        except Exception as error:
            # The state may be half changed, so it must never reach the log or a reader.
            self._failure, self.is_active = error, False
            raise
        finally:
            if wake or not self.is_active:
                self._wakeup.set()

    def resign(self, reason: str) -> None:
        """End the term after the append in progress."""
        if self.is_active:
            self._failure, self.is_active = LeadershipLost(reason), False
            self._request_batch()

    async def wait_for_commit(self, *, is_urgent: bool = True) -> None:
        """Return once everything that the controller has applied so far is committed.

        While batches are paced, only an urgent caller gets one early.
        """
        if self.is_serving:
            waiter = asyncio.get_running_loop().create_future()
            self._commit_waiters.append(waiter)
            self._wakeup.set()
            if is_urgent:
                self._request_batch()
                self._write_priority.record_write(asyncio.get_running_loop().time())
            if await waiter:
                return
        raise LomaraError(
            "no_quorum", f"no quorum: {self._config.name} lost leadership; the outcome is unknown"
        )

    def get_cluster_time(self) -> float:
        """Return the exact time, which the state's time follows in steps."""
        real_time = asyncio.get_running_loop().time()
        return self._time_offset + self._controller.state.clock.to_cluster_seconds(real_time)

    def get_step_time(self) -> float:
        """Return real seconds. Unlike the event loop's clock, this one advances within a step."""
        return time.perf_counter()

    def _advance_time(self) -> None:
        state, now = self._controller.state, self.get_cluster_time()
        fraction = max(1 / MAX_CLOCK_STEPS_PER_BATCH, len(state.jobs) / ONE_CLOCK_STEP_JOB_COUNT)
        resolution = max(CLOCK_RESOLUTION_SECONDS, self._batch_interval * min(fraction, 1.0))
        if now >= state.get_time_after(resolution):
            self._controller.advance(now)

    async def run(self, epoch: int, index: int) -> None:
        """Lead until the log refuses an append. `index` is that of the last applied batch."""
        if self._controller.state.is_root and not self._controller.state.leader:  # An empty log.
            self._controller.apply(SetClusterVersion(MAX_CLUSTER_VERSION))
        if epoch >= RECOVERY_EPOCH_INCREMENT:
            self._join_history(epoch)
        self._controller.start_epoch(epoch, self._config.name)
        # The file may be outdated, so only follow_copy_count lowers copy_count or changes zones.
        if self._controller.state.copy_count < (copy_count := self._config.cluster.copy_count):
            self._controller.apply(SetCopyCount(copy_count))
        if not self._controller.state.zones and (zones := self._config.cluster.node_zones):
            self._controller.apply(SetZones(zones))
        try:
            self._plan()
            while self._failure is None:
                index += 1
                start_time = asyncio.get_running_loop().time()
                await self._commit_batch(epoch, index)
                await self._collect_reports(start_time)
                await self._plan_batch(start_time + self.timing.heartbeat_seconds)
            if isinstance(self._failure, LeadershipLost):  # Set by resign().
                with contextlib.suppress(LeadershipLost):
                    version = self._controller.state.cluster_version
                    batch = encode_batch([RecordResignation()], version)
                    await self._log.append(epoch, index + 1, batch)
            raise self._failure
        finally:
            self.is_active = False
            self.ended.set()
            self._admission.resume_all()
            _resolve_waiters(self._commit_waiters, False)
            for link in (*self.links.values(), *self.cell_links.values()):
                link.close()

    def _join_history(self, epoch: int) -> None:
        """The first leader after a restore or a forced recovery starts it."""
        controller, history_number = self._controller, epoch // RECOVERY_EPOCH_INCREMENT
        history_id = compute_history_id(self._config.cluster.cluster_id, history_number)
        if epoch - controller.state.epoch >= RECOVERY_EPOCH_INCREMENT:
            controller.apply(RestoreBackup(history_id))
        controller.cells.has_shared_history = controller.state.history_id == history_id

    async def _collect_reports(self, start_time: float) -> None:
        """While the links are paced, so are the batches, unless a write or a backlog waits."""
        has_backlog = self._controller.has_more_decisions or self._is_batch_full()
        if self._batch_interval and not has_backlog:
            await _wait_for_event(self._urgent_wakeup, start_time + self._batch_interval)

    async def _plan_batch(self, deadline: float) -> None:
        """Plan at each wake-up, until something waits for the batch or the heartbeat is due.

        An append costs the cluster about 10 ms of CPU, so reports without an effect share one.
        """
        controller = self._controller
        while True:
            if controller.has_more_decisions:
                await asyncio.sleep(PLAN_PAUSE_SECONDS)
            else:
                await _wait_for_event(self._wakeup, deadline)
            if self._failure is not None:
                return
            is_due = not self._wakeup.is_set() or self._is_batch_full()
            self._plan()
            self._balance_planning()
            if (
                is_due
                or self._commit_waiters
                or self._admission.has_waiters()
                or controller.has_orders
                or controller.has_more_decisions
                or asyncio.get_running_loop().time() >= deadline
            ):
                return

    def _plan(self) -> None:
        controller, state = self._controller, self._controller.state
        self._wakeup.clear()
        self._advance_time()
        now = asyncio.get_running_loop().time()
        if self._clock_schedule.start_check(state, now):
            for command in list_clock_commands(state, time.time()):
                controller.apply(command)
        self._write_priority.update(now, controller.has_more_decisions)
        self._run_step(controller.plan)
        self._send_hints()

    def _send_hints(self) -> None:
        for worker_name, hint in self._controller.preparer.take_hints():
            if link := self.links.get(worker_name):
                link.send_hint(hint)

    def _get_pause_seconds(self) -> float:
        return PLAN_STEP_SECONDS if self._write_priority.is_active else PLAN_PAUSE_SECONDS

    def _balance_planning(self) -> None:
        """Grant for as long as this batch's reports took. A burst of sums would idle the fleet.

        In a lasting backlog, further grants would only make the receipts wait instead of the slots.
        """
        now = asyncio.get_running_loop().time()
        if 2 * len(self._controller.sessions.queued_workers) <= len(self.links):
            self._no_backlog_time = now
        if self._write_priority.is_active or now > self._no_backlog_time + MAX_BACKLOG_SECONDS:
            return
        report_seconds = min(time.thread_time() - self._batch_cpu_time, BATCH_CPU_SECONDS)
        while self._controller.has_more_grants and self._batch_plan_seconds < report_seconds:
            self._run_step(self._controller.plan_leases)

    def _run_step(self, plan: Callable[[Callable[[], bool]], None]) -> None:
        start_cpu_time = time.thread_time()
        # The step starts at its first box, so that the solver before it cannot starve leasing.
        step_seconds = SHORT_STEP_SECONDS if self._write_priority.is_active else PLAN_STEP_SECONDS
        get_end_time = cache(lambda: time.perf_counter() + step_seconds)
        try:
            plan(lambda: get_end_time() < time.perf_counter())
        except LomaraError:
            logger.exception("planning stopped early")
        seconds = time.thread_time() - start_cpu_time
        self._batch_cpu_time += seconds
        self._batch_plan_seconds += seconds

    async def _append_while_planning(self, epoch: int, index: int, batch: bytes) -> None:
        """Grant for the next batch while etcd commits this one.

        The solver alone gets no such steps: they delay submissions, each of which restarts it.
        Nor does displacement during writes: the next submission may undo it.
        """
        append = asyncio.create_task(self._log.append(epoch, index, batch))
        self._append_start_time = asyncio.get_running_loop().time()
        try:
            await self._admit_waiters()
            for _ in range(MAX_STEPS_PER_APPEND):
                if not self._controller.has_more_grants:
                    break
                if self._write_priority.is_active and self._controller.is_displacing:
                    break
                await asyncio.wait([append], timeout=self._get_pause_seconds())
                if append.done() or not self.is_active:
                    break
                self._advance_time()
                self._run_step(self._controller.plan_leases)
                self._wakeup.set()  # Its decisions wait for the next batch.
            await append
        finally:
            append.cancel()
            self._append_start_time = None

    async def _commit_batch(self, epoch: int, index: int) -> None:
        controller, state = self._controller, self._controller.state
        commands, orders = controller.take_output()
        cell_frames = [(self.cell_links[x], y) for x, y in controller.cells.take_frames().items()]
        batch_time, waiter_count = state.time, len(self._commit_waiters)
        deliveries = []
        for name, link in self.links.items():
            worker = state.workers.get(name)
            if worker is not None and worker.session == link.session:
                deliveries.append((link, worker.last_sequence, orders.get(name, [])))
            else:
                link.close()
        snapshot = self._snapshots.encode_if_due(controller, is_leader=True)
        batch = encode_batch(commands, state.cluster_version)
        self._batch_cpu_time, self._batch_plan_seconds = time.thread_time(), 0.0
        self._batch_read_seconds = 0.0
        deferred_bytes, self.deferred_bytes, self._batch_bytes = self.deferred_bytes, 0, 0
        workers = state.workers.values()
        box_count = sum(len(worker.boxes) for worker in workers)
        frame_interval = get_frame_interval(len(workers), box_count, self.timing)
        self._batch_interval = min(frame_interval, self.timing.heartbeat_seconds)
        controller.preparer.is_enabled = not frame_interval  # Each hint is a further frame.
        self._urgent_wakeup.clear()
        get_time, wall_time = asyncio.get_running_loop().time, time.time()
        start_time = get_time()

        await self._append_while_planning(epoch, index, batch)

        if not self._has_quorum or get_time() - start_time > self.timing.unresponsive_seconds:
            controller.sessions.restart_timeouts()  # The workers' frames met the same delay.
        self._has_quorum = True
        pause_seconds = self._deferral_pacer.record_append(
            start_time, get_time(), deferred_bytes, len(batch)
        )
        self.deferral_window.finish_batch(get_time(), time.thread_time())
        if pause_seconds or (deferred_bytes and self.deferral_window.is_reduced):
            controller.expiry.record_pause(pause_seconds)
        interval = FRAME_INTERVAL_TOLERANCE * frame_interval
        windows = self.join_window.finish_batch(len(deliveries)), self.deferral_window.byte_count
        for link, sequence, link_orders in deliveries:
            link.send_orders(
                batch_time, sequence, link_orders, interval, wall_time, pause_seconds, *windows
            )
        for cell_link, frame in cell_frames:
            cell_link.send_frame(frame)
        _resolve_waiters(self._commit_waiters[:waiter_count], True)
        del self._commit_waiters[:waiter_count]
        if snapshot:
            self._snapshots.start_saving(index, snapshot)


async def _wait_for_event(event: asyncio.Event, deadline: float) -> None:
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout_at(deadline):
            await event.wait()


def _resolve_waiters(waiters: Iterable[asyncio.Future[Result]], result: Result) -> None:
    for waiter in waiters:
        if not waiter.done():
            waiter.set_result(result)
