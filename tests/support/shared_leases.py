"""A lease from before a split."""

from support.families import create_family

from lomara.core import commands


def create_trained_family(**keys_by_task):
    scenario = create_family(**keys_by_task)
    scenario.upload(scenario.grant("a", "x"))
    scenario.publish("x")
    return scenario


def create_shared_lease(**keys_by_task):
    """Return a lease on version 1 that was granted before the split of x and y."""
    scenario = create_trained_family(**keys_by_task)
    lease_id = scenario.grant("a", "x")
    scenario.apply(commands.SplitJob([["x"], ["y"]]))
    return scenario, scenario.state.boxes["a"].leases[lease_id]
