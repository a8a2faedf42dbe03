"""The leader that a follower names, while its reads of the log may fail."""

import asyncio
import math

from lomara.consensus.log import SLOW_APPEND_TIMEOUT_SECONDS, ReplicatedLog


class KnownLeader:
    """Like the leader, a follower takes a slow etcd for a lost quorum only after a check."""

    def __init__(self, log: ReplicatedLog) -> None:
        self._log = log
        self.name: str | None = None
        self.has_failed_read = False  # Since the last set_name.
        self._expiry_time = -math.inf
        self._check: asyncio.Task[None] | None = None

    def set_name(self, name: str | None) -> None:
        self.cancel_check()
        self.name, self.has_failed_read = name, False
        self._expiry_time = asyncio.get_running_loop().time() + SLOW_APPEND_TIMEOUT_SECONDS

    def record_failed_read(self) -> None:
        """The check runs beside the next read, so it delays no takeover."""
        self.has_failed_read = True
        if asyncio.get_running_loop().time() >= self._expiry_time:
            self.name = None  # The leader has given up its append by now.
        elif self.name and (self._check is None or self._check.done()):
            self._check = asyncio.create_task(self._check_quorum())

    def cancel_check(self) -> None:
        if self._check:
            self._check.cancel()
            self._check = None

    async def _check_quorum(self) -> None:
        if not await self._log.check_members():
            self.name = None
