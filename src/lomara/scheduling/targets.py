"""How many slots each job should hold now: its windowed floor, then its DRF allocation."""

import math
from collections.abc import Sequence

import numpy as np

from lomara.scheduling.drf import Claim, FloatArray, compute_drf_allocation
from lomara.scheduling.jobs import JobState
from lomara.scheduling.ledger import WINDOW_SECONDS

# The promise is 0.90. The floor aims at this share of useful device time, which leaves a margin
# for dropouts, failovers and indivisible leases.
FLOOR_SHARE = 0.95
# The floor makes up for at most this fraction of device time that is lost to dropouts.
MAX_LOSS_COMPENSATION = 0.05
# A job makes up a deficit below the floor with at most this fraction of its entitlement, and one
# below the critical share with all that it takes. A job that runs in bursts needs more margin.
MAX_GENTLE_CATCH_UP = 0.06
CRITICAL_SHARE = 0.93
BURST_CRITICAL_SHARE = 0.96
# Slots are not free on demand, so a critical deficit is made up this many times sooner than needed.
CRITICAL_CATCH_UP_GAIN = 3.0
# A job in deficit holds at most this multiple of its entitlement.
MAX_CATCH_UP_FACTOR = 3.0
# A job may reserve boxes after it has been this far under its floor for STARVATION_SECONDS.
STARVATION_FILL = 0.85
STARVATION_SECONDS = 4.0
# It is less tolerant once its forecast share has fallen to WARNING_SHARE.
WARNING_SHARE = 0.96
WARNED_STARVATION_FILL = 0.97
# A job that needs this fraction of its boxes in each round must not miss their rounds.
SCARCE_FRACTION = 0.7
SCARCE_FRACTION_IN_DEFICIT = 0.4
# A job with this many times the boxes that it needs does not depend on any one of them.
FLEXIBLE_REACH = 1.3
# A job with this forecast share is never behind the others.
COMFORTABLE_SHARE = 0.97
# Decisions consider a job's next rounds for this long after it last needed that.
LOOKAHEAD_SECONDS = 300.0
# Pacing keeps the worst window of a job that runs in bursts at this fraction of the mean.
PACED_SHARE = 0.98
PACING_HEADROOM = 1.05


def compute_spread_seconds(round_seconds: float) -> float:
    """Return how long a round's leases must be spread out for every window to get its part.

    A window holds m whole rounds and r more seconds. If the work of a round is done in its first
    w seconds, the worst window gets m + max(0, w - (round_seconds - r)) / w rounds of work.
    """
    whole_count, remainder = divmod(WINDOW_SECONDS, round_seconds)
    missing = PACED_SHARE * WINDOW_SECONDS / round_seconds - whole_count
    return (round_seconds - remainder) / (1 - missing) if missing > 0 else 0.0


def update_drf_allocations(
    jobs: Sequence[JobState], claims: Sequence[Claim], capacity: FloatArray, hazard: float
) -> None:
    """Divide the pooled slots, compute and uplink that the floors leave."""
    demands = np.array([get_slot_demand(job) for job in jobs])
    floors = np.array([_get_floor(job, hazard) * job.ledger.entitled_slot_count for job in jobs])
    maximums = np.array([_get_usable_slot_count(job) for job in jobs])
    # A job that cannot publish uses each box only once, and leaves its floor to the others.
    can_publish = np.array([not job.obstacles for job in jobs])
    allocations = compute_drf_allocation(
        capacity, demands, claims, floors * can_publish, maximums * can_publish
    )
    for job, slot_count in zip(jobs, allocations.tolist(), strict=True):
        job.drf_slot_count = slot_count


def get_slot_demand(job: JobState) -> tuple[float, float, float]:
    """Return the slots, compute and uplink that the job holds for each of its slots."""
    slots_per_lease = job.supply.slots_per_lease
    return 1.0, job.compute_units / slots_per_lease, job.lease_uplink / slots_per_lease


def update_targets(job: JobState, hazard: float, is_filling: bool, now: float) -> None:
    """`hazard` is the rate per second at which running leases vanish.

    `is_filling` means that many free boxes await a decision, so jobs lack slots for no conflict.
    """
    round_seconds = job.job.spec.round_seconds
    active_seconds = _get_active_seconds(job)
    job.burst_factor = max(1.0, round_seconds / active_seconds)
    job.paced_lease_count = math.inf
    if job.ledger.entitled_slot_count <= 0:
        job.floor_slot_count = job.target_slot_count = 1e-6
        job.forecast_share, job.is_starving, job.lookahead_end_time = 1.0, False, 0.0
        return
    _update_slot_counts(job, hazard, now)
    _update_pacing(job, min(compute_spread_seconds(round_seconds), active_seconds), now)
    _update_scarcity(job, is_filling, now)


def _update_slot_counts(job: JobState, hazard: float, now: float) -> None:
    entitled, floor = job.ledger.entitled_slot_count, _get_floor(job, hazard)
    critical_share = BURST_CRITICAL_SHARE if job.burst_factor > 1 else CRITICAL_SHARE
    catch_up, critical_catch_up, job.forecast_share = job.ledger.compute_outlook(
        now, floor, critical_share
    )
    critical = critical_share * entitled + CRITICAL_CATCH_UP_GAIN * critical_catch_up
    critical = min(critical, MAX_CATCH_UP_FACTOR * entitled)
    required = max(floor * entitled + min(catch_up, MAX_GENTLE_CATCH_UP * entitled), critical)
    job.critical_slot_count = critical * job.burst_factor
    job.floor_slot_count = required * job.burst_factor
    job.target_slot_count = max(required, job.drf_slot_count) * job.burst_factor


def _update_pacing(job: JobState, spread_seconds: float, now: float) -> None:
    """Limit the job's leases, so that it does not use all of its boxes at the start of a round."""
    if spread_seconds <= job.lease_seconds or job.job.spec.target_updates is not None:
        return
    paced = job.supply.box_count * job.lease_seconds / spread_seconds * PACING_HEADROOM
    # It still reaches the boxes that are left before its start window closes.
    left_count = job.supply.box_count - len(job.job.contributors)
    left_seconds = min(job.next_version_time, job.finish_time - job.lease_seconds) - now
    needed = left_count / (1 + max(0.0, left_seconds) / job.lease_seconds)
    job.paced_lease_count = max(paced, needed, job.floor_slot_count / job.supply.slots_per_lease)


def _update_scarcity(job: JobState, is_filling: bool, now: float) -> None:
    """Decide whether the job may reserve boxes, and whether decisions consider its next rounds."""
    ledger, spec = job.ledger, job.job.spec
    least_fill = STARVATION_FILL if job.forecast_share > WARNING_SHARE else WARNED_STARVATION_FILL
    if is_filling or ledger.slot_count + 0.5 >= least_fill * job.floor_slot_count:
        job.starving_since = math.inf
    else:
        job.starving_since = min(job.starving_since, now)
    job.is_starving = now - job.starving_since >= STARVATION_SECONDS

    duty = min(1.0, job.lease_seconds / spec.round_seconds)
    reachable = job.reachable_slot_count = job.supply.box_count * duty * job.supply.slots_per_lease
    job.needed_box_fraction = min(1.0, ledger.entitled_slot_count / max(reachable, 1e-6))
    is_in_deficit = job.forecast_share < FLOOR_SHARE and not is_filling
    scarce_fraction = SCARCE_FRACTION_IN_DEFICIT if is_in_deficit else SCARCE_FRACTION
    if spec.target_updates is None and (
        job.needed_box_fraction >= scarce_fraction or job.burst_factor > 1
    ):
        job.lookahead_end_time = now + LOOKAHEAD_SECONDS
    elif job.needed_box_fraction < SCARCE_FRACTION_IN_DEFICIT:
        job.lookahead_end_time = 0.0


def compare_jobs(jobs: Sequence[JobState], online_count: int) -> None:
    """Set the values of each job that depend on the other jobs. All have an entitlement."""
    entitlements = [job.ledger.entitled_slot_count for job in jobs]
    if not entitlements:
        return
    mean_share = float(np.average([job.forecast_share for job in jobs], weights=entitlements))
    # Jobs that have boxes to spare trade slots freely, so they bear a loss together.
    flexible = {job for job in jobs if not job.is_starving and job.get_reach() > FLEXIBLE_REACH}
    flexible_slot_count = sum(job.ledger.entitled_slot_count for job in jobs if job in flexible)
    turnover_rates = [job.ledger.slot_count / max(job.lease_seconds, 1.0) for job in jobs]
    total_rate = sum(turnover_rates)
    for job, entitled, own_rate in zip(jobs, entitlements, turnover_rates, strict=True):
        job.pool_slot_count = flexible_slot_count if job in flexible else entitled
        job.relative_deficit = max(0.0, min(mean_share, COMFORTABLE_SHARE) - job.forecast_share)
        start_window = min(job.job.spec.round_seconds, max(0.0, job.time_limit - job.lease_seconds))
        box_fraction = job.supply.box_count / max(online_count, 1)
        job.turnover_slot_count = (total_rate - own_rate) * box_fraction * start_window


def _get_floor(job: JobState, hazard: float) -> float:
    """A lease that vanishes has run for half its time on average, and none of that is useful."""
    return FLOOR_SHARE / (1 - min(hazard * job.lease_seconds / 2, MAX_LOSS_COMPENSATION))


def _get_active_seconds(job: JobState) -> float:
    """Return for how long in each round the job can hold its full number of slots."""
    round_seconds, seconds = job.job.spec.round_seconds, job.lease_seconds
    start_window = job.requirements.time_limit - seconds
    # A second wave of leases fits only if the first ends within the start window.
    later_seconds = min(2 * start_window - 1.5 * seconds, start_window - seconds / 2)
    return max(seconds, min(round_seconds, seconds + later_seconds), 1e-3)


def _get_usable_slot_count(job: JobState) -> float:
    spec = job.job.spec
    duty = 1.0 if spec.target_updates else min(1.0, job.lease_seconds / spec.round_seconds)
    lease_count = min(job.supply.box_count * duty, spec.max_leases or math.inf)
    return lease_count * job.supply.slots_per_lease if job.is_pending else 0.0
