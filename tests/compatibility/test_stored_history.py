"""The verdict on a history that release 9d0441e recorded, in which box sim-0 sends outliers."""

import lzma
from pathlib import Path

import pytest
from msgspec.structs import replace

from lomara.verification import history
from lomara.verification.report import create_report

ARCHIVE_PATH = Path(__file__).parent / "release-9d0441e" / "history.jsonl.xz"


@pytest.fixture
def events(tmp_path):
    path = tmp_path / "history.jsonl"
    path.write_bytes(lzma.decompress(ARCHIVE_PATH.read_bytes()))
    return list(history.read_history(path))


def evaluate_exactly_once(events):
    return create_report(events, include_bound=False).promises["exactly_once"]


def find_claim(events, line_type):
    return next(event for event in events if isinstance(event, line_type) and event.outliers)


def test_true_outliers_break_no_promise(events):
    report = create_report(events, include_bound=False)

    assert find_claim(events, history.VersionPublished).outliers == ["sim-0:2"]
    assert not report.is_broken
    assert report.promises["exactly_once"].verdict == "kept"


def test_ordinary_update_that_a_manifest_discounts_is_a_violation(events):
    version = find_claim(events, history.VersionPublished)
    index = version.leases.index("sim-1:2")
    version.outliers = [*version.outliers, "sim-1:2"]
    version.total_weight -= version.weights[index]
    version.weights[index] = 1e-9
    version.sketch = None  # The model would match these weights.

    (violation,) = evaluate_exactly_once(events).violations

    assert "lease sim-1:2 is no outlier" in violation


def test_ordinary_update_that_a_pending_list_discounts_is_a_violation(events):
    find_claim(events, history.Pending).outliers = ["sim-1:1"]

    (violation,) = evaluate_exactly_once(events).violations

    assert "waiting stopped with waiting updates from 6 boxes" in violation


@pytest.mark.parametrize(
    ("line_type", "missing_field", "expected_count"),
    [
        (history.LeaseEnd, "sketch", 6),
        (history.LeaseEnd, "sample_count", 6),
        (history.LeaseStart, "base_versions", 5),
        (history.VersionPublished, "weights", 5),
    ],
)
def test_claims_without_evidence_are_named(events, line_type, missing_field, expected_count):
    for index, event in enumerate(events):
        if isinstance(event, history.VersionPublished):
            event.sketch = None
        if isinstance(event, line_type):
            events[index] = replace(event, **{missing_field: None})

    result = evaluate_exactly_once(events)

    assert result.verdict == "not evaluated"
    assert f"{expected_count} outliers, such as lease sim-0:2" in result.reason
