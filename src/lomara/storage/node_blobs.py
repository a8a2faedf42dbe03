"""A worker's access to blobs: its memory, then its node's disk, then the other nodes.

A worker stores, lists and deletes only its own cell's blobs. It reads those of every cell on its
node's disk, so a blob's holders have the same names in every cell.
"""

import asyncio
import contextlib
import logging
import math
import time
from collections.abc import Awaitable, Callable, Collection, Iterator
from functools import partial
from pathlib import Path

from lomara.config import NodeConfig, get_cell_directory
from lomara.protocol.errors import LomaraError
from lomara.protocol.health import WorkerHealth
from lomara.protocol.link import (
    CopyLost,
    CopyProgress,
    CopyStored,
    Directory,
    Inventory,
    ListBlobs,
    Report,
    WorkerInfo,
)
from lomara.protocol.placement import find_relay_node, select_storage_workers
from lomara.protocol.tensors import compute_digest
from lomara.protocol.values import Blob
from lomara.runtime.concurrency import BackgroundTasks, SingleFlight, ThreadPool
from lomara.runtime.files import sync_directory
from lomara.storage.blob_store import BLOB_DIRECTORY_NAME, BlobReader, BlobStore
from lomara.storage.buffers import BufferPool
from lomara.storage.disk_threads import DiskThreads
from lomara.storage.health import SLOW_STEP_SECONDS, FailureDetector, SlownessDetector
from lomara.storage.incoming_copy import IncomingCopy
from lomara.storage.memory_cache import MemoryCache
from lomara.storage.peers import (
    BlobPatch,
    BlobPeers,
    create_blob,
    get_response_timeout,
    get_transfer_timeout,
)
from lomara.storage.shared_cache import SharedCache
from lomara.storage.write_monitor import WriteMonitor
from lomara.transport.link_budget import LINK_BUDGET

logger = logging.getLogger(__name__)

DISK_THREAD_COUNT = 16
SCRUB_BYTES_PER_SECOND = 25e6
# Each concurrent repair needs its own connection, whose handshake delays those of new sums.
MAX_CONCURRENT_REPAIR_COUNT = 4
# Real seconds. Most sums are deleted before they are old enough to be scrubbed.
SCRUB_INTERVAL_SECONDS = 15.0
DIRECTORY_CHECK_SECONDS = 0.5
DELETION_DELAY_SECONDS = 0.2
PROBE_INTERVAL_SECONDS = 1.0
PROBE_SECONDS = 15.0  # Of a speed probe. Latency would dominate a shorter one.
_MIN_SCRUB_PAUSE_SECONDS = 0.02
_ABANDONED_FILE_SECONDS = 3600.0
_MIN_RELAY_TIMEOUT_SECONDS = 2.0
_MIN_RELAY_BYTES_PER_SECOND = 20e6
_MAX_INLINE_DIGEST_BYTES = 4 << 20  # Hashed in less time than the handover to a thread takes.
_STALLED_DISK_PROBLEM = "its disk does not answer"


async def describe_blob(data: memoryview, cluster_time: float) -> Blob:
    """Name `data` as a new blob, which has no copies yet."""
    if len(data) <= _MAX_INLINE_DIGEST_BYTES:
        digest = compute_digest(data)
    else:
        digest = await asyncio.to_thread(compute_digest, data)
    return create_blob(cluster_time, digest, len(data))


class NodeBlobs:
    """`key` is always the name of the blob's job, which selects the preferred workers."""

    def __init__(
        self,
        config: NodeConfig,
        buffers: BufferPool,
        cache_bytes: int,
        get_directory: Callable[[], Directory],
        send_report: Callable[[Report], None],
    ) -> None:
        self.durable_bytes = 0  # Written and fsynced by this worker.
        self._config = config
        self._node = config.name
        self._buffers = buffers
        self._get_directory = get_directory
        self._send_report = send_report
        self._threads = DiskThreads("disk", DISK_THREAD_COUNT)
        self._failures = FailureDetector()
        self._slowness = SlownessDetector()
        self._overdue_bytes = 0  # Of the largest overdue blob since a probe was fast enough.
        self._is_slow_without_work = False
        self._unreported_times: list[float] = []  # Cluster times.
        self._store = BlobStore(self._get_blob_directory(config.cell))
        self._writes = WriteMonitor(self._store)
        self._shared_cache = None
        if config.total_worker_count > 1:
            self._shared_cache = SharedCache(config.cache_directory, buffers, self._threads)
        self.memory_cache = MemoryCache(cache_bytes, buffers)
        self.peers = BlobPeers(config, self._is_live)
        self._reads: SingleFlight[memoryview] = SingleFlight()
        self._loads: SingleFlight[memoryview] = SingleFlight()
        self._held_loads: SingleFlight[memoryview] = SingleFlight()
        self._deleted_ids: list[str] = []  # Their files await the next deletion.
        self._repair_ids: set[str] = set()  # Of the repairs that run or wait.
        self._progress_time = 0.0  # Monotonic, of the last CopyProgress.
        # A listing that waited behind a backlog of writes would make the disk look failed.
        self._inventory_thread = ThreadPool("inventory", 1)
        self._inventory_lock = asyncio.Lock()
        self._inventory_order: ListBlobs | None = None  # The latest one.
        self._repair_slots = asyncio.Semaphore(MAX_CONCURRENT_REPAIR_COUNT)
        self._tasks = BackgroundTasks()

    def _get_blob_directory(self, cell: int) -> Path:
        return get_cell_directory(self._config.data_directory, cell) / BLOB_DIRECTORY_NAME

    def _is_live(self, worker: WorkerInfo) -> bool:
        return any(other.name == worker.name for other in self._get_directory().workers)

    async def close(self) -> None:
        await self._tasks.close()
        self.peers.close()
        self._threads.close()
        self._inventory_thread.close()

    def get_health(self) -> WorkerHealth:
        is_slow = self._slowness.is_slow or self._overdue_bytes > 0
        is_slow |= self._threads.max_step_seconds > SLOW_STEP_SECONDS
        return WorkerHealth(
            _STALLED_DISK_PROBLEM if self._threads.is_stalled else self._failures.message,
            "it stores blobs slowly; check its disk and its network" if is_slow else "",
            min(self._unreported_times, default=None),
            is_slow_without_work=self._is_slow_without_work,
            disk_problem=self._writes.problem,
        )

    @contextlib.contextmanager
    def hold_horizon(self, cluster_time: float) -> Iterator[None]:
        """Keep the blobs created since cluster_time referenceable, however long the block takes."""
        self._unreported_times.append(cluster_time)
        try:
            yield
        finally:
            self._unreported_times.remove(cluster_time)

    async def run_probes(self, get_cluster_time: Callable[[], float]) -> None:
        """An excluded worker gets no work that shows its recovery. A probe's blob is an orphan."""
        while True:
            await asyncio.sleep(PROBE_INTERVAL_SECONDS)
            if self._failures.is_probe_due:
                try:
                    await self._store_copies(memoryview(b"probe"), get_cluster_time(), self._node)
                    self._failures.record_success(is_probe=True)
                except LomaraError as error:
                    self._record_store_failure(error)
            elif self._overdue_bytes and not (self._slowness.is_slow or self._failures.message):
                await self._probe_speed(get_cluster_time())

    async def check_disk(self) -> None:
        if not self._threads.is_stalled:  # get_health reports that.
            with contextlib.suppress(TimeoutError):
                await self._threads.run(self._writes.check_disk)

    async def run_disk_checks(self) -> None:
        while True:
            await self.check_disk()
            await asyncio.sleep(PROBE_INTERVAL_SECONDS)

    async def _probe_speed(self, cluster_time: float) -> None:
        """Remain slow unless a probe has the rate that the overdue blob needed."""
        bytes_per_second = self._overdue_bytes / get_transfer_timeout(self._overdue_bytes)
        size = min(self._overdue_bytes, math.ceil(PROBE_SECONDS * bytes_per_second))
        was_idle = not self._unreported_times
        try:
            async with asyncio.timeout(size / bytes_per_second):
                await self._store_copies(memoryview(bytes(size)), cluster_time, self._node)
        except TimeoutError:
            self._is_slow_without_work |= was_idle and not self._unreported_times
            self._slowness.record_slow_operation()
            return
        except LomaraError:  # It shows no speed, and real stores report such a failure quickly.
            pass
        self._overdue_bytes, self._is_slow_without_work = 0, False

    def _record_store_failure(self, error: LomaraError) -> None:
        directory = self._get_directory()
        if len({worker.node for worker in directory.workers}) >= directory.copy_count:
            self._failures.record_failure(error.message)

    async def store(
        self,
        data: memoryview,
        cluster_time: float,
        key: str,
        *,
        is_urgent: bool = False,
        blob: Blob | None = None,
        patch: BlobPatch | None = None,
    ) -> Blob:
        """Fsync `data`, which must never change again, on f+1 nodes; or raise "unavailable".

        `blob` is the result of describe_blob, if the caller has already named the data.
        """
        max_seconds, start_time = get_transfer_timeout(len(data)), time.monotonic()
        if self._is_queue_shared():
            max_seconds = math.inf
        try:
            with self.hold_horizon(cluster_time), self._slowness.track_operation(max_seconds):
                blob = await self._store_copies(data, cluster_time, key, is_urgent, blob, patch)
        except LomaraError as error:
            self._record_store_failure(error)
            raise
        finally:
            if time.monotonic() - start_time > max_seconds:
                self._overdue_bytes = max(self._overdue_bytes, len(data))
        self._failures.record_success()
        return blob

    def _is_queue_shared(self) -> bool:
        """Whether a link is full, and every copy needs every node, so an exclusion cannot help."""
        if not LINK_BUDGET.is_limited:
            return False
        directory = self._get_directory()
        return len({worker.node for worker in directory.workers}) <= directory.copy_count

    async def _store_copies(
        self,
        data: memoryview,
        cluster_time: float,
        key: str,
        is_urgent: bool = False,
        blob: Blob | None = None,
        patch: BlobPatch | None = None,
    ) -> Blob:
        blob = blob or await describe_blob(data, cluster_time)
        directory = self._get_directory()
        workers, fallback_workers = self._select_workers()
        return await self.peers.store(
            blob,
            data,
            workers,
            directory.copy_count,
            key,
            self.write_copy,
            is_urgent=is_urgent,
            fallback_workers=fallback_workers,
            zones=directory.zones,
            excluded_nodes=directory.excluded_nodes,
            list_workers=self._list_workers,
            patch=patch,
        )

    def _select_workers(self) -> tuple[list[WorkerInfo], list[WorkerInfo]]:
        directory = self._get_directory()
        return select_storage_workers(
            directory.workers, directory.draining_nodes, directory.copy_count
        )

    async def _list_workers(self) -> list[WorkerInfo]:
        return self._select_workers()[0]

    def create_incoming_copy(self) -> IncomingCopy:
        return IncomingCopy(self._store.directory, self._call_disk)

    async def _call_disk(self, function: Callable[[], None]) -> None:
        try:
            await self._threads.run(function)
        except OSError as error:
            raise LomaraError(
                "unavailable", f"node {self._node} cannot store a blob: {error.strerror}"
            ) from error

    async def write_copy(self, blob: Blob, data: memoryview) -> None:
        def write_file() -> None:
            with self._writes.track_write(blob.size):
                self._store.write(blob, data)

        await self._call_disk(write_file)
        self.durable_bytes += blob.size
        self.memory_cache.add(blob.id, data)

    async def load(
        self, blob: Blob, key: str, *, is_shared: bool = False, is_for_peer: bool = False
    ) -> memoryview:
        """Return the checked bytes. is_shared says that many workers load this blob.

        A load with is_for_peer has no fallback relay, so that no request returns to its sender.
        """
        data = self.memory_cache.get(blob.id)
        if data is None:
            load = partial(self._load, blob, key, is_shared, is_for_peer)
            data = await self._loads.run(blob.id, load)
        return data

    async def load_local(self, blob: Blob) -> memoryview:
        """Like `load`, but raise "not_found" instead of asking another node."""
        data = self.memory_cache.get(blob.id)
        if data is None:
            data = await self._reads.run(blob.id, partial(self._read_any_copy, blob))
            self.memory_cache.add(blob.id, data)
        return data

    async def load_held_blob(self, blob: Blob, holder: WorkerInfo) -> memoryview:
        """Load a blob that has no copy yet, from the memory of the worker that made it."""

        async def fetch_blob() -> memoryview:
            data = self._buffers.allocate(blob.size)
            await self.peers.fetch(blob, data, [holder], blob.id, asks_own_node=True)
            self.memory_cache.add(blob.id, data)
            return data

        if (data := self.memory_cache.get(blob.id)) is None:
            data = await self._held_loads.run(blob.id, fetch_blob)
        return data

    async def repair_copy(
        self,
        blob: Blob,
        progress_seconds: float | None = None,
        derive: Callable[[], Awaitable[memoryview]] | None = None,
    ) -> None:
        """A failure needs no report, because the leader repeats the order.

        `derive` returns the checked bytes of a blob that no node has.
        """
        if blob.id in self._repair_ids:
            return
        self._repair_ids.add(blob.id)
        report_progress = partial(self._report_progress, progress_seconds)
        try:
            async with self._repair_slots:
                if not await self._has_intact_copy(blob):
                    data = self.memory_cache.get(blob.id)
                    if data is None and derive:
                        data = await derive()
                    elif data is None:
                        data = await self._fetch(blob, blob.id, False, report_progress)
                    await self.write_copy(blob, data)
                    self.memory_cache.remove(blob.id)
            report_progress()
            self._send_report(CopyStored(blob.id))
        except LomaraError as error:
            logger.warning("cannot repair a copy: %s", error.message)
        finally:
            self._repair_ids.remove(blob.id)

    async def delete(self, blob_ids: Collection[str]) -> None:
        """One call deletes the files of all calls in the next DELETION_DELAY_SECONDS.

        Each round's deletions would otherwise take a thread while its next downloads start.
        """
        for blob_id in blob_ids:
            self.memory_cache.remove(blob_id)
        is_first_call = bool(blob_ids) and not self._deleted_ids
        self._deleted_ids += blob_ids
        if is_first_call:
            await asyncio.sleep(DELETION_DELAY_SECONDS)
            blob_ids, self._deleted_ids = self._deleted_ids, []
            with contextlib.suppress(TimeoutError):  # A later inventory finds the files again.
                await self._threads.run(self._delete_files, blob_ids)

    async def report_inventory(self, order: ListBlobs) -> None:
        """A failure needs no report, because the leader counts no copy without an inventory."""
        self._inventory_order = order
        async with self._inventory_lock:
            if order is not self._inventory_order:
                return
            try:
                blob_ids = await self._inventory_thread.run(self._store.list_ids)
                # The kernel can list a directory from its cache.
                problem = _STALLED_DISK_PROBLEM if self._threads.is_stalled else ""
            except OSError as error:
                logger.error("cannot list the blobs: %s", error)
                if not isinstance(error, FileNotFoundError):
                    return
                # Creating it again could put blobs under the mount point of a missing disk.
                problem = "its blob directory is missing; repair its disk and restart `lomara node`"
                blob_ids = []
            self._send_report(Inventory(order.requested_time, blob_ids, problem))

    async def watch_directory(self) -> None:
        """Report a lost, exchanged or stalled disk ahead of the leader's next request."""
        previous_status: tuple[object, bool] = (None, False)
        while True:
            inode = await self._inventory_thread.run(self._store.find_directory_inode)
            status = (inode, self._threads.is_stalled)
            if status != previous_status and self._inventory_order:
                await self.report_inventory(self._inventory_order)
            previous_status = status
            await asyncio.sleep(DIRECTORY_CHECK_SECONDS)

    async def run_scrub(self) -> None:
        """Check every stored blob, over and over. One worker of each node runs this."""
        while True:
            try:
                await self.scrub_blobs(SCRUB_INTERVAL_SECONDS)
                await self._threads.run(self._store.delete_temporary_files, _ABANDONED_FILE_SECONDS)
                if self._shared_cache is not None:
                    await self._threads.run(self._shared_cache.delete_old_files)
            except OSError as error:
                logger.warning("the scrub failed: %s", error)
            await asyncio.sleep(SCRUB_INTERVAL_SECONDS)

    async def scrub_blobs(self, min_age_seconds: float) -> None:
        for blob_id in await self._threads.run(self._store.list_ids, min_age_seconds):
            if self._threads.is_stalled:  # Another blocked thread would delay the other calls.
                return
            size, digests = 0, self._inventory_order.digests if self._inventory_order else {}
            with contextlib.suppress(LomaraError):
                size = len(await self._read_copy(blob_id, digests.get(blob_id)))
            await asyncio.sleep(_MIN_SCRUB_PAUSE_SECONDS + size / SCRUB_BYTES_PER_SECOND)

    def _delete_files(self, blob_ids: Collection[str]) -> None:
        self._store.delete(blob_ids)
        if self._shared_cache is not None:
            self._shared_cache.store.delete(blob_ids)

    async def _read_copy(self, blob_id: str, digest: str | None) -> memoryview:
        """Read this node's copy. A corrupt or unreadable one is reported, and is then not found.

        Its file stays until a checked copy replaces it: it may be the last, and readable later.
        """
        try:
            return await self._threads.run(
                self._store.read, blob_id, digest, self._buffers.allocate
            )
        except OSError as error:
            raise LomaraError("unavailable", f"cannot read blob {blob_id}: {error}") from error
        except LomaraError as error:
            if error.code != "corrupt":
                raise
            logger.error("%s; this copy no longer counts", error.message)
            self._send_report(CopyLost(blob_id))
            raise LomaraError("not_found", error.message) from error

    async def _read_any_copy(self, blob: Blob) -> memoryview:
        """Read this cell's copy, or else another cell's, whose own scrub reports any damage."""
        try:
            return await self._read_copy(blob.id, blob.digest)
        except LomaraError as error:
            if error.code == "not_found" and self._config.cluster.cell_count > 1:
                with contextlib.suppress(OSError):
                    data = await self._threads.run(self._find_other_cells_copy, blob)
                    if data is not None:
                        return data
            raise

    def _find_other_cells_copy(self, blob: Blob) -> memoryview | None:
        for cell in set(range(self._config.cluster.cell_count)) - {self._config.cell}:
            with contextlib.suppress(LomaraError):
                reader = BlobReader(self._get_blob_directory(cell))
                return reader.read(blob.id, blob.digest, self._buffers.allocate)
        return None

    async def _has_intact_copy(self, blob: Blob) -> bool:
        try:
            await self._threads.run(self._store.read, blob.id, blob.digest, self._buffers.allocate)
            await self._threads.run(sync_directory, self._store.directory)
        except (OSError, LomaraError):
            return False
        return True

    def _report_progress(self, interval_seconds: float | None) -> None:
        now = time.monotonic()
        if interval_seconds is not None and now >= self._progress_time + interval_seconds:
            self._progress_time = now
            self._send_report(CopyProgress(list(self._repair_ids)))

    async def _load(self, blob: Blob, key: str, is_shared: bool, is_for_peer: bool) -> memoryview:
        if self._node in blob.nodes:
            with contextlib.suppress(LomaraError, TimeoutError):
                async with asyncio.timeout(get_response_timeout(blob)):
                    return await self.load_local(blob)
        cache = self._shared_cache if is_shared else None
        data = await cache.read_or_claim(blob) if cache else None
        if data is None:
            try:
                data = await self._fetch(blob, key, is_shared, is_for_peer=is_for_peer)
            finally:
                if cache is not None:
                    self._tasks.start(cache.finish_fetch(blob, data))
        self.memory_cache.add(blob.id, data)
        return data

    async def _fetch(
        self,
        blob: Blob,
        key: str,
        is_shared: bool,
        record_progress: Callable[[], None] | None = None,
        *,
        is_for_peer: bool = False,
    ) -> memoryview:
        directory = self._get_directory()
        workers = directory.workers
        for worker in workers:
            if worker.node in directory.excluded_nodes:  # It is then asked last.
                self.peers.record_failure(worker)
        data = self._buffers.allocate(blob.size)
        if is_shared:
            relay_node = find_relay_node(blob, self._node, {worker.node for worker in workers})
            relays = [worker for worker in workers if worker.node == relay_node]
            if await self._fetch_from_relay(blob, data, relays):
                return data
        holders = [worker for worker in workers if worker.node in blob.nodes]
        try:
            await self.peers.fetch(blob, data, holders, key, record_progress=record_progress)
        except LomaraError as error:
            # blob.nodes can be older than a repair that moved the copies.
            with contextlib.suppress(LomaraError):
                return await self.load_local(blob)
            others = [worker for worker in workers if worker.node not in blob.nodes]
            with contextlib.suppress(LomaraError):
                await self.peers.fetch(blob, data, others, key, record_progress=record_progress)
                return data
            if error.code == "unavailable":
                # A worker without the model gets no upload, so no store shows that it is cut off.
                self._failures.request_probe()
                # The probe succeeds if only the links to the holders are broken.
                may_relay = is_shared and holders and not is_for_peer
                if may_relay and await self._fetch_from_relay(blob, data, others):
                    return data
            raise error
        return data

    async def _fetch_from_relay(
        self, blob: Blob, destination: memoryview, relays: list[WorkerInfo]
    ) -> bool:
        if not relays:
            return False
        # Nodes whose directories differ can wait for each other; the timeout ends that.
        timeout_seconds = _MIN_RELAY_TIMEOUT_SECONDS + blob.size / _MIN_RELAY_BYTES_PER_SECOND
        try:
            async with asyncio.timeout(timeout_seconds):
                await self.peers.fetch(blob, destination, relays, blob.id, blob.nodes)
        except (TimeoutError, LomaraError):
            return False
        return True
