"""Checks the promises against the committed log and against what clients saw."""

from collections import Counter, defaultdict

import msgspec

from deterministic.invariants import validate_state
from lomara.core.commands import UpdateTask
from lomara.core.context import Context
from lomara.core.machine import apply_command
from lomara.core.observer import StateObserver
from lomara.core.rounds.reopening import list_own_sums
from lomara.core.state import create_initial_state
from lomara.leadership.formats import decode_batch, decode_snapshot
from lomara.protocol.box import Receipt


class Auditor:
    def __init__(self, machines, cell=0):
        self.state = create_initial_state(1.0, cell)
        self._context = Context(self.state, StateObserver())
        self._machines = machines
        self._terms = {}
        self._read_versions = Counter()
        self._acknowledged_limits = {}  # The max_staleness before a change, by task and lease.
        self.exempt_update_count = 0  # Those that exceed their version's max_staleness.
        self.answers = {}  # Whether it was a receipt, by lease.
        self.digests = defaultdict(list)  # Of each task's versions.
        self.published = defaultdict(Counter)  # Occurrences of each lease, by task.
        self.batches = []
        self.states = [self.state]  # Of every log. With several cells, this is the root's auditor.

    def find_copies(self, blob_id):
        return [machine.disk[blob_id] for machine in self._machines if blob_id in machine.disk]

    def record_batch(self, batch):
        self.batches.append(batch)
        for command in decode_batch(batch):
            # A publication also applies the changes for the next version.
            specs = {name: task.spec for name, task in self.state.tasks.items()}
            if isinstance(command, UpdateTask) and "max_staleness" in command.changes:
                self._record_acknowledged_limits(self.state.tasks[command.task])
            apply_command(self._context, command)
            if self.state.is_root:
                self._check_new_versions(specs)
        self._context.orders.clear()
        validate_state(self.state)
        for blob_id in self.state.blobs:
            assert self.find_copies(blob_id), f"referenced blob {blob_id} is on no disk"

    def _record_acknowledged_limits(self, task):
        """The open round keeps its acknowledged updates if max_staleness is lowered."""
        for entry in self.state.jobs[task.job].open_round.entries:
            key = (task.spec.name, entry.lease)
            self._acknowledged_limits.setdefault(key, task.spec.max_staleness)

    def _check_new_versions(self, specs):
        for name, task in self.state.tasks.items():
            for version in task.versions[len(self.digests[name]) :]:
                assert version.number == len(self.digests[name])
                self.digests[name].append(version.digest)
                if version.number:
                    self._check_contents(specs[name], version)

    def _check_contents(self, spec, version):
        """A model's contents are the weight of each lease that was really added into it."""
        entries = msgspec.json.decode(self.find_copies(version.manifest_id)[0])["updates"]
        actual = self.find_copies(version.model_id)[0]
        assert sorted(actual) == sorted(entry["lease"] for entry in entries)
        assert len({entry["lease"].partition(":")[0] for entry in entries}) >= spec.min_updates
        for entry in entries:
            lease_id, terms = entry["lease"], self._terms[entry["lease"]]
            assert abs(actual[lease_id] - entry["weight"]) < 1e-9
            index = [member.task for member in terms.members].index(spec.name)
            staleness = version.number - 1 - terms.base_versions[index]
            assert entry["staleness"] == staleness
            if staleness > spec.max_staleness:
                assert staleness <= self._acknowledged_limits.get((spec.name, lease_id), 0)
                self.exempt_update_count += 1
            self.published[spec.name][lease_id] += 1

    def record_grant(self, lease_id, terms):
        self._terms[lease_id] = terms

    def record_answer(self, answer):
        is_receipt = isinstance(answer, Receipt)
        assert self.answers.setdefault(answer.lease, is_receipt) == is_receipt, answer

    def get_read_floor(self, task):
        return self._read_versions[task]

    def record_read(self, task, floor, number, digest):
        assert number >= floor, f"{task} went back from version {floor} to {number}"
        assert self.digests[task][number] == digest
        self._read_versions[task] = max(self._read_versions[task], number)

    def check_snapshot(self, snapshot, index):
        """Replaying the log after a snapshot gives the state that the whole log gives."""
        context = Context(decode_snapshot(snapshot)[0], StateObserver())
        for batch in self.batches[index:]:
            for command in decode_batch(batch):
                apply_command(context, command)
        assert context.state == self.state

    def _list_pending_leases(self, name):
        """A cell lists its part until it has the version, and the root once it has the part."""
        lease_ids, version_count = [], len(self.digests[name])
        for state in self.states:
            if task := state.tasks.get(name):
                job = state.jobs[task.job]
                sums = list_own_sums(state, job)
                if task.versions[-1].number + 1 < version_count:
                    assert job.sealed_round.is_sent
                    sums = sums[len(job.sealed_round.sums) :]
                lease_ids += (lease_id for item in sums for lease_id in item.leases)
        return lease_ids

    def check_exactly_once(self):
        for name in self.state.tasks:
            counts = self.published[name] + Counter(self._list_pending_leases(name))
            assert set(counts.values()) <= {1}, f"{name} counted an update twice"
            bases = [(x.partition(":")[0], self._terms[x].base_versions[0]) for x in counts]
            assert len(bases) == len(set(bases)), "two updates of one box on one base version"
            for lease_id, is_receipt in self.answers.items():
                if any(member.task == name for member in self._terms[lease_id].members):
                    assert counts[lease_id] == is_receipt, f"{lease_id} in {name}: {is_receipt=}"
