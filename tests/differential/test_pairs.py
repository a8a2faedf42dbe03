"""Every pair of features. Each case has its own cluster, so `pytest -n` can divide them."""

import os
from itertools import combinations

import pytest

from differential.comparison import list_differences
from differential.covering import create_covering_array
from differential.features import FACTORS, create_case, list_absent_features
from differential.run import run_case

# It selects the covering array, the models, the data and the timing of the events.
SEED = int(os.environ.get("LOMARA_DIFFERENTIAL_SEED", "0"))
ROWS = create_covering_array(FACTORS, SEED)


def test_rows_cover_every_pair():
    for first, second in combinations(FACTORS, 2):
        pairs = {(row[first], row[second]) for row in ROWS}
        assert len(pairs) == len(FACTORS[first]) * len(FACTORS[second])


@pytest.mark.slow
@pytest.mark.parametrize("levels", ROWS, ids=lambda levels: "-".join(levels.values()))
def test_versions_and_metrics_equal_the_reference(levels, tmp_path):
    record = run_case(create_case(levels, 1000 * SEED + ROWS.index(levels)), tmp_path)

    assert list_differences(record) == []
    assert list_absent_features(levels, record) == []
