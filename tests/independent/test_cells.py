"""The short form of the independent check, on two cells."""

import pytest

from independent import checker
from independent.scenario import Scenario, run_scenario

FAULTS = [
    ("kill_leader", "1"),
    ("partition", "cell_leader"),
    ("pause_leader", "0"),
    ("move", "site1"),
]


@pytest.mark.slow
def test_promises_hold_across_cells(tmp_path) -> None:
    scenario = Scenario(
        FAULTS, fault_seconds=(1.0, 2.0), cell_count=2, box_count=4, other_box_count=4
    )

    record = run_scenario(scenario, tmp_path)

    assert checker.find_violations(record) == {}
    # Neither site has this task's minimum alone.
    for version in record.versions["wide"][1:]:
        sites = {record.leases[update["lease"]].site for update in version.manifest["updates"]}
        assert sites == {"north", "site1"}
