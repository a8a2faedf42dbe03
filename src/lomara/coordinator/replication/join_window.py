"""Gives boxes' joins and departures the leader's time that other reports leave.

See journal/joins.md.
"""

from lomara.protocol.link import BoxJoined, BoxLeft, ReportFrame

# Uncommitted joins and departures, of all links together. Each costs the leader about 0.2 ms.
MIN_TOTAL_COUNT = 200
INITIAL_TOTAL_COUNT = 1000
# Of one link.
MIN_COUNT = 4
MAX_COUNT = 1000
MAX_WAIT_SECONDS = 0.1  # Real seconds. A frame that waits longer for the leader shows a backlog.
GROWTH_FACTOR = 1.25  # For each batch.


class JoinWindow:
    """The joins and departures that each worker may have sent, and not seen committed."""

    def __init__(self) -> None:
        self._count = float(MIN_COUNT)
        self._has_backlog = self._is_used = False  # In the open batch.

    def record_frame(self, frame: ReportFrame, wait_seconds: float) -> None:
        self._has_backlog |= wait_seconds > MAX_WAIT_SECONDS
        count = sum(type(report) in (BoxJoined, BoxLeft) for report in frame.reports)
        self._is_used |= 2 * count >= self._count

    def finish_batch(self, link_count: int) -> int:
        """Return the window for the batch's frames."""
        link_count = max(link_count, 1)
        if self._has_backlog:
            self._count /= 2
        elif self._is_used:
            self._count *= GROWTH_FACTOR
        else:
            self._count += (INITIAL_TOTAL_COUNT / link_count - self._count) * (GROWTH_FACTOR - 1)
        self._count = min(max(self._count, MIN_TOTAL_COUNT / link_count, MIN_COUNT), MAX_COUNT)
        self._has_backlog = self._is_used = False
        return int(self._count)
