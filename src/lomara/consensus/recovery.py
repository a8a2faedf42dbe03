"""The forced recovery of one surviving member: its keys are copied into a new etcd cluster.

etcd's own --force-new-cluster truncates the log but keeps the database, which may be ahead of it.
Members that join later replay the log, and then disagree with the survivor.
"""

import asyncio
import secrets
import shutil
import ssl

from lomara.consensus.client import EtcdClient
from lomara.consensus.history import History
from lomara.consensus.keys import (
    GENERATION_KEY,
    HEAD_KEY,
    MEMBERSHIP_LOCK_KEY,
    PREFIX,
    Head,
    encode_head,
)
from lomara.consensus.log import decode_head, get_first_epoch
from lomara.consensus.member import LocalMember
from lomara.consensus.messages import get_range, put_key
from lomara.consensus.wal import commit_all_entries

TIMEOUT_SECONDS = 60.0
KEYS_PER_REQUEST = 8  # This many snapshot chunks fit in one request.


async def rebuild_as_sole_voter(
    member: LocalMember, history: History, ssl_context: ssl.SSLContext
) -> None:
    """Replace the stopped member's disk. It is unchanged until the new one is complete."""
    source_directory = member.directory.with_suffix(".source")
    target_directory = member.recovered_directory
    for directory in (source_directory, target_directory):
        shutil.rmtree(directory, ignore_errors=True)
    await asyncio.to_thread(shutil.copytree, member.directory, source_directory)
    await asyncio.to_thread(commit_all_entries, source_directory)

    async with (
        member.run_privately(source_directory, force_new_cluster="true") as endpoint,
        EtcdClient(lambda: [endpoint], ssl_context) as client,
    ):
        head = decode_head(await client.get(HEAD_KEY, TIMEOUT_SECONDS))
        values = await _read_all_keys(client)
    # These fence the replicas of the old log, which may be ahead of the recovered one.
    values[GENERATION_KEY] = b"%d" % history.generation
    new_head = Head(epoch=get_first_epoch(history.id, head.epoch), index=head.index)
    values[HEAD_KEY] = encode_head(new_head)
    values.pop(MEMBERSHIP_LOCK_KEY, None)

    operations = [put_key(key, value) for key, value in values.items()]
    token = f"recovery-{secrets.token_hex(8)}"  # A new cluster ID shuts the old members out.
    async with (
        member.run_privately(target_directory, initial_cluster_token=token) as endpoint,
        EtcdClient(lambda: [endpoint], ssl_context) as client,
    ):
        for start in range(0, len(operations), KEYS_PER_REQUEST):
            request = operations[start : start + KEYS_PER_REQUEST]
            await client.write([], request, timeout=TIMEOUT_SECONDS)
    member.replace_data(history)
    shutil.rmtree(source_directory)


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
