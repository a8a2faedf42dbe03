"""Rounds that one commit publishes. No case with cells, gateways or stale updates has one."""

import pytest

from differential.comparison import list_differences
from differential.features import create_case, list_absent_features
from differential.run import run_case

# A worker holds a sum for only 0.5 s, so an overloaded machine has no such round.
pytestmark = [pytest.mark.slow, pytest.mark.exclusive]

ROWS = [
    {"encoding": "quantized", "optimizer": "fedadam", "staleness": "complete", "work": "elastic"},
    {"optimizer": "fedavgm", "merging": "merged", "sample_limit": "capped", "failover": "failover"},
]


@pytest.mark.parametrize("levels", ROWS, ids=lambda levels: "-".join(levels.values()))
def test_versions_and_metrics_equal_the_reference(levels, tmp_path):
    record = run_case(create_case(levels, seed=ROWS.index(levels)), tmp_path)

    assert list_differences(record) == []
    assert list_absent_features(levels, record) == []
    # Such a round becomes due with the commit that publishes it.
    assert any(
        x.info["due_time"] == x.info["publish_time"]
        for x in record.list_versions()
        if x.info["number"]
    )
