"""Keeps a coordinator's access record current, for a later restore."""

import asyncio
import contextlib
import logging
from collections.abc import Awaitable, Callable

import aiohttp
import msgspec

from lomara.config import NodeConfig
from lomara.coordinator.driver import Driver
from lomara.core.access_record import (
    ACCESS_RECORD_FILE_NAME,
    AccessRecord,
    AccessRules,
    copy_access_rules,
)
from lomara.core.commands import AddEnrolmentToken, Command, SetRevoked, SetSiteRules
from lomara.protocol.errors import LomaraError
from lomara.runtime.concurrency import BackgroundTasks
from lomara.runtime.files import write_file_atomically

ACCESS_RECORD_PATH = "/v1/internal/access-record"
# Real seconds.
INTERVAL_SECONDS = 0.5
REPLICATION_TIMEOUT_SECONDS = 2.0  # Below the time for which a forwarding coordinator waits.

logger = logging.getLogger(__name__)


class AccessUpdate(msgspec.Struct):
    """A record on its way to a coordinator's disk, from its replica or from the leader."""

    order: tuple[int, float, int]  # The epoch, the cluster time, and the leader's update count.
    wall_time_origin: float  # A change of it misdates the saved record.
    record: AccessRecord


def restricts_access(command: Command) -> bool:
    """Return whether a restore that misses the command could give access back."""
    if isinstance(command, AddEnrolmentToken):
        return not command.token.expiry_wall_time
    return isinstance(command, SetRevoked | SetSiteRules)


class AccessRecorder:
    def __init__(
        self,
        driver: Driver,
        node: NodeConfig,
        post_to_coordinator: Callable[[str, str, bytes], Awaitable[bytes]],
    ) -> None:
        self._driver = driver
        self._node = node
        self._post_to_coordinator = post_to_coordinator
        self._path = node.directory / ACCESS_RECORD_FILE_NAME
        self._order = (0, 0.0, 0)
        self._saved: tuple[AccessRules, float] | None = None
        self._update_count = 0
        self._has_failed = False
        self._lock = asyncio.Lock()
        self.background_tasks = BackgroundTasks()

    async def run(self) -> None:
        while True:
            # Until it has a leader, a replica can be empty or far behind.
            if self._driver.leader is not None and self._driver.controller.state.epoch:
                with contextlib.suppress(LomaraError):
                    await self.save_update(self._create_update(0))
            await asyncio.sleep(INTERVAL_SECONDS)

    async def replicate_record(self) -> None:
        """Save the leader's record on a majority, which every restore's majority overlaps.

        The change is already in force, so a failure is only logged.
        """
        self._update_count += 1
        update = self._create_update(self._update_count)
        body = msgspec.msgpack.encode(update)

        async def save_on(name: str) -> bool:
            try:
                if name == self._node.name:
                    await self.save_update(update)
                else:
                    await self._post_to_coordinator(name, ACCESS_RECORD_PATH, body)
            except (aiohttp.ClientError, OSError, LomaraError):
                return False
            return True

        coordinators = self._node.cluster.coordinators
        tasks = [self.background_tasks.start(save_on(node.name)) for node in coordinators]
        saved_count = 0
        with contextlib.suppress(TimeoutError):
            for result in asyncio.as_completed(tasks, timeout=REPLICATION_TIMEOUT_SECONDS):
                saved_count += await result
                if saved_count > len(coordinators) // 2:
                    return
        logger.warning(
            "only %d of %d coordinators saved %s", saved_count, len(tasks), ACCESS_RECORD_FILE_NAME
        )

    async def save_update(self, update: AccessUpdate) -> None:
        """Return once the file has this update's rules, or later ones."""
        async with self._lock:
            if update.order < self._order:
                return
            content = (update.record.rules, update.wall_time_origin)
            if content != self._saved:
                await self._write_record(update.record)
            self._order, self._saved = update.order, content

    def _create_update(self, update_count: int) -> AccessUpdate:
        state = self._driver.controller.state
        record = AccessRecord(1, state.wall_time, copy_access_rules(state))
        return AccessUpdate((state.epoch, state.time, update_count), state.wall_time_origin, record)

    async def _write_record(self, record: AccessRecord) -> None:
        try:
            await asyncio.to_thread(write_file_atomically, self._path, msgspec.json.encode(record))
        except OSError as error:
            message = f"cannot save {self._path}: {error}"
            if not self._has_failed:
                logger.warning(message)
            self._has_failed = True
            raise LomaraError("unavailable", message) from error
        self._has_failed = False
