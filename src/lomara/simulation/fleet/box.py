"""One simulated box: its outages, its throttled uplink and its history lines."""

import asyncio
import contextlib
import math
import socket
from collections.abc import Iterator
from dataclasses import dataclass

from lomara.agent.box import Box
from lomara.agent.connector import Connector
from lomara.agent.pacing import Link
from lomara.agent.work import BoxHost, Outcome, Update, VersionCache, Work
from lomara.protocol.box import Grant, Receipt, Rejection, Slices
from lomara.protocol.clock import ClusterClock
from lomara.protocol.values import BYTES_PER_MEGABIT
from lomara.simulation.clock import WorkloadClock
from lomara.simulation.fleet.versions import HeldPrefix
from lomara.simulation.fleet.work import SimulatedWork, SketchedUpdate
from lomara.simulation.models import ModelCatalog
from lomara.simulation.population import SimulatedBox
from lomara.simulation.workload import Fleet
from lomara.verification import history

# A transfer ends on time with bursts of any length, so bursts are long to save wake-ups. Their
# length bounds how late a box notices a failed worker or a changed rate.
_CHUNK_REAL_SECONDS = 2.0
_MIN_CHUNK_BYTES = 256 * 1024
_MAX_CHUNK_WORKLOAD_SECONDS = 20.0
_MAX_VARIABLE_RATE_CHUNK_WORKLOAD_SECONDS = 5.0


@dataclass
class ShardContext:
    """What the boxes of one process share."""

    connector: Connector
    catalog: ModelCatalog
    fleet: Fleet
    record: history.Recorder
    clock: WorkloadClock  # Stays at 0 until the shard is given its start time.


def _set_chunk_seconds(link: Link, clock: ClusterClock, is_rate_variable: bool) -> None:
    limit_seconds = (
        _MAX_VARIABLE_RATE_CHUNK_WORKLOAD_SECONDS
        if is_rate_variable
        else _MAX_CHUNK_WORKLOAD_SECONDS
    )
    min_chunk_seconds = _MIN_CHUNK_BYTES / clock.to_real_rate(link.mbps * BYTES_PER_MEGABIT)
    link.chunk_seconds = min(
        max(_CHUNK_REAL_SECONDS, min_chunk_seconds), clock.to_real_seconds(limit_seconds)
    )


class FleetBox(BoxHost):
    def __init__(self, spec: SimulatedBox, context: ShardContext) -> None:
        self._spec = spec
        self._context = context
        self.box = Box(spec.name, spec.site, spec.capacity, self, context.connector)
        # The downlink is shared by concurrent downloads, so its rate per transfer varies.
        _set_chunk_seconds(self.box.downlink, context.clock, is_rate_variable=True)
        _set_chunk_seconds(self.box.uplink, context.clock, bool(spec.throttles))
        self._runner: asyncio.Task[None] | None = None
        self._uploads: dict[str, SketchedUpdate] = {}  # By lease.
        self._cached_works: dict[str, SimulatedWork] = {}  # By lease.
        self._held_versions: dict[tuple[str, ...], HeldPrefix] = {}
        self._upload_rates: dict[str, list[tuple[float, float]]] = {}  # By lease.
        self._slice_time: float | None = None  # Of slices whose rates are about to change.
        if spec.capacity.borrows_uplink:
            self.box.uplink.on_limits_changed = self._record_upload_rates

    def start(self) -> None:
        self._context.record(self._spec.create_up_event(self._get_time()))
        self._runner = asyncio.create_task(self.box.run())

    async def stop(self) -> None:
        """Stop the box. Raise the error of a box that had already failed."""
        if (runner := self._runner) is not None:
            runner.cancel()
            await asyncio.wait([runner])
            self._runner = None
            if not runner.cancelled():
                runner.result()

    async def run_outages(self) -> None:
        for start_time, end_time in self._spec.outages:
            await self._context.clock.sleep_until(start_time)
            with self._suppress_disconnection():
                await self.stop()
                self._context.record(history.BoxDown(self._get_time(), self._spec.name))
                if end_time == math.inf:
                    await asyncio.Future()
                await self._context.clock.sleep_until(end_time)
            self.start()

    async def run_throttles(self) -> None:
        spec = self._spec
        change_times = {time for start, end, _ in spec.throttles for time in (start, end)}
        for time in sorted(change_times - {math.inf}):
            await self._context.clock.sleep_until(time)
            self.box.uplink.mbps = spec.capacity.uplink_mbps * spec.get_uplink_factor(time)

    @contextlib.contextmanager
    def _suppress_disconnection(self) -> Iterator[None]:
        """Hold a duplicate of every socket, so that closing the original sends no FIN or RST."""
        duplicates: list[socket.socket] = [
            transport.get_extra_info("socket").dup()
            for transport in self.box.list_transports()
            if not transport.is_closing()
        ]
        try:
            yield
        finally:
            for duplicate in duplicates:
                duplicate.close()

    def _get_time(self) -> float:
        return self._context.clock.get_time()

    def _record_upload_rates(self) -> None:
        time, self._slice_time = self._slice_time or self._get_time(), None
        limits = dict.fromkeys(self._upload_rates, 0.0)
        limits |= {pacer.lease: pacer.limit_mbps for pacer in self.box.uplink.pacers if pacer.lease}
        for lease_id, limit_mbps in limits.items():
            rates = self._upload_rates.setdefault(lease_id, [])
            if not rates or rates[-1][1] != limit_mbps:
                rates.append((time, limit_mbps))

    # BoxHost

    def create_work(self, grant: Grant) -> Work:
        context = self._context
        return SimulatedWork(context.catalog, context.fleet, self._spec, grant, context.clock)

    def open_version_cache(self, grant: Grant, work: Work) -> VersionCache:
        assert isinstance(work, SimulatedWork)
        self._cached_works[grant.lease] = work
        return work.open_cache(self._held_versions)

    def record_refusal(self, grant: Grant, reason: str) -> None:
        self._context.record(
            history.LeaseRefused(self._get_time(), grant.lease, self._spec.name, reason)
        )

    def record_lease_start(self, grant: Grant) -> None:
        self._context.record(
            history.LeaseStart(
                self._get_time(),
                grant.lease,
                self._spec.name,
                tuple(member.task for member in grant.members),
                grant.slot_count,
                grant.compute_units,
                grant.uplink_mbps,
                grant.node,
                tuple(grant.base_versions),
                grant.commit_wall_time and self._context.clock.convert_time(grant.commit_wall_time),
                is_evaluation=not grant.train,
            )
        )

    def record_slices(self, slices: Slices) -> None:
        self._slice_time = time = self._get_time()
        for lease_id, uplink_mbps in slices.items():
            self._context.record(history.create_slice_event(time, lease_id, uplink_mbps))

    def record_upload_start(self, grant: Grant, update: Update) -> None:
        assert isinstance(update, SketchedUpdate)
        self._uploads[grant.lease] = update

    def record_lease_end(self, grant: Grant, outcome: Outcome, error_type: str | None) -> None:
        update = self._uploads.pop(grant.lease, None)
        work = self._cached_works.pop(grant.lease, None)
        self._context.record(
            history.LeaseEnd(
                self._get_time(),
                grant.lease,
                "failed" if outcome in ("evaluated", "refused") else outcome,
                update.sample_count if update else None,
                update.sketches if update else None,
                self._upload_rates.pop(grant.lease, None),
                update.size if update and grant.encoding != "native" else None,
                work.download_bytes if work else None,
                update.work_fraction if update else None,
            )
        )

    def record_answer(self, answer: Receipt | Rejection) -> None:
        if isinstance(answer, Receipt):
            self._context.record(history.Ack(self._get_time(), answer.lease))
