"""How often a worker expects a box's heartbeat, and how long it waits for one."""

from lomara.protocol.clock import ClusterClock

HEARTBEAT_CLUSTER_SECONDS = 10.0
# TCP loses no heartbeat, so a box is dropped when one is this late.
MAX_DELAY_CLUSTER_SECONDS = 8.0
# Real seconds. In an accelerated cluster, heartbeats are limited in rate instead.
MIN_HEARTBEAT_SECONDS = 0.5
MAX_HEARTBEATS_PER_SECOND = 2000
MIN_DELAY_SECONDS = 1.0
SILENCE_MARGIN_SECONDS = 0.5
# A box with nothing to send notices a paused worker only by a heartbeat, so the boxes of a worker
# with few of them send more than it needs. Real seconds.
_MIN_PROBE_SECONDS = 2.0
_PROBES_PER_SECOND = 25


def get_probe_seconds(box_count: int, heartbeat_seconds: float) -> float:
    """Return the real interval of heartbeats for a box that joins a worker as one of box_count."""
    return min(max(_MIN_PROBE_SECONDS, box_count / _PROBES_PER_SECOND), heartbeat_seconds)


def get_heartbeat_seconds(box_count: int, clock: ClusterClock) -> float:
    """Return the real interval for a worker with box_count boxes."""
    affordable_seconds = max(MIN_HEARTBEAT_SECONDS, box_count / MAX_HEARTBEATS_PER_SECOND)
    return clock.get_real_interval(HEARTBEAT_CLUSTER_SECONDS, affordable_seconds)


def get_timeout_seconds(heartbeat_seconds: float) -> float:
    delay_seconds = heartbeat_seconds * MAX_DELAY_CLUSTER_SECONDS / HEARTBEAT_CLUSTER_SECONDS
    return heartbeat_seconds + max(delay_seconds, MIN_DELAY_SECONDS) + SILENCE_MARGIN_SECONDS


# No connection has a shorter timeout, so a scan finds all that can expire before the next.
SCAN_INTERVAL_SECONDS = get_timeout_seconds(MIN_HEARTBEAT_SECONDS)
