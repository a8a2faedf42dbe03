"""The discount of stale updates."""

import math

from msgspec.structs import replace

from lomara.core.state import ManifestEntry, Round

# The discount is not normalized away, so a round of stale updates takes a shorter step.
STALENESS_EXPONENT = 0.5


def compute_discount(staleness: int) -> float:
    return float((1.0 + staleness) ** -STALENESS_EXPONENT)


def compute_undiscounted_weight(entry: ManifestEntry) -> float:
    """Return the entry's sample count, capped at the max_sample_count of its lease.

    An integer count has no rounding error, as in release 0.5.0.
    """
    weight = entry.weight / compute_discount(entry.staleness)
    return round(weight) if math.isclose(weight, round(weight), rel_tol=1e-12) else weight


def decrement_staleness(source: Round) -> None:
    """Weight the updates of the round after a sealed one for the sealed round's version.

    Each of them has a staleness of at least 1. No sum has updates of two base versions, because
    only the round of the next version is compacted.
    """
    scales = {
        compute_discount(entry.staleness): compute_discount(entry.staleness - 1)
        for entry in source.entries
    }
    # The groups of a split share these objects, so they are replaced.
    source.sums = [replace(item, scale=scales.get(item.scale, item.scale)) for item in source.sums]
    source.entries = [_decrement_entry(entry) for entry in source.entries]


def _decrement_entry(entry: ManifestEntry) -> ManifestEntry:
    staleness = entry.staleness - 1
    if entry.is_outlier:  # Its weight and its sum's scale stay negligible.
        return replace(entry, staleness=staleness)
    weight = compute_undiscounted_weight(entry) * compute_discount(staleness)
    return replace(entry, staleness=staleness, weight=weight)
