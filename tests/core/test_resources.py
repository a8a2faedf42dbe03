"""The state machine grants no lease beyond a box's memory and GPUs."""

import pytest
from support.scenario import FAMILY, WORKER, Scenario

from lomara.core import commands
from lomara.core.leases.resources import compute_free_resources
from lomara.protocol import link
from lomara.protocol.box import Capacity, Hello, Release
from lomara.protocol.errors import LomaraError
from lomara.protocol.resources import Resources


def join_box(scenario, running=(), **resources):
    features = ("queued_grants",)
    keys = {"max_suspended_leases": 2, "features": features, **resources}
    capacity = Capacity(3, 8.0, 20.0, 50.0, ("data",), ("trainer",), **keys)
    hello = Hello(1, "a", scenario.site, capacity, list(running), [])
    return scenario.report(link.BoxJoined(2, hello))


def create_scenario(declared, **tasks):
    scenario = Scenario()
    join_box(scenario, **declared)
    for name, keys in tasks.items():
        scenario.submit(name, **keys)
    return scenario


@pytest.mark.parametrize(("key", "declared", "needed"), [("gpus", 3, 2), ("memory_mb", 999, 500)])
def test_suspended_lease_keeps_its_resources_until_its_release(key, declared, needed):
    scenario = create_scenario({key: declared}, first={key: needed}, second={key: needed}, small={})
    lease = scenario.grant("a", "first")
    scenario.apply(commands.ChangeSlices("a", {lease: 0.0}))

    with pytest.raises(LomaraError, match="too little free memory or too few free GPUs"):
        scenario.grant("a", "second")
    scenario.grant("a", "small")
    scenario.apply(commands.PreemptLease(lease))
    with pytest.raises(LomaraError, match="too little free memory"):
        scenario.grant("a", "second")
    scenario.report(link.BoxSent(Release(lease, "revoked")))
    scenario.grant("a", "second")


def test_box_without_a_declaration_gets_no_lease_that_needs_a_resource():
    scenario = create_scenario({}, task={"memory_mb": 1})
    with pytest.raises(LomaraError, match="the box lacks"):
        scenario.grant("a")


def test_queued_lease_shares_the_resources_of_its_predecessor():
    tasks = {"first": {"gpus": 1}, "wide": {"gpus": 2}, "other": {"gpus": 1}}
    scenario = create_scenario({"gpus": 2}, **tasks)
    predecessor = scenario.grant("a", "first")
    grant = commands.GrantLease("a", scenario.get_job("wide").name, 1, 1.0, 5.0, 180, 1.0, WORKER)
    grant.predecessor_id = predecessor
    other = scenario.grant("a", "other")

    with pytest.raises(LomaraError, match="the memory or the GPUs exceed"):
        scenario.apply(grant)
    scenario.report(link.BoxSent(Release(other, "revoked")))
    scenario.apply(grant)

    with pytest.raises(LomaraError, match="too few free GPUs"):
        scenario.grant("a", "other")


def test_lower_declaration_revokes_only_the_youngest_lease_with_that_resource():
    scenario = create_scenario({"gpus": 2}, first={"gpus": 1}, second={"gpus": 1}, small={})
    leases = [scenario.grant("a", name) for name in ("first", "second", "small")]

    orders = join_box(scenario, leases, gpus=1)

    (welcome,) = (order for order in orders if isinstance(order, link.WelcomeBox))
    assert welcome.revoked == [leases[1]]
    assert compute_free_resources(scenario.state.boxes["a"]) == Resources(0, 0)


def test_merged_job_needs_the_largest_amounts_of_its_members():
    tasks = {"first": {"gpus": 1, "memory_mb": 100}, "second": {"memory_mb": 300}}
    scenario = create_scenario({}, **{name: keys | FAMILY for name, keys in tasks.items()})
    assert scenario.get_job("first").spec.resources == Resources(memory_mb=300, gpus=1)
