"""One job's training time on the median box, from its declaration and its own leases."""

import math
from collections import Counter

from msgspec import Struct

from lomara.scheduling import policy

_BINS_PER_E_FOLD = 100  # A bin of the histogram is 1% wide.
_UPDATE_GROWTH = 1.06  # The estimate is updated when the samples have grown by this factor.


class SavedTrainingTime(Struct, array_like=True):
    declared_seconds: float
    seconds: float
    is_calibrated: bool
    bin_counts: dict[int, int]
    censored_count: int


class TrainingTime:
    """The value nearest to the declared one within the confidence interval of the median.

    Fast boxes report first, so the leases that have not ended count as longer than every sample.
    """

    __slots__ = (
        "_bin_counts",
        "_censored_count",
        "_count",
        "_declared_seconds",
        "_next_update_count",
        "has_result",
        "is_calibrated",
        "seconds",
    )

    def __init__(self, declared_seconds: float) -> None:
        self.seconds = self._declared_seconds = declared_seconds
        self.is_calibrated = False  # Most leases have ended, so the median has an upper bound.
        self.has_result = False  # A lease has finished its training.
        self._bin_counts: Counter[int] = Counter()
        self._count = self._censored_count = 0
        self._next_update_count = 0.0

    def save(self) -> SavedTrainingTime:
        counts = dict(self._bin_counts)
        return SavedTrainingTime(
            self._declared_seconds, self.seconds, self.is_calibrated, counts, self._censored_count
        )

    def load(self, saved: SavedTrainingTime) -> None:
        self._declared_seconds, self.seconds = saved.declared_seconds, saved.seconds
        self.is_calibrated, self._censored_count = saved.is_calibrated, saved.censored_count
        self._bin_counts = Counter(saved.bin_counts)
        self._count = self._bin_counts.total()
        self.has_result = self._count > 0

    @property
    def is_lower_bound(self) -> bool:
        return not self.has_result and self.seconds > self._declared_seconds

    def record_result(self) -> None:
        """Drop the lower bound that record_overdue_training set while no lease had finished."""
        if not self.has_result:
            self.has_result, self.seconds = True, self._declared_seconds

    def add_sample(self, seconds: float, running_count: int) -> None:
        self._bin_counts[_get_bin(seconds)] += 1
        self._count += 1
        if self._count >= self._next_update_count:
            self._update_estimate(running_count)
            if self._count > 2 * max(policy.HISTORY_LENGTH, 2 * running_count):
                self._halve_counts()
            self._next_update_count = self._count * _UPDATE_GROWTH

    def add_censored_sample(self) -> None:
        """A lease expired before its training ended."""
        self._censored_count = min(self._censored_count + 1, self._count + policy.HISTORY_LENGTH)

    def _update_estimate(self, running_count: int) -> None:
        count = self._count
        margin = math.sqrt(count)  # Two standard deviations of the median's rank.
        max_median_rank = (count + self._censored_count + running_count) / 2
        self.is_calibrated = max_median_rank < count
        declared_bin = _get_bin(max(self._declared_seconds, 1e-9))
        nearest_bin = max(declared_bin, self._find_bin(count / 2 - margin))
        if self.is_calibrated:
            nearest_bin = min(nearest_bin, self._find_bin(max_median_rank + margin))
        self.seconds = self._declared_seconds
        if nearest_bin != declared_bin:
            self.seconds = math.exp(nearest_bin / _BINS_PER_E_FOLD)

    def _find_bin(self, rank: float) -> int:
        """Return the bin of the sample with this rank from 0, or of the nearest sample."""
        for index in sorted(self._bin_counts):
            rank -= self._bin_counts[index]
            if rank < 0:
                break
        return index

    def _halve_counts(self) -> None:
        """Keep every second sample in sorted order, so that sparse bins shrink too."""
        counts, total = Counter[int](), 0
        for index, count in sorted(self._bin_counts.items()):
            counts[index] = (total + count) // 2 - total // 2
            total += count
        self._bin_counts, self._count = +counts, total // 2
        self._censored_count //= 2


def _get_bin(seconds: float) -> int:
    return round(math.log(seconds) * _BINS_PER_E_FOLD)
