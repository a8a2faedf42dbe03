"""Merged tasks that a site's rule stops although its boxes could train them."""

import pytest
from support.evaluations import Site, send_release
from support.min_boxes import declare_min_boxes
from support.scenario import FAMILY, Scenario

from lomara.core.commands import ChangeTask, SetSiteRules, SplitJob
from lomara.core.leases.lifecycle import find_lease, get_answer
from lomara.protocol.eligibility import is_job_offered
from lomara.protocol.link import ReserveMembers
from lomara.protocol.site_api import SiteRules


def test_inherited_updates_do_not_wait_for_a_box_that_cannot_join_their_sum():
    site = Site(2, "abc")
    for name in "xy":
        site.submit(name, min_updates=3, **FAMILY)
    site.compose("x")
    leases = [site.grant(box, "x") for box in "ab"]
    for lease in leases:
        send_release(site, lease, "uploaded")

    site.apply(SplitJob([["x"], ["y"]]))
    later_leases = [site.grant("c", "x")]
    site.advance(60)

    [reply] = site.report(ReserveMembers("sum", leases, True, may_defer=True))
    assert (reply.is_deferred, reply.excluded) == (False, leases)
    assert all(get_answer(site.state, lease) for lease in leases)
    later_leases += [site.grant(box, "x") for box in "ab"]
    assert not site.is_deferred(later_leases)
    site.store_sum(*later_leases)
    assert site.publish("x") == later_leases


@pytest.mark.parametrize("is_third_box_leased", [False, True])
def test_inherited_updates_that_the_round_can_use_are_kept(is_third_box_leased):
    """They wait only for a lease from before the split, which can join them."""
    site = Site(2, "abc" if is_third_box_leased else "abcd")
    for name in "xy":
        site.submit(name, min_updates=3 if is_third_box_leased else 4, **FAMILY)
    site.compose("x")
    leases = [site.grant(box, "x") for box in ("abc" if is_third_box_leased else "ab")][:2]
    for lease in leases:
        send_release(site, lease, "uploaded")

    site.apply(SplitJob([["x"], ["y"]]))

    assert site.is_deferred(leases) == is_third_box_leased


def test_group_has_enough_eligible_boxes_for_its_inherited_min_boxes():
    scenario = Scenario()
    for box in "abc":
        declare_min_boxes(scenario, box, 3)
    scenario.submit("x", min_updates=3, **FAMILY)
    scenario.submit("y", min_updates=1, **FAMILY)
    scenario.compose("x")
    scenario.upload(scenario.grant("a", "x"))
    scenario.join("d")

    scenario.apply(SplitJob([["x"], ["y"]]))
    scenario.compose("y")
    job = scenario.get_job("y")
    for box in "bcd":
        if is_job_offered(scenario.state.boxes[box].capacity, job.spec, job.tenants, job.tasks):
            scenario.upload(scenario.grant(box, "y"))
    scenario.advance(60)

    assert job.sealed_round.box_count >= 3
    scenario.report(scenario.create_aggregation_report("y"))
    assert job.spec.min_updates == 1


def merge_tenants():
    """Merge north/x, north/z and south/y, so that the distinct tenants do not match the tasks."""
    scenario = Scenario()
    for name in "xz":
        scenario.submit(name, tenant="north", merge_tenants=("south",), **FAMILY)
    scenario.submit("y", tenant="south", merge_tenants=("north",), **FAMILY)
    scenario.compose("x")
    return scenario, find_lease(scenario.state, scenario.grant("a", "x"))


@pytest.mark.parametrize("groups", [None, [["x"], ["z", "y"]]])
@pytest.mark.parametrize("tenant", ["north", "south", "other"])
@pytest.mark.parametrize("task", "xyz")
def test_withdrawal_spares_a_merged_task_of_another_tenant_with_that_name(task, tenant, groups):
    scenario, lease = merge_tenants()
    if groups:
        scenario.apply(SplitJob(groups))

    scenario.apply(SetSiteRules("site", SiteRules(withdrawals=(f"{tenant}/{task}",))))

    is_allowed = scenario.state.tasks[task].spec.tenant != tenant
    job, capacity = scenario.get_job(task), scenario.state.boxes["b"].capacity
    assert lease.running == is_allowed
    assert is_job_offered(capacity, job.spec, job.tenants, job.tasks) == is_allowed


@pytest.mark.parametrize("tenant", ["north", "south"])
def test_withdrawal_matches_the_tenant_of_a_deleted_member_of_a_lease(tenant):
    scenario, lease = merge_tenants()
    scenario.upload(scenario.grant("b", "x"))
    for action in ("cancel", "delete"):
        scenario.apply(ChangeTask("y", action))

    scenario.apply(SetSiteRules("site", SiteRules(withdrawals=(f"{tenant}/y",))))

    assert lease.running == (tenant == "north")
