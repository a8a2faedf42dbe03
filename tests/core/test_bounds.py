"""The corrections of a sealed round that has an outlier."""

from types import SimpleNamespace

import pytest

from lomara.core import bounds
from lomara.core.state import ManifestEntry, Round
from lomara.protocol.values import IntegerChanges


def compute_divisor(updates, model_norm=0.0, max_update_norm=None, max_sample_count=None):
    """`updates` holds (sample_count, norm) pairs."""
    spec = SimpleNamespace(max_update_norm=max_update_norm, max_sample_count=max_sample_count)
    job = SimpleNamespace(spec=spec, model_norm=model_norm, max_update_norm=1000.0)
    sealed = Round(
        id=1,
        open_time=0.0,
        entries=[ManifestEntry("box:1", count, 0, count) for count, _ in updates],
        norms=[norm for _, norm in updates],
        total_weight=sum(count for count, _ in updates),
    )
    return bounds.compute_divisor(job, sealed)


@pytest.mark.parametrize(
    ("updates", "options"),
    [
        ([(10, 1.0)] * 99 + [(500, 20.0)], {}),
        ([(10, 1.0)] * 9 + [(100_000, 15.0)], {}),
        ([(10, 1.0)] * 99 + [(1, 900.0)], {}),
        ([(10, 1.0)] * 9 + [(100_000, 90.0)], {"model_norm": 200.0}),
        ([(10, 0.0), (10, 0.0), (10, 5.0)], {}),
        ([(10, 1.0), (100_000, 900.0)], {}),
        ([(1, 1.0)] * 99 + [(900, 99.0)], {"max_update_norm": 100.0, "max_sample_count": 1000}),
    ],
)
def test_uneven_updates_get_the_exact_weighted_mean(updates, options):
    assert compute_divisor(updates, **options) == sum(count for count, _ in updates)


def test_update_at_the_initial_bounds_moves_the_model_like_one_at_the_later_bounds():
    divisor = compute_divisor([(10, 1.0)] * 950 + [(100_000, 1000.0)])

    assert 100_000 * 1000.0 / divisor == pytest.approx(20.0 * 500 / (9500 + 500))


def test_divisor_stays_finite():
    assert compute_divisor([(1, 5e-324)] * 2 + [(1, 1e15)]) == bounds.MAX_DIVISOR


@pytest.mark.parametrize(
    ("updates", "expected"),
    [
        ([("a", 5, 0), ("b", 4000, 0), ("c", 7, 0)], None),
        ([("a", 5, 0), ("b", 5, 9), ("c", 7, 1)], None),
        ([("a", 5, 0), ("b", 2**32, 9)], None),
        ([("a", 5, 0), ("b", 2**32, 0), ("c", 7, 0)], IntegerChanges(7000, 0)),
        (
            [("a", 5, 0), ("b", 5, 1), ("c", 7, 0), ("b", 5, 1), ("b", 5, 0)],
            IntegerChanges(5000, 0),
        ),
    ],
)
def test_integer_limits_apply_only_to_a_single_outlier(updates, expected):
    sealed = Round(id=1, open_time=0.0, boxes={box for box, _, _ in updates})
    for box, counter, table in updates:
        bounds.record_integer_changes(sealed, box, IntegerChanges(counter, table))

    assert bounds.compute_integer_limits(sealed) == expected
