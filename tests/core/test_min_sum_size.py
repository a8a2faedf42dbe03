"""Sites with min_sum_size on the state machine, with a gateway's real pooling of evaluations."""

import math
import random
from types import SimpleNamespace

import pytest
from core.test_evaluations import create_scalars, get_result, send_release
from core.test_members import upload_update
from core.test_state_machine import FAMILY, WORKER, Scenario

from lomara.core import commands
from lomara.core.evaluation_pools import INCOMPLETE_SECONDS, LOST_SECONDS
from lomara.core.evaluations import is_final
from lomara.core.leases import find_lease
from lomara.gateway.evaluations import HeldEvaluations
from lomara.gateway.privacy import compute_sum_id
from lomara.leadership.credits import CreditLedger
from lomara.leadership.formats import decode_snapshot, encode_snapshot
from lomara.leadership.gateways import create_round_deadlines
from lomara.leadership.pools import WorkerPools
from lomara.protocol import link
from lomara.protocol.box import Evaluation, Release
from lomara.protocol.gateways import MAX_HOLD_SECONDS, get_pool_id
from lomara.protocol.site_api import SiteRules


class Site(Scenario):
    """The scenario's only worker is a gateway."""

    def __init__(self, min_sum_size, boxes):
        super().__init__()
        self.start_gateway(WORKER, min_sum_size)
        self.apply(commands.RemoveBoxes(list("abc")))
        for box in boxes:
            self.join(box)
        self.lose_evaluations()

    def start_gateway(self, name, min_sum_size):
        info = link.WorkerInfo(name, "node", "", "", "", 10**9, None, "site", min_sum_size)
        self.apply(commands.StartSession(info, "session"))

    def lose_evaluations(self):
        self.held = HeldEvaluations(self.state.gateway_sites["site"], self.report)

    def deliver_orders(self, seconds=1):
        self.advance(seconds)
        assert decode_snapshot(encode_snapshot(self.state, b""))[0] == self.state
        self.held.set_due_evaluations(create_round_deadlines(self.state).due_evaluations)

    def evaluate(self, lease_id, loss, sample_count=10, tasks=None, outcome=None):
        lease = find_lease(self.state, lease_id)
        ticket = SimpleNamespace(
            lease=lease_id,
            site="site",
            job=lease.job,
            tasks=lease.tasks,
            task_ids=lease.task_ids,
            model=SimpleNamespace(id=lease.model_id),
            base_version=lease.base_versions[0],
            scalars=("loss",),
            max_sample_counts=[
                self.state.tasks[x].spec.max_sample_count or 10**15 for x in lease.tasks
            ],
        )
        scalars = {task: create_scalars(loss)["task"] for task in tasks or lease.tasks}
        self.held.add_evaluation(ticket, Evaluation(lease_id, sample_count, scalars))
        send_release(self, lease_id, outcome or ("uploaded" if lease.train else "evaluated"))
        self.deliver_orders()

    def hold_updates(self, boxes):
        leases = list(map(self.grant, boxes))
        for lease in leases:
            send_release(self, lease, "uploaded")
        return leases

    def is_deferred(self, leases):
        request = link.ReserveMembers(compute_sum_id(leases), leases, True, may_defer=True)
        (reply,) = self.report(request)
        assert all(bool(find_lease(self.state, x).sum_id) != reply.is_deferred for x in leases)
        return reply.is_deferred

    @property
    def task(self):
        return self.state.tasks["task"]


@pytest.mark.parametrize("seed", range(20))
def test_every_box_counts_once_with_its_own_cap_in_any_order(seed):
    generator = random.Random(seed)
    boxes = "abcdefg"[: generator.randint(3, 7)]
    site = Site(generator.randint(2, 3), boxes)
    site.submit(max_versions=0, evaluation_box_count=len(boxes), max_sample_count=50)
    leases, total, weight = {}, 0.0, 0
    for box in generator.sample(boxes * 2, 2 * len(boxes)):
        if box not in leases:
            leases[box] = site.grant(box)
            continue
        loss, count = generator.random(), generator.randint(1, 100)
        site.evaluate(leases[box], loss, count)
        total, weight = total + loss * min(count, 50), weight + min(count, 50)
    site.deliver_orders()

    assert get_result(site.task.versions[0]) == (pytest.approx(total / weight), len(boxes))
    assert (site.task.status, site.task.error_counts) == ("finished", {})
    assert not site.state.evaluation_pools


def test_small_evaluation_box_count_leases_only_min_sum_size_boxes():
    site = Site(3, "abcde")
    site.submit(max_versions=0, evaluation_box_count=1)
    for loss, box in enumerate("abc"):
        assert site.task.versions[0].evaluation == {}
        site.evaluate(site.grant(box), loss)

    assert (get_result(site.task.versions[0]), site.get_job().demand) == ((1, 3), "none")


@pytest.mark.parametrize(
    ("known_boxes", "delay_seconds"),
    [
        ("ab", MAX_HOLD_SECONDS - 10),
        ("abc", MAX_HOLD_SECONDS - 10),
        ("abc", MAX_HOLD_SECONDS + 10),
        pytest.param(
            "ab",
            MAX_HOLD_SECONDS + 10,
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="2.14"),
        ),
    ],
)
def test_late_box_completes_an_evaluation(known_boxes, delay_seconds):
    site = Site(2, known_boxes)
    site.submit(max_versions=0, evaluation_box_count=3)
    for loss, box in enumerate("ab"):
        site.evaluate(site.grant(box), loss)
    site.deliver_orders(delay_seconds)
    site.join("c")
    site.evaluate(site.grant("c"), 2)
    site.deliver_orders()

    assert (get_result(site.task.versions[0]), site.task.status) == ((1, 3), "finished")


@pytest.mark.parametrize("rules", [SiteRules(is_paused=True), SiteRules(is_outside_hours=True)])
@pytest.mark.parametrize(
    ("max_versions", "pause_seconds", "expected_result"),
    [(0, 2 * MAX_HOLD_SECONDS, (1, 3)), (5, 1, (1, 3)), (5, MAX_HOLD_SECONDS, (0.5, 2))],
)
def test_pool_waits_for_the_last_box_of_a_paused_site(
    rules, max_versions, pause_seconds, expected_result
):
    site = Site(2, "abc")
    site.submit(max_versions=max_versions, evaluation_box_count=3)
    *leases, revoked_lease = map(site.grant, "abc")
    for loss, lease in enumerate(leases):
        site.evaluate(lease, loss)
    site.apply(commands.SetSiteRules("site", rules))
    send_release(site, revoked_lease, "revoked")
    site.deliver_orders(pause_seconds)
    site.apply(commands.SetSiteRules("site", SiteRules()))
    site.evaluate(site.grant("c"), 2)
    site.deliver_orders()

    assert get_result(site.task.versions[0]) == expected_result
    assert site.task.status == ("running" if max_versions else "finished")


@pytest.mark.parametrize(("other_boxes", "box_count"), [("", 4), ("d", 3)])
def test_pool_stops_waiting_for_a_box_that_does_not_decide_the_task(other_boxes, box_count):
    site = Site(2, "abc" + other_boxes)
    for box in other_boxes:
        site.state.boxes[box].site = "other"
    site.submit(max_versions=0, evaluation_box_count=box_count)
    for box in "ab":
        site.evaluate(site.grant(box), 1)
    site.deliver_orders(MAX_HOLD_SECONDS)

    assert get_result(site.task.versions[0]) == (1, 2)


@pytest.mark.parametrize("is_result_late", [False, True])
@pytest.mark.parametrize(("earlier", "later"), [("a", "b"), ("ab", "c"), ("a", "bc"), ("ab", "cd")])
def test_split_leaves_no_box_without_a_pool(earlier, later, is_result_late):
    site, losses = Site(2, earlier + later), dict(zip(earlier + later, (1, 2, 6, 7), strict=False))
    for name in "xy":
        site.submit(name, **FAMILY, evaluation_box_count=len(losses))
    site.compose("x")
    for box in losses:
        site.evaluate(lease := site.grant(box, "x"), 0)
        site.store_sum(lease)
    site.advance(60)
    site.publish("x")
    leases = {box: site.grant(box, "x") for box in earlier}
    for box in () if is_result_late else earlier:
        site.evaluate(leases.pop(box), losses[box])
    site.apply(commands.SplitJob([["x"], ["y"]], "test"))
    for name in "xy":
        for box in later:
            site.evaluate(site.grant(box, name), losses[box])
    for box, lease in leases.items():
        site.evaluate(lease, losses[box])
    site.deliver_orders()

    for task in site.state.tasks.values():
        assert get_result(task.versions[1]) == (sum(losses.values()) / len(losses), len(losses))
        assert task.error_counts == {}
    assert not site.state.evaluation_pools


def test_member_without_held_out_samples_leaves_the_other_pools_complete():
    site = Site(2, "ab")
    for name, box_count in zip("xyz", (2, 2, 0), strict=True):
        site.submit(name, **FAMILY, evaluation_box_count=box_count)
    site.compose("x")
    for box in "ab":
        site.evaluate(site.grant(box, "x"), 1, tasks="x")

    x, y, z = site.state.tasks.values()
    assert (get_result(x.versions[0]), site.get_job("x").evaluators) == ((1, 2), {"a", "b"})
    assert (x.error_counts, y.error_counts, z.error_counts) == ({}, {"evaluate.no_metric": 2}, {})


def test_evaluations_of_two_histories_share_no_pool():
    leases = ("a:1", f"b:{2 * 10**9}", f"a:{10**15 + 1}")
    first, second, restored = (get_pool_id("site", "task", 1, lease) for lease in leases)

    assert first == second != restored


def test_boxes_evaluate_again_after_their_gateway_loses_a_result():
    site = Site(2, "abc")
    site.submit(max_versions=0, evaluation_box_count=3)
    site.evaluate(site.grant("a"), 0)
    site.lose_evaluations()
    site.evaluate(site.grant("b"), 1)
    site.evaluate(site.grant("c"), 2)
    site.deliver_orders(INCOMPLETE_SECONDS)
    for loss, box in enumerate("abc"):
        site.evaluate(site.grant(box), loss)

    assert (get_result(site.task.versions[0]), site.task.status) == ((1, 3), "finished")


@pytest.mark.parametrize(("lost_boxes", "expected_count"), [("a", 2), ("ab", 0)])
def test_training_task_reports_the_lost_results_and_counts_the_others(lost_boxes, expected_count):
    site = Site(2, "abc")
    site.submit(evaluation_box_count=3)
    for box in "abc":
        site.evaluate(site.grant(box), 1.0)
        if box in lost_boxes:
            site.lose_evaluations()
    site.deliver_orders(INCOMPLETE_SECONDS)
    site.deliver_orders(LOST_SECONDS)

    version = site.task.versions[0]
    assert (version.evaluation_count, version.pending_count) == (expected_count, 0)
    assert site.task.error_counts == {"evaluate.no_evaluation": 3 - expected_count}


@pytest.mark.parametrize(("does_return", "expected"), [(True, (1, 3)), (False, (0.5, 2))])
def test_pool_waits_briefly_for_a_box_that_is_reconnecting(does_return, expected):
    site = Site(2, "abc")
    site.submit(evaluation_box_count=3)
    site.report(link.BoxLeft("c", 1, 0.0))
    for loss, box in enumerate("ab"):
        site.evaluate(site.grant(box), loss)
    site.deliver_orders(10)
    if does_return:
        site.join("c")
        site.evaluate(site.grant("c"), 2)
    site.deliver_orders(20)

    assert get_result(site.task.versions[0]) == expected


@pytest.mark.parametrize("has_evaluated", [True, False])
def test_superseded_pool_counts_the_evaluation_of_a_failed_lease(has_evaluated):
    """The gateway has restarted, so the release does not say whether it holds the result."""
    site = Site(2, "abc")
    site.state.boxes["c"].site = "other"
    site.submit(evaluation_box_count=3)
    first, second, other = map(site.grant, "abc")
    site.evaluate(first, 1)
    send_release(site, other, "uploaded")
    site.store_sum(other)
    site.advance(60)
    site.publish()
    if has_evaluated:
        site.evaluate(second, 3, outcome="failed")
    else:
        send_release(site, second, "failed")
    site.deliver_orders()
    version = site.task.versions[0]
    assert is_final(site.task, version) == has_evaluated
    site.deliver_orders(LOST_SECONDS)

    assert (version.evaluation_count, version.pending_count) == (2 * has_evaluated, 0)
    assert not site.state.evaluation_pools


def test_leases_that_a_change_revokes_do_not_hold_back_their_pool():
    site = Site(2, "abcd")
    site.submit(max_versions=0, evaluation_box_count=2)
    revoked = list(map(site.grant, "ab"))
    site.apply(commands.UpdateTask("task", {"config": {"step": 2}}, None))
    site.evaluate(revoked[0], 100.0)
    send_release(site, revoked[1], "revoked")
    for box in "cd":
        site.evaluate(site.grant(box), 1.0)

    assert (get_result(site.task.versions[0]), site.task.status) == ((1, 2), "finished")
    site.deliver_orders()
    assert not site.state.evaluation_pools


def test_pool_passes_on_a_result_that_is_not_finite():
    site = Site(2, "abc")
    site.submit(max_versions=0, evaluation_box_count=3)
    for box, loss in zip("abc", (1.0, math.inf, 3.0), strict=True):
        site.evaluate(site.grant(box), loss)

    assert get_result(site.task.versions[0]) == (2, 3)
    assert site.task.versions[0].evaluation["loss"].non_finite_count == 1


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


@pytest.mark.parametrize(
    ("error_type", "expected"), [("train.KeyError", "reported"), ("evaluate.KeyError", "failed")]
)
def test_failed_training_of_a_member_keeps_the_pooled_evaluation(error_type, expected):
    site = Site(2, "ab")
    for name in "xy":
        site.submit(name, **FAMILY, evaluation_box_count=2)
    site.compose("x")
    lease, _ = (site.grant(box, "x") for box in "ab")
    site.report(link.BoxSent(Release(lease, "uploaded", error_type)))
    site.store_sum(lease)

    assert {pool.boxes["a"] for pool in site.state.evaluation_pools.values()} == {expected}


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

    (deadline,) = create_round_deadlines(site.state).deadlines.values()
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
