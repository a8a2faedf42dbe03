"""Generated workloads that each once missed the share for a different cause."""

from pathlib import Path

import pytest
from support.scheduling import create_generated_workload

from lomara.simulation.virtual.simulator import Simulator
from lomara.simulation.workload import load_workload
from lomara.verification.report import create_report

WORKLOADS = {
    "window-ends-at-seal": create_generated_workload(67, 1300),
    "suspended-lease-on-throttled-link": create_generated_workload(2055, 1000),
    "scarce-boxes": create_generated_workload(2045, 650),
    "unequal-slices-without-room": create_generated_workload(44, 750, max_suspended_leases=0),
}


@pytest.mark.parametrize("name", WORKLOADS)
def test_workload_keeps_every_promise(name):
    report = create_report(Simulator(WORKLOADS[name]).run(), include_bound=False)
    assert report.worst_share >= 0.9
    assert not report.is_broken


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="5.7")
def test_late_task_that_needs_every_box_keeps_its_share():
    path = Path(__file__).parent / "workloads" / "late-task-needs-every-box.toml"
    events = Simulator(load_workload(str(path))).run()
    assert create_report(events, include_bound=False).worst_share >= 0.9
