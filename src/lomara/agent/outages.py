"""The time that a lease loses to failed transfers, by which its deadline is extended."""

import asyncio
from collections.abc import Callable

from lomara.agent.pacing import Pacer

# Real seconds. An extension is taken in advance, in steps that grow with the outage, so that a long
# one costs the leader few messages.
_MIN_STEP_SECONDS = 2.0
_STEP_FRACTION = 0.25
# For this long a worker may return with the bytes that a transfer is repeating, so the transfer
# continues even if it has no time for them.
_RESTART_SECONDS = 60.0
_UNLIMITED_SECONDS = 86_400.0


class OutageTimer:
    """An outage lasts from a transfer's failure until it has passed the byte that it had reached.

    Times are real seconds. `extend` gets each increase of lost_seconds, up to max_seconds in all.
    The time for which is_suspended() is true does not count.
    """

    def __init__(
        self,
        max_seconds: float,
        extend: Callable[[float], None],
        is_suspended: Callable[[], bool],
    ) -> None:
        self.lost_seconds = 0.0
        self._max_seconds = max_seconds
        self._extend = extend
        self._is_suspended = is_suspended
        self._pacer: Pacer | None = None
        self._outage_seconds = 0.0
        self._timer: asyncio.TimerHandle | None = None

    def record_failure(self, pacer: Pacer | None, waited_seconds: float) -> None:
        """An attempt has failed after waited_seconds without progress.

        Without a pacer, the outage lasts until `stop`.
        """
        if pacer is not None:
            pacer.record_failure(pacer.moved_bytes)
        if self.lost_seconds >= self._max_seconds:
            return
        self._pacer = pacer
        if self._timer is None:
            self._outage_seconds = 0.0
            self._start_step(waited_seconds)
        self._update_grace()

    def add_seconds(self, seconds: float) -> None:
        seconds = min(seconds, self._max_seconds - self.lost_seconds)
        if seconds > 0:
            self.lost_seconds += seconds
            self._extend(seconds)

    def stop(self) -> None:
        if self._timer is not None:
            self._timer.cancel()
        self._timer = self._pacer = None

    def _start_step(self, waited_seconds: float) -> None:
        step_seconds = max(_MIN_STEP_SECONDS, _STEP_FRACTION * self._outage_seconds)
        if not self._is_suspended():
            self._outage_seconds += waited_seconds + step_seconds
            self.add_seconds(waited_seconds + step_seconds)
        self._timer = asyncio.get_running_loop().call_later(step_seconds, self._end_step)

    def _end_step(self) -> None:
        self._timer = None
        is_behind = self._pacer is None or self._pacer.is_behind
        if is_behind and self.lost_seconds < self._max_seconds:
            self._start_step(0.0)
        self._update_grace()

    def _update_grace(self) -> None:
        if self._pacer is not None:
            spare_seconds = self._max_seconds - self.lost_seconds
            may_return = spare_seconds > 0 and self._outage_seconds < _RESTART_SECONDS
            self._pacer.grace_seconds = _UNLIMITED_SECONDS if may_return else spare_seconds
