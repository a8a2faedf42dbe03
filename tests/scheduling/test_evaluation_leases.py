"""The scheduling of leases that only evaluate."""

from collections import Counter

import pytest
from core.test_changes import change_task
from core.test_state_machine import WORKER, Scenario

from lomara.core.commands import UpdateTask
from lomara.leadership.controller import Controller
from lomara.protocol import link
from lomara.protocol.box import Capacity, Evaluation, Hello, Release


class ScheduledScenario(Scenario):
    """A leader grants the leases. Training takes `train_seconds`."""

    evaluation_seconds = 100  # The duration of a lease without training.

    def __init__(self, compute_units):
        self.controller, self.run_seconds = None, Counter()
        self.compute_units = dict(zip("abc", compute_units, strict=True))
        super().__init__()

    def apply(self, command):
        self.controller = self.controller or Controller(self.state)
        self.controller.apply(command)
        return self.controller.take_output()[1].get(WORKER, [])

    def join(self, box):
        units = self.compute_units[box]
        capacity = Capacity(2, units, 10.0, 50.0, ("data",), ("trainer",), max_suspended_leases=2)
        self.report(link.BoxJoined(1, Hello(1, box, "site", capacity, [], [])))

    def start_leader(self):
        self.controller = Controller.load(self.controller.save())
        self.state = self.controller.state
        self.controller.start_epoch(self.state.epoch + 1, "node0")
        self.controller.connect(link.LinkHello(self.state.workers[WORKER].info, "session", 0.0))

    def list_leases(self):
        return [lease for box in self.state.boxes.values() for lease in box.leases.values()]

    def advance_lease(self, lease):
        self.run_seconds[lease.id] += not lease.suspended
        train_seconds = self.state.jobs[lease.job].spec.train_seconds
        if not lease.running:
            self.report(link.BoxSent(Release(lease.id, "revoked")))
        elif lease.train and self.run_seconds[lease.id] >= train_seconds:
            self.upload(lease.id)
        elif self.run_seconds[lease.id] >= self.evaluation_seconds:
            self.report(link.BoxSent(Evaluation(lease.id, 10, {"task": {"loss": 1.0}})))
            self.report(link.BoxSent(Release(lease.id, "evaluated")))

    def run_second(self):
        self.advance(1)
        for lease in self.list_leases():
            self.advance_lease(lease)
        for name in self.state.tasks:
            if self.get_job(name).sealed_round:
                self.report(self.create_aggregation_report(name))
        self.controller.receive(WORKER, "session", link.ReportFrame(0, []))
        self.controller.plan()


def start_final_evaluations(**settings):
    scenario = ScheduledScenario([4.0] * 3)
    scenario.start_leader()
    scenario.submit(max_versions=1, **settings)
    for _ in range(70):
        scenario.run_second()
    assert [lease.train for lease in scenario.list_leases()] == [False] * 3
    return scenario


@pytest.mark.parametrize("has_failover", [False, True])
def test_suspension_does_not_expire_an_evaluation_of_the_last_version(has_failover):
    scenario = start_final_evaluations(evaluation_box_count=3)
    if has_failover:
        scenario.start_leader()
    for index in range(12):
        scenario.submit(f"other{index}", tenant=f"tenant{index}")

    for _ in range(360):
        scenario.run_second()
    assert "expired" not in scenario.state.tasks["task"].error_counts
    assert scenario.state.tasks["task"].versions[1].evaluation_count == 3


@pytest.mark.parametrize(
    ("evaluation_seconds", "train_seconds"),
    [
        (100, 50),
        pytest.param(
            170, 140, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="7.352")
        ),
    ],
)
def test_last_version_is_evaluated_beside_long_leases(evaluation_seconds, train_seconds):
    scenario = start_final_evaluations(evaluation_box_count=3)
    scenario.evaluation_seconds = evaluation_seconds
    changes = {"train_seconds": train_seconds, "round_seconds": 1.3 * train_seconds}
    for index in range(3):
        scenario.submit(f"other{index}", tenant=f"tenant{index}")
        scenario.apply(UpdateTask(f"other{index}", changes, 1))

    for _ in range(1000):
        scenario.run_second()
    assert scenario.state.tasks["task"].versions[1].evaluation_count == 3


def test_task_that_only_evaluates_with_max_leases_reaches_boxes_that_it_does_not_fill():
    scenario = ScheduledScenario([4.0, 4.0, 8.0])
    scenario.start_leader()
    scenario.submit(max_versions=0, evaluation_box_count=3, compute_units=4.0, max_leases=1)
    change_task(scenario, train_seconds=100)

    for _ in range(400):
        scenario.run_second()

    assert scenario.state.tasks["task"].status == "finished"


@pytest.mark.parametrize(
    "evaluation_box_count",
    [
        3,
        pytest.param(
            4, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="7.348")
        ),
    ],
)
def test_evaluations_of_the_last_version_leave_another_task_its_share(evaluation_box_count):
    scenario = start_final_evaluations(evaluation_box_count=evaluation_box_count, compute_units=4.0)
    scenario.submit("other", tenant="other", max_leases=1, min_updates=1, target_updates=1)

    run_seconds = 0
    for _ in range(600):
        scenario.run_second()
        run_seconds += any(x.train and not x.suspended for x in scenario.list_leases())

    assert scenario.state.tasks["task"].versions[1].evaluation_count == 3
    assert run_seconds >= 0.9 * 600
