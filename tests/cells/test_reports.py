"""How often a cell reports a job."""

from unittest import mock

from support.cells import Cell, Cells

from lomara.core import commands
from lomara.leadership.cells import reports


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
