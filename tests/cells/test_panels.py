"""A task's evaluation by a panel whose members are in several cells."""

import pytest
from support.cells import Cells
from support.evaluations import (
    get_result,
    grant_evaluation,
    list_pending,
    run_evaluation_lease,
    send_evaluation,
    send_release,
)

from lomara.core import commands
from lomara.core.evaluations.panels import count_panel_boxes
from lomara.core.evaluations.pending import list_undecided_numbers
from lomara.core.tasks.retention import find_best_version
from lomara.protocol import link


@pytest.fixture
def cells():
    return Cells()


def evaluate_pending(cells, get_loss, *skipped_cells):
    """Run every pending evaluation. get_loss takes a cell's number and a version's."""
    cells.advance(1)
    for cell in cells.cells:
        if cell not in skipped_cells:
            for box, numbers in list_pending(cell).items():
                for number in numbers:
                    run_evaluation_lease(cell, box, get_loss(cell.number, number), version=number)
    cells.advance(1)


def count_members(cells):
    return count_panel_boxes(cells.root.state, cells.root.state.tasks["task"])


@pytest.mark.parametrize("box_count", [1, 3, 5, 9, 12])
def test_panel_has_its_size_and_every_site_first(cells, box_count):
    cells.submit(evaluation_box_count=box_count)

    evaluate_pending(cells, lambda cell, number: 1.0)

    counts = count_members(cells)
    assert (sum(counts.values()), len(counts)) == (min(box_count, 9), min(box_count, 3))
    assert max(counts.values()) - min(counts.values()) <= 1
    assert get_result(cells.root.state.tasks["task"].versions[0]) == (1.0, min(box_count, 9))


def test_task_that_only_evaluates_finishes_with_the_mean_of_all_cells(cells):
    cells.submit(evaluation_box_count=6, max_versions=0)

    evaluate_pending(cells, lambda cell, number: float(cell))

    assert get_result(cells.root.state.tasks["task"].versions[0]) == (1.0, 6)
    assert [cell.state.tasks["task"].status for cell in cells.cells] == ["finished"] * 3
    assert count_members(cells) == {"site0": 2, "site1": 2, "site2": 2}


def test_other_cells_replace_the_members_of_an_offline_cell(cells):
    cells.submit(evaluation_box_count=6)
    cells.advance(1)
    for box in "def":
        cells.first.report(link.BoxLeft(box, 1, 0.0))

    cells.advance(31)
    cells.advance(1)

    assert count_members(cells) == {"site0": 3, "site2": 3}


def test_slow_cell_decides_the_best_version_and_keeps_its_model(cells):
    """The root's boxes prefer each later version, and the mean of all prefers version 1."""

    def get_loss(cell, number):
        return 10.0 * abs(number - 1) if cell == 2 else 5.0 - number

    cells.submit(evaluation_box_count=3, best_metric="loss", retain_versions=1)
    for _ in range(3):
        evaluate_pending(cells, get_loss, cells.second)
        cells.root.train("a")
        cells.publish()
    task = cells.root.state.tasks["task"]
    assert all(version.model_id for version in task.versions)

    for _ in range(2):
        evaluate_pending(cells, get_loss)

    assert find_best_version(task).number == 1
    assert [version.number for version in task.versions if version.model_id] == [1, 3]
    assert [version.evaluation_count for version in task.versions] == [3] * 4


def test_no_mean_mixes_the_results_of_two_settings(cells):
    cells.submit(evaluation_box_count=3)
    cells.advance(1)
    [box], [own_box] = list_pending(cells.first), list_pending(cells.root)
    lease = grant_evaluation(cells.first, box)

    cells.root.apply(commands.UpdateTask("task", {"config": {"rate": 2}}))
    run_evaluation_lease(cells.root, own_box, 1.0)
    send_evaluation(cells.first, lease, 100.0)
    cells.exchange()

    assert get_result(cells.root.state.tasks["task"].versions[0]) == (1.0, 1)


def list_undecided(cells):
    return list_undecided_numbers(cells.root.state, cells.root.state.tasks["task"])


def find_member_cell(cells):
    [cell] = (cell for cell in cells.cells if cell.state.tasks["task"].panel.members)
    return cell


def submit_remote_task(cells, version_count, **keys):
    """The root trains the versions, and one box of another cell is to evaluate them."""
    keys |= {"evaluation_sites": ("site1", "site2"), "best_metric": "loss", "retain_versions": 1}
    cells.submit(evaluation_box_count=1, max_versions=version_count, target_updates=1, **keys)
    evaluate_pending(cells, lambda cell, number: 9.0)
    for _ in range(version_count - 1):
        cells.root.train("a")
        cells.aggregate()
    cells.root.train("a")
    cells.collect_parts()
    cells.root.report(cells.root.create_aggregation_report())


def test_last_version_is_undecided_before_its_cell_has_learned_of_it(cells):
    submit_remote_task(cells, 1)

    assert (cells.root.state.tasks["task"].status, list_undecided(cells)) == ("finished", [1])


def test_replacement_in_another_cell_evaluates_the_backlog(cells):
    submit_remote_task(cells, 4)
    cells.exchange()
    cell = find_member_cell(cells)
    for box in list(cell.state.boxes):
        cell.report(link.BoxLeft(box, 1, 0.0))
    cells.advance(31)
    for _ in range(3):
        evaluate_pending(cells, lambda cell, number: abs(number - 2.0))

    task = cells.root.state.tasks["task"]
    assert [version.evaluation_count for version in task.versions] == [1] * 5
    assert (find_best_version(task).number, list_undecided(cells)) == (2, [])


def test_finished_task_stays_active_in_the_root_while_another_cell_owes_results(cells):
    """Only an active job gets its parts of max_leases."""
    submit_remote_task(cells, 3, max_leases=1)
    cells.exchange()
    [box] = list_pending(cell := find_member_cell(cells))
    run_evaluation_lease(cell, box, 1.0)
    for _ in range(3):
        cells.advance(10)
    assert cells.root.state.list_active_jobs() == [cells.root.get_job()]

    evaluate_pending(cells, lambda cell, number: 1.0)
    cells.advance(10)
    assert cells.root.state.list_active_jobs() == []


def test_task_that_only_evaluates_finishes_with_a_box_without_rows_in_another_cell(cells):
    cells.submit(evaluation_box_count=9, max_versions=0)
    cells.advance(1)
    send_release(cells.first, grant_evaluation(cells.first, "d"), "failed", "evaluate.no_samples")
    for _ in range(3):
        evaluate_pending(cells, lambda cell, number: 1.0)

    task = cells.root.state.tasks["task"]
    assert (task.status, get_result(task.versions[0])) == ("finished", (1.0, 8))


@pytest.mark.parametrize("changes", [{"config": {"ward": "icu"}}, {"retain_versions": 2}], ids=str)
def test_boxes_without_rows_are_asked_again_after_a_change_of_the_evaluation(cells, changes):
    cells.submit(evaluation_box_count=9, max_versions=0)
    cells.advance(1)
    for cell in cells.cells:
        for box in list_pending(cell):
            send_release(cell, grant_evaluation(cell, box), "failed", "evaluate.no_samples")
    cells.advance(10)
    task = cells.root.state.tasks["task"]
    assert (task.status, get_result(task.versions[0])) == ("finished", (None, 0))

    cells.root.apply(commands.UpdateTask("task", changes, None))
    for _ in range(3):
        evaluate_pending(cells, lambda cell, number: 1.0)

    expected = (1.0, 9) if "config" in changes else (None, 0)
    assert (task.status, get_result(task.versions[0])) == ("finished", expected)
