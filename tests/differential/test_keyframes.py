"""A model of 1 MB or more starts with a keyframe. The models of the other cases are smaller."""

import pytest

from differential import workload
from differential.comparison import list_differences
from differential.features import create_case, kill_leader, list_absent_features
from differential.reference import get_keyframe_steps
from differential.run import run_case

pytestmark = pytest.mark.slow

LEVELS = {
    "encoding": "quantized",
    "optimizer": "fedavgm",
    "gateways": "gateway",
    "work": "elastic",
    "local_tensors": "personal",
    "fork": "forked",
}


def test_versions_equal_the_reference_after_a_failover_in_round_1(tmp_path, monkeypatch):
    monkeypatch.setattr(workload, "TABLE_SIZE", 300_000)
    record = run_case(create_case(LEVELS, seed=1, upload_events={0: kill_leader}), tmp_path)

    assert list_differences(record) == []
    assert list_absent_features(LEVELS, record) == []
    assert all("table" in get_keyframe_steps(task.versions[1]) for task in record.tasks.values())
