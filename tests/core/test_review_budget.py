"""The work of reviewing evaluations is bounded over all tasks. It is counted, and not timed."""

import pytest
from support.evaluations import list_pending
from support.panels import PanelScenario

from lomara.core import commands
from lomara.core.evaluations import panels
from lomara.core.evaluations.budget import MAX_DEBT_UNITS, UNITS_PER_REAL_SECOND
from lomara.core.machine import apply_command

BOX_COUNT = 500
TASK_NAMES = [f"task{index}" for index in range(200)]


class CountedScenario(PanelScenario):
    """It counts each check of whether a member lacks a version's result."""

    def __init__(self, monkeypatch):
        self.check_counts = [0]  # By command.
        list_lacking_members = panels.list_lacking_members

        def count_checks(state, task, version):
            self.check_counts[-1] += len(task.panel.members)
            return list_lacking_members(state, task, version)

        monkeypatch.setattr(panels, "list_lacking_members", count_checks)
        super().__init__(" ".join(f"a{index}" for index in range(BOX_COUNT)))
        for name in TASK_NAMES:
            self.submit(name, evaluation_box_count=BOX_COUNT)

    def apply(self, command):
        """Without the invariants, which read every pending evaluation."""
        self.check_counts.append(0)
        apply_command(self.context, command)


@pytest.fixture
def scenario(monkeypatch):
    return CountedScenario(monkeypatch)


def test_each_command_and_each_second_has_bounded_work_and_every_task_is_reviewed(scenario):
    for _ in range(3):
        scenario.advance(60)
    scenario.apply(commands.SetUnreadableBlobs([], []))
    assert max(scenario.check_counts) <= MAX_DEBT_UNITS + BOX_COUNT

    scenario.check_counts = []
    for _ in range(80):
        scenario.advance(0.1)
    assert sum(scenario.check_counts) <= 8 * UNITS_PER_REAL_SECOND + MAX_DEBT_UNITS
    assert all(len(scenario.get_job(name).pending_evaluations) == BOX_COUNT for name in TASK_NAMES)


def test_small_task_does_not_wait_for_the_reviews_of_large_ones(scenario):
    for _ in range(80):
        scenario.advance(0.1)
    scenario.submit("small", evaluation_box_count=2)
    scenario.advance(0.1)

    assert len(list_pending(scenario, "small")) == 2


def test_postponed_review_leases_nothing_of_a_paused_task(scenario):
    scenario.apply(commands.ChangeTask(TASK_NAMES[0], "pause"))

    assert scenario.check_counts[-1] == 0
    assert list_pending(scenario, TASK_NAMES[0]) == {}
