"""Since when a site's box is offline."""

from support.scenario import Scenario

from lomara.coordinator.api.operations.sites import _describe_box
from lomara.core.commands import SetWallTime
from lomara.protocol.link import BoxLeft


def test_outage_of_the_cluster_does_not_move_the_offline_time():
    scenario, wall_time = Scenario(), 1.8e9
    scenario.apply(SetWallTime(wall_time))
    scenario.report(BoxLeft("a", 1, 0.0))

    scenario.apply(SetWallTime(wall_time + 3600))  # Cluster time stood still for an hour.

    assert _describe_box(scenario.state, "a", False).offline_wall_time == wall_time
