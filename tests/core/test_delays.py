"""DelayRound holds a seal only while that saves an update, and only for a bounded time."""

import pytest
from support.scenario import Scenario

from lomara.core import commands
from lomara.leadership.gateways import create_round_deadlines
from lomara.protocol import link


def create_delayed_round(end_time=100, **keys):
    """Return a scenario whose round of 60 s has its minimum, and the lease that still runs."""
    scenario = Scenario()
    scenario.submit(**{"max_staleness": 0} | keys)
    first, second = scenario.grant("a"), scenario.grant("b")
    scenario.apply(commands.DelayRound("task", end_time))
    scenario.upload(first)
    return scenario, second


@pytest.mark.parametrize(("keys", "seconds"), [({}, 80), ({"target_updates": 1}, 30)])
def test_round_is_sealed_with_the_last_update_that_it_awaits(keys, seconds):
    scenario, lease = create_delayed_round(**keys)
    scenario.advance(seconds)
    assert scenario.get_job().sealed_round is None
    scenario.upload(lease)
    sealed = scenario.get_job().sealed_round
    assert (sealed.boxes, sealed.due_time) == ({"a", "b"}, seconds)


@pytest.mark.parametrize(("end_time", "expected"), [(100, 100), (5000, 120)])
def test_lease_that_never_ends_holds_the_seal_for_at_most_two_rounds(end_time, expected):
    scenario, _ = create_delayed_round(end_time)
    (deadline,) = create_round_deadlines(scenario.state, [scenario.get_job()]).deadlines.values()
    assert deadline.due_time == expected
    scenario.advance(expected - 1)
    assert scenario.get_job().sealed_round is None
    scenario.advance(1)
    assert scenario.get_job().sealed_round.boxes == {"a"}


def test_vanished_box_does_not_hold_the_seal():
    scenario, _ = create_delayed_round()
    scenario.report(link.BoxLeft("b", 1, 0.0))
    scenario.advance(60)
    assert scenario.get_job().sealed_round.boxes == {"a"}


def test_round_does_not_wait_for_an_update_that_the_next_one_accepts():
    scenario, _ = create_delayed_round(max_staleness=1)
    scenario.advance(60)
    assert scenario.get_job().sealed_round.boxes == {"a"}


def test_shorter_round_seconds_shortens_the_delay():
    scenario, _ = create_delayed_round()
    scenario.apply(commands.UpdateTask("task", {"round_seconds": 20}))
    scenario.advance(40)
    assert scenario.get_job().sealed_round.boxes == {"a"}
