"""What the root's leader derives from the reports of all cells, its own included."""

import math
from collections import Counter
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field

from lomara.core.cells.state import Medians, RoundCount
from lomara.core.commands import Command, SetMedians, SetQuotas, SetRemoteCounts
from lomara.core.state import ClusterState, Job
from lomara.core.updates.limits import update_medians
from lomara.core.updates.norm_sample import NormSample, hash_box_name
from lomara.leadership.cells.frames import CellReports, JobReport, NormReport
from lomara.leadership.cells.quotas import QuotaPlanner
from lomara.leadership.cells.reports import JobReporter, create_norm_report, may_be_due
from lomara.protocol.cells import ROOT_CELL
from lomara.scheduling.cluster_fleet import ClusterFleet
from lomara.scheduling.division import ClusterPlanner
from lomara.scheduling.scheduler import Scheduler


@dataclass
class _CellView:
    """One cell's last reports, by job name. They outlast its link."""

    jobs: dict[str, JobReport] = field(default_factory=dict)
    norms: dict[str, NormReport] = field(default_factory=dict)
    usable_slot_count: float = 0.0
    applied_sequence: int = -1
    sent_counts: dict[str, RoundCount] = field(default_factory=dict)  # Of the other cells.
    unsent_counts: dict[str, RoundCount] = field(default_factory=dict)


def add_counts(counts: Sequence[RoundCount]) -> RoundCount:
    """All are of one revision."""
    empty_counts: Counter[str] = Counter()
    sampled_counts: Counter[str] = Counter()
    for count in counts:
        if count.empty_counts:
            empty_counts.update(count.empty_counts)
        if count.sampled_counts:
            sampled_counts.update(count.sampled_counts)
    return RoundCount(
        revision=counts[0].revision,
        box_count=sum([count.box_count for count in counts]),
        min_box_count=max([count.min_box_count for count in counts]),
        empty_counts=dict(empty_counts),
        refused_count=sum([count.refused_count for count in counts]),
        available_count=sum([count.available_count for count in counts]),
        held_count=sum([count.held_count for count in counts]),
        uploaded_count=sum([count.uploaded_count for count in counts]),
        delayed_seconds=max([count.delayed_seconds for count in counts]),
        expects_updates=any(count.expects_updates for count in counts),
        expects_last_updates=any(count.expects_last_updates for count in counts),
        awaits_shared_lease=any(count.awaits_shared_lease for count in counts),
        is_complete=all(count.is_complete for count in counts),
        pending_sums=tuple(item for count in counts for item in count.pending_sums),
        sites=tuple(sorted({site for count in counts for site in count.sites})),
        extra_update_count=sum([count.extra_update_count for count in counts]),
        sampled_counts=dict(sampled_counts),
    )


def _subtract_count(total: RoundCount, own: RoundCount, duplicate_count: int) -> RoundCount:
    """Return only what a cell's own rules read of the others."""
    return RoundCount(
        revision=total.revision,
        box_count=total.box_count - own.box_count - duplicate_count,
        min_box_count=total.min_box_count,
        empty_counts={
            name: count - own.empty_counts.get(name, 0)
            for name, count in total.empty_counts.items()
        },
        available_count=total.available_count - own.available_count,
        held_count=total.held_count - own.held_count,
        uploaded_count=total.uploaded_count - own.uploaded_count,
        sites=total.sites,
        sampled_counts={
            name: count - own.sampled_counts.get(name, 0)
            for name, count in total.sampled_counts.items()
        },
    )


def _get_urgent_values(report: JobReport) -> tuple[object, ...]:
    return report.count.revision, report.count.delayed_seconds, report.count.pending_sums


class RootPlanner:
    def __init__(self, state: ClusterState) -> None:
        self._state = state
        self._reporter = JobReporter(state)
        self._views = {ROOT_CELL: _CellView()}
        self.cluster_planner = ClusterPlanner(state)
        self.cluster_fleet = ClusterFleet(self.cluster_planner)
        self._quotas = QuotaPlanner(state, self.cluster_planner)
        # The names of the jobs with a report that is not yet combined with the others.
        self._changed_counts: set[str] = set()
        self._changed_samples: set[str] = set()
        self._has_scanned = False  # Since the last plan of the quotas.

    def _get_view(self, cell: int) -> _CellView:
        return self._views.get(cell) or self._views.setdefault(cell, _CellView())

    def record_connection(self, cell: int) -> None:
        """The cell's new leader may not have logged the last counts."""
        view = self._get_view(cell)
        view.sent_counts, view.unsent_counts = {}, {}
        self._changed_counts.update(self._state.jobs)

    def record_reports(self, cell: int, reports: CellReports) -> bool:
        """Return whether a round may have waited for them."""
        state, view, is_urgent = self._state, self._get_view(cell), False
        for name, report in reports.jobs.items():
            previous, job = view.jobs.get(name), state.jobs.get(name)
            if previous and report.supply is None:  # The cell is planning again.
                report.supply = previous.supply
            if previous and previous.count == report.count:
                continue
            self._changed_counts.add(name)
            if (
                previous is None
                or _get_urgent_values(previous) != _get_urgent_values(report)
                or (job and (job.demand == "none" or may_be_due(job, state.time)))
            ):
                self._reporter.request_report(name)
                is_urgent = True
        view.jobs.update(reports.jobs)
        view.norms.update(reports.norms)
        self._changed_samples.update(reports.norms)
        view.usable_slot_count = reports.usable_slot_count
        view.applied_sequence = reports.applied_sequence
        if reports.known_boxes:
            self.cluster_fleet.set_boxes(cell, reports.known_boxes)
        if reports.fleet:
            self.cluster_planner.set_sample(cell, reports.fleet)
        return is_urgent

    def take_counts(self, cell: int) -> dict[str, RoundCount]:
        view = self._get_view(cell)
        counts, view.unsent_counts = view.unsent_counts, {}
        return counts

    def _is_reported(self, job: Job) -> bool:
        """Whether every cell has counted the round of the job's present definition."""
        reports = (self._views[cell].jobs.get(job.name) for cell in self._state.active_cells)
        return all(report and report.count.revision == job.revision for report in reports)

    def generate_commands(self, scheduler: Scheduler | None) -> Iterator[Command]:
        """The caller applies each command before it takes the next."""
        state = self._state
        if not self._reporter.start_scan():
            return
        self._has_scanned = True
        views = {cell: self._get_view(cell) for cell in (ROOT_CELL, *state.active_cells)}
        for view in views.values():
            _forget_removed_jobs(state, view)
        for names in (self._changed_counts, self._changed_samples):
            names.difference_update([name for name in names if name not in state.jobs])
        remote_counts, own_reports = {}, views[ROOT_CELL].jobs
        for job in self._reporter.iterate_due_jobs():
            previous = own_reports.get(job.name)
            report = own_reports[job.name] = self._reporter.create_report(scheduler, job, False)
            if previous is None or previous.count != report.count:
                self._changed_counts.add(job.name)
            if job.name in self._changed_counts and self._is_reported(job):
                self._changed_counts.remove(job.name)
                count = self._combine_counts(job, list(views.values()))
                if count != job.open_round.remote:
                    remote_counts[job.name] = count
        if remote_counts:
            yield SetRemoteCounts(remote_counts)
        if medians := self._find_new_medians(list(views.values())):
            yield SetMedians(medians)

    def plan_quotas(self, scheduler: Scheduler) -> SetQuotas | None:
        """Call after generate_commands."""
        state = self._state
        views = {cell: self._get_view(cell) for cell in (ROOT_CELL, *state.active_cells)}
        views[ROOT_CELL].usable_slot_count = scheduler.planner.count_usable_slots()
        self.cluster_planner.advance(scheduler)
        if not self._has_scanned:
            return None
        self._has_scanned = False
        quotas = self._quotas.plan(
            {cell: view.jobs for cell, view in views.items()},
            [view.usable_slot_count for view in views.values()],
            {cell: views[cell].applied_sequence for cell in state.active_cells},
        )
        return SetQuotas(quotas) if quotas else None

    def _combine_counts(self, job: Job, views: list[_CellView]) -> RoundCount:
        """Queue for each cell the count of the others, and return that for the root."""
        own, *others = [view.jobs[job.name].count for view in views]
        remote = add_counts(others)
        total = add_counts([own, remote])
        for view, count in zip(views[1:], others, strict=True):
            rest = _subtract_count(total, count, job.open_round.duplicate_count)
            if rest != view.sent_counts.get(job.name):
                view.sent_counts[job.name] = view.unsent_counts[job.name] = rest
        return remote

    def _find_new_medians(self, views: list[_CellView]) -> dict[str, Medians]:
        changes = {}
        for job in self._reporter.iterate_due_samples():
            if (report := create_norm_report(job)) != views[0].norms.get(job.name):
                views[0].norms[job.name] = report
                self._changed_samples.add(job.name)
            if job.name in self._changed_samples and (sample := _merge_samples(job, views)):
                self._changed_samples.remove(job.name)
                update_medians(self._state, job, sample)
                medians = Medians(sample.median_norm, sample.median_sample_count)
                if medians != Medians(job.norms.median_norm, job.norms.median_sample_count):
                    changes[job.name] = medians
        return changes


def _forget_removed_jobs(state: ClusterState, view: _CellView) -> None:
    for reports in (view.jobs, view.norms, view.sent_counts):
        if len(reports) > len(state.jobs):
            for name in reports.keys() - state.jobs.keys():
                del reports[name]


def _merge_samples(job: Job, views: list[_CellView]) -> NormSample | None:
    """Return None unless every cell has reported. Otherwise a minority could be a majority."""
    reports, eligible_count = [], 0
    for view in views:
        report, job_report = view.norms.get(job.name), view.jobs.get(job.name)
        if report is None or report.task_ids != job.task_ids or job_report is None:
            return None
        reports.append(report)
        eligible_count += job_report.supply.eligible_count if job_report.supply else 0
    fraction = min(report.fraction for report in reports)
    return NormSample(
        boxes={
            name: item
            for report in reports
            for name, item in report.boxes.items()
            if report.fraction == fraction or hash_box_name(name) < fraction
        },
        eligible_box_count=math.ceil(fraction * eligible_count),
        median_norm=job.norms.median_norm,
        median_sample_count=job.norms.median_sample_count,
    )
