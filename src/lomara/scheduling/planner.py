"""Keeps every task's entitlement current, within a bounded time per call."""

from collections.abc import Callable, Generator, Sequence

import numpy as np

from lomara.core.state import ClusterState
from lomara.scheduling import policy
from lomara.scheduling.census import Census, estimate_pass_seconds
from lomara.scheduling.drf import Claim, FloatArray, compute_drf_allocation
from lomara.scheduling.entitlement import compute_entitlements
from lomara.scheduling.explanations import find_obstacles
from lomara.scheduling.fleet import Fleet
from lomara.scheduling.requirements import Requirements

# The estimated CPU time that one call may spend on the entitlement.
MAX_STEP_SECONDS = 0.012
# Solutions take at most this fraction of the time.
MAX_SOLVER_DUTY = 0.02
MAX_SOLUTION_AGE_SECONDS = 60.0


def list_claims(state: ClusterState, consumers: Sequence[Sequence[str]]) -> list[Claim]:
    """Each consumer is given by the names of its tasks."""
    specs = [
        (index, state.tasks[task].spec) for index, tasks in enumerate(consumers) for task in tasks
    ]
    return [
        Claim(index, spec.tenant, state.tenant_weights.get(spec.tenant, 1.0), spec.weight)
        for index, spec in specs
    ]


def estimate_entitlements(
    slot_count: float, claims: Sequence[Claim], maximums: FloatArray
) -> FloatArray:
    """Divide the fleet's slots as if every task could use any of them."""
    if not maximums.any():
        return maximums
    demands, minimums = np.ones((len(maximums), 1)), np.zeros(len(maximums))
    return compute_drf_allocation(np.array([slot_count]), demands, claims, minimums, maximums)


class Planner:
    def __init__(
        self, state: ClusterState, fleet: Fleet, report_error: Callable[[Exception], None]
    ) -> None:
        self._state, self._fleet, self._report_error = state, fleet, report_error
        self.census = Census(fleet.take_snapshot())
        self.capacity: FloatArray = np.zeros(3)  # Online slots, compute and uplink.
        self.slot_counts: dict[str, float] = {}  # By task, for the census's fleet.
        self.has_entitlements = False  # For the present jobs.
        self.has_news = False  # The entitlements have changed since the caller reset this.
        self._corrections: dict[str, float] = {}  # The last solution over its estimate, by task.
        self._solver: Generator[float, None, None] | None = None
        self._solution_time = self._resume_time = self._next_program_time = state.time
        self._solved_box_counts = np.zeros(0)

    @property
    def has_pending_step(self) -> bool:
        return self._solver is not None and self._state.time >= self._resume_time

    def restart(self) -> None:
        """Discard the solution in progress, because the jobs or their weights changed."""
        self._solver, self._resume_time = self._solve(is_urgent=True), self._state.time
        self.has_entitlements = False

    def advance_solver(self) -> None:
        budget = MAX_STEP_SECONDS
        while self._solver and self.has_pending_step and budget > 0:
            seconds = next(self._solver, None)
            if seconds is None:
                self._solver = None
            budget -= seconds or 0.0

    def get_scales(self) -> FloatArray:
        """Return each job's online boxes over those for which its entitlement was solved."""
        return self._fleet.offering_counts / np.maximum(self._solved_box_counts, 1)

    def check_drift(self) -> None:
        """Solve again if the fleet has changed: at once if by much."""
        if self._fleet.change_count == self.census.fleet.change_count:
            return
        counts, solved_counts = self._fleet.offering_counts, self._solved_box_counts
        drift = (np.abs(counts - solved_counts) / np.maximum(solved_counts, 1)).max(initial=0)
        if drift > 10 * policy.MAX_FLEET_DRIFT:
            self._solver, self._resume_time = self._solve(is_urgent=True), self._state.time
        elif (
            self._solver is None
            and self._state.time >= self._next_program_time
            and (
                drift > policy.MAX_FLEET_DRIFT
                or self._state.time > self._solution_time + MAX_SOLUTION_AGE_SECONDS
            )
        ):
            self._solver = self._solve(is_urgent=False)

    def _list_requirements(self) -> dict[str, Requirements]:
        """A merged task is owed what it would be owed apart, on the boxes that its job can use."""
        requirements = {}
        for job in self._fleet.jobs:
            for name in job.job.tasks:
                item = job.requirements
                if len(job.job.tasks) > 1:
                    item = Requirements(
                        self._state.tasks[name].spec,
                        item.tenants,
                        item.tasks,
                        item.download_bytes,
                        item.upload_bytes,
                    )
                requirements[name] = item
        return requirements

    def _solve(self, *, is_urgent: bool) -> Generator[float, None, None]:
        """If `is_urgent`, an estimate serves until the exact solution is ready."""
        state, jobs, tasks = self._state, self._fleet.jobs, self._list_requirements()
        needed = dict.fromkeys([*tasks.values(), *(job.requirements for job in jobs)])
        change_count = self._fleet.change_count - self.census.fleet.change_count
        # A census cannot forget a job, so it is replaced when one leaves.
        if not (
            is_urgent
            and change_count <= policy.MAX_FLEET_DRIFT * len(self.census.fleet.uplinks)
            and self.census.supplies.keys() <= needed.keys()
        ):
            self.census = Census(self._fleet.take_snapshot())
        census, fleet = self.census, self.census.fleet
        box_counts = self._fleet.offering_counts.copy()
        for item in needed:
            if item not in census.supplies:
                census.add_job(item)
                yield estimate_pass_seconds(len(fleet.uplinks))
        self.capacity = np.array(
            [fleet.slot_counts.sum(), fleet.compute_units.sum(), fleet.uplinks.sum()]
        )
        for job in jobs:
            job.supply = census.supplies[job.requirements]
            if job.grant_count == 0:
                job.lease_seconds = job.supply.lease_seconds
                job.squared_seconds = job.lease_seconds**2
            is_short = job.supply.box_count < job.job.spec.min_updates
            job.obstacles = find_obstacles(job.requirements, fleet) if is_short else []

        claims = list_claims(state, [(name,) for name in tasks])
        is_pending = [job.is_pending for job in jobs for _ in job.job.tasks]
        maximums = (
            np.array([census.supplies[item].slot_count for item in tasks.values()]) * is_pending
        )
        estimates = estimate_entitlements(self.capacity[0], claims, maximums)
        if is_urgent:
            corrections = [self._corrections.get(name, 1.0) for name in tasks]
            self._adopt(list(tasks), np.minimum(estimates * corrections, maximums), box_counts)
            self._resume_time = self._next_program_time
            yield 0.0
        try:
            program = compute_entitlements(list(tasks.values()), claims, maximums, census)
            slot_counts = (yield from self._meter(program)) if maximums.any() else maximums
        except Exception as error:  # The last entitlements serve until the next solution.
            self._report_error(error)
            self._next_program_time = state.time + MAX_SOLUTION_AGE_SECONDS
            return
        corrections = (slot_counts / np.maximum(estimates, 1e-9)).tolist()
        self._corrections = {name: c for name, c in zip(tasks, corrections, strict=True) if c > 0}
        self._adopt(list(tasks), slot_counts, box_counts)

    def _meter(
        self, program: Generator[float, None, FloatArray]
    ) -> Generator[float, None, FloatArray]:
        """Postpone the next program in proportion to this one's CPU time."""
        state = self._state
        while True:
            try:
                seconds = next(program)
            except StopIteration as stop:
                return np.asarray(stop.value)
            self._next_program_time = (
                max(self._next_program_time, state.time) + seconds / MAX_SOLVER_DUTY
            )
            yield seconds

    def _adopt(self, names: list[str], slot_counts: FloatArray, box_counts: FloatArray) -> None:
        self.slot_counts = dict(zip(names, slot_counts.tolist(), strict=True))
        self._solved_box_counts, self._solution_time = box_counts, self._state.time
        self.has_entitlements = self.has_news = True
