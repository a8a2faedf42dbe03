"""Dividing each job's entitlement and max_leases among the cells."""

import math
from collections.abc import Mapping, Sequence

import numpy as np

from lomara.core.cells.state import Quota
from lomara.core.state import ClusterState, Job
from lomara.leadership.cells.frames import JobReport, JobSupply
from lomara.protocol.cells import ROOT_CELL
from lomara.scheduling import policy
from lomara.scheduling.division import ClusterPlanner, apportion_count, divide_entitlements

# Cluster seconds between two divisions of the entitlements.
DIVISION_INTERVAL_SECONDS = 1.0
# A cell gets a new quota if its entitlement would change by more than this fraction.
SLOT_TOLERANCE = 0.005
# A job's supply in a cell counts 1/e as much for this much more lag than its least in any cell.
LAG_SCALE_SECONDS = 30.0
# The cells that get the remainder of a max_leases change by this fraction of all in each round.
_ROTATION_STEP = (math.sqrt(5) - 1) / 2

ReportsByCell = Mapping[int, Mapping[str, JobReport]]


class QuotaPlanner:
    def __init__(self, state: ClusterState, planner: ClusterPlanner) -> None:
        self._state = state
        self._planner = planner
        self._next_division_time = -math.inf
        self._divided: dict[str, list[Quota]] = {}  # By job name, then as in the reports.
        self._sent: dict[str, tuple[Job, list[Quota | None]]] = {}  # Likewise.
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
            self._next_division_time, self._divided, self._sent = -math.inf, {}, {}
        # A cell's reserved_lease_count is an upper bound only once it has applied its quotas.
        if any(applied_sequences[cell] < x for cell, x in self._quota_sequences.items()):
            return {}
        jobs = [job for job in state.list_active_jobs() if job.spec.max_leases]
        if state.time >= self._next_division_time or self._planner.take_change():
            self._next_division_time = state.time + DIVISION_INTERVAL_SECONDS
            self._divide_entitlements(reports, usable_slot_counts)
            self._sent = {name: x for name, x in self._sent.items() if state.jobs.get(name) is x[0]}
            jobs = list(state.list_active_jobs())
        changes: dict[int, dict[str, Quota]] = {}
        for job in jobs:
            if quotas := self._create_quotas(job, reports):
                previous_job, sent = self._sent.get(job.name, (None, []))
                sent = sent if previous_job is job else [None] * len(quotas)
                for index, (cell, quota) in enumerate(zip(reports, quotas, strict=True)):
                    if _differs(quota, sent[index]):
                        sent[index] = changes.setdefault(cell, {})[job.name] = quota
                self._sent[job.name] = job, sent
        for cell in changes.keys() - {ROOT_CELL}:
            self._quota_sequences[cell] = state.peers[cell].last_sequence + 1
        return changes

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
        self._divided = {}
        for (name, row), counts in zip(supplies.items(), slot_counts.tolist(), strict=True):
            spec, total = self._state.jobs[name].spec, sum(counts)
            min_count = 1 if spec.max_versions == 0 else spec.min_updates
            can_publish = sum(x.eligible_count for x in row) >= min_count
            self._divided[name] = [
                Quota(
                    count, x.offering_count, count / total if total else 0.0, can_publish, 0, total
                )
                for count, x in zip(counts, row, strict=True)
            ]

    def _create_quotas(self, job: Job, reports: ReportsByCell) -> list[Quota] | None:
        divided, max_leases = self._divided.get(job.name), job.spec.max_leases
        if max_leases is None:
            return divided
        job_reports = [x for by_job in reports.values() if (x := by_job.get(job.name))]
        if len(job_reports) < len(reports) or any(
            report.count.revision != job.revision for report in job_reports
        ):
            return None
        if divided is None and self._state.tasks[job.tasks[0]].status == "running":
            return None
        # A task that has ended has no entitlement, but may need leases to evaluate.
        divided = divided or [Quota(0.0, 0.0, 1 / len(reports), True)] * len(reports)
        rotation = self._state.time // job.spec.round_seconds * _ROTATION_STEP % 1
        weights = np.array([quota.fraction for quota in divided])
        even_counts = apportion_count(max_leases, weights, np.full(len(weights), np.inf), rotation)
        usable_counts = np.array([report.usable_lease_count for report in job_reports])
        lease_counts = apportion_count(max_leases, weights, usable_counts, rotation)
        reserved_counts = [report.reserved_lease_count for report in job_reports]
        own_limit = job.quota.max_leases if job.quota else 0
        reserved_counts[0] = max(own_limit, self._state.tasks[job.tasks[0]].running_count)
        free_count = max(0, max_leases - sum(reserved_counts))
        total_slot_count = sum(quota.slot_count or 0.0 for quota in divided)
        quotas = []
        for quota, even_count, lease_count, reserved_count in zip(
            divided, even_counts, lease_counts, reserved_counts, strict=True
        ):
            limit = min(lease_count, reserved_count + free_count)
            free_count -= max(0, limit - reserved_count)
            fraction = even_count / max_leases
            slot_count = fraction * total_slot_count
            quotas.append(
                Quota(slot_count, 0.0, fraction, quota.can_publish, limit, total_slot_count)
            )
        return quotas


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


def _differs(quota: Quota, previous: Quota | None) -> bool:
    """A cell scales its slot_count to its online boxes by itself."""
    if previous is None:
        return True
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
