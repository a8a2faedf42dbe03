"""The local work of an elastic lease. Real and virtual boxes and the scheduler share these rules.

A work fraction is an amount of local training, over the nominal amount that train_seconds is for.
"""

from typing import NamedTuple

# A box ends the training when the time left is this multiple of the upload's time at its slice.
UPLOAD_MARGIN = 1.03


class WorkBounds(NamedTuple):
    min_fraction: float
    max_fraction: float

    def clamp_fraction(self, work_fraction: float) -> float:
        return min(max(work_fraction, self.min_fraction), self.max_fraction)


def compute_upload_reserve(upload_megabits: float, uplink_mbps: float) -> float:
    """Return how many seconds before its deadline an elastic lease stops training."""
    return UPLOAD_MARGIN * upload_megabits / uplink_mbps
