"""How often a cell reports a job."""

from unittest import mock

import pytest
from support.cells import Cell, Cells
from support.scenario import FAMILY
from support.scripted_cluster import ScriptedCluster, Site

from lomara.core import commands
from lomara.core.jobs.families import JOIN_SECONDS
from lomara.core.updates import empty
from lomara.leadership.cells import reports
from lomara.protocol.site_api import SiteRules
from lomara.protocol.tasks import TaskSpec


def test_drained_jobs_leases_are_visited_at_a_bounded_rate(monkeypatch):
    monkeypatch.setattr(reports, "REPORT_SECONDS_PER_ITEM", 1.0)
    cells = Cells()
    cells.submit()
    for box in "def":
        cells.first.grant(box)
    cells.advance(60)
    cells.apply(commands.ChangeTask("task", "cancel"))
    assert len(cells.first.get_job().leases) == 3  # No box has confirmed its revocation.
    is_update_expected = mock.Mock(wraps=reports.is_update_expected)
    monkeypatch.setattr(reports, "is_update_expected", is_update_expected)

    for _ in range(10):  # 6 s, with 60 frames.
        cells.exchange()

    assert 3 <= is_update_expected.call_count <= 6


def test_norms_of_jobs_that_are_due_together_take_several_scans(monkeypatch):
    monkeypatch.setattr(reports, "MIN_NORM_SCAN_COUNT", 2)
    root = Cell(0)
    for name in "abcde":
        root.submit(name)
    reporter = reports.JobReporter(root.state)
    reporter.start_scan()

    scans = ["".join(job.name for job in reporter.iterate_due_samples()) for _ in range(4)]

    assert scans == ["ab", "cd", "e", ""]


def test_report_omits_a_failed_box_and_can_be_encoded():
    sites = [Site("north", 1, 1, is_failing=True), Site("south", 1, 3)]
    cluster = ScriptedCluster(sites, ["task"], cell_count=2)
    keys = {"train_seconds": 20, "round_seconds": 60, "min_updates": 1}
    cluster.submit_task(
        TaskSpec(name="task", tenant="lab", dataset="data", trainer="trainer", **keys)
    )
    usable_counts = set()

    for _ in range(40):  # Each step encodes the cell's report.
        cluster.run_until(cluster.timeline.now + 0.25)
        cell = cluster.cells[1].controller
        if (job := cell.state.jobs.get("task")) and job.leases:
            report = reports.create_job_report(cell.scheduler, cell.state, job, False)
            usable_counts.add(report.usable_lease_count)
    cluster.root.apply(commands.SetSiteRules("north", SiteRules(is_paused=True)))
    cluster.run_until(cluster.timeline.now + 3)  # The failed box no longer offers the task.

    assert min(usable_counts) == 3


class CountedDict(dict):
    visit_count = 0

    def __iter__(self):
        for key in super().__iter__():
            self.visit_count += 1
            yield key


def test_report_does_not_visit_every_lease():
    cluster = ScriptedCluster([Site("north", 1, 20)], ["task"], cell_count=2)
    keys = {"train_seconds": 20, "round_seconds": 20, "min_updates": 1}
    cluster.submit_task(
        TaskSpec(name="task", tenant="lab", dataset="data", trainer="trainer", **keys)
    )
    cluster.run_until(10)
    cell = cluster.cells[1].controller
    job = cell.state.jobs["task"]
    job.leases = CountedDict(job.leases)

    reports.create_job_report(cell.scheduler, cell.state, job, False)

    assert len(job.leases) == 20
    assert job.leases.visit_count <= 2


@pytest.fixture
def family_cells(monkeypatch):
    """Each report of the family is due, and the first cell's three boxes have samples of both."""
    monkeypatch.setattr(reports, "REPORT_SECONDS_PER_ITEM", 1.0)
    cells = Cells()
    for name in "xy":
        cells.submit(name, **FAMILY | {"min_updates": 5, "target_updates": 9})
    cells.root.compose("x")
    cells.advance(JOIN_SECONDS)
    cells.first.get_job("x").empty_members = dict.fromkeys("def", ())
    cells.advance(reports.MAX_REPORT_INTERVAL_SECONDS)
    return cells


def test_sampled_boxes_are_counted_at_a_bounded_rate(family_cells, monkeypatch):
    is_job_offered = mock.Mock(wraps=empty.is_job_offered)
    monkeypatch.setattr(empty, "is_job_offered", is_job_offered)

    for _ in range(10):  # 6 s, with 60 frames.
        family_cells.exchange()

    assert 3 <= is_job_offered.call_count <= 6


def test_sampled_box_that_joins_the_round_is_counted_once(family_cells):
    open_round = family_cells.root.get_job("x").open_round
    assert open_round.remote.sampled_counts == {"x": 3, "y": 3}

    family_cells.first.train("d", "x")
    family_cells.exchange()

    assert (open_round.box_count, open_round.remote.sampled_counts) == (1, {"x": 2, "y": 2})
