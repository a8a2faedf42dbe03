"""Compares the etcd members' databases, which finds corruption that no coordinator has read.

Only records that do not change meanwhile are compared, so intact members never differ. Where
members do, the copy with the fewest defects is preferred, and then the most frequent one. Between
equal ranks, the local WAL decides on a batch: unlike the database, it has checksums.
"""

import asyncio
import contextlib
import itertools
import zlib
from collections.abc import Awaitable, Callable, Iterable, Sequence
from pathlib import Path
from typing import NamedTuple, TypeVar

import xxhash

from lomara.config import ClusterConfig
from lomara.consensus.client import NO_OPERATION, EtcdClient, EtcdError
from lomara.consensus.corruption import TIMEOUT_SECONDS, LogCorrupt, decode_json_value
from lomara.consensus.keys import (
    AUDIT_PREFIX,
    CLUSTER_KEY,
    GENERATION_KEY,
    HEAD_KEY,
    MEMBERSHIP_LOCK_KEY,
    SNAPSHOT_KEY,
    encode_head,
    get_batch_key,
)
from lomara.consensus.log import CHUNK_HEADER, decode_head
from lomara.consensus.membership import decode_cluster, decode_generation, decode_lock
from lomara.consensus.messages import KeyValue, TransactionResult, get_key, get_range
from lomara.consensus.snapshots import SnapshotRecord, decode_record
from lomara.consensus.wal import find_logged_puts
from lomara.core.state import AuditEntry
from lomara.leadership.checksums import extract_payload
from lomara.protocol.errors import LomaraError

PAGE_TIMEOUT_SECONDS = 5.0
KEYS_PER_PAGE = 16  # This many snapshot chunks fit in one response.
MAX_DISPUTED_CHUNK_COUNT = 16  # Of one member, that are searched for in the WAL.
_KEYS = (HEAD_KEY, SNAPSHOT_KEY, CLUSTER_KEY, MEMBERSHIP_LOCK_KEY, GENERATION_KEY)

Result = TypeVar("Result")
_Values = dict[bytes, KeyValue | None]


class ScrubResult(NamedTuple):
    """A member that did not answer is in neither list."""

    intact_endpoints: list[str]
    corrupt_endpoints: list[str]


class _Copy(NamedTuple):
    content: object
    defect_count: int
    chunks: frozenset[tuple[bytes, bytes]] = frozenset()  # The keys and values of a log's batches.


async def compare_members(
    client: EtcdClient,
    endpoints: Sequence[str],
    cluster: ClusterConfig,
    *,
    include_log: bool = False,
    etcd_directory: Path | None = None,
) -> ScrubResult:
    """Compare the voters of endpoints[0]'s etcd cluster. `cluster` is the local cluster.toml.

    With include_log, also transfer the snapshot and the batches after it. etcd_directory is the
    local member's, which need not run.
    """
    first, second = await _read_keys_twice(client, list(dict.fromkeys(endpoints)))
    keys = [
        key
        for key in sorted({key for values in second.values() for key in values})
        if all(first[url].get(key) == second[url].get(key) for url in second)
    ]
    expected_keys = [key for key in keys if any(values.get(key) for values in second.values())]
    # The reads are linearizable, so a member below this position has skipped a committed append.
    min_position = max(filter(None, map(_get_position, first.values())), default=(0, 0))
    result = _rank_copies(
        {
            url: _Copy(
                [values.get(key) for key in keys],
                sum(not _is_valid(key, values.get(key), cluster) for key in expected_keys)
                + ((_get_position(values) or min_position) < min_position),
            )
            for url, values in second.items()
        }
    )
    if include_log and len(second) > 1 and not result.corrupt_endpoints:
        with contextlib.suppress(LogCorrupt):  # No member has a better head or snapshot record.
            copies = await _read_logs(client, second)
            result = _rank_copies(copies)
            if etcd_directory:
                result = await _prefer_logged_copies(result, copies, etcd_directory)
    return result


async def find_intact_endpoint(
    client: EtcdClient, endpoints: Sequence[str], cluster: ClusterConfig
) -> str:
    """Return endpoints[0], unless another member has a better node list, lock or head."""
    result = await compare_members(client, endpoints, cluster)
    return next(iter(result.intact_endpoints), endpoints[0])


def _rank_copies(copies: dict[str, _Copy]) -> ScrubResult:
    ranks = {url: (-x.defect_count, list(copies.values()).count(x)) for url, x in copies.items()}
    intact_endpoints = [url for url, rank in ranks.items() if rank == max(ranks.values())]
    return ScrubResult(intact_endpoints, [url for url in ranks if url not in intact_endpoints])


async def _prefer_logged_copies(
    result: ScrubResult, copies: dict[str, _Copy], etcd_directory: Path
) -> ScrubResult:
    """Decide between intact_endpoints whose batches differ, as those without a checksum can."""
    chunks = {url: copies[url].chunks for url in result.intact_endpoints}
    disputed = {
        url: sorted(own - own.intersection(*chunks.values()))[:MAX_DISPUTED_CHUNK_COUNT]
        for url, own in chunks.items()
    }
    if not (puts := set(itertools.chain(*disputed.values()))):
        return result
    logged_puts = await asyncio.to_thread(find_logged_puts, etcd_directory, puts)
    counts = {url: len(own & logged_puts) for url, own in chunks.items()}
    intact_endpoints = [url for url, count in counts.items() if count == max(counts.values())]
    return ScrubResult(intact_endpoints, [url for url in copies if url not in intact_endpoints])


async def _read_members(
    endpoints: Iterable[str], read_member: Callable[[str], Awaitable[Result]]
) -> dict[str, Result]:
    async def try_member(url: str) -> tuple[str, Result] | None:
        with contextlib.suppress(EtcdError):
            return url, await read_member(url)
        return None

    return dict(filter(None, await asyncio.gather(*map(try_member, endpoints))))


async def _read_keys_twice(
    client: EtcdClient, endpoints: list[str]
) -> tuple[dict[str, _Values], dict[str, _Values]]:
    audit_range = get_range(AUDIT_PREFIX, AUDIT_PREFIX + b"\xff", limit=0)  # 0: no limit.
    request = {"success": [*map(get_key, _KEYS), audit_range, NO_OPERATION]}
    cluster_ids: dict[str, int] = {}

    async def read_keys(url: str) -> _Values:
        result = await client.call(url, "kv/txn", request, TransactionResult, TIMEOUT_SECONDS)
        if cluster_ids.setdefault(url, result.header.cluster_id) != result.header.cluster_id:
            raise EtcdError(f"{url} has joined another etcd cluster")
        values: _Values = {item.key: item for item in result.get_values(len(_KEYS))}
        return values | {key: result.get_value(index) for index, key in enumerate(_KEYS)}

    first = await _read_members(endpoints, read_keys)
    first = {x: first[x] for x in first if cluster_ids[x] == cluster_ids.get(endpoints[0])}
    return first, await _read_members(first, read_keys)


def _get_position(values: _Values) -> tuple[int, int] | None:
    """Return the head's epoch and index if a checksum confirms them."""
    with contextlib.suppress(LogCorrupt):
        head = decode_head(stored := values[HEAD_KEY])
        if stored and stored.value == encode_head(head):
            return head.epoch, head.index
    return None


def _is_valid(key: bytes, stored: KeyValue | None, cluster: ClusterConfig) -> bool:
    decoders: dict[bytes, Callable[[KeyValue], object]] = {
        HEAD_KEY: decode_head,
        SNAPSHOT_KEY: decode_record,
        MEMBERSHIP_LOCK_KEY: decode_lock,
        GENERATION_KEY: decode_generation,
    }
    if stored is None or stored.key != key:
        return False
    try:
        if key == CLUSTER_KEY:
            return decode_cluster(stored) == cluster
        if key not in decoders:
            return key == AUDIT_PREFIX + decode_json_value(stored, AuditEntry).request_id.encode()
        decoders[key](stored)
    except LogCorrupt:
        return False
    return True


async def _read_logs(client: EtcdClient, members: dict[str, _Values]) -> dict[str, _Copy]:
    head = decode_head(next(iter(members.values()))[HEAD_KEY])

    async def read_range(url: str, start_key: bytes, end_key: bytes) -> list[KeyValue]:
        items: list[KeyValue] = []
        while True:
            reads = [get_key(SNAPSHOT_KEY), get_range(start_key, end_key, KEYS_PER_PAGE)]
            request = {"success": [*reads, NO_OPERATION]}
            result = await client.call(
                url, "kv/txn", request, TransactionResult, PAGE_TIMEOUT_SECONDS
            )
            if result.get_value(0) != members[url][SNAPSHOT_KEY]:
                raise EtcdError(f"{url} has a later snapshot")
            items += result.get_values(1)
            if len(result.get_values(1)) < KEYS_PER_PAGE:
                return items
            start_key = items[-1].key + b"\0"

    async def read_log(url: str) -> _Copy:
        stored_record = members[url][SNAPSHOT_KEY]
        record = decode_record(stored_record) if stored_record else SnapshotRecord(0, "", 0)
        snapshot = await read_range(url, *map(record.get_chunk_key, (0, record.chunk_count)))
        batches = await read_range(url, *map(get_batch_key, (record.index + 1, head.index + 1)))
        return await asyncio.to_thread(_check_log, record, snapshot, batches, head.index)

    return await _read_members(members, read_log)


def _check_log(
    record: SnapshotRecord, snapshot: list[KeyValue], batches: list[KeyValue], head_index: int
) -> _Copy:
    hasher = xxhash.xxh3_128()
    for chunk in snapshot + batches:
        hasher.update(chunk.key + chunk.value)
    groups = itertools.groupby(batches, key=lambda chunk: chunk.key.rpartition(b"/")[0])
    valid_count = sum(_is_batch_valid(list(chunks)) for _, chunks in groups)
    defect_count = abs(head_index - record.index - valid_count) + abs(
        record.chunk_count - len(snapshot)
    )
    try:
        zlib.decompress(b"".join(chunk.value for chunk in snapshot))
    except zlib.error:  # Also on every member of a log without a snapshot.
        defect_count += 1
    return _Copy(hasher.digest(), defect_count, frozenset((x.key, x.value) for x in batches))


def _is_batch_valid(chunks: list[KeyValue]) -> bool:
    chunk_count = int.from_bytes(chunks[0].value[: CHUNK_HEADER.size], "little")
    batch = b"".join(chunk.value[CHUNK_HEADER.size :] for chunk in chunks[:chunk_count])
    if chunk_count > len(chunks):
        return False
    try:
        extract_payload(batch)
    except LomaraError:
        return False
    return True
