"""A leader that schedules three boxes, in steps of one second."""

from collections import Counter

from support.scenario import WORKER, Scenario

from lomara.leadership.controller import Controller
from lomara.protocol import link
from lomara.protocol.box import Capacity, Evaluation, Hello, Release


class ScheduledScenario(Scenario):
    """A leader grants the leases. Training takes `train_seconds`."""

    evaluation_seconds = 100  # The duration of a lease without training.

    def __init__(self, compute_units):
        self.controller, self.run_seconds = None, Counter()
        self.update_counts = Counter()  # By box.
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
            self.update_counts[lease.box] += 1
        elif not lease.train and self.run_seconds[lease.id] >= self.evaluation_seconds:
            self.report(link.BoxSent(Evaluation(lease.id, 10, {lease.tasks[0]: {"loss": 1.0}})))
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
        assert self.controller.scheduler_guard.failure_count == 0

    def run_for(self, seconds):
        for _ in range(seconds):
            self.run_second()
