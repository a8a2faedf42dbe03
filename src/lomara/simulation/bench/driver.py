"""The researchers and readers of a workload, against any cluster, through its public API."""

import asyncio
import contextlib
import itertools
import time
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import TypeVar

from msgspec.structs import asdict, replace

from lomara.client import Client
from lomara.protocol.errors import LomaraError
from lomara.protocol.gateways import MAX_HOLD_SECONDS
from lomara.runtime.concurrency import call_in_thread, run_with_background
from lomara.simulation.bench.traffic import TrafficMonitor
from lomara.simulation.bench.versions import VersionObserver
from lomara.simulation.clock import WorkloadClock
from lomara.simulation.models import ModelCatalog
from lomara.simulation.sizes import create_task_start
from lomara.simulation.workload import (
    Scale,
    Workload,
    WorkloadTask,
    create_task_spec,
    list_weight_changes,
)
from lomara.verification import history

# Real seconds.
POLL_INTERVAL_SECONDS = 0.1  # Over all nodes. Each linearizable read costs the cluster a commit.
# A listing of versions costs the leader time for each task. The interval adds to the publish lag.
LISTING_SECONDS_PER_TASK = 0.002
RETRY_SECONDS = 120.0
RECEIPT_TIMEOUT_SECONDS = 15.0
FINAL_ROUND_TIMEOUT_SECONDS = 30.0
# Between two reads of a task that awaits its last round, for each task of the workload.
FINAL_POLL_SECONDS_PER_TASK = 0.02
# More requests at once time out in the leader's queue, and each retry adds a TLS handshake.
MAX_CONCURRENT_REQUEST_COUNT = 16

_Result = TypeVar("_Result")


class WorkloadDriver:
    """Construct it before the run starts: it builds the models and prepares the cluster."""

    def __init__(
        self,
        workload: Workload,
        scale: Scale,
        profile: Path,
        record: history.Recorder,
    ) -> None:
        self.workload = workload
        self._scale = scale
        self._profile = profile
        self._record = record
        self._weights = {task.name: task.weight for task in workload.tasks}
        self._tenant_weights = workload.tenant_weights
        self._submitted_tasks: list[str] = []
        self._stopped_tasks: set[str] = set()
        self._task_locks = {task.name: asyncio.Lock() for task in workload.tasks}
        self._request_slots = asyncio.Semaphore(MAX_CONCURRENT_REQUEST_COUNT)
        self.client = Client(profile, retry_seconds=RETRY_SECONDS)
        self._addresses = self.client.profile.coordinators
        self._prepare_cluster()
        catalog = ModelCatalog(workload)
        self.observer = VersionObserver(self.client, catalog, record)
        self._models = {name: catalog.create_initial_model(name) for name in self._weights}
        for name, model in self._models.items():
            self.observer.add_task(name, model)
        self.gateway_count = len(self.client.list_gateways())
        self._traffic = TrafficMonitor(self.client)

    def _prepare_cluster(self) -> None:
        time_scale = self.client.get_status().time_scale
        if time_scale != self._scale.time_scale:
            raise LomaraError(
                "invalid",
                f"--time-scale is {self._scale.time_scale:g}; the cluster's is {time_scale:g}",
            )
        for task in self.client.list_tasks():
            if task.name in self._weights:
                raise LomaraError("conflict", f"the cluster already has a task {task.name}")
        for tenant, weight in self._tenant_weights.items():
            self.client.admin.set_tenant_weight(tenant, weight, force=True)

    async def run(
        self, clock: WorkloadClock, wait_for_fleet: Callable[[], Awaitable[None]]
    ) -> None:
        """Drive the workload to its end, wait for the fleet's drain, and record what is pending."""

        async def run_and_drain() -> None:
            await run_with_background(
                clock.sleep_until(self.workload.duration_seconds),
                self._change_weights(clock),
                self._traffic.run(),
                *(self._run_task(task, clock) for task in self.workload.tasks),
                *(self._read_versions(address, clock) for address in self._addresses),
            )
            await asyncio.gather(self._record_end(), *map(self._pause_task, self._submitted_tasks))
            await wait_for_fleet()
            await asyncio.gather(*(self._drain_task(name, clock) for name in self._submitted_tasks))
            await self.observer.wait_until_recorded()

        with self.client:
            await run_with_background(
                run_and_drain(),
                self.observer.record_versions(),
                *(self._poll_versions(address, clock) for address in self._addresses),
            )

    async def _send_request(self, method: Callable[..., _Result], *arguments: object) -> _Result:
        async with self._request_slots:
            return await call_in_thread(method, *arguments)

    async def _record_end(self) -> None:
        await self._traffic.take_sample()
        self._record(
            history.End(
                self.workload.duration_seconds,
                central_ingress_bytes=self._traffic.ingress_bytes,
                central_egress_bytes=self._traffic.egress_bytes,
                gateway_count=self.gateway_count,
                **asdict(self._scale),
            )
        )

    async def wait_for_idle_fleet(self, clock: WorkloadClock) -> None:
        """Wait for the drain of shards that run elsewhere: they disconnect when it is over."""
        longest_lease = max((t.max_staleness + 1) * t.round_seconds for t in self.workload.tasks)
        drain_seconds = longest_lease + MAX_HOLD_SECONDS * bool(self.gateway_count)
        while clock.get_delay(self.workload.duration_seconds + drain_seconds) > 0:
            if (await call_in_thread(self.client.get_status)).online_box_count == 0:
                return
            await asyncio.sleep(1)
        await asyncio.sleep(RECEIPT_TIMEOUT_SECONDS)

    async def _run_task(self, task: WorkloadTask, clock: WorkloadClock) -> None:
        name = task.name
        if task.start_seconds >= self.workload.duration_seconds:
            return
        await clock.sleep_until(task.start_seconds)
        async with self._task_locks[name]:
            task = replace(task, weight=self._weights[name])
            spec = create_task_spec(self.workload, task)
            quality = self.observer.qualities[name]
            await self._send_request(self.client.submit_task, spec, self._models.pop(name))
            self._submitted_tasks.append(name)
            tenant_weight = self._tenant_weights[task.tenant]
            line = create_task_start(clock.get_time(), task, tenant_weight)
            self._record(replace(line, quality=quality))
        if task.stop_seconds is not None and task.stop_seconds < self.workload.duration_seconds:
            await clock.sleep_until(task.stop_seconds)
            self._record(history.TaskStop(clock.get_time(), name))
            await self._send_request(self.client.cancel_task, name)
            self._stopped_tasks.add(name)

    async def _change_weights(self, clock: WorkloadClock) -> None:
        for change in list_weight_changes(self.workload):
            await clock.sleep_until(change.time)
            name, weight = change.name, change.weight
            if change.kind == "tenant":
                await call_in_thread(self.client.admin.set_tenant_weight, name, weight)
                self._tenant_weights[name] = weight
            else:
                async with self._task_locks[name]:
                    self._weights[name] = weight
                    if name not in self._submitted_tasks:
                        continue
                    await call_in_thread(self.client.admin.set_task_weight, name, weight)
            self._record(history.WeightSet(clock.get_time(), name, weight))

    async def _wait_for_read_slot(self, address: str, interval_seconds: float) -> None:
        """The nodes are asked in rotation, one every interval_seconds."""
        phase = self._addresses.index(address) * interval_seconds
        period = len(self._addresses) * interval_seconds
        await asyncio.sleep(period - (time.monotonic() - phase) % period)

    def _connect_node(self, address: str) -> Client:
        return Client(self._profile, coordinators=[address], retry_seconds=0)

    async def _read_versions(self, address: str, clock: WorkloadClock) -> None:
        """Read the latest version of each task in turn, always from one node."""
        node = None
        with self._connect_node(address) as client:
            for name in itertools.cycle(self._weights):
                await self._wait_for_read_slot(address, POLL_INTERVAL_SECONDS)
                if name not in self._submitted_tasks:
                    continue
                # A node may refuse a read during a fault; only a wrong answer is a violation.
                with contextlib.suppress(LomaraError):
                    node = node or (await call_in_thread(client.get_status)).node
                    start_time = clock.get_time()
                    info = await call_in_thread(client.get_version, name)
                    fields = (f"reader-{node}", name, info.number, info.digest, start_time, node)
                    self._record(history.VersionRead(clock.get_time(), *fields))

    async def _poll_versions(self, address: str, clock: WorkloadClock) -> None:
        """Every node is polled, so that a faulty one does not delay an observation."""
        since_time = 0.0
        interval_seconds = max(POLL_INTERVAL_SECONDS, LISTING_SECONDS_PER_TASK * len(self._weights))
        with self._connect_node(address) as client:
            while True:
                await self._wait_for_read_slot(address, interval_seconds)
                with contextlib.suppress(LomaraError):
                    since_time = await self.observer.poll_versions(client, since_time, clock)

    async def _pause_task(self, name: str) -> None:
        """No further grant may suspend a lease that the last window needs."""
        try:
            await self._send_request(self.client.pause_task, name)
        except LomaraError as error:
            if error.code != "conflict":  # The task has already ended.
                raise

    async def _drain_task(self, name: str, clock: WorkloadClock) -> None:
        """Cancel the task. Publishing its waiting updates proves that they were stored."""
        if name not in self._stopped_tasks:
            await self._send_request(self.client.cancel_task, name)
        get_time = asyncio.get_running_loop().time
        deadline = get_time() + FINAL_ROUND_TIMEOUT_SECONDS
        open_time = None
        poll_seconds = FINAL_POLL_SECONDS_PER_TASK * len(self._submitted_tasks)
        poll_seconds = max(poll_seconds, 2 * POLL_INTERVAL_SECONDS)
        while get_time() < deadline:
            detail = await self._send_request(self.client.get_task, name)
            open_round = detail.open_round
            if not open_round.merging and open_round.box_count < detail.spec.min_updates:
                break
            if open_round.open_time != open_time:
                # An update that a box or a worker has lost can keep a round open until due.
                open_time = open_round.open_time
                round_seconds = clock.to_real_seconds(detail.spec.round_seconds)
                deadline = get_time() + round_seconds + FINAL_ROUND_TIMEOUT_SECONDS
            await asyncio.sleep(poll_seconds)
        while True:
            pending = await self._send_request(self.client.list_pending_leases, name)
            if self.observer.close_task(name, pending.latest_version):
                break
            await asyncio.sleep(poll_seconds)
        self._record(history.Pending(clock.get_time(), name, pending.leases, is_cancelled=True))
