"""What a task is told that it can expect, at its submission and while it runs."""

import pytest
from msgspec.structs import replace
from support.scheduling import create_boxes, create_task, create_workload, start_simulation

from lomara.leadership.share_estimation import forecast_outlook
from lomara.simulation.workload import create_task_spec

SYNCHRONOUS = {"max_staleness": 0, "train_seconds": 55, "round_seconds": 100}
# The task's keys, and its entitled slots, expected share and limiting setting on 100 slots.
CASES = [
    ({}, 50, 1.0, "weight"),
    ({"max_leases": 10}, 10, 1.0, "max_leases"),
    ({"train_seconds": 28.24, "round_seconds": 120}, 25, 1.0, "round_seconds"),
    ({"dataset": "rare"}, 10, 1.0, "dataset"),
    ({"min_updates": 101}, 50, 0.0, "min_updates"),
    ({"max_leases": 10, **SYNCHRONOUS}, 10, 0.86, "max_leases"),
]


@pytest.mark.parametrize(("keys", "slot_count", "share", "setting"), CASES)
def test_submission_and_status_name_the_limiting_setting(keys, slot_count, share, setting):
    task = create_task("new", start_seconds=10, **keys)
    workload = create_workload([create_boxes(100, 1)], [create_task("other"), task])
    simulator = start_simulation(workload, 5)
    spec, size = create_task_spec(workload, task), task.update_bytes
    forecast = forecast_outlook(simulator.controller.scheduler, spec, size, size)
    simulator.run_until(15)

    for outlook in (forecast, simulator.controller.explain_share("new").outlook):
        assert outlook.entitled_slot_count == pytest.approx(slot_count, abs=0.1)
        assert outlook.expected_share == pytest.approx(share, abs=0.01)
        assert (outlook.limiting_setting, outlook.conflicting_tasks) == (setting, [])


@pytest.mark.slow
def test_synchronous_tasks_that_fill_the_fleet_name_each_other_and_get_their_forecast():
    tasks = [create_task(name, **SYNCHRONOUS) for name in "abc"]
    simulator = start_simulation(create_workload([create_boxes(100, 1)], tasks, speed_sigma=0.2))
    outlook = simulator.controller.explain_share("a").outlook
    assert (outlook.limiting_setting, outlook.conflicting_tasks) == ("max_staleness", ["b", "c"])

    simulator.run_until(600)
    share = simulator.controller.explain_share("a").window_share
    assert share == pytest.approx(outlook.expected_share, abs=0.12)


def test_lagging_task_names_the_tasks_whose_leases_keep_it_off_the_boxes():
    long = create_task("long", train_seconds=900, round_seconds=900)
    boxes = replace(create_boxes(20, 1), max_suspended_leases=0)
    workload = create_workload([boxes], [long, create_task("late", start_seconds=500)], 900)
    status = start_simulation(workload, 700).controller.explain_share("late")
    assert status.outlook.conflicting_tasks == ["long"]
    assert status.outlook.expected_share == status.window_share < 0.9
