"""Turns each observed version into a history line, and recomputes its model."""

import asyncio
import bisect
from typing import NamedTuple

from lomara.client import Client
from lomara.protocol.api import VersionInfo
from lomara.protocol.errors import LomaraError
from lomara.protocol.tensors import compute_digest
from lomara.runtime.concurrency import call_in_thread, run_with_background
from lomara.simulation.clock import WorkloadClock
from lomara.simulation.models import ModelCatalog
from lomara.simulation.models.checker import PaddingChecker, compute_model_sketch
from lomara.verification.history import Recorder, VersionPublished

_OFFSET_SAMPLE_COUNT = 50
_MAX_INSPECTION_COUNT = 4  # At once. Each holds a model in memory.
# The cluster time in a reply can be this many real seconds older than the request.
_CLUSTER_CLOCK_RESOLUTION_SECONDS = 0.02


class _Observation(NamedTuple):
    time: float
    due_time: float
    commit_time: float
    max_commit_time: float
    info: VersionInfo


class VersionObserver:
    def __init__(self, client: Client, catalog: ModelCatalog, record: Recorder) -> None:
        self._client = client
        self._catalog = catalog
        self._record = record
        self._offsets: list[tuple[float, float]] = []  # (cluster time, workload time minus it)
        self._queues: dict[str, asyncio.Queue[_Observation]] = {}  # By task.
        self._models: dict[str, tuple[int, memoryview]] = {}  # The last pulled, with its number.
        self._checkers: dict[str, PaddingChecker] = {}  # By task.
        self._latest_numbers: dict[str, int] = {}  # Of the tasks that are not closed.
        self.qualities: dict[str, float] = {}  # Of each task's last pulled model.

    def add_task(self, task: str, initial_model: memoryview) -> None:
        self._latest_numbers[task], self._queues[task] = 0, asyncio.Queue()
        self._models[task] = (0, initial_model)
        self._checkers[task] = self._catalog.create_checker(task)
        self.qualities[task] = self._evaluate(task, initial_model)

    def close_task(self, task: str, last_number: int) -> bool:
        """Ignore the task's later versions, unless last_number has not been observed yet."""
        if self._latest_numbers[task] < last_number:
            return False
        del self._latest_numbers[task]
        return True

    async def poll_versions(self, client: Client, since_time: float, clock: WorkloadClock) -> float:
        """Queue the versions that no node has listed before. Return the next since_time."""
        request_time = clock.get_time()
        reply = await call_in_thread(client.list_recent_versions, since_time)
        time = clock.get_time()
        if request_time > 0:
            margin = clock.to_cluster_seconds(_CLUSTER_CLOCK_RESOLUTION_SECONDS)
            offset = request_time - reply.cluster_time - margin
            bisect.insort(self._offsets, (reply.cluster_time, offset))
        for info in reply.versions:
            if info.number > self._latest_numbers.get(info.task, info.number):
                self._latest_numbers[info.task] = info.number
                due_time, commit_time = map(self._convert_time, (info.due_time, info.publish_time))
                max_commit_time = time - (reply.cluster_time - info.publish_time)
                observation = _Observation(time, due_time, commit_time, max_commit_time, info)
                self._queues[info.task].put_nowait(observation)
        return reply.cluster_time

    async def record_versions(self) -> None:
        """Record the added tasks' versions until cancelled. Each costs two reads of the leader."""
        slots = asyncio.Semaphore(_MAX_INSPECTION_COUNT)

        async def record_task_versions(queue: asyncio.Queue[_Observation]) -> None:
            while True:
                observation = await queue.get()
                async with slots:
                    self._record(await call_in_thread(self._inspect_version, observation))
                queue.task_done()

        await run_with_background(
            asyncio.Event().wait(), *map(record_task_versions, self._queues.values())
        )

    async def wait_until_recorded(self) -> None:
        for queue in self._queues.values():
            await queue.join()

    def _convert_time(self, cluster_time: float) -> float:
        """Return a lower bound of the workload time. Cluster time loses a little in a failover."""
        end_index = max(1, bisect.bisect(self._offsets, (cluster_time,)))
        samples = self._offsets[max(0, end_index - _OFFSET_SAMPLE_COUNT) : end_index]
        return cluster_time + min((offset for _, offset in samples), default=-cluster_time)

    def _inspect_version(self, observation: _Observation) -> VersionPublished:
        time, due_time, commit_time, max_commit_time, info = observation
        task, number = info.task, info.number
        line = VersionPublished(
            time, task, number, [], due_time, info.digest, info.node, commit_time
        )
        line.max_commit_time = max_commit_time
        try:
            manifest = self._client.get_manifest(task, number)
            updates = manifest.updates
            line.leases = [update.lease for update in updates]
            line.weights = [update.weight for update in updates]
            model = self._client.pull_model(task, number).content
        except LomaraError as error:
            detail = self._client.get_task(task)
            if detail.latest.number - number >= detail.spec.retain_versions:
                raise LomaraError(
                    "overloaded",
                    f"{task} version {number} was deleted before this process could check it; "
                    "lower --time-scale or raise round_seconds",
                ) from error
            line.mismatch = f"it cannot be read: {error.message}"
            return line
        previous_number, previous_model = self._models[task]
        self._models[task] = (number, model)
        if (digest := compute_digest(model)) != info.digest:
            line.mismatch = f"its bytes have digest {digest}, not {info.digest}"
        elif previous_number == number - 1 and updates:
            line.total_weight, line.work_scale = manifest.total_weight, manifest.work_scale
            change = compute_model_sketch(model) - compute_model_sketch(previous_model)
            line.sketch = change.tolist()
            line.mismatch = self._checkers[task].check_version(
                previous_model,
                model,
                line.leases,
                line.weights,
                line.total_weight / line.work_scale,
                manifest.rounding,
            )
        else:  # A recovery also discards the server's residual.
            self._checkers[task] = self._catalog.create_checker(task)
        line.quality = self._evaluate(task, model)
        self.qualities[task] = line.quality
        return line

    def _evaluate(self, task: str, model: memoryview) -> float:
        return self._catalog.get_job([task]).evaluate(model)[0].score
