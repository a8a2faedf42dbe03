"""Compares each published model with the weighted mean of what its manifest's boxes sent.

A sketch is a few fixed random projections of a model's tensors. It is linear, so the sketch of a
FedAvg step is the weighted mean of its updates' sketches.
"""

import math
from collections import defaultdict
from collections.abc import Iterator
from itertools import zip_longest

import numpy as np

from lomara.verification.history import VersionPublished
from lomara.verification.outliers import find_outlier_mismatch
from lomara.verification.rounds import find_staleness
from lomara.verification.run import Run

# Bounds on float32 rounding: of the stored models, and of a long sum relative to its terms.
_ABSOLUTE_TOLERANCE = 4e-6
_RELATIVE_TOLERANCE = 3e-5
# Replaces _ABSOLUTE_TOLERANCE for large values. It is relative to the norms of whole sketches,
# because one projection can be near zero while the values that are rounded are large.
_NORM_TOLERANCE = 1e-6
_WEIGHT_TOLERANCE = 1e-6  # Relative.


def check_models(run: Run) -> Iterator[str]:
    total_changes: defaultdict[str, list[float]] = defaultdict(list)  # Sketches, by task.
    for version in run.versions:
        total_change = total_changes[version.task]
        mismatch = version.mismatch or _compare_sketches(run, version, math.hypot(*total_change))
        total_change[:] = map(sum, zip_longest(total_change, version.sketch or (), fillvalue=0.0))
        if mismatch := mismatch or _compare_weights(run, version) or _compare_work(run, version):
            yield f"the model of {version.task} version {version.version} is wrong: {mismatch}"


def _compare_weights(run: Run, version: VersionPublished) -> str | None:
    """Derive each weight, and their divisor, from the sample counts and base versions."""
    if not version.weights:
        return None
    outliers, expected_total = set(version.outliers), 0.0
    outlier_fractions = {}
    for lease_id, weight in zip(version.leases, version.weights, strict=False):
        lease = run.leases.get(lease_id)
        staleness = find_staleness(version, lease) if lease else None
        if lease is None or lease.sample_count is None or staleness is None or staleness < 0:
            return None
        expected = lease.sample_count / math.sqrt(1 + staleness)
        if lease_id in outliers:
            outlier_fractions[lease_id] = weight / expected if expected else 0.0
            continue
        if not math.isclose(weight, expected, rel_tol=_WEIGHT_TOLERANCE):
            return f"lease {lease_id} has weight {weight:g}; expected {expected:g}"
        expected_total += lease.sample_count
    total = version.total_weight
    if total is not None and not math.isclose(total, expected_total, rel_tol=_WEIGHT_TOLERANCE):
        return f"it has total_weight {total:g} for {expected_total:.15g} samples"
    return find_outlier_mismatch(run, version, outlier_fractions)


def _compare_work(run: Run, version: VersionPublished) -> str | None:
    """Derive work_scale from the local work that the boxes recorded."""
    leases = [run.leases.get(lease_id) for lease_id in version.leases]
    fractions = [lease.work_fraction or 1.0 for lease in leases if lease is not None]
    if not version.weights or len(fractions) != len(version.weights):
        return None
    expected = float(np.average(fractions, weights=version.weights))
    if math.isclose(version.work_scale, expected, rel_tol=_WEIGHT_TOLERANCE):
        return None
    return f"it has work_scale {version.work_scale:g}; expected {expected:g}"


def _compare_sketches(run: Run, version: VersionPublished, model_norm: float) -> str | None:
    """model_norm is that of the sketch of the previous model minus version 0."""
    if version.sketch is None or not version.weights:
        return None
    if len(version.weights) != len(version.leases):
        return f"it has {len(version.weights)} weights for {len(version.leases)} leases"
    sketches = []
    for lease_id, weight in zip(version.leases, version.weights, strict=True):
        lease = run.leases.get(lease_id)
        sketch = (lease.sketch or {}).get(version.task, []) if lease else []
        if lease is None or len(sketch) != len(version.sketch):
            return f"no box recorded sending the update of lease {lease_id}"
        if not 0 < weight <= (lease.sample_count or 0):
            return f"lease {lease_id} has weight {weight:g} for {lease.sample_count} samples"
        sketches.append(sketch)
    weights = np.array(version.weights) / (version.total_weight or sum(version.weights))
    weights *= version.work_scale
    expected = weights @ np.array(sketches)
    norm = model_norm + weights @ np.linalg.norm(sketches, axis=1)
    tolerance = max(_ABSOLUTE_TOLERANCE, _NORM_TOLERANCE * norm)
    tolerance += _RELATIVE_TOLERANCE * (weights @ np.abs(sketches))
    if (np.abs(version.sketch - expected) <= tolerance).all():
        return None
    return f"its sketch changed by {version.sketch}; its updates give {expected.tolist()}"
