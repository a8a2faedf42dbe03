"""A box raises min_boxes while its uploaded update has no receipt."""

import pytest
from core.test_min_sum_size import Site
from core.test_state_machine import Scenario
from msgspec.structs import replace

from lomara.core.leases import find_lease, get_answer
from lomara.protocol import link
from lomara.protocol.box import Hello, PrivacyRules, Rejection, Release


@pytest.mark.parametrize("is_reserved", [False, True])
@pytest.mark.parametrize("is_released", [False, True])
@pytest.mark.parametrize(("min_boxes", "is_accepted"), [(2, True), (20, False)])
def test_update_counts_only_if_its_grant_meets_the_new_rule(
    min_boxes, is_accepted, is_released, is_reserved
):
    scenario = Scenario()
    scenario.submit(min_updates=2)
    lease = scenario.grant("a")
    if is_released:
        scenario.report(link.BoxSent(Release(lease, "uploaded")))
    if is_reserved:
        scenario.report(link.ReserveMembers("sum", [lease], False))
    capacity = replace(
        scenario.state.boxes["a"].capacity, privacy=PrivacyRules(min_boxes=min_boxes)
    )
    running, uploaded = ([], [lease]) if is_released else ([lease], [])
    scenario.report(link.BoxJoined(2, Hello(1, "a", "site", capacity, running, uploaded)))

    assert bool(scenario.store_sum(lease).acknowledged) == is_accepted
    for box in "bc":
        scenario.upload(scenario.grant(box))
    assert len(scenario.publish()) == 2 + is_accepted


def test_reservation_excludes_the_update_so_that_its_partners_count():
    """With min_sum_size, a sum that loses a member at its commit is dropped whole."""
    scenario = Scenario()
    scenario.submit(min_updates=2)
    lease, *partners = (scenario.grant(box) for box in "abc")
    capacity = replace(scenario.state.boxes["a"].capacity, privacy=PrivacyRules(min_boxes=20))
    scenario.report(link.BoxJoined(2, Hello(1, "a", "site", capacity, [], [lease])))

    scenario.report(link.ReserveMembers("first", [lease, *partners], True))
    scenario.report(link.ReserveMembers("second", partners, True))

    assert isinstance(get_answer(scenario.state, lease), Rejection)
    assert [find_lease(scenario.state, x).sum_id for x in partners] == ["second", "second"]
    assert scenario.store_sum(*partners).acknowledged == partners


@pytest.mark.parametrize("is_reservation_repeated", [False, True])
def test_reserved_sum_with_min_sum_size_counts_under_the_rule_of_its_grant(is_reservation_repeated):
    """The partners' next sum would differ from a dropped one by exactly the box's update."""
    site = Site(2, "abcd")
    site.submit(min_updates=4)
    leases = site.hold_updates("abc")
    site.report(link.ReserveMembers("sum", leases, True))
    capacity = replace(site.state.boxes["a"].capacity, privacy=PrivacyRules(min_boxes=20))
    site.report(link.BoxJoined(2, Hello(1, "a", "site", capacity, [], leases[:1])))
    if is_reservation_repeated:
        site.report(link.ReserveMembers("sum", leases, True))

    assert site.store_sum(*leases).acknowledged == leases
    assert site.state.jobs[site.task.job].open_round.min_box_count == 4
    site.upload(site.grant("d"))
    assert len(site.publish()) == 4


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="7.353: a reserved update stays")
def test_raised_min_boxes_covers_a_reserved_update_with_min_sum_size():
    site = Site(2, "ab")
    site.submit(min_updates=3)
    leases = site.hold_updates("ab")
    site.report(link.ReserveMembers("sum", leases, True))
    capacity = replace(site.state.boxes["a"].capacity, privacy=PrivacyRules(min_boxes=20))
    site.report(link.BoxJoined(2, Hello(1, "a", "site", capacity, [], leases[:1])))

    current = site.state.jobs[site.task.job].open_round
    assert not site.store_sum(*leases).acknowledged or current.min_box_count == 20
