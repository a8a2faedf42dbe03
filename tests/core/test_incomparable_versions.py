"""The best version, when the boxes in a min_sum_size mean change."""

import random

import pytest
from support.evaluations import Site, list_pending, send_release

from lomara.core import commands
from lomara.core.evaluations.pending import list_undecided_numbers
from lomara.core.evaluations.ranking import (
    MAX_INCOMPARABLE_VERSION_COUNT,
    list_incomparable_numbers,
)
from lomara.core.evaluations.state import MEMBER_TIMEOUT_SECONDS
from lomara.core.tasks.retention import find_best_version, list_versions
from lomara.protocol import link
from lomara.protocol.values import parse_lease_id

NEW_CONFIG = {"config": {"threshold": 2}}


def run_versions(losses, offsets, offline_boxes, changes, has_backlog=False, **keys):
    """Each box adds its offset to the loss. offline_boxes and `changes` are by version."""
    site = Site(2, list(offsets))
    keys = {"best_metric": "loss", "target_updates": 1, "retain_versions": 1} | keys
    site.submit(evaluation_box_count=len(offsets), **keys)
    for number, loss in enumerate(losses):
        if site.task.has_ended:
            break
        expected_offline = offline_boxes.get(number, ())
        for box in offsets:
            is_offline = site.state.boxes[box].worker is None
            if box in expected_offline and not is_offline:
                site.report(link.BoxLeft(box, 1, 0.0))
            elif box not in expected_offline and is_offline:
                site.join(box)
        site.advance(1 if has_backlog else 60)
        if number in changes:
            site.apply(commands.UpdateTask("task", changes[number], None))
        if number:
            lease = site.grant("a")
            send_release(site, lease, "uploaded")
            site.report(link.SumStored(site.create_blob(), [link.Update(lease, 10, 10, 1.0, {})]))
            site.report(site.create_aggregation_report())
        for _ in range(20 if has_backlog and number == min(offline_boxes) else 5):
            site.deliver_orders(2)
            for box, (pending_number, *_) in list_pending(site).items():
                value = losses[pending_number] + offsets[box]
                site.hold_evaluation(box, value, version=pending_number)
        if not has_backlog or number == len(losses) - 1:
            site.advance(MEMBER_TIMEOUT_SECONDS + 1)
        expected_count = len(offsets) - len(expected_offline)
        assert site.task.versions[number].evaluation_count == expected_count, (number, loss)
    pairs = [(mean.version, x.lease) for mean in site.released_means for x in mean.evaluations]
    assert len(pairs) == len({(number, parse_lease_id(lease)[0]) for number, lease in pairs})
    assert list_undecided_numbers(site.state, site.task) == []
    return site.task


def run_task(losses, offset, offline_numbers, change_number=None, **keys):
    """Box c adds `offset` to each version's loss, and is offline for offline_numbers."""
    offline_boxes, changes = dict.fromkeys(offline_numbers, "c"), {change_number: NEW_CONFIG}
    return run_versions(losses, {"a": 0, "b": 0, "c": offset}, offline_boxes, changes, **keys)


def get_outcome(task):
    """Return the best version and the incomparable ones, which must have their models."""
    numbers = list_incomparable_numbers(task)
    assert all(task.find_version(number).model_id for number in numbers)
    return find_best_version(task).number, numbers


def create_churn(version_count):
    """Return 40 boxes' offsets, and another offline box for each version."""
    offsets = {"a": 0.0} | {f"box{index}": index % 5 / 2 for index in range(39)}
    return offsets, {number: [f"box{number}"] for number in range(1, version_count)}


@pytest.mark.parametrize(
    ("losses", "offset", "offline_numbers", "expected_best", "expected_incomparable"),
    [
        pytest.param([2, 1, 2, 3, 4, 5], 30, {3, 4}, 1, [3], id="hard-box-is-away"),
        pytest.param([2, 1, 2, 3, 4, 0], 30, {3, 4}, 5, [3], id="better-after-its-return"),
        pytest.param([5, 4, 3, 2, 1, 2], 30, {2, 3, 4, 5}, 4, [1], id="hard-box-is-gone"),
        pytest.param([5, 4, 90, 80, 70], 30, {2, 3, 4}, 1, [4], id="diverges-at-the-change"),
        pytest.param([9, 8, 7, 6, 1], -12, {2, 3, 4}, 4, [1], id="easy-box-is-gone"),
        pytest.param([9, 8, 7, 6, 5, 4, 3], 30, {2, 3, 4}, 6, [4], id="improves-throughout"),
        pytest.param([9, 8, 8, 6, 5, 7, 6], 30, {2, 3, 4}, 4, [6], id="best-in-the-outage"),
        pytest.param([9, 8, 7, 6, 90, 80], 30, {2, 3}, 3, [1], id="diverges-at-its-return"),
        pytest.param([9, 8, 7, 6, 5, 4, 3, 2], 30, {1, 2, 4, 5}, 7, [5], id="two-outages"),
        pytest.param([49, 48, 47, 46, 45, 47], -24, {2, 3, 4}, 4, [5], id="easy-box-is-away"),
        pytest.param([50, 30, 29, 28, 27], 30, {1, 2}, 4, [2], id="hard-box-returns"),
        pytest.param([50, 30, 29, 28, 27], -30, {2, 3, 4}, 4, [1], id="easy-box-leaves"),
    ],
)
def test_means_of_different_boxes_are_not_compared(
    losses, offset, offline_numbers, expected_best, expected_incomparable
):
    task = run_task(losses, offset, offline_numbers)

    assert get_outcome(task) == (expected_best, expected_incomparable)
    assert task.evaluation_record.skipped_numbers == []


def test_comparable_version_releases_the_model_of_an_incomparable_one():
    task = run_task([2, 1, 2, 4, 5, 3, 6], 30, {3, 5})

    assert get_outcome(task) == (1, [5])
    assert [x.number for x in list_versions(task) if x.model_id] == [1, 5, 6]


def test_task_still_stops_early_after_a_box_is_gone():
    task = run_task([2, 1, 2, 3], 30, {2, 3}, early_stopping_versions=1)

    assert (find_best_version(task).number, task.stop_version) == (1, 3)


def test_means_of_different_settings_are_not_compared():
    assert get_outcome(run_task([12, 11, 12, 3, 4], 0, set(), change_number=3)) == (1, [3])


def test_change_of_settings_that_worsens_the_model_does_not_replace_the_best_version():
    assert get_outcome(run_task([50, 10, 12, 11.5], 0, set(), change_number=2)) == (1, [3])


def test_task_stops_early_on_a_plateau_that_cannot_be_compared():
    task = run_task([2, 1, 9, 8, 7, 7.5, 7.5], 0, set(), change_number=2, early_stopping_versions=2)

    assert (find_best_version(task).number, task.stop_version) == (1, 6)


@pytest.mark.parametrize(
    ("offline_boxes", "changes"),
    [({3: "b"}, {2: NEW_CONFIG}), ({1: "b", 3: "b"}, {1: {"config": {"x": 1}}, 3: NEW_CONFIG})],
)
def test_improving_task_does_not_stop_after_consecutive_changes(offline_boxes, changes):
    losses, offsets = [16, 12, 9, 7, 6, 5.5], {"a": 3, "b": 0, "c": 9}
    task = run_versions(losses, offsets, offline_boxes, changes, early_stopping_versions=1)

    assert (task.versions[-1].number, task.stop_version) == (5, None)


def test_panel_with_other_boxes_for_each_version_finds_the_best_one_and_stops_early():
    losses = [abs(number - 8) + 1 for number in range(16)]
    task = run_versions(losses, *create_churn(len(losses)), {}, early_stopping_versions=3)

    assert (get_outcome(task), task.stop_version) == ((8, [6, 7, 9, 10, 11]), 12)
    assert task.evaluation_record.skipped_numbers == [0, 1, 2, 3, 4, 5, 12]


@pytest.mark.parametrize("expected_best", [11, 12, 13])
def test_backlog_behind_an_offline_box_keeps_the_best_of_its_means(expected_best):
    losses = [50 + abs(number - expected_best) for number in range(18)]
    offline_boxes = dict.fromkeys(range(3, 18), "c")
    task = run_versions(losses, {"a": 0, "b": 0, "c": -9}, offline_boxes, {}, has_backlog=True)

    assert task.evaluation_record.skipped_numbers
    assert get_outcome(task) == (expected_best, [2])


def test_spike_of_the_loss_does_not_distort_later_estimates():
    losses = [9, 8, 1e9, 3e9, 7, 6, 5, 6]
    task = run_versions(losses, *create_churn(len(losses)), {})

    assert get_outcome(task) == (6, [0, 1, 4, 5, 7])


def test_return_to_an_earlier_metric_keeps_its_incomparable_versions():
    changes = {5: {"best_metric": "accuracy"}, 6: {"best_metric": "loss"}}
    offsets, offline_boxes = {"a": 0, "b": 0, "c": 30}, {3: "c", 4: "c"}
    task = run_versions([2, 1, 2, 3, 4, 5, 6], offsets, offline_boxes, changes)

    assert get_outcome(task) == (1, [3])


@pytest.mark.parametrize("seed", range(8))
def test_true_best_version_keeps_its_model_or_is_reported(seed):
    generator = random.Random(seed)
    losses = [generator.uniform(1, 2) for _ in range(14)]
    offsets = {box: generator.uniform(0, 5) for box in "abcde"}
    offline_boxes = {x: generator.sample("bcde", generator.randrange(2)) for x in range(1, 14)}
    changes = {generator.randrange(1, 14): NEW_CONFIG}
    task = run_versions(losses, offsets, offline_boxes, changes)

    best, incomparable = get_outcome(task)
    skipped = task.evaluation_record.skipped_numbers
    assert losses.index(min(losses)) in (best, *incomparable, *skipped)
    assert len(incomparable) == MAX_INCOMPARABLE_VERSION_COUNT or not skipped
    retained = {x.number for x in list_versions(task) if x.model_id}
    assert retained == {best, *incomparable, len(losses) - 1}


# Each has the means -1, -2, 7, 6, 5 and -3, so no rule names the best version of both.
EQUAL_MEANS = [([9, 8, 7, 6, 5, 7], -30), ([-1, -2, 7, 6, 5, -3], 0)]


@pytest.mark.parametrize(("losses", "offset"), EQUAL_MEANS)
def test_both_possible_best_versions_keep_their_models(losses, offset):
    best, incomparable = get_outcome(run_task(losses, offset, {2, 3, 4}))

    assert sorted([best, *incomparable]) == [4, 5]


def test_best_version_is_found_while_an_easy_box_is_away():
    task = run_task(*EQUAL_MEANS[0], {2, 3, 4})

    assert find_best_version(task).number == 4


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="16.78")
def test_best_version_is_found_if_the_model_diverges_exactly_during_an_outage():
    task = run_task(*EQUAL_MEANS[1], {2, 3, 4})

    assert find_best_version(task).number == 5
