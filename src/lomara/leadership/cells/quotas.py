"""Dividing each job's entitlement and max_leases among the cells."""

import math
from collections.abc import Mapping, Sequence
from dataclasses import dataclass

import numpy as np
from msgspec.structs import replace

from lomara.core.cells.state import Quota
from lomara.core.state import ClusterState, Job
from lomara.leadership.cells.frames import JobReport, JobSupply
from lomara.leadership.cells.lease_limits import MAX_EVALUATION_FRACTION, LeaseDivider, fill_parts
from lomara.leadership.cells.reports import record_leases
from lomara.leadership.cells.whole_leases import EntitlementRounder, needs_whole_leases
from lomara.protocol.cells import ROOT_CELL
from lomara.protocol.tasks import TaskSpec
from lomara.scheduling import policy
from lomara.scheduling.division import ClusterPlanner, divide_entitlements
from lomara.scheduling.drf import FloatArray

# Cluster seconds between two divisions of the entitlements.
DIVISION_INTERVAL_SECONDS = 1.0
# A cell gets a new quota if its entitlement would change by more than this fraction.
SLOT_TOLERANCE = 0.005
# A job's supply in a cell counts 1/e as much for this much more lag than its least in any cell.
LAG_SCALE_SECONDS = 30.0
# A cell is entitled to the mean of its evaluations over about this many cluster seconds.
EVALUATION_MEAN_SECONDS = 20.0

ReportsByCell = Mapping[int, Mapping[str, JobReport]]


@dataclass(slots=True)
class _JobPlan:
    """Its lists and arrays are in the order of the reports."""

    job: Job
    lease_divider: LeaseDivider
    evaluation_slot_counts: FloatArray  # The recent mean of each cell's evaluation_count.
    rounder: EntitlementRounder | None = None
    divided: list[Quota] | None = None  # By the supply for training.
    sent: list[Quota] | None = None
    sent_spec: TaskSpec | None = None  # A change of the spec can reset the cells' quotas.


class QuotaPlanner:
    def __init__(self, state: ClusterState, planner: ClusterPlanner) -> None:
        self._state = state
        self._planner = planner
        self._division_time = -math.inf
        self._plans: dict[str, _JobPlan] = {}  # By job name.
        # By cell: the sequence of its last QuotasChanged, at most.
        self._quota_sequences: dict[int, int] = {}

    def plan(
        self,
        reports: ReportsByCell,
        usable_slot_counts: Sequence[float],
        applied_sequences: Mapping[int, int],
    ) -> dict[int, dict[str, Quota]]:
        """Return the quotas that change, by cell. The caller commits them at once."""
        state = self._state
        for cell in applied_sequences.keys() - self._quota_sequences.keys():
            self._quota_sequences[cell] = state.peers[cell].last_sequence
            self._division_time, self._plans = -math.inf, {}
        # A cell's reserved_lease_count is an upper bound only once it has applied its quotas.
        if any(applied_sequences[cell] < x for cell, x in self._quota_sequences.items()):
            return {}
        jobs = [job for job in state.list_active_jobs() if job.spec.max_leases]
        seconds = state.time - self._division_time
        if seconds >= DIVISION_INTERVAL_SECONDS or self._planner.take_change():
            self._division_time = state.time
            self._plans = {x: y for x, y in self._plans.items() if state.jobs.get(x) is y.job}
            self._divide_entitlements(reports, usable_slot_counts)
            jobs = list(state.list_active_jobs())
            self._record_evaluations(jobs, reports, seconds)
        changes: dict[int, dict[str, Quota]] = {}
        for job in jobs:
            plan = self._get_plan(job, len(reports))
            if quotas := self._create_quotas(plan, reports):
                sent = plan.sent if plan.sent_spec is job.spec else None
                for index, cell in enumerate(reports):
                    if sent is None or _differs(quotas[index], sent[index]):
                        changes.setdefault(cell, {})[job.name] = quotas[index]
                    else:
                        quotas[index] = sent[index]
                plan.sent, plan.sent_spec = quotas, job.spec
        for cell in changes.keys() - {ROOT_CELL}:
            self._quota_sequences[cell] = state.peers[cell].last_sequence + 1
        return changes

    def _get_plan(self, job: Job, cell_count: int) -> _JobPlan:
        plan = self._plans.get(job.name)
        if plan is None or plan.job is not job:
            divider = LeaseDivider(self._state, job, cell_count)
            plan = self._plans[job.name] = _JobPlan(job, divider, np.zeros(cell_count))
        return plan

    def _divide_entitlements(
        self, reports: ReportsByCell, usable_slot_counts: Sequence[float]
    ) -> None:
        """A job has no division until every cell has planned it."""
        supplies: dict[str, list[JobSupply]] = {}
        for name in self._planner.list_planned_jobs():
            found = [
                x.supply for by_job in reports.values() if (x := by_job.get(name)) and x.supply
            ]
            if len(found) == len(reports):
                supplies[name] = found
        if not supplies:
            return
        entitlements = [
            self._planner.get_entitlement(name, sum(x.offering_count for x in row))
            for name, row in supplies.items()
        ]
        slot_counts = divide_entitlements(
            np.array(entitlements),
            np.array([discount_supplies(row) for row in supplies.values()]),
            np.array(usable_slot_counts),
        )
        for plan in self._plans.values():
            plan.divided = None
        for (name, row), parts in zip(supplies.items(), slot_counts, strict=True):
            job = self._state.jobs[name]
            plan = self._get_plan(job, len(reports))
            counts = self._round_parts(plan, parts, reports).tolist()
            total = sum(counts)
            min_count = 1 if job.spec.max_versions == 0 else job.spec.min_updates
            can_publish = sum(x.eligible_count for x in row) >= min_count
            plan.divided = [
                Quota(
                    count, x.offering_count, count / total if total else 0.0, can_publish, 0, total
                )
                for count, x in zip(counts, row, strict=True)
            ]

    def _round_parts(self, plan: _JobPlan, parts: FloatArray, reports: ReportsByCell) -> FloatArray:
        job, now = plan.job, self._state.time
        planned = self._planner.find_job(job.name)
        if planned and needs_whole_leases(job.spec, parts, planned.supply):
            job_reports = [by_job[job.name] for by_job in reports.values()]
            if all(report.running_count is not None for report in job_reports):
                plan.rounder = plan.rounder or EntitlementRounder(job.name, len(parts), now)
                return plan.rounder.round_parts(parts, planned.supply, job_reports, now)
        plan.rounder = None
        return parts

    def _record_evaluations(self, jobs: list[Job], reports: ReportsByCell, seconds: float) -> None:
        """Add the last `seconds` to each job's evaluation_slot_counts."""
        weight = 1 - math.exp(-seconds / EVALUATION_MEAN_SECONDS)
        for job in jobs:
            if job.spec.evaluation_box_count:
                found = (by_job.get(job.name) for by_job in reports.values())
                counts = np.array([report.evaluation_count if report else 0 for report in found])
                means = self._get_plan(job, len(reports)).evaluation_slot_counts
                means += weight * (counts - means)

    def _create_quotas(self, plan: _JobPlan, reports: ReportsByCell) -> list[Quota] | None:
        spec, quotas = plan.job.spec, plan.divided
        if spec.max_leases:
            quotas = self._divide_max_leases(plan, spec.max_leases, reports)
        if quotas and spec.evaluation_box_count:
            max_fraction = 1.0 if spec.max_versions == 0 else MAX_EVALUATION_FRACTION
            return reserve_evaluation_slots(quotas, plan.evaluation_slot_counts, max_fraction)
        return quotas and list(quotas)

    def _divide_max_leases(
        self, plan: _JobPlan, max_leases: int, reports: ReportsByCell
    ) -> list[Quota] | None:
        job, divided = plan.job, plan.divided
        job_reports = [x for by_job in reports.values() if (x := by_job.get(job.name))]
        if len(job_reports) < len(reports) or any(
            report.count.revision != job.revision for report in job_reports
        ):
            return None
        if divided is None and self._state.tasks[job.tasks[0]].status == "running":
            return None
        # A task that has ended has no entitlement, but may need leases to evaluate.
        divided = divided or [Quota(0.0, 0.0, 1 / len(reports), True)] * len(reports)
        record_leases(job_reports[0], self._state, job)  # The root has granted since its report.
        weights = np.array([quota.fraction for quota in divided])
        limits = plan.lease_divider.divide(max_leases, weights, job_reports)
        held_counts = np.maximum(limits, [report.get_running_count() for report in job_reports])
        total = divided[0].total_slot_count
        # The more of max_leases the job is entitled to, the more its entitlement follows them.
        factor = min(total / max_leases, 1.0) if held_counts.any() else 0.0
        fractions = weights + factor * (held_counts / max(held_counts.sum(), 1) - weights)
        return [
            Quota(fraction * total, 0.0, fraction, divided[0].can_publish, limit, total)
            for fraction, limit in zip(fractions.tolist(), limits, strict=True)
        ]


def reserve_evaluation_slots(
    quotas: list[Quota], evaluation_slot_counts: FloatArray, max_fraction: float
) -> list[Quota]:
    """Raise each cell's slot_count to its evaluations, with up to max_fraction of the entitlement.

    A cell whose boxes only evaluate the job would otherwise give them to any other job.
    """
    slot_counts = np.array([quota.slot_count or 0.0 for quota in quotas])
    total = float(slot_counts.sum())
    if (evaluation_slot_counts <= slot_counts).all():
        return list(quotas)
    scale = min(max_fraction * total / evaluation_slot_counts.sum(), 1.0)
    min_counts = scale * evaluation_slot_counts
    parts = fill_parts(total, slot_counts, min_counts, min_counts + total).tolist()
    return [replace(quota, slot_count=part) for quota, part in zip(quotas, parts, strict=True)]


def discount_supplies(supplies: list[JobSupply]) -> list[float]:
    """Shift a job's entitlement away from the cells in which it lags more than in others.

    The fitting knows only each cell's total, so it can give a job more than a cell can deliver.
    """
    # A tiny entitlement has an unbounded lag, which would then keep it at 0.
    lags = [min(max(supply.lag_seconds, 0.0), policy.MAX_LAG_SECONDS) for supply in supplies]
    min_lag = min((lag for lag, x in zip(lags, supplies, strict=True) if x.slot_count), default=0.0)
    return [
        supply.slot_count * math.exp(min(min_lag - lag, 0.0) / LAG_SCALE_SECONDS)
        for supply, lag in zip(supplies, lags, strict=True)
    ]


def _differs(quota: Quota, previous: Quota) -> bool:
    """A cell scales its slot_count to its online boxes by itself."""
    if (quota.max_leases, quota.can_publish) != (previous.max_leases, previous.can_publish):
        return True
    slot_count = previous.scale_slot_count(quota.box_count)
    return not (
        math.isclose(quota.slot_count or 0.0, slot_count, rel_tol=SLOT_TOLERANCE, abs_tol=1e-6)
        and math.isclose(quota.fraction, previous.fraction, rel_tol=10 * SLOT_TOLERANCE)
        and math.isclose(
            quota.total_slot_count, previous.total_slot_count, rel_tol=10 * SLOT_TOLERANCE
        )
    )
