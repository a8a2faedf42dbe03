"""Prefers the combinations of leases that the entitlement's program counts on."""

from collections.abc import Sequence

import numpy as np

from lomara.scheduling import policy
from lomara.scheduling.drf import FloatArray
from lomara.scheduling.fleet import BoxGroup
from lomara.scheduling.jobs import JobState


class Placement:
    """Valid for the jobs' present prices and lags."""

    def __init__(self, jobs: Sequence[JobState]) -> None:
        self._factors: dict[tuple[int, int, float], FloatArray] = {}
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
        """Return a factor on each job's priority for a box with this much free capacity."""
        key = (group.index, slot_count, compute_units)
        if (factors := self._factors.get(key)) is None:
            factors = self._factors[key] = self._compute_factors(group, slot_count, compute_units)
        return factors

    def _compute_factors(
        self, group: BoxGroup, slot_count: int, compute_units: float
    ) -> FloatArray:
        """Compare the jobs' prices, each with that of the best leases that still fit beside it."""
        capacity, units, indices = group.capacity, self._shape_units, self._shape_indices
        slots = np.where(units >= capacity.compute_units, capacity.slot_count, 1)
        prices, shape_prices = self._prices * slots[indices] * group.offered, np.zeros(len(units))
        np.maximum.at(shape_prices, indices, prices)
        free_slots, free_units = slot_count - slots, compute_units - units
        counts = np.minimum(free_slots[:, None] // slots, free_units[:, None] // units)
        fits = ((free_slots >= 0) & (free_units >= 0))[indices] * group.offered
        totals = (prices + (counts.clip(0) * shape_prices).max(1)[indices]) * fits
        factors: FloatArray = np.exp(self._exponents * np.minimum(totals.max() - totals, fits))
        if slot_count < capacity.slot_count:  # A job that does not fit may displace the leases.
            empty_factors = self.get_factors(group, capacity.slot_count, capacity.compute_units)
            return np.where(fits, factors, empty_factors)
        return factors
