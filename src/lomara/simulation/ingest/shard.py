"""One process of the benchmark's boxes.

Its argument is ShardOptions as JSON. It runs until it reads a line of standard input, then writes a
ShardResult as MessagePack to its standard output.
"""

import asyncio
import contextlib
import logging
import sys
import time
from pathlib import Path

import msgspec
from msgspec import Struct

from lomara.agent.box import Box
from lomara.agent.connector import Connector
from lomara.agent.work import BoxHost, Outcome, Update, Work, WorkLimit, WorkResult
from lomara.protocol.box import INLINE_FEATURE, Capacity, Grant, Receipt, Rejection
from lomara.protocol.tensors import compute_digest
from lomara.runtime.process import run_process
from lomara.security.identity import SIMULATED_BOX_PREFIX
from lomara.security.profile import load_profile
from lomara.simulation.ingest.model import IngestModel

TASK_NAME = "ingest"  # Also the name of its tenant, dataset, trainer and site.
UNTHROTTLED_MBPS = 1e6
_DRAIN_TIMEOUT_SECONDS = 10.0


class ShardOptions(Struct):
    profile_directory: str
    update_mb: float
    link_mbps: float
    box_indexes: list[int]


class AcknowledgedUpdate(Struct, array_like=True):
    lease: str
    base_version: int
    sample_count: int
    latency_seconds: float  # From the last byte to the receipt.


class ShardResult(Struct):
    updates: list[AcknowledgedUpdate] = []
    model_prefixes: dict[int, bytes] = {}  # By version; only from the shard of box 0.
    failure_count: int = 0  # Leases that ended without a receipt before the run did.


class _IngestWork:
    def __init__(self, host: "_IngestHost", grant: Grant) -> None:
        self._host = host
        self._grant = grant
        self._prefix = bytearray()

    def consume_model(self, part: memoryview) -> None:
        if (missing_size := self._host.model.prefix_size - len(self._prefix)) > 0:
            self._prefix += part[:missing_size]

    async def compute_result(self) -> WorkResult:
        host = self._host
        if host.box_index == 0:
            host.result.model_prefixes[self._grant.base_versions[0]] = bytes(self._prefix)
        parts = host.model.get_update_parts(self._grant.lease)
        return WorkResult(Update(parts, compute_digest(*parts), host.sample_count))

    def set_suspended(self, is_suspended: bool) -> None:
        pass

    def set_limit(self, limit: WorkLimit) -> None:
        pass

    def close(self, is_acknowledged: bool) -> None:
        pass


class _IngestHost(BoxHost):
    def __init__(self, box_index: int, model: IngestModel, result: ShardResult) -> None:
        self.box_index = box_index
        self.model = model
        self.result = result
        self.sample_count = 100 + box_index * 37 % 900
        self._uploaded: dict[str, tuple[int, float]] = {}  # (base version, time) by lease ID.

    def create_work(self, grant: Grant) -> Work:
        return _IngestWork(self, grant)

    def record_lease_end(self, grant: Grant, outcome: Outcome, error_type: str | None) -> None:
        if outcome == "uploaded":
            self._uploaded[grant.lease] = (grant.base_versions[0], time.monotonic())
        elif outcome != "vanished":
            self.result.failure_count += 1

    def record_answer(self, answer: Receipt | Rejection) -> None:
        base_version, upload_time = self._uploaded.pop(answer.lease)
        if isinstance(answer, Rejection):
            self.result.failure_count += 1
            return
        latency_seconds = time.monotonic() - upload_time
        self.result.updates.append(
            AcknowledgedUpdate(answer.lease, base_version, self.sample_count, latency_seconds)
        )


async def run_shard(options: ShardOptions) -> None:
    logging.getLogger("lomara.agent.box").setLevel(logging.ERROR)
    profile = load_profile(Path(options.profile_directory))
    model, result = IngestModel(options.update_mb), ShardResult()
    mbps, names = options.link_mbps, (TASK_NAME,)
    capacity = Capacity(1, 1.0, mbps, mbps, names, names, features=(INLINE_FEATURE,))
    ssl_context = profile.credentials.create_client_context()
    async with Connector(profile.coordinators, ssl_context, insecure=profile.insecure) as connector:
        boxes = [
            Box(
                f"{SIMULATED_BOX_PREFIX}{index}",
                TASK_NAME,
                capacity,
                _IngestHost(index, model, result),
                connector,
            )
            for index in options.box_indexes
        ]
        async with asyncio.TaskGroup() as group:
            tasks = [group.create_task(box.run()) for box in boxes]
            await asyncio.to_thread(sys.stdin.readline)
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(_DRAIN_TIMEOUT_SECONDS):
                    await asyncio.gather(*(box.drain() for box in boxes))
                    await asyncio.gather(*(box.wait_for_answers() for box in boxes))
            for task in tasks:
                task.cancel()
    sys.stdout.buffer.write(msgspec.msgpack.encode(result))


if __name__ == "__main__":
    run_process(
        "ingest-shard", lambda: run_shard(msgspec.json.decode(sys.argv[1], type=ShardOptions))
    )
