"""The scheduler and the checker follow `sites` and min_sites."""

import pytest
from msgspec.structs import replace
from support.scheduling import create_boxes, create_task, create_workload, start_simulation

from lomara.verification.history import TaskStart
from lomara.verification.report import create_report

pytestmark = pytest.mark.slow


def simulate_tasks(*tasks):
    workload = create_workload([create_boxes(120)], tasks, 1300, site_count=6, site_size_skew=2)
    return list(start_simulation(workload, 0).run())


def list_broken_promises(events):
    report = create_report(events, include_bound=False)
    return [name for name, result in report.promises.items() if result.verdict == "broken"]


def test_tasks_keep_their_shares_of_their_own_sites():
    events = simulate_tasks(
        create_task("listed", sites=("site-1", "site-2")),
        create_task("held-out", sites=("!site-0",)),
        create_task("everywhere"),
        create_task("other"),
    )

    assert list_broken_promises(events) == []
    stricter = [
        replace(x, sites=("site-1",), min_sites=3)
        if isinstance(x, TaskStart) and x.task == "listed"
        else x
        for x in events
    ]
    assert {"capacity", "minimum"} <= set(list_broken_promises(stricter))


@pytest.mark.parametrize("max_staleness", [0, 2])
def test_limited_task_finds_the_small_sites_that_its_rounds_lack(max_staleness):
    keys = {"train_seconds": 20, "max_leases": 4, "max_staleness": max_staleness}
    events = simulate_tasks(create_task("diverse", min_sites=5, **keys), create_task("other"))

    report = create_report(events, include_bound=False)
    assert report.promises["minimum"].verdict != "broken"
    assert report.tasks["diverse"].version_count >= 9
