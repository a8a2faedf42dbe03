"""The timeout of an evaluation that precedes a lease's training."""

import asyncio
import contextlib
import time
from collections.abc import AsyncIterator
from dataclasses import dataclass

from lomara.protocol.tasks import TrainerConfig

# Of the time that the training and the upload are not expected to need.
_SPARE_TIME_FRACTION = 0.75
# Of the lease's remaining time, because the expected durations may be far too long.
_MIN_TIME_FRACTION = 0.1


@dataclass(slots=True)
class TaskHistory:
    """What the box's earlier leases of one task measured."""

    train_seconds: float | None = None  # Real seconds, at a work_fraction of 1.
    # Those of the last lease, if it ended inside `evaluate`.
    unfinished_evaluation_configs: list[TrainerConfig] | None = None
    has_member_failed: bool = False  # In the last merged training that returned an update.


def compute_evaluation_timeout(remaining_seconds: float, required_seconds: float) -> float:
    """required_seconds is the expected duration of the lease's steps after the evaluation."""
    return max(
        _SPARE_TIME_FRACTION * (remaining_seconds - required_seconds),
        _MIN_TIME_FRACTION * remaining_seconds,
    )


class LeaseTimer:
    """A clock that stops while its lease is suspended."""

    def __init__(self) -> None:
        self._suspended_seconds = 0.0
        self._suspension_time: float | None = None
        self._timeout: asyncio.Timeout | None = None
        self._deadline = 0.0  # Of the timeout, on this clock.

    def get_time(self) -> float:
        return (self._suspension_time or time.monotonic()) - self._suspended_seconds

    def set_suspended(self, is_suspended: bool) -> None:
        now = time.monotonic()
        self._suspended_seconds += now - (self._suspension_time or now)
        self._suspension_time = now if is_suspended else None
        self._reschedule_timeout()

    @contextlib.asynccontextmanager
    async def apply_timeout(self, seconds: float) -> AsyncIterator[None]:
        """Cancel the block and raise TimeoutError after `seconds` on this clock."""
        self._deadline = self.get_time() + seconds
        try:
            async with asyncio.timeout(None) as self._timeout:
                self._reschedule_timeout()
                yield
        finally:
            self._timeout = None

    def _reschedule_timeout(self) -> None:
        if self._timeout is not None and not self._timeout.expired():
            loop_deadline = asyncio.get_running_loop().time() + self._deadline - self.get_time()
            self._timeout.reschedule(None if self._suspension_time else loop_deadline)
