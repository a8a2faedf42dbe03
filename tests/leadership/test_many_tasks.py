"""The lines of Python that a leader executes, with many ended or idle tasks (16.81)."""

import math
from collections import Counter

import pytest
from msgspec.structs import replace
from support.leader import Leader
from support.line_counts import count_lines

from lomara.core.commands import ChangeTask, SubmitTask
from lomara.core.leases.lifecycle import count_running_leases
from lomara.core.tasks import count_limits
from lomara.leadership.share_estimation import forecast_outlook
from lomara.protocol import link
from lomara.protocol.box import Capacity, Hello
from lomara.protocol.tasks import ModelInfo
from lomara.protocol.values import Blob, create_blob_id
from lomara.scheduling import lag

SMALL_COUNT, LARGE_COUNT = 10, 400


def submit_task(leader, name, **keys):
    state = leader.controller.state
    spec = replace(state.tasks["task"].spec, name=name, **keys)
    model = Blob(create_blob_id(state.time, name), "digest", 1000, ["a", "b"])
    leader.controller.apply(SubmitTask(spec, ModelInfo(1000, 250, 1.0), model))


def run_leader(leader, seconds):
    leader.collect_orders(link.ListBlobs, seconds)
    assert leader.controller.scheduler_guard.failure_count == 0


def create_leader(task_count, *, has_ended):
    """No box has the dataset of the further tasks. The scheduler's next sample is in 7 s."""
    leader = Leader()
    leader.join_box("box")
    for index in range(task_count):
        submit_task(leader, f"task-{index}", dataset="absent")
        if has_ended:
            leader.controller.apply(ChangeTask(f"task-{index}", "cancel"))
    run_leader(leader, 3)
    assert count_running_leases(leader.controller.state) == 1
    return leader


def plan_after_pause(leader):
    """The pause restarts the scheduler's plan."""
    leader.controller.apply(ChangeTask("task", "pause"))
    run_leader(leader, 2)


def forecast_task(leader):
    spec = replace(leader.controller.state.tasks["task"].spec, name="new")
    assert forecast_outlook(leader.controller.scheduler, spec, 1000, 1000).entitled_slot_count


STEPS = {
    "plan": lambda leader: run_leader(leader, 3),
    "restart": plan_after_pause,
    "submission": lambda leader: submit_task(leader, "new"),
    "forecast": forecast_task,
    "lease_count": lambda leader: count_running_leases(leader.controller.state),
}


def count_added_lines(step, *, has_ended):
    """Return the lines that each further task adds to `step`."""
    leaders = [create_leader(x, has_ended=has_ended) for x in (SMALL_COUNT, LARGE_COUNT)]
    small, large = (count_lines(lambda leader=leader: step(leader)) for leader in leaders)
    return (large - small) / (LARGE_COUNT - SMALL_COUNT)


@pytest.mark.parametrize("step_name", STEPS)
def test_step_executes_no_line_for_an_ended_task(monkeypatch, step_name):
    monkeypatch.setattr(count_limits, "MAX_ACTIVE_TASK_COUNT", 5)  # So that they are counted.

    assert count_added_lines(STEPS[step_name], has_ended=True) < 0.5


def test_aggregation_result_executes_no_line_for_another_task():
    def report_result(leader):
        blob = Blob("0-result", "digest", 1000, ["a", "b"])
        leader.report("a", link.RoundAggregated("task", 0, blob, 1.0, [], blob, None))

    assert count_added_lines(report_result, has_ended=False) < 0.5


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="16.81")
def test_plan_executes_few_lines_for_a_task_without_boxes():
    assert count_added_lines(STEPS["plan"], has_ended=False) < 100


def test_refresh_of_many_tasks_updates_each_at_the_pace_of_its_leases(monkeypatch):
    leader, counts = create_leader(LARGE_COUNT, has_ended=False), Counter()
    submit_task(leader, "long", train_seconds=40)
    submit_task(leader, "synchronous", train_seconds=40, max_staleness=0)
    run_leader(leader, 10)  # Past the solution and the sample, which update every task.
    monkeypatch.setattr(lag, "update_lag", lambda job, *_: counts.update([job.job.name]))

    run_leader(leader, 5)

    assert counts == {"task": 5, "synchronous": 5, "long": 1}


def test_first_box_of_one_of_many_tasks_gets_a_lease():
    leader = create_leader(LARGE_COUNT, has_ended=False)
    submit_task(leader, "rare", dataset="rare", train_seconds=40)
    run_leader(leader, 3)
    capacity = Capacity(1, 4.0, 20.0, 50.0, ("rare",), ("trainer",))

    leader.report("c", link.BoxJoined(2, Hello(1, "new", "site", capacity, [], [])))
    run_leader(leader, 0.5)

    assert list(leader.controller.state.jobs["rare"].leases) == ["new"]


def test_resumed_jobs_keep_their_order():
    leader = create_leader(3, has_ended=True)
    controller = leader.controller
    submit_task(leader, "last")
    for name in ("task-2", "task-0"):
        controller.apply(ChangeTask(name, "resume"))

    names = [job.name for job in controller.state.list_active_jobs()]
    scheduled_names = [job.job.name for job in controller.scheduler.list_active_jobs()]

    assert names == [name for name in controller.state.jobs if name != "task-1"]
    assert scheduled_names == [name for name in controller.scheduler.jobs if name != "task-1"]
    assert names == ["task", "task-0", "task-2", "last"]


def test_lease_limit_of_an_ended_job_is_removed():
    scheduler = create_leader(1, has_ended=True).controller.scheduler
    scheduler.set_lease_limits({"task-0": 3})
    assert scheduler.jobs["task-0"].server_lease_count == 3

    scheduler.set_lease_limits({"task": 2, "deleted": 1})

    assert [job.server_lease_count for job in scheduler.jobs.values()] == [2, math.inf]
