"""Sites with min_sum_size on the state machine, with a gateway's real pooling of evaluations."""

import pytest
from support.evaluations import Site, send_release
from support.families import upload_update
from support.scenario import FAMILY, WORKER
from support.task_changes import set_capacity

from lomara.core import commands
from lomara.core.leases.lifecycle import find_lease
from lomara.core.tasks.changes import plan_change
from lomara.leadership.controller import Controller
from lomara.leadership.credits import CreditLedger
from lomara.leadership.gateways import create_round_deadlines
from lomara.leadership.pools import WorkerPools
from lomara.protocol import link
from lomara.protocol.box import EXTENSION_FEATURE, Extend, Resolve
from lomara.protocol.gateways import MAX_HOLD_SECONDS
from lomara.protocol.site_api import SiteRules


@pytest.mark.parametrize("known_boxes", ["ab", "abc", "abcd"])
def test_sum_waits_for_a_box_that_could_form_no_other_sum(known_boxes):
    site = Site(2, known_boxes)
    site.submit(min_updates=3)
    leases = site.hold_updates("ab")
    site.advance(MAX_HOLD_SECONDS)
    assert site.is_deferred(leases)

    site.join("c")
    assert not site.is_deferred(leases + site.hold_updates("c"))


@pytest.mark.parametrize(("empty_members", "is_deferred"), [("yy", False), ("xy", True)])
def test_member_without_samples_defers_no_sum_that_completes_another(empty_members, is_deferred):
    site = Site(3, "abcde")
    for name in "xy":
        site.submit(name, **FAMILY)
    site.compose("x")
    site.get_job("x").empty_members = {"a": ()}  # It has samples of both.
    for box, member in zip("de", empty_members, strict=True):
        site.state.boxes[box].site = "other"
        upload_update(site, site.grant(box, "x"), **{member: 0})
    for name in "xy":
        site.apply(commands.UpdateTask(name, {"min_updates": 5}, None))
    leases = [site.grant(box, "x") for box in "abc"]
    for lease in leases:
        send_release(site, lease, "uploaded")

    assert site.is_deferred(leases) == is_deferred


def test_sum_does_not_wait_for_boxes_whose_empty_updates_were_refused():
    site = Site(2, "abcd")
    for name in "xy":
        site.submit(name, **FAMILY, min_updates=3)
    site.compose("x")
    leases = [site.grant(box, "x") for box in "abcd"]
    for lease in leases:
        send_release(site, lease, "uploaded")
    updates = [link.Update(lease, 10, 10, 1.0, {}) for lease in leases[:2]]
    updates[0].members = {"y": link.MemberWeight(0, 0.0)}
    site.report(link.SumStored(site.create_blob(), updates))

    assert site.get_job("x").open_round.refused_boxes == {"a", "b"}
    assert not site.is_deferred(leases[2:])
    site.store_sum(*leases[2:])
    assert site.get_job("x").contributors == {"c", "d"}


def test_sum_leaves_before_it_expires_if_the_other_boxes_suffice():
    site = Site(2, "abcd")
    site.submit(min_updates=4)
    assert site.is_deferred(leases := site.hold_updates("ab"))

    site.advance(MAX_HOLD_SECONDS)
    assert not site.is_deferred(leases)


@pytest.mark.parametrize("has_offline_box", [False, True])
@pytest.mark.parametrize("absence", ["offline", "is_paused", "is_outside_hours"])
def test_sum_does_not_expire_while_another_site_is_absent(absence, has_offline_box):
    site = Site(2, "abcde" if has_offline_box else "abcd")
    for box in "cd":
        site.state.boxes[box].site = "other"
    for box in "cd" * (absence == "offline") + "e" * has_offline_box:
        site.report(link.BoxLeft(box, 1, 0.0))
    if absence != "offline":
        site.apply(commands.SetSiteRules("other", SiteRules(**{absence: True})))
    site.submit(min_updates=3)
    leases = site.hold_updates("ab")
    site.advance(MAX_HOLD_SECONDS)

    assert not site.is_deferred(leases)


@pytest.mark.xfail(strict=True, reason="4.11")
def test_last_box_has_partners_after_a_slow_box_of_another_site_vanishes():
    site = Site(2, "abcd")
    site.state.boxes["d"].site = "other"
    site.submit(min_updates=3)
    leases = site.hold_updates("ab")
    site.advance(MAX_HOLD_SECONDS)
    if not site.is_deferred(leases):
        site.store_sum(*leases)
    site.report(link.BoxLeft("d", 1, 0.0))
    site.hold_updates("c")
    site.advance(MAX_HOLD_SECONDS)

    assert {"a", "b"} - site.get_job().excluded_boxes


def test_sums_do_not_wait_for_each_other():
    site = Site(2, "abcde")
    site.submit(min_updates=4)
    first, second = site.hold_updates("ab"), site.hold_updates("cd")

    assert not site.is_deferred(first) and not site.is_deferred(second)


@pytest.mark.parametrize(("min_sum_size", "abort_count"), [(1, 0), (2, 0), (3, 1)])
def test_round_asks_for_its_held_minimum_instead_of_aborting(min_sum_size, abort_count):
    site = Site(min_sum_size, "abc")
    site.submit(min_updates=2, abort_seconds=30)
    site.hold_updates("ab")
    site.grant("c")
    site.advance(31)

    (deadline,) = create_round_deadlines(site.state, [site.get_job()]).deadlines.values()
    assert site.get_job().abort_count == abort_count
    assert (deadline.due_time == 0) == (abort_count == 0)


def test_min_sum_size_ends_with_the_last_session_that_has_it_if_another_is_live():
    site = Site(2, "")
    site.start_gateway("site/gateway/1", 3)
    site.apply(commands.EndSession("site/gateway/1"))
    assert site.state.gateway_sites == {"site": 2}

    site.apply(commands.EndSession(WORKER))
    assert site.state.gateway_sites == {"site": 2}


def test_missing_box_is_leased_to_the_worker_whose_sum_is_deferred():
    """The boxes upload to their own worker while the one in their grants restarts."""
    site = Site(2, "abcd")
    site.start_gateway("other", 2)
    site.submit(min_updates=4)
    leases = site.hold_updates("abc")
    for lease in leases:
        site.apply(commands.MoveLease(lease, "other"))
    assert site.is_deferred(leases)

    pools = WorkerPools(site.state, CreditLedger(site.state))
    pools.plan(site.state.workers)

    assert pools.choose_worker(site.get_job(), site.state.boxes["d"], 10) == WORKER


def test_other_boxes_replace_an_incomplete_repetition_and_the_status_names_it():
    site = Site(2, "abcde")
    site.submit(min_updates=2, max_staleness=0)
    site.advance(119)
    site.report(link.BoxLeft("c", 1, 0.0))
    controller = Controller(site.state)
    leases = site.hold_updates("ab")

    site.report(link.SumIncomplete(leases, ("c",)))
    controller.plan()

    assert set(site.get_job().leases) == set("abde")
    assert "at site site wait for c" in controller.explain_share("task").incomplete_sum


def test_sum_does_not_wait_for_boxes_that_may_only_repeat_another():
    site = Site(2, "abcd")
    site.submit(min_updates=4)
    site.report(link.SumIncomplete(site.hold_updates("a"), ("b",)))
    site.report(link.BoxLeft("b", 1, 0.0))
    site.apply(commands.RemoveBoxes(["b"]))

    assert not site.is_deferred(site.hold_updates("cd"))


@pytest.mark.parametrize("cluster_version", [4, 5])
def test_gateway_reports_incomplete_sums_only_from_version_5(cluster_version):
    site = Site(2, "ab")
    site.submit()
    site.state.cluster_version = cluster_version

    (deadline,) = create_round_deadlines(site.state, [site.get_job()]).deadlines.values()

    assert deadline.accepts_incomplete_sums == (cluster_version == 5)


@pytest.mark.parametrize(("cluster_version", "decision"), [(4, "open"), (5, "rejected")])
def test_extension_does_not_lengthen_the_wait_for_an_offline_gateway(cluster_version, decision):
    site = Site(2, "ab")
    site.submit()
    site.state.cluster_version = cluster_version
    set_capacity(site, "a", features=(EXTENSION_FEATURE,))
    (lease_id,) = site.hold_updates("a")
    lease = site.state.boxes["a"].leases[lease_id]
    lease.deadline = lease.start_time + 20
    site.start_gateway("site/lost/0", 2)
    site.apply(commands.MoveLease(lease_id, "site/lost/0"))
    site.apply(commands.EndSession("site/lost/0"))
    site.report(link.BoxSent(Extend(lease_id, 120.0)))

    site.state.time = lease.start_time + 20 + 120 + 21
    site.report(link.BoxSent(Resolve(lease_id)))

    assert lease.decision == decision


@pytest.mark.parametrize("is_split_first", [False, True])
def test_split_revokes_an_incomplete_repetition_of_the_merged_model(is_split_first):
    """The missing box can train only a group's model, so its partners must train that too."""
    site = Site(2, "abc")
    for name in "xy":
        site.submit(name, **FAMILY, min_updates=3)
    site.compose("x")
    leases = [site.grant(box, "x") for box in "ab"]
    for lease in leases:
        send_release(site, lease, "uploaded")
    steps = [
        lambda: site.report(link.SumIncomplete(leases, ("c",))),
        lambda: site.apply(commands.SplitJob([["x"], ["y"]])),
    ]

    for step in steps[:: -1 if is_split_first else 1]:
        step()

    site.advance(site.get_job("x").spec.round_seconds + 1)

    assert not site.get_job("x").leases and not site.get_job("y").leases


@pytest.mark.parametrize(
    ("cluster_version", "min_sum_size", "is_kept"), [(5, 2, True), (5, 1, False), (4, 2, False)]
)
def test_change_keeps_a_sum_that_may_have_left_its_site(cluster_version, min_sum_size, is_kept):
    """With another max_sample_count, its boxes could enter no sum of that version again."""
    site = Site(min_sum_size, "abc")
    site.state.cluster_version = cluster_version
    site.submit(min_updates=2)
    leases = site.hold_updates("ab")
    assert not site.is_deferred(leases)
    other_lease = site.grant("c")
    patch = {"max_sample_count": 5}
    plan = plan_change(site.state, site.state.tasks["task"], patch, None)

    site.apply(commands.UpdateTask("task", patch, None))

    assert find_lease(site.state, other_lease).decision != "open"
    site.store_sum(*leases)
    assert site.get_job().contributors == ({"a", "b"} if is_kept else set())
    assert plan.earlier_update_count == 2 * is_kept
