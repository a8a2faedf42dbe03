"""Keeps a coordinator's access record current, for a later restore."""

import asyncio
import logging
from pathlib import Path

import msgspec

from lomara.coordinator.driver import Driver
from lomara.core.access_record import (
    ACCESS_RECORD_FILE_NAME,
    AccessRecord,
    AccessRules,
    copy_access_rules,
)
from lomara.runtime.files import write_file_atomically

INTERVAL_SECONDS = 0.5

logger = logging.getLogger(__name__)


class AccessRecorder:
    def __init__(self, driver: Driver, node_directory: Path) -> None:
        self._driver = driver
        self._path = node_directory / ACCESS_RECORD_FILE_NAME
        # With the state's wall_time_origin, whose change misdates the saved record.
        self._saved: tuple[AccessRules, float] | None = None
        self._has_failed = False
        self._lock = asyncio.Lock()

    async def run(self) -> None:
        while True:
            await self.save_record()
            await asyncio.sleep(INTERVAL_SECONDS)

    async def save_record(self) -> None:
        """A disk error is logged, because the other coordinators have records too."""
        async with self._lock:
            state = self._driver.controller.state
            rules, origin = copy_access_rules(state), state.wall_time_origin
            # Until it has a leader, a replica can be empty or far behind.
            if self._driver.leader is None or not state.epoch or (rules, origin) == self._saved:
                return
            content = msgspec.json.encode(AccessRecord(1, state.wall_time, rules))
            try:
                await asyncio.to_thread(write_file_atomically, self._path, content)
            except OSError as error:
                if not self._has_failed:
                    logger.warning("cannot save %s: %s", self._path, error)
                self._has_failed = True
            else:
                self._saved, self._has_failed = (rules, origin), False
