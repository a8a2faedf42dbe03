"""Adds checksums to the values that an earlier release stored in etcd.

The head and the generation get theirs in the first takeover. The next snapshot supersedes the
earlier log, and pending audit entries move into the new one. That leaves the values here.
"""

from lomara.consensus.checksums import (
    LogCorrupt,
    extract_payload,
    has_valid_checksum,
    put_with_checksum,
)
from lomara.consensus.client import EtcdClient
from lomara.consensus.corruption import read_confirmed_values
from lomara.consensus.keys import CLUSTER_KEY, MEMBERSHIP_LOCK_KEY, SERIAL_PREFIX
from lomara.consensus.messages import KeyValue, compare_unchanged, get_key, get_range

TIMEOUT_SECONDS = 3.0


async def add_missing_checksums(client: EtcdClient) -> None:
    """Call only after a takeover, which excludes earlier releases. Repeat it after an error."""
    try:
        while values := await _list_unchecked_values(client):
            for value in values:
                await _rewrite_value(client, value.key)
    except LogCorrupt:
        client.switch_endpoint()
        raise


async def _list_unchecked_values(client: EtcdClient) -> list[KeyValue]:
    serials = get_range(SERIAL_PREFIX, SERIAL_PREFIX + b"\xff", limit=0)  # 0: no limit.
    reads = [get_key(CLUSTER_KEY), get_key(MEMBERSHIP_LOCK_KEY), serials]
    result = await client.read(reads, TIMEOUT_SECONDS)
    values = [value for index in range(len(reads)) for value in result.get_values(index)]
    return [value for value in values if not has_valid_checksum(value)]


async def _rewrite_value(client: EtcdClient, key: bytes) -> None:
    """A checksum would make a corrupt value permanent, so two members must have the same one."""
    (stored,) = await read_confirmed_values(client, [key])
    if stored is None:  # These keys are never deleted.
        raise LogCorrupt(f"{client.last_endpoint} lists {key!r}, which does not exist")
    operation = put_with_checksum(key, extract_payload(stored))
    await client.write([compare_unchanged(key, stored)], [operation], timeout=TIMEOUT_SECONDS)
