"""Cold starts from every combination of node conditions, against a model of Raft.

The model commits entries on bare majorities and changes the members as the supervisors do. It
knows the committed log, so it judges each group that starts without the rules under test.
"""

import itertools
import random
from collections.abc import Iterable, Iterator
from typing import NamedTuple

import pytest

from lomara.config import NodeSpec
from lomara.consensus.cold_start import ColdStart
from lomara.consensus.configuration import Configuration, RaftMember
from lomara.consensus.endpoints import get_peer_url
from lomara.consensus.peers import CopyLog, DiskReport, Prepare, Release, Start, SupervisorStatus
from lomara.consensus.wal import LogRank
from lomara.runtime.backoff import Backoff

pytestmark = pytest.mark.slow

NODES = {f"node{i}": NodeSpec(name=f"node{i}", base_port=7400 + 20 * i) for i in range(5)}
PEER_URLS = {name: get_peer_url(node) for name, node in NODES.items()}
NAMES_BY_URL = {url: name for name, url in PEER_URLS.items()}
DOCUMENTED_COUNTS = {3: 3, 4: 4, 5: 4}  # docs/deployment.md
DAMAGED = ("old", "empty", "before-restore")
UNUSABLE = ("unreadable", "absent")
HISTORY_ID = 7


class Disk(NamedTuple):
    member_id: int = 0
    last_index: int = 0
    commit_index: int = 0
    is_rejoining: bool = False


class RaftModel:
    def __init__(self, node_count: int, seed: int) -> None:
        self.generator = random.Random(seed)
        self.names = list(NODES)[:node_count]  # The node list.
        self._ids = itertools.count(1)
        members = tuple(RaftMember(next(self._ids), PEER_URLS[name]) for name in self.names)
        self.log: list[Configuration] = [(), members]  # The members after each committed entry.
        self.disks = {NAMES_BY_URL[member.peer_url]: Disk(member.id, 1, 1) for member in members}
        self.images = {name: [disk] for name, disk in self.disks.items()}
        self.stopped_names: set[str] = set()

    def get_voters(self, index: int = -1) -> dict[str, int]:
        return {NAMES_BY_URL[m.peer_url]: m.id for m in self.log[index] if not m.is_learner}

    def commit_entry(self, members: Configuration, applied_index: int = -1) -> None:
        """The leader counts the voters at applied_index."""
        voters = self.get_voters(applied_index)
        running = [name for name in voters if name not in self.stopped_names]
        holders = self.generator.sample(running, len(voters) // 2 + 1)
        learners = [NAMES_BY_URL[member.peer_url] for member in self.log[-1] if member.is_learner]
        others = [name for name in running + learners if name not in self.stopped_names]
        holders += [name for name in others if self.generator.random() < 0.3]
        self.log.append(members)
        for name in holders:
            self.copy_log(name)

    def copy_log(self, name: str) -> None:
        self.images.setdefault(name, []).append(self.disks[name])
        member_id, index = self.disks[name].member_id, len(self.log) - 1
        is_rejoining = self.disks[name].is_rejoining and member_id not in self.get_voters().values()
        self.disks[name] = Disk(member_id, index, index, is_rejoining)

    def write_entries(self) -> Iterator[None]:
        for _ in range(2):
            yield
            self.commit_entry(self.log[-1])
        yield

    def list_others(self, name: str) -> Configuration:
        return tuple(member for member in self.log[-1] if member.peer_url != PEER_URLS[name])

    def remove_member(self, name: str) -> Iterator[None]:
        self.stopped_names.add(name)
        self.commit_entry(self.list_others(name))
        yield from self.write_entries()

    def remove_running_member(self, name: str) -> Iterator[None]:
        """The node returns during its demotion, and counts until the leader applies that."""
        self.stopped_names.discard(name)
        applied_index = len(self.log) - 1
        for _ in range(3):
            self.commit_entry(self.list_others(name), applied_index)
            disk = self.disks[name]
            if self.generator.random() < 0.5:
                self.disks[name] = disk._replace(commit_index=min(disk.commit_index, applied_index))
            yield
        self.stopped_names.add(name)
        yield from self.write_entries()

    def add_unstarted_member(self, name: str, *, is_learner: bool) -> Iterator[None]:
        member = RaftMember(next(self._ids), PEER_URLS[name], is_learner, not is_learner)
        self.commit_entry((*self.log[-1], member))
        yield from self.write_entries()

    def join_member(self, name: str) -> Iterator[None]:
        others, member_id = self.log[-1], next(self._ids)
        self.commit_entry((*others, RaftMember(member_id, PEER_URLS[name], is_learner=True)))
        yield
        self.images.setdefault(name, []).append(self.disks.get(name, Disk()))
        self.disks[name] = Disk(is_rejoining=True)
        yield
        self.stopped_names.discard(name)
        self.disks[name] = Disk(member_id, is_rejoining=True)
        yield from self.write_entries()
        self.copy_log(name)
        yield
        self.commit_entry((*others, RaftMember(member_id, PEER_URLS[name])))
        yield from self.write_entries()

    def run_steps(self, steps: str) -> Iterator[None]:
        """Yield at each instant at which the cluster may stop."""
        yield from self.write_entries()
        for action, name in map(str.split, steps.split(", ")):
            if action == "add":
                self.names.append(name)
                yield from self.join_member(name)
            elif action == "remove":
                self.names.remove(name)
                yield
                yield from self.remove_member(name)
            elif action == "rejoin":
                yield from self.remove_member(name)
                yield from self.join_member(name)
            elif action == "stop":
                self.stopped_names.add(name)
                yield from self.write_entries()
            elif action == "demote-running":
                yield from self.remove_running_member(name)
                yield from self.add_unstarted_member(name, is_learner=True)
            else:  # A cancelled demotion leaves a placeholder.
                yield from self.remove_member(name)
                is_learner = {"demote": True, "cancel": False}[action]
                yield from self.add_unstarted_member(name, is_learner=is_learner)


class ModelSupervisors:
    """Stands for SupervisorClient. Every group fails, so that the cold start tries them all."""

    def __init__(self, model: RaftModel, conditions: dict[str, str], old_disk: Disk) -> None:
        self._model, self._conditions = model, dict(conditions)
        self._disks = {name: model.disks.get(name, Disk()) for name in conditions}
        for name, condition in conditions.items():
            if condition in DAMAGED:
                self._disks[name] = old_disk if condition == "old" else Disk()
        self._started: dict[str, Disk] = {}
        self.can_restart = False

    def describe_case(self) -> str:
        disks = [(name, self._conditions[name], *disk) for name, disk in self._disks.items()]
        voters = [list(self._model.get_voters(i).values()) for i in range(len(self._model.log))]
        changes = {i: ids for i, ids in enumerate(voters) if ids != voters[i - 1]}
        return f"{disks=}, started={list(self._started)}, last_index={len(voters) - 1}, {changes=}"

    async def prepare(
        self, nodes: Iterable[NodeSpec], request: Prepare, timeout: float
    ) -> dict[str, DiskReport]:
        self._started = {}
        names = [node.name for node in nodes if self._conditions[node.name] not in UNUSABLE]
        return {name: self._create_report(name) for name in names}

    def _create_report(self, name: str) -> DiskReport:
        if self._conditions[name] == "before-restore":
            member_id = self._model.get_voters().get(name, 1)
            rank = LogRank(9, 999, 9)
            return DiskReport(0, rank, False, HISTORY_ID - 1, member_id, (self._model.log[-1],))
        member_id, last_index, commit_index, is_rejoining = self._disks[name]
        if not last_index:
            history_id = HISTORY_ID if member_id else 0
            return DiskReport(0, LogRank(), False, history_id, member_id, is_rejoining=is_rejoining)
        configurations = tuple(dict.fromkeys(self._model.log[commit_index : last_index + 1]))
        rank = LogRank(1, last_index, 1)
        return DiskReport(
            0, rank, False, HISTORY_ID, member_id, configurations, is_rejoining=is_rejoining
        )

    async def copy_log(self, node: NodeSpec, request: CopyLog, timeout: float) -> bool:
        """The copy outlasts its attempt, and a crash may end that attempt before or after it."""
        source = self._disks[request.source.name]
        assert not self._started
        assert source.last_index == len(self._model.log) - 1, self.describe_case()
        self._disks[node.name] = source._replace(member_id=request.member_id)
        self._conditions[node.name] = "current"
        return True

    async def start(
        self, nodes: Iterable[NodeSpec], request: Start, timeout: float
    ) -> dict[str, SupervisorStatus]:
        (node,) = nodes
        self._started[node.name] = self._disks[node.name]
        return {node.name: SupervisorStatus("running")}

    async def release(self, nodes: Iterable[NodeSpec], request: Release) -> None:
        pass

    async def get_statuses(self, nodes: Iterable[NodeSpec]) -> dict[str, SupervisorStatus]:
        if self._started:
            # An absent node may only be cut off from the supervisor that runs the cold start.
            absent = {n: d for n, d in self._disks.items() if self._conditions[n] == "absent"}
            for disk in self._list_winners(self._started | absent):
                assert disk.last_index == len(self._model.log) - 1, self.describe_case()
            voters = self._model.get_voters()
            started_ids = {disk.member_id for disk in self._started.values()}
            if len(started_ids & set(voters.values())) > len(voters) // 2:
                self.can_restart |= bool(self._list_winners(self._started))
        status = SupervisorStatus("stopped", failure="exited", disk_error="unreadable")
        return {node.name: status for node in nodes}

    def _list_winners(self, running: dict[str, Disk]) -> list[Disk]:
        winners = []
        for candidate in running.values():
            voter_ids = self._model.get_voters(candidate.commit_index).values()
            vote_count = sum(
                disk.member_id in voter_ids and disk.last_index <= candidate.last_index
                for disk in running.values()
            )
            if candidate.member_id in voter_ids and vote_count > len(voter_ids) // 2:
                winners.append(candidate)
        return winners


def list_conditions(node_count: int) -> list[tuple[str, ...]]:
    """Return the combinations within the fault model: at most one disk is damaged."""
    return [
        conditions
        for conditions in itertools.product(("current", *DAMAGED, *UNUSABLE), repeat=node_count)
        if sum(condition in DAMAGED for condition in conditions) <= 1
    ]


CONDITIONS = {node_count: list_conditions(node_count) for node_count in DOCUMENTED_COUNTS}


def list_old_disks(model: RaftModel, conditions: dict[str, str]) -> list[Disk]:
    """Return each earlier disk of the old node among three, and one at random among more."""
    names = [name for name, condition in conditions.items() if condition == "old"]
    images = list(model.images.get(names[0], [Disk()])) if names else [Disk()]
    # An image can also predate the commit of its last entry.
    images += [x._replace(commit_index=x.last_index - 1) for x in images if x.last_index > 1]
    return sorted(set(images)) if len(conditions) == 3 else [model.generator.choice(images)]


def must_restart(model: RaftModel, conditions: dict[str, str], old_disk: Disk) -> bool:
    usable_names = {name for name, condition in conditions.items() if condition not in UNUSABLE}
    node_count, voters = len(conditions), model.get_voters()
    has_learner = len(model.log[-1]) > len(voters)  # It is demoted, or is catching up.
    has_quorum = node_count % 2 and len(usable_names & voters.keys()) > node_count // 2
    # An image from an earlier rejoin looks like a later rejoin beside a rolled-back peer.
    if has_learner and has_quorum and not old_disk.is_rejoining:
        return True
    return len(usable_names) >= DOCUMENTED_COUNTS[node_count]


async def check_each_step(node_count: int, steps: str, seed: int) -> None:
    model = RaftModel(node_count, seed)
    for _ in model.run_steps(steps):
        nodes = [NODES[name] for name in model.names]
        # Until its member is removed, a node that has left the node list is one lost disk.
        has_lost_voter = not model.get_voters().keys() <= set(model.names)
        for combination in CONDITIONS[len(nodes)]:
            conditions = dict(zip(model.names, combination, strict=True))
            if has_lost_voter and set(combination) & set(DAMAGED):
                continue
            reachable = [name for name, condition in conditions.items() if condition != "absent"]
            for old_disk in list_old_disks(model, conditions):
                supervisors = ModelSupervisors(model, conditions, old_disk)
                await ColdStart(supervisors, nodes, reachable).restart(Backoff(600, 600))
                if must_restart(model, conditions, old_disk):
                    assert supervisors.can_restart, supervisors.describe_case()


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize(
    ("node_count", "steps"),
    [
        (3, "rejoin node0, rejoin node1, rejoin node2, rejoin node0"),
        (4, "rejoin node0, rejoin node3"),
        (5, "rejoin node0, rejoin node4"),
        (3, "add node3, add node4, rejoin node1"),
        (5, "remove node4, remove node0, rejoin node1"),
    ],
)
async def test_cold_start_loses_no_write_and_ends_with_the_documented_count(
    node_count: int, steps: str, seed: int
) -> None:
    """The steps make a node a learner, or one without a member, beside all other conditions."""
    await check_each_step(node_count, steps, seed)


@pytest.mark.parametrize("seed", range(8))
@pytest.mark.parametrize(
    "steps",
    [
        "stop node0, demote node0, rejoin node0, stop node1, demote node1, rejoin node1",
        "stop node2, demote-running node2, rejoin node2, demote-running node2",
    ],
)
async def test_two_of_three_restart_without_a_demoted_node(steps: str, seed: int) -> None:
    await check_each_step(3, steps, seed)


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize(
    ("node_count", "steps"),
    [
        (5, "stop node0, demote node0, stop node1, rejoin node0, demote node1"),
        (5, "stop node4, demote-running node4, cancel node4, rejoin node1, demote node4"),
        (3, "stop node0, demote node0, cancel node0, add node3, remove node0"),
        (3, "add node3, add node4, stop node1, demote-running node1, rejoin node1"),
    ],
)
async def test_demotion_beside_other_changes_loses_no_write(
    node_count: int, steps: str, seed: int
) -> None:
    await check_each_step(node_count, steps, seed)
