"""What each box's plan means for the jobs, and the times at which waiting boxes are examined."""

import heapq
from collections import Counter
from collections.abc import Iterator, Sequence

from lomara.scheduling.fleet import BoxState, Exclusion, Reservation


def set_reservations(box: BoxState, reservations: Sequence[Reservation]) -> None:
    for sign, items in ((-1, box.reservations), (1, reservations)):
        for item in items:
            _add_count(item.job.reserved_slot_counts, item.period, sign * item.slot_count)
    box.reservations = reservations


def set_exclusions(box: BoxState, exclusions: Sequence[Exclusion]) -> None:
    for sign, items in ((-1, box.exclusions), (1, exclusions)):
        for item in items:
            _add_count(item.job.exclusion_changes, item.first_version, sign)
            _add_count(item.job.exclusion_changes, item.end_version, -sign)
    box.exclusions = exclusions


def _add_count(counts: Counter[int], key: int, increment: int) -> None:
    counts[key] += increment
    if not counts[key]:
        del counts[key]


class BoxTimers:
    """Each box has at most one timer."""

    def __init__(self) -> None:
        self._wake_times: list[tuple[float, int, BoxState]] = []

    def wake_at(self, box: BoxState, time: float) -> None:
        box.wake_time = time
        heapq.heappush(self._wake_times, (time, box.index, box))

    def take_due_boxes(self, now: float) -> Iterator[BoxState]:
        while self._wake_times and self._wake_times[0][0] <= now:
            time, _, box = heapq.heappop(self._wake_times)
            if time == box.wake_time:
                yield box
