"""The median of the norms that a job's boxes recently reported, with one value for each box.

journal/update-limits.md has the reasons for each rule, and the alternatives.
"""

from collections.abc import Callable, Iterable
from statistics import median_low

import xxhash
from msgspec import Struct

from lomara.protocol.values import Record

# Of more boxes than this, a hash of the name selects the sample, so speed gains a box nothing.
MAX_SAMPLE_SIZE = 256
# A majority is one of at least this many boxes, if that many can run the job.
MIN_SAMPLE_SIZE = 31
# After this many failed leases in a row, no majority waits for a box's norm.
MAX_FAILURE_COUNT = 3
_SHRINK_FACTOR = 0.875


def hash_box_name(box_name: str) -> float:
    """Return a number in [0, 1)."""
    return (xxhash.xxh3_64_intdigest(box_name.encode()) >> 11) / 2**53


class BoxNorm(Record):
    """A box's latest update, whether it was acknowledged or rejected."""

    version: int  # The job's latest version at the box's last grant or report.
    norm: float = 0.0  # 0: none yet. An update that changes nothing is no evidence of a scale.
    sample_count: int | None = None  # None: not reported yet.
    failure_count: int = 0  # Of its leases since then.

    @property
    def is_failing(self) -> bool:
        return self.failure_count >= MAX_FAILURE_COUNT


class NormSample(Struct):
    parameter_count: int = 1  # Of the job's models together. It sets the first tickets' limit.
    # By box name. A box enters at its grant, so the first boxes to report are no majority.
    boxes: dict[str, BoxNorm] = {}
    fraction: float = 1.0  # Of all box names, those that the sample includes.
    eligible_box_count: int = 0  # At the last grant, up to MAX_SAMPLE_SIZE.
    median_norm: float | None = None  # None until a majority has moved it.
    median_sample_count: int = 0  # 0 until a majority has reported.

    def _is_sampled(self, box_name: str) -> bool:
        return hash_box_name(box_name) < self.fraction

    def record_grant(self, box_name: str, version: int) -> None:
        if item := self.boxes.get(box_name):
            item.version = version
        elif self._is_sampled(box_name):
            self.boxes[box_name] = BoxNorm(version)
            while len(self.boxes) > MAX_SAMPLE_SIZE:
                self.fraction *= _SHRINK_FACTOR
                self.boxes = {name: x for name, x in self.boxes.items() if self._is_sampled(name)}

    def update_medians(self, initial_norm: float, min_updates: int, min_size: int) -> None:
        """Move median_norm as far as more than half of the boxes agree, and no further.

        A box without a norm agrees with the current value, unless it has no samples or is failing.
        Eligible boxes without a lease fill the sample up to min_size.
        """
        items = self.boxes.values()
        reported_counts = [item.sample_count for item in items if item.sample_count is not None]
        sample_counts = list(filter(None, reported_counts))
        empty_count = len(reported_counts) - len(sample_counts)
        box_count = max(len(items), min(self.eligible_box_count, min_size)) - empty_count
        if len(reported_counts) < len(items):
            failing_count = sum(
                [x.is_failing for x in items if x.failure_count and x.sample_count is None]
            )
            # The failures of others never make a majority of one box.
            box_count = max(box_count - failing_count, min(box_count, 2))
        majority_count = max(box_count, min(min_updates, MIN_SAMPLE_SIZE)) // 2 + 1
        if len(sample_counts) < majority_count:
            return
        self.median_sample_count = median_low(sample_counts)
        norms = sorted([item.norm for item in items if item.norm])
        if len(norms) < majority_count:
            return
        current_norm = self.median_norm or initial_norm
        if norms[-majority_count] > current_norm:
            self.median_norm = norms[-majority_count]
        elif norms[majority_count - 1] < current_norm:
            self.median_norm = norms[majority_count - 1]

    def remove_old_boxes(self, min_version: int, has_left: Callable[[str, BoxNorm], bool]) -> None:
        """Remove the boxes from before min_version, except those that MIN_SAMPLE_SIZE needs."""
        old_names = [name for name, item in self.boxes.items() if item.version < min_version]
        remaining_names = []
        for name in sorted(old_names, key=lambda name: self.boxes[name].version):
            if has_left(name, self.boxes[name]):
                del self.boxes[name]
            else:
                remaining_names.append(name)
        surplus_count = max(0, len(self.boxes) - MIN_SAMPLE_SIZE)
        for name in remaining_names[:surplus_count]:
            del self.boxes[name]

    def restore_size(self, leased_boxes: Iterable[str], version: int) -> None:
        """Sample a larger fraction of the boxes if the job now has fewer."""
        if self.fraction < 1 and len(self.boxes) < MAX_SAMPLE_SIZE // 2:
            factor = _SHRINK_FACTOR * MAX_SAMPLE_SIZE / max(len(self.boxes), 1)
            self.fraction = min(self.fraction * factor, 1.0)
            for name in leased_boxes:
                self.record_grant(name, version)
