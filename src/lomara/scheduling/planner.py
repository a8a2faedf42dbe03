"""Keeps every task's entitlement current, within a bounded time per call."""

from collections import defaultdict
from collections.abc import Callable, Generator, Sequence
from typing import Protocol

import numpy as np

from lomara.core.state import ClusterState
from lomara.protocol.resources import RESOURCE_NAMES
from lomara.scheduling import drf, policy
from lomara.scheduling.drf import Claim, FloatArray
from lomara.scheduling.entitlement import compute_entitlements
from lomara.scheduling.jobs import JobState
from lomara.scheduling.requirements import FleetSnapshot
from lomara.scheduling.supply import SupplyTable, estimate_pass_seconds

# The estimated CPU time that one call may spend on the entitlement.
MAX_STEP_SECONDS = 0.012
# The estimated CPU time for which grants may wait for a new supply table after the jobs change.
MAX_PAUSE_SECONDS = 0.1
# Solutions take at most this fraction of the time, after a first burst.
MAX_SOLVER_DUTY = 0.005
MAX_SOLUTION_AGE_SECONDS = 60.0
# An estimate can be far off for a new job. So once the jobs have stayed the same
# for this many real seconds, their first solution has a larger budget, whose burst lasts this long.
STABLE_JOBS_SECONDS = 1.5
MAX_FIRST_SOLUTION_DUTY = 0.05
FIRST_SOLUTION_BURST_SECONDS = 200.0


def list_claims(state: ClusterState, consumers: Sequence[Sequence[str]]) -> list[Claim]:
    """Each consumer is given by the names of its tasks."""
    specs = [(i, state.tasks[task].spec) for i, tasks in enumerate(consumers) for task in tasks]
    return [Claim(i, s.tenant, state.tenant_weights.get(s.tenant, 1.0), s.weight) for i, s in specs]


def compute_task_weights(state: ClusterState, names: list[str]) -> dict[str, float]:
    claims = list_claims(state, [(name,) for name in names])
    weights = drf.compute_effective_weights(claims, np.ones(len(names), dtype=bool))
    return dict(zip(names, weights.tolist(), strict=True))


def estimate_entitlements(
    slot_count: float, claims: Sequence[Claim], maximums: FloatArray
) -> FloatArray:
    """Divide the fleet's slots as if every task could use any of them."""
    if not maximums.any():
        return maximums
    demands, minimums = np.ones((len(maximums), 1)), np.zeros(len(maximums))
    return drf.compute_drf_allocation(np.array([slot_count]), demands, claims, minimums, maximums)


def estimate_shared_entitlements(
    fleet: FleetSnapshot, datasets: Sequence[str], claims: Sequence[Claim], maximums: FloatArray
) -> FloatArray:
    """Also keep the tasks of each dataset within the slots of the boxes that hold it.

    `datasets` has each consumer's. That a box holds several datasets is ignored.
    """
    slot_counts = np.bincount(
        fleet.group_indices, fleet.slot_counts * fleet.get_weights(), len(fleet.groups)
    )
    weights = drf.compute_effective_weights(claims, maximums > 0)
    consumers_by_dataset = defaultdict(list)
    for index, dataset in enumerate(datasets):
        consumers_by_dataset[dataset].append(index)
    limits = maximums.copy()
    for dataset, consumers in consumers_by_dataset.items():
        if len(consumers) == 1:  # Its maximum is within the dataset's slots.
            continue
        capacity = float(slot_counts @ fleet.offer_index.find_offering(dataset, lambda _: True))
        if 0 < capacity < min(maximums[consumers].sum(), slot_counts.sum()):
            own_claims = [Claim(i, "", 1.0, x + 1e-12) for i, x in enumerate(weights[consumers])]
            limits[consumers] = estimate_entitlements(capacity, own_claims, maximums[consumers])
    return estimate_entitlements(float(slot_counts.sum()), claims, limits)


class PlannedFleet(Protocol):
    """One cell's boxes, or a sample of all cells' boxes."""

    change_count: int
    jobs: Sequence[JobState]
    offering_counts: FloatArray

    def take_snapshot(self) -> FleetSnapshot: ...


class Planner:
    def __init__(
        self, state: ClusterState, fleet: PlannedFleet, report_error: Callable[[Exception], None]
    ) -> None:
        self._state, self._fleet, self._report_error = state, fleet, report_error
        self.supply_table = SupplyTable(fleet.take_snapshot())
        self.capacity: FloatArray = np.zeros(len(RESOURCE_NAMES))  # Of the online boxes.
        self.slot_counts: dict[str, float] = {}  # By task, for the supply table's fleet.
        self.has_entitlements = False  # For the present jobs.
        self.has_changes = False  # The entitlements have changed since the caller reset this.
        self._corrections: dict[str, float] = {}  # The last solution over its estimate, by task.
        # By job name: an earlier leader's solution, which corrects the first estimate.
        self.inherited_slot_counts: dict[str, float] = {}
        self._solver: Generator[float, None, None] | None = None
        self._solution_time = self._resume_time = self._program_time = -np.inf
        self._first_program_time = -np.inf  # Like _program_time, for MAX_FIRST_SOLUTION_DUTY.
        self._box_counts = self._solved_box_counts = np.zeros(0)  # Being solved, and solved.

    @property
    def has_pending_step(self) -> bool:
        return self._solver is not None and self._state.time >= self._resume_time

    def restart(self) -> None:
        """Discard the solution in progress, because the jobs or their weights changed."""
        self._solver, self._resume_time = self._solve(is_urgent=True), self._state.time
        self.has_entitlements = False

    def discard_solver(self) -> None:
        """One of its jobs is removed. The last entitlements serve until restart()."""
        self._solver = None

    def advance_solver(self) -> None:
        budget, now = MAX_STEP_SECONDS, self._state.time
        while self._solver and self.has_pending_step and budget > 0:
            if (seconds := next(self._solver, None)) is None:
                self._solver = None
            else:
                budget -= seconds
                start_time = max(self._program_time, now - MAX_SOLUTION_AGE_SECONDS)
                self._program_time = start_time + seconds / MAX_SOLVER_DUTY
                start_time = max(self._first_program_time, now - FIRST_SOLUTION_BURST_SECONDS)
                self._first_program_time = start_time + seconds / MAX_FIRST_SOLUTION_DUTY

    def get_scales(self) -> FloatArray:
        """Return each job's online boxes over those for which its entitlement was solved."""
        return self._fleet.offering_counts / np.maximum(self._solved_box_counts, 1)

    def get_solved_box_count(self, job: JobState) -> float:
        return max(float(self._solved_box_counts[job.index]), 1.0)

    def get_scale(self, job: JobState) -> float:
        return float(self._fleet.offering_counts[job.index]) / self.get_solved_box_count(job)

    def count_usable_slots(self) -> float:
        return sum(self.slot_counts.values())

    def check_drift(self) -> None:
        """Solve again if the fleet has changed: at once if by much."""
        now, counts = self._state.time, self._box_counts
        changes = np.abs(self._fleet.offering_counts - counts) / np.maximum(counts, 1)
        drift = changes.max(initial=0) / policy.MAX_FLEET_DRIFT
        is_changed = self._fleet.change_count != self.supply_table.fleet.change_count
        is_due = drift > 1 or (is_changed and now > self._solution_time + MAX_SOLUTION_AGE_SECONDS)
        if drift > 10 and self._box_counts is self._solved_box_counts:
            self._solver, self._resume_time = self._solve(is_urgent=True), now
        elif is_due and self._solver is None and now >= self._program_time:
            self._solver = self._solve(is_urgent=False)

    def _must_estimate_from_old_table(self) -> bool:
        """Whether a new supply table would stop the grants for long, and change little."""
        old_fleet = self.supply_table.fleet
        pause_seconds = len(self._fleet.jobs) * estimate_pass_seconds(len(old_fleet.uplinks))
        if self.has_entitlements or pause_seconds <= MAX_PAUSE_SECONDS:
            return False
        old_count, slot_count = (
            float(np.sum(fleet.slot_counts * fleet.get_weights()))
            for fleet in (old_fleet, self._fleet.take_snapshot())
        )
        return abs(slot_count - old_count) <= policy.MAX_FLEET_DRIFT * old_count

    def _solve(self, *, is_urgent: bool) -> Generator[float, None, None]:
        """If `is_urgent`, an estimate serves until the exact solution is ready."""
        state, jobs, old = self._state, self._fleet.jobs, self.supply_table
        for job in jobs:
            job.refresh_requirements()
        needed = [job.requirements for job in jobs]
        drift = (self._fleet.change_count - old.fleet.change_count) / max(len(old.fleet.uplinks), 1)
        # A supply table cannot forget a job, so it is replaced when one leaves.
        is_outdated = drift > policy.MAX_FLEET_DRIFT or bool(old.supplies.keys() - needed)
        uses_old_table = is_urgent and is_outdated and self._must_estimate_from_old_table()
        if not is_urgent or (is_outdated and not uses_old_table):
            self.supply_table = SupplyTable(self._fleet.take_snapshot())
        table, fleet, resume_time = self.supply_table, self.supply_table.fleet, self._program_time
        self._box_counts = self._fleet.offering_counts.copy()
        for item in needed:
            if item not in table.supplies:
                table.add_job(item)
                yield estimate_pass_seconds(len(fleet.uplinks))
        resources = np.array(
            [fleet.slot_counts, fleet.compute_units, fleet.uplinks, *fleet.get_resources().T]
        )
        self.capacity = np.sum(resources * fleet.get_weights(), axis=1)
        for job in jobs:
            job.supply = table.supplies[job.requirements]
            job.update_can_publish()
            if job.grant_count == 0:
                job.lease_seconds = job.supply.lease_seconds
                job.squared_seconds = job.lease_seconds**2

        # Each task of a merged job is a consumer, with its weight's part of the job's limits.
        tasks = {name: job for job in jobs for name in job.job.tasks}
        claims = list_claims(state, [(name,) for name in tasks])
        weights = np.array(list(compute_task_weights(state, list(tasks)).values()))
        indices = [job.index for job in tasks.values()]
        fractions = weights / np.bincount(indices, weights)[indices] if tasks else weights
        maximums = fractions * [job.supply.slot_count * job.is_pending for job in tasks.values()]
        maximums *= [not job.is_waiting for job in tasks.values()]
        datasets = [job.job.spec.dataset for job in tasks.values()]
        estimates = estimate_shared_entitlements(fleet, datasets, claims, maximums)
        inherited, self.inherited_slot_counts = self.inherited_slot_counts, {}
        for (name, job), fraction, estimate in zip(
            tasks.items(), fractions, estimates, strict=True
        ):
            if inherited.get(job.job.name) and estimate > 0:
                self._corrections[name] = float(inherited[job.job.name] * fraction / estimate)
        if is_urgent:
            corrections = [self._corrections.get(name, 1.0) for name in tasks]
            self._adopt(list(tasks), np.minimum(estimates * corrections, maximums))
            first_time = max(self._first_program_time, state.get_time_after(STABLE_JOBS_SECONDS))
            self._resume_time = min(resume_time, first_time)
            yield 0.0
        if uses_old_table:
            yield from self._solve(is_urgent=False)
            return
        prices = np.zeros(len(tasks))
        try:
            needed = [job.requirements for job in tasks.values()]
            program = compute_entitlements(needed, fractions, claims, maximums, table, prices)
            slot_counts = (yield from program) if maximums.any() else maximums
        except Exception as error:  # The last entitlements serve until the next solution.
            self._report_error(error)
            self._program_time = state.time + MAX_SOLUTION_AGE_SECONDS
            return
        for job, price in zip(tasks.values(), prices.tolist(), strict=True):
            job.slot_price = price
        corrections = (slot_counts / np.maximum(estimates, 1e-9)).tolist()
        self._corrections = {name: c for name, c in zip(tasks, corrections, strict=True) if c > 0}
        self._adopt(list(tasks), slot_counts)

    def _adopt(self, names: list[str], slot_counts: FloatArray) -> None:
        self.slot_counts = dict(zip(names, slot_counts.tolist(), strict=True))
        self._solved_box_counts, self._solution_time = self._box_counts, self._state.time
        self.has_entitlements = self.has_changes = True
