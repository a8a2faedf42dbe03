from types import SimpleNamespace

import pytest

from lomara.aggregator.flush import MAX_SMALL_UPDATE_BYTES, FlushRule
from lomara.protocol.clock import REAL_TIME_CLOCK


def create_ticket(lease: str = "box:1", size: int = 0, **fields: object) -> SimpleNamespace:
    defaults = {"deadline": 1000.0, "due_time": 300.0, "train_seconds": 50.0, "train": True}
    defaults["upload_bytes"] = MAX_SMALL_UPDATE_BYTES + 1
    return SimpleNamespace(
        lease=lease,
        job="job",
        sum_key=("model", ("job",)),
        model=SimpleNamespace(size=size),
        uplink_mbps=8.0,
        **(defaults | fields),
    )


def test_batch_is_full_once_no_update_is_expected() -> None:
    rule, key = FlushRule(REAL_TIME_CLOCK), create_ticket().sum_key
    for ticket in (
        create_ticket("arrives:1"),
        create_ticket("arrives:1"),
        create_ticket("vanishes:1", deadline=100.0),
        create_ticket("evaluates:1", train=False),
    ):
        rule.expect_update(ticket)

    assert rule.forget_update("arrives:1") == key
    rule.forget_expired(99.0)
    assert not rule.is_full(key)
    rule.forget_expired(101.0)
    assert rule.is_full(key)


def test_later_lease_of_a_box_replaces_the_expected_one() -> None:
    rule, key = FlushRule(REAL_TIME_CLOCK), create_ticket().sum_key
    for lease_id in ("box:1", "other:1", "box:2"):
        rule.expect_update(create_ticket(lease_id))

    rule.forget_update("box:2")
    assert not rule.is_full(key)
    rule.forget_update("other:1")
    assert rule.is_full(key)


@pytest.mark.parametrize(
    ("fields", "now", "expected_seconds"),
    [
        ({}, 100.0, 10.0),  # A fifth of the lease.
        ({"size": 200 * 10**6}, 100.0, 15.0),  # The maximum.
        ({}, 295.0, 4.6),  # In time for the round.
        ({"size": 200 * 10**6}, 290.0, 4.6),
        ({}, 310.0, 0.4),  # The round is overdue.
        ({"due_time": 0.0}, 100.0, 0.4),
        ({"deadline": 102.0}, 100.0, 1.6),
    ],
)
def test_hold_time(fields: dict, now: float, expected_seconds: float) -> None:
    rule, ticket = FlushRule(REAL_TIME_CLOCK), create_ticket(**fields)
    rule.expect_update(ticket)

    assert rule.get_hold_seconds(ticket, now, 0) == pytest.approx(expected_seconds)


def test_stale_update_waits_for_the_round_that_a_newer_ticket_names() -> None:
    rule = FlushRule(REAL_TIME_CLOCK)
    stale = create_ticket("stale:1", size=40 * 10**6)
    rule.expect_update(create_ticket(due_time=600.0))
    rule.expect_update(stale)

    assert rule.get_hold_seconds(stale, 400.0, 0) == 15.0
    assert rule.get_hold_seconds(stale, 590.0, 0) == pytest.approx(8.6)
    assert rule.get_hold_seconds(stale, 590.0, 50) == pytest.approx(6.6)


@pytest.mark.parametrize(
    ("fields", "now", "expected_seconds"),
    [
        ({}, 51.0, 10.0),  # The lease took 1 s, although its task declares 50.
        ({}, 100.0, 50.0),  # The lease's duration.
        ({}, 150.0, 60.0),  # The maximum.
        ({}, 269.6, 20.0),  # Two thirds of the time until its round's end.
        ({"deadline": 190.4}, 100.0, 50.0),
        ({"deadline": 145.4}, 100.0, 15.0),  # Leaves 30 s to repeat it after a worker's pause.
        ({"deadline": 130.4}, 100.0, 10.0),
        ({}, 295.0, 4.6),  # Never less than a large update.
        ({}, 310.0, 0.4),
        ({"due_time": 0.0}, 100.0, 0.4),
        ({"deadline": 99.0}, 100.0, -1.4),
    ],
)
def test_small_update_waits_longer(fields: dict, now: float, expected_seconds: float) -> None:
    rule = FlushRule(REAL_TIME_CLOCK)
    ticket = create_ticket(upload_bytes=MAX_SMALL_UPDATE_BYTES, **fields)
    rule.expect_update(ticket, 50.0)

    hold_seconds = rule.get_hold_seconds(ticket, now, 0, rule.get_start_time(ticket.lease))
    assert hold_seconds == pytest.approx(expected_seconds)


def test_small_update_waits_no_longer_after_its_round_or_in_a_drain() -> None:
    rule, ticket = FlushRule(REAL_TIME_CLOCK), create_ticket(upload_bytes=1000)
    rule.expect_update(create_ticket("newer:1", due_time=600.0))
    rule.expect_update(ticket, 0.0)

    assert rule.get_hold_seconds(ticket, 400.0, 0, 0.0) == 10.0
    rule.is_draining = True
    assert rule.get_hold_seconds(ticket, 100.0, 0, 0.0) == 10.0
