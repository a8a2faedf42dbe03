"""The best version, when the boxes in a min_sum_size mean change."""

import pytest
from support.evaluations import Site, list_pending, send_release

from lomara.core import commands
from lomara.core.evaluations.state import MEMBER_TIMEOUT_SECONDS
from lomara.core.tasks.retention import find_best_version
from lomara.protocol import link


def run_task(losses, offset, offline_numbers, change_number=None, **keys):
    """Box c adds `offset` to each version's loss, and is offline for offline_numbers."""
    site = Site(2, "abc")
    site.submit(evaluation_box_count=3, best_metric="loss", target_updates=1, **keys)
    for number, loss in enumerate(losses):
        is_offline = site.state.boxes["c"].worker is None
        if number in offline_numbers and not is_offline:
            site.report(link.BoxLeft("c", 1, 0.0))
            site.advance(60)
        elif number not in offline_numbers and is_offline:
            site.join("c")
            site.advance(60)
        if number == change_number:
            site.apply(commands.UpdateTask("task", {"config": {"threshold": 2}}, None))
        if number:
            lease = site.grant("a")
            send_release(site, lease, "uploaded")
            site.report(link.SumStored(site.create_blob(), [link.Update(lease, 10, 10, 1.0, {})]))
            site.report(site.create_aggregation_report())
        for _ in range(5):
            site.deliver_orders(2)
            for box, (pending_number, *_) in list_pending(site).items():
                value = losses[pending_number] + offset * (box == "c")
                site.hold_evaluation(box, value, version=pending_number)
        site.advance(MEMBER_TIMEOUT_SECONDS + 1)
        expected_count = 2 if number in offline_numbers else 3
        assert site.task.versions[number].evaluation_count == expected_count, (number, loss)
    return site.task


@pytest.mark.parametrize(
    ("losses", "offset", "offline_numbers", "expected_best", "expected_skipped"),
    [
        pytest.param([2, 1, 2, 3, 4, 5], 30, {3, 4}, 1, [3], id="hard-box-is-away"),
        pytest.param([2, 1, 2, 3, 4, 0], 30, {3, 4}, 5, [3], id="better-after-its-return"),
        pytest.param([5, 4, 3, 2, 1, 2], 30, {2, 3, 4, 5}, 4, [2], id="hard-box-is-gone"),
        pytest.param([5, 4, 90, 80, 70], 30, {2, 3, 4}, 1, [2, 3, 4], id="diverges-at-the-change"),
        pytest.param([9, 8, 7, 6, 1], -12, {2, 3, 4}, 4, [2, 3], id="easy-box-is-gone"),
        pytest.param([9, 8, 7, 6, 5, 4, 3], 30, {2, 3, 4}, 6, [2], id="improves-throughout"),
        pytest.param([9, 8, 8, 6, 5, 7, 6], 30, {2, 3, 4}, 4, [2, 5, 6], id="best-in-the-outage"),
        pytest.param([9, 8, 7, 6, 90, 80], 30, {2, 3}, 3, [2, 4, 5], id="diverges-at-its-return"),
        pytest.param([9, 8, 7, 6, 5, 4, 3, 2], 30, {1, 2, 4, 5}, 7, [1, 4], id="two-outages"),
    ],
)
def test_means_of_different_boxes_are_not_compared(
    losses, offset, offline_numbers, expected_best, expected_skipped
):
    task = run_task(losses, offset, offline_numbers)

    assert find_best_version(task).number == expected_best
    assert task.evaluation_record.skipped_numbers == expected_skipped


def test_task_still_stops_early_after_a_box_is_gone():
    task = run_task([2, 1, 2, 3], 30, {2, 3}, early_stopping_versions=1)

    assert (find_best_version(task).number, task.stop_version) == (1, 3)


def test_means_of_different_settings_are_not_compared():
    task = run_task([12, 11, 12, 3, 4], 0, set(), change_number=3)

    assert (find_best_version(task).number, task.evaluation_record.skipped_numbers) == (1, [3])


def test_task_stops_early_on_a_plateau_that_cannot_be_compared():
    task = run_task([2, 1, 9, 8, 7, 7.5, 7.5], 0, set(), change_number=2, early_stopping_versions=2)

    assert (find_best_version(task).number, task.stop_version) == (1, 6)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="16.78")
def test_best_version_is_found_while_an_easy_box_is_away():
    task = run_task([9, 8, 7, 6, 5, 7], -30, {2, 3, 4})

    assert find_best_version(task).number == 4
