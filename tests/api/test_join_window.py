"""The joins and departures that a leader lets its workers send."""

from lomara.coordinator.replication.join_window import (
    INITIAL_TOTAL_COUNT,
    MAX_COUNT,
    MIN_TOTAL_COUNT,
    JoinWindow,
)
from lomara.protocol.link import BoxLeft, ReportFrame

LINK_COUNT = 10


def run_batches(window, batch_count, is_used, wait_seconds):
    count = 0
    for _ in range(batch_count):
        reports = [BoxLeft("box", 1, 0.0)] * (count if is_used else 1)
        window.record_frame(ReportFrame(1, reports), wait_seconds)
        count = window.finish_batch(LINK_COUNT)
    return count


def test_window_grows_while_it_is_used_and_shrinks_while_frames_wait():
    window = JoinWindow()

    assert run_batches(window, 25, is_used=True, wait_seconds=0.0) == MAX_COUNT
    assert run_batches(window, 6, is_used=True, wait_seconds=0.5) == MIN_TOTAL_COUNT / LINK_COUNT


def test_unused_window_returns_to_a_size_that_all_links_can_use_at_once():
    window = JoinWindow()
    run_batches(window, 25, is_used=True, wait_seconds=0.0)

    count = run_batches(window, 30, is_used=False, wait_seconds=0.0)

    assert count == INITIAL_TOTAL_COUNT / LINK_COUNT
