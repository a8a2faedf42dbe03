"""The rate of cluster time, and every rule that exists because a simulation can accelerate it.

A deployment has time_scale 1, at which each conversion returns its argument. Outside the simulators
only this module computes with time_scale. Configuration, state and messages carry the number.
"""

from functools import cache


class ClusterClock:
    """Converts between cluster seconds and real seconds. It reads no time."""

    def __init__(self, time_scale: float) -> None:
        self.time_scale = time_scale  # Cluster seconds per real second.

    def to_cluster_seconds(self, real_seconds: float) -> float:
        return real_seconds * self.time_scale

    def to_real_seconds(self, cluster_seconds: float) -> float:
        return cluster_seconds / self.time_scale


@cache
def get_cluster_clock(time_scale: float) -> ClusterClock:
    return ClusterClock(time_scale)
