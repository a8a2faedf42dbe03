"""The choice of a job for a box's free capacity."""

import math
from collections.abc import Iterator, Sequence
from itertools import islice

import numpy as np

from lomara.core.commands import GrantLease
from lomara.scheduling.demands import create_demand
from lomara.scheduling.drf import FloatArray
from lomara.scheduling.fleet import BoxGroup, BoxState
from lomara.scheduling.jobs import JobState
from lomara.scheduling.lookahead import Lookahead, Plan
from lomara.scheduling.markets import Market
from lomara.scheduling.pricing import compute_price
from lomara.scheduling.reservations import BoxTimers, set_exclusions, set_reservations
from lomara.scheduling.slicing import size_lease
from lomara.scheduling.suitability import GroupProfile, Suitability

# A box is no longer idle when less than this fraction of its uplink is free.
MIN_FREE_UPLINK_FRACTION = 1e-6
# A lookahead covers at most this many jobs, and compares at most this many leases.
MAX_DEMAND_COUNT = 4
MAX_CANDIDATE_COUNT = 6
# A lookahead takes ten times as long as a decision without one, so their number is limited.
LOOKAHEADS_PER_SECOND = 1000
MAX_LOOKAHEAD_BURST = 15_000
# A market with lookaheads is rebuilt after this time. Another lasts QUIET_MARKET_FACTOR times as
# long, unless a mean price changes by MAX_MARKET_DRIFT.
MARKET_SECONDS = 6.0
QUIET_MARKET_FACTOR = 6.0
MAX_MARKET_DRIFT = 0.15
# A price is recomputed when the job's slots have changed by this fraction of its entitlement.
PRICE_STEP_FILL = 0.002
# A box that waits is examined again after at most this long, since prices change.
MAX_WAIT_SECONDS = 15.0
# A job's price is this much higher on a box that has waited for it.
RESERVED_FACTOR = 1.3
# A job that cannot start gets a lookahead if its price is this multiple of the best that can.
CONTENDER_FACTOR = 2.0
MAX_SKIPPED_CONTENDER_COUNT = 2


def has_free_capacity(box: BoxState) -> bool:
    free = box.box
    return (
        free.free_slot_count > 0
        and free.free_uplink_mbps > MIN_FREE_UPLINK_FRACTION * box.capacity.uplink_mbps
        and box.is_online
    )


class Placer:
    """Valid for one list of jobs. A box takes the job that most exceeds what it displaces."""

    def __init__(
        self,
        jobs: Sequence[JobState],
        timers: BoxTimers,
        lookahead_budget: float = MAX_LOOKAHEAD_BURST,
    ) -> None:
        self.jobs = jobs
        self.suitability = Suitability(jobs)
        self._timers = timers
        self._ranked_jobs = list(jobs)
        self._markets: dict[BoxGroup, Market] = {}
        self._market_seconds = MARKET_SECONDS
        self._market_prices = np.zeros(len(jobs))
        self._prices = np.full(len(jobs), -math.inf)
        self.lookahead_budget = lookahead_budget
        for index, job in enumerate(jobs):
            job.index, job.is_open = index, False

    def update_job(self, job: JobState, now: float) -> None:
        """Adopt a change in the job's leases, demand or targets."""
        if job.index < 0:
            return
        is_open = (
            (len(job.leases) < job.paced_lease_count or job.is_round_late(now))
            and job.job.demand != "none"
            and not job.is_deferred
            and not job.is_at_lease_limit()
        )
        if is_open != job.is_open:
            job.is_open = is_open
            job.needs_scan = True
            self._update_price(job)
        elif job.quota or (
            abs(job.ledger.slot_count - job.priced_slot_count)
            >= PRICE_STEP_FILL * job.ledger.entitled_slot_count
        ):
            self._update_price(job)

    def _update_price(self, job: JobState) -> None:
        job.price, job.priced_slot_count = compute_price(job), job.ledger.slot_count
        self._prices[job.index] = job.price if job.is_open else -math.inf

    def refresh(self, real_seconds: float, refresh_factor: float, is_filling: bool) -> None:
        """Adopt the jobs' mean prices, `real_seconds` after the last refresh."""
        for job in self.jobs:
            self._update_price(job)
        self._ranked_jobs.sort(key=lambda job: -job.mean_price)
        self._market_seconds = MARKET_SECONDS * refresh_factor
        budget = self.lookahead_budget + LOOKAHEADS_PER_SECOND * real_seconds
        self.lookahead_budget = min(budget, MAX_LOOKAHEAD_BURST)
        mean_prices = np.array([job.mean_price for job in self.jobs])
        if is_filling or not np.allclose(mean_prices, self._market_prices, MAX_MARKET_DRIFT):
            self._market_prices = mean_prices
            self._markets = {
                group: market
                for group, market in self._markets.items()
                if market.premium_jobs and not is_filling
            }
        self.suitability.refresh()

    def choose_lease(self, box: BoxState, now: float) -> GrantLease | None:
        """Return the next lease for a box that has free capacity. May reserve the box instead."""
        profile = self.suitability.get_profile(box.group)
        if profile.job_count == 0:
            return None
        box.expire_uplink_limit(now)
        fractions = self.suitability.get_uplink_fractions(box, profile)
        market, free = self._markets.get(box.group), box.box
        if market is None or market.expiry_time < now:
            market = self._create_market(box.group, profile, now)
        prices = self._prices * self.suitability.get_preferences(box, profile)
        if box.reservations:
            indices = [item.job.index for item in box.reservations if item.job.index >= 0]
            prices[indices] *= RESERVED_FACTOR
            set_reservations(box, ())
        deficits = market.compute_deficits(prices, (free.free_slot_count, free.free_compute_units))
        skipped_jobs: list[JobState] = []
        candidates = self._size_candidates(box, profile, fractions, deficits, skipped_jobs, now)
        if (first := next(candidates, None)) is None:
            return None
        job, grant = first
        can_look_ahead, deficit = job.is_pending and self.lookahead_budget >= 1, deficits[job.index]
        contenders = _find_contenders(market, skipped_jobs, job) if can_look_ahead else {}
        if not (contenders or (can_look_ahead and deficit > prices[job.index])):
            if box.exclusions:
                set_exclusions(box, ())
            return grant

        self.lookahead_budget -= 1
        demands = (
            create_demand(
                box, contender, fractions[contender.index], contender in skipped_jobs, now
            )
            for contender in contenders
        )
        displaced = [
            (demand, contenders[demand.job])
            for demand in islice(filter(None, demands), MAX_DEMAND_COUNT)
        ]
        price = float(prices[job.index])
        lookahead = Lookahead(box, market, displaced, job, price, float(deficit), now)
        plan = lookahead.plan_lease(job, grant, price, None)
        for job, grant in islice(candidates, MAX_CANDIDATE_COUNT - 1):
            plan = lookahead.plan_lease(job, grant, float(prices[job.index]), plan)
        return self._adopt_plan(box, lookahead.plan_wait(plan), now)

    def can_start(self, box: BoxState, job: JobState, now: float) -> bool:
        profile = self.suitability.get_profile(box.group)
        if not profile.offered[job.index] or box.box.name in job.job.leases:
            return False
        box.expire_uplink_limit(now)
        fraction = self.suitability.get_uplink_fractions(box, profile)[job.index]
        return size_lease(box, job, profile, fraction, now) is not None

    def _size_candidates(
        self,
        box: BoxState,
        profile: GroupProfile,
        fractions: list[float],
        deficits: FloatArray,
        skipped_jobs: list[JobState],
        now: float,
    ) -> Iterator[tuple[JobState, GrantLease]]:
        """Yield the leases that can start, by rising deficit. Add other jobs to `skipped_jobs`."""
        name, remaining = box.box.name, deficits
        while remaining[index := int(remaining.argmin())] < math.inf:
            job = self.jobs[index]
            is_unused = name not in job.job.contributors and name not in job.job.leases
            if is_unused and (grant := size_lease(box, job, profile, fractions[index], now)):
                yield job, grant
            else:
                skipped_jobs.append(job)
            if remaining is deficits:  # Most decisions need only the first job.
                remaining = deficits.copy()
            remaining[index] = math.inf

    def _adopt_plan(self, box: BoxState, plan: Plan, now: float) -> GrantLease | None:
        if plan.grant is None:
            self._timers.wake_at(box, min(plan.end_time + 1, now + MAX_WAIT_SECONDS))
        set_reservations(box, plan.reservations)
        set_exclusions(box, plan.exclusions)
        return plan.grant

    def _create_market(self, group: BoxGroup, profile: GroupProfile, now: float) -> Market:
        jobs = [job for job in self._ranked_jobs if profile.offered[job.index]]
        market = self._markets[group] = Market(group.capacity, jobs, len(self.jobs))
        factor = 1.0 if market.premium_jobs else QUIET_MARKET_FACTOR
        market.expiry_time = now + self._market_seconds * factor
        return market


def _find_contenders(
    market: Market, skipped_jobs: list[JobState], job: JobState
) -> dict[JobState, float]:
    """Return the jobs that a lease of `job` could harm, with the rate that each would displace."""
    if not skipped_jobs or skipped_jobs[0].price <= CONTENDER_FACTOR * job.price:
        return market.premium_jobs
    contenders = {
        other: min(
            market.premium_jobs.get(other, math.inf), job.price * market.slot_counts[other.index]
        )
        for other in skipped_jobs[:MAX_SKIPPED_CONTENDER_COUNT]
        if other.price > CONTENDER_FACTOR * job.price and other.mean_price
    }
    return (
        contenders | market.premium_jobs | contenders
    )  # First in order, and with their own rates.
