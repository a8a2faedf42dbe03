"""Keeps every job's entitlement and targets current, within a bounded time per call."""

import math
from collections.abc import Callable, Generator, Sequence

import numpy as np
from numpy.typing import NDArray

from lomara.core.state import ClusterState
from lomara.scheduling.census import Census, estimate_pass_seconds
from lomara.scheduling.drf import Claim, FloatArray, compute_drf_allocation
from lomara.scheduling.entitlement import compute_entitlements
from lomara.scheduling.explanations import find_obstacles
from lomara.scheduling.fleet import Fleet
from lomara.scheduling.placement import Placer
from lomara.scheduling.pricing import update_prices
from lomara.scheduling.targets import update_drf_allocations, update_targets

# The estimated CPU time that one call may spend on the entitlement.
MAX_STEP_SECONDS = 0.012
# The entitlement is solved again when any job's boxes have changed by this fraction. In between
# it is scaled.
MAX_FLEET_DRIFT = 0.03
MAX_SOLUTION_AGE_SECONDS = 120.0
# Small changes use at most this fraction of the time on new solutions.
MAX_SOLVER_DUTY = 0.01
LARGE_FLEET_DRIFT = 0.2
# A new job extends the last census, unless this fraction of the boxes has changed.
MAX_CENSUS_DRIFT = 0.01
# Submissions come in bursts, and each discards the solution in progress. One that needs several
# steps therefore starts only after this many real seconds without a change of the jobs.
DEBOUNCE_SECONDS = 0.5
# A job may preempt the leases that were granted before its entitlement rose by this factor.
RISE_FACTOR = 1.1
# Real seconds for which an idle fleet waits for a merged model.
MAX_COMPOSITION_WAIT_SECONDS = 5.0
DRF_INTERVAL_SECONDS = 20.0
# The dropout rate is averaged over about this long.
HAZARD_SECONDS = 600.0
# The level is the jobs' mean fill over about this long, from MIN_LEVEL to 1.
LEVEL_SECONDS = 200.0
MIN_LEVEL = 0.9
INITIAL_LEVEL = 0.97
# Refreshes are less frequent in proportion to the jobs beyond this many.
REFRESH_JOB_COUNT = 30
MAX_REFRESH_FACTOR = 5.0


def list_claims(state: ClusterState, consumers: Sequence[tuple[str, ...]]) -> list[Claim]:
    """Each consumer is given by the names of its tasks."""
    specs = [
        (index, state.tasks[task].spec) for index, tasks in enumerate(consumers) for task in tasks
    ]
    return [
        Claim(index, spec.tenant, state.tenant_weights.get(spec.tenant, 1.0), spec.weight)
        for index, spec in specs
    ]


class Planner:
    def __init__(
        self,
        state: ClusterState,
        fleet: Fleet,
        placer: Placer,
        report_error: Callable[[Exception], None],
    ) -> None:
        self._report_error = report_error
        self._state = state
        self._fleet = fleet
        self.capacity: FloatArray = np.zeros(3)  # Online slots, compute and uplink.
        self.is_filling = False  # Free boxes await a decision in large numbers.
        self._level = INITIAL_LEVEL
        self.vanished_slot_count = 0.0
        self.exposure_seconds = 0.0
        self.last_refresh_time = state.time
        self._next_drf_time = 0.0
        self._unknown_since_time: float | None = None
        self._refreshed_change_count = 0
        self._census = Census(fleet.take_snapshot())
        self.restart(placer)

    @property
    def is_solving(self) -> bool:
        return self._solver is not None

    @property
    def has_pending_step(self) -> bool:
        return self.is_solving and self._state.time >= self._resume_time

    def restart(self, placer: Placer) -> None:
        """Discard the solution in progress, because the jobs or their weights changed."""
        self._placer = placer
        factor = len(placer.jobs) / REFRESH_JOB_COUNT
        self.refresh_factor = min(max(1.0, factor), MAX_REFRESH_FACTOR)
        self._merged_jobs = [job for job in placer.jobs if job.job.model_id is None]
        self._claims = list_claims(self._state, [job.job.tasks for job in placer.jobs])
        self._solver: Generator[float, None, None] | None = self._solve(is_urgent=True)
        self._solution_time = self._resume_time = self._state.time
        self._solver_seconds = 0.0
        self._offers = np.zeros((len(placer.jobs), 0))  # [job, group]
        self._solved_box_counts = np.zeros(len(placer.jobs))
        self.has_targets = False

    def is_fleet_growing(self) -> bool:
        """Return whether so many boxes have joined or left that the targets are misleading."""
        change_count = self._fleet.change_count - self._refreshed_change_count
        return change_count > LARGE_FLEET_DRIFT * len(self._census.fleet.uplinks)

    def is_awaiting_composition(self) -> bool:
        """Return whether a new merged job would find the fleet given away if granting began now."""
        state = self._state
        start_time = state.time - MAX_COMPOSITION_WAIT_SECONDS * state.time_scale
        return (
            any(
                job.job.model_id is None and job.pending_since > start_time
                for job in self._merged_jobs
            )
            and 2 * sum(job.ledger.slot_count for job in self._placer.jobs) < self.capacity[0]
        )

    def advance_solver(self) -> None:
        budget = self._solver_seconds + MAX_STEP_SECONDS
        while self._solver and self.has_pending_step and self._solver_seconds < budget:
            seconds = next(self._solver, None)
            if seconds is None:
                self._solver = self._unknown_since_time = None
            else:
                self._solver_seconds += seconds

    def refresh(self) -> None:
        """Scale the entitlements to the online fleet, and recompute every job's targets."""
        now, placer = self._state.time, self._placer
        jobs = placer.jobs
        self._refreshed_change_count = self._fleet.change_count
        group_sizes = np.array([group.online_count for group in self._fleet.groups], dtype=np.intp)
        box_counts = self._count_offering_boxes(group_sizes)
        scales = box_counts / np.maximum(self._solved_box_counts, 1)
        elapsed, self.last_refresh_time = now - self.last_refresh_time, now
        decay = math.exp(-elapsed / HAZARD_SECONDS)
        self.vanished_slot_count *= decay
        self.exposure_seconds *= decay
        self.exposure_seconds += elapsed * sum(job.ledger.slot_count for job in jobs)
        hazard = self.vanished_slot_count / (self.exposure_seconds + HAZARD_SECONDS)

        for job, scale in zip(jobs, scales.tolist(), strict=True):
            slot_count = job.entitled_slot_count * (1.0 if job.job.spec.max_leases else scale)
            job.ledger.set_entitlement(slot_count, now)
        if now >= self._next_drf_time and self.capacity.all() and jobs:
            self._next_drf_time = now + DRF_INTERVAL_SECONDS
            update_drf_allocations(jobs, self._claims, self.capacity, hazard)
        undecided_fill = self._update_level(elapsed)
        for job in jobs:
            job.update_times(now)
            job.level, job.undecided_fill = self._level, undecided_fill
            # Estimates expire and rounds become late without any event on a box.
            job.needs_scan |= job.ledger.slot_count < job.floor_slot_count or job.is_round_late(now)
            update_targets(job, hazard, now)
            update_prices(job, elapsed)
            placer.update_job(job, now)
        placer.refresh(elapsed / self._state.time_scale, self.refresh_factor, undecided_fill > 0)
        self._check_drift(box_counts)

    def _update_level(self, elapsed: float) -> float:
        """Return the fill that every job can expect from the boxes that await a decision."""
        ledgers = [job.ledger for job in self._placer.jobs if not job.obstacles]
        entitled = sum(ledger.entitled_slot_count for ledger in ledgers)
        fill = sum(ledger.slot_count for ledger in ledgers) / max(entitled, 1e-9)
        undecided_fill = max(0.0, self._level - fill) if self.is_filling else 0.0
        level = min(max(fill + undecided_fill, MIN_LEVEL), 1.0)
        self._level += -math.expm1(-elapsed / LEVEL_SECONDS) * (level - self._level)
        return undecided_fill

    def _check_drift(self, box_counts: FloatArray) -> None:
        if self.is_solving or self._fleet.change_count == self._census.fleet.change_count:
            return
        solved_counts = self._solved_box_counts
        drift = (np.abs(box_counts - solved_counts) / np.maximum(solved_counts, 1)).max(initial=0)
        age = self._state.time - self._solution_time
        if (
            drift > LARGE_FLEET_DRIFT
            or (drift > MAX_FLEET_DRIFT and age * MAX_SOLVER_DUTY >= self._solver_seconds)
            or age > MAX_SOLUTION_AGE_SECONDS
            or (any(job.obstacles for job in self._placer.jobs) and age > DRF_INTERVAL_SECONDS)
        ):
            self._solver, self._solver_seconds = self._solve(is_urgent=False), 0.0

    def _count_offering_boxes(self, group_sizes: NDArray[np.intp]) -> FloatArray:
        groups, known_count = self._fleet.groups, self._offers.shape[1]
        if len(groups) > known_count:
            get_profile = self._placer.suitability.get_profile
            added = np.array([get_profile(group).offered for group in groups[known_count:]])
            self._offers = np.hstack([self._offers, added.T])
        return np.asarray(self._offers @ group_sizes, dtype=float)

    def _can_extend_census(self) -> bool:
        """A census cannot forget a job, so it is replaced when one leaves."""
        census = self._census
        change_count = self._fleet.change_count - census.fleet.change_count
        is_recent = change_count <= MAX_CENSUS_DRIFT * len(census.fleet.uplinks)
        return is_recent and census.supplies.keys() <= {
            job.requirements for job in self._placer.jobs
        }

    def _solve(self, *, is_urgent: bool) -> Generator[float, None, None]:
        """If `is_urgent`, a pooled estimate serves until the exact solution is ready."""
        if not (is_urgent and self._can_extend_census()):
            self._census = Census(self._fleet.take_snapshot())
        jobs, census, fleet = self._placer.jobs, self._census, self._census.fleet
        requirements = [job.requirements for job in jobs]
        group_sizes = np.bincount(fleet.group_indices, minlength=len(self._fleet.groups))
        box_counts = self._count_offering_boxes(group_sizes)
        self._solution_time = self._state.time
        pass_seconds = estimate_pass_seconds(len(fleet.uplinks))
        for item in requirements:
            if item not in census.supplies:
                census.add_job(item)
                yield pass_seconds

        maximums = self._adopt_census()
        if not maximums.any():
            self._adopt(maximums, box_counts)
            return
        if is_urgent:
            unit_demands, minimums = np.ones((len(jobs), 1)), np.zeros(len(jobs))
            self._adopt(
                compute_drf_allocation(
                    self.capacity[:1], unit_demands, self._claims, minimums, maximums
                ),
                box_counts,
            )
            if len(jobs) * pass_seconds > 2 * MAX_STEP_SECONDS:
                self._resume_time = self._state.time + DEBOUNCE_SECONDS * self._state.time_scale
                yield 0.0
        try:
            result = yield from compute_entitlements(requirements, self._claims, maximums, census)
        except Exception as error:  # The last entitlement serves until the next solution.
            self._report_error(error)
            return
        class_indices = np.full(len(self._fleet.boxes), -1)
        class_indices[fleet.box_indices] = result.class_indices
        self._adopt(result.slot_counts, box_counts)
        self._placer.suitability.set_preferences(class_indices.tolist(), result)

    def _adopt_census(self) -> FloatArray:
        """Return the most slots that each job could use."""
        jobs, census, fleet = self._placer.jobs, self._census, self._census.fleet
        self.capacity = np.array(
            [fleet.slot_counts.sum(), fleet.compute_units.sum(), fleet.uplinks.sum()]
        )
        self._placer.suitability.slow_uplink_mbps = census.slow_uplink_mbps
        maximums = np.zeros(len(jobs))
        for job in jobs:
            supply = census.supplies[job.requirements]
            job.supply, job.needs_scan = supply, True
            if job.grant_count == 0:
                job.lease_seconds = supply.lease_seconds
            is_short = supply.box_count < job.job.spec.min_updates
            job.obstacles = find_obstacles(job.requirements, fleet) if is_short else []
            maximums[job.index] = supply.slot_count if job.is_pending else 0.0
        return maximums

    def _adopt(self, slot_counts: FloatArray, box_counts: FloatArray) -> None:
        now = self._state.time
        # A replica that has just loaded a snapshot has not followed the recent entitlement.
        if now - self.last_refresh_time > DRF_INTERVAL_SECONDS:
            self._unknown_since_time = self.last_refresh_time
        for job, slot_count in zip(self._placer.jobs, slot_counts.tolist(), strict=True):
            previous = job.ledger.entitled_slot_count
            is_comparable = previous > 0 or now < job.pending_since + DRF_INTERVAL_SECONDS
            if not self.has_targets and is_comparable and slot_count > RISE_FACTOR * previous:
                job.entitlement_rise_time = now
            job.entitled_slot_count = slot_count
            if self._unknown_since_time is not None:
                since_time = max(self._unknown_since_time, job.pending_since)
                job.ledger.rewrite_entitlement(slot_count, since_time)
        self._solved_box_counts = box_counts
        self._next_drf_time = 0.0
        self.has_targets = True
        self.refresh()
