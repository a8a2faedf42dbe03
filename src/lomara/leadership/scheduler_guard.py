"""Keeps an exception in the scheduler out of the state machine, and reports it."""

import logging
import math
from collections.abc import Callable, Iterator

from lomara.core.commands import Command
from lomara.core.observer import StateObserver
from lomara.core.state import ClusterState
from lomara.protocol.errors import LomaraError
from lomara.scheduling.scheduler import Scheduler

# Real seconds. A rebuild visits every box, and may fail again on the same state.
REBUILD_INTERVAL_SECONDS = 10.0
REFUSAL_LOG_INTERVAL_SECONDS = 1.0  # Real seconds. One cause may affect every box.

logger = logging.getLogger(__name__)


class SchedulerGuard(StateObserver):
    """Forwards notifications, and replaces a scheduler that raised with one built from the state.

    The exception would otherwise interrupt a committed command, on every replica and in every
    replay. A rebuilt scheduler has lost only its share windows and its estimates.
    """

    def __init__(self, state: ClusterState, saved: bytes | None) -> None:
        self._state = state
        self.last_error: Exception | None = None
        self._next_rebuild_time = self._next_refusal_log_time = -math.inf
        self.failure_count = 0
        self.scheduler = self._create_scheduler(saved)  # None from a failure to the next rebuild.
        self.follow = self._create_callback("follow")
        for name in vars(StateObserver):
            if name.startswith("on_"):
                setattr(self, name, self._create_callback(name))

    def get_scheduler(self) -> Scheduler:
        """Raise LomaraError while no rebuild has succeeded. Never call this within a command."""
        state = self._state
        if self.scheduler is None and state.time >= self._next_rebuild_time:
            self._next_rebuild_time = state.get_time_after(REBUILD_INTERVAL_SECONDS)
            self.scheduler = self._create_scheduler(None)
        if self.scheduler is None:
            raise LomaraError("unavailable", f"the scheduler failed: {self.last_error!r}")
        return self.scheduler

    def plan(self, should_stop: Callable[[], bool]) -> Iterator[Command]:
        """Yield the scheduler's decisions, until it fails in planning or in a notification."""
        scheduler = self.get_scheduler()
        try:
            for decision in scheduler.plan(should_stop):
                yield decision
                if self.scheduler is not scheduler:
                    return
        except Exception as error:
            self._record_failure(error)

    def record_refusal(self, error: LomaraError) -> None:
        self.failure_count += 1
        if self._state.time >= self._next_refusal_log_time:
            self._next_refusal_log_time = self._state.get_time_after(REFUSAL_LOG_INTERVAL_SECONDS)
            logger.error("the scheduler failed: its decision was refused", exc_info=error)

    def _create_scheduler(self, saved: bytes | None) -> Scheduler | None:
        try:
            return Scheduler(self._state, saved, self._record_solver_failure)
        except Exception as error:
            self._record_failure(error)
            return None

    def _create_callback(self, name: str) -> Callable[..., None]:
        def notify_scheduler(*arguments: object) -> None:
            if self.scheduler is not None:
                try:
                    getattr(self.scheduler, name)(*arguments)
                except Exception as error:
                    self._record_failure(error)

        return notify_scheduler

    def _record_failure(self, error: Exception) -> None:
        logger.error("the scheduler failed, and will be rebuilt from the state", exc_info=error)
        self.scheduler, self.last_error = None, error
        self.failure_count += 1

    def _record_solver_failure(self, error: Exception) -> None:
        logger.error(
            "the scheduler failed to solve the entitlement, and uses an estimate", exc_info=error
        )
        self.last_error = error
        self.failure_count += 1
