"""Bad disks and wrong clocks on real nodes under load, judged by the independent checker."""

import pytest
from independent.checker import find_violations
from independent.scenario import Scenario, run_scenario

pytestmark = pytest.mark.slow


def test_promises_hold_through_bad_disks_and_clock_jumps(tmp_path):
    """Every task also publishes during each fault, or the scenario times out."""
    actions = ("clock_forward", "clock_backward", "slow_disk", "full_disk", "corrupt")
    faults = [(action, "leader") for action in actions]
    record = run_scenario(Scenario(faults, fault_seconds=(1.0, 2.0), box_count=8), tmp_path)
    assert find_violations(record) == {}
