"""An exception in the scheduler stops neither a command, a replica nor the grants."""

import highspy
import pytest
from support.replicas import BOX_COUNT, Replicas

from lomara.core.commands import ChangeTask
from lomara.leadership.controller import Controller
from lomara.leadership.scheduler_guard import REBUILD_INTERVAL_SECONDS
from lomara.protocol.errors import LomaraError
from lomara.scheduling.scheduler import Scheduler


@pytest.fixture
def forbid_scheduler_failures():
    """Overrides the check of conftest.py: these tests inject such failures."""


def test_failed_callback_is_reported_and_leasing_continues(monkeypatch, caplog):
    replicas = Replicas()
    replicas.submit_task("a")
    for controller in (replicas.leader, replicas.follower):
        monkeypatch.setattr(controller.scheduler, "on_lease_started", lambda lease: 1 / 0)

    assert replicas.run_for(5) == BOX_COUNT
    assert replicas.follower.state == replicas.leader.state
    for controller in (replicas.leader, replicas.follower):
        assert controller.scheduler_guard.failure_count == 1
        assert controller.explain_share("a").running_slot_count == BOX_COUNT
    assert caplog.text.count("ZeroDivisionError: division by zero") == 2


def test_task_that_breaks_every_rebuild_can_be_deleted(monkeypatch):
    on_job_changed = Scheduler.on_job_changed
    monkeypatch.setattr(
        Scheduler,
        "on_job_changed",
        lambda self, job: 1 / 0 if job.name == "faulty" else on_job_changed(self, job),
    )
    replicas = Replicas()
    replicas.submit_task("faulty")
    replicas.submit_task("a")

    for _ in range(3):
        with pytest.raises(LomaraError, match="the scheduler failed: ZeroDivisionError"):
            replicas.run_for(1)
    assert replicas.leader.scheduler_guard.failure_count == 2  # The callback and one rebuild.
    restarted = Controller.load(replicas.leader.save())
    assert restarted.state == replicas.leader.state
    assert "ZeroDivisionError" in restarted.explain_share("a").reason

    replicas.leader.apply(ChangeTask("faulty", "cancel"))
    replicas.leader.apply(ChangeTask("faulty", "delete"))
    replicas.leader.advance(replicas.leader.state.time + REBUILD_INTERVAL_SECONDS)
    assert replicas.run_for(5) == BOX_COUNT
    assert replicas.follower.state == replicas.leader.state


def test_failing_solver_is_reported_and_leasing_continues_on_an_estimate(monkeypatch, caplog):
    monkeypatch.setattr(highspy.Highs, "run", lambda self: 1 / 0)
    replicas = Replicas()
    replicas.submit_task("a")

    assert replicas.run_for(5) == BOX_COUNT
    assert replicas.leader.explain_share("a").running_slot_count == BOX_COUNT
    assert replicas.leader.scheduler_guard.failure_count == 1
    assert "failed to solve the entitlement" in caplog.text


def test_failed_plan_is_reported_and_leasing_continues(monkeypatch):
    replicas = Replicas()
    replicas.submit_task("a")
    monkeypatch.setattr(replicas.leader.scheduler, "plan", lambda _: 1 / 0)

    assert replicas.run_for(5) == BOX_COUNT
    assert replicas.leader.scheduler_guard.failure_count == 1
