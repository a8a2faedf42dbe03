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
# A job whose forecast share is under the floor raises its floor by this multiple of the deficit.
CATCH_UP_GAIN = 3.0
MAX_CATCH_UP = 0.06
# The windows that a change of slots affects lie this far in the future on average.
FUTURE_WINDOW_FRACTION = 0.15
RECENT_SECONDS = 300.0  # Of the recent fill.
# A job may preempt after it has been this far under its floor for STARVATION_SECONDS.
STARVATION_FILL = 0.85
STARVATION_SECONDS = 4.0
# A job that needs this fraction of its boxes in each round must not miss their rounds.
SCARCE_FRACTION = 0.7
# Pacing keeps the worst window of a job that runs in bursts at this fraction of the mean.
PACED_SHARE = 0.98
PACING_HEADROOM = 1.05
# A job at max_leases skips smaller boxes unless its mean lease may be this many slots smaller.
LEASE_SIZE_ROUNDING = 0.25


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


def update_targets(job: JobState, hazard: float, now: float) -> None:
    """`hazard` is the rate per second at which running leases vanish."""
    ledger, core = job.ledger, job.job
    entitled = ledger.entitled_slot_count
    job.paced_lease_count = math.inf
    job.least_slot_count = _compute_least_slot_count(job, now)
    if entitled <= 0:
        job.forecast_share, job.is_starving = 1.0, False
        return
    if job.quota is None:
        job.forecast_share = ledger.forecast_share(now, job.level)
    else:
        # While a round is sealed, its successor is open but has no version to start from.
        version = job.version + (core.sealed_round is not None)
        waiting_count = job.reserved_slot_counts[version]
        job.quota.fit_minimum(job.lease_seconds * job.supply.slots_per_lease)
        job.forecast_share = job.quota.update(
            core.open_round.open_time, job.lease_seconds, waiting_count, job.level, now
        )
    received, owed = ledger.get_window_totals(now, RECENT_SECONDS)
    job.recent_fill = received / owed if owed > 0 else 0.0
    past_seconds = ledger.get_window_totals(now)[1] / entitled
    past_seconds += max(0.0, job.pending_since + WINDOW_SECONDS - now)
    past_seconds = min(past_seconds, WINDOW_SECONDS)
    job.window_seconds = past_seconds + FUTURE_WINDOW_FRACTION * (WINDOW_SECONDS - past_seconds)
    job.lost_fraction, floor = _estimate_lost_fraction(job, hazard), _get_floor(job, hazard)
    catch_up = CATCH_UP_GAIN * max(0.0, floor - job.forecast_share)
    job.floor_fill = floor + min(catch_up, MAX_CATCH_UP)
    job.target_fill = max(job.floor_fill, job.drf_slot_count / entitled)
    reachable = job.supply.box_count * job.duty * job.supply.slots_per_lease
    job.needed_box_fraction = min(1.0, entitled / max(reachable, 1e-9))
    job.is_scarce = core.spec.target_updates is None and job.needed_box_fraction >= SCARCE_FRACTION
    _update_pacing(job, now)
    if job.get_fill() >= STARVATION_FILL * job.floor_fill:
        job.starving_since = math.inf
    else:
        job.starving_since = min(job.starving_since, now)
    job.is_starving = now - job.starving_since >= STARVATION_SECONDS


def _compute_least_slot_count(job: JobState, now: float) -> int:
    """A stalled round takes any box, since the large ones may be fewer than min_updates."""
    if job.is_round_stalled(now) and not job.is_at_lease_limit():
        return 1
    return int(
        job.entitled_slot_count / (job.job.spec.max_leases or math.inf) + LEASE_SIZE_ROUNDING
    )


def _update_pacing(job: JobState, now: float) -> None:
    """Limit the job's leases, so that it does not use all of its boxes at the start of a round."""
    spec = job.job.spec
    spread_seconds = min(compute_spread_seconds(spec.round_seconds), _get_active_seconds(job))
    if spread_seconds <= job.lease_seconds or spec.target_updates is not None:
        return
    paced = job.supply.box_count * job.lease_seconds / spread_seconds * PACING_HEADROOM
    # It still reaches the boxes that are left before its start window closes.
    left_count = job.supply.box_count - len(job.job.contributors)
    left_seconds = min(job.next_version_time, job.finish_time - job.lease_seconds) - now
    needed = left_count / (1 + max(0.0, left_seconds) / job.lease_seconds)
    job.paced_lease_count = max(paced, needed, job.floor_slot_count / job.supply.slots_per_lease)


def _estimate_lost_fraction(job: JobState, hazard: float) -> float:
    """A lease that vanishes has run for half its time on average, and none of that is useful."""
    return min(hazard * job.lease_seconds / 2, MAX_LOSS_COMPENSATION)


def _get_floor(job: JobState, hazard: float) -> float:
    return FLOOR_SHARE / (1 - _estimate_lost_fraction(job, hazard))


def _get_active_seconds(job: JobState) -> float:
    """Return for how long in each round the job can hold its full number of slots."""
    round_seconds, seconds = job.job.spec.round_seconds, job.lease_seconds
    start_window = job.requirements.time_limit - seconds
    # A second wave of leases fits only if the first ends within the start window.
    later_seconds = min(2 * start_window - 1.5 * seconds, start_window - seconds / 2)
    return max(seconds, min(round_seconds, seconds + later_seconds), 1e-3)


def _get_usable_slot_count(job: JobState) -> float:
    lease_count = min(job.supply.box_count * job.duty, job.job.spec.max_leases or math.inf)
    return lease_count * job.supply.slots_per_lease if job.is_pending else 0.0
