"""How often a cell reports a job."""

from unittest import mock

from support.cells import Cell, Cells
from support.scripted_cluster import ScriptedCluster, Site

from lomara.core import commands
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
