"""What a gateway's worker keeps of ended tasks, pooled evaluations and an earlier history."""

from types import SimpleNamespace

import pytest

from lomara.gateway import evaluations
from lomara.gateway.evaluations import HeldEvaluations
from lomara.gateway.flush import GatewayFlushRule
from lomara.gateway.retention import RetainedBlobs
from lomara.protocol.box import Evaluation
from lomara.protocol.clock import REAL_TIME_CLOCK
from lomara.protocol.errors import LomaraError
from lomara.protocol.identifiers import COUNTER_RANGE, compute_history_id
from lomara.protocol.link import RoundDeadline
from lomara.protocol.values import Blob
from lomara.transport.messages import TakeEvaluations

HOLD_SECONDS = 150.0
RESTORED_LEASE_ID = f"box:{compute_history_id('cluster', 1) * COUNTER_RANGE + 1}"


def create_ticket(job="task", version=5, lease="box:1", deadline=1000.0):
    model = Blob(f"{job}-{version}", "", 1000, [])
    return SimpleNamespace(
        lease=lease,
        job=job,
        tasks=(job,),
        task_ids=(job,),
        base_version=version,
        sum_key=(model.id, (job,)),
        model=model,
        patches=(),
        frozen=None,
        train=True,
        due_time=0.0,
        deadline=deadline,
    )


def create_rule(job="task"):
    rule = GatewayFlushRule("site", REAL_TIME_CLOCK, HOLD_SECONDS)
    rule.deadlines = {job: RoundDeadline(20.0, 20.0, 3, False)}
    return rule


def count_entries(holder):
    """Count those of its dictionaries and sets."""
    return sum(len(x) for x in vars(holder).values() if isinstance(x, dict | set))


@pytest.fixture
def clock(monkeypatch):
    clock = SimpleNamespace(now=0.0)
    monkeypatch.setattr(evaluations, "time", SimpleNamespace(monotonic=lambda: clock.now))
    return clock


def add_evaluation(held, lease_id, value_count=1):
    held.add_evaluation(Evaluation(lease_id, 10, {}, arrays={"counts": [1.0] * value_count}))


def take_evaluation(held, lease_id, mean_id="mean"):
    return held.take_evaluations(TakeEvaluations(mean_id, 2, [lease_id]))[0].lease


def test_flush_rule_keeps_nothing_of_ended_tasks():
    rule = create_rule("running")
    for job in ("running", *(f"ended{index}" for index in range(100))):
        ticket = create_ticket(job)
        rule.expect_update(ticket)
        rule.record_send(ticket, 0.0)
        rule.record_delivery(ticket, 4.0)

    rule.forget_expired(2000.0)

    assert count_entries(rule) == 2  # The running task's deadline and delivery time.
    assert rule.get_hold_seconds(create_ticket("running"), 0.0, 0) == pytest.approx(14.0)


def test_send_time_before_a_restore_delays_no_sum():
    rule, ticket = create_rule(), create_ticket()
    expected_seconds = rule.get_hold_seconds(ticket, 0.0, 0)
    rule.record_send(ticket, 5000.0)

    rule.forget_expired(0.0)

    assert rule.get_hold_seconds(ticket, 0.0, 0) == expected_seconds < 20


def test_sum_waits_for_no_lease_of_the_history_before_a_restore():
    rule, ticket = create_rule(), create_ticket(lease=RESTORED_LEASE_ID)
    rule.expect_update(create_ticket(lease="other:7", deadline=5000.0))

    rule.expect_update(ticket)
    rule.forget_update(ticket.lease)

    assert rule.is_full(ticket.sum_key)


def test_sum_waits_for_the_leases_of_two_histories_that_are_both_in_use():
    """Release 0.5.0 gave each restored cell its own history, which a moved site's boxes keep."""
    rule = create_rule()
    tickets = [create_ticket(lease=x) for x in ("moved:1", RESTORED_LEASE_ID)]
    for ticket in tickets:  # Their grants.
        rule.expect_update(ticket)

    for ticket in tickets:  # Their transfers.
        rule.expect_update(ticket)

    assert rule.count_expected_updates(tickets[0].sum_key) == 2


@pytest.mark.parametrize(("lease_id", "version"), [("box:2", 100), (RESTORED_LEASE_ID, 5)])
def test_earlier_version_replaces_the_cached_one_only_after_a_restore(lease_id, version):
    retained = RetainedBlobs(10**6)
    retained.record_model(create_ticket(version=100), 0.0)

    retained.record_model(create_ticket(version=5, lease=lease_id), 0.0)

    assert retained.list_ids(0.0) == [f"task-{version}"]


def test_taken_evaluation_is_kept_only_while_its_mean_may_be_repeated(clock):
    held = HeldEvaluations(2)
    for index in range(100):
        add_evaluation(held, f"box{index}:1")
        take_evaluation(held, f"box{index}:1")
    for _ in range(3):
        clock.now += 0.9 * evaluations.TAKEN_RETENTION_SECONDS
        held.forget_expired()
        assert take_evaluation(held, "box0:1") == "box0:1"
    assert count_entries(held) == 2

    clock.now += 1.1 * evaluations.TAKEN_RETENTION_SECONDS
    held.forget_expired()

    assert count_entries(held) == 0


def test_evaluation_that_no_mean_takes_expires(clock):
    held = HeldEvaluations(2)
    add_evaluation(held, "a:1")
    clock.now += evaluations.WAITING_RETENTION_SECONDS / 2
    add_evaluation(held, "a:2")

    clock.now += evaluations.WAITING_RETENTION_SECONDS / 2 + 1
    held.forget_expired()

    with pytest.raises(LomaraError, match="not held"):
        take_evaluation(held, "a:1")
    assert take_evaluation(held, "a:2") == "a:2"


@pytest.mark.parametrize("is_taken", [True, False], ids=["other means", "one box"])
@pytest.mark.parametrize("limit_name", ["MAX_HELD_COUNT", "MAX_HELD_VALUE_COUNT"])
def test_waiting_evaluation_outlasts_many_others(monkeypatch, limit_name, is_taken):
    monkeypatch.setattr(evaluations, limit_name, 10)
    held = HeldEvaluations(2)
    add_evaluation(held, "waiting:1")

    for index in range(100):
        lease_id = f"box{index}:1" if is_taken else f"box:{index}"
        add_evaluation(held, lease_id)
        if is_taken:
            take_evaluation(held, lease_id)

    assert take_evaluation(held, "waiting:1") == "waiting:1"
    assert count_entries(held) <= 20
