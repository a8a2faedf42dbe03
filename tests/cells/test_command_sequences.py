"""Random commands at the root, random reports in every cell, and frames that arrive late or never.

LOMARA_SEED_COUNT sets the number of sequences.
"""

import contextlib
import itertools
import os
from collections import Counter, defaultdict, deque

import pytest
from deterministic.invariants import validate_cells, validate_state
from leadership.command_sequences import BOXES, CELL_COMMAND_TYPES, NODES, CommandSequence
from msgspec.structs import replace

from lomara.core import commands
from lomara.core.boxes.site_rules import get_site_rules
from lomara.core.rounds.reopening import list_own_sums
from lomara.core.state import ClusterState
from lomara.core.tasks.recovery import plan_recovery
from lomara.leadership.controller import Controller
from lomara.leadership.formats import decode_batch, encode_batch
from lomara.protocol import link
from lomara.protocol.errors import LomaraError

pytestmark = pytest.mark.slow

SEED_COUNT = int(os.environ.get("LOMARA_SEED_COUNT", "20"))
STEP_COUNT = 400
SITES = {box: f"site{index % 3}" for index, box in enumerate(BOXES)}
# The other steps are the root's.
CELL_STEP_NAMES = {
    *("join_box", "leave_box", "send_message", "release_revoked_leases", "upload_updates"),
    *("finish_aggregations", "fail_worker", "connect_worker", "restart_leader"),
}


class CellSequence(CommandSequence):
    def __init__(self, cluster, seed, cell):
        super().__init__(seed)
        self.cluster, self.counter = cluster, itertools.count(1 + cell * 10**9)
        self.leader, self.follower = (Controller(ClusterState(1, cell=cell)) for _ in range(2))
        self.leader.start_epoch(1, NODES[0])
        self.inbox = deque()  # Frames with their senders.

    def request(self, command):
        state, record_version = self.state, lambda: None
        try:
            if isinstance(command, commands.RecoverTask) and command.task in state.tasks:
                self.cluster.record_recovery(state, command.task)
            elif isinstance(command, commands.PublishRound):
                record_version = self.cluster.prepare_version(state, state.jobs[command.result.job])
            self.leader.apply(command)
        except LomaraError:
            pass
        record_version()

    def report(self, *reports, worker=None):
        rounds = []
        for report in reports:
            if isinstance(report, link.BoxJoined):
                report.hello = replace(report.hello, site=SITES[report.hello.box])
            elif isinstance(report, link.RoundAggregated):
                rounds.append(self.cluster.prepare_version(self.state, self.state.jobs[report.job]))
        leases = self.list_leases()
        super().report(*reports, worker=worker)
        for record_version in rounds:
            record_version()
        self.cluster.record_receipts(self.state, leases)

    def finish_aggregations(self):
        for job in list(self.state.jobs.values()):
            sealed = job.sealed_round
            if sealed and sealed.sums and not self.state.is_root:
                blob = self.create_blob()
                self.report(link.SumsCompacted(sealed.id, sealed.sums[-1].end_index, blob))
        if self.state.is_root and any(name in self.state.workers for name in self.sessions):
            super().finish_aggregations()

    def set_site_rules(self, **fields):
        for site in sorted(set(SITES.values())):
            rules = replace(get_site_rules(self.state, site), **fields)
            self.request(commands.SetSiteRules(site, rules))

    def restart_leader(self):
        self.commit_batch()
        self.leader = Controller.load(self.follower.save())
        self.leader.start_epoch(self.state.epoch + 1, NODES[0])
        for node in NODES:
            self.connect_worker(node)
        root, *others = self.cluster.cells
        for cell in others if self is root else [self]:
            self.cluster.connect(cell)

    def commit_batch(self):
        batch, _ = self.leader.take_output()
        self.cluster.logged_types.update(map(type, batch))
        self.follower.replay(decode_batch(encode_batch(batch)))
        assert self.follower.state == self.state, "the log gives another state"
        validate_state(self.state)
        for peer, frame in self.leader.cells.take_frames().items():
            self.cluster.cells[peer].inbox.append((self.state.cell, frame))

    def run_batch(self):
        while self.inbox:
            self.leader.cells.receive(*self.inbox.popleft())
        self.leader.plan()
        self.commit_batch()


class CellSequences:
    def __init__(self, seed):
        self.cells = [CellSequence(self, seed + 10**6 * cell, cell) for cell in range(3)]
        self.root, self.random = self.cells[0], self.cells[0].random
        self.logged_types = set()
        # By task ID.
        self.acknowledged, self.discarded = defaultdict(set), defaultdict(set)
        self.published = defaultdict(Counter)
        self.rolled_back_ids = set()  # A cell's receipt can follow the preview of a rollback.

    def connect(self, cell):
        for end, peer in ((self.root, cell), (cell, self.root)):
            end.inbox = deque(item for item in end.inbox if item[0] != peer.state.cell)
            end.leader.cells.connect(peer.state.cell)

    def record_receipts(self, state, leases):
        for lease in leases:
            if lease.train and lease.decision == "acknowledged":
                for task in state.find_tasks(lease.task_keys):
                    self.acknowledged[task.id].add(lease.id)

    def prepare_version(self, state, job):
        """Call the result after the report, which is refused if too few of its copies count."""
        lease_ids = [entry.lease for entry in job.sealed_round.entries]
        tasks = [(state.tasks[name], state.tasks[name].versions[-1]) for name in job.tasks]

        def record_version():
            for task, previous in tasks:
                if task.versions[-1] is not previous:
                    self.published[task.id].update(lease_ids)

        return record_version

    def record_recovery(self, state, task_name):
        for group in plan_recovery(state, state.tasks[task_name]):
            for name in group.tasks:
                self.discarded[state.tasks[name].id].update(group.lost_leases)
                if group.is_rollback:
                    self.rolled_back_ids.add(state.tasks[name].id)

    def advance_time(self, seconds):
        for cell in self.cells:
            cell.leader.advance(cell.state.time + seconds)
            for worker in cell.sessions:
                cell.report(worker=worker)

    def move_site(self):
        site = self.random.choice(list(SITES.values()))
        self.root.request(commands.AssignSite(site, self.random.randrange(3)))

    def settle(self):
        for _ in range(6):
            self.advance_time(0.5)
            for cell in self.cells:
                cell.run_batch()

    def start_cluster(self):
        for cell in self.cells[1:]:
            self.root.request(commands.AddCell(cell.state.cell))
            self.connect(cell)
            for node in NODES:
                cell.connect_worker(node)
        self.root.request(commands.AssignSite("site1", 1))
        self.root.start_cluster()
        self.settle()

    def run_steps(self):
        self.start_cluster()
        for step in self.root.choose_steps(STEP_COUNT)[1:]:
            if step.__name__ == "advance_time":
                self.advance_time(self.random.choice([0.1, 0.3, 1, 1, 2, 5, 15, 60]))
            elif step.__name__ in CELL_STEP_NAMES:
                for cell in self.random.sample(self.cells, 2):
                    getattr(cell, step.__name__)()
            elif step.__name__ == "lose_blobs":
                self.lose_blobs()
            else:
                step()
            if self.random.random() < 0.02:
                self.move_site()
            for cell in self.cells:
                cell.commit_batch()
            for cell in self.random.choices(self.cells, k=4):
                for work in (cell.join_box, cell.upload_updates, cell.release_revoked_leases):
                    if self.random.random() < 0.2:
                        work()
                cell.run_batch()
            validate_cells([cell.state for cell in self.cells])
        self.settle()

    def lose_blobs(self):
        """The leader's next scan finds them readable again, unless a recovery comes first."""
        cell = self.random.choice(self.cells)
        blob_ids = [blob_id for blob_id in cell.state.blobs if cell.draw_bool(0.3)]
        cell.request(commands.SetUnreadableBlobs(blob_ids, []))
        self.exchange_counts()
        state = self.root.state
        for task in list(state.tasks.values()):
            with contextlib.suppress(LomaraError):
                is_rollback = any(group.is_rollback for group in plan_recovery(state, task))
                if is_rollback and state.cluster_version >= 5:
                    self.root.request(commands.RevokeTraining(task.job))
                    self.exchange_counts()
            self.root.request(commands.RecoverTask(task.spec.name))

    def exchange_counts(self):
        for _ in range(3):
            for other in self.cells:
                other.leader.advance(other.state.time + 0.05)
                while other.inbox:
                    other.leader.cells.receive(*other.inbox.popleft())
                other.leader.cells.plan_counts()
                other.commit_batch()

    def check_cells(self):
        root = self.root.state
        states = [root, *(self.cells[number].state for number in root.active_cells)]
        for state in states:
            assert _describe_tasks(state) == _describe_tasks(root)
        for name, task in root.tasks.items():
            counts = self.published[task.id].copy()
            for state in states:
                for item in list_own_sums(state, state.jobs[state.tasks[name].job]):
                    counts.update(item.leases)
            assert set(counts.values()) <= {1}, f"{name} counted an update twice"
            if task.id not in self.rolled_back_ids:
                assert self.acknowledged[task.id] - self.discarded[task.id] == counts.keys()


def _describe_tasks(state):
    jobs = {name: (job.spec, job.open_round.serial) for name, job in state.jobs.items()}
    tasks = state.tasks.items()
    return jobs, {name: (x.id, x.status, x.spec, x.versions[-1].digest) for name, x in tasks}


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_cells_follow_the_root_and_count_each_receipt_once(seed, caplog):
    cluster = CellSequences(seed)

    cluster.run_steps()

    cluster.check_cells()
    assert not [record for record in caplog.records if record.levelname == "ERROR"]


def test_sequences_have_every_command_between_cells():
    missing_types = set(CELL_COMMAND_TYPES)
    for seed in range(SEED_COUNT):
        if missing_types:
            cluster = CellSequences(seed)
            cluster.run_steps()
            missing_types -= cluster.logged_types
    assert not missing_types
