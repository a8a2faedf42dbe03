"""Builds a state of log formats 1 to 3 with the frozen rules."""

import itertools

from lomara.leadership.formats import EarlierLog
from lomara.migration.frozen.core import commands
from lomara.migration.frozen.core.machine import apply_command
from lomara.migration.frozen.core.migration import upgrade_state
from lomara.migration.frozen.protocol import link
from lomara.migration.frozen.protocol.box import Capacity, Evaluation, Hello, Release
from lomara.migration.frozen.protocol.tasks import ModelInfo, TaskSpec
from lomara.migration.frozen.protocol.values import Blob, create_blob_id

WORKER = "node0/0"
FAMILY = {"merge_family": "chest", "head_tensors": ("head.*",)}


class FrozenScenario:
    def __init__(self, format_version):
        self._replica = EarlierLog().replica
        self._counter = itertools.count(1)
        self.state = self._replica.context.state
        self.set_format(format_version)
        info = link.WorkerInfo(WORKER, "node0", "", "", "", 10**9)
        self.apply(commands.StartSession(info, "session"))
        for box in "abc":
            self.join_box(box)

    def set_format(self, format_version):
        upgrade_state(self._replica.context, format_version)

    def convert_state(self):
        return self._replica.convert_state()[0]

    def apply(self, command):
        apply_command(self._replica.context, command)

    def send_report(self, report):
        self.apply(commands.ApplyReports(WORKER, "session", next(self._counter), [report]))

    def advance_time(self, seconds):
        self.apply(commands.AdvanceTime(self.state.time + seconds))

    def create_blob(self):
        suffix = f"{next(self._counter):032}"
        return Blob(create_blob_id(self.state.time, suffix), suffix, 100, ["node0"])

    def join_box(self, box):
        capacity = Capacity(2, 4.0, 10.0, 50.0, ("data",), ("trainer",))
        self.send_report(link.BoxJoined(1, Hello(1, box, "site", capacity, [], [])))

    def submit_task(self, name="task", **keys):
        defaults = {"tenant": "tenant", "dataset": "data", "trainer": "trainer", "min_updates": 1}
        spec = TaskSpec(name=name, train_seconds=10, round_seconds=60, **defaults | keys)
        info = ModelInfo(100, 25, 1.0, 80, "trunk")
        self.apply(commands.SubmitTask(spec, info, self.create_blob()))

    def update_task(self, name="task", **patch):
        self.apply(commands.UpdateTask(name, patch, None))

    def get_job(self, task="task"):
        return self.state.jobs[self.state.tasks[task].job]

    def grant_lease(self, box, task="task"):
        job, deadline = self.get_job(task), self.state.time + 180
        self.apply(commands.GrantLease(box, job.name, 1, 1.0, 5.0, deadline, 1.0, WORKER))
        return job.leases[box]

    def release_lease(self, lease, outcome):
        self.send_report(link.BoxSent(Release(lease, outcome)))

    def send_evaluation(self, lease, loss, sample_count=10):
        self.send_report(link.BoxSent(Evaluation(lease, sample_count, {"task": {"loss": loss}})))

    def upload_update(self, lease):
        self.release_lease(lease, "uploaded")
        self.send_report(link.SumStored(self.create_blob(), [link.Update(lease, 10, 10, 1.0, {})]))

    def compose_job(self, task):
        job = self.get_job(task)
        self.send_report(link.JobComposed(job.name, job.open_round.id, self.create_blob(), True))

    def publish_round(self, task="task"):
        self.advance_time(60)
        job, model, manifest = self.get_job(task), self.create_blob(), self.create_blob()
        members = [self.create_blob() for _ in job.tasks] if len(job.tasks) > 1 else []
        self.send_report(
            link.RoundAggregated(job.name, job.sealed_round.id, model, 1.0, members, manifest, None)
        )
