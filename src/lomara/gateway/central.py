"""A gateway's transfers with the cluster's own workers: models in, and sums out."""

import asyncio
import math
import random
import ssl
from collections.abc import Awaitable, Callable, Sequence
from typing import TypeVar

from lomara.aggregation.packed_sums import MAX_PACKED_FRACTION
from lomara.aggregator.tickets import Ticket
from lomara.core.compatibility import reports_backlog
from lomara.protocol.cells import ROOT_CELL
from lomara.protocol.errors import RETRYABLE_CODES, LomaraError
from lomara.protocol.gateways import get_cell_protocol_name, get_worker_protocol_name
from lomara.protocol.link import Directory, SumStored, WorkerInfo
from lomara.protocol.placement import HANDSHAKE_BYTES, is_reducer_sole_adder, rank_workers
from lomara.protocol.tensors import create_hasher
from lomara.protocol.values import Blob
from lomara.transport.connection import Connection
from lomara.transport.messages import (
    MAX_SUM_HEADER_BYTES,
    AnyReply,
    Backlog,
    Body,
    Continue,
    Download,
    GetBacklog,
    PutSum,
    Query,
    Request,
    SumAccepted,
)
from lomara.transport.pool import ConnectionPool, expect_reply, receive_reply

_Result = TypeVar("_Result")

TIMEOUT_SECONDS = 5.0  # Real seconds without progress.
MAX_IDLE_COUNT = 8
MAX_PROBE_COUNT = 5
# A sum with this many bytes ahead of it looks for a worker with fewer. See journal/sum-backlog.md.
MAX_BACKLOG_BYTES = 50 * 10**6
MAX_BACKLOG_QUERY_COUNT = 8
BACKLOG_TIMEOUT_SECONDS = 2.0  # Real seconds.


def _get_address(worker: WorkerInfo) -> str:
    return worker.shared_address or worker.bulk_address


def _list_drawn_workers(
    directory: Directory, job: str, size: int, model_size: int
) -> list[WorkerInfo]:
    """Return the workers among which gateways spread the job's transfers of `size` bytes.

    All gateways transfer a job's model, and its sums, at about the same time. So each draws one
    of as many of the job's top-ranked workers as `size` pays handshakes for.

    To check a packed sum, a worker decodes model_size bytes for each update, so those pay for more
    workers of the same nodes. A further node would need its own subtotal of the round.
    """
    ranked = _rank_directory(directory, job)
    nodes = [worker.node for worker in ranked[: math.ceil(size / HANDSHAKE_BYTES)]]
    if size <= MAX_PACKED_FRACTION * model_size and is_reducer_sole_adder(ranked):
        # These store each other's copies, so a reducer on any of them has every sum.
        nodes = list(dict.fromkeys(worker.node for worker in ranked))[: directory.copy_count]
    drawn = [worker for worker in ranked if worker.node in nodes]
    return drawn[: math.ceil(max(size, model_size) / HANDSHAKE_BYTES)]


def _rank_directory(directory: Directory, job: str) -> list[WorkerInfo]:
    workers = {worker.name: worker for worker in directory.workers}
    return [workers[name] for name in rank_workers(job, workers)]


def choose_workers(
    directory: Directory, job: str, size: int, generator: random.Random, model_size: int = 0
) -> list[WorkerInfo]:
    """Return the order in which to try the workers. See journal/gateway-delivery.md."""
    drawn = _list_drawn_workers(directory, job, size, model_size)
    generator.shuffle(drawn)
    drawn_names = {worker.name for worker in drawn}
    ranked = drawn + [x for x in _rank_directory(directory, job) if x.name not in drawn_names]
    excluded_nodes, draining_nodes = directory.excluded_nodes, directory.draining_nodes
    return sorted(ranked, key=lambda x: (x.node in excluded_nodes, x.node in draining_nodes))


class CentralClient:
    def __init__(
        self,
        create_ssl_context: Callable[[], ssl.SSLContext],
        proxy: str | None,
        get_directory: Callable[[], Directory],
        cell: int = ROOT_CELL,
    ) -> None:
        self._cell = cell
        self._create_ssl_context = create_ssl_context
        self._proxy = proxy
        self._get_directory = get_directory
        self._random = random.Random()
        self._pools: dict[int, ConnectionPool] = {}  # By worker index, which ALPN carries.
        # A worker answered after the last request that reached none.
        self.is_reachable = False
        self.last_problem = ""

    def close(self) -> None:
        for pool in self._pools.values():
            pool.close()

    async def fetch_blob(self, ticket: Ticket, blob: Blob, destination: memoryview) -> None:
        """A lease's ticket is the gateway's only right to a blob. Raise "unavailable"."""
        digests = () if blob.id == ticket.model.id else (blob.digest,)
        offset, hasher = 0, create_hasher()

        def consume_part(part: memoryview) -> None:
            nonlocal offset
            offset += len(part)
            hasher.update(part)

        async def receive_model(connection: Connection, reply: AnyReply) -> None:
            if expect_reply(reply, Body).size != len(destination) - offset:
                raise ConnectionError("the model's size differs from the ticket's")
            await connection.receive_into(destination[offset:], consume_part)

        workers = choose_workers(self._get_directory(), ticket.job, blob.size, self._random)
        try:
            await self._send_request(
                workers, lambda: Download(ticket.text, offset, digests), receive_model
            )
        except LomaraError as error:
            # Other boxes wait for this fetch, and their own tickets may be accepted.
            raise LomaraError("unavailable", f"cannot fetch the model: {error.message}") from error
        if hasher.hexdigest() != blob.digest:
            raise LomaraError("unavailable", f"the fetched model has digest {hasher.hexdigest()}")

    async def put_sum(self, ticket: Ticket, request: PutSum, total: memoryview) -> SumStored:
        """Return the signed report, once the sum with `ticket` is fsynced on f+1 nodes."""

        async def send_sum(connection: Connection, reply: AnyReply) -> SumStored:
            expect_reply(reply, Continue)
            connection.max_header_bytes = MAX_SUM_HEADER_BYTES
            await connection.send_body(total)
            return expect_reply(await receive_reply(connection), SumAccepted).report

        workers = await self._choose_sum_workers(ticket, request.size)
        return await self._send_request(workers, lambda: request, send_sum)

    async def _choose_sum_workers(self, ticket: Ticket, size: int) -> list[WorkerInfo]:
        """As choose_workers, but a large sum avoids a backlog, such as that of a slow node."""
        directory, job, model_size = self._get_directory(), ticket.job, ticket.model.size
        workers = choose_workers(directory, job, size, self._random, model_size)
        if size < HANDSHAKE_BYTES:
            return workers
        drawn_names = {x.name for x in _list_drawn_workers(directory, job, size, model_size)}
        avoided_nodes = {*directory.excluded_nodes, *directory.draining_nodes}
        candidates = [x for x in workers if x.name in drawn_names and x.node not in avoided_nodes]
        del candidates[MAX_BACKLOG_QUERY_COUNT:]
        if len(candidates) < 2 or not all(map(reports_backlog, candidates)):
            return workers
        if (first_size := await self._fetch_backlog(candidates[0])) <= MAX_BACKLOG_BYTES:
            return workers
        sizes = [first_size, *await asyncio.gather(*map(self._fetch_backlog, candidates[1:]))]
        chosen = candidates[sizes.index(min(sizes))]
        return [chosen, *(worker for worker in workers if worker is not chosen)]

    async def _fetch_backlog(self, worker: WorkerInfo) -> float:
        """Return bytes, or infinity without an answer."""
        pool = self._get_pool(worker)
        try:
            async with asyncio.timeout(BACKLOG_TIMEOUT_SECONDS):
                connection, reply = await pool.send_request(_get_address(worker), GetBacklog())
            with pool.use(connection):
                return expect_reply(reply, Backlog).size
        except (OSError, LomaraError):
            return math.inf

    async def probe_workers(self) -> None:
        """Set is_reachable if a worker of some node answers."""
        workers = list({worker.node: worker for worker in self._get_directory().workers}.values())
        sample = self._random.sample(workers, min(len(workers), MAX_PROBE_COUNT))
        await asyncio.gather(*map(self._probe_worker, sample))

    async def _probe_worker(self, worker: WorkerInfo) -> None:
        try:
            connection, _ = await self._get_pool(worker).send_request(
                _get_address(worker), Query("")
            )
            connection.abort()
        except LomaraError:  # The worker refuses the empty ticket.
            self.is_reachable = True
        except OSError as error:
            self.last_problem = f"{_get_address(worker)}: {error!r}"

    async def _send_request(
        self,
        workers: Sequence[WorkerInfo],
        create_request: Callable[[], Request],
        finish: Callable[[Connection, AnyReply], Awaitable[_Result]],
    ) -> _Result:
        """Try one worker of each node in turn, because a node's workers fail together."""
        problem, failed_nodes = "no worker is live", set()
        for worker in workers:
            if worker.node in failed_nodes:
                continue
            pool, address = self._get_pool(worker), _get_address(worker)
            try:
                connection, reply = await pool.send_request(address, create_request())
                self.is_reachable = True
                with pool.use(connection):
                    return await finish(connection, reply)
            except OSError as error:
                problem = f"{address}: {error!r}"
                failed_nodes.add(worker.node)
            except LomaraError as error:
                if error.code not in RETRYABLE_CODES:
                    raise
                problem = f"{address}: {error.message}"
        if failed_nodes:
            self.is_reachable = False
        raise LomaraError("unavailable", problem)

    def _get_pool(self, worker: WorkerInfo) -> ConnectionPool:
        worker_index = int(worker.name.rpartition("/")[2])
        if worker_index not in self._pools:
            context = self._create_ssl_context()
            context.set_alpn_protocols(
                [get_cell_protocol_name(self._cell), get_worker_protocol_name(worker_index)]
            )
            self._pools[worker_index] = ConnectionPool(
                context,
                timeout_seconds=TIMEOUT_SECONDS,
                max_idle_count=MAX_IDLE_COUNT,
                proxy=self._proxy,
            )
        return self._pools[worker_index]
