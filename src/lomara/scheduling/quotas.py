"""The device time that a synchronous job needs in each round.

Its slots fall to none before every seal, so a window that ends in mid-round holds less than the
mean. The quota is raised until the worst such window has the job's share.
"""

import numpy as np

from lomara.protocol.tasks import TaskSpec
from lomara.scheduling.drf import FloatArray
from lomara.scheduling.ledger import WINDOW_SECONDS, Ledger

# A round's leases should have started after this part of the time in which they can.
START_WINDOW_FRACTION = 0.9
SHAPE_LEARNING_RATE = 0.5
MAX_BURST_FACTOR = 1.5
# Rounds differ, so the forecast share is lowered by this much.
FORECAST_MARGIN = 0.01

_PHASES = np.linspace(0.0, 1.0, 17)


class RoundQuota:
    def __init__(self, ledger: Ledger, spec: TaskSpec) -> None:
        self._ledger = ledger
        self._spec = spec
        self._round_seconds = spec.round_seconds
        self._open_time: float | None = None
        self._waiting_seconds = 0.0
        # The fraction of a round's device time that is received by each of _PHASES.
        self._shape: FloatArray | None = None
        self.burst_factor = 1.0  # The job's mean share over that of its worst window.
        self.due_seconds = 0.0  # The device time of the leases that should have started by now.
        self.is_start_window_open = True

    def fit_minimum(self, lease_slot_seconds: float) -> None:
        """A round lasts until the job's entitlement has paid for min_updates leases."""
        seconds = self._spec.min_updates * lease_slot_seconds / self._ledger.entitled_slot_count
        self._round_seconds = max(self._spec.round_seconds, min(seconds, WINDOW_SECONDS))

    def update(
        self, open_time: float, lease_seconds: float, waiting_count: int, level: float, now: float
    ) -> float:
        """Return the share of the worst open window if the job gets its quota in every round.

        `waiting_count` slots are reserved for the round that opened at `open_time`.
        """
        round_seconds = self._round_seconds
        seconds = min(max(lease_seconds, 1e-3), round_seconds)
        start_seconds = max(START_WINDOW_FRACTION * (round_seconds - seconds), 1e-3)
        # Starting this fraction at once, and the rest evenly, keeps the slots most nearly constant.
        first_fraction = seconds / (seconds + start_seconds)
        if self._shape is None:
            self._shape = _predict_shape(
                seconds / round_seconds, start_seconds / round_seconds, first_fraction / 2
            )
        if open_time != self._open_time:
            self._learn_shape(open_time, now)
            self._open_time, self._waiting_seconds = open_time, 0.0
        self._waiting_seconds = max(self._waiting_seconds, waiting_count * seconds)

        offsets = _PHASES * round_seconds
        counts = self._count_rounds(offsets + WINDOW_SECONDS) - self._count_rounds(offsets)
        least_count = max(float(counts.min()), 1e-6)
        self.burst_factor = min(WINDOW_SECONDS / round_seconds / least_count, MAX_BURST_FACTOR)
        quota = level * self.burst_factor * self._ledger.entitled_slot_count * round_seconds
        first = min(quota, max(first_fraction * quota, self._waiting_seconds))
        self.due_seconds = first + (quota - first) * min(1.0, (now - open_time) / start_seconds)
        # An overdue round takes leases at any time, and the job's entitlement continues meanwhile.
        self.due_seconds += quota * max(0.0, (now - open_time) / round_seconds - 1)
        self.is_start_window_open = now - open_time < round_seconds - seconds
        return -FORECAST_MARGIN + self._ledger.forecast_varying_share(
            now,
            max(open_time, now - round_seconds),
            lambda elapsed: quota * self._count_rounds(elapsed),
        )

    def _learn_shape(self, end_time: float, now: float) -> None:
        if self._open_time is not None and self._shape is not None:
            times = self._open_time + _PHASES * (end_time - self._open_time)
            totals = self._ledger.interpolate_received(times, now)
            if totals[-1] > totals[0]:
                shape = (totals - totals[0]) / (totals[-1] - totals[0])
                self._shape += SHAPE_LEARNING_RATE * (shape - self._shape)

    def _count_rounds(self, elapsed: FloatArray) -> FloatArray:
        """Return how many quotas are received in `elapsed` seconds from a round's opening."""
        assert self._shape is not None
        whole_counts, phases = np.divmod(elapsed / self._round_seconds, 1.0)
        return np.asarray(whole_counts + np.interp(phases, _PHASES, self._shape))


def _predict_shape(duration: float, last_start: float, first_fraction: float) -> FloatArray:
    """`duration` and `last_start` are fractions of the round."""
    progress = ((_PHASES[:, None] - np.linspace(0, last_start, 8)) / duration).clip(0, 1)
    return np.asarray(first_fraction * progress[:, 0] + (1 - first_fraction) * progress.mean(1))
