"""The forced recovery of one surviving member: its keys are copied into a new etcd cluster.

etcd's own --force-new-cluster truncates the log but keeps the database, which may be ahead of it.
Members that join later replay the log, and then disagree with the survivor.
"""

import asyncio
import contextlib
import logging
import secrets
import shutil
from collections.abc import Awaitable, Callable
from functools import partial
from pathlib import Path

import aiohttp
import msgspec

from lomara.config import ClusterConfig, NodeConfig, NodeSpec
from lomara.consensus.checksums import LogCorrupt, add_checksum, is_corrupt, is_original
from lomara.consensus.client import EtcdClient
from lomara.consensus.corruption import decode_json_value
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
from lomara.consensus.log_copy import download_log
from lomara.consensus.member import LocalMember
from lomara.consensus.messages import KeyValue, get_range, put_key
from lomara.consensus.peers import Start, select_latest_cluster
from lomara.consensus.snapshots import Seed, install_seed
from lomara.consensus.wal import commit_all_entries, list_segments
from lomara.protocol.errors import LomaraError

logger = logging.getLogger(__name__)

TIMEOUT_SECONDS = 60.0
KEYS_PER_REQUEST = 8  # This many snapshot chunks fit in one request.


async def rebuild_as_sole_voter(config: NodeConfig, member: LocalMember, request: Start) -> None:
    """Replace the stopped member's disk. It is unchanged until the new one is complete.

    request.cluster replaces the log's node list if the member has missed a change of it.
    """
    history, cluster = request.history, select_latest_cluster(config.cluster, request.cluster)
    shutil.rmtree(member.recovered_directory, ignore_errors=True)
    values = {}
    if list_segments(member.directory):
        copy_files = partial(_copy_directory, member.directory)
        values = await _read_copy(config, member, copy_files)
    for source in request.other_survivors:
        await _repair_values(values, config, member, source, request.attempt_id)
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
        EtcdClient(lambda: [endpoint], config.credentials.create_client_context()) as client,
    ):
        for start in range(0, len(operations), KEYS_PER_REQUEST):
            batch = operations[start : start + KEYS_PER_REQUEST]
            await client.write([], batch, timeout=TIMEOUT_SECONDS)
        if seed:
            await install_seed(client, seed)
    member.replace_data(history)


async def _repair_values(
    values: dict[bytes, bytes],
    config: NodeConfig,
    member: LocalMember,
    source: NodeSpec,
    attempt_id: str,
) -> None:
    """Replace corrupt `values` by those of `source`, which discards its log when it rejoins."""
    corrupt_keys = {key for key, value in values.items() if is_corrupt(KeyValue(key, value))}
    if not corrupt_keys:
        return
    logger.warning("reading %d corrupt values from the log of %s", len(corrupt_keys), source.name)
    download_files = partial(download_log, config, source, attempt_id)
    try:
        others = await _read_copy(config, member, download_files)
    except (aiohttp.ClientError, OSError, ValueError, LomaraError) as error:
        raise LomaraError(
            "unavailable",
            f"this log is corrupt, and that of {source.name} cannot be read ({error!r}); "
            f"repeat the recovery, and stop {source.name} if its disk is lost",
        ) from error
    for key in others.keys() & corrupt_keys:
        if is_original(KeyValue(key, others[key]), values[key]):
            values[key] = others[key]


async def _copy_directory(source: Path, destination: Path) -> None:
    await asyncio.to_thread(lambda: shutil.copytree(source, destination))


async def _read_copy(
    config: NodeConfig, member: LocalMember, copy_files: Callable[[Path], Awaitable[None]]
) -> dict[bytes, bytes]:
    """Return all keys of the etcd directory that copy_files creates, with uncommitted entries."""
    directory = member.directory.with_suffix(".source")
    shutil.rmtree(directory, ignore_errors=True)
    await copy_files(directory)
    await asyncio.to_thread(commit_all_entries, directory)
    async with (
        member.run_privately(directory, force_new_cluster="true") as endpoint,
        EtcdClient(lambda: [endpoint], config.credentials.create_client_context()) as client,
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
