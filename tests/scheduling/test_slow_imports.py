"""A box has more datasets than trainer processes, and an import outlasts a lease."""

from collections import Counter
from dataclasses import dataclass

import pytest
from support.scheduled_scenario import ScheduledScenario

from lomara.core.commands import UpdateTask
from lomara.protocol import link
from lomara.protocol.box import Capacity, Evaluation, Hello, Release


@dataclass
class Process:
    loaded_time: float
    dataset: str | None = None  # Set by its first request.


class ImportScenario(ScheduledScenario):
    """Each box has one slot and one process, which it reuses by the rules of TrainerPool."""

    train_seconds = 1
    is_sandboxed = False  # Each task has a bundle of its own.

    def __init__(self, import_seconds, has_timings, datasets="xy", boxes="a"):
        self.import_seconds, self.has_timings, self.datasets = import_seconds, has_timings, datasets
        self.processes = {box: Process(0.0) for box in boxes}
        self.trained_seconds, self.hung_datasets = Counter(), set()
        self.loaded_datasets = set()
        self.first_imports = {}  # Unused processes beyond the limit, by box and dataset.
        super().__init__([1.0] * 3)
        self.start_leader()

    def join(self, box):
        if box in self.processes:
            capacity = Capacity(1, 1.0, 10.0, 50.0, tuple(self.datasets), ("trainer",))
            self.report(link.BoxJoined(1, Hello(1, box, "site", capacity, [], [])))

    def submit_tasks(self, datasets, round_seconds=5, **keys):
        changes = {"train_seconds": self.train_seconds, "round_seconds": round_seconds}
        for dataset in datasets:
            self.submit(dataset, dataset=dataset, **{"max_staleness": 0} | keys)
            self.apply(UpdateTask(dataset, changes, 1))

    def advance_lease(self, lease):
        now, dataset = self.state.time, lease.tasks[0]
        process = self.processes.get(lease.box)
        if process and now >= process.loaded_time:
            self.loaded_datasets.add(process.dataset)
        if process is None or process.dataset not in (None, dataset):
            process = self.first_imports.get((lease.box, dataset))
            process = self.processes[lease.box] = process or Process(now + self.import_seconds)
            if self.is_sandboxed and dataset not in self.loaded_datasets:
                self.first_imports[lease.box, dataset] = process
        if now >= process.loaded_time or self.is_sandboxed:
            process.dataset = dataset
        if now >= process.loaded_time:
            self.first_imports.pop((lease.box, dataset), None)
            self.trained_seconds[lease.id] += dataset not in self.hung_datasets
        timings = (0.01, now - lease.start_time) if self.has_timings else ()
        is_complete = lease.running and self.trained_seconds[lease.id] >= self.train_seconds
        if is_complete and not lease.train:
            self.report(link.BoxSent(Evaluation(lease.id, 10, {dataset: {"loss": 1.0}})))
            self.report(link.BoxSent(Release(lease.id, "evaluated", None, *timings)))
        elif is_complete:
            self.report(link.BoxSent(Release(lease.id, "uploaded", None, *timings)))
            self.store_sum(lease.id)
        elif not lease.running or now + 1 > lease.deadline:
            outcome = "expired" if lease.running else "revoked"
            wait_seconds = process.loaded_time - lease.start_time
            is_slow = now - process.loaded_time < max(wait_seconds, self.train_seconds)
            is_slow &= dataset in self.loaded_datasets or not self.is_sandboxed
            error_type = "slow_import" if lease.running and wait_seconds > 0 and is_slow else None
            self.report(link.BoxSent(Release(lease.id, outcome, error_type, *timings)))
            if now >= process.loaded_time:
                del self.processes[lease.box]

    def count_new_versions(self, seconds):
        """Run for `seconds`, and return how many versions each task publishes meanwhile."""
        tasks = self.state.tasks
        first_versions = {name: task.versions[-1].number for name, task in tasks.items()}
        for _ in range(seconds):
            self.run_second()
        return [tasks[name].versions[-1].number - first for name, first in first_versions.items()]


def submit_second_task(scenario, **keys):
    """Submit y once x has the process."""
    scenario.submit_tasks("x")
    scenario.count_new_versions(60)
    scenario.submit_tasks("y", **keys)


@pytest.mark.slow
@pytest.mark.parametrize("has_timings", [False, True])
@pytest.mark.parametrize("max_staleness", [0, 2])
@pytest.mark.parametrize("import_seconds", [15, 60])
def test_tasks_of_two_datasets_both_publish(import_seconds, max_staleness, has_timings):
    scenario = ImportScenario(import_seconds, has_timings)
    submit_second_task(scenario, max_staleness=max_staleness)
    scenario.count_new_versions(300)

    # A version of each task takes two imports.
    assert min(scenario.count_new_versions(600)) >= 0.75 * 600 / (2 * import_seconds)


@pytest.mark.parametrize("has_timings", [False, True])
@pytest.mark.parametrize("max_versions", [0, 2])
def test_task_of_another_dataset_is_evaluated(max_versions, has_timings):
    scenario = ImportScenario(15, has_timings)
    submit_second_task(scenario, max_versions=max_versions, evaluation_box_count=1)
    scenario.count_new_versions(200)

    version = scenario.state.tasks["y"].versions[-1]
    assert (version.number, version.evaluation_count) == (max_versions, 1)


@pytest.mark.parametrize(("import_seconds", "max_lease_seconds"), [(0, 5), (15, 6 * 15)])
def test_leases_of_a_hung_trainer_stay_bounded(import_seconds, max_lease_seconds):
    scenario = ImportScenario(import_seconds, has_timings=False)
    scenario.hung_datasets.add("y")
    submit_second_task(scenario)

    for _ in range(1500):
        scenario.run_second()
        assert all(x.deadline - x.start_time <= max_lease_seconds for x in scenario.list_leases())


def test_sandboxed_bundle_finishes_its_first_import_beside_another():
    scenario = ImportScenario(15, has_timings=False)
    scenario.is_sandboxed = True
    submit_second_task(scenario, max_staleness=2)

    assert min(scenario.count_new_versions(1200)) > 0


@pytest.mark.slow
@pytest.mark.parametrize("has_timings", [False, True])
def test_task_publishes_in_every_window_beside_a_hung_trainer(has_timings):
    scenario = ImportScenario(0, has_timings)
    scenario.hung_datasets.add("y")
    scenario.submit_tasks("xy")

    assert scenario.count_new_versions(600)[0] > 0  # Meanwhile y's failures lengthen its backoff.
    for _ in range(4):
        assert scenario.count_new_versions(600)[0] >= 0.9 * 600 / 5


@pytest.mark.slow
def test_trainer_that_needs_far_longer_than_declared_publishes_while_no_other_task_waits():
    scenario = ImportScenario(0, has_timings=True)
    scenario.submit_tasks("x")
    scenario.train_seconds = 400

    assert scenario.count_new_versions(2400)[0] >= 3
