"""Writes precede a backlog of grants for a burst, and never for long."""

import pytest

from lomara.coordinator.replication.write_priority import (
    BUDGET_FRACTION,
    HOLD_SECONDS,
    MAX_BUDGET_SECONDS,
    WritePriority,
)

STEP_SECONDS = 0.05


def run_writes(priority, start_time, seconds, has_backlog):
    """Return the seconds for which a continuous stream of writes had priority."""
    active_count = 0
    for step in range(round(seconds / STEP_SECONDS)):
        priority.record_write(now := start_time + step * STEP_SECONDS)
        priority.update(now, has_backlog)
        active_count += priority.is_active
    return active_count * STEP_SECONDS


def test_sustained_writes_keep_only_a_fraction_of_a_busy_leader():
    priority = WritePriority()

    assert run_writes(priority, 0, MAX_BUDGET_SECONDS, has_backlog=True) == MAX_BUDGET_SECONDS
    run_writes(priority, MAX_BUDGET_SECONDS, 10, has_backlog=True)

    active_seconds = run_writes(priority, MAX_BUDGET_SECONDS + 10, 600, has_backlog=True)
    assert active_seconds == pytest.approx(BUDGET_FRACTION * 600, rel=0.05)


def test_writes_to_an_idle_leader_use_no_budget_and_their_priority_ends():
    priority = WritePriority()

    assert run_writes(priority, 0, 600, has_backlog=False) == 600

    priority.update(600 + HOLD_SECONDS, has_backlog=True)
    assert not priority.is_active
