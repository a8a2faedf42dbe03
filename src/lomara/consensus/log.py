"""An epoch-fenced log of opaque batches in etcd."""

import contextlib
import logging
import secrets
import struct
import time
import zlib
from collections.abc import Callable
from typing import NamedTuple

import msgspec

from lomara.config import ClusterConfig, NodeConfig
from lomara.consensus.checksums import (
    LogCorrupt,
    extract_payload,
    has_valid_checksum,
    put_with_checksum,
)
from lomara.consensus.corruption import (
    decode_json_value,
    get_corruption_marker_path,
    read_confirmed_values,
)
from lomara.consensus.endpoints import create_etcd_client, get_client_url
from lomara.consensus.history import ETCD_DIRECTORY_NAME, read_history
from lomara.consensus.keys import (
    CLUSTER_KEY,
    GENERATION_KEY,
    HEAD_KEY,
    Head,
    LogKeys,
    parse_batch_key,
)
from lomara.consensus.membership import decode_cluster, decode_generation
from lomara.consensus.messages import (
    KeyValue,
    compare_same_value,
    compare_unchanged,
    compare_value,
    get_key,
    get_range,
    put_key,
)
from lomara.consensus.renewal import Append
from lomara.consensus.snapshots import Seed, SnapshotStore, decode_record, install_seed
from lomara.leadership.format_headers import lacks_checksum
from lomara.protocol.cells import ROOT_CELL
from lomara.protocol.errors import LomaraError
from lomara.runtime.files import write_file_atomically

logger = logging.getLogger(__name__)

READ_TIMEOUT_SECONDS = 1.0
WRITE_TIMEOUT_SECONDS = 1.5
# While etcd is slow or elects a leader. A successor's writes would be no faster.
SLOW_APPEND_TIMEOUT_SECONDS = 10.0
# etcd limits a request to 1.5 MiB, and some releases limit a gateway response to 4 MiB.
CHUNK_BYTES = 32_768
CHUNKS_PER_WRITE = 16
CHUNKS_PER_READ = 100
# A restore or a forced recovery skips at least this many epochs, more than any history has.
RECOVERY_EPOCH_INCREMENT = 1_000_000
SEED_FILE_NAME = "seed"  # A Seed, in the data directory of a restored coordinator.
CHUNK_HEADER = struct.Struct("<I")  # The number of chunks in the batch.


class LogCompacted(Exception):
    """The log does not continue from the reader's position. Start again with load()."""


class LeadershipLost(Exception):
    """The epoch is over. The batch of the failed append may still be in the log."""


class LogTail(NamedTuple):
    epoch: int  # 0 before the first leader.
    leader: str
    head_index: int
    batches: list[bytes]  # Consecutive from after_index + 1. They may end before head_index.
    head_revision: int = 0  # It also changes while the leader works on its next batch.


class ReplicatedLog:
    """One replica's handle of the log of node_config.cell.

    Every method but append and check_members raises no_quorum when etcd does not answer.
    """

    def __init__(self, node_config: NodeConfig) -> None:
        self._config = node_config
        self._node_name = node_config.name
        self._corrupt_endpoints: set[str] = set()
        self._seed_path = node_config.data_directory / SEED_FILE_NAME
        self._etcd_directory = node_config.data_directory / ETCD_DIRECTORY_NAME
        self._seed_error = ""
        self._client = create_etcd_client(node_config)
        self._keys = LogKeys(node_config.cell)
        self._snapshots = SnapshotStore(self._client, self._keys)
        self._generation = 0  # At the last load.
        self._owned_head: Head | None = None
        self.last_append: Append | None = None  # Since the last load.
        # Called while an append that is past WRITE_TIMEOUT_SECONDS waits for a quorum.
        self.on_quorum_lost: Callable[[], None] = lambda: None

    async def close(self) -> None:
        await self._client.close()

    async def load(self) -> tuple[bytes | None, int]:
        """Return the latest snapshot and the index of the last batch in it, or (None, 0)."""
        self.last_append = None
        await self._install_seed()
        if self._config.cell != ROOT_CELL:
            await self._join_history()
        generation = decode_generation(await self._client.get(GENERATION_KEY, READ_TIMEOUT_SECONDS))
        snapshot = await self._snapshots.load()
        self._generation = generation
        return snapshot

    def avoid_corrupt_member(self, reason: str) -> None:
        """Read from another member than the one that answered last."""
        endpoint = self._client.last_endpoint
        if endpoint not in self._corrupt_endpoints:
            logger.error("cannot use the log of the etcd member at %s: %s", endpoint, reason)
        self._corrupt_endpoints.add(endpoint)
        self._client.switch_endpoint()

    def request_member_repair(self) -> None:
        """Call after a replay up to the head. If the own member failed one, have it replaced."""
        config = self._config
        names = {get_client_url(config, node): node.name for node in config.cluster.coordinators}
        intact_name = names.get(self._client.last_endpoint, config.name)
        if intact_name != config.name and config.name in map(names.get, self._corrupt_endpoints):
            try:
                write_file_atomically(get_corruption_marker_path(config), intact_name.encode())
            except OSError as error:
                logger.error("cannot mark the etcd member as corrupt; restart this node: %s", error)
        self._corrupt_endpoints.clear()

    async def _install_seed(self) -> None:
        """Raises `corrupt` while a restored log is empty and this node cannot begin it."""
        is_restored = self._seed_path.exists()
        with contextlib.suppress(OSError, ValueError):  # The supervisor reports such a disk.
            is_restored = is_restored or read_history(self._etcd_directory).id > 0
        if not is_restored:
            return
        if not await self._client.get(HEAD_KEY, READ_TIMEOUT_SECONDS):
            if self._config.cell != ROOT_CELL:
                raise LomaraError("no_quorum", "the root has not installed the restored logs yet")
            try:
                seed = msgspec.msgpack.decode(self._seed_path.read_bytes(), type=Seed)
            except (OSError, msgspec.DecodeError) as error:
                message = (
                    f"cannot read {self._seed_path} ({error}). Unless another coordinator has that "
                    "file, copy it again from the cluster directory"
                )
                if message != self._seed_error:
                    logger.error(message)
                self._seed_error = message
                raise LomaraError("corrupt", message) from error
            await install_seed(self._client, seed)
        self._seed_path.unlink(missing_ok=True)

    async def _join_history(self) -> None:
        """Begin the log of a cell that is added after a restore or a recovery in that history."""
        reads = [get_key(self._keys.head), get_key(HEAD_KEY)]
        result = await self._client.read(reads, READ_TIMEOUT_SECONDS)
        if result.get_value(0):
            return
        if history_number := decode_head(result.get_value(1)).epoch // RECOVERY_EPOCH_INCREMENT:
            head = Head(epoch=get_first_epoch(history_number, 0))
            await self._client.write(
                [compare_unchanged(self._keys.head, None)],
                [put_key(self._keys.head, self._keys.encode_head(head))],
                timeout=WRITE_TIMEOUT_SECONDS,
            )

    async def save_snapshot(self, index: int, data: bytes) -> None:
        """Store the state after the committed batch `index`, unless a later snapshot exists."""
        await self._snapshots.save(index, data, self._generation)

    async def read_node_list(self) -> ClusterConfig | None:
        """Return None until the first change of the nodes."""
        return decode_cluster(await self._client.get(CLUSTER_KEY, READ_TIMEOUT_SECONDS))

    async def read_head(self) -> Head:
        return decode_head(await self._client.get(self._keys.head, READ_TIMEOUT_SECONDS))

    async def check_members(self) -> bool:
        """Return whether etcd has a quorum, however slow its reads and writes are."""
        return await self._client.check_members(READ_TIMEOUT_SECONDS)

    async def read_snapshot_index(self) -> int:
        stored = await self._client.get(self._keys.snapshot, READ_TIMEOUT_SECONDS)
        return decode_record(stored).index if stored else 0

    async def read(self, after_index: int) -> LogTail:
        """Read the head and, if any exist, at least one batch after after_index, linearizably."""
        batches: list[bytes] = []
        chunks: list[bytes] = []
        stored_chunks: list[KeyValue] = []
        while True:
            head, revision, page = await self._read_page(after_index + 1, len(chunks))
            if head.index < after_index:
                raise LogCompacted(f"the log ends at {head.index}, before {after_index=}")
            if head.index == after_index:
                return LogTail(head.epoch, head.leader, head.index, [], revision)
            if not page or _parse_chunk_key(page[0]) != (after_index + 1, len(chunks)):
                raise LogCompacted(f"the batch after {after_index=} has been trimmed")
            for item in page:
                index, chunk_index = _parse_chunk_key(item)
                # An append that was interrupted leaves surplus chunks, also beyond the head.
                if index > head.index:
                    break
                if (index, chunk_index) != (after_index + len(batches) + 1, len(chunks)):
                    continue
                stored_chunks.append(item)
                payload = extract_payload(item)
                chunks.append(payload[CHUNK_HEADER.size :])
                if (len(chunks),) == CHUNK_HEADER.unpack_from(payload):
                    batches.append(b"".join(chunks))
                    chunks = []
            if batches:
                if any(map(lacks_checksum, batches)):
                    await self._confirm_chunks(stored_chunks)
                return LogTail(head.epoch, head.leader, head.index, batches, revision)

    async def _confirm_chunks(self, chunks: list[KeyValue]) -> None:
        for start in range(0, len(chunks), CHUNKS_PER_READ):
            page = chunks[start : start + CHUNKS_PER_READ]
            if await read_confirmed_values(self._client, [item.key for item in page]) != page:
                raise LomaraError("no_quorum", f"no quorum: no member confirms {page[0].key!r}")

    async def _read_page(self, index: int, chunk_index: int) -> tuple[Head, int, list[KeyValue]]:
        """Return the head, its revision, and the chunks from that one on."""
        # etcd visits every key of a range, whatever the limit, so the range is bounded too.
        end_key = self._keys.get_batch_key(index + CHUNKS_PER_READ)
        operations = [
            get_key(GENERATION_KEY),
            get_key(self._keys.head),
            get_range(self._keys.get_batch_key(index, chunk_index), end_key, CHUNKS_PER_READ),
        ]
        result = await self._client.read(operations, READ_TIMEOUT_SECONDS)
        if decode_generation(result.get_value(0)) != self._generation:
            raise LogCompacted("a forced recovery has replaced the log")
        stored = result.get_value(1)
        return decode_head(stored), stored.mod_revision if stored else 0, result.get_values(2)

    async def acquire(self, expected_epoch: int, expected_head_index: int) -> bool:
        """Become the leader of expected_epoch + 1, if the head is still as expected.

        After no_quorum the log may name this node as the leader, though it cannot append.
        """
        # A comparison with a corrupt value would succeed on its member alone, and fork the log.
        keys = [self._keys.head, GENERATION_KEY]
        stored_head, stored_generation = await read_confirmed_values(self._client, keys)
        head = decode_head(stored_head)
        position = (decode_generation(stored_generation), head.epoch, head.index)
        if position != (self._generation, expected_epoch, expected_head_index):
            return False
        new_head = Head(head.epoch + 1, self._node_name, head.index, secrets.token_hex(8))
        operations = [put_key(self._keys.head, self._keys.encode_head(new_head))]
        if stored_generation and not has_valid_checksum(stored_generation):
            operations.append(put_with_checksum(GENERATION_KEY, b"%d" % self._generation))
        result = await self._client.write(
            [
                compare_unchanged(self._keys.head, stored_head),
                compare_same_value(GENERATION_KEY, stored_generation),
            ],
            operations,
            [get_key(self._keys.head)],
            timeout=WRITE_TIMEOUT_SECONDS,
        )
        if not result.succeeded and decode_head(result.get_value(0)) != new_head:
            return False
        self._owned_head = new_head
        self._record_append(new_head)
        return True

    def _record_append(self, *heads: Head) -> None:
        values = tuple(map(self._keys.encode_head, heads))
        endpoint = self._client.last_endpoint
        self.last_append = Append(time.monotonic(), endpoint, self._keys.head, values)

    async def append(self, epoch: int, index: int, batch: bytes) -> None:
        """Commit batch at index, which follows the head. Calls must not overlap."""
        # Any failure ends the epoch: a different batch must never be offered at this index.
        head, self._owned_head = self._owned_head, None
        if head is None or (epoch, index) != (head.epoch, head.index + 1):
            raise LeadershipLost(f"cannot append at {epoch=}, {index=}; this node owns {head}")
        new_head = msgspec.structs.replace(head, index=index)
        offsets = range(0, max(len(batch), 1), CHUNK_BYTES)
        header = CHUNK_HEADER.pack(len(offsets))
        operations = [
            put_with_checksum(
                self._keys.get_batch_key(index, chunk_index),
                header + batch[start : start + CHUNK_BYTES],
            )
            for chunk_index, start in enumerate(offsets)
        ]
        self._record_append(new_head, head)
        for start in range(0, len(operations), CHUNKS_PER_WRITE):
            end = start + CHUNKS_PER_WRITE
            # An earlier part writes the same head again, which the followers see as progress.
            value = self._keys.encode_head(head if end < len(operations) else new_head)
            try:
                result = await self._client.write(
                    [compare_value(self._keys.head, self._keys.encode_head(head))],
                    [*operations[start:end], put_key(self._keys.head, value)],
                    [get_key(self._keys.head)],
                    timeout=WRITE_TIMEOUT_SECONDS,
                    slow_timeout=SLOW_APPEND_TIMEOUT_SECONDS,
                    on_quorum_lost=self.on_quorum_lost,
                )
                # A comparison also fails when a duplicate of this request has committed.
                actual = new_head if result.succeeded else decode_head(result.get_value(0))
            except LomaraError as error:
                raise LeadershipLost(error.message) from error
            if actual != new_head:
                raise LeadershipLost(f"{actual.leader!r} leads epoch {actual.epoch}, not {epoch}")
        self._owned_head = new_head


def get_first_epoch(history_number: int, last_epoch: int) -> int:
    """Return the epoch that begins a history. It exceeds every epoch of the earlier histories."""
    return max(history_number * RECOVERY_EPOCH_INCREMENT, last_epoch + RECOVERY_EPOCH_INCREMENT)


def decode_head(stored_head: KeyValue | None) -> Head:
    if stored_head is None:
        return Head()
    head = decode_json_value(stored_head, Head)
    if has_valid_checksum(stored_head):
        return head
    # An earlier release stored plain JSON, from log format 3 on with its CRC-32 as one more field.
    content = msgspec.json.encode(head)
    if stored_head.value in (content, b'%s,"checksum":%d}' % (content[:-1], zlib.crc32(content))):
        return head
    raise LogCorrupt(f"the head {stored_head.value!r} does not match its checksum")


def _parse_chunk_key(chunk: KeyValue) -> tuple[int, int]:
    try:
        return parse_batch_key(chunk.key)
    except ValueError as error:
        raise LogCorrupt(f"{chunk.key!r} is not the key of a batch") from error
