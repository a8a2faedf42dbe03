"""Storing a blob on f+1 nodes and fetching it from any, around slow, full and dead workers."""

import asyncio
import logging
import math
import random
import secrets
import time
from collections import Counter
from collections.abc import Awaitable, Callable, Collection, Coroutine, Mapping, Sequence
from functools import partial
from typing import Any, NamedTuple

from msgspec.structs import replace

from lomara.config import NodeConfig, get_bulk_offset
from lomara.core.compatibility import reads_fetch_priority
from lomara.protocol.copies import CopyRule
from lomara.protocol.errors import LomaraError
from lomara.protocol.link import MIN_PEER_TIMEOUT_SECONDS, WorkerInfo
from lomara.protocol.placement import HANDSHAKE_BYTES, rank_workers
from lomara.protocol.tensors import create_hasher
from lomara.protocol.values import Blob, create_blob_id
from lomara.storage.copy_plan import CopyPlan
from lomara.transport.connection import Connection
from lomara.transport.link_budget import LINK_BUDGET, TransferPriority, get_priority
from lomara.transport.node_client import NodeTransferClient

logger = logging.getLogger(__name__)

# Real seconds.
PENALTY_SECONDS = 5.0
MIN_HEDGE_SECONDS = 0.25
MIN_RESPONSE_SECONDS = 1.0
MIN_TRANSFER_TIMEOUT_SECONDS = 30.0
# A store waits this long for a second zone, in which the leader ends a failed zone's sessions.
ZONE_TIMEOUT_SECONDS = 8.0
ZONE_RETRY_SECONDS = 0.25
# A copy that takes this many times the recent mean is also started on a spare node.
HEDGE_FACTOR = 4.0
# A large urgent blob goes to the node that took its last copy fastest, on a connection for each
# this many bytes. Under load, connections differ fivefold in speed. See journal/scale.md.
STRIPE_BYTES = 16 * 10**6
MAX_STRIPE_COUNT = 8
# A transfer slower than this, beyond MIN_TRANSFER_TIMEOUT_SECONDS, should use another node.
MIN_BYTES_PER_SECOND = 2e6
MIN_READ_BYTES_PER_SECOND = 100e6
# The fixed cost of a copy, as the number of bytes that take equally long.
_COPY_OVERHEAD_BYTES = 2e6
_INITIAL_SECONDS_PER_BYTE = 1 / 400e6
_SMOOTHING = 0.2
_TIMER_RESOLUTION_SECONDS = 0.1  # The event loop's clock can lag by an iteration.

LocalWriter = Callable[[Blob, memoryview], Awaitable[None]]
WorkerLister = Callable[[], Awaitable[Collection[WorkerInfo]]]


class BlobPatch(NamedTuple):
    """A version patch that turns `base` into the blob being stored."""

    base: Blob
    data: memoryview


def create_blob(cluster_time: float, digest: str, size: int) -> Blob:
    """Name a new blob, which has no copies yet."""
    return Blob(create_blob_id(cluster_time, secrets.token_hex(12)), digest, size, [])


def get_response_timeout(blob: Blob) -> float:
    """Return the real seconds after which a reader prefers another copy to a slow disk."""
    return MIN_RESPONSE_SECONDS + blob.size / MIN_READ_BYTES_PER_SECOND


class ResponseTimeouts:
    """One reader's waits for the first byte of a blob, which double for each worker's attempts.

    A holder keeps reading after its reader has left, so a slow disk is asked again after the
    others, and a stalled one delays the reader by about the time of the slow one.
    """

    def __init__(self, blob: Blob, peer_timeout_seconds: float) -> None:
        # While the leader finds some workers slow, all get as much more time.
        extra_seconds = peer_timeout_seconds - MIN_PEER_TIMEOUT_SECONDS
        self._initial_seconds = get_response_timeout(blob) + extra_seconds
        self._max_seconds = get_transfer_timeout(blob.size)
        self._attempt_counts: Counter[str] = Counter()  # By worker name.
        self._retry_time = math.inf

    @property
    def should_retry(self) -> bool:
        """Whether the last attempt has lasted until a timeout that was below the maximum."""
        return time.monotonic() >= self._retry_time

    def start_attempt(self, worker: WorkerInfo, has_alternative: bool) -> float:
        """Return the attempt's timeout in real seconds."""
        seconds = self._initial_seconds * 2.0 ** self._attempt_counts[worker.name]
        self._attempt_counts[worker.name] += 1
        if has_alternative and seconds < self._max_seconds:
            self._retry_time = time.monotonic() + seconds - _TIMER_RESOLUTION_SECONDS
            return seconds
        self._retry_time = math.inf
        return max(self._initial_seconds, self._max_seconds)


async def receive_blob(
    connection: Connection,
    blob: Blob,
    destination: memoryview,
    record_progress: Callable[[], None] | None = None,
) -> None:
    hasher = create_hasher()

    def consume_part(part: memoryview) -> None:
        hasher.update(part)
        if record_progress:
            record_progress()

    await connection.receive_into(destination, consume_part)
    check_digest(blob, hasher.hexdigest())


def check_digest(blob: Blob, received_digest: str) -> None:
    if received_digest != blob.digest:
        raise LomaraError("corrupt", f"the received bytes of blob {blob.id} have another digest")


class BlobPeers:
    """One process's access to the blob stores of all nodes."""

    def __init__(
        self, config: NodeConfig, is_live: Callable[[WorkerInfo], bool] = lambda worker: True
    ) -> None:
        """is_live is asked before each attempt, as a lost worker would take a whole timeout."""
        self._config = config
        self._is_live = is_live
        insecure = config.cluster.insecure
        self.client = NodeTransferClient(
            None if insecure else config.credentials.create_client_context()
        )
        self._penalty_end_times: dict[str, float] = {}  # By worker name and by node name.
        self._seconds_per_byte = _INITIAL_SECONDS_PER_BYTE
        self._last_seconds_per_byte: dict[str, float] = {}  # Of large copies, by node name.

    def close(self) -> None:
        self.client.close()

    def get_address(self, worker: WorkerInfo) -> str:
        if worker.node != self._config.name:
            return worker.peer_address
        return self._config.get_local_address(get_bulk_offset(int(worker.name.partition("/")[2])))

    def order_workers(
        self,
        key: str,
        workers: Collection[WorkerInfo],
        *,
        get_cost: Callable[[str], float] = lambda node: 0.0,
        worker_key: str | None = None,
    ) -> list[WorkerInfo]:
        """Order by: no recent failure, one per node, this node, its cost, then rank for `key`.

        With worker_key, `key` ranks only the nodes, and worker_key the workers of each.
        """
        by_name = {worker.name: worker for worker in workers}
        ranked = [by_name[name] for name in rank_workers(key, by_name)]
        if worker_key is not None:
            nodes = [worker.node for worker in ranked]
            ranked = [by_name[name] for name in rank_workers(worker_key, by_name)]
            ranked.sort(key=lambda worker: nodes.index(worker.node))
        now = time.monotonic()
        penalized = {name for name, end_time in self._penalty_end_times.items() if end_time > now}
        first_by_node = {
            worker.node: worker for worker in reversed(ranked) if worker.name not in penalized
        }
        return sorted(
            ranked,
            key=lambda worker: (
                worker.name in penalized,
                worker.node in penalized,
                worker is not first_by_node.get(worker.node),
                worker.node != self._config.name,
                get_cost(worker.node),
            ),
        )

    def record_failure(self, worker: WorkerInfo) -> None:
        """The node's other workers probably share the fault, so they lose priority too."""
        end_time = time.monotonic() + PENALTY_SECONDS
        self._penalty_end_times[worker.name] = self._penalty_end_times[worker.node] = end_time

    async def store(
        self,
        blob: Blob,
        data: memoryview,
        workers: Collection[WorkerInfo],
        copy_count: int,
        key: str,
        write_local: LocalWriter | None = None,
        *,
        is_urgent: bool = False,
        fallback_workers: Collection[WorkerInfo] = (),
        zones: Mapping[str, str] | None = None,
        excluded_nodes: Collection[str] = (),
        list_workers: WorkerLister | None = None,
        patch: BlobPatch | None = None,
    ) -> Blob:
        """Return the blob with copy_count distinct nodes that fsynced it, or raise "unavailable".

        `key` is the name of the job. write_local, if given, writes this node's copy.
        fallback_workers get copies only once too many of `workers` have failed. list_workers
        returns the current `workers`, so that a store stops waiting for a zone that is down.
        With `patch`, the holders of its base are preferred, and build their copies from it.
        """
        stripe_count = min(MAX_STRIPE_COUNT, blob.size // STRIPE_BYTES) if is_urgent else 0
        costs = self._last_seconds_per_byte if stripe_count else {}
        if patch:
            costs = costs | dict.fromkeys(patch.base.nodes, 0.0)
        # A full link is divided by workers, so one worker would receive the job's copies more
        # slowly than all of this node's receive its sums. See journal/sum-bursts.md.
        is_spread = LINK_BUDGET.is_limited and blob.size >= HANDSHAKE_BYTES and not is_urgent
        order = partial(
            self.order_workers,
            key,
            get_cost=lambda node: costs.get(node, math.inf),
            worker_key=blob.id if is_spread else None,
        )
        rule = CopyRule(copy_count, zones or {})
        plan = CopyPlan(rule, order(workers), order(fallback_workers), excluded_nodes)

        async def update_workers() -> None:
            if zones and list_workers:
                plan.workers = order(await list_workers())

        copy = partial(self._copy, blob, data, write_local, stripe_count, patch)
        await self._run_copies(plan, blob.size + _COPY_OVERHEAD_BYTES, copy, update_workers)
        # This node comes first, which placement.assign_sums relies on.
        return replace(blob, nodes=sorted(plan.holders, key=lambda x: x != self._config.name))

    async def _run_copies(
        self,
        plan: CopyPlan,
        cost_bytes: float,
        copy: Callable[[WorkerInfo], Coroutine[Any, Any, None]],
        update_workers: Callable[[], Awaitable[None]],
    ) -> None:
        first_choices = plan.start_copies(spare_count=0)
        running = {asyncio.create_task(copy(worker)): worker for worker in first_choices}
        errors: dict[str, str] = {}  # By worker name.
        # One for each node that may fail. If this node's own link is slow, each spare slows the
        # other copies, which would start further spares. See journal/faults.md.
        spare_count, max_spare_count = 0, max(1, plan.copy_count - 1)
        zone_deadline = math.inf
        try:
            while not plan.is_complete:
                running |= {asyncio.create_task(copy(x)): x for x in plan.start_copies(spare_count)}
                if not plan.has_enough_nodes:
                    raise LomaraError(
                        "unavailable",
                        f"fewer than copy_count={plan.copy_count} nodes can store a blob: "
                        + ("; ".join(errors.values()) or "too few are live"),
                    )
                if not plan.has_needed_copy:
                    zone_deadline = min(zone_deadline, time.monotonic() + ZONE_TIMEOUT_SECONDS)
                    if time.monotonic() >= zone_deadline:
                        raise LomaraError(
                            "unavailable",
                            f"a blob needs a copy in a second zone, but {self._config.name} "
                            f"reaches no node of the live zones {plan.list_missing_zones()}: "
                            + "; ".join(errors.values()),
                        )
                    await asyncio.sleep(ZONE_RETRY_SECONDS)
                    await update_workers()
                    plan.retry_unreachable_workers()
                    continue
                finished, _ = await asyncio.wait(
                    running,
                    timeout=MIN_HEDGE_SECONDS + HEDGE_FACTOR * cost_bytes * self._seconds_per_byte,
                    return_when=asyncio.FIRST_COMPLETED,
                )
                # A spare would only share this node's congested link with the copy that is late.
                is_late = not finished and not LINK_BUDGET.is_congested
                spare_count = min(spare_count + is_late, max_spare_count)
                for task in finished:
                    worker = running.pop(task)
                    try:
                        task.result()
                        plan.record_copy(worker)
                    except (OSError, LomaraError) as error:
                        self.record_failure(worker)
                        plan.record_failure(worker, is_unwritable=_is_write_error(error))
                        errors[worker.name] = f"{worker.name}: {error!r}"
                if errors and not plan.is_complete:
                    await update_workers()
            for worker in running.values():
                if worker in first_choices:  # A spare overtook it.
                    self.record_failure(worker)
        finally:
            for task in running:
                task.cancel()
            await asyncio.gather(*running, return_exceptions=True)

    async def fetch(
        self,
        blob: Blob,
        destination: memoryview,
        workers: Collection[WorkerInfo],
        key: str,
        fetch_nodes: Sequence[str] = (),
        record_progress: Callable[[], None] | None = None,
        *,
        asks_own_node: bool = False,
    ) -> None:
        """Fill `destination` with the checked bytes from the first of `workers` that has them.

        Raises "not_found" if every node in blob.nodes denied having it, else "unavailable".
        A transfer that advances is abandoned only for an untried node, and never if the caller
        follows it with record_progress.
        """
        nodes_without_copy = set() if asks_own_node else {self._config.name}
        errors, is_awaited = [], get_priority() is TransferPriority.PUBLICATION
        candidates = self.order_workers(key, workers, get_cost=lambda node: random.random())
        timeouts = ResponseTimeouts(blob, self.client.timeout_seconds)
        for index, worker in enumerate(candidates, 1):
            if worker.node in nodes_without_copy or not self._is_live(worker):
                continue
            other_nodes = {x.node for x in candidates[index:]} - {worker.node, *nodes_without_copy}
            response_seconds = timeouts.start_attempt(worker, bool(other_nodes))
            source = None
            untried_nodes = other_nodes - {other.node for other in candidates[:index]}
            is_limited = untried_nodes and record_progress is None
            transfer_timeout = asyncio.timeout(
                get_transfer_timeout(blob.size) if is_limited else None
            )
            try:
                async with (
                    transfer_timeout,
                    self.client.open_blob(
                        self.get_address(worker),
                        blob,
                        fetch_nodes,
                        response_seconds,
                        0,
                        is_awaited and reads_fetch_priority(worker),
                    ) as source,
                ):
                    await receive_blob(source, blob, destination, record_progress)
                return
            except (OSError, LomaraError) as error:
                errors.append(f"{worker.name}: {error!r}")
                if isinstance(error, LomaraError) and error.code == "not_found":
                    nodes_without_copy.add(worker.node)
                else:
                    self.record_failure(worker)
                    if transfer_timeout.expired() or (source is None and timeouts.should_retry):
                        candidates.append(worker)
        raise LomaraError(
            "not_found" if nodes_without_copy.issuperset(blob.nodes) else "unavailable",
            f"cannot fetch blob {blob.id}: " + ("; ".join(errors) or "no other live node has it"),
        )

    async def _copy(
        self,
        blob: Blob,
        data: memoryview,
        write_local: LocalWriter | None,
        stripe_count: int,
        patch: BlobPatch | None,
        worker: WorkerInfo,
    ) -> None:
        """The connection and the disk each fail without progress, and spares cover a slow node."""
        if write_local is not None and worker.node == self._config.name:
            await write_local(blob, data)
            return
        if not self._is_live(worker):
            raise ConnectionError("the worker's session has ended")
        if patch and worker.node in patch.base.nodes:
            try:
                await self.client.put_patch(self.get_address(worker), blob, *patch)
                return
            except LomaraError as error:
                if _is_write_error(error):
                    raise
                logger.warning("%s gets all of blob %s: %s", worker.name, blob.id, error.message)
        start_time = time.monotonic()
        await self.client.put_blob(self.get_address(worker), blob, data, stripe_count)
        seconds_per_byte = (time.monotonic() - start_time) / (blob.size + _COPY_OVERHEAD_BYTES)
        if blob.size >= STRIPE_BYTES:
            self._last_seconds_per_byte[worker.node] = seconds_per_byte
        # The cap keeps one stall from delaying the spare copies of many later blobs.
        seconds_per_byte = min(seconds_per_byte, HEDGE_FACTOR * self._seconds_per_byte)
        self._seconds_per_byte += _SMOOTHING * (seconds_per_byte - self._seconds_per_byte)


def _is_write_error(error: Exception) -> bool:
    """Whether a copy failed in NodeBlobs.write_copy. A failed connection raises OSError."""
    return isinstance(error, LomaraError) and error.code == "unavailable"


def get_transfer_timeout(size: int) -> float:
    return MIN_TRANSFER_TIMEOUT_SECONDS + size / MIN_BYTES_PER_SECOND


def get_read_timeout(size: int) -> float:
    """Return the real seconds after which a peer that reads `size` stored bytes has failed."""
    return MIN_TRANSFER_TIMEOUT_SECONDS + size / MIN_READ_BYTES_PER_SECOND
