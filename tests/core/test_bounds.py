"""The limits on one box's changes to integer tensors."""

import pytest

from lomara.core import bounds
from lomara.core.state import ManifestEntry, Round
from lomara.protocol.values import IntegerChanges


@pytest.mark.parametrize(
    ("sample_counts", "counters", "tables"),
    [
        ([10, 10, 900_000], [1, 1, 90_000], [0, 0, 0]),
        ([10, 10, 90], [0, 0, 3], [0, 0, 0]),
        ([10, 10, 90_000], [1, 1, 9], [0, 0, 40]),
    ],
)
def test_integers_of_a_large_hospital_are_not_limited(sample_counts, counters, tables):
    sealed = Round(id=1, open_time=0.0, boxes=set("abc"))
    for box, count, counter, table in zip("abc", sample_counts, counters, tables, strict=True):
        sealed.entries.append(ManifestEntry(f"{box}:1", count, 0, count))
        bounds.record_integer_changes(sealed, box, IntegerChanges(counter, table))

    assert bounds.compute_integer_limits(sealed) is None


@pytest.mark.parametrize(
    ("updates", "expected"),
    [
        ([("a", 5, 0), ("b", 4000, 0), ("c", 7, 0)], None),
        ([("a", 5, 0), ("b", 5, 9), ("c", 7, 1)], None),
        ([("a", 5, 0), ("b", 2**32, 9)], None),
        ([("a", 5, 0), ("b", 2**32, 0), ("c", 7, 0)], IntegerChanges(7, 0)),
        ([(box, 5, 10**9 * (box in "ab")) for box in "abcde"], IntegerChanges(5000, 0)),
        ([(box, 5, 40 * (box in "ab")) for box in "abcde"], None),
        ([(box, 5, 10**9 * (box in "abc")) for box in "abcde"], None),
        (
            [("a", 5, 0), ("b", 5, 1), ("c", 7, 0), ("b", 5, 1), ("b", 5, 0)],
            IntegerChanges(5000, 0),
        ),
    ],
)
def test_integer_limits_apply_only_to_a_minority(updates, expected):
    sealed = Round(id=1, open_time=0.0, boxes={box for box, _, _ in updates})
    for box, counter, table in updates:
        weight = 1 / sum(box == other for other, _, _ in updates)
        sealed.entries.append(ManifestEntry(f"{box}:1", 1, 0, weight))
        bounds.record_integer_changes(sealed, box, IntegerChanges(counter, table))

    assert bounds.compute_integer_limits(sealed) == expected
