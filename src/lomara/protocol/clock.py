"""The rate of cluster time, and every rule that exists because a simulation can accelerate it.

A deployment has time_scale 1, at which each conversion returns its argument. Outside the simulators
only this module computes with time_scale. Configuration, state and messages carry the number.
"""

from functools import cache

# The least number of boxes, and fraction of a worker's boxes, that indicate a stalled simulator.
MASS_SILENCE_COUNT = 8
MASS_SILENCE_FRACTION = 0.02


class ClusterClock:
    """Converts between cluster seconds and real seconds. It reads no time."""

    def __init__(self, time_scale: float) -> None:
        self.time_scale = time_scale  # Cluster seconds per real second.

    def to_cluster_seconds(self, real_seconds: float) -> float:
        return real_seconds * self.time_scale

    def to_real_seconds(self, cluster_seconds: float) -> float:
        return cluster_seconds / self.time_scale

    def to_real_rate(self, cluster_rate: float) -> float:
        """Convert an amount per cluster second to the amount per real second."""
        return cluster_rate * self.time_scale

    def get_real_interval(self, cluster_seconds: float, min_real_seconds: float) -> float:
        """Convert an interval that acceleration must not shorten below min_real_seconds."""
        return max(self.to_real_seconds(cluster_seconds), min(min_real_seconds, cluster_seconds))

    def needs_real_timeout(self, silent_box_count: int, box_count: int) -> bool:
        """Return whether a worker's silent boxes should get the timeout of time_scale 1.

        When many are silent together, the likely cause is a busy simulator, which their
        reconnection would make busier.
        """
        return silent_box_count >= max(MASS_SILENCE_COUNT, MASS_SILENCE_FRACTION * box_count)


REAL_TIME_CLOCK = ClusterClock(1.0)


@cache
def get_cluster_clock(time_scale: float) -> ClusterClock:
    return ClusterClock(time_scale)
