"""After any sequence of commands, the log and the snapshots reproduce the leader's state.

LOMARA_SEED_COUNT sets the number of sequences.
"""

import os
from typing import get_args

import msgspec
import pytest
from deterministic.invariants import validate_state
from leadership.command_sequences import CELL_COMMAND_TYPES, NODES, PATCHED_VALUES, CommandSequence

from lomara.core import commands
from lomara.core.state import ClusterState
from lomara.core.tasks import archives
from lomara.leadership.controller import Controller
from lomara.leadership.formats import decode_batch, decode_snapshot, encode_batch, encode_snapshot
from lomara.protocol import link
from lomara.protocol.errors import LomaraError
from lomara.protocol.tasks import TaskSpec

pytestmark = pytest.mark.slow

SEED_COUNT = int(os.environ.get("LOMARA_SEED_COUNT", "40"))
STEP_COUNT = 400


@pytest.fixture(autouse=True)
def archive_records_early(monkeypatch):
    """A sequence publishes only a few versions of each task."""
    monkeypatch.setattr(archives, "RECENT_RECORD_COUNT", 1)
    monkeypatch.setattr(archives, "MIN_ARCHIVE_RECORD_COUNT", 1)


class CheckedSequence(CommandSequence):
    def __init__(self, seed):
        super().__init__(seed)
        self.follower = Controller(ClusterState(copy_count=1))  # It never loads a snapshot.
        self.expected_terms = {}  # By lease ID, from the tasks at the time of the grant.
        self.logged_types = set()

    def request(self, command):
        encoded_state = msgspec.msgpack.encode(self.state)
        try:
            self.leader.apply(command)
        except LomaraError:
            assert msgspec.msgpack.encode(self.state) == encoded_state, "a refusal had an effect"

    def restart_leader(self):
        self.leader.apply(commands.RecordResignation())
        self.commit_batch()
        self.leader = Controller.load(self.follower.save())
        self.leader.start_epoch(self.state.epoch + 1, self.random.choice(NODES))
        for node in NODES:
            self.connect_worker(node)

    def commit_batch(self):
        batch, orders = self.leader.take_output()
        self.logged_types.update(map(type, batch))
        self.follower.replay(decode_batch(encode_batch(batch)))
        encoded_orders = msgspec.msgpack.encode([x for items in orders.values() for x in items])
        for order in msgspec.msgpack.decode(encoded_orders, type=list[link.Order]):
            if isinstance(order, link.GrantLeases):
                self.check_grants(order)

    def record_new_leases(self):
        for lease in self.list_leases():
            if lease.id not in self.expected_terms:
                tasks = [self.state.tasks[name] for name in lease.tasks]
                job = self.state.jobs[lease.job]
                spec, scalars = job.spec, job.scalars
                if not lease.train:  # It has one task, also in a merged job.
                    spec, scalars = tasks[0].spec, ("loss", "accuracy", *tasks[0].spec.scalars)
                markers = [f"not_finite.{name}" for name in scalars]
                if markers and self.state.cluster_version >= 5:
                    markers.append("lomara.base_scalars")
                self.expected_terms[lease.id] = {
                    "task_ids": tuple(task.id for task in tasks),
                    "configs": [task.spec.config for task in tasks],
                    "tenants": list(dict.fromkeys(task.spec.tenant for task in tasks)),
                    "trainer": spec.trainer_id,
                    "scalars": (*scalars, *markers),
                    "train_seconds": spec.train_seconds,
                    "min_updates": spec.min_updates,
                }

    def check_grants(self, order):
        encode = msgspec.json.Encoder(order="sorted").encode  # It tells 1 from 1.0 and True.
        for lease in order.leases:
            expected = self.expected_terms[lease.lease]
            actual = {key: getattr(order.terms, key) for key in expected}
            assert encode(actual) == encode(expected), "a grant has other terms than its lease"

    def check_state(self):
        state = self.state
        assert self.follower.state == state, "the log gives another state"
        assert decode_snapshot(encode_snapshot(state, b""))[0] == state, "a load changes the state"
        validate_state(state)
        active_ids = {task.id for task in state.tasks.values() if task.status != "cancelled"}
        for lease in self.list_leases():
            if lease.running and lease.is_interruptible and lease.decision == "open":
                assert active_ids.intersection(lease.task_ids), "a lease runs for no active task"
        for name in state.tasks:
            self.leader.explain_share(name)

    def run_steps(self):
        for step in self.choose_steps(STEP_COUNT):
            step()
            if self.draw_bool(0.8):
                self.leader.plan()
                self.record_new_leases()
            if self.draw_bool(0.2):  # Another command may follow a grant in its batch.
                step()
            self.commit_batch()
            self.check_state()


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_replicas_equal_the_leader_after_every_step(seed, caplog):
    CheckedSequence(seed).run_steps()
    assert not [record for record in caplog.records if record.levelname == "ERROR"]


def test_sequences_have_every_task_key_and_every_command():
    assert PATCHED_VALUES.keys() == set(TaskSpec.__struct_fields__)
    # tests/deterministic has the disks whose inventories cause ReconcileCopies.
    missing_types = set(get_args(commands.Command)) - {commands.ReconcileCopies}
    missing_types -= CELL_COMMAND_TYPES  # tests/cells has sequences of several logs.
    for seed in range(40):
        if missing_types:
            sequence = CheckedSequence(seed)
            sequence.run_steps()
            missing_types -= sequence.logged_types
    assert not missing_types
