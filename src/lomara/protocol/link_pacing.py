"""How often a large cluster's leader appends to the log and exchanges frames with its workers."""

from lomara.protocol.timing import TimingConfig

# A frame costs the leader as much as a lease does, so many workers get longer intervals.
_MAX_UNPACED_WORKER_COUNT = 16
_SECONDS_PER_WORKER = 0.002
# An append costs the cluster as much as ten small updates do. The larger a fleet, the longer its
# leases must be for the cluster to serve it, so the less a delay of its grants matters.
_MAX_UNPACED_BOX_COUNT = 256
_SECONDS_PER_BOX = 20e-6


def get_frame_interval(worker_count: int, box_count: int, timing: TimingConfig) -> float:
    """Return the real seconds for which each side of a link collects messages after a frame."""
    worker_seconds = (worker_count - _MAX_UNPACED_WORKER_COUNT) * _SECONDS_PER_WORKER
    box_seconds = (box_count - _MAX_UNPACED_BOX_COUNT) * _SECONDS_PER_BOX
    return max(
        0.0,
        min(worker_seconds, 2 * timing.heartbeat_seconds),
        min(box_seconds, timing.heartbeat_seconds),
    )
