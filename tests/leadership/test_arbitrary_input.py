"""No well-formed message of a box and no valid request may crash or block the leader.

The boxes here ignore the protocol: they report any outcome, list any lease, and use the extremes
of every range. An exception would recur on each new leader, because the state is replicated.
"""

import contextlib
import itertools
import os
import random

import pytest
from deterministic.invariants import validate_state
from msgspec.structs import replace

from lomara.core import commands
from lomara.core.state import ClusterState
from lomara.leadership.controller import Controller
from lomara.leadership.formats import decode_batch, encode_batch
from lomara.protocol import link
from lomara.protocol.box import Capacity, Evaluation, Hello, Release, Resolve
from lomara.protocol.errors import LomaraError
from lomara.protocol.tasks import ModelInfo, TaskSpec
from lomara.protocol.values import Blob, create_blob_id

SEED_COUNT = int(os.environ.get("LOMARA_SEED_COUNT", "20"))
STEP_COUNT = 400
WORKER_INFO = link.WorkerInfo("node0/0", "node0", "", "", "", 10**12)
TASKS = ("a", "b", "c", "d")
OUTCOMES = ("uploaded", "evaluated", "revoked", "expired", "failed", "refused")


class Fuzzer:
    def __init__(self, seed):
        self.random = random.Random(seed)
        self.extreme_probability = self.random.choice([0.0, 0.05, 0.3])
        self.max_versions = self.random.choice([None, 1, 3])
        self.counter = itertools.count(1)
        self.leader = Controller(ClusterState(copy_count=1))
        self.follower = Controller(ClusterState(copy_count=1))
        self.session = self.leader.connect(link.LinkHello(WORKER_INFO, None, 0.0))

    def choose(self, usual, *extremes):
        is_extreme = self.random.random() < self.extreme_probability
        return self.random.choice(extremes) if is_extreme else usual

    def choose_positive(self, usual):
        return self.choose(usual * self.random.uniform(0.5, 2), 1e-15, 1e-6, 1e6, 1e15)

    def create_scalars(self, lease):
        return {
            task: {"loss": self.choose(self.random.random(), 0.0, 5e-324, -1.0, 1e30, -1e30)}
            for task in lease.tasks
        }

    def create_blob(self):
        suffix = str(next(self.counter))
        return Blob(create_blob_id(self.leader.state.time, suffix), suffix, 10**6, ["node0"])

    def report(self, *reports):
        frame = link.ReportFrame(next(self.counter), list(reports))
        self.leader.receive(WORKER_INFO.name, self.session, frame)

    def list_leases(self):
        leases = [x for box in self.leader.state.boxes.values() for x in box.leases.values()]
        return self.random.sample(leases, min(len(leases), self.random.randint(1, 4)))

    def join_box(self):
        name = f"box{self.random.randrange(6)}"
        box = self.leader.state.boxes.get(name)
        capacity = Capacity(
            self.choose(self.random.randint(1, 3), 1, 64),
            self.choose_positive(4.0),
            self.choose_positive(20.0),
            self.choose_positive(50.0),
            self.choose(("data",), (), ("data", "data"), ("other",)),
            self.choose(("trainer",), ()),
            self.choose(None, (), ("north",)),
        )
        if box and self.random.random() < 0.5:
            capacity = box.capacity
        lease_ids = [*(box.leases if box else ()), f"{name}:{10**17}"]
        running = [lease_id for lease_id in lease_ids if self.random.random() < 0.8]
        uploaded = [lease_id for lease_id in lease_ids if self.random.random() < 0.2]
        site = self.choose("site", "other")
        self.report(link.BoxJoined(1, Hello(1, name, site, capacity, running, uploaded)))

    def leave_box(self):
        self.report(link.BoxLeft(f"box{self.random.randrange(6)}", 1, self.random.uniform(0, 20)))

    def send_messages(self):
        for lease in self.list_leases():
            seconds = [self.choose(self.random.uniform(0, 9), 0.0, 5e-324, 1e15) for _ in range(3)]
            messages = [
                Release(lease.id, self.random.choice(OUTCOMES), None, *seconds),
                Release(lease.id, "uploaded", None, *seconds),
                Evaluation(lease.id, self.choose(5, 1, 10**15), self.create_scalars(lease)),
                Resolve(lease.id),
            ]
            self.report(link.BoxSent(self.random.choice(messages)))

    def upload_updates(self):
        for lease in self.list_leases():
            count = self.choose(10, 0, 1, 10**15)
            affinity = [
                [self.choose(self.random.uniform(-1, 1), 0.0, 5e-324, 1e30) for _ in lease.tasks]
                for _ in lease.tasks
            ]
            norm = self.choose(1.0, 0.0, 1e-300, 1e15)
            scalars = self.choose(self.create_scalars(lease), {})
            update = link.Update(lease.id, count, min(count, 100), norm, scalars, affinity)
            self.report(link.SumStored(self.create_blob(), [update]))
            if self.random.random() < 0.8:
                self.report(link.BoxSent(Release(lease.id, "uploaded", None, 1.0, 5.0, 1.0)))

    def finish_aggregations(self):
        for job in list(self.leader.state.jobs.values()):
            if job.model_id is None:
                round_id, model = (job.sealed_round or job.open_round).id, self.create_blob()
                self.report(link.JobComposed(job.name, round_id, model))
            elif job.sealed_round:
                members = [self.create_blob() for _ in job.tasks] if len(job.tasks) > 1 else []
                model, manifest = self.create_blob(), self.create_blob()
                round_id = job.sealed_round.id
                self.report(
                    link.RoundAggregated(job.name, round_id, model, 1, members, manifest, None)
                )

    def submit_task(self):
        name = self.random.choice(TASKS)
        spec = TaskSpec(
            name=name,
            tenant=self.random.choice(("north", "south")),
            dataset="data",
            trainer="trainer",
            train_seconds=self.choose(10.0, 0.0, 5e-324, 1e15),
            round_seconds=self.choose_positive(10.0),
            min_updates=self.choose(self.random.randint(1, 2), 10**15),
            weight=self.choose_positive(1.0),
            compute_units=self.choose_positive(1.0),
            uplink_mbps=self.random.choice([None, self.choose_positive(5.0)]),
            max_staleness=self.random.choice([0, 2, 100]),
            max_leases=self.random.choice([None, None, 1, 10**15]),
            target_updates=self.random.choice([None, 1, 3]),
            abort_seconds=self.random.choice([None, self.choose_positive(100.0)]),
            max_versions=self.max_versions,
            retain_versions=self.random.choice([1, 10]),
            min_work_fraction=self.choose(1.0, 0.3, 5e-324),
            evaluation_box_count=self.random.choice([0, 2, 10**15]),
            merge_family=self.random.choice([None, "family", "family"]),
            merge_size=self.random.randint(1, 3),
            merge_tenants=("north", "south"),
        )
        info = ModelInfo(self.choose(10**6, 100, 2 * 10**9), 25, 1.0, 80, "trunk")
        self.request(
            commands.SubmitTask(spec, info, self.create_blob(), f"{next(self.counter):032x}")
        )

    def administer(self):
        task = self.random.choice(TASKS)
        actions = ("pause", "resume", "resume", "cancel", "delete", "delete")
        requests = [commands.ChangeTask(task, action) for action in actions]
        requests.append(commands.SetWeight("task", task, self.choose_positive(1.0)))
        requests.append(commands.SetWeight("tenant", "north", self.choose_positive(1.0)))
        for job in self.leader.state.jobs.values():
            tasks = self.random.sample(job.tasks, len(job.tasks))
            if len(tasks) > 1:
                requests.append(commands.SplitJob([tasks[1:], tasks[:1]]))
        self.request(self.random.choice(requests))

    def request(self, command):
        with contextlib.suppress(LomaraError):
            self.leader.apply(command)

    def advance_time(self):
        self.leader.advance(self.leader.state.time + self.random.choice([0.1, 1, 5, 15, 200]))
        self.report()

    def fail_over(self):
        self.leader = Controller.load(self.follower.save())
        self.leader.start_epoch(self.leader.state.epoch + 1, "node0")
        session = self.random.choice([self.session, self.session, None])
        self.session = self.leader.connect(link.LinkHello(WORKER_INFO, session, 0.0))

    def run(self):
        weights = {
            self.join_box: 8,
            self.leave_box: 1,
            self.send_messages: 5,
            self.upload_updates: 10,
            self.finish_aggregations: 6,
            self.submit_task: 5,
            self.administer: self.random.choice([1, 8]),
            self.advance_time: 8,
            self.fail_over: 1,
        }
        for step in self.random.choices(list(weights), list(weights.values()), k=STEP_COUNT):
            step()
            self.leader.plan()
            self.follower.replay(decode_batch(encode_batch(self.leader.take_output()[0])))
            validate_state(self.leader.state)
            for task in self.leader.state.tasks:
                self.leader.explain_share(task)


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_leader_survives_arbitrary_well_formed_input(seed):
    fuzzer = Fuzzer(seed)
    fuzzer.run()
    assert fuzzer.follower.state == fuzzer.leader.state


def test_scheduler_failure_leaves_the_leader_able_to_commit(monkeypatch, caplog):
    """Term ends on any exception other than LomaraError."""
    fuzzer = Fuzzer(0)
    fuzzer.submit_task()
    monkeypatch.setattr(fuzzer.leader.scheduler, "plan", lambda _: (1 / 0 for _ in range(1)))
    fuzzer.leader.plan()
    assert fuzzer.leader.scheduler_guard.failure_count == 1
    caplog.clear()
    fuzzer.follower.replay(fuzzer.leader.take_output()[0])
    assert fuzzer.follower.state == fuzzer.leader.state


def count_versions(capacity_overrides, outcome, reported_seconds):
    """Run 10 correct boxes for 600 s beside one that ends each lease at once, or never."""
    fuzzer = Fuzzer(0)
    fuzzer.extreme_probability = 0.0
    leader, state = fuzzer.leader, fuzzer.leader.state
    capacity = Capacity(2, 4.0, 20.0, 50.0, ("data",), ("trainer",))
    capacities = {f"box{index}": capacity for index in range(10)}
    capacities["faulty"] = replace(capacity, **capacity_overrides)
    for name, declared in capacities.items():
        fuzzer.report(link.BoxJoined(1, Hello(1, name, "site", declared, [], [])))
    for name in "abc":
        keys = {"dataset": "data", "trainer": "trainer", "min_updates": 3}
        spec = TaskSpec(name=name, tenant=name, train_seconds=10, round_seconds=20, **keys)
        leader.apply(commands.SubmitTask(spec, ModelInfo(10**6, 25, 1.0), fuzzer.create_blob()))
    for time in range(1, 600):
        leader.advance(float(time))
        fuzzer.report()
        for lease in [lease for box in state.boxes.values() for lease in box.leases.values()]:
            if lease.box == "faulty":
                release = outcome and Release(lease.id, outcome, None, *reported_seconds)
            elif not lease.running:
                release = Release(lease.id, "revoked")
            elif time > lease.start_time + 11:
                release = Release(lease.id, "uploaded", None, 0.2, 10.0, 0.8)
            else:
                release = None
            if release:
                fuzzer.report(link.BoxSent(release))
            if release and release.outcome == "uploaded":
                update = link.Update(lease.id, 10, 10, 1.0, {})
                fuzzer.report(link.SumStored(fuzzer.create_blob(), [update]))
        fuzzer.finish_aggregations()
        leader.plan()
        leader.take_output()
    return min(task.versions[-1].number for task in state.tasks.values())


@pytest.mark.slow
@pytest.mark.parametrize(
    ("capacity_overrides", "outcome", "reported_seconds"),
    [
        ({}, "uploaded", (1e15, 1e15, 1e15)),
        ({}, "uploaded", (0.0, 1e15, 0.0)),
        ({}, "uploaded", (5e-324, 5e-324, 5e-324)),
        ({}, "expired", (1e15, 1e15, 1e15)),
        ({}, "failed", ()),
        ({}, "refused", ()),
        ({}, None, ()),
        ({"slot_count": 64, "compute_units": 1e15, "uplink_mbps": 1e15}, None, ()),
        ({"slot_count": 64, "compute_units": 1e15, "uplink_mbps": 1e15}, "uploaded", ()),
        ({"uplink_mbps": 1e-15, "downlink_mbps": 1e-15}, "uploaded", ()),
    ],
)
def test_one_faulty_box_stalls_no_task(capacity_overrides, outcome, reported_seconds):
    assert count_versions(capacity_overrides, outcome, reported_seconds) >= 24  # Of 29 rounds.
