"""A cluster keeps serving through restarts while one of its three coordinators awaits repair."""

from pathlib import Path

import pytest

from independent import checker
from independent.scenario import Scenario, run_scenario

pytestmark = pytest.mark.slow


def test_no_update_is_lost_or_doubled_when_each_survivor_restarts_on_an_old_disk(
    tmp_path: Path,
) -> None:
    record = run_scenario(Scenario([("repair", "partition old_rollback")], box_count=8), tmp_path)
    assert not checker.find_violations(record)
