"""The cluster's claim that updates are outliers, checked against what the boxes sent."""

import math
from collections.abc import Iterable
from itertools import chain
from statistics import median_low

from lomara.verification.history import Pending, VersionPublished
from lomara.verification.run import LeaseRecord, Run

# A tenth of the least factors that make an outlier, because a sketch only estimates a norm.
_NORM_FACTOR = 3.0
_SAMPLE_COUNT_FACTOR = 100.0
# Of its ordinary weight. An outlier keeps at most the inverse square of the factor that makes it.
_MAX_WEIGHT_FRACTION = 0.01


def list_counted_leases(run: Run, pending: Pending) -> list[LeaseRecord]:
    """Return the pending leases that count toward min_updates.

    An outlier's partners in a sum can share its verdict, so one possible outlier excuses them all.
    """
    claimed = set(pending.outliers)
    outliers = _find_leases(run, claimed)
    counted = _find_leases(run, set(pending.leases) - claimed)
    if not outliers:
        return counted
    versions = [version for version in run.versions if version.task == pending.task]
    recent = versions[-(run.tasks[pending.task].max_staleness + 2) :]
    published = (set(version.leases).difference(version.outliers) for version in recent)
    references = counted + _find_leases(run, chain.from_iterable(published))
    if any(_may_be_outlier(lease, references, outliers) for lease in outliers):
        return counted
    return counted + outliers


def find_outlier_mismatch(
    run: Run, version: VersionPublished, weight_fractions: dict[str, float]
) -> str | None:
    """weight_fractions has each outlier's weight over its ordinary weight, by lease ID.

    The members of a sum share its verdict and its fraction, so one possible outlier excuses them.
    """
    if not weight_fractions:
        return None
    outliers = _find_leases(run, weight_fractions)
    counted = _find_leases(run, (x for x in version.leases if x not in weight_fractions))
    justified_fractions = {
        weight_fractions[x.start.lease] for x in outliers if _may_be_outlier(x, counted, outliers)
    }
    for lease_id, fraction in weight_fractions.items():
        if not any(math.isclose(fraction, x, rel_tol=1e-6) for x in justified_fractions):
            return f"lease {lease_id} is no outlier by its sketch and sample count"
        if fraction > _MAX_WEIGHT_FRACTION:
            return (
                f"outlier {lease_id} keeps {fraction:g} of its weight; "
                f"expected at most {_MAX_WEIGHT_FRACTION:g}"
            )
    return None


def _find_leases(run: Run, lease_ids: Iterable[str]) -> list[LeaseRecord]:
    return list(filter(None, map(run.leases.get, lease_ids)))


def _estimate_norm(lease: LeaseRecord) -> float:
    return math.hypot(*chain.from_iterable((lease.sketch or {}).values()))


def _may_be_outlier(
    lease: LeaseRecord, references: list[LeaseRecord], outliers: list[LeaseRecord]
) -> bool:
    """A history without sketches, or without another box's update, cannot refute the claim."""
    peers = [x for x in references if x.start.box != lease.start.box]
    select = median_low if peers else min
    peers = peers or [x for x in outliers if x.start.box != lease.start.box]
    if not peers or not all(x.sketch and x.sample_count for x in (lease, *peers)):
        return True
    norm = select([_estimate_norm(x) for x in peers])
    sample_count = select([x.sample_count or 0 for x in peers])
    return (
        _estimate_norm(lease) > _NORM_FACTOR * norm
        or (lease.sample_count or 0) > _SAMPLE_COUNT_FACTOR * sample_count
    )
