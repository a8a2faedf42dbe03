"""Keeps a running etcd member's database small."""

import asyncio
import logging
from collections.abc import Sequence

from lomara.consensus.client import EtcdClient
from lomara.consensus.member import QUORUM_CHECK_SECONDS, QUOTA_BYTES
from lomara.consensus.messages import AlarmList, Empty, MemberStatus

logger = logging.getLogger(__name__)

TIMEOUT_SECONDS = 60.0
# etcd reuses the pages that compaction frees, so its file grows only after a burst. A member
# blocks while it defragments, which is worthwhile only for a large, mostly empty file.
DEFRAGMENTATION_BYTES = QUOTA_BYTES // 8
TURN_SECONDS = 15.0  # In which one member may start. Its supervisor checks more often than this.


def is_defragmentation_turn(name: str, names: Sequence[str], wall_time: float) -> bool:
    """Equal databases become mostly free together. A pause after each turn covers clock skew."""
    turn_index, seconds = divmod(wall_time, 2 * TURN_SECONDS)
    return sorted(names)[int(turn_index) % len(names)] == name and seconds < TURN_SECONDS


async def reclaim_space(client: EtcdClient, endpoint: str, *, is_turn: bool = True) -> None:
    """Shrink the member's database if most of it is free, and clear any space alarm.

    Without an alarm, that waits for its turn, and for all other members to vote. One that is
    defragmenting applies no write, so it fails that check.
    """
    status = await client.call(endpoint, "maintenance/status", {}, MemberStatus, TIMEOUT_SECONDS)
    active = await client.call(endpoint, "maintenance/alarm", {}, AlarmList, TIMEOUT_SECONDS)
    alarms = [alarm for alarm in active.alarms if alarm["alarm"] == "NOSPACE"]
    is_due = status.db_size >= max(
        0 if alarms else DEFRAGMENTATION_BYTES, 2 * status.db_size_in_use
    )
    if is_due and (alarms or (is_turn and await _check_all_members(client))):
        logger.info("defragmenting etcd", extra={"size": status.db_size})
        await client.call(endpoint, "maintenance/defragment", {}, Empty, TIMEOUT_SECONDS)
    # An alarm outlasts the database that raised it. A member that is still full raises it again.
    for alarm in alarms:
        request = alarm | {"action": "DEACTIVATE"}
        await client.call(endpoint, "maintenance/alarm", request, Empty, TIMEOUT_SECONDS)


async def _check_all_members(client: EtcdClient) -> bool:
    checks = (client.check_quorum(url, QUORUM_CHECK_SECONDS) for url in client.list_endpoints())
    return all(await asyncio.gather(*checks))
