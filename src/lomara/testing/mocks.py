"""In-memory mocks of the replicated log and of a worker's blob store."""

import asyncio
import math
from collections.abc import Callable

from lomara.consensus.log import LeadershipLost, LogTail
from lomara.protocol.errors import LomaraError
from lomara.testing.waiting import wait_until_async
from lomara.transport import messages
from lomara.transport.connection import Connection
from lomara.transport.server import send_pending_frames

LOG_LATENCY_SECONDS = 0.002


class MemoryLog:
    """One node's handle on a shared log. `shared` is a list of one LogTail."""

    def __init__(self, name: str, shared: list[LogTail]) -> None:
        self._name = name
        self._shared = shared
        self.is_partitioned = False
        self.is_paused = False  # Calls block, as those of a stopped process do.
        self.has_slow_reads = False  # They time out, although the members have a quorum.
        # Pauses between an append and its acknowledgement.
        self.pause_predicate: Callable[[], bool] = lambda: False

    async def _get_tail(self) -> LogTail:
        await asyncio.sleep(LOG_LATENCY_SECONDS)
        await wait_until_async(lambda: not self.is_paused, math.inf)
        if self.is_partitioned:
            raise LomaraError("no_quorum", "the log is unreachable")
        return self._shared[0]

    async def load(self) -> tuple[bytes | None, int]:
        await self._get_tail()
        return None, 0

    async def save_snapshot(self, index: int, data: bytes) -> None:
        pass

    async def read_node_list(self) -> None:
        """The nodes never change."""

    async def read_snapshot_index(self) -> int:
        return 0

    async def check_members(self) -> bool:
        return not self.is_partitioned

    async def read(self, after_index: int) -> LogTail:
        tail = await self._get_tail()
        if self.has_slow_reads:
            raise LomaraError("no_quorum", "the read has timed out")
        return tail._replace(batches=tail.batches[after_index:])

    async def acquire(self, epoch: int, head_index: int) -> bool:
        tail = await self._get_tail()
        if (tail.epoch, tail.head_index) != (epoch, head_index):
            return False
        self._shared[0] = tail._replace(epoch=epoch + 1, leader=self._name)
        return True

    async def append(self, epoch: int, index: int, batch: bytes) -> None:
        must_pause = self.pause_predicate()
        try:
            if (tail := await self._get_tail()).epoch != epoch:
                raise LeadershipLost("the epoch is over")
            tail.batches.append(batch)
            self._shared[0] = tail._replace(head_index=index)
            if must_pause:
                self.is_paused = True
                await self._get_tail()
        except LomaraError as error:  # As in ReplicatedLog, any failure ends the epoch.
            raise LeadershipLost(error.message) from error


class MemoryWorker:
    """The blob requests of an aggregator worker's bulk port."""

    def __init__(self) -> None:
        self.blobs: dict[str, bytearray] = {}
        self.max_sent_bytes: int | None = (
            None  # The connection is cut after this many bytes of a body.
        )
        self.is_stalled = False

    async def handle_request(self, connection: Connection, request: messages.AnyRequest) -> None:
        if self.is_stalled:
            with send_pending_frames(connection):
                await asyncio.Event().wait()
        if isinstance(request, messages.PutBlob):
            connection.send_header(messages.Continue(0))
            data = bytearray(request.size)
            await connection.receive_into(memoryview(data))
            self.blobs[request.id] = data
            connection.send_header(messages.Stored())
        elif isinstance(request, messages.GetBlob) and request.id in self.blobs:
            connection.send_header(messages.Body(request.size - request.offset))
            body = memoryview(self.blobs[request.id])[request.offset :]
            await connection.send_body(body[: self.max_sent_bytes])
            if self.max_sent_bytes is not None:
                await connection.drain()
                raise ConnectionResetError
        else:
            raise LomaraError("not_found", f"no blob matches {request}")
