"""Hierarchical weighted dominant resource fairness over pooled, divisible resources."""

from collections import defaultdict
from collections.abc import Iterable, Sequence

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

FloatArray = NDArray[np.float64]

_TOLERANCE = 1e-9


class Claim(Struct, frozen=True, gc=False):
    """One task's stake in a consumer. A merged job is a consumer with several claims."""

    consumer: int
    tenant: str
    tenant_weight: float
    task_weight: float


def compute_effective_weights(claims: Iterable[Claim], active: NDArray[np.bool_]) -> FloatArray:
    """Divide each tenant's weight among its active claims, and return the sum per consumer."""
    active_claims = [claim for claim in claims if active[claim.consumer]]
    totals: dict[str, float] = defaultdict(float)
    for claim in active_claims:
        totals[claim.tenant] += claim.task_weight
    weights = np.zeros(len(active))
    for claim in active_claims:
        weights[claim.consumer] += claim.tenant_weight * claim.task_weight / totals[claim.tenant]
    return weights


def compute_drf_allocation(
    capacity: FloatArray,
    demands: FloatArray,
    claims: Sequence[Claim],
    minimums: FloatArray,
    maximums: FloatArray,
) -> FloatArray:
    """Return each consumer's number of units, where one unit takes `demands[consumer]`.

    Progressive filling: each tenant's dominant share rises at its weight, divided among its
    consumers that have neither reached their maximum nor need an exhausted resource. A consumer
    holds its minimum until the rising level passes it.
    """
    shares = demands / capacity
    tenants = np.unique([claim.tenant for claim in claims], return_inverse=True)[1]
    consumers = np.array([claim.consumer for claim in claims], dtype=int)
    tenant_weights = np.array([claim.tenant_weight for claim in claims])
    # Within a tenant, each task's dominant share is proportional to its weight.
    units = np.array([claim.task_weight for claim in claims]) / shares.max(axis=1)[consumers]
    maximums = np.maximum(maximums, minimums)
    levels = np.zeros(len(demands))
    active = maximums > minimums
    while True:
        allocation = np.maximum(levels, minimums)
        free = 1 - allocation @ shares
        needs_exhausted = shares @ (free <= _TOLERANCE) > 0
        active &= (levels < maximums * (1 - _TOLERANCE)) & ~needs_exhausted
        if not active.any():
            return allocation
        active_units = units * active[consumers]
        usage = [np.bincount(tenants, active_units * column[consumers]) for column in shares.T]
        tenant_shares = np.maximum(np.max(usage, axis=0), 1e-300)[tenants]
        rates = np.bincount(consumers, active_units / tenant_shares * tenant_weights, len(levels))
        growing = active & (levels >= minimums * (1 - _TOLERANCE))
        limits = np.where(growing, maximums, minimums)
        consumption = (rates * growing) @ shares
        exhaustion = (free[consumption > 0] / consumption[consumption > 0]).min(initial=np.inf)
        step = min(((limits - levels)[active] / rates[active]).min(), exhaustion)
        levels += rates * step
