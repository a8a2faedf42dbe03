"""The local work of a simulated box: real training of a tiny model, stretched to its duration."""

import asyncio
import math
import time
from dataclasses import dataclass, field

from lomara.agent.work import HeldOutMetrics, Update, WorkLimit, WorkResult
from lomara.protocol.box import Grant
from lomara.protocol.clock import ClusterClock
from lomara.simulation.fleet.elastic import ElasticTimer
from lomara.simulation.fleet.versions import HeldPrefix, PrefixCache
from lomara.simulation.models import ModelCatalog
from lomara.simulation.population import EVALUATION_TIME_FRACTION, SimulatedBox
from lomara.simulation.workload import Fleet

# Real seconds. A process's boxes train one after another, while NumPy is in the CPU cache.
_TRAINING_INTERVAL_SECONDS = 0.5


@dataclass(slots=True)
class SketchedUpdate(Update):
    sketches: dict[str, list[float]] = field(default_factory=dict)  # By task.


class Countdown:
    """A timer that stands still while it is suspended."""

    def __init__(self) -> None:
        self._end_time = 0.0
        self._suspend_time: float | None = None
        self._resumed = asyncio.Event()

    def start(self, seconds: float) -> None:
        self._end_time = (self._suspend_time or time.monotonic()) + seconds

    def set_suspended(self, is_suspended: bool) -> None:
        if is_suspended:
            self._suspend_time = time.monotonic()
            self._resumed.clear()
        elif self._suspend_time is not None:
            self._end_time += time.monotonic() - self._suspend_time
            self._suspend_time = None
            self._resumed.set()

    async def wait(self) -> None:
        end_time = None
        while end_time != self._end_time or self._suspend_time is not None:
            if self._suspend_time is not None:
                await self._resumed.wait()
            end_time = self._end_time
            await asyncio.sleep(max(0.0, end_time - time.monotonic()))


class SimulatedWork:
    """Keeps only the trained tensors of the base model. Its padding is hashed and discarded."""

    def __init__(
        self,
        catalog: ModelCatalog,
        fleet: Fleet,
        box: SimulatedBox,
        grant: Grant,
        clock: ClusterClock,
    ) -> None:
        self._job = catalog.get_job([member.task for member in grant.members])
        self._fleet = fleet
        self._clock = clock
        self._box = box
        self._grant = grant
        self._duration_seconds = clock.to_real_seconds(grant.train_seconds / box.speed)
        if not grant.train:
            self._duration_seconds *= EVALUATION_TIME_FRACTION
        self._model_prefix = bytearray()
        self._model_bytes = 0  # Downloaded.
        self._cache: PrefixCache | None = None
        self._countdown = Countdown()
        self._elastic_timer = ElasticTimer(grant.work_bounds) if grant.work_bounds else None

    @property
    def download_bytes(self) -> int:
        return self._model_bytes + (self._cache.patch_bytes if self._cache else 0)

    def consume_model(self, part: memoryview) -> None:
        self._model_bytes += len(part)
        if (missing_size := self._job.prefix_size - len(self._model_prefix)) > 0:
            self._model_prefix += part[:missing_size]

    def open_cache(self, held: dict[tuple[str, ...], HeldPrefix]) -> PrefixCache:
        self._cache = PrefixCache(held, self._grant, self._model_prefix, self._job.prefix_size)
        return self._cache

    async def compute_result(self) -> WorkResult:
        grant, box, model = self._grant, self._box, self._model_prefix
        codec_seconds = 0.0
        if grant.quantization and self._cache:
            seconds = self._fleet.compute_codec_seconds(grant.model_size, self._cache.patch_count)
            codec_seconds = self._clock.to_real_seconds(seconds / box.speed)
        if self._elastic_timer is not None:
            nominal_seconds = self._duration_seconds / grant.work_fraction
            fraction = await self._elastic_timer.wait_for_end(nominal_seconds, codec_seconds)
            return WorkResult(self._train_model(fraction))
        self._duration_seconds += codec_seconds
        self._countdown.start(self._duration_seconds)
        if self._duration_seconds > 2 * _TRAINING_INTERVAL_SECONDS:
            await asyncio.sleep(-time.monotonic() % _TRAINING_INTERVAL_SECONDS)
        result = WorkResult()
        if grant.evaluate:
            scalars = self._job.evaluate_on_box(model, box.index, box.sample_count)
            result.metrics = HeldOutMetrics(box.sample_count, scalars)
        if grant.train:
            result.update = self._train_model(grant.work_fraction)
        await self._countdown.wait()
        return result

    def _train_model(self, work_fraction: float) -> SketchedUpdate:
        grant, box, is_elastic = self._grant, self._box, self._elastic_timer is not None
        update = self._job.train(
            self._model_prefix,
            box.index,
            box.sample_count,
            grant.lease,
            work_fraction,
            grant.measure_affinity,
            grant.quantization.max_bytes if grant.quantization else math.inf,
            is_elastic,
            is_native=grant.encoding == "native",
        )
        return SketchedUpdate(
            update.parts,
            update.digest,
            box.sample_count,
            update.scalars,
            update.affinity,
            work_fraction=work_fraction if is_elastic else None,
            sketches=update.sketches,
        )

    def set_limit(self, limit: WorkLimit) -> None:
        assert self._elastic_timer is not None
        self._elastic_timer.set_limit(limit)

    def set_suspended(self, is_suspended: bool) -> None:
        self._countdown.set_suspended(is_suspended)
        if self._elastic_timer is not None:
            self._elastic_timer.set_suspended(is_suspended)

    def close(self, is_acknowledged: bool) -> None:
        pass
