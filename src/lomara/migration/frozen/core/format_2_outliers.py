"""The comparison of log formats 1 and 2, by which their batches are replayed."""

from collections.abc import Collection
from statistics import median_low

from lomara.migration.frozen.core.magnitudes import MagnitudeComparison
from lomara.migration.frozen.core.state import HeldSum
from lomara.migration.frozen.protocol.link import BoxMagnitude


class Format2Comparison(MagnitudeComparison):
    """The numbers are literals, because stored logs depend on them."""

    def list_witnesses(self, box_name: str) -> dict[str, BoxMagnitude]:
        others = {name: item for name, item in self._ranking if name != box_name}
        recent = {name: x for name, x in others.items() if x.base_version >= self._oldest_version}
        return recent if len(recent) >= 2 else others

    def is_ordinary(self, held: HeldSum) -> bool:
        return len(self.list_witnesses(held.box)) >= 2 and not self.compute_excess(held, ())

    def compute_excess(self, held: HeldSum, outlier_boxes: Collection[str]) -> float | None:
        terms, witnesses = self._terms, list(self.list_witnesses(held.box).values())
        counts = [item.sample_count for item in witnesses] or [held.sample_count]
        count_ratio = max(1.0, held.sample_count / median_low(counts))
        reference = witnesses[len(witnesses) // 7].norm if witnesses else 0.0
        if len(witnesses) < 2:
            own = self._magnitudes.get(held.box)
            own_norm = own.accepted_norm if own and witnesses else 0.0
            reference = max(reference, own_norm or terms.scale_limit / 30.0)
        max_norm = max(30.0 * reference * min(count_ratio, 25.0), 0.5 * terms.model_norm)
        is_norm_outlier = terms.max_update_norm is None and held.norm > max_norm
        is_count_outlier = (
            terms.max_sample_count is None
            and len(witnesses) >= 2
            and held.sample_count > max(10**8, 10**6 * max(counts))
        )
        if not (is_norm_outlier or is_count_outlier):
            return None
        return max(1.0, held.norm / reference) * count_ratio

    def compute_per_sample_ratio(self, held: HeldSum) -> float:
        return 0.0
