"""The work of reviewing evaluations is bounded over all tasks. It is counted, and not timed."""

import pytest
from support.evaluations import list_pending
from support.panels import PanelScenario
from support.scenario import FAMILY, WORKER

from lomara.core import commands
from lomara.core.evaluations import panels
from lomara.core.evaluations.budget import MAX_DEBT_UNITS, MAX_JOB_UNITS, UNITS_PER_REAL_SECOND
from lomara.core.machine import apply_command

BOX_COUNT = 500
TASK_NAMES = [f"task{index}" for index in range(200)]


class CountedScenario(PanelScenario):
    """It counts each check of whether a member lacks a version's result."""

    def __init__(self, monkeypatch, task_names=TASK_NAMES, **keys):
        self.check_counts = [0]  # By command.
        list_lacking_members = panels.list_lacking_members

        def count_checks(state, task, version):
            self.check_counts[-1] += len(task.panel.members)
            return list_lacking_members(state, task, version)

        monkeypatch.setattr(panels, "list_lacking_members", count_checks)
        super().__init__(" ".join(f"a{index}" for index in range(BOX_COUNT)))
        for name in task_names:
            self.submit(name, evaluation_box_count=BOX_COUNT, **keys)

    def apply(self, command):
        """Without the invariants, which read every pending evaluation."""
        self.check_counts.append(0)
        self.context.orders.clear()
        apply_command(self.context, command)
        return self.context.orders[WORKER]


@pytest.fixture
def scenario(monkeypatch):
    return CountedScenario(monkeypatch)


def test_each_command_and_each_second_has_bounded_work_and_every_task_is_reviewed(scenario):
    for _ in range(3):
        scenario.advance(60)
    scenario.apply(commands.SetUnreadableBlobs([], []))
    assert max(scenario.check_counts) <= MAX_DEBT_UNITS + BOX_COUNT

    scenario.check_counts = []
    for _ in range(150):
        scenario.advance(0.1)
    assert sum(scenario.check_counts) <= 15 * UNITS_PER_REAL_SECOND + MAX_DEBT_UNITS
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


def test_members_of_a_large_merged_job_are_reviewed_in_turn(monkeypatch):
    names = TASK_NAMES[:64]
    scenario = CountedScenario(monkeypatch, names, merge_size=len(names), **FAMILY)
    scenario.compose(names[0])
    for _ in range(5):
        scenario.upload(scenario.grant("a0", names[0]))
        scenario.publish(names[0])
    offered_names = set()
    for _ in range(20):
        scenario.advance(10)
        offered_names |= {x.task for x in scenario.get_job(names[0]).pending_evaluations["a1"]}

    assert offered_names == set(names)
    assert max(scenario.check_counts) <= MAX_JOB_UNITS + 6 * BOX_COUNT
