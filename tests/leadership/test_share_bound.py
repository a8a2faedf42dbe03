"""Submission and status warn of a task whose share no schedule can keep, and of no other."""

import re

import pytest
from msgspec.structs import replace
from support.scheduling import create_boxes, create_task, create_workload, start_simulation

from lomara.core.commands import UpdateTask
from lomara.leadership.share_estimation import forecast_outlook
from lomara.protocol.link import GrantLeases
from lomara.simulation.virtual.simulator import Simulator
from lomara.simulation.workload import Scale, WorkloadEvent, create_task_spec, load_workload
from lomara.verification.report import create_report


def forecast_task(simulator, workload, task):
    spec, size = create_task_spec(workload, task), task.update_bytes
    return forecast_outlook(simulator.controller.scheduler, spec, size, size)


def get_outlook(simulator, task_name="a"):
    return simulator.controller.explain_share(task_name).outlook


def get_worst_share(simulator, task_name="a"):
    return create_report(simulator.run(), include_bound=False).tasks[task_name].worst_share


def parse_number(pattern, text):
    return float(re.search(pattern, text)[1])


def create_unequal_workload(*tasks):
    return create_workload([create_boxes(100)], tasks, 900, speed_sigma=0.5)


def create_throttled_workload(*tasks):
    """From the start, the uploads of 2 of 5 sites take 400 s in place of 100 s."""
    throttle = WorkloadEvent(0, "throttle", "sites", fraction=0.4, factor=0.25)
    return create_workload([create_boxes(40)], tasks, 1200, events=[throttle], site_count=5)


def create_upload_task(name, **keys):
    return create_task(name, update_mb=125, train_seconds=40, round_seconds=180, **keys)


def test_status_names_round_seconds_if_boxes_finish_early():
    simulator = start_simulation(create_unequal_workload(create_task("a")), 700)
    outlook = get_outlook(simulator)

    assert outlook.limiting_setting == "round_seconds"
    # experiments/share_bounds/solo_bound.py gives 0.884 with the boxes' real speeds.
    assert parse_number(r"at best about (\d+)%", outlook.warning) == 88
    assert get_worst_share(simulator) <= outlook.expected_share + 0.01 <= 0.9

    seconds = parse_number(r"Set round_seconds = ([\d.]+)", outlook.warning)
    staleness = int(parse_number(r"max_staleness = (\d+)", outlook.warning))
    task = create_task("a", round_seconds=seconds, max_staleness=staleness)
    simulator = start_simulation(create_unequal_workload(task), 700)
    assert get_outlook(simulator).warning == ""
    assert get_worst_share(simulator) >= 0.9


def test_submission_names_round_seconds_once_other_tasks_have_measured_the_boxes():
    task = create_task("a", start_seconds=800)
    workload = create_unequal_workload(*(create_task(x, stop_seconds=500) for x in "bc"), task)
    simulator = start_simulation(workload, 510)

    outlook = forecast_task(simulator, workload, task)
    assert outlook.limiting_setting == "round_seconds"
    assert outlook.expected_share == pytest.approx(0.884, abs=0.015)
    assert "round_seconds=60" in outlook.warning
    for keys in ({"round_seconds": 45}, {"max_leases": 70}, {"max_work_fraction": 3}):
        assert forecast_task(simulator, workload, replace(task, **keys)).warning == ""


def test_task_with_target_updates_has_no_bound():
    simulator = start_simulation(create_unequal_workload(create_task("a")), 0)
    simulator.controller.apply(UpdateTask("a", {"target_updates": 95}))
    simulator.run_until(400)
    assert get_outlook(simulator).warning == ""


def test_status_gives_the_measured_median_for_an_overstated_train_seconds():
    class FastSimulator(Simulator):
        def _deliver(self, cell, order):
            if isinstance(order, GrantLeases):
                order = replace(order, terms=replace(order.terms, train_seconds=30))
            super()._deliver(cell, order)

    task = create_task("a", train_seconds=90, round_seconds=120)
    simulator = FastSimulator(create_workload([create_boxes(20)], [task]))
    simulator.run_until(600)
    status = simulator.controller.explain_share("a")

    assert status.outlook.limiting_setting == "train_seconds"
    assert status.outlook.expected_share == pytest.approx(status.window_share, abs=0.01)
    assert parse_number(r"train_seconds = ([\d.]+)", status.outlook.warning) == pytest.approx(
        30, 0.02
    )


def test_status_names_max_staleness_if_links_are_slower_than_declared():
    simulator = Simulator(create_throttled_workload(create_upload_task("a", max_staleness=0)))
    for time in range(300, 1200, 100):  # The estimates of the links expire and return meanwhile.
        simulator.run_until(time)
        outlook = get_outlook(simulator)
        assert outlook.limiting_setting == "max_staleness"
        assert "40% of its boxes are too slow" in outlook.warning
    assert get_worst_share(simulator) == pytest.approx(outlook.expected_share, abs=0.05)

    staleness = int(parse_number(r"max_staleness = (\d)", outlook.warning))
    workload = create_throttled_workload(create_upload_task("a", max_staleness=staleness))
    simulator = start_simulation(workload, 900)
    assert get_outlook(simulator).warning == ""
    assert get_worst_share(simulator) >= 0.9


def test_submission_names_max_staleness_once_another_task_has_measured_the_links():
    task = create_upload_task("a", max_staleness=0, start_seconds=1000)
    workload = create_throttled_workload(create_upload_task("b", stop_seconds=500), task)
    simulator = start_simulation(workload, 510)

    assert "Set max_staleness = 2" in forecast_task(simulator, workload, task).warning
    for keys in ({"max_staleness": 2}, {"update_mb": 2}, {"round_seconds": 500}):
        assert forecast_task(simulator, workload, replace(task, **keys)).warning == ""


@pytest.mark.slow
@pytest.mark.parametrize(("name", "fleet_scale"), [("consortium", 0.02), ("hard-synchronous", 0.1)])
def test_ordinary_workload_has_no_warning(name, fleet_scale):
    workload = replace(load_workload(name, Scale(fleet_scale)), duration_seconds=650)
    simulator, outlooks = Simulator(workload), []
    for time in range(10, 650, 70):
        simulator.run_until(time)
        outlooks += [get_outlook(simulator, task) for task in simulator.controller.state.tasks]
        outlooks += [forecast_task(simulator, workload, task) for task in workload.tasks]

    assert {outlook.warning for outlook in outlooks if outlook} == {""}
