"""Detection of an etcd member whose database is corrupt.

etcd has no checksums in its database, and each member evaluates a transaction's comparisons on its
own copy. See journal/bugs/bug-2.7-etcd-bit-flip.md.
"""

import asyncio
import contextlib
from collections.abc import Sequence
from pathlib import Path
from typing import TypeVar

import msgspec

from lomara.config import NodeConfig
from lomara.consensus.checksums import LogCorrupt, extract_payload
from lomara.consensus.client import NO_OPERATION, EtcdClient, EtcdError
from lomara.consensus.history import ETCD_DIRECTORY_NAME
from lomara.consensus.messages import KeyValue, MemberList, get_key
from lomara.protocol.errors import LomaraError

TIMEOUT_SECONDS = 1.0

Value = TypeVar("Value")


def get_corruption_marker_path(config: NodeConfig) -> Path:
    """The file names a node with an intact member, and is deleted with the corrupt database."""
    return config.data_directory / ETCD_DIRECTORY_NAME / "corrupt"


def decode_json_value(stored: KeyValue, value_type: type[Value]) -> Value:
    try:
        return msgspec.json.decode(extract_payload(stored), type=value_type)
    except (msgspec.DecodeError, UnicodeError) as error:
        raise LogCorrupt(f"cannot decode the value of {stored.key!r}: {error}") from error


async def read_confirmed_values(
    client: EtcdClient, keys: Sequence[bytes], extra_endpoints: Sequence[str] = ()
) -> list[KeyValue | None]:
    """Return the values of `keys` that two members, or the only voter, have.

    Raises LogCorrupt if a majority contradicts the member that answered, and otherwise no_quorum.
    """
    reads = [get_key(key) for key in keys]
    result = await client.read(reads, TIMEOUT_SECONDS)
    values = [result.get_value(index) for index in range(len(keys))]
    source, endpoints = client.last_endpoint, {*client.list_endpoints(), *extra_endpoints}

    async def compare_values(endpoint: str) -> bool | None:
        request = {"success": [*reads, NO_OPERATION]}
        with contextlib.suppress(EtcdError):
            other = await client.run_transaction(endpoint, request, TIMEOUT_SECONDS)
            is_alias = endpoint != source and other.header.member_id == result.header.member_id
            if other.header.cluster_id == result.header.cluster_id and not is_alias:
                return values == [other.get_value(index) for index in range(len(keys))]
        return None

    comparisons = [asyncio.create_task(compare_values(url)) for url in endpoints if url != source]
    try:
        for comparison in asyncio.as_completed(comparisons):
            if await comparison:
                return values
    finally:
        for task in comparisons:
            task.cancel()
    mismatch_count = sum(task.result() is False for task in comparisons)
    # The reads are linearizable, so a concurrent write would have changed the source too.
    if mismatch_count > len(endpoints) // 2 and await compare_values(source):
        raise LogCorrupt(f"{mismatch_count} members have other values of {keys}")
    with contextlib.suppress(EtcdError):
        listing = await client.call(source, "cluster/member/list", {}, MemberList, TIMEOUT_SECONDS)
        if listing.voter_count == 1:
            return values
    raise LomaraError("no_quorum", f"no quorum: no member confirms the answer of {source}")
