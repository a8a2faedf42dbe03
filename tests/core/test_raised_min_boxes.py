"""A box raises min_boxes while its uploaded update has no receipt."""

import pytest
from msgspec.structs import replace
from support.evaluations import Site
from support.min_boxes import declare_min_boxes
from support.scenario import FAMILY, Scenario

from lomara.core.commands import ChangeTask
from lomara.core.leases.lifecycle import find_lease, get_answer
from lomara.protocol import link
from lomara.protocol.box import Hello, PrivacyRules, Rejection, Release
from lomara.protocol.errors import LomaraError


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
def test_reserved_sum_with_min_sum_size_counts_under_the_raised_rule(is_reservation_repeated):
    """The partners' next sum would differ from a dropped one by exactly the box's update."""
    site = Site(2, "abcde")
    site.submit(min_updates=4)
    leases = site.hold_updates("abc")
    site.report(link.ReserveMembers("sum", leases, True))
    declare_min_boxes(site, "a", 5, leases[:1])
    if is_reservation_repeated:
        site.report(link.ReserveMembers("sum", leases, True))

    assert site.store_sum(*leases).acknowledged == leases
    assert site.get_job().open_round.min_box_count == 5
    site.upload(site.grant("d"))
    site.advance(60)
    assert site.get_job().sealed_round is None
    site.upload(site.grant("e"))
    assert len(site.publish()) == 5


def test_min_boxes_outlives_the_deletion_of_the_member_that_met_it():
    site = Site(2, "abc")
    declare_min_boxes(site, "a", 3)
    site.submit("x", min_updates=3, **FAMILY)
    site.submit("y", min_updates=1, **FAMILY)
    site.compose("x")
    leases = [site.grant(box, "x") for box in "ab"]
    site.report(link.ReserveMembers("sum", leases, True))
    for action in ("cancel", "delete"):
        site.apply(ChangeTask("x", action))

    assert site.store_sum(*leases).acknowledged == leases
    assert site.get_job("y").open_round.min_box_count == 3


def test_unreachable_min_boxes_covers_a_reserved_update():
    site = Site(2, "ab")
    site.submit(min_updates=3)
    leases = site.hold_updates("ab")
    site.report(link.ReserveMembers("sum", leases, True))
    declare_min_boxes(site, "a", 20, leases[:1])

    assert not site.store_sum(*leases).acknowledged or site.get_job().open_round.min_box_count == 20


def test_other_boxes_publish_after_a_reserved_update_gets_an_unreachable_min_boxes():
    site = Site(2, "abcd")
    site.submit(min_updates=2)
    leases = site.hold_updates("ab")
    site.report(link.ReserveMembers("sum", leases, True))
    declare_min_boxes(site, "a", 20, leases[:1])
    site.store_sum(*leases)

    site.store_sum(*site.hold_updates("cd"))
    site.advance(60)

    assert site.get_job().sealed_round.boxes == {"c", "d"}
    assert all(isinstance(get_answer(site.state, lease), Rejection) for lease in leases)
    # Another sum of this version with box b would reveal the update of box a.
    with pytest.raises(LomaraError, match="has contributed"):
        site.grant("b")
    site.report(site.create_aggregation_report())
    site.grant("b")
