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
    HEAD_KEY,
    MEMBERSHIP_LOCK_KEY,
    SERIAL_PREFIX,
    SNAPSHOT_KEY,
    get_batch_key,
)
from lomara.consensus.log import decode_head
from lomara.consensus.membership import decode_cluster
from lomara.consensus.messages import KeyValue, TransactionResult, get_key, get_range
from lomara.consensus.snapshots import SnapshotRecord, decode_record

PAGE_TIMEOUT_SECONDS = 5.0
KEYS_PER_PAGE = 16  # This many snapshot chunks fit in one response.
_KEYS = (HEAD_KEY, SNAPSHOT_KEY, CLUSTER_KEY, MEMBERSHIP_LOCK_KEY, GENERATION_KEY)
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

    With include_log, also transfer the snapshot and the batches after it.
    """
    first, second = await _read_keys_twice(client, list(dict.fromkeys(endpoints)))
    keys = [
        key
        for key in sorted({key for values in second.values() for key in values})
        if all(first[url].get(key) == second[url].get(key) for url in second)
    ]
    copies = {url: [values.get(key) for key in keys] for url, values in second.items()}
    # The reads are linearizable, so a member below this position has skipped a committed append.
    min_position = max(filter(None, map(_get_position, first.values())), default=(0, 0))

    def rank_member(url: str) -> tuple[int, int, int]:
        valid_count = sum(_is_valid(stored, cluster) for stored in copies[url] if stored)
        is_current = (_get_position(second[url]) or (0, 0)) >= min_position
        return is_current, valid_count, list(copies.values()).count(copies[url])

    result = _select_members({url: rank_member(url) for url in second})
    if include_log and len(second) > 1 and not result.corrupt_endpoints:
        with contextlib.suppress(LogCorrupt):  # No member has a better head or snapshot record.
            counts = await _count_valid_chunks(client, second)
            result = _select_members({url: (count,) for url, count in counts.items()})
    return result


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
    client: EtcdClient, endpoints: list[str]
) -> tuple[dict[str, _Values], dict[str, _Values]]:
    ranges = [get_range(prefix, prefix + b"\xff", limit=0) for prefix in _PREFIXES]  # 0: no limit.
    request = {"success": [*map(get_key, _KEYS), *ranges, NO_OPERATION]}
    cluster_ids: dict[str, int] = {}

    async def read_keys(url: str) -> _Values:
        result = await client.call(url, "kv/txn", request, TransactionResult, TIMEOUT_SECONDS)
        if cluster_ids.setdefault(url, result.header.cluster_id) != result.header.cluster_id:
            raise EtcdError(f"{url} has joined another etcd cluster")
        values: _Values = {}
        for index in range(len(ranges)):
            values.update((item.key, item) for item in result.get_values(len(_KEYS) + index))
        return values | {key: result.get_value(index) for index, key in enumerate(_KEYS)}

    first = await _read_members(endpoints, read_keys)
    first = {x: first[x] for x in first if cluster_ids[x] == cluster_ids.get(endpoints[0])}
    return first, await _read_members(first, read_keys)


def _get_position(values: _Values) -> tuple[int, int] | None:
    """Return the head's epoch and index if a checksum confirms them."""
    if (stored := values[HEAD_KEY]) is None or not has_valid_checksum(stored):
        return None
    head = decode_head(stored)
    return head.epoch, head.index


def _is_valid(stored: KeyValue, cluster: ClusterConfig) -> bool:
    """Until the first takeover adds its checksum, the local copy confirms the node list."""
    if has_valid_checksum(stored):
        return True
    with contextlib.suppress(LogCorrupt):
        return stored.key == CLUSTER_KEY and decode_cluster(stored) == cluster
    return False


async def _count_valid_chunks(client: EtcdClient, members: dict[str, _Values]) -> dict[str, int]:
    """Return how many chunks of its snapshot and its later batches each member has intact."""
    head = decode_head(next(iter(members.values()))[HEAD_KEY])

    async def count_range(url: str, start_key: bytes, end_key: bytes) -> int:
        valid_count = 0
        while True:
            reads = [get_key(SNAPSHOT_KEY), get_range(start_key, end_key, KEYS_PER_PAGE)]
            request = {"success": [*reads, NO_OPERATION]}
            result = await client.call(
                url, "kv/txn", request, TransactionResult, PAGE_TIMEOUT_SECONDS
            )
            if result.get_value(0) != members[url][SNAPSHOT_KEY]:
                raise EtcdError(f"{url} has a later snapshot")
            items = result.get_values(1)
            valid_count += sum(map(has_valid_checksum, items))
            if len(items) < KEYS_PER_PAGE:
                return valid_count
            start_key = max(item.key for item in items) + b"\0"  # The last key may be corrupt.

    async def count_log(url: str) -> int:
        stored_record = members[url][SNAPSHOT_KEY]
        record = decode_record(stored_record) if stored_record else SnapshotRecord(0, "", 0)
        snapshot_keys = map(record.get_chunk_key, (0, record.chunk_count))
        batch_keys = map(get_batch_key, (record.index + 1, head.index + 1))
        return await count_range(url, *snapshot_keys) + await count_range(url, *batch_keys)

    return await _read_members(members, count_log)
