"""The cluster's claim that updates are outliers, checked against what the boxes sent.

Only histories of earlier releases have such claims. Those releases reduced an outlier's weight
after its receipt, and did not count it toward min_updates.
"""

import math
from collections import Counter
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

    A possible outlier excuses the leases that can be in its sum, because they share its verdict.
    """
    claimed = set(pending.outliers)
    outliers = _find_leases(run, claimed)
    counted = _find_leases(run, set(pending.leases) - claimed)
    if not outliers:
        return counted
    references = _list_pending_references(run, pending)
    # pending.outliers omits the outlier of a box that has another update that counts.
    lease_counts = Counter(lease.start.box for lease in counted)
    candidates = outliers + [lease for lease in counted if lease_counts[lease.start.box] > 1]
    sum_keys = {
        _get_sum_key(run, x) for x in candidates if _may_be_outlier(x, references, outliers)
    }
    refuted = [lease for lease in outliers if _get_sum_key(run, lease) not in sum_keys]
    if sum_keys and len({lease.start.box for lease in refuted + references}) == 1:
        return counted  # Every other box has an outlier, so only the model could refute the claim.
    return counted + refuted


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
    justified_sums = {
        (_get_sum_key(run, x), weight_fractions[x.start.lease])
        for x in outliers
        if _may_be_outlier(x, counted, outliers)
    }
    for lease_id, fraction in weight_fractions.items():
        sum_key = _get_sum_key(run, run.leases[lease_id])
        fractions = (x for key, x in justified_sums if key == sum_key)
        if not any(math.isclose(fraction, x, rel_tol=1e-6) for x in fractions):
            return f"lease {lease_id} is no outlier by its sketch and sample count"
        if fraction > _MAX_WEIGHT_FRACTION:
            return (
                f"outlier {lease_id} keeps {fraction:g} of its weight; "
                f"expected at most {_MAX_WEIGHT_FRACTION:g}"
            )
    return None


def describe_unchecked_outliers(run: Run) -> str:
    """Return which claims the history can neither confirm nor refute, or "" if there are none."""
    unchecked: list[LeaseRecord] = []
    for version in run.versions:
        if version.outliers:
            outliers = _find_leases(run, version.outliers)
            counted = _find_leases(run, set(version.leases).difference(version.outliers))
            has_weights = version.weights and all(x.start.base_versions for x in outliers + counted)
            unchecked += _list_unchecked(outliers, counted) if has_weights else outliers
    for pending in run.pending_lists:
        if pending.outliers:
            outliers = _find_leases(run, pending.outliers)
            unchecked += _list_unchecked(outliers, _list_pending_references(run, pending))
    if not unchecked:
        return ""
    return (
        f"the history claims {len(unchecked)} outliers, such as lease {unchecked[0].start.lease}, "
        "without the weights, base versions, sample counts or other boxes' sketches to check them"
    )


def _list_unchecked(
    outliers: list[LeaseRecord], references: list[LeaseRecord]
) -> list[LeaseRecord]:
    return [x for x in outliers if not _is_comparable(x, _list_other_boxes(x, references))]


def _list_pending_references(run: Run, pending: Pending) -> list[LeaseRecord]:
    """Return the task's pending and recently published leases that are not claimed as outliers."""
    versions = [version for version in run.versions if version.task == pending.task]
    recent = versions[-(run.tasks[pending.task].max_staleness + 2) :]
    listings: list[Pending | VersionPublished] = [pending, *recent]
    lease_ids = (set(listing.leases).difference(listing.outliers) for listing in listings)
    return _find_leases(run, chain.from_iterable(lease_ids))


def _list_other_boxes(lease: LeaseRecord, leases: list[LeaseRecord]) -> list[LeaseRecord]:
    return [other for other in leases if other.start.box != lease.start.box]


def _is_comparable(lease: LeaseRecord, peers: list[LeaseRecord]) -> bool:
    return bool(peers) and all(x.sketch and x.sample_count for x in (lease, *peers))


def _find_leases(run: Run, lease_ids: Iterable[str]) -> list[LeaseRecord]:
    return list(filter(None, map(run.leases.get, lease_ids)))


def _get_sum_key(run: Run, lease: LeaseRecord) -> tuple[object, ...]:
    """Only a gateway's sum is indivisible. Its updates have one site and one base model."""
    site = run.declarations[lease.session.declaration_index].site if lease.session else None
    return site, lease.start.tasks, lease.start.base_versions


def _estimate_norm(lease: LeaseRecord) -> float:
    return math.hypot(*chain.from_iterable((lease.sketch or {}).values()))


def _may_be_outlier(
    lease: LeaseRecord, references: list[LeaseRecord], outliers: list[LeaseRecord]
) -> bool:
    """A history without sketches, or without another box's update, cannot refute the claim."""
    peers = _list_other_boxes(lease, references)
    select = median_low if peers else min
    peers = peers or _list_other_boxes(lease, outliers)
    if not _is_comparable(lease, peers):
        return True
    norm = select([_estimate_norm(x) for x in peers])
    sample_count = select([x.sample_count or 0 for x in peers])
    return (
        _estimate_norm(lease) > _NORM_FACTOR * norm
        or (lease.sample_count or 0) > _SAMPLE_COUNT_FACTOR * sample_count
    )
