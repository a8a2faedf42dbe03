"""A box extends its lease by the time that it has lost, within a limit."""

import pytest
from msgspec.structs import replace
from support.scenario import Scenario

from lomara.core.leases.lifecycle import find_lease
from lomara.leadership.expiry import ExpiryQueue
from lomara.protocol import link
from lomara.protocol.box import EXTENSION_FEATURE, Extend, Hello


@pytest.fixture
def scenario():
    scenario = Scenario()
    box = scenario.state.boxes["a"]
    box.capacity = replace(box.capacity, features=(EXTENSION_FEATURE,))
    return scenario


def extend_lease(scenario, lease_id, seconds):
    scenario.report(link.BoxSent(Extend(lease_id, seconds)))
    return find_lease(scenario.state, lease_id).deadline


def test_extension_is_a_total_with_a_limit(scenario):
    scenario.submit()
    lease_id = scenario.grant("a")

    deadlines = [extend_lease(scenario, lease_id, seconds) for seconds in (10, 10, 4, 30, 1e9)]

    assert deadlines == [190, 190, 190, 210, 300]


def test_welcome_has_the_deadline_without_its_extension(scenario):
    """The box adds its own total, of which the leader may have only a part."""
    scenario.submit()
    lease_id, capacity = scenario.grant("a"), scenario.state.boxes["a"].capacity
    extend_lease(scenario, lease_id, 10)

    orders = scenario.report(link.BoxJoined(2, Hello(1, "a", "site", capacity, [lease_id], [])))

    assert link.WelcomeBox("a", 2, [], {lease_id: 180}) in orders


def test_box_without_the_feature_gets_no_extension(scenario):
    scenario.submit()

    assert extend_lease(scenario, scenario.grant("b"), 10) == 180


def test_extended_lease_expires_at_its_new_deadline(scenario):
    scenario.submit()
    lease_id, queue = scenario.grant("a"), ExpiryQueue(scenario.state)
    queue.add(find_lease(scenario.state, lease_id))
    extend_lease(scenario, lease_id, 30)

    scenario.advance(212)
    assert queue.take_expired() == []
    scenario.advance(2)
    assert queue.take_expired() == [lease_id]


def test_seal_revokes_an_extended_lease_that_it_makes_stale(scenario):
    scenario.submit(max_staleness=0)
    lease_id = scenario.grant("a")
    extend_lease(scenario, lease_id, 100)
    scenario.upload(scenario.grant("b"))

    scenario.advance(60)

    assert [answer.code for answer in scenario.store_sum(lease_id).rejected] == ["stale"]
