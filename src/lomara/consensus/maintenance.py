"""Work on a running etcd member: defragmentation, and the last step of a forced recovery."""

import logging
import ssl

import msgspec

from lomara.consensus.client import EtcdClient
from lomara.consensus.keys import GENERATION_KEY, HEAD_KEY, MEMBERSHIP_LOCK_KEY, Head
from lomara.consensus.log import RECOVERY_EPOCH_INCREMENT, decode_head
from lomara.consensus.member import QUOTA_BYTES
from lomara.consensus.messages import AlarmList, Empty, MemberStatus, delete_key, put_key

logger = logging.getLogger(__name__)

TIMEOUT_SECONDS = 60.0
# etcd reuses the pages that compaction frees, so its file grows only after a burst. A member
# blocks while it defragments, which is worthwhile only for a large, mostly empty file.
DEFRAGMENTATION_BYTES = QUOTA_BYTES // 8


async def reclaim_space(client: EtcdClient, endpoint: str) -> None:
    """Shrink the member's database if most of it is free, and then clear a space alarm."""
    status = await client.call(endpoint, "maintenance/status", {}, MemberStatus, TIMEOUT_SECONDS)
    if status.db_size < max(DEFRAGMENTATION_BYTES, 2 * status.db_size_in_use):
        return
    logger.info("defragmenting etcd", extra={"size": status.db_size})
    await client.call(endpoint, "maintenance/defragment", {}, Empty, TIMEOUT_SECONDS)
    active = await client.call(endpoint, "maintenance/alarm", {}, AlarmList, TIMEOUT_SECONDS)
    for alarm in active.alarms:
        if alarm["alarm"] == "NOSPACE":
            request = alarm | {"action": "DEACTIVATE"}
            await client.call(endpoint, "maintenance/alarm", request, Empty, TIMEOUT_SECONDS)


async def begin_generation(endpoint: str, ssl_context: ssl.SSLContext, generation: int) -> None:
    """Fence every replica of the old log, which may be ahead of the recovered one."""
    async with EtcdClient(lambda: [endpoint], ssl_context) as client:
        head = decode_head(await client.get(HEAD_KEY, TIMEOUT_SECONDS))
        new_head = Head(epoch=head.epoch + RECOVERY_EPOCH_INCREMENT, index=head.index)
        operations = [
            put_key(GENERATION_KEY, b"%d" % generation),
            put_key(HEAD_KEY, msgspec.json.encode(new_head)),
            delete_key(MEMBERSHIP_LOCK_KEY),
        ]
        await client.write([], operations, timeout=TIMEOUT_SECONDS)
