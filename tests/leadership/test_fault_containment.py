"""One faulty command, decision or job changes nothing in part, and stops no other task."""

import pytest
from support.identified_scenario import IdentifiedScenario
from support.replicas import BOX_COUNT, Replicas
from support.scenario import WORKER

from lomara.core import commands
from lomara.core.leases import lifecycle as leases
from lomara.core.rounds import sealing as rounds
from lomara.leadership import preparation
from lomara.leadership.controller import Controller
from lomara.protocol import link
from lomara.protocol.errors import LomaraError


@pytest.fixture
def replicas():
    replicas = Replicas()
    replicas.submit_task("a")
    return replicas


def raise_conflict(*arguments):
    raise LomaraError("conflict", "injected")


def collect_orders(leader, seconds):
    orders = []
    for _ in range(4 * seconds):
        leader.advance(leader.state.time + 0.25)
        leader.receive(WORKER, "session", link.ReportFrame(0, []))
        leader.plan()
        orders += leader.take_output()[1].get(WORKER, [])
    return orders


@pytest.mark.parametrize("value", [2**64, -(2**63) - 1, [[2**127]], "\ud800"], ids=ascii)
def test_command_that_cannot_be_stored_is_refused_before_it_applies(replicas, value):
    with pytest.raises(LomaraError, match="cannot be stored"):
        replicas.leader.apply(commands.UpdateTask("a", {"config": {"seed": value}}))

    assert replicas.run_for(5) == BOX_COUNT
    assert replicas.follower.state == replicas.leader.state


def test_error_in_the_middle_of_a_command_is_not_taken_for_a_refusal(replicas, monkeypatch):
    """Term ends on any exception other than LomaraError."""
    monkeypatch.setattr(rounds, "advance_round", raise_conflict)
    with pytest.raises(RuntimeError, match="AdvanceTime failed midway"):
        replicas.leader.advance(1.0)


def test_refused_grant_skips_only_its_box(replicas, monkeypatch, caplog):
    monkeypatch.setattr(leases, "has_free_capacity", lambda box, *size: box.name != "box1")

    assert replicas.run_for(5) == BOX_COUNT - 1
    assert replicas.follower.state == replicas.leader.state
    assert replicas.leader.scheduler_guard.failure_count > 0
    caplog.clear()


def test_job_without_an_aggregation_order_does_not_stop_the_others(monkeypatch, caplog):
    scenario, create_order = IdentifiedScenario(), preparation.create_aggregation
    for name in "xy":
        scenario.submit(name)
        scenario.upload(scenario.grant("a", name))
    scenario.advance(60)
    monkeypatch.setattr(
        preparation,
        "create_aggregation",
        lambda state, job, sealed: 1 / 0 if job.name == "x" else create_order(state, job, sealed),
    )

    orders = collect_orders(Controller(scenario.state), 2)

    assert [x.inputs.job for x in orders if isinstance(x, link.AggregateRound)] == ["y"]
    caplog.clear()


@pytest.mark.parametrize(("new_units", "other_units"), [(0.25, 3.5), (5.0, 1.0)])
def test_running_lease_keeps_its_compute_units_in_the_schedule(new_units, other_units):
    scenario = IdentifiedScenario()  # Each box has 4 units, and each of its grants takes 1.
    scenario.submit("x", max_leases=1)
    scenario.grant("a", "x")
    scenario.apply(commands.UpdateTask("x", {"compute_units": new_units}))
    scenario.submit("y", tenant="other", compute_units=other_units)
    leader = Controller(scenario.state)

    collect_orders(leader, 5)

    assert leader.scheduler_guard.failure_count == 0
    assert scenario.get_job("y").leases.keys() >= {"b", "c"}


def test_next_task_of_a_deleted_members_name_is_not_charged_for_its_lease():
    scenario = IdentifiedScenario()
    scenario.grant_merged_lease("xy")
    scenario.delete_task("y")
    scenario.submit("y", tenant="other")

    jobs = Controller(scenario.state).scheduler.jobs

    assert (jobs["x"].ledger.slot_count, jobs["y"].ledger.slot_count) == (1, 0)
