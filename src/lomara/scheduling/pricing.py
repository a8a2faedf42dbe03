"""The price of a job: what one more slot-second for it is worth. A job at its target has 1."""

import math

from lomara.scheduling.difficulty import update_difficulty
from lomara.scheduling.jobs import JobState
from lomara.scheduling.ledger import WINDOW_SECONDS

# Slopes of the price's logarithm, against the job's slots over its floor or its target.
BELOW_FLOOR_SLOPE = 2.0
BELOW_TARGET_SLOPE = 0.3
ABOVE_TARGET_SLOPE = 2.5
MIN_LOGARITHM = -10.0
MAX_LOGARITHM = 5.0
# Before its factor, the urgency is 1 at this forecast share. It grows e times for each SHARE_SCALE
# below, and linearly after MAX_EXPONENT of those, so that one job's loss does not idle the fleet.
CRITICAL_SHARE = 0.96
SHARE_SCALE = 0.03
MAX_EXPONENT = 2.1
# Over this range above the safe share, the price passes from all device time to the useful part.
SAFE_SHARE = 0.935
USEFUL_SHARE_RANGE = 0.06
# The forecast assumes that a surplus of slots lasts for one lease, within these limits, and a
# deficit only until other leases end. That of a synchronous or scarce job lasts as a surplus does.
MIN_SURPLUS_SECONDS = 60.0
MAX_SURPLUS_SECONDS = 280.0
DEFICIT_SECONDS = 30.0
# Evaluations are few and short, so they go first.
EVALUATION_PRICE = 1e15
# A job with no entitlement takes only what no other job can.
MIN_PRICE = 1e-6

# The mean price follows the price with this time constant, or by this fraction at each refresh
# while the fleet fills. A synchronous job's time constant is one round.
MEAN_PRICE_SECONDS = 110.0
FILLING_MEAN_WEIGHT = 0.3

# The scarcity of a round scales the job's price in it. It is about 1 when the job can still reach
# this multiple of the boxes that it needs.
SCARCE_REACH = 1.1
SCARCITY_EXPONENT = 3.0
MIN_SCARCITY = 0.1
MAX_SCARCITY = 2.0
# A job that needs most of its boxes can hardly make up for a loss, so its forecast is lowered by
# the boxes that it cannot reach in this many rounds at most.
PRICED_ROUND_COUNT = 12


def compute_price(job: JobState, fill: float | None = None) -> float:
    """Return the job's price at `fill`, which defaults to the one that it has now."""
    if not job.is_pending:
        return EVALUATION_PRICE
    if job.ledger.entitled_slot_count <= 0:
        return MIN_PRICE
    if fill is None:
        fill = job.get_fill()
    room = 1 - fill / job.target_fill
    logarithm = room * (BELOW_TARGET_SLOPE if room > 0 else ABOVE_TARGET_SLOPE)
    if fill < job.floor_fill:
        logarithm += BELOW_FLOOR_SLOPE * (1 - fill / job.floor_fill)
    if not MIN_LOGARITHM < logarithm < MAX_LOGARITHM:
        logarithm = min(max(logarithm, MIN_LOGARITHM), MAX_LOGARITHM)
    is_brief = fill < job.level and job.quota is None and not job.is_scarce
    seconds = DEFICIT_SECONDS if is_brief else job.surplus_seconds
    share = job.forecast_share + (fill - job.level) * seconds / job.window_seconds
    if share > SAFE_SHARE:
        share -= job.lost_fraction * min(1.0, (share - SAFE_SHARE) / USEFUL_SHARE_RANGE)
    urgency = job.urgency_factor * _compute_urgency(CRITICAL_SHARE - share)
    return math.exp(logarithm) * (1 + urgency)


def _compute_urgency(shortfall: float) -> float:
    exponent = shortfall / SHARE_SCALE
    if exponent < MAX_EXPONENT:
        return math.exp(exponent)
    return math.exp(MAX_EXPONENT) * (1 + exponent - MAX_EXPONENT)


def update_prices(job: JobState, elapsed: float) -> None:
    """Update what the price depends on, the mean price, and the scarcity of the next rounds."""
    if job.ledger.entitled_slot_count <= 0 or job.obstacles:
        job.mean_price = 0.0
        return
    job.surplus_seconds = min(max(job.lease_seconds, MIN_SURPLUS_SECONDS), MAX_SURPLUS_SECONDS)
    _update_scarcities(job)
    update_difficulty(job, elapsed)
    price = compute_price(job)
    if job.quota is not None:
        # The price includes this round's surplus or deficit, which decides how many boxes should
        # wait for the next round. The forecast share includes it only once the round has ended.
        weight = -math.expm1(-elapsed / job.job.spec.round_seconds) if job.mean_price else 1.0
    elif job.undecided_fill:
        weight = FILLING_MEAN_WEIGHT
    else:
        weight = -math.expm1(-elapsed / MEAN_PRICE_SECONDS)
    mean_price = job.mean_price or 1.0
    job.mean_price = mean_price * (price / mean_price) ** weight
    if job.is_scarce and job.quota is None:
        # Its slots vary in a round, which says nothing about the next.
        job.mean_price = max(job.mean_price, compute_price(job, job.level))


def _update_scarcities(job: JobState) -> None:
    changes = [0] * PRICED_ROUND_COUNT
    for version, change in job.exclusion_changes.items():
        if version - job.version < PRICED_ROUND_COUNT:
            changes[max(version - job.version, 0)] += change
    box_count, excluded_count = max(job.supply.box_count, 1), 0
    reaches = []
    for change in changes:
        excluded_count += change
        reaches.append(max(1 - excluded_count / box_count, 0.01) / job.needed_box_fraction)
    job.scarcities = [
        min(MIN_SCARCITY + (SCARCE_REACH / reach) ** SCARCITY_EXPONENT, MAX_SCARCITY)
        for reach in reaches
    ]
    if job.is_scarce:
        round_count = math.ceil(WINDOW_SECONDS / job.job.spec.round_seconds)
        round_count = min(round_count, PRICED_ROUND_COUNT - 1)
        shortages = [max(0.0, job.level - reach) for reach in reaches[1 : 1 + round_count]]
        job.forecast_share -= sum(shortages) / round_count
