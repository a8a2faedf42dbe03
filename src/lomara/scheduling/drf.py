"""Hierarchical weighted dominant resource fairness over pooled, divisible resources."""

from collections import defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

FloatArray = NDArray[np.float64]

_TOLERANCE = 1e-9


@dataclass(frozen=True, slots=True)
class Claim:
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


def find_dominant_share(usage: FloatArray, capacity: FloatArray) -> tuple[int, float]:
    """Return the index of the resource of which `usage` is the largest fraction, and the latter."""
    shares = usage / capacity
    return int(shares.argmax()), float(shares.max())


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
    unit_shares = (demands / capacity).max(axis=1)
    maximums = np.maximum(maximums, minimums)
    levels = np.zeros(len(demands))
    active = maximums > minimums
    while True:
        allocation = np.maximum(levels, minimums)
        free = capacity - allocation @ demands
        exhausted = free <= _TOLERANCE * capacity
        active &= (levels < maximums * (1 - _TOLERANCE)) & ~(demands[:, exhausted] > 0).any(axis=1)
        if not active.any():
            return allocation
        rates = _compute_growth_rates(demands / capacity, unit_shares, claims, active)
        growing = active & (levels >= minimums * (1 - _TOLERANCE))
        limits = np.where(growing, maximums, minimums)
        consumption = (rates * growing) @ demands
        step = min(
            ((limits - levels)[active] / rates[active]).min(),
            (free[consumption > 0] / consumption[consumption > 0]).min(initial=np.inf),
        )
        levels += rates * step


def _compute_growth_rates(
    shares: FloatArray, unit_shares: FloatArray, claims: Sequence[Claim], active: NDArray[np.bool_]
) -> FloatArray:
    """Return the units per unit of level at which each tenant's dominant share is its weight."""
    claims_by_tenant: dict[str, list[Claim]] = defaultdict(list)
    for claim in claims:
        if active[claim.consumer]:
            claims_by_tenant[claim.tenant].append(claim)
    rates = np.zeros(len(active))
    for tenant_claims in claims_by_tenant.values():
        consumers = [claim.consumer for claim in tenant_claims]
        units = np.array([claim.task_weight for claim in tenant_claims]) / unit_shares[consumers]
        dominant_share = (units @ shares[consumers]).max()
        np.add.at(rates, consumers, units * tenant_claims[0].tenant_weight / dominant_share)
    return rates
