"""What a box does when a valuable lease does not fit: suspend, revoke, wait, or nothing."""

from itertools import product
from operator import attrgetter

from msgspec import Struct
from msgspec.structs import replace

from lomara.scheduling import policy
from lomara.scheduling.fleet import BoxState
from lomara.scheduling.lag import count_slots, count_spare_slots
from lomara.scheduling.ledger import WINDOW_SECONDS
from lomara.scheduling.overruns import is_overrun
from lomara.scheduling.packing import Packing, can_wait
from lomara.scheduling.work import Work, compute_last_time

get_value = attrgetter("value")


def is_above_floor(work: Work) -> bool:
    """Return whether the work's job is above its floor even without it."""
    job, is_running = work.job, work.held is not None and work.held.uplink_mbps > 0
    return not job.is_pending or is_running * work.slot_count <= count_spare_slots(job)


def is_excess(work: Work) -> bool:
    """Return whether a new job's lease was suspended young, and the job has too many to resume.

    The first of several submissions takes a large part of the fleet. At its later target, those
    leases would all end at their deadlines.
    """
    job, held = work.job, work.held
    if not held or held.uplink_mbps or not held.lease.train:
        return False
    if job.lease_count <= policy.INITIAL_LEASE_COUNT:
        return False
    load = min(policy.SAFE_MARGIN * job.lease_seconds / job.requirements.time_limit, 1.0)
    is_young = held.run_seconds < policy.YOUNG_FRACTION * held.planned_seconds
    is_initial = held.lease.start_time < job.pending_since + policy.INITIAL_SECONDS
    return (
        is_young and is_initial and load * job.lease_count * work.slot_count > job.target_slot_count
    )


class Displacement(Struct):
    box: BoxState
    empty: Packing  # The box's capacity.
    default: Packing  # It keeps the running leases.
    held: list[Work]
    now: float

    def choose(self, challengers: list[Work], offers: list[Work]) -> tuple[Packing, list[Work]]:
        """Return the leases to run, and those that must be revoked first."""
        empty, default, now = self.empty, self.default, self.now
        uplink_mbps, options, previous = empty.uplink_mbps, [], list[Work]()
        by_slack = sorted(self.held, key=lambda w: w.deadline - w.estimate_seconds(uplink_mbps))
        orders = (sorted(self.held + offers, key=get_value, reverse=True), by_slack + offers)
        challengers.sort(key=get_value, reverse=True)
        for challenger, order in product(challengers[: policy.MAX_CHALLENGER_COUNT], orders):
            lag, is_starving = challenger.job.projected_lag, now >= challenger.job.starvation_time
            if lag <= 0 and not default.slot_count:
                continue
            packing = empty.fill([challenger, *order])
            if packing.works == previous:
                continue
            previous = packing.works
            losers = [work for work in default.works if work not in packing.works]
            if is_starving:
                losers = [work for work in losers if not self._is_revocable(work)]
            if packing.value > default.value or (is_starving and all(map(is_above_floor, losers))):
                is_urgent = challenger.held or lag > policy.FLOOR_LAG_SECONDS
                margin = policy.ESTIMATE_TOLERANCE if is_urgent else policy.SAFE_MARGIN
                has_reserve = challenger.job.lag_seconds < policy.FLOOR_LAG_SECONDS
                if self._can_run(packing, margin, (), has_reserve * policy.RESERVE_FRACTION):
                    return packing, []
                if is_starving and challenger.held is None:
                    options.append((challenger, packing))
        if self._is_resumption_due():
            packing = empty.fill(orders[1])
            if self._can_run(packing, policy.ESTIMATE_TOLERANCE):
                return packing, []
        for challenger, packing in options:
            is_short = count_slots(challenger.job) < challenger.job.target_slot_count
            if is_short and self._can_run_with_grace(packing):
                return packing, []
            if is_short and (revoked := self._select_revocations(challenger, packing)):
                return packing, revoked
        if options:
            for work in default.works:
                options[0][0].job.conflicts.update(work.job.job.tasks)
        return self._backfill(next((w for w in challengers if w.held), challengers[0])), []

    def _is_resumption_due(self) -> bool:
        """Return whether a suspended lease would be late after the running ones.

        A job under its floor may have got its slots by that lease's grace period, and keeps them.
        """
        if self._can_run(self.default, policy.ESTIMATE_TOLERANCE):
            return False
        can_yield = all(is_above_floor(work) for work in self.default.works if work.held)
        return can_yield or not self._can_run_with_grace(self.default)

    def _is_revocable(self, work: Work) -> bool:
        """Return whether a starving job may end the lease, whatever the lag of the lease's job."""
        if work.held is None:
            return False
        if work.job.is_yielding and work.job.is_pending and work.held.lease.train:
            return work.estimate_seconds(self.empty.uplink_mbps) >= policy.HORIZON_SECONDS
        return is_overrun(self.box, work.held, self.now)

    def _can_run(
        self, packing: Packing, margin: float, revoked: tuple[Work, ...] = (), reserve: float = 0.0
    ) -> bool:
        """`reserve` is the fraction of their time limit that suspended leases must keep."""
        works = packing.works
        waiting = [work for work in self.held if work not in works and work not in revoked]
        if not waiting:
            return True
        now = self.now + reserve * max(work.job.requirements.time_limit for work in waiting)
        return can_wait(self.box, self.empty, works, waiting, margin, now)

    def _can_run_with_grace(self, packing: Packing) -> bool:
        """Return whether the other leases can wait if they use their grace periods."""
        works, margin = packing.works, policy.ESTIMATE_TOLERANCE
        waiting = [
            replace(work, deadline=compute_last_time(work.held, self.now))
            for work in self.held
            if work.held and work not in works
        ]
        return not waiting or can_wait(self.box, self.empty, works, waiting, margin, self.now)

    def _select_revocations(self, challenger: Work, packing: Packing) -> list[Work]:
        """Return the youngest leases without which the others can wait, if they are worth less."""
        now, uplink_mbps = self.now, self.empty.uplink_mbps
        losers = [work for work in self.held if work not in packing.works]
        # A revoked evaluation would only start again on the same box.
        victims = [
            (work.held.get_run_seconds(now), work)
            for work in losers
            if work.held and work.held.lease.train
        ]
        if revocable := [work for work in losers if self._is_revocable(work)]:
            return revocable
        revoked, cost, job = [], 0.0, challenger.job
        excess_lag = max(job.lag_seconds * job.lag_factor - policy.FLOOR_LAG_SECONDS, 0.0)
        min_share = max(policy.TARGET_SHARE - excess_lag / WINDOW_SECONDS, policy.MIN_VICTIM_SHARE)
        for lost_seconds, work in sorted(victims, key=lambda victim: victim[0]):
            ledger, lost = work.job.ledger, lost_seconds * work.slot_count
            left_seconds = work.estimate_seconds(uplink_mbps)
            if left_seconds < policy.HORIZON_SECONDS or not is_above_floor(work):
                return []  # A lease that ends soon is worth the wait.
            shortfall = job.ledger.get_max_shortfall(now, policy.TARGET_SHARE, left_seconds)
            if shortfall + job.unit_slot_count * left_seconds < 0:
                return []  # The challenger's surplus covers the wait.
            start_time, is_pending = now - lost_seconds, work.job.is_pending
            share = ledger.get_worst_share(lost, start_time, now, is_pending=is_pending)
            if share < min_share:
                return []
            gained_seconds = min(challenger.estimate_seconds(uplink_mbps), left_seconds)
            cost += work.value * work.slot_count * (1 + lost_seconds / (gained_seconds + 1e-9))
            revoked.append(work)
            if self._can_run(packing, policy.ESTIMATE_TOLERANCE, tuple(revoked)):
                break
        return revoked if cost < challenger.value * challenger.slot_count else []

    def _backfill(self, challenger: Work) -> Packing:
        """Leave out the new leases that would keep `challenger` waiting when the others end."""
        empty, default, uplink_mbps = self.empty, self.default, self.empty.uplink_mbps / 2
        ends = [work.estimate_seconds(uplink_mbps) for work in default.works if work.held]
        if not 0 < len(ends) < len(default.works):
            return default
        seconds, works = challenger.estimate_seconds(uplink_mbps), []
        value = challenger.value * challenger.slot_count * seconds / (seconds + max(ends) + 1e-9)
        for work in default.works:
            own_seconds = work.estimate_seconds(uplink_mbps)
            slack = work.deadline - self.now - own_seconds * policy.SAFE_MARGIN
            is_harmless = own_seconds <= max(ends) or len(empty.fill((challenger, work)).works) == 2
            can_yield = slack > seconds and self.box.capacity.max_suspended_leases
            is_worthy = work.value * work.slot_count * policy.RUNNING_FACTOR / 2 > value
            can_yield = can_yield and empty.has_resources_for((challenger, work))
            is_allowed = can_yield or is_worthy or challenger.job.projected_lag <= 0
            if work.held or is_harmless or (challenger.held is None and is_allowed):
                works.append(work)
        return empty.fill(works)
