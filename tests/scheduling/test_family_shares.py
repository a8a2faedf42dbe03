"""The shares of tasks while a merge family waits, and after it splits."""

import pytest
from msgspec.structs import replace
from support.scheduling import create_boxes, create_task, create_workload, start_simulation

from lomara.core.commands import SplitJob, SubmitTask
from lomara.leadership.controller import Controller
from lomara.leadership.share_estimation import forecast_outlook
from lomara.protocol.tasks import ModelInfo
from lomara.protocol.values import Blob, create_blob_id

BOX_COUNT = 20
FAMILY = {"merge_family": "family", "true_cluster": "cluster"}


def submit_member(simulator, name):
    state = simulator.controller.state
    keys = {"merge_family": "family", "merge_size": 2, "head_tensors": ("head",)}
    spec = replace(state.tasks["a"].spec, name=name, **keys)
    model = Blob(create_blob_id(state.time, name), name, 1000, ["node-0", "node-1"])
    simulator.controller.apply(SubmitTask(spec, ModelInfo(1000, 250, 1.0, 1000), model))


def start_waiting_family():
    tasks = [create_task(name) for name in "abcd"]
    # The workload ends before start_seconds, so only submit_member submits these.
    tasks += [create_task(name, "a", start_seconds=1000, **FAMILY) for name in ("first", "second")]
    simulator = start_simulation(create_workload([create_boxes(BOX_COUNT)], tasks))
    submit_member(simulator, "first")
    simulator.run_until(10)
    return simulator


def test_waiting_member_passes_its_entitlement_to_its_tenant():
    simulator = start_waiting_family()
    simulator.run_until(620)

    assert simulator.controller.explain_share("first").entitled_slot_count == 0
    tenant_seconds = 600 * 2 * BOX_COUNT / 4
    for name in "abcd":
        share = simulator.controller.explain_share(name)
        assert share.window_device_seconds >= 0.9 * tenant_seconds


@pytest.mark.parametrize(("template", "expected_slot_count"), [("a", 10 / 2), ("first", 10 / 3)])
def test_forecast_counts_a_waiting_member_only_for_its_own_family(template, expected_slot_count):
    controller = start_waiting_family().controller
    spec = replace(controller.state.tasks[template].spec, name="second")

    outlook = forecast_outlook(controller.scheduler, spec, 1000, 1000)

    assert outlook.entitled_slot_count == pytest.approx(expected_slot_count, rel=0.01)


@pytest.mark.parametrize("is_split", [False, True])
def test_member_is_entitled_once_it_stops_waiting(is_split):
    simulator = start_waiting_family()
    if is_split:
        simulator.controller.apply(SplitJob([["first"]], "requested"))
    else:
        submit_member(simulator, "second")
    simulator.run_until(630)

    share = simulator.controller.explain_share("first")
    assert share.entitled_slot_count == pytest.approx(10 / (2 if is_split else 3), rel=0.01)
    assert share.window_share >= 0.9


@pytest.mark.parametrize("has_failover", [False, True])
@pytest.mark.parametrize("groups", [[["short"], ["long"]], [["long"], ["short"]]])
def test_member_with_short_leases_keeps_its_share_after_a_split(groups, has_failover):
    tasks = [
        create_task("short", "a", train_seconds=20, round_seconds=30, max_staleness=4, **FAMILY),
        create_task("long", "a", train_seconds=200, round_seconds=300, **FAMILY),
    ]
    simulator = start_simulation(create_workload([create_boxes(BOX_COUNT)], tasks, 1200), 480)
    simulator.controller.apply(SplitJob(groups, "requested"))
    if has_failover:
        simulator.run_until(481)
        simulator.controller = Controller.load(simulator.controller.save())
        simulator.controller.start_epoch(2, "node1")

    simulator.run_until(630)  # The leases from before the split have ended.
    jobs = simulator.controller.scheduler.jobs
    assert [jobs[x].train_seconds for x in ("short", "long")] == pytest.approx([20, 200], rel=0.02)
    simulator.run_until(1080)
    assert simulator.controller.explain_share("short").window_share >= 0.9
