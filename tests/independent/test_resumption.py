"""The promises hold for uploads that continue from the spool of a restarted node."""

import pytest

from independent import checker
from independent.scenario import create_resumption_scenario, run_scenario

FAULTS = [("kill", "all"), ("power_loss", "all"), ("kill", "all"), ("rolling_restart", "")]


@pytest.mark.slow
def test_resumed_uploads_count_once_and_with_their_own_bytes(tmp_path):
    record = run_scenario(create_resumption_scenario(FAULTS, box_count=16), tmp_path)

    assert checker.find_violations(record) == {}
    assert checker.count_resumptions(record) > 0
