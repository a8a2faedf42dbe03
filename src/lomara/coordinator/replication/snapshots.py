"""Periodic snapshots, which bound the log."""

import asyncio
import contextlib
import logging
import math

from lomara.config import NodeConfig
from lomara.consensus.log import ReplicatedLog
from lomara.leadership.controller import Controller
from lomara.protocol.errors import LomaraError

SNAPSHOT_INTERVAL_SECONDS = 20.0  # Real seconds.
# The interval doubles from this many boxes, whose snapshot costs over 0.2 s of CPU time.
LARGE_STATE_BOX_COUNT = 10_000
MAX_MISSED_ROTATION_COUNT = 2
_CELL_PHASE_STEP = (math.sqrt(5) - 1) / 2  # Its multiples cover an interval evenly.

logger = logging.getLogger(__name__)


class SnapshotWriter:
    """Coordinators take the intervals of cluster time in rotation, so they need no agreement.

    Encoding stalls a leader, so it leaves that to its followers unless none of them saves one.
    """

    def __init__(self, config: NodeConfig, log: ReplicatedLog) -> None:
        self._config = config
        self._log = log
        self._last_interval = config.cell
        self._task: asyncio.Task[None] | None = None
        self._stored_index = 0
        self._unchanged_count = 0  # Of the leader's reads of that index, one in each interval.

    def encode_if_due(
        self, controller: Controller, *, is_leader: bool = False, is_standby: bool = False
    ) -> bytes | None:
        """A standby takes every interval, because the other followers have no replica."""
        state = controller.state
        seconds = SNAPSHOT_INTERVAL_SECONDS * (1 + (len(state.boxes) >= LARGE_STATE_BOX_COUNT))
        # The cells' clocks start together, so each has another phase and another first coordinator.
        offset = state.cell + state.cell * _CELL_PHASE_STEP % 1
        interval = int(state.clock.to_real_seconds(state.time) / seconds + offset)
        if interval == self._last_interval or (self._task and not self._task.done()):
            return None
        self._last_interval = interval
        coordinators = self._config.cluster.coordinators
        if is_leader and len(coordinators) > 1:
            if self._unchanged_count < MAX_MISSED_ROTATION_COUNT * len(coordinators):
                self._task = asyncio.create_task(self._check_stored_index())
                return None
            self._unchanged_count = 0
            return controller.save()
        self._unchanged_count = 0
        is_own_interval = coordinators[interval % len(coordinators)].name == self._config.name
        return controller.save() if is_own_interval or is_standby else None

    def start_saving(self, index: int, snapshot: bytes) -> None:
        self._task = asyncio.create_task(self._save(index, snapshot))

    async def _check_stored_index(self) -> None:
        with contextlib.suppress(LomaraError):
            index = await self._log.read_snapshot_index()
            self._unchanged_count = self._unchanged_count + 1 if index == self._stored_index else 0
            self._stored_index = index

    async def _save(self, index: int, snapshot: bytes) -> None:
        try:
            await self._log.save_snapshot(index, snapshot)
        except LomaraError as error:
            logger.warning("snapshot at index %d failed: %s", index, error)
