"""Measures a worker's load, derives its credits, and queues boxes' transfers behind other work.

See journal/credits.md.
"""

import asyncio
import contextlib
import math
import time
from collections import deque
from collections.abc import Callable, Iterator
from typing import Literal

from msgspec.structs import replace

from lomara.protocol.link import Credits
from lomara.runtime.concurrency import MAX_ITERATION_SECONDS, AdmissionPacer

# The start of a box's transfer, or the next part of one in progress.
Step = Literal["quantum", "upload", "download"]

# The capacity that a worker assumes until it has been busy, if leases or bytes were its only work.
# Measurements scale both by one factor.
NOMINAL_LEASES_PER_SECOND = 1000.0
NOMINAL_BYTES_PER_SECOND = 1e9
# An upload is also validated, summed and stored, so it is this part of a lease's fixed cost, and
# this part of the cost of its bytes. A new fleet downloads first, which must not flatter a worker.
UPLOAD_COST_FRACTION = 2 / 3
UPLOAD_BYTE_COST_FRACTION = 0.85

# Real seconds.
TICK_SECONDS = 0.05
# Queued work is served as if it had arrived this much later, so that what has begun ends first.
_PRIORITY_OFFSET_SECONDS: dict[Step, float] = {"quantum": 0.0, "upload": 2.0, "download": 5.0}
SAMPLE_SECONDS = 0.5
COST_HISTORY_SECONDS = 10.0
DELAY_HISTORY_SECONDS = 2.0
# With a queue of this length the credits equal the measured capacity. They fall to half of it when
# the queue is HALVING_DELAY_SECONDS longer.
TARGET_DELAY_SECONDS = 1.0
HALVING_DELAY_SECONDS = 10.0

# The nominal capacity counts as much as a steady load of this fraction of it.
_PRIOR_WORK = 0.005
# The capacity is at least this part of what the last seconds alone suggest.
_RECENT_FRACTION = 0.7
MAX_BATCH_SIZE = 64  # Queued steps that start in one iteration of the event loop.
MIN_AGGREGATION_COUNT = 2
MAX_AGGREGATION_COUNT = 32


class CreditEstimator:
    """Fits utilization = cost * work by least squares. Work is in units of nominal capacity.

    Busy samples weigh most, and those without transfers nothing, so neither idle costs nor a mass
    reconnection shrink the credits.
    """

    def __init__(self) -> None:
        self._mean_product = 0.0  # Of work and utilization.
        self._mean_square = 0.0  # Of work.
        self._delay_seconds = self._recent_work = self._recent_utilization = 0.0

    def add_sample(
        self, seconds: float, work: float, utilization: float, delay_seconds: float
    ) -> None:
        step = -math.expm1(-seconds / COST_HISTORY_SECONDS)
        weighted_work = work * utilization**2
        self._mean_product += step * (weighted_work * utilization - self._mean_product)
        self._mean_square += step * (weighted_work * work - self._mean_square)
        step = -math.expm1(-seconds / DELAY_HISTORY_SECONDS)
        self._delay_seconds += step * (delay_seconds - self._delay_seconds)
        self._recent_work += step * (work - self._recent_work)
        self._recent_utilization += step * (utilization - self._recent_utilization)

    def compute_credits(self) -> Credits:
        prior = _PRIOR_WORK**2
        capacity = (self._mean_square + prior) / (self._mean_product + prior)
        if self._recent_utilization:  # Light samples are slow to outweigh a period of other work.
            capacity = max(
                capacity, _RECENT_FRACTION * self._recent_work / self._recent_utilization
            )
        excess_seconds = self._delay_seconds - TARGET_DELAY_SECONDS
        capacity /= 1 + min(1.0, excess_seconds / HALVING_DELAY_SECONDS)
        aggregation_count = MAX_AGGREGATION_COUNT / (1 + self._delay_seconds / TARGET_DELAY_SECONDS)
        return Credits(
            capacity * NOMINAL_LEASES_PER_SECOND,
            capacity * NOMINAL_BYTES_PER_SECOND,
            max(MIN_AGGREGATION_COUNT, round(aggregation_count)),
            self._delay_seconds,
        )


class LoadMonitor:
    """Heartbeats, commits and aggregations never wait here, so a queue delays only transfers."""

    def __init__(self) -> None:
        self._estimator = CreditEstimator()
        self._credits = self._estimator.compute_credits()
        self._tick_time = time.monotonic()  # When the next tick is due.
        self._download_count = 0
        self._work = 0.0  # In this sample.
        self.upload_bytes = self.download_bytes = 0  # Since the start.
        # The arrival times and futures of those that wait.
        self._queues: dict[Step, deque[tuple[float, asyncio.Future[None]]]] = {
            step: deque() for step in _PRIORITY_OFFSET_SECONDS
        }
        self._has_queue = asyncio.Event()
        self._commit_wait_times: dict[object, float] = {}  # In arrival order.

    @property
    def is_congested(self) -> bool:
        """Whether a transfer must call wait_for_admission."""
        return self._has_queue.is_set() or self._get_lag_seconds() > MAX_ITERATION_SECONDS

    def get_credits(self) -> Credits:
        return replace(self._credits, download_count=self._download_count)

    async def wait_for_admission(self, step: Step) -> None:
        future = asyncio.get_running_loop().create_future()
        self._queues[step].append((time.monotonic(), future))
        self._has_queue.set()
        await future

    async def wait_for_quantum(self) -> None:
        """A paced transfer costs little to start, so each of its large parts waits here too."""
        if self.is_congested:
            await self.wait_for_admission("quantum")

    def record_transfer(self, *, is_upload: bool) -> None:
        fraction = UPLOAD_COST_FRACTION if is_upload else 1 - UPLOAD_COST_FRACTION
        self._work += fraction / NOMINAL_LEASES_PER_SECOND
        self._download_count += not is_upload

    def record_bytes(self, byte_count: int, *, is_upload: bool) -> None:
        """The leader charges a lease for its bytes in both directions, so the mean factor is 1."""
        if is_upload:
            self.upload_bytes += byte_count
        else:
            self.download_bytes += byte_count
        fraction = UPLOAD_BYTE_COST_FRACTION if is_upload else 1 - UPLOAD_BYTE_COST_FRACTION
        self._work += 2 * fraction * byte_count / NOMINAL_BYTES_PER_SECOND

    @contextlib.contextmanager
    def measure_commit_wait(self) -> Iterator[None]:
        """Enclose a sum's wait for earlier ones, which shows a saturated disk or network."""
        key = object()
        self._commit_wait_times[key] = time.monotonic()
        try:
            yield
        finally:
            del self._commit_wait_times[key]

    async def run(self, get_accept_seconds: Callable[[], float] = lambda: 0.0) -> None:
        """get_accept_seconds returns for how long new connections have been waiting."""
        async with asyncio.TaskGroup() as group:
            group.create_task(self._run_admissions())
            while True:
                await self._take_sample(get_accept_seconds)

    def _get_lag_seconds(self) -> float:
        return time.monotonic() - self._tick_time

    def _get_queue_seconds(self) -> float:
        now = time.monotonic()
        arrival_times = [queue[0][0] for queue in self._queues.values() if queue]
        return now - min([next(iter(self._commit_wait_times.values()), now), *arrival_times])

    async def _take_sample(self, get_accept_seconds: Callable[[], float]) -> None:
        start_time, start_cpu_seconds = time.monotonic(), time.process_time()
        saturated_seconds = 0.0
        delays: list[float] = []
        while (tick_start_time := time.monotonic()) < start_time + SAMPLE_SECONDS or not delays:
            self._tick_time = tick_start_time + TICK_SECONDS
            await asyncio.sleep(TICK_SECONDS)
            lag_seconds = self._get_lag_seconds()
            queue_seconds = max(self._get_queue_seconds(), get_accept_seconds())
            # Other processes may take the core, so CPU time alone can understate the utilization.
            saturated_seconds += lag_seconds + TICK_SECONDS * (queue_seconds > 0)
            delays.append(max(lag_seconds, queue_seconds))
        seconds = time.monotonic() - start_time
        busy_seconds = max(time.process_time() - start_cpu_seconds, saturated_seconds)
        work, self._work = self._work, 0.0
        # The least delay is the standing queue. One stall, however long, counts as one sample.
        self._estimator.add_sample(
            SAMPLE_SECONDS, work / seconds, min(1.0, busy_seconds / seconds), min(delays)
        )
        self._credits = self._estimator.compute_credits()

    async def _run_admissions(self) -> None:
        pacer, queues = AdmissionPacer(MAX_BATCH_SIZE), self._queues
        while True:
            await self._has_queue.wait()
            while steps := [step for step, queue in queues.items() if queue]:
                step = min(
                    steps, key=lambda step: queues[step][0][0] + _PRIORITY_OFFSET_SECONDS[step]
                )
                _, future = queues[step].popleft()
                if not future.done():
                    future.set_result(None)
                    await pacer.count_start()
            self._has_queue.clear()
