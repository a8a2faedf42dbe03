"""The pairs' sites are too small for a min_sum_size that admits `bfloat16` or `int8` updates."""

import pytest

from differential import comparison, run
from differential.comparison import list_differences
from differential.features import create_case, list_absent_features
from differential.workload import SITES

NORTH_BOXES = tuple(f"north-{index}" for index in range(8))


@pytest.mark.slow
@pytest.mark.parametrize("encoding", ["bfloat16", "int8"])
def test_pooled_sums_of_rounded_updates_equal_the_reference(encoding, tmp_path, monkeypatch):
    monkeypatch.setitem(SITES, "north", NORTH_BOXES)
    for module in (comparison, run):
        monkeypatch.setattr(module, "BOX_NAMES", NORTH_BOXES + SITES["south"])
    levels = {"encoding": encoding}
    policies = {"north": {"min_sum_size": len(NORTH_BOXES)}}
    case = create_case(levels, seed=0, version_count=4, node_count=1, gateway_policies=policies)

    record = run.run_case(case, tmp_path)

    assert not record.has_small_sums
    assert record.gateway_sums and all(x == set(NORTH_BOXES) for x in record.gateway_sums)
    assert list_differences(record) == []
    assert list_absent_features(levels, record) == []
