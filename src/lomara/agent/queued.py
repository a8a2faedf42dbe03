"""A box's queued grants, each until the lease that it follows is uploaded."""

import asyncio
import logging
import time
from collections.abc import Callable
from typing import NamedTuple

from msgspec.structs import replace

from lomara.protocol.box import Grant
from lomara.protocol.clock import ClusterClock

logger = logging.getLogger(__name__)


class _Entry(NamedTuple):
    grant: Grant
    clock: ClusterClock
    receipt_time: float  # A time.monotonic() value.
    timer: asyncio.TimerHandle


class QueuedGrants:
    """Calls on_drop with the lease ID of each grant that ends without starting."""

    def __init__(self, on_drop: Callable[[str], None]) -> None:
        self._on_drop = on_drop
        self._entries: dict[str, _Entry] = {}  # By lease ID.

    def __contains__(self, lease_id: str) -> bool:
        return lease_id in self._entries

    def add_grant(self, grant: Grant, clock: ClusterClock) -> None:
        delay = clock.to_real_seconds(grant.start_timeout_seconds)
        timer = asyncio.get_running_loop().call_later(delay, self.drop_grant, grant.lease)
        self._entries[grant.lease] = _Entry(grant, clock, time.monotonic(), timer)

    def drop_grant(self, lease_id: str) -> None:
        self._entries.pop(lease_id).timer.cancel()
        self._on_drop(lease_id)

    def drop_grants(self, is_affected: Callable[[Grant], bool] = lambda _: True) -> None:
        for lease_id, entry in list(self._entries.items()):
            if is_affected(entry.grant):
                self.drop_grant(lease_id)

    def take_successor(self, lease_id: str, is_uploaded: bool) -> Grant | None:
        """Return the grant to start after the ended lease, with the time that it has left."""
        entry = next((x for x in self._entries.values() if x.grant.follows == lease_id), None)
        if entry is None:
            return None
        grant = entry.grant
        # After a pause of this process, the timer may not have run yet.
        waited_seconds = entry.clock.to_cluster_seconds(time.monotonic() - entry.receipt_time)
        if not is_uploaded or waited_seconds >= grant.start_timeout_seconds:
            self.drop_grant(grant.lease)
            return None
        self._entries.pop(grant.lease).timer.cancel()
        logger.debug("starting a queued grant", extra={"lease": grant.lease})
        timeout_seconds = max(0.0, grant.timeout_seconds - waited_seconds)
        return replace(grant, follows=None, slices=None, timeout_seconds=timeout_seconds)
