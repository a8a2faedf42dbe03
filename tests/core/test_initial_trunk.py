"""A merged job starts from the trunk of its first submitted task, which is job.tasks[0]."""

import pytest
from support.lease_states import apply_actions
from support.scenario import FAMILY, Scenario

from lomara.core import commands


@pytest.mark.parametrize("action", ["pause", "cancel"])
def test_first_member_supplies_the_trunk_after_it_rejoins(action):
    scenario = Scenario()
    for name in "yx":
        scenario.submit(name, merge_size=3, **FAMILY)
    apply_actions(scenario, action, "resume", task="y")
    scenario.submit("z", merge_size=3, **FAMILY)

    assert scenario.get_job("x").tasks == ("y", "x", "z")


def test_order_of_a_split_before_any_lease_does_not_select_the_trunk():
    scenario = Scenario()
    for name in "xyz":
        scenario.submit(name, **FAMILY)
    scenario.apply(commands.SplitJob([["z", "y"], ["x"]]))

    assert (scenario.get_job("y").tasks, scenario.get_job("y").trunk_id) == (("y", "z"), None)
