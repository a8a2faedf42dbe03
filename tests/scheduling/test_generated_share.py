"""Generated workloads that each once missed the share for a different cause."""

import statistics

import pytest
from msgspec.structs import replace
from support.scheduling import create_generated_workload, edit_workload, load_test_workload

from lomara.simulation.virtual.simulator import Simulator
from lomara.verification.report import create_report

pytestmark = pytest.mark.slow


WORKLOADS = {
    "window-ends-at-seal": create_generated_workload(67, 1300),
    "suspended-lease-on-throttled-link": create_generated_workload(2055, 1000),
    "scarce-boxes": create_generated_workload(2045, 650),
    "unequal-slices-without-room": create_generated_workload(44, 750, max_suspended_leases=0),
    "grace-period-uses-up-boxes": load_test_workload("late-task-needs-every-box"),
    "grace-period-on-scarce-boxes": create_generated_workload(3039, 1000),
    "late-whole-boxes-without-room": create_generated_workload(2038, 1250, max_suspended_leases=0),
    "arrival-among-old-lags": create_generated_workload(3046, 1600, max_suspended_leases=0),
    "max-leases-needs-whole-boxes": create_generated_workload(5043, 650),
    "max-leases-cannot-repay": create_generated_workload(5040, 700),
    "deadline-after-latest-seal": load_test_workload("delay-ends-early"),
    "unsatisfiable-task": load_test_workload("unsatisfiable-task"),
    "seed-24-without-room": create_generated_workload(24, 900, max_suspended_leases=0),
    "unequal-slices": create_generated_workload(40, 1800),
    "raised-weight": create_generated_workload(74, 1250),
    "resumption-within-grace-period": load_test_workload("large-task-on-slow-links"),
}


@pytest.mark.parametrize("name", WORKLOADS)
def test_workload_keeps_every_promise(name):
    report = create_report(Simulator(WORKLOADS[name]).run(), include_bound=False)
    assert report.worst_share >= 0.9
    assert not report.is_broken


@pytest.fixture(scope="module")
def long_lease_reports():
    """About half of the seeds miss 0.90, and any change of an estimate changes which."""
    workload = edit_workload(load_test_workload("large-task-arrives"), 800, max_suspended_leases=0)
    workloads = (replace(workload, seed=seed) for seed in range(1, 9))
    return [create_report(Simulator(item).run(), include_bound=False) for item in workloads]


def test_long_leases_arriving_without_room_keep_most_of_the_share(long_lease_reports):
    for report in long_lease_reports:
        broken = {name for name, result in report.promises.items() if result.verdict == "broken"}
        assert broken <= {"share"}
    assert statistics.mean(report.worst_share for report in long_lease_reports) >= 0.885


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K4")
def test_long_leases_arriving_without_room_keep_the_share(long_lease_reports):
    assert min(report.worst_share for report in long_lease_reports) >= 0.9
