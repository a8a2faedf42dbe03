"""Compares the etcd members' databases, which finds corruption that no coordinator has read.

A member is corrupt if it has fewer values with a valid checksum than another. No checksum shows a
changed revision or an outdated value, so among the remaining members the majority decides those.
Only records that do not change meanwhile are compared, so intact members never differ.
"""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Iterable, Sequence
from typing import NamedTuple, TypeVar

from lomara.config import ClusterConfig
from lomara.consensus.checksums import LogCorrupt, has_valid_checksum
from lomara.consensus.client import NO_OPERATION, EtcdClient, EtcdError
from lomara.consensus.corruption import TIMEOUT_SECONDS
from lomara.consensus.keys import (
    AUDIT_PREFIX,
    CLUSTER_KEY,
    GENERATION_KEY,
    MEMBERSHIP_LOCK_KEY,
    SERIAL_PREFIX,
    LogKeys,
    list_log_keys,
)
from lomara.consensus.log import decode_head
from lomara.consensus.membership import decode_cluster
from lomara.consensus.messages import KeyValue, TransactionResult, get_key, get_range
from lomara.consensus.snapshots import SnapshotRecord, decode_record

PAGE_TIMEOUT_SECONDS = 5.0
KEYS_PER_PAGE = 16  # This many snapshot chunks fit in one response.
_SHARED_KEYS = (CLUSTER_KEY, MEMBERSHIP_LOCK_KEY, GENERATION_KEY)
_PREFIXES = (AUDIT_PREFIX, SERIAL_PREFIX)

Result = TypeVar("Result")
_Values = dict[bytes, KeyValue | None]


class ScrubResult(NamedTuple):
    """A member that did not answer is in neither list."""

    intact_endpoints: list[str]
    corrupt_endpoints: list[str]


async def compare_members(
    client: EtcdClient,
    endpoints: Sequence[str],
    cluster: ClusterConfig,
    *,
    include_log: bool = False,
) -> ScrubResult:
    """Compare the voters of endpoints[0]'s etcd cluster. `cluster` is the local cluster.toml.

    With include_log, also transfer each log's snapshot and the batches after it.
    """
    logs = list_log_keys(cluster.cell_count)
    first, second = await _read_keys_twice(client, list(dict.fromkeys(endpoints)), logs)
    keys = [
        key
        for key in sorted({key for values in second.values() for key in values})
        if all(first[url].get(key) == second[url].get(key) for url in second)
    ]
    copies = {url: [values.get(key) for key in keys] for url, values in second.items()}
    # The reads are linearizable, so a member below such a position has skipped a committed append.
    min_positions = {
        log: max((_get_position(values, log) for values in first.values()), default=(0, 0))
        for log in logs
    }

    def rank_member(url: str) -> tuple[int, int, int]:
        valid_count = sum(_is_valid(stored, cluster) for stored in copies[url] if stored)
        is_current = all(_get_position(second[url], log) >= min_positions[log] for log in logs)
        return is_current, valid_count, list(copies.values()).count(copies[url])

    result = _select_members({url: rank_member(url) for url in second})
    if include_log and len(second) > 1 and not result.corrupt_endpoints:
        with contextlib.suppress(LogCorrupt):  # No member has a better head or snapshot record.
            result = await _compare_logs(client, second, logs)
    return result


async def _compare_logs(
    client: EtcdClient, members: dict[str, _Values], logs: list[LogKeys]
) -> ScrubResult:
    """Rank the members by the number of logs in which another has more valid chunks.

    A log that gets a later snapshot meanwhile has no counts, and no longer needs those chunks.
    """
    ranks: dict[str, int] = {}
    for counts in await asyncio.gather(*(_count_valid_chunks(client, members, x) for x in logs)):
        for url, count in counts.items():
            ranks[url] = ranks.get(url, 0) - (count < max(counts.values()))
    return _select_members({url: (rank,) for url, rank in ranks.items()})


async def find_intact_endpoint(
    client: EtcdClient, endpoints: Sequence[str], cluster: ClusterConfig
) -> str:
    """Return endpoints[0], unless another member has a better node list, lock or head."""
    result = await compare_members(client, endpoints, cluster)
    return next(iter(result.intact_endpoints), endpoints[0])


def _select_members(ranks: dict[str, tuple[int, ...]]) -> ScrubResult:
    intact_endpoints = [url for url, rank in ranks.items() if rank == max(ranks.values())]
    return ScrubResult(intact_endpoints, [url for url in ranks if url not in intact_endpoints])


async def _read_members(
    endpoints: Iterable[str], read_member: Callable[[str], Awaitable[Result]]
) -> dict[str, Result]:
    async def try_member(url: str) -> tuple[str, Result] | None:
        with contextlib.suppress(EtcdError):
            return url, await read_member(url)
        return None

    return dict(filter(None, await asyncio.gather(*map(try_member, endpoints))))


async def _read_keys_twice(
    client: EtcdClient, endpoints: list[str], logs: list[LogKeys]
) -> tuple[dict[str, _Values], dict[str, _Values]]:
    keys = [*_SHARED_KEYS, *(key for log in logs for key in (log.head, log.snapshot))]
    ranges = [get_range(prefix, prefix + b"\xff", limit=0) for prefix in _PREFIXES]  # 0: no limit.
    request = {"success": [*map(get_key, keys), *ranges, NO_OPERATION]}
    cluster_ids: dict[str, int] = {}

    async def read_keys(url: str) -> _Values:
        result = await client.call(url, "kv/txn", request, TransactionResult, TIMEOUT_SECONDS)
        if cluster_ids.setdefault(url, result.header.cluster_id) != result.header.cluster_id:
            raise EtcdError(f"{url} has joined another etcd cluster")
        values: _Values = {}
        for index in range(len(ranges)):
            values.update((item.key, item) for item in result.get_values(len(keys) + index))
        return values | {key: result.get_value(index) for index, key in enumerate(keys)}

    first = await _read_members(endpoints, read_keys)
    first = {x: first[x] for x in first if cluster_ids[x] == cluster_ids.get(endpoints[0])}
    return first, await _read_members(first, read_keys)


def _get_position(values: _Values, log: LogKeys) -> tuple[int, int]:
    """Return the head's epoch and index if a checksum confirms them, and otherwise zeros."""
    if (stored := values[log.head]) is None or not has_valid_checksum(stored):
        return 0, 0
    head = decode_head(stored)
    return head.epoch, head.index


def _is_valid(stored: KeyValue, cluster: ClusterConfig) -> bool:
    """Until the first takeover adds its checksum, the local copy confirms the node list."""
    if has_valid_checksum(stored):
        return True
    with contextlib.suppress(LogCorrupt):
        return stored.key == CLUSTER_KEY and decode_cluster(stored) == cluster
    return False


async def _count_valid_chunks(
    client: EtcdClient, members: dict[str, _Values], log: LogKeys
) -> dict[str, int]:
    """Return how many chunks of its snapshot and its later batches each member has intact."""
    head = decode_head(next(iter(members.values()))[log.head])

    async def count_range(url: str, start_key: bytes, end_key: bytes) -> int:
        valid_count = 0
        while True:
            reads = [get_key(log.snapshot), get_range(start_key, end_key, KEYS_PER_PAGE)]
            request = {"success": [*reads, NO_OPERATION]}
            result = await client.call(
                url, "kv/txn", request, TransactionResult, PAGE_TIMEOUT_SECONDS
            )
            if result.get_value(0) != members[url][log.snapshot]:
                raise EtcdError(f"{url} has a later snapshot")
            items = result.get_values(1)
            valid_count += sum(map(has_valid_checksum, items))
            if len(items) < KEYS_PER_PAGE:
                return valid_count
            start_key = max(item.key for item in items) + b"\0"  # The last key may be corrupt.

    async def count_log(url: str) -> int:
        stored_record = members[url][log.snapshot]
        record = decode_record(stored_record) if stored_record else SnapshotRecord(0, "", 0)
        snapshot_keys = (record.get_chunk_key(log, index) for index in (0, record.chunk_count))
        batch_keys = map(log.get_batch_key, (record.index + 1, head.index + 1))
        return await count_range(url, *snapshot_keys) + await count_range(url, *batch_keys)

    return await _read_members(members, count_log)
