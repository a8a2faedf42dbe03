"""Detection and replacement of an etcd member whose database is corrupt.

etcd has no checksums in its database, and each member evaluates a transaction's comparisons on its
own copy. See journal/bug-2.7-etcd-bit-flip.md.
"""

import asyncio
import contextlib
from collections.abc import Sequence
from pathlib import Path

from lomara.config import NodeConfig
from lomara.consensus.client import NO_OPERATION, EtcdClient, EtcdError
from lomara.consensus.endpoints import get_client_url
from lomara.consensus.history import ETCD_DIRECTORY_NAME
from lomara.consensus.membership import read_membership
from lomara.consensus.messages import Empty, KeyValue, MemberList, get_key
from lomara.protocol.errors import LomaraError

TIMEOUT_SECONDS = 1.0


class LogCorrupt(LomaraError):
    """The member that answered last has a corrupt copy of the log."""

    def __init__(self, message: str) -> None:
        super().__init__("corrupt", message)


def get_corruption_marker_path(config: NodeConfig) -> Path:
    """The file names a node with an intact member, and is deleted with the corrupt database."""
    return config.data_directory / ETCD_DIRECTORY_NAME / "corrupt"


async def read_confirmed_values(client: EtcdClient, keys: Sequence[bytes]) -> list[KeyValue | None]:
    """Return the values of `keys` that two members, or the only voter, have.

    Raises LogCorrupt if a majority contradicts the member that answered, and otherwise no_quorum.
    """
    reads = [get_key(key) for key in keys]
    result = await client.read(reads, TIMEOUT_SECONDS)
    values = [result.get_value(index) for index in range(len(keys))]
    source, endpoints = client.last_endpoint, client.list_endpoints()

    async def compare_values(endpoint: str) -> bool | None:
        request = {"success": [*reads, NO_OPERATION]}
        with contextlib.suppress(EtcdError):
            other = await client.run_transaction(endpoint, request, TIMEOUT_SECONDS)
            if other.header.cluster_id == result.header.cluster_id:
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


async def remove_corrupt_member(client: EtcdClient, config: NodeConfig) -> bool:
    """Remove the node's member if it is marked corrupt and the others have a quorum without it."""
    try:
        intact_name = get_corruption_marker_path(config).read_text()
    except OSError:
        return False
    urls = {node.name: get_client_url(config, node) for node in config.cluster.coordinators}
    if intact_name not in urls:
        return False
    membership = await read_membership(client, urls[intact_name], config.cluster)
    # A learner copies the database of etcd's leader. The other members refuse this request.
    for request in [{"targetID": x.id} for x in membership.members if x.name == intact_name]:
        for url in urls.values():
            with contextlib.suppress(EtcdError):
                method = "maintenance/transfer-leadership"
                await client.call(url, method, request, Empty, TIMEOUT_SECONDS)
    other_urls = [url for name, url in urls.items() if name != config.name]
    votes = await asyncio.gather(*(client.check_quorum(url, TIMEOUT_SECONDS) for url in other_urls))
    if sum(votes) <= len(urls) // 2:
        return False
    await membership.remove_member(config.spec)
    return True
