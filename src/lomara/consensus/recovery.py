"""The forced recovery of one surviving member: its keys are copied into a new etcd cluster.

etcd's own --force-new-cluster truncates the log but keeps the database, which may be ahead of it.
Members that join later replay the log, and then disagree with the survivor.
"""

import asyncio
import contextlib
import secrets
import shutil
import ssl

import msgspec

from lomara.config import ClusterConfig
from lomara.consensus.checksums import LogCorrupt, add_checksum
from lomara.consensus.client import EtcdClient
from lomara.consensus.corruption import decode_json_value
from lomara.consensus.history import History
from lomara.consensus.keys import (
    CLUSTER_KEY,
    GENERATION_KEY,
    HEAD_KEY,
    MEMBERSHIP_LOCK_KEY,
    PREFIX,
    Head,
    list_log_keys,
)
from lomara.consensus.log import decode_head, get_first_epoch
from lomara.consensus.member import LocalMember
from lomara.consensus.messages import KeyValue, get_range, put_key
from lomara.consensus.peers import select_latest_cluster
from lomara.consensus.snapshots import Seed, install_seed
from lomara.consensus.wal import commit_all_entries, list_segments
from lomara.protocol.errors import LomaraError

TIMEOUT_SECONDS = 60.0
KEYS_PER_REQUEST = 8  # This many snapshot chunks fit in one request.


async def rebuild_as_sole_voter(
    member: LocalMember, history: History, cluster: ClusterConfig, ssl_context: ssl.SSLContext
) -> None:
    """Replace the stopped member's disk. It is unchanged until the new one is complete.

    `cluster` replaces the log's node list if the member has missed a change of it.
    """
    shutil.rmtree(member.recovered_directory, ignore_errors=True)
    values = await _read_member(member, ssl_context)
    seed = None
    if HEAD_KEY not in values and member.history.id:  # The restored logs have not begun.
        seed = _read_seed(member)
        seed.epoch = get_first_epoch(history.id, seed.epoch)
    values.pop(MEMBERSHIP_LOCK_KEY, None)
    with contextlib.suppress(KeyError, LogCorrupt):
        stored_cluster = decode_json_value(
            KeyValue(CLUSTER_KEY, values[CLUSTER_KEY]), ClusterConfig
        )
        # A list without serials may precede a removal by the first release, which revoked none.
        is_ordered = bool(cluster.revoked_node_serials)
        cluster = select_latest_cluster(stored_cluster, cluster if is_ordered else None)
    values[CLUSTER_KEY] = add_checksum(CLUSTER_KEY, msgspec.json.encode(cluster))
    # These fence the replicas of the old logs, which may be ahead of the recovered ones.
    values[GENERATION_KEY] = add_checksum(GENERATION_KEY, b"%d" % history.generation)
    for keys in list_log_keys(cluster.cell_count):
        if keys.head in values or seed is None:
            stored_head = KeyValue(keys.head, values[keys.head]) if keys.head in values else None
            head = decode_head(stored_head)
            new_head = Head(epoch=get_first_epoch(history.id, head.epoch), index=head.index)
            values[keys.head] = keys.encode_head(new_head)

    operations = [put_key(key, value) for key, value in values.items()]
    token = f"recovery-{secrets.token_hex(8)}"  # A new cluster ID shuts the old members out.
    async with (
        member.run_privately(member.recovered_directory, initial_cluster_token=token) as endpoint,
        EtcdClient(lambda: [endpoint], ssl_context) as client,
    ):
        for start in range(0, len(operations), KEYS_PER_REQUEST):
            request = operations[start : start + KEYS_PER_REQUEST]
            await client.write([], request, timeout=TIMEOUT_SECONDS)
        if seed:
            await install_seed(client, seed)
    member.replace_data(history)


async def _read_member(member: LocalMember, ssl_context: ssl.SSLContext) -> dict[bytes, bytes]:
    """Return all keys, with the effects of the member's uncommitted entries."""
    if not list_segments(member.directory):
        return {}
    directory = member.directory.with_suffix(".source")
    shutil.rmtree(directory, ignore_errors=True)
    await asyncio.to_thread(shutil.copytree, member.directory, directory)
    await asyncio.to_thread(commit_all_entries, directory)
    async with (
        member.run_privately(directory, force_new_cluster="true") as endpoint,
        EtcdClient(lambda: [endpoint], ssl_context) as client,
    ):
        values = await _read_all_keys(client)
    shutil.rmtree(directory)
    return values


def _read_seed(member: LocalMember) -> Seed:
    try:
        return msgspec.msgpack.decode(member.seed_path.read_bytes(), type=Seed)
    except (OSError, msgspec.DecodeError) as error:
        raise LomaraError(
            "corrupt",
            f"cannot read {member.seed_path} ({error}); copy it again from the cluster directory",
        ) from error


async def _read_all_keys(client: EtcdClient) -> dict[bytes, bytes]:
    values: dict[bytes, bytes] = {}
    start_key = PREFIX
    while True:
        operation = get_range(start_key, PREFIX + b"\xff", KEYS_PER_REQUEST)
        page = (await client.read([operation], TIMEOUT_SECONDS)).get_values(0)
        if not page:
            return values
        values.update((item.key, item.value) for item in page)
        start_key = page[-1].key + b"\0"
