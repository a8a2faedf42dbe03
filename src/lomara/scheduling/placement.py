"""Prefers the combinations of leases that the entitlement's program counts on."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from lomara.scheduling import policy
from lomara.scheduling.drf import FloatArray
from lomara.scheduling.fleet import BoxGroup
from lomara.scheduling.jobs import JobState


class _GroupKind(NamedTuple):
    """What the factors depend on. Thousands of groups that differ in their datasets share a few."""

    slot_count: int
    compute_units: float
    best_prices: tuple[float, ...]  # Of the offered jobs of each shape, or -1 if there is none.


class Placement:
    """Valid for the jobs' present prices and lags."""

    def __init__(self, jobs: Sequence[JobState]) -> None:
        self._factors: dict[tuple[_GroupKind, int, float], FloatArray] = {}
        self._group_kinds: dict[int, _GroupKind] = {}  # By the group's index.
        self._prices = np.array([job.slot_price or 0.0 for job in jobs])
        # Jobs with equal compute_units have one shape.
        self._shape_units, self._shape_indices = np.unique(
            [job.compute_units for job in jobs], return_inverse=True
        )
        # A job that lags far takes any box, and so does one whose price is not solved yet.
        # The projected lag covers a job that has just arrived, or lost many slots at once.
        lags = np.array([max(job.lag_seconds, job.projected_lag) for job in jobs])
        lags[[job.slot_price is None for job in jobs]] = np.inf
        fractions = np.clip(1 - lags / policy.MAX_PLACEMENT_LAG_SECONDS, 0.0, 1.0)
        self._exponents = -policy.PLACEMENT_EXPONENT * fractions

    def get_factors(self, group: BoxGroup, slot_count: int, compute_units: float) -> FloatArray:
        """Return a factor on each job's priority for a box with this much free capacity.

        That of a job which the group does not offer is positive, and means nothing.
        """
        if (kind := self._group_kinds.get(group.index)) is None:
            kind = self._group_kinds[group.index] = self._classify_group(group)
        return self._get_kind_factors(kind, slot_count, compute_units)

    def _classify_group(self, group: BoxGroup) -> _GroupKind:
        best_prices = np.full(len(self._shape_units), -1.0)
        np.maximum.at(best_prices, self._shape_indices, np.where(group.offered, self._prices, -1.0))
        capacity = group.capacity
        return _GroupKind(capacity.slot_count, capacity.compute_units, tuple(best_prices.tolist()))

    def _get_kind_factors(
        self, kind: _GroupKind, slot_count: int, compute_units: float
    ) -> FloatArray:
        key = (kind, slot_count, compute_units)
        if (factors := self._factors.get(key)) is None:
            factors = self._factors[key] = self._compute_factors(*key)
        return factors

    def _compute_factors(
        self, kind: _GroupKind, slot_count: int, compute_units: float
    ) -> FloatArray:
        """Compare the jobs' prices, each with that of the best leases that still fit beside it."""
        units, indices = self._shape_units, self._shape_indices
        slots = np.where(units >= kind.compute_units, kind.slot_count, 1)
        best_prices = np.array(kind.best_prices)
        shape_prices = best_prices.clip(0.0) * slots
        free_slots, free_units = slot_count - slots, compute_units - units
        counts = np.minimum(free_slots[:, None] // slots, free_units[:, None] // units)
        partner_prices = (counts.clip(0) * shape_prices).max(1)
        shape_fits = (free_slots >= 0) & (free_units >= 0) & (best_prices >= 0)
        max_total = ((shape_prices + partner_prices) * shape_fits).max()
        fits, totals = shape_fits[indices], self._prices * slots[indices] + partner_prices[indices]
        factors: FloatArray = np.exp(self._exponents * (max_total - totals).clip(0.0, fits))
        if slot_count < kind.slot_count:  # A job that does not fit may displace the leases.
            empty_factors = self._get_kind_factors(kind, kind.slot_count, kind.compute_units)
            return np.where(fits, factors, empty_factors)
        return factors
