"""The records of boxes that stay away are removed, and their lease IDs are never used again."""

import pytest
from support.leader import Leader

from lomara.core.commands import SetRevoked
from lomara.core.leases.lifecycle import get_answer
from lomara.protocol import link
from lomara.protocol.box import Release

DAY_SECONDS = 86_400


def grant_lease(leader, box):
    leader.join_box(box)
    (order,) = leader.collect_orders(link.GrantLeases, 3)
    return order.leases[0].lease


def advance_days(leader, day_count):
    leader.controller.advance(leader.controller.state.time + day_count * DAY_SECONDS)
    leader.collect_orders(link.GrantLeases, 1)


@pytest.mark.parametrize(
    ("revocation", "kept_day_count", "removed_day_count"),
    [(None, 29, 31), (("box", "box"), 0.5, 2), (("site", "site"), 0.5, 2)],
)
def test_offline_box_is_removed_and_returns_with_new_lease_ids(
    revocation, kept_day_count, removed_day_count
):
    leader = Leader()
    first_lease = grant_lease(leader, "box")
    leader.report("c", link.BoxSent(Release(first_lease, "revoked")), link.BoxLeft("box", 1, 0.0))
    if revocation:
        leader.controller.apply(SetRevoked(*revocation))
    advance_days(leader, kept_day_count)
    assert list(leader.controller.state.boxes) == ["box"]

    advance_days(leader, removed_day_count - kept_day_count)

    assert not leader.controller.state.boxes
    assert leader.controller.scheduler_guard.last_error is None
    if revocation:
        leader.controller.apply(SetRevoked(*revocation, revoked=False))
    assert grant_lease(leader, "box") != first_lease
    assert get_answer(leader.controller.state, first_lease).code == "not_found"


def test_online_box_is_kept():
    leader = Leader()
    leader.join_box("box")
    leader.report("c", link.BoxLeft("box", 1, 0.0))
    leader.join_box("box")
    advance_days(leader, 90)
    assert list(leader.controller.state.boxes) == ["box"]


@pytest.mark.slow
def test_offline_boxes_do_not_lengthen_the_wait_for_a_worker():
    leader = Leader()
    for index in range(20_000):
        leader.join_box(f"box-{index}")
        leader.report("c", link.BoxLeft(f"box-{index}", 1, 0.0))
    leader.fail_over()

    leader.collect_orders(link.GrantLeases, 5.75)

    assert not leader.controller.state.workers
