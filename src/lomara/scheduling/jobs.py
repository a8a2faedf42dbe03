"""The scheduler's view of one job."""

import math

from lomara.core.state import Job
from lomara.scheduling.entitlement import Supply
from lomara.scheduling.fleet import RunningLease
from lomara.scheduling.ledger import WINDOW_SECONDS, Ledger
from lomara.scheduling.requirements import MEGABITS_PER_BYTE, Requirements

# An upload ends this long before its round is sealed, so that it is committed in time.
MAX_COMMIT_MARGIN_SECONDS = 4.0
COMMIT_MARGIN_FRACTION = 0.02  # Of round_seconds.
# A late round leases this many times the boxes that it lacks, since some will drop out.
OVER_SELECTION = 1.1

# The cost of leasing a job rises with its slots, and more steeply below its floor. One unit of
# cost is worth as much as one slot's throughput.
TARGET_SLOPE = 6.0
FLOOR_SLOPE = 14.0
CRITICAL_SLOPE = 30.0
# Evaluations are few and short, so they go first.
EVALUATION_COST = -1e3

# In a conflict, a slot-second is worth e times more to a job whose share is this much lower.
PRICE_SHARE_SCALE = 0.015
MAX_PRICE = 1e30
# A shortage of slots is assumed to last for at least this fraction of a window.
MIN_RATE_WEIGHT = 0.3
# A job that holds less than this fraction of its slots is usually about to get them elsewhere.
MIN_PRICED_FILL = 0.75
# Boxes to spare count less than missing ones, since the job may fail to get them.
SPARE_REACH_WEIGHT = 0.4
# The fraction of the boxes that it can reach which a job gets in practice.
REACH_EFFICIENCY = 0.92


class JobState:
    def __init__(self, job: Job, now: float) -> None:
        self.job = job
        self.index = -1  # In the list of jobs that can be leased.
        self.is_pending = False
        self.pending_since = now
        self.ledger = Ledger(now)
        self.leases: dict[str, RunningLease] = {}  # By lease ID, oldest first.

        # From the spec.
        spec = job.spec
        self.requirements = Requirements(spec, job.tenants, job.download_bytes, job.upload_bytes)
        self.compute_units = spec.compute_units
        self.declared_uplink = spec.uplink_mbps or 0.0
        self.download_megabits = job.download_bytes * MEGABITS_PER_BYTE
        self.upload_megabits = job.upload_bytes * MEGABITS_PER_BYTE
        self.time_limit = self.requirements.time_limit
        self.commit_margin = min(
            MAX_COMMIT_MARGIN_SECONDS, COMMIT_MARGIN_FRACTION * spec.round_seconds
        )

        # From the rounds.
        self.next_version_time = now  # Expected.
        self.finish_time = now  # When a lease granted now must have ended.

        # Estimates.
        self.train_seconds = spec.train_seconds  # Measured, on the median box.
        self.measurement_count = 0
        self.lease_seconds = 0.0  # The mean over recent grants.
        self.lease_uplink = 0.0
        self.grant_count = 0
        self.failure_count = 0  # Since the last acknowledged update.

        # From the entitlement, the ledger and DRF.
        self.supply = Supply()
        self.obstacles: list[str] = []  # Why too few online boxes can run it.
        self.entitled_slot_count = 0.0  # At the last solution, before scaling to the fleet now.
        self.floor_slot_count = 1e-6
        self.critical_slot_count = 0.0  # Below this, the promise itself is at risk.
        self.target_slot_count = 1e-6
        self.drf_slot_count = 0.0
        self.burst_factor = 1.0  # Slots while it can start leases, over its mean slots.
        self.paced_lease_count = math.inf
        self.forecast_share = 1.0  # Of its worst open window, if it gets its entitlement from now.
        self.slow_box_credit = 0.0  # Grants that the job owes to slow boxes.

        # Conflicts with other jobs.
        self.reserved_count = 0  # Boxes that are draining for it.
        self.starving_since = math.inf  # Since when it has been well under its floor.
        self.is_starving = False
        self.relative_deficit = 0.0  # How far its forecast share is below the mean.
        self.turnover_slot_count = 0.0  # Freed on its boxes during one start window.
        self.lookahead_end_time = 0.0  # Until then, decisions consider its next rounds.
        self.reachable_slot_count = 0.0  # Its mean slots if it had every box in every round.
        self.needed_box_fraction = 0.0  # Of its boxes, in each round.
        self.excluded_slot_count = 0.0  # The part of those that running leases keep from it.
        self.pool_slot_count = 1.0  # The entitlement over which a loss of its slots is spread.
        self.entitlement_rise_time = -math.inf
        self.next_preemption_time = now

        # The search for idle boxes.
        self.cost = math.inf
        self.is_open = False  # It takes another lease now.
        self.is_deferred = False
        self.needs_scan = True
        self.has_new_version = True
        self.next_scan_time = 0.0

    def update_times(self, now: float) -> None:
        job = self.job
        spec = job.spec
        due_time = max(now, job.open_round.open_time + spec.round_seconds)
        later_round_count = spec.max_staleness - (job.sealed_round is not None)
        self.finish_time = due_time + later_round_count * spec.round_seconds - self.commit_margin
        self.next_version_time = now if job.sealed_round else due_time

    def is_round_late(self, now: float) -> bool:
        """Return whether the open round will wait for a lease that is granted now."""
        job = self.job
        missing_count = job.spec.min_updates - len(job.open_round.boxes)
        return (
            int(missing_count * OVER_SELECTION) > len(self.leases)
            and now + self.lease_seconds >= job.open_round.open_time + job.spec.round_seconds
        )

    def is_at_lease_limit(self) -> bool:
        limit = self.job.spec.max_leases
        return limit is not None and len(self.leases) >= limit

    def get_cost(self) -> float:
        """Return the job's rank for the next free slot: the least cost goes first."""
        if not self.is_pending:
            return EVALUATION_COST
        slot_count = self.ledger.slot_count + 0.5
        cost = TARGET_SLOPE * slot_count / self.target_slot_count
        if slot_count < self.floor_slot_count:
            cost += FLOOR_SLOPE * (slot_count / self.floor_slot_count - 1)
            if slot_count < self.critical_slot_count:
                cost += CRITICAL_SLOPE * (slot_count / self.critical_slot_count - 1)
        return cost

    def get_reach(self) -> float:
        """Return the slots that the job can still reach, over its entitlement."""
        slot_count = (self.reachable_slot_count - self.excluded_slot_count) * REACH_EFFICIENCY
        return slot_count / max(self.ledger.entitled_slot_count, 1e-6)

    def get_slot_price(self, seconds: float = WINDOW_SECONDS / 4) -> float:
        """Return the worth, to the least share of all jobs, of each slot-second of a new lease."""
        if not self.is_pending:
            return MAX_PRICE
        expected = max(self.ledger.entitled_slot_count * self.burst_factor, 1e-6)
        fill = (self.ledger.slot_count + 0.5) / expected
        return self._get_price(min(max(fill, MIN_PRICED_FILL), 2.0) - 1, seconds)

    def get_reach_price(self, seconds: float = WINDOW_SECONDS / 4) -> float:
        """Return the worth of each slot-second that a lease of `seconds` keeps from the job."""
        excess = min(self.get_reach(), 3.0) - 1
        return self._get_price(excess * SPARE_REACH_WEIGHT if excess > 0 else excess, seconds)

    def _get_price(self, rate_excess: float, seconds: float) -> float:
        """Price the share that results if the slots differ from the entitlement for `seconds`."""
        weight = min(max(seconds / WINDOW_SECONDS, MIN_RATE_WEIGHT), 1.0)
        shortfall = min(1 - self.forecast_share - rate_excess * weight, 1.0)
        return math.exp(shortfall / PRICE_SHARE_SCALE) / self.pool_slot_count
