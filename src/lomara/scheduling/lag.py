"""Each job's target, its lag behind that target, and the priority that follows from them."""

import math
from collections import defaultdict
from collections.abc import Sequence

import numpy as np

from lomara.core.rounds.sealing import MAX_ROUND_FACTOR
from lomara.scheduling import policy
from lomara.scheduling.contention import project_contended_lag
from lomara.scheduling.drf import Claim, FloatArray, compute_drf_allocation
from lomara.scheduling.jobs import JobState
from lomara.scheduling.ledger import WINDOW_SECONDS
from lomara.scheduling.whole_rounds import plan_end_time

FLOOR_PRIORITY = math.exp(policy.FLOOR_LAG_SECONDS / policy.LAG_SCALE_SECONDS)


def get_slot_demand(job: JobState) -> tuple[float, ...]:
    """Return how much of each of RESOURCE_NAMES the job holds for each of its slots."""
    uplink_mbps = max(job.uplink_mbps, 0.0) / max(job.ledger.slot_count, 1.0)
    slot_count, (memory_mb, gpus) = job.supply.slots_per_lease, job.resources
    return (
        1.0,
        job.compute_units / slot_count,
        uplink_mbps,
        memory_mb / slot_count,
        gpus / slot_count,
    )


def apply_drf(jobs: Sequence[JobState], claims: Sequence[Claim], capacity: FloatArray) -> None:
    """Divide what the jobs' least targets leave of `capacity`, and weigh their uplink slices."""
    is_declared = capacity > 0  # A job that needs an undeclared resource has no eligible box.
    demands = np.array([get_slot_demand(job) for job in jobs])[:, is_declared]
    capacity = capacity[is_declared]
    entitled = np.array([job.ledger.entitled_slot_count for job in jobs])
    # A job that cannot publish uses each box only once, and leaves its part to the others.
    can_publish = np.array([job.is_pending and job.can_publish for job in jobs])
    minimums = entitled * can_publish * [get_least_share(job, job.loss_fraction) for job in jobs]
    maximums = np.array([_count_usable_slots(job) for job in jobs]) * can_publish
    allocations = compute_drf_allocation(capacity, demands, claims, minimums, maximums)
    # A tenant's slots follow its weight, so `ratio` follows its dominant share over its weight.
    tenants = {claim.consumer: claim.tenant for claim in claims}
    shares: defaultdict[str, FloatArray] = defaultdict(lambda: np.full(len(capacity), 1e-12))
    for index, tenant in tenants.items():
        shares[tenant] += entitled[index] * demands[index] / capacity
    for index, job in enumerate(jobs):
        share = shares[tenants[index]]
        ratio = float(share[1:].max() / share[0])
        job.drf_share = float(allocations[index] / (entitled[index] + 1e-9))
        job.uplink_weight = math.sqrt(job.upload_megabits * job.lease_seconds / ratio) + 1e-9


def _count_usable_slots(job: JobState) -> float:
    spec, seconds = job.job.spec, job.lease_seconds * job.duration_factor
    duty = 1.0 if spec.target_updates else min(1.0, seconds / spec.round_seconds)
    lease_count = min(job.supply.box_count * duty, job.job.lease_limit)
    return lease_count * job.supply.slots_per_lease


def get_least_share(job: JobState, loss_fraction: float) -> float:
    share = policy.TARGET_SHARE / (1 - loss_fraction)
    if job.is_synchronous:
        # Its slots fall to none before each seal, so a window that ends in mid-round has less.
        remainder = WINDOW_SECONDS % job.period_seconds
        share *= 1 + min(remainder, job.period_seconds - remainder) / 2 / WINDOW_SECONDS
        if job.period_seconds > job.round_seconds:  # The seal revokes the extra leases.
            share *= policy.OVER_SELECTION
    return share


def get_target_share(job: JobState) -> float:
    """As a job's lag grows it stops asking for its DRF allocation, then for its lost time."""
    lag = job.lag_seconds / policy.LAG_SCALE_SECONDS
    share = get_least_share(job, job.loss_fraction * min(max(2 - lag, 0.0), 1.0))
    return share + max(job.drf_share - share, 0.0) * min(max(1 - 2 * lag, 0.0), 1.0)


def update_lag(job: JobState, elapsed: float, now: float) -> None:
    """Add the shortfall of the last `elapsed` seconds. A surplus only repays the lag."""
    ledger, lease_slot_count, share = job.ledger, job.supply.slots_per_lease, get_target_share(job)
    unit = job.unit_slot_count = max(ledger.entitled_slot_count, 1e-6)
    (old_received, old_owed), job.totals = job.totals, ledger.get_totals(now)
    shortfall = share * (job.totals[1] - old_owed) - (job.totals[0] - old_received)
    if job.is_synchronous:
        _update_quota(job, now)
        paced = (job.target_slot_count - count_slots(job)) * elapsed
        job.lag_error, shortfall = job.lag_error + (shortfall - paced) / unit, paced
    # Leases are indivisible, so a job may be ahead by half of one, over the number that it is owed.
    credit = lease_slot_count * max(job.lease_seconds, policy.HORIZON_SECONDS) / unit / 2
    lag = max(job.lag_seconds + shortfall / unit, -credit / max(unit / lease_slot_count, 1.0))
    is_new = job.is_pending and now < job.pending_since + policy.INITIAL_SECONDS
    if is_new and not job.is_synchronous:
        # Later submissions shrink its entitlement, in which an early shortfall is then far longer.
        received, owed = ledger.get_window_totals(now)
        lag = max(lag, (policy.TARGET_SHARE * owed - received) / unit - policy.LAG_SCALE_SECONDS)
    if elapsed and job.elasticity.is_adjustable:
        job.elastic_lag = _compute_elastic_lag(job, now)
    if elapsed:
        job.lag_factor = _compute_lag_factor(job, now)
        if job.is_contended:
            share, seconds = policy.TARGET_SHARE, policy.CONTENDED_WINDOW_SECONDS
            job.contended_lag = ledger.get_max_shortfall(now, share, seconds) / unit
            job.contended_lag += policy.CONTENDED_MARGIN_SECONDS
        job.window_lag = -math.inf if job.is_synchronous else _compute_window_lag(job, now)
    is_steady = not job.is_synchronous and job.lag_factor == 1
    if elapsed and is_steady and lag > policy.FLOOR_LAG_SECONDS:
        # No window contains an older shortfall, which would otherwise outrank a recent one.
        recent_lag = ledger.get_max_shortfall(now, policy.TARGET_SHARE, WINDOW_SECONDS) / unit
        lag = min(lag, max(recent_lag, policy.FLOOR_LAG_SECONDS))
    job.lag_seconds = min(lag, max(policy.MAX_LAG_SECONDS, credit))
    if job.is_synchronous:  # The correction at the seal must not remove what the cap has removed.
        job.lag_error += lag - job.lag_seconds
    share = max(get_target_share(job), _compute_round_share(job, now))
    job.target_slot_count = share * ledger.entitled_slot_count


def _compute_round_share(job: JobState, now: float) -> float:
    """Return the share that the open round needs: a synchronous job's worst window ends with it."""
    if not job.is_periodic or job.quota_seconds >= WINDOW_SECONDS:
        return 0.0
    age, share = now - job.open_time, policy.SEAL_WINDOW_SHARE
    received, owed = job.ledger.get_window_totals(now, WINDOW_SECONDS - job.quota_seconds + age)
    round_received, round_owed = job.ledger.get_window_totals(now, age)
    shortfall = share * (owed - round_owed) - (received - round_received)
    return min(share + shortfall / job.quota_seconds / job.unit_slot_count, policy.MAX_ROUND_SHARE)


def _compute_lag_factor(job: JobState, now: float) -> float:
    """After an entitlement rises, a second of lag is a larger part of what the window is owed."""
    seconds, unit = WINDOW_SECONDS + policy.HORIZON_SECONDS, job.unit_slot_count
    future_seconds = seconds - min(now - job.ledger.get_start_time(), WINDOW_SECONDS)
    owed = job.ledger.get_window_totals(now)[1] + future_seconds * unit
    return max(1.0, seconds * unit / owed / policy.ESTIMATE_TOLERANCE)  # Dropouts are no rise.


def _compute_window_lag(job: JobState, now: float) -> float:
    """A job must replace a burst as it leaves the window, however far that exceeds the lag's cap.

    A shortfall that has already broken the promise is left out.
    """
    lags = []
    for seconds in (WINDOW_SECONDS - policy.HORIZON_SECONDS, WINDOW_SECONDS):
        received, owed = job.ledger.get_window_totals(now, seconds)
        lags.append((policy.TARGET_SHARE * owed - received) / job.unit_slot_count)
    return lags[0] - max(lags[1] - policy.MAX_LAG_SECONDS, 0.0)


def _update_quota(job: JobState, now: float) -> None:
    age, seconds = now - job.open_time, job.lease_seconds * job.duration_factor
    # A round lasts until the job's entitlement has paid for min_updates leases.
    needed = job.own_min_updates * seconds * job.supply.slots_per_lease / job.unit_slot_count
    quota = job.period_seconds = max(job.round_seconds, min(needed, WINDOW_SECONDS))
    if age > quota or job.count_missing_updates() > job.lease_count:
        quota = max(quota, age + seconds)
    left_seconds = max(policy.START_WINDOW_FRACTION * (quota - seconds) - age, 0.0)
    job.quota_seconds = quota
    job.due_seconds = max(quota - left_seconds * policy.CATCH_UP_FACTOR, 1e-9)


def count_slots(job: JobState) -> float:
    """Return the slots by which the job is judged.

    A synchronous job must start its round's device time early enough. It has enough once it has
    started all of it, and too little whenever it has started less than is due. Jobs whose rounds
    are extended together will have more time than that, so their slots themselves count.
    """
    slot_count, started = job.ledger.slot_count + job.queued_slot_count, job.started_seconds
    if job.is_synchronous and job.peer_wait_seconds == math.inf:
        return max(started / job.quota_seconds, min(slot_count, started / job.due_seconds))
    return slot_count


def _get_surplus_seconds(job: JobState) -> float:
    """Slots above the target last until their leases end, so they are projected that far."""
    return max(policy.HORIZON_SECONDS, 0.0 if job.is_synchronous else job.lease_seconds / 2)


def count_spare_slots(job: JobState) -> float:
    """Return the slots that the job can lose before it is under its floor. It may be negative."""
    margin = (policy.FLOOR_LAG_SECONDS - job.projected_lag) * job.unit_slot_count
    surplus, seconds = count_slots(job) - job.target_slot_count, _get_surplus_seconds(job)
    count = min(surplus, margin / seconds) if surplus > 0 else 0.0
    return count + (margin - count * seconds) / policy.HORIZON_SECONDS


def _project_lag(job: JobState) -> float:
    """Project the job's lag, as if it had half of another lease."""
    horizon, unit = policy.HORIZON_SECONDS, job.unit_slot_count
    seconds = job.lease_seconds if job.lease_seconds < horizon else horizon
    deficit = job.target_slot_count - count_slots(job)
    horizon = _get_surplus_seconds(job) if deficit < 0 else horizon
    lag = max(job.lag_seconds, job.window_lag)
    return lag + (deficit * horizon - job.supply.slots_per_lease * seconds / 2) / unit


def _compute_elastic_lag(job: JobState, now: float) -> float:
    shortfall = job.ledger.get_max_shortfall(now, policy.ELASTIC_TARGET_SHARE, WINDOW_SECONDS)
    lag = min(max(shortfall / job.unit_slot_count, 0.0), policy.MAX_ELASTIC_LAG_SECONDS)
    if job.is_synchronous:
        lag += policy.UPLOAD_LOSS_FRACTION * max(job.supply.lease_seconds - job.train_seconds, 0.0)
    return lag


def project_elastic_lag(job: JobState, lost_slot_count: float, now: float) -> float:
    """Return an elastic job's projected lag if it had lost_slot_count fewer slots.

    Its leases can last until the seal, so a synchronous job is judged by its real slots too.
    """
    horizon, unit = policy.ELASTIC_HORIZON_SECONDS, job.unit_slot_count
    if job.is_synchronous:  # A slot that it loses late in its round stays lost until the seal.
        horizon = max(horizon, min(job.end_time - now, job.lease_seconds))
    slot_count = job.ledger.slot_count - job.ending_slot_count - lost_slot_count
    deficit = policy.ELASTIC_TARGET_SHARE - slot_count / unit
    return policy.ELASTIC_LAG_FACTOR * (job.elastic_lag + horizon * deficit)


def update_priority(job: JobState, now: float) -> None:
    if job.fills_rounds:
        lag = project_elastic_lag(job, -job.supply.slots_per_lease / 2, now)
    else:
        lag = project_contended_lag(job, now) if job.is_contended else _project_lag(job)
    lag *= job.lag_factor
    if job.is_owed_max_leases and not job.is_synchronous:  # It can never repay a shortfall.
        lag += policy.MAX_LEASES_LAG_SECONDS
    if job.is_yielding:
        lag = min(
            lag, policy.LAG_SCALE_SECONDS if job.is_unsatisfiable else policy.FLOOR_LAG_SECONDS
        )
    if now < job.discard_times[0] + WINDOW_SECONDS:  # Repaying it must not cost another's share.
        own_lag = job.revoked_seconds / job.unit_slot_count
        lag = min(lag, max(lag - own_lag, policy.MAX_DISCARD_LAG_SECONDS))
    if not job.is_pending:  # The leases of a paused or finished job go last.
        lag = -WINDOW_SECONDS
    job.projected_lag = lag
    lag = math.copysign(WINDOW_SECONDS, lag) if abs(lag) > WINDOW_SECONDS else lag
    job.priority = math.exp(lag / policy.LAG_SCALE_SECONDS)
    if lag <= policy.FLOOR_LAG_SECONDS or not job.is_pending:
        job.starvation_time = math.inf
    elif job.starvation_time == math.inf:
        job.starvation_time = now + policy.STARVATION_SECONDS


def update_limits(job: JobState, now: float) -> None:
    """Keep the job from using up max_leases on small boxes, or its boxes at a round's start."""
    seconds = job.lease_seconds * job.duration_factor
    # A stalled round takes any box, since the large ones may be fewer than min_updates.
    is_stalled = now >= job.end_time and job.is_round_late(now)
    max_leases = math.inf if is_stalled else max(job.job.lease_limit, 1)
    # A job that lags although it holds nearly all of its max_leases needs larger leases.
    is_full = job.lease_count + 1 >= policy.TARGET_SHARE * max_leases
    rounding = 0.75 if is_full and job.lag_seconds > policy.LAG_SCALE_SECONDS else 0.25
    job.least_slot_count = int(job.ledger.entitled_slot_count / max_leases + rounding)
    job.overtime_seconds, job.grace_seconds = _compute_overtime(job), _compute_grace_seconds(job)
    job.paced_lease_count = _compute_even_lease_count(job, now)
    if job.paced_lease_count < math.inf:
        # It still reaches the boxes that are left before its last leases of the round must start.
        left_count = job.supply.box_count - len(job.job.contributors)
        left_seconds = min(job.end_time, job.finish_time - seconds) - now
        needed = job.ledger.entitled_slot_count * (
            1 + max(job.lag_seconds, job.window_lag) / policy.HORIZON_SECONDS
        )
        if job.projected_lag > policy.FLOOR_LAG_SECONDS:  # Its suspended leases hold no slots.
            needed += job.lease_count * job.supply.slots_per_lease - job.ledger.slot_count
        job.paced_lease_count = max(
            job.paced_lease_count,
            left_count / (1 + max(0.0, left_seconds) / seconds),
            needed / job.supply.slots_per_lease,
        )
    job.planned_end_time = plan_end_time(job)
    if now + seconds / 2 > job.planned_end_time:  # The other slots would wait for a further lease.
        job.paced_lease_count = 0
    if job.peer_wait_seconds < min(
        policy.PHASE_TOLERANCE * seconds, job.finish_time - now - seconds * policy.EXTENSION_MARGIN
    ):
        # Otherwise the first of the jobs to publish would take the slots that all have just freed.
        entitled_count = job.unit_slot_count / job.supply.slots_per_lease
        job.paced_lease_count = min(job.paced_lease_count, entitled_count)


def update_peer_waits(jobs: Sequence[JobState], now: float) -> None:
    """Set peer_wait_seconds. An overdue version is taken to need as long again."""
    groups: defaultdict[float, list[JobState]] = defaultdict(list)
    for job in sorted(jobs, key=lambda job: abs(job.version_time - now)):
        job.peer_wait_seconds = math.inf
        is_extended = job.is_synchronous and (job.is_delayed or job.was_delayed)
        if is_extended and job.is_pending and job.runs_in_waves and not job.is_contended:
            groups[job.job.spec.round_seconds].append(job)
    for group in groups.values():
        if len(group) > 1:
            for job in group:
                if job.was_delayed:
                    job.peer_wait_seconds = abs(group[job is group[0]].version_time - now)


def _compute_overtime(job: JobState) -> float:
    """A job that is owed most of its boxes at once cannot let them wait for a fresher version."""
    spec, supply = job.job.spec, job.supply
    fraction = job.unit_slot_count / (supply.box_count * supply.slots_per_lease + 1e-9)
    if job.is_synchronous or spec.target_updates or fraction < policy.OVERTIME_BOX_FRACTION:
        return 0.0
    lacks_boxes = job.can_publish and job.server_lease_count >= supply.box_count * fraction
    if job.lag_seconds <= policy.LAG_SCALE_SECONDS or not lacks_boxes:
        return 0.0
    seconds = min(job.lease_seconds / fraction, MAX_ROUND_FACTOR * spec.round_seconds)
    return max(seconds - spec.round_seconds, 0.0)


def _compute_grace_seconds(job: JobState) -> float:
    """A job with few leases cannot spare one. With many, some lease would delay every round."""
    spec, lease_size = job.job.spec, job.lease_seconds * job.supply.slots_per_lease
    if job.is_synchronous or spec.target_updates:
        return 0.0
    if lease_size <= policy.GRACE_LAG_SECONDS * job.unit_slot_count:
        return 0.0
    # A box gives one lease a round, so a long delay would leave the job without boxes.
    factor = min(policy.MAX_GRACE_BOX_FRACTION / job.needed_box_fraction, MAX_ROUND_FACTOR)
    return spec.round_seconds * max(factor - 1, 0.0)


def _compute_even_lease_count(job: JobState, now: float) -> float:
    """Return the leases with which the job's boxes last for long enough in each round."""
    spec, seconds = job.job.spec, job.lease_seconds * job.duration_factor
    if spec.target_updates or not job.is_pending:
        return math.inf
    rules = [(compute_spread_seconds(spec.round_seconds), 0)]  # Seconds, and the fewest leases.
    # Bursts shift with the load, and a window that misses one of a long round lacks too much.
    if spec.round_seconds > policy.MAX_UNPACED_ROUND_SECONDS and not job.is_synchronous:
        rules.append(
            (policy.MIN_SPREAD_FRACTION * spec.round_seconds, policy.MIN_PACED_LEASE_COUNT)
        )
    if now < job.pending_since + min(policy.INITIAL_SECONDS, spec.round_seconds / 2):
        rules.append((spec.round_seconds, policy.INITIAL_LEASE_COUNT))
    total = job.supply.box_count * seconds
    counts = (max(total / spread, least) for spread, least in rules if 0 < seconds < spread)
    return min(counts, default=math.inf)


def compute_spread_seconds(round_seconds: float) -> float:
    """Return how long a round's leases must be spread out for every window to get its part.

    A window holds m whole rounds and r more seconds. If the work of a round is done in its first
    w seconds, the worst window gets m + max(0, w - (round_seconds - r)) / w rounds of work.
    """
    whole_count, remainder = divmod(WINDOW_SECONDS, round_seconds)
    missing = policy.PACED_SHARE * WINDOW_SECONDS / round_seconds - whole_count
    return (round_seconds - remainder) / (1 - missing) if missing > 0 else 0.0
