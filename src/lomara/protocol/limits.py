"""The limit on an update's norm. A lease's ticket carries it, so any worker can apply it."""

import math
from typing import Literal

from lomara.protocol.errors import LomaraError
from lomara.protocol.values import Record

# With weights of at most 1e15, a float32 sum of 1e8 updates of this norm is still finite.
MAX_UPDATE_NORM = 1e15
DEFAULT_MAX_NORM_RATIO = 400.0
# A box with more samples takes more local steps. A false count gains no more than this factor.
MAX_SAMPLE_ALLOWANCE = 50.0
# Integer deltas are bounded apart from the norm: counters would dominate its median. This admits
# any change of a 32-bit tensor, and keeps one update from saturating a 64-bit counter.
MAX_INTEGER_DELTA = 2**32
# A trainer may report a sample count of 1, and still count its steps or tokens.
_MIN_INTEGER_SAMPLE_COUNT = 100

LimitKey = Literal["max_update_norm", "max_norm_ratio"]


class NormExcess(Record):
    """An update that was rejected because its norm exceeds its limit."""

    norm: float | None  # None from a site with min_sum_size.
    sample_count: int
    limit: float
    key: LimitKey  # The task key that sets `limit`.


class UpdateLimits(Record):
    max_update_norm: float = MAX_UPDATE_NORM  # Or a private task's clip_norm.
    # max_norm_ratio times the job's median norm. Infinite if only max_update_norm applies.
    relative_limit: float = math.inf
    min_limit: float = 0.0  # The floor under relative_limit, from the model's norm.
    median_sample_count: int = 0  # 0: unknown, so no box has an allowance.
    max_norm_ratio: float = DEFAULT_MAX_NORM_RATIO
    integer_change_per_sample: float = math.inf

    def compute_integer_limit(self, sample_count: float) -> int:
        """Return the largest change of an integer in an update of sample_count samples."""
        count = max(math.ceil(sample_count), _MIN_INTEGER_SAMPLE_COUNT)
        return int(min(self.integer_change_per_sample * count, MAX_INTEGER_DELTA))

    def compute_norm_limit(self, sample_count: float) -> float:
        """Return the largest norm with which an update of sample_count samples is accepted."""
        count = math.ceil(sample_count)  # Like the counts of median_sample_count.
        allowance = compute_sample_allowance(count, self.median_sample_count or count)
        return min(self.max_update_norm, max(self.relative_limit * allowance, self.min_limit))

    def create_excess(self, norm: float, sample_count: float) -> NormExcess:
        limit = self.compute_norm_limit(sample_count)
        key: LimitKey = "max_update_norm" if limit == self.max_update_norm else "max_norm_ratio"
        return NormExcess(norm, math.ceil(sample_count), limit, key)


def compute_sample_allowance(sample_count: int, reference_count: int) -> float:
    return min(max(sample_count / reference_count, 1.0), MAX_SAMPLE_ALLOWANCE)


def check_integer_change(name: str, magnitude: int, limit: int) -> None:
    if magnitude > limit:
        advice = "; if the update is correct, raise max_norm_ratio"
        raise LomaraError(
            "invalid",
            f"the update changes integer tensor {name!r} by {magnitude}; the limit is {limit}"
            + (advice if magnitude <= MAX_INTEGER_DELTA else ""),
        )


def describe_excess(norm: float | None, limit: float, key: LimitKey) -> str:
    subject = (
        f"the update's norm {norm:.6g}" if norm else "the update's norm, which its site withholds,"
    )
    if key == "max_update_norm":
        return f"{subject} exceeds max_update_norm={limit:.6g}"
    return (
        f"{subject} exceeds the limit {limit:.6g}; if the update is correct, raise max_norm_ratio "
        "or set max_update_norm"
    )
