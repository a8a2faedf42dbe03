"""A job that is entitled to 1.5 slots on six cells, with leases of 100 s."""

import numpy as np
import pytest

from lomara.core.cells.state import RoundCount
from lomara.leadership.cells.frames import JobReport, JobSupply
from lomara.leadership.cells.whole_leases import EntitlementRounder
from lomara.scheduling.supply import Supply

PARTS, SUPPLY = np.full(6, 0.25), Supply(lease_seconds=100.0)


def list_parts(seconds, running_counts, usable_counts=(5,) * 6):
    """Return the cells' parts in each second."""
    rounder = EntitlementRounder("task", len(PARTS), 0.0)
    reports = [
        JobReport(RoundCount(), JobSupply(1.0, 5, 5.0, 0.0, running), 0, usable, running)
        for running, usable in zip(running_counts, usable_counts, strict=True)
    ]
    parts = np.array([rounder.round_parts(PARTS, SUPPLY, reports, x + 1.0) for x in range(seconds)])
    assert parts.sum(axis=1) == pytest.approx(PARTS.sum())
    return parts


def test_entitlement_follows_the_leases():
    assert list_parts(100, [0, 1, 0, 0, 1, 0])[-1].tolist() == [0, 0.75, 0, 0, 0.75, 0]


def test_missing_lease_is_owed_by_one_cell_at_a_time():
    parts = list_parts(600, [1, 0, 0, 0, 0, 0], usable_counts=[5, 5, 5, 5, 5, 0])

    assert (np.sort(parts)[:, -2:] == [0.5, 1.0]).all()
    assert parts.mean(axis=0) == pytest.approx([1, 0.125, 0.125, 0.125, 0.125, 0], abs=0.03)


def test_entitlement_leaves_a_cell_that_keeps_renewing_its_lease():
    assert list_parts(1100, [1, 0, 0, 0, 0, 0])[-1, 0] == 0
