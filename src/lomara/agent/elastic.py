"""When an elastic lease must end its training, so that its upload still meets the deadline."""

import math

from lomara.protocol.box import Grant
from lomara.protocol.clock import ClusterClock
from lomara.protocol.values import BYTES_PER_MEGABIT
from lomara.protocol.work import compute_upload_reserve

# Real seconds for the trainer's reply and the upload's round trips.
_LATENCY_SECONDS = 0.2
# The size of an update over that of a float32 model, by encoding.
_UPDATE_FRACTIONS = {"native": 1.0, "bfloat16": 0.5, "int8": 0.251}
_MAX_JOB_COUNT = 1024


class UpdateSizes:
    """The size of each job's last update on this box, which depends on its dtypes and samples."""

    def __init__(self) -> None:
        self._ratios: dict[tuple[str, ...], float] = {}  # Over the typical size, by task IDs.

    def record_size(self, grant: Grant, size: int) -> None:
        if len(self._ratios) >= _MAX_JOB_COUNT:
            self._ratios.clear()
        self._ratios[grant.task_ids] = size / _estimate_typical_size(grant)

    def estimate_size(self, grant: Grant) -> float:
        return _estimate_typical_size(grant) * self._ratios.get(grant.task_ids, 1.0)


def _estimate_typical_size(grant: Grant) -> float:
    if grant.quantization:
        return grant.quantization.expected_bytes
    return grant.model_size * _UPDATE_FRACTIONS[grant.encoding]


def compute_stop_time(
    deadline: float, update_bytes: float, uplink_mbps: float, clock: ClusterClock
) -> float:
    """Both times are time.monotonic() values. A suspended lease, with no uplink, has none."""
    if not uplink_mbps:
        return math.inf
    seconds = compute_upload_reserve(update_bytes / BYTES_PER_MEGABIT, uplink_mbps)
    return deadline - clock.to_real_seconds(seconds) - _LATENCY_SECONDS
