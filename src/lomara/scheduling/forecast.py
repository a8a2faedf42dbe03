"""What a task can expect beside the others, and which setting limits it."""

from collections.abc import Sequence

import numpy as np

from lomara.protocol.api import Outlook
from lomara.protocol.tasks import TaskSpec
from lomara.scheduling import policy
from lomara.scheduling.census import Supply

# A task's spec, its supply and its entitled slots.
Demand = tuple[TaskSpec, Supply, float]


def _get_duty(spec: TaskSpec, supply: Supply) -> float:
    """Return the fraction of the time for which a slot can run the task."""
    if spec.max_staleness or spec.target_updates:
        return 1.0
    fraction = supply.lease_seconds / spec.round_seconds  # No lease starts this close to a seal.
    return max(min(fraction, 1.0), 1 - fraction / 2)


def create_outlook(demand: Demand, others: Sequence[Demand], slot_count: float) -> Outlook:
    """Forecast by declared values alone. `slot_count` is the online fleet's."""
    spec, supply, entitled = demand
    setting, share, conflicts = "weight", 1.0, []
    limit = (spec.max_leases or np.inf) * supply.slots_per_lease
    if entitled >= policy.PACED_SHARE * min(supply.slot_count, limit):
        setting = "dataset" if supply.lease_seconds >= spec.round_seconds else "round_seconds"
        setting = "max_leases" if entitled >= policy.PACED_SHARE * limit else setting
    duty = _get_duty(spec, supply)
    if duty < 1 and entitled > 0:
        # Synchronous rounds leave the same idle time in all slots that no other task fills.
        peaks = {
            s.name: count / _get_duty(s, item)
            for s, item, count in others
            if _get_duty(s, item) < 1
        }
        shared = slot_count / (entitled / duty + sum(peaks.values()))
        share = min(1.0, shared, limit * duty / entitled)
        setting = "max_staleness" if share < 1 else setting
        conflicts = sorted(peaks) if shared < 1 else []
    if supply.box_count < spec.min_updates:
        setting, share = "min_updates", 0.0
    return Outlook(entitled, entitled / max(slot_count, 1.0), share, setting, conflicts)
