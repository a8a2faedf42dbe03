"""The scheduler's view of one job."""

import math
from collections import Counter
from collections.abc import Sequence
from itertools import islice

from lomara.core.state import Job
from lomara.protocol.box import Capacity
from lomara.scheduling.census import Supply
from lomara.scheduling.fleet import RunningLease
from lomara.scheduling.ledger import WINDOW_SECONDS, Ledger
from lomara.scheduling.quotas import RoundQuota
from lomara.scheduling.requirements import MEGABITS_PER_BYTE, Requirements

# An upload ends this long before its round is sealed, so that it is committed in time.
MAX_COMMIT_MARGIN_SECONDS = 4.0
COMMIT_MARGIN_FRACTION = 0.02  # Of round_seconds.
# A late round leases this many times the boxes that it lacks, since some will drop out.
OVER_SELECTION = 1.1
# A synchronous job can make up a lag while its round is young, so the lag counts this much.
LAG_WEIGHT = 0.6
MIN_PERIOD_SECONDS = 10.0
# Boxes may wait to replace this fraction of the leases of a job at max_leases.
REPLACED_FRACTION = 0.2
# A job that is entitled to fewer leases than this is also measured by its recent fill.
SMALL_LEASE_COUNT = 3.0


class JobState:
    def __init__(self, job: Job, now: float) -> None:
        self.job = job
        self.index = -1  # In the list of jobs that can be leased.
        self.is_pending = False
        self.pending_since = now
        self.ledger = Ledger(now)
        self.leases: dict[str, RunningLease] = {}  # By lease ID, oldest first.
        self._charges: dict[int, Sequence[tuple[JobState, float]]] = {}

        # From the spec.
        spec = job.spec
        self.requirements = Requirements(
            spec, job.tenants, job.tasks, job.download_bytes, job.upload_bytes
        )
        self.compute_units = spec.compute_units
        self.declared_uplink = spec.uplink_mbps or 0.0
        self.download_megabits = job.download_bytes * MEGABITS_PER_BYTE
        self.upload_megabits = job.upload_bytes * MEGABITS_PER_BYTE
        self.time_limit = self.requirements.time_limit
        self.commit_margin = min(
            MAX_COMMIT_MARGIN_SECONDS, COMMIT_MARGIN_FRACTION * spec.round_seconds
        )

        is_synchronous = spec.max_staleness == 0 and spec.target_updates is None
        self.quota = RoundQuota(self.ledger, spec) if is_synchronous else None

        # From the rounds.
        self.version = 0  # The latest.
        self.next_version_time = now  # Expected.
        self.finish_time = now  # When a lease granted now must have ended.

        # Estimates.
        self.train_seconds = spec.train_seconds  # Measured, on the median box.
        self.measurement_count = 0
        self.lease_seconds = 0.0  # The mean over recent grants.
        self.lease_uplink = 0.0
        self.grant_count = 0
        self.failure_count = 0  # Since the last acknowledged update.

        # From the entitlement, the ledger and DRF. A fill is slots over entitled slots.
        self.supply = Supply()
        self.obstacles: list[str] = []  # Why too few online boxes can run it.
        self.entitled_slot_count = 0.0  # At the last solution, before scaling to the fleet now.
        self.least_slot_count = 1  # Per lease, for max_leases to permit the entitlement.
        self.drf_slot_count = 0.0
        self.level = 1.0  # The recent mean fill of all jobs.
        self.floor_fill = self.target_fill = 1.0
        self.recent_fill = 0.0
        self.lost_fraction = 0.0  # Of its device time, through dropouts.
        self.undecided_fill = 0.0  # Its part of the free slots that await a decision.
        self.paced_lease_count = math.inf
        self.forecast_share = 1.0  # Of its worst open window, at `level` from now on.
        self.window_seconds = WINDOW_SECONDS  # What a window owes it, at its present entitlement.
        self.slow_box_credit = 0.0  # Grants that the job owes to slow boxes.

        # Prices.
        self.price = 1.0
        self.urgency_factor = 1.0
        self.difficulty_correction = 0.0
        self.priced_slot_count = 0.0  # Its slots when `price` was computed.
        self.mean_price = 0.0
        self.surplus_seconds = 0.0  # How long it keeps the slots that it has beyond `level`.
        self.scarcities = [0.0]  # By round, from the latest version's. The last one repeats.

        # Conflicts with other jobs.
        self.reserved_slot_counts: Counter[int] = Counter()  # By period.
        # By version: how many more boxes cannot serve its round than the one before.
        self.exclusion_changes: Counter[int] = Counter()
        self.needed_box_fraction = 0.0  # Of its boxes, in each round.
        self.is_scarce = False
        self.starving_since = math.inf  # Since when it has been well under its floor.
        self.is_starving = False
        self.entitlement_rise_time = -math.inf
        self.next_preemption_time = now

        # The search for idle boxes.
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
        self.next_version_time = now if job.sealed_round else self._estimate_seal_time(due_time)

    def _estimate_seal_time(self, due_time: float) -> float:
        """A round that lacks updates at `due_time` is sealed when enough leases have ended."""
        missing_count = self.job.spec.min_updates - len(self.job.open_round.boxes)
        missing_count -= len(self.job.leases) - len(self.leases)  # These await their receipts.
        if not 0 < missing_count <= len(self.leases):
            return due_time
        # Leases end about in the order of their starts.
        return max(due_time, next(islice(self.leases.values(), missing_count - 1, None)).end_time)

    def is_round_late(self, now: float) -> bool:
        """Return whether the open round will wait for a lease that is granted now."""
        job = self.job
        missing_count = job.spec.min_updates - len(job.open_round.boxes)
        return (
            int(missing_count * OVER_SELECTION) > len(self.leases)
            and now + self.lease_seconds >= job.open_round.open_time + job.spec.round_seconds
        )

    def is_round_stalled(self, now: float) -> bool:
        """Return whether the open round is overdue, and its undecided leases cannot complete it."""
        job = self.job
        return (
            now >= job.open_round.open_time + job.spec.round_seconds
            and len(job.open_round.boxes) + len(job.leases) < job.spec.min_updates
        )

    def is_at_lease_limit(self) -> bool:
        limit = self.job.spec.max_leases
        return limit is not None and len(self.leases) >= limit

    @property
    def duty(self) -> float:
        """The fraction of the time in which one box can run the job."""
        spec = self.job.spec
        return 1.0 if spec.target_updates else min(1.0, self.lease_seconds / spec.round_seconds)

    @property
    def floor_slot_count(self) -> float:
        return self.floor_fill * self.ledger.entitled_slot_count

    def count_slots(self, capacity: Capacity) -> int:
        """A lease holds every slot of a box whose compute or uplink its declared slice fills."""
        if (
            self.compute_units >= capacity.compute_units
            or self.declared_uplink >= capacity.uplink_mbps
        ):
            return capacity.slot_count
        return 1

    def get_charges(self, slot_count: int) -> "Sequence[tuple[JobState, float]]":
        """Leases share the result, since a list for each would lengthen garbage collections."""
        if slot_count not in self._charges:
            self._charges[slot_count] = ((self, float(slot_count)),)
        return self._charges[slot_count]

    def get_fill(self) -> float:
        """Return the job's fill halfway through taking another lease.

        A synchronous job is measured by the leases that it has started in the round.
        """
        entitled, slots_per_lease = self.ledger.entitled_slot_count, self.supply.slots_per_lease
        if self.quota is None:
            fill = (self.ledger.slot_count + slots_per_lease / 2) / entitled
            if entitled < SMALL_LEASE_COUNT * slots_per_lease:
                # One lease is most of its entitlement, so only its mean over time can be right.
                weight = entitled / (SMALL_LEASE_COUNT * slots_per_lease)
                fill = weight * fill + (1 - weight) * self.recent_fill
            return fill + self.undecided_fill
        # While the fleet fills, it is due only the decided part of its quota.
        due_seconds = self.quota.due_seconds * (1 - self.undecided_fill)
        due_count = due_seconds / max(self.lease_seconds, 1e-3)
        lead = self._count_started_slots() + slots_per_lease / 2 - due_count
        return self.level + LAG_WEIGHT * lead / entitled

    def sum_scarcities(self, first_index: int, count: int) -> float:
        listed = self.scarcities[first_index : first_index + count]
        return sum(listed) + self.scarcities[-1] * (count - len(listed))

    def find_period(self, start_time: float, now: float) -> tuple[int, float]:
        """Return the period of a lease's start, and how many slots should yet start in it.

        A period is a round if the job is synchronous, and else about one lease long.
        """
        rate = self.floor_slot_count / max(self.lease_seconds, 1e-3)
        round_seconds = self.job.spec.round_seconds
        if self.quota is not None:
            index = int((start_time - self.next_version_time) // round_seconds)
            slot_count = rate * round_seconds * self.quota.burst_factor
            lease_limit = self.job.spec.max_leases or math.inf
            if index < 0:
                slot_count -= self._count_started_slots()
                lease_limit -= len(self.leases) * (1 - REPLACED_FRACTION)
            slot_count = min(slot_count, lease_limit * self.supply.slots_per_lease)
            return self.version + 1 + index, slot_count
        if self.is_scarce:
            return self.version, math.inf
        count = max(1, int(round_seconds / max(self.supply.lease_seconds, MIN_PERIOD_SECONDS)))
        seconds = round_seconds / count
        index = int((start_time - self.next_version_time) // seconds)
        period, start_time = (
            (self.version + 1) * count + index,
            self.next_version_time + index * seconds,
        )
        if index >= 0 or start_time > now:
            return period, rate * seconds
        missing_count = max(0.0, self.floor_slot_count - self.ledger.slot_count)
        return period, missing_count + rate * (start_time + seconds - now)

    def _count_started_slots(self) -> float:
        return (len(self.job.contributors) + len(self.job.leases)) * self.supply.slots_per_lease
