"""What the leader of a cell other than the root reports, and what it last reported."""

from typing import TypeVar

from lomara.core.boxes.table import BoxTable
from lomara.core.state import ClusterState
from lomara.leadership.cells.frames import CellReports, JobReport, NormReport
from lomara.leadership.cells.reports import JobReporter, create_norm_report
from lomara.protocol.cells import ROOT_CELL
from lomara.scheduling.cluster_fleet import KnownBoxes, sample_known_boxes
from lomara.scheduling.division import FleetSampler, compute_sample_seconds
from lomara.scheduling.scheduler import Scheduler

Report = TypeVar("Report")


class ReportWriter:
    """Lasts as long as one link to the root."""

    def __init__(self, state: ClusterState, box_table: BoxTable) -> None:
        self._state = state
        self._box_table = box_table
        self.reporter = JobReporter(state)
        self._jobs: dict[str, JobReport] = {}
        self._norms: dict[str, NormReport] = {}
        self._sampler = FleetSampler(state)
        self._box_change_count = -1  # Of the fleet, at the last report of its known boxes.
        self._next_box_report_time = 0.0

    def create_reports(
        self, scheduler: Scheduler | None, complete_jobs: set[str]
    ) -> CellReports | None:
        """Return None if no scan is due."""
        state = self._state
        if not self.reporter.start_scan():
            return None
        jobs = {
            job.name: self.reporter.create_report(scheduler, job, job.name in complete_jobs)
            for job in self.reporter.iterate_due_jobs()
        }
        norms = {job.name: create_norm_report(job) for job in self.reporter.iterate_due_samples()}
        return CellReports(
            applied_sequence=state.peers[ROOT_CELL].applied_sequence,
            usable_slot_count=scheduler.planner.count_usable_slots() if scheduler else 0.0,
            jobs=self._select_changes(self._jobs, jobs),
            norms=self._select_changes(self._norms, norms),
            known_boxes=self._sample_changed_boxes(scheduler),
            fleet=self._sampler.take_new_sample(scheduler) if scheduler else None,
        )

    def _sample_changed_boxes(self, scheduler: Scheduler | None) -> KnownBoxes | None:
        """A small cell reports a box at once, and a large one less often."""
        state = self._state
        if scheduler is None or scheduler.fleet.change_count == self._box_change_count:
            return None
        if state.time < self._next_box_report_time:
            return None
        self._box_change_count = scheduler.fleet.change_count
        self._next_box_report_time = state.get_time_after(compute_sample_seconds(state))
        return sample_known_boxes(scheduler.fleet, self._box_table.get_columns())

    def _select_changes(
        self, sent: dict[str, Report], current: dict[str, Report]
    ) -> dict[str, Report]:
        for name in sent.keys() - self._state.jobs.keys():
            del sent[name]
        changes = {name: report for name, report in current.items() if sent.get(name) != report}
        sent.update(changes)
        return changes
