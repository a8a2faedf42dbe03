"""How much higher a price a job needs than other jobs do, to reach the same share.

With one price curve for all, a job that is hard to place would get its price only by falling short.
A difficulty is the logarithm of a factor on the job's urgency. It is estimated from declared
values, since the first window leaves no time to learn it, and then corrected by the job's share.
"""

import math

from lomara.scheduling.jobs import JobState
from lomara.scheduling.ledger import WINDOW_SECONDS

# The estimate's weights, fitted to simulations: see journal/scheduling-policy.md.
COMPUTE_EXCESS_WEIGHT = 2.3  # Its slice fits beside few others.
FEW_BOXES_WEIGHT = 0.8
SHORT_LEASE_WEIGHT = 0.6  # It must win a slot again each time, and longer leases keep theirs.
LEASE_LIMIT_WEIGHT = 0.3  # At max_leases, it cannot make up for a gap.
TYPICAL_LEASE_SECONDS = 120.0
MIN_LEASE_SECONDS = 10.0
# The correction integrates the job's shortfall from halfway between this share and the level.
REFERENCE_SHARE = 0.95
MAX_SHORTFALL = 0.07
GAIN_PER_WINDOW = 55.0
DECAY_PER_WINDOW = 0.6
# The correction leaves this fraction of the estimate, and is bounded for a job that no price helps.
RETAINED_FRACTION = 0.3
MAX_CORRECTION = 3.0
# A job that needs nearly every box in every round, the first too, has some correction in advance.
NEEDED_BOXES_WEIGHT = 0.8
NEEDED_BOXES_EXPONENT = 4


def update_difficulty(job: JobState, elapsed: float) -> None:
    estimate = _estimate_difficulty(job)
    shortfall = (REFERENCE_SHARE + job.level) / 2 - job.forecast_share
    shortfall = min(max(shortfall, -MAX_SHORTFALL), MAX_SHORTFALL)
    correction = job.difficulty_correction
    slope = GAIN_PER_WINDOW * shortfall - DECAY_PER_WINDOW * correction
    correction += slope * min(elapsed / WINDOW_SECONDS, 1.0)
    correction = min(max(correction, (RETAINED_FRACTION - 1) * estimate), MAX_CORRECTION)
    job.difficulty_correction = correction
    advance = NEEDED_BOXES_WEIGHT * job.needed_box_fraction**NEEDED_BOXES_EXPONENT
    job.urgency_factor = math.exp(estimate + min(correction + advance, MAX_CORRECTION))


def _estimate_difficulty(job: JobState) -> float:
    supply = job.supply
    lease_seconds = max(supply.lease_seconds, MIN_LEASE_SECONDS)
    lease_count = job.ledger.entitled_slot_count / supply.slots_per_lease
    # A job that needs most of its boxes would otherwise keep a slot of each.
    length_weight = SHORT_LEASE_WEIGHT * (1 - job.needed_box_fraction**2)
    return (
        COMPUTE_EXCESS_WEIGHT * supply.compute_excess
        - FEW_BOXES_WEIGHT * math.log(supply.fleet_fraction)
        - length_weight * math.log(lease_seconds / TYPICAL_LEASE_SECONDS)
        + LEASE_LIMIT_WEIGHT * (lease_count + 1 > (job.job.spec.max_leases or math.inf))
    )
