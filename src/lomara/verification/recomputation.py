"""Compares each published model with the weighted mean of what its manifest's boxes sent.

A sketch is a few fixed random projections of a model's tensors. It is linear, so the sketch of a
FedAvg step is the weighted mean of its updates' sketches.
"""

import math
from collections.abc import Iterator

import numpy as np

from lomara.verification.history import VersionPublished
from lomara.verification.outliers import find_outlier_mismatch
from lomara.verification.rounds import find_staleness
from lomara.verification.run import Run

# Bounds on float32 rounding: of the stored models, and of a long sum relative to its terms.
_ABSOLUTE_TOLERANCE = 4e-6
_RELATIVE_TOLERANCE = 3e-5
_WEIGHT_TOLERANCE = 1e-6  # Relative.


def check_models(run: Run) -> Iterator[str]:
    for version in run.versions:
        mismatch = version.mismatch or _compare_sketches(run, version)
        if mismatch := mismatch or _compare_weights(run, version):
            yield f"the model of {version.task} version {version.version} is wrong: {mismatch}"


def _compare_weights(run: Run, version: VersionPublished) -> str | None:
    """Derive each weight, and their divisor, from the sample counts and base versions."""
    if not version.weights:
        return None
    outliers, expected_total = set(version.outliers), 0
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
        return f"it has total_weight {total:g} for {expected_total} samples"
    return find_outlier_mismatch(run, version, outlier_fractions)


def _compare_sketches(run: Run, version: VersionPublished) -> str | None:
    if version.sketch is None or not version.weights:
        return None
    if len(version.weights) != len(version.leases):
        return f"it has {len(version.weights)} weights for {len(version.leases)} leases"
    sketches = []
    for lease_id, weight in zip(version.leases, version.weights, strict=True):
        lease = run.leases.get(lease_id)
        sketch = lease.sketch.get(version.task, []) if lease and lease.sketch else []
        if lease is None or len(sketch) != len(version.sketch):
            return f"no box recorded sending the update of lease {lease_id}"
        if not 0 < weight <= (lease.sample_count or 0):
            return f"lease {lease_id} has weight {weight:g} for {lease.sample_count} samples"
        sketches.append(sketch)
    weights = np.array(version.weights) / (version.total_weight or sum(version.weights))
    expected = weights @ np.array(sketches)
    tolerance = _ABSOLUTE_TOLERANCE + _RELATIVE_TOLERANCE * (weights @ np.abs(sketches))
    if (np.abs(version.sketch - expected) <= tolerance).all():
        return None
    return f"its sketch changed by {version.sketch}; its updates give {expected.tolist()}"
