"""Gives evaluations the leader's time that other work leaves. See journal/evaluation-window.md."""

from lomara.protocol.link import MAX_DEFERRED_WINDOW_BYTES

PERIOD_SECONDS = 0.25  # Real seconds between two changes of the window.
# Of the leader's core. Beyond it, each step of a lease or a round waits for several batches.
MAX_CPU_FRACTION = 0.75
MAX_WAIT_SECONDS = 0.1  # A frame that waits longer shows a leader that gets less than a core.
# Of the period. However busy the leader is, the deferred reports may take this much.
MIN_DEFERRED_FRACTION = 0.08
DECREASE_FACTOR = 0.7
BACKLOG_DECREASE_FACTOR = 0.35  # A flood starts with a window that is 50 times too large.
GROWTH_FACTOR = 1.15
MIN_WINDOW_BYTES = 64  # Any window admits one report.


class DeferralWindow:
    """The bytes of deferred reports that each worker may have sent, and not seen committed.

    A lease holds its slot until its result is committed, so the window also limits their grants.
    """

    def __init__(self, now: float, cpu_time: float) -> None:
        self._window_bytes = float(MAX_DEFERRED_WINDOW_BYTES)
        self._start_period(now, cpu_time)

    def _start_period(self, now: float, cpu_time: float) -> None:
        self._start_time, self._start_cpu_time = now, cpu_time
        self._deferred_bytes, self._deferred_seconds, self._has_backlog = 0, 0.0, False

    @property
    def byte_count(self) -> int:
        return int(self._window_bytes)

    @property
    def is_reduced(self) -> bool:
        return self._window_bytes < MAX_DEFERRED_WINDOW_BYTES

    def record_frame(
        self, frame_bytes: int, deferred_bytes: int, wait_seconds: float, work_seconds: float
    ) -> None:
        """`work_seconds` are the real seconds in which the leader decoded and applied it."""
        self._has_backlog |= wait_seconds > MAX_WAIT_SECONDS
        self._deferred_bytes += deferred_bytes
        self._deferred_seconds += work_seconds * deferred_bytes / frame_bytes

    def finish_batch(self, now: float, cpu_time: float) -> None:
        if (seconds := now - self._start_time) < PERIOD_SECONDS:
            return
        is_busy = self._has_backlog or cpu_time - self._start_cpu_time > MAX_CPU_FRACTION * seconds
        if is_busy and self._deferred_seconds > MIN_DEFERRED_FRACTION * seconds:
            factor = BACKLOG_DECREASE_FACTOR if self._has_backlog else DECREASE_FACTOR
            # No link has used more than all of them, so the first decrease already binds.
            window_bytes = factor * min(self._window_bytes, self._deferred_bytes)
        else:
            window_bytes = GROWTH_FACTOR * self._window_bytes
        self._window_bytes = min(max(window_bytes, MIN_WINDOW_BYTES), MAX_DEFERRED_WINDOW_BYTES)
        self._start_period(now, cpu_time)
