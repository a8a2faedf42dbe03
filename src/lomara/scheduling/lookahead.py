"""The worth of starting a lease on a box, or of waiting, with its effect on the next leases."""

import math
from collections.abc import Sequence

from msgspec import Struct

from lomara.core.commands import GrantLease
from lomara.scheduling.demands import Demand, Slice, find_round, list_slices
from lomara.scheduling.estimates import estimate_lease_seconds
from lomara.scheduling.fleet import BoxState, Exclusion, Reservation
from lomara.scheduling.jobs import JobState
from lomara.scheduling.markets import Market

# A later lease is worth this fraction of one that starts now.
DISCOUNT = 0.8
# A job's price returns to its mean with this time constant.
PRICE_MEMORY_SECONDS = 15.0
# A job's future rounds are worth this much more than its mean price, before their scarcity.
BASE_PREMIUM = 0.35
# When other leases can fill a gap, this fraction of a short lease still stays idle: more if the
# gap must end at an exact time.
EXACT_GAP_RESIDUE = 0.55
LOOSE_GAP_RESIDUE = 0.1
# If no job that can start is worth the market's rate, a better one can start after this long with
# this probability.
RECOVERY_SECONDS = 30.0
RECOVERY_PROBABILITY = 0.9
# The box then waits for one if the best job lacks this fraction of the rate.
WAITING_DEFICIT = 0.8
# A wait reserves the demands that start within this time of its end. A shorter one has no quota.
WAIT_TOLERANCE_SECONDS = 2.0
# A wait counts as this much longer: idle time is lost, whereas a small price difference passes.
WAIT_PENALTY_SECONDS = 12.0


class Plan(Struct, gc=False):
    value: float
    grant: GrantLease | None  # None to wait.
    end_time: float
    reservations: list[Reservation]
    exclusions: list[Exclusion]


class ValuedDemand(Struct, gc=False):
    """What a demand is worth beyond the leases that it would displace."""

    demand: Demand
    start_time: float  # Its first, beside the running leases.
    round_gain: float  # In a round with a scarcity of 1.
    late_gain: float  # In its first round.
    early_gain: float  # More, if it starts while the job's price is above its mean.


class Lookahead:
    """Values the plans of one box. A plan that leaves less room is never worth more."""

    def __init__(
        self,
        box: BoxState,
        market: Market,
        demands: Sequence[tuple[Demand, float]],
        best_job: JobState,
        best_price: float,
        deficit: float,
        now: float,
    ) -> None:
        """Each demand has the rate that it would displace.

        `best_job` is the best that can start, and is `deficit` below the rate that it displaces.
        """
        self._box = box
        self._market = market
        self._best_size = (best_job.count_slots(box.capacity), best_job.compute_units)
        self._best_rate = best_price * self._best_size[0]
        self._recoverable_rate = 0.0
        if deficit > 0:
            excess = market.find_waiting_price(box, best_job, now) - best_job.price
            self._recoverable_rate = min(deficit, max(0.0, excess))
        self._now = now
        self._slices = sorted(list_slices(box, now))
        self._valued_demands = [self._value_demand(*item) for item in demands]
        self._max_gain = sum(self._get_gain(item, item.start_time) for item in self._valued_demands)

    def plan_lease(self, job: JobState, grant: GrantLease, price: float, best: Plan | None) -> Plan:
        """Return the better of `best` and the plan that starts the lease."""
        now, free = self._now, self._box.box
        seconds = estimate_lease_seconds(self._box, job, grant.uplink_mbps, grant.work_fraction)
        slot_count, units, end_time = grant.slot_count, grant.compute_units, now + seconds
        own = (end_time, now, slot_count, units, grant.uplink_mbps)
        recovered_seconds = RECOVERY_PROBABILITY * max(0.0, seconds - RECOVERY_SECONDS)
        value = price * slot_count * seconds
        value -= self._recoverable_rate * recovered_seconds
        free_slots, free_units, time = free.free_slot_count, free.free_compute_units, now
        for other_end_time, _, other_slots, other_units, _ in (*self._slices, own):
            rate = self._compute_forgone_rate((free_slots, free_units), (slot_count, units))
            if other_end_time >= end_time:
                value -= rate * (end_time - time)
                break
            value -= rate * (other_end_time - time)
            time = other_end_time
            free_slots += other_slots
            free_units += other_units
        if best is not None and value + self._max_gain <= best.value:
            return best
        plan = self._add_valued_demands(Plan(value, grant, end_time, [], []), own, job)
        return plan if best is None or plan.value > best.value else best

    def plan_wait(self, best: Plan) -> Plan:
        """Return the better of `best` and the plan that keeps the free capacity idle."""
        now, free = self._now, self._box.box
        size = (free.free_slot_count, free.free_compute_units)
        market_rate = self._market.rates[size]
        rate = max(0.0, self._compute_forgone_rate(size, size))
        end_time = min(
            (
                item.start_time
                for item in self._valued_demands
                if item.start_time - now > 0
                and rate * (item.start_time - now) < self._get_gain(item, item.start_time)
                and self._propose_reservation(item.demand, item.start_time)
            ),
            default=None,
        )
        if end_time is None:
            if self._recoverable_rate <= WAITING_DEFICIT * market_rate:
                return best
            end_time = now + RECOVERY_SECONDS
        elif best.end_time <= end_time:
            return best  # The box can still wait after that lease.
        own = (end_time, now, free.free_slot_count, free.free_compute_units, 0.0)
        value = -rate * (end_time - now + WAIT_PENALTY_SECONDS)
        plan = self._add_valued_demands(Plan(value, None, end_time, [], []), own, None)
        return plan if plan.value > best.value else best

    def _compute_forgone_rate(self, free: tuple[int, float], size: tuple[int, float]) -> float:
        """Return what `size` of the `free` capacity would earn otherwise.

        The market's rate may come from a job that cannot start here, such as one that runs here
        already. The part of it that even the best job does not reach is therefore no loss.
        """
        market = self._market
        unreachable = market.compute_displaced_rate(free, self._best_size) - self._best_rate
        return market.compute_displaced_rate(free, size) - max(0.0, unreachable)

    def _value_demand(self, demand: Demand, displaced: float) -> ValuedDemand:
        job = demand.job
        start_time = find_round(self._box, self._slices, demand)[0]
        mean_rate = job.mean_price * demand.slot_count
        premium = max(0.0, mean_rate - displaced) + BASE_PREMIUM * min(displaced, mean_rate)
        round_gain = DISCOUNT * premium * demand.seconds
        late_gain, early_gain = round_gain * job.sum_scarcities(demand.round_index, 1), 0.0
        if job.quota is None or start_time < job.next_version_time:
            gain = DISCOUNT * max(0.0, job.price * demand.slot_count - displaced) * demand.seconds
            # Otherwise a box would postpone the job for ever, in the hope of its mean price.
            if job.quota is not None or start_time <= self._now:
                late_gain = min(late_gain, gain)
            early_gain = max(0.0, gain - late_gain)
        return ValuedDemand(demand, start_time, round_gain, late_gain, early_gain)

    def _get_gain(self, valued: ValuedDemand, start_time: float) -> float:
        memory = math.exp((self._now - start_time) / PRICE_MEMORY_SECONDS)
        return valued.late_gain + valued.early_gain * memory

    def _propose_reservation(self, demand: Demand, start_time: float) -> Reservation | None:
        """Return None if enough boxes wait for the job already."""
        job = demand.job
        period, slot_count = job.find_period(start_time, self._now)
        is_brief = start_time < self._now + WAIT_TOLERANCE_SECONDS
        if not is_brief and job.reserved_slot_counts[period] >= slot_count:
            return None
        return Reservation(job, period, demand.slot_count)

    def _add_valued_demands(self, plan: Plan, own: Slice, started_job: JobState | None) -> Plan:
        """Schedule each demand that is worth the idle time before it, the most valuable first."""
        slices = [*self._slices, own]
        for valued in self._valued_demands:
            demand = valued.demand
            job, index = demand.job, demand.round_index
            if job is started_job:
                continue
            start_time, last_start_time, missed = find_round(self._box, slices, demand)
            missed_count = round(missed)
            if not missed:
                gain = self._get_gain(valued, start_time)
            elif demand.is_continuous:
                gain = self._get_gain(valued, start_time)
                plan.value -= valued.round_gain * missed * job.sum_scarcities(index, 1)
            else:
                gain = valued.round_gain * job.sum_scarcities(index + missed_count, 1)
                plan.value -= valued.round_gain * job.sum_scarcities(index + 1, missed_count)
            gain -= self._estimate_waste(slices, demand, start_time, last_start_time)
            if gain > 0 and started_job is None and start_time <= own[0] + WAIT_TOLERANCE_SECONDS:
                if reservation := self._propose_reservation(demand, start_time):
                    plan.reservations.append(reservation)
                else:
                    gain = 0.0
            if gain > 0:
                plan.value += gain
                end_time = start_time + demand.seconds
                slices.append(
                    (end_time, start_time, demand.slot_count, job.compute_units, demand.uplink_mbps)
                )
            else:
                missed_count += 1
            if missed_count:
                version = job.version + index
                plan.exclusions.append(Exclusion(job, version, version + missed_count))
        return plan

    def _estimate_waste(
        self, slices: list[Slice], demand: Demand, start_time: float, last_start_time: float
    ) -> float:
        """Return what the capacity that idles before the demand's start would have earned."""
        capacity, rates = self._box.capacity, self._market.rates
        free_slots, free_units = capacity.slot_count, capacity.compute_units
        ended = []
        for item in slices:
            if item[0] <= start_time:
                ended.append(item)
            elif item[1] <= start_time:
                free_slots -= item[2]
                free_units -= item[3]
        ended.sort(reverse=True)
        ended.append((self._now, self._now, capacity.slot_count, 0.0, 0.0))
        spare_rate = rates[free_slots - demand.slot_count, free_units - demand.job.compute_units]
        slack = last_start_time - start_time if demand.slot_count == 1 else 0.0
        backfill_seconds = self._market.backfill_seconds
        residue = backfill_seconds * (
            EXACT_GAP_RESIDUE if slack < backfill_seconds else LOOSE_GAP_RESIDUE
        )
        waste, rate = 0.0, rates[free_slots, free_units]
        for end_time, _, slot_count, compute_units, _ in ended:
            if rate <= spare_rate:
                break
            free_slots -= slot_count
            free_units -= compute_units
            earlier_rate = max(spare_rate, rates[free_slots, free_units])
            gap = start_time - end_time
            waste += (rate - earlier_rate) * (
                gap if gap + slack < backfill_seconds else min(gap, residue)
            )
            rate = earlier_rate
        return waste
