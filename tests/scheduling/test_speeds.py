"""What one task's training times teach about a box, and what they must not."""

import random

import pytest
from support.scheduling import create_boxes, create_task, create_workload, start_simulation

from lomara.leadership.controller import Controller
from lomara.scheduling.fleet import BoxTime
from lomara.scheduling.speeds import estimate_train_seconds, expire_speeds, record_training
from lomara.scheduling.training_time import TrainingTime

BOX_COUNT = 21
EXPIRY_TIME = 1000.0


@pytest.fixture
def controller():
    """No box offers the tasks, so only a test's reports change their estimates from 60 s."""
    tasks = [create_task(name, dataset="absent") for name in "abcde"]
    return start_simulation(create_workload([create_boxes(BOX_COUNT)], tasks)).controller


def report_times(controller, task, first_box_seconds, other_seconds, box_count=BOX_COUNT):
    scheduler = controller.scheduler
    for box in reversed(scheduler.fleet.indexed_boxes):
        seconds = other_seconds if box.index else first_box_seconds
        record_training(box, scheduler.jobs[task], BoxTime(seconds, False, EXPIRY_TIME), box_count)


def get_estimates(controller, task):
    """Return those of the first and the last box."""
    boxes, job = controller.scheduler.fleet.indexed_boxes, controller.scheduler.jobs[task]
    return pytest.approx([estimate_train_seconds(boxes[x], job) for x in (0, -1)], rel=0.011)


@pytest.mark.parametrize("times", [(240, 240), (15, 15), (600, 60), (6, 60)])
def test_one_task_changes_only_its_own_estimates(controller, times):
    for _ in range(3):
        report_times(controller, "a", *times)

    assert list(times) == get_estimates(controller, "a")
    assert get_estimates(controller, "b") == [60, 60]


@pytest.mark.parametrize("seconds", [15, 60, 240])
def test_two_tasks_confirm_a_slow_box_whatever_they_declare(controller, seconds):
    for task in "ab":
        report_times(controller, task, 3 * seconds, seconds)

    assert get_estimates(controller, "c") == [180, 60]


def test_tasks_that_disagree_move_a_box_only_as_far_as_both_show(controller):
    report_times(controller, "a", 600, 60)
    report_times(controller, "b", 90, 60)

    assert get_estimates(controller, "c") == [90, 60]
    assert get_estimates(controller, "a") == [600, 60]


def test_slow_time_expires_and_a_fast_one_stays(controller):
    report_times(controller, "a", 600, 60)
    report_times(controller, "b", 20, 60)
    expire_speeds(controller.scheduler.fleet.indexed_boxes[0], EXPIRY_TIME + 1)

    assert get_estimates(controller, "a") == [60, 60]
    assert get_estimates(controller, "b") == [20, 60]


def test_box_of_a_large_fleet_keeps_two_times(controller):
    for task, seconds in zip("abcde", (10, 500, 20, 400, 30), strict=True):
        report_times(controller, task, seconds, 60, box_count=300_000)

    assert max(len(box.times) for box in controller.scheduler.fleet.indexed_boxes) == 2


def test_snapshot_keeps_the_estimates(controller):
    report_times(controller, "a", 600, 240)

    assert get_estimates(Controller.load(controller.save()), "a") == [600, 240]


@pytest.mark.parametrize("seed", range(5))
@pytest.mark.parametrize("median_seconds", [15, 60, 240])
def test_median_is_found_although_fast_boxes_report_first(median_seconds, seed):
    generator, training = random.Random(seed), TrainingTime(60)
    samples = sorted(median_seconds * generator.lognormvariate(0, 0.3) for _ in range(400))
    for index, seconds in enumerate(samples):
        training.add_sample(seconds, len(samples) - index - 1)
        assert training.seconds >= 0.95 * min(median_seconds, 60)

    assert training.seconds == pytest.approx(median_seconds, rel=0.1)


def test_one_task_gives_a_first_estimate_of_a_plausible_slowdown(controller):
    report_times(controller, "a", 1.3 * 90, 90)

    assert get_estimates(controller, "b") == [1.3 * 60, 60]
