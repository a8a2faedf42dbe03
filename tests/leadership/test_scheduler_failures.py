"""An exception in a scheduler's observer callback stops neither a command nor a replica."""

import pytest

from lomara.core.commands import ChangeTask, GrantLease, SubmitTask
from lomara.core.state import ClusterState
from lomara.leadership.controller import Controller
from lomara.leadership.formats import decode_batch, encode_batch
from lomara.leadership.scheduler_guard import REBUILD_INTERVAL_SECONDS
from lomara.protocol import link
from lomara.protocol.box import Capacity, Hello
from lomara.protocol.errors import LomaraError
from lomara.protocol.tasks import ModelInfo, TaskSpec
from lomara.protocol.values import Blob
from lomara.scheduling.scheduler import Scheduler

WORKER_INFO = link.WorkerInfo("node0/0", "node0", "", "", "", 10**12)
BOX_COUNT = 4


@pytest.fixture
def forbid_scheduler_failures():
    """Overrides the check of conftest.py: these tests inject such failures."""


class Replicas:
    def __init__(self):
        self.leader = Controller(ClusterState(copy_count=1))
        self.follower = Controller(ClusterState(copy_count=1))
        self._session = self.leader.connect(link.LinkHello(WORKER_INFO, None, 0.0))
        capacity = Capacity(1, 4.0, 20.0, 50.0, ("data",), ("trainer",))
        hellos = [Hello(1, f"box{index}", "site", capacity, [], []) for index in range(BOX_COUNT)]
        frame = link.ReportFrame(1, [link.BoxJoined(1, hello) for hello in hellos])
        self.leader.receive(WORKER_INFO.name, self._session, frame)

    def submit_task(self, name):
        keys = {"dataset": "data", "trainer": "trainer", "min_updates": 1}
        spec = TaskSpec(name=name, tenant=name, train_seconds=100, round_seconds=200, **keys)
        model = Blob(f"0-{name}", name, 1000, ["node0"])
        self.leader.apply(SubmitTask(spec, ModelInfo(1000, 250, 1.0), model))

    def run_for(self, seconds):
        """Return the number of grants."""
        grant_count = 0
        for _ in range(round(seconds * 4)):
            self.leader.advance(self.leader.state.time + 0.25)
            self.leader.receive(WORKER_INFO.name, self._session, link.ReportFrame(1, []))
            self.leader.plan()
            commands = decode_batch(encode_batch(self.leader.take_output()[0]))
            self.follower.replay(commands)
            grant_count += sum(isinstance(command, GrantLease) for command in commands)
        return grant_count


def test_failed_callback_is_reported_and_leasing_continues(monkeypatch, caplog):
    replicas = Replicas()
    replicas.submit_task("a")
    for controller in (replicas.leader, replicas.follower):
        monkeypatch.setattr(controller.scheduler, "on_lease_started", lambda lease: 1 / 0)

    assert replicas.run_for(5) == BOX_COUNT
    assert replicas.follower.state == replicas.leader.state
    for controller in (replicas.leader, replicas.follower):
        assert controller.scheduler_guard.failure_count == 1
        assert controller.explain_share("a").running_slot_count == BOX_COUNT
    assert caplog.text.count("ZeroDivisionError: division by zero") == 2


def test_task_that_breaks_every_rebuild_can_be_deleted(monkeypatch):
    on_job_changed = Scheduler.on_job_changed
    monkeypatch.setattr(
        Scheduler,
        "on_job_changed",
        lambda self, job: 1 / 0 if job.name == "faulty" else on_job_changed(self, job),
    )
    replicas = Replicas()
    replicas.submit_task("faulty")
    replicas.submit_task("a")

    for _ in range(3):
        with pytest.raises(LomaraError, match="the scheduler failed: ZeroDivisionError"):
            replicas.run_for(1)
    assert replicas.leader.scheduler_guard.failure_count == 2  # The callback and one rebuild.
    restarted = Controller.load(replicas.leader.save())
    assert restarted.state == replicas.leader.state
    assert "ZeroDivisionError" in restarted.explain_share("a").reason

    replicas.leader.apply(ChangeTask("faulty", "cancel"))
    replicas.leader.apply(ChangeTask("faulty", "delete"))
    replicas.leader.advance(replicas.leader.state.time + REBUILD_INTERVAL_SECONDS)
    assert replicas.run_for(5) == BOX_COUNT
    assert replicas.follower.state == replicas.leader.state
