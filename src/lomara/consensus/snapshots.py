"""Compressed, chunked snapshots in etcd, and the trimming of the log behind them."""

import asyncio
import secrets
import time
import zlib
from typing import Literal

import msgspec

from lomara.consensus.checksums import LogCorrupt, extract_payload, put_with_checksum
from lomara.consensus.client import EtcdClient
from lomara.consensus.corruption import decode_json_value
from lomara.consensus.keys import GENERATION_KEY, Head, LogKeys, parse_batch_key
from lomara.consensus.membership import decode_generation
from lomara.consensus.messages import (
    KeyValue,
    compare_same_value,
    compare_unchanged,
    delete_range,
    get_range,
    put_key,
)

TIMEOUT_SECONDS = 5.0
SNAPSHOT_CHUNK_BYTES = 131_072  # An append waits for at most one chunk's write.
# A follower that lags by fewer batches than this continues without loading the snapshot.
RETAINED_BATCH_COUNT = 1000
BATCHES_PER_DELETION = 500
_SEED_INDEX = 1


class Seed(msgspec.Struct):
    """The states with which the empty logs begin."""

    format_version: Literal[1]
    epoch: int
    snapshot: bytes  # Of the root.
    cell_snapshots: list[bytes] = []  # Of the cells from 1.


class SnapshotRecord(msgspec.Struct):
    index: int
    upload_id: str
    chunk_count: int

    def get_chunk_key(self, keys: LogKeys, chunk_index: int) -> bytes:
        return keys.get_chunk_key(self.index, self.upload_id, chunk_index)


class SnapshotStore:
    """Chunks are written first, and one transaction then makes them the current snapshot."""

    def __init__(self, client: EtcdClient, keys: LogKeys) -> None:
        self._client = client
        self._keys = keys

    async def load(self) -> tuple[bytes | None, int]:
        while stored := await self._client.get(self._keys.snapshot, TIMEOUT_SECONDS):
            record = decode_record(stored)
            chunks = []
            for chunk_index in range(record.chunk_count):
                key = record.get_chunk_key(self._keys, chunk_index)
                chunk = await self._client.get(key, TIMEOUT_SECONDS)
                if chunk is None:
                    break
                chunks.append(extract_payload(chunk))
            else:
                try:
                    return await asyncio.to_thread(zlib.decompress, b"".join(chunks)), record.index
                except zlib.error as error:
                    raise LogCorrupt(f"cannot decompress {record}: {error}") from error
            if await self._client.get(self._keys.snapshot, TIMEOUT_SECONDS) == stored:
                raise LogCorrupt(f"chunk {len(chunks)} of {record} is missing")
        return None, 0

    async def save(self, index: int, data: bytes, generation: int) -> None:
        previous = await self._client.get(self._keys.snapshot, TIMEOUT_SECONDS)
        if previous and decode_record(previous).index >= index:
            return
        record = await self._upload(index, data)
        # The deletion also takes the chunks of earlier uploads that failed or lost a race.
        while not previous or decode_record(previous).index < index:
            stored_generation = await self._client.get(GENERATION_KEY, TIMEOUT_SECONDS)
            if decode_generation(stored_generation) != generation:
                return
            await self._client.write(
                [
                    compare_unchanged(self._keys.snapshot, previous),
                    compare_same_value(GENERATION_KEY, stored_generation),
                ],
                [
                    put_with_checksum(self._keys.snapshot, msgspec.json.encode(record)),
                    delete_range(self._keys.get_chunk_key(0), self._keys.get_chunk_key(index)),
                ],
                timeout=TIMEOUT_SECONDS,
            )
            previous = await self._client.get(self._keys.snapshot, TIMEOUT_SECONDS)
        await self._trim_log(index - RETAINED_BATCH_COUNT)
        # etcd's periodic compaction needs a leader that lasts a whole period, so repeated faults
        # can postpone it without bound.
        await self._client.compact_history(TIMEOUT_SECONDS)

    async def begin_log(self, epoch: int, snapshot: bytes) -> None:
        """Does nothing if the log has begun."""
        if await self._client.get(self._keys.head, TIMEOUT_SECONDS):
            return
        record = await self._upload(_SEED_INDEX, snapshot)
        head = Head(epoch=epoch, index=_SEED_INDEX)
        await self._client.write(
            [compare_unchanged(self._keys.head, None)],
            [
                put_with_checksum(self._keys.snapshot, msgspec.json.encode(record)),
                put_key(self._keys.head, self._keys.encode_head(head)),
            ],
            timeout=TIMEOUT_SECONDS,
        )

    async def _upload(self, index: int, data: bytes) -> SnapshotRecord:
        compressed = await asyncio.to_thread(zlib.compress, data, 1)
        offsets = range(0, len(compressed), SNAPSHOT_CHUNK_BYTES)
        record = SnapshotRecord(index, secrets.token_hex(8), len(offsets))
        for chunk_index, offset in enumerate(offsets):
            chunk = compressed[offset : offset + SNAPSHOT_CHUNK_BYTES]
            start_time = time.monotonic()
            operation = put_with_checksum(record.get_chunk_key(self._keys, chunk_index), chunk)
            await self._client.write([], [operation], timeout=TIMEOUT_SECONDS)
            # Half of etcd's time stays free for appends.
            await asyncio.sleep(min(time.monotonic() - start_time, 0.1))
        return record

    async def _trim_log(self, end_index: int) -> None:
        """Delete the batches before end_index, oldest first, in steps that etcd applies quickly."""
        if end_index <= 0:
            return
        first_batch = get_range(
            self._keys.get_batch_key(0), self._keys.get_batch_key(end_index), limit=1
        )
        first = (await self._client.read([first_batch], TIMEOUT_SECONDS)).get_value(0)
        if first is None:
            return
        for start_index in range(parse_batch_key(first.key)[0], end_index, BATCHES_PER_DELETION):
            end_key = self._keys.get_batch_key(min(start_index + BATCHES_PER_DELETION, end_index))
            operation = delete_range(self._keys.get_batch_key(start_index), end_key)
            await self._client.write([], [operation], timeout=TIMEOUT_SECONDS)


async def install_seed(client: EtcdClient, seed: Seed) -> None:
    """Begin the logs that have not begun. The root's is the last, so its head stands for all."""
    for cell, snapshot in reversed(list(enumerate([seed.snapshot, *seed.cell_snapshots]))):
        await SnapshotStore(client, LogKeys(cell)).begin_log(seed.epoch, snapshot)


def decode_record(stored: KeyValue) -> SnapshotRecord:
    return decode_json_value(stored, SnapshotRecord)
