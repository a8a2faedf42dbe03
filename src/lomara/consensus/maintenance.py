"""Keeps a running etcd member's database small."""

import logging

from lomara.consensus.client import EtcdClient
from lomara.consensus.member import QUOTA_BYTES
from lomara.consensus.messages import AlarmList, Empty, MemberStatus

logger = logging.getLogger(__name__)

TIMEOUT_SECONDS = 60.0
# etcd reuses the pages that compaction frees, so its file grows only after a burst. A member
# blocks while it defragments, which is worthwhile only for a large, mostly empty file.
DEFRAGMENTATION_BYTES = QUOTA_BYTES // 8


async def reclaim_space(client: EtcdClient, endpoint: str) -> None:
    """Shrink the member's database if most of it is free, and clear any space alarm."""
    status = await client.call(endpoint, "maintenance/status", {}, MemberStatus, TIMEOUT_SECONDS)
    active = await client.call(endpoint, "maintenance/alarm", {}, AlarmList, TIMEOUT_SECONDS)
    alarms = [alarm for alarm in active.alarms if alarm["alarm"] == "NOSPACE"]
    if status.db_size >= max(0 if alarms else DEFRAGMENTATION_BYTES, 2 * status.db_size_in_use):
        logger.info("defragmenting etcd", extra={"size": status.db_size})
        await client.call(endpoint, "maintenance/defragment", {}, Empty, TIMEOUT_SECONDS)
    # An alarm outlasts the database that raised it. A member that is still full raises it again.
    for alarm in alarms:
        request = alarm | {"action": "DEACTIVATE"}
        await client.call(endpoint, "maintenance/alarm", request, Empty, TIMEOUT_SECONDS)
