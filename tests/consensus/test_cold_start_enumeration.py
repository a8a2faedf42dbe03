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
from lomara.consensus.peers import DiskReport, Prepare, Release, Start, SupervisorStatus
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


class RaftModel:
    def __init__(self, node_count: int, seed: int) -> None:
        self.generator = random.Random(seed)
        self.names = list(NODES)[:node_count]  # The node list.
        self._ids = itertools.count(1)
        members = tuple(RaftMember(next(self._ids), PEER_URLS[name]) for name in self.names)
        self.log: list[Configuration] = [(), members]  # The members after each committed entry.
        self.disks = {NAMES_BY_URL[member.peer_url]: Disk(member.id, 1, 1) for member in members}
        self.images = {name: [disk] for name, disk in self.disks.items()}

    def get_voters(self, index: int = -1) -> dict[str, int]:
        return {NAMES_BY_URL[m.peer_url]: m.id for m in self.log[index] if not m.is_learner}

    def commit_entry(self, members: Configuration, stopped_name: str = "") -> None:
        voters = self.get_voters()
        running = [name for name in voters if name != stopped_name]
        holders = self.generator.sample(running, len(voters) // 2 + 1)
        learners = [NAMES_BY_URL[member.peer_url] for member in self.log[-1] if member.is_learner]
        holders += [name for name in running + learners if self.generator.random() < 0.3]
        self.log.append(members)
        for name in holders:
            self.copy_log(name)

    def copy_log(self, name: str) -> None:
        self.images.setdefault(name, []).append(self.disks[name])
        self.disks[name] = Disk(self.disks[name].member_id, len(self.log) - 1, len(self.log) - 1)

    def write_entries(self) -> Iterator[None]:
        for _ in range(2):
            yield
            self.commit_entry(self.log[-1])
        yield

    def remove_member(self, name: str) -> Iterator[None]:
        self.commit_entry(tuple(m for m in self.log[-1] if m.peer_url != PEER_URLS[name]), name)
        yield from self.write_entries()

    def join_member(self, name: str) -> Iterator[None]:
        self.images.setdefault(name, []).append(self.disks.get(name, Disk()))
        self.disks[name] = Disk()
        yield
        others, member_id = self.log[-1], next(self._ids)
        self.commit_entry((*others, RaftMember(member_id, PEER_URLS[name], is_learner=True)))
        self.disks[name] = Disk(member_id)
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
            elif action == "remove":
                self.names.remove(name)
                yield
            if action != "add":
                yield from self.remove_member(name)
            if action != "remove":
                yield from self.join_member(name)


class ModelSupervisors:
    """Stands for SupervisorClient. Every group fails, so that the cold start tries them all."""

    def __init__(self, model: RaftModel, conditions: dict[str, str]) -> None:
        self._model, self._conditions = model, conditions
        self._disks = {name: model.disks[name] for name in conditions}
        for name, condition in conditions.items():
            if condition in DAMAGED:
                images = model.images[name] if condition == "old" else [Disk()]
                disk = model.generator.choice(images)
                # An image can also predate the commit of its last entry.
                if disk.last_index > 1 and model.generator.random() < 0.5:
                    disk = disk._replace(commit_index=disk.last_index - 1)
                self._disks[name] = disk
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
        member_id, last_index, commit_index = self._disks[name]
        if not last_index:
            return DiskReport(0, LogRank(), False, HISTORY_ID if member_id else 0, member_id)
        configurations = tuple(dict.fromkeys(self._model.log[commit_index : last_index + 1]))
        rank = LogRank(1, last_index, 1)
        return DiskReport(0, rank, False, HISTORY_ID, member_id, configurations)

    async def start(
        self, nodes: Iterable[NodeSpec], request: Start, timeout: float
    ) -> dict[str, SupervisorStatus]:
        (node,) = nodes
        self._started[node.name] = self._disks[node.name]
        if request.reset_configuration:
            ids_by_url = {member.peer_url: member.id for member in request.reset_configuration}
            self._started[node.name] = Disk(ids_by_url[PEER_URLS[node.name]])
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
    model = RaftModel(node_count, seed)
    for _ in model.run_steps(steps):
        nodes = [NODES[name] for name in model.names]
        # Until its member is removed, a node that has left the node list is one lost disk.
        has_lost_voter = not model.get_voters().keys() <= set(model.names)
        # With four voters of five nodes, every group has all three that report. One of them and the
        # absent one may both date from three voters, and would then elect a leader by themselves.
        is_ambiguous = node_count == 3 and len(nodes) == 5 and len(model.get_voters()) == 4
        required_count = len(nodes) if is_ambiguous else DOCUMENTED_COUNTS[len(nodes)]
        for combination in CONDITIONS[len(nodes)]:
            conditions = dict(zip(model.names, combination, strict=True))
            if has_lost_voter and set(combination) & set(DAMAGED):
                continue
            supervisors = ModelSupervisors(model, conditions)
            reachable = [name for name, condition in conditions.items() if condition != "absent"]
            await ColdStart(supervisors, nodes, reachable).restart(Backoff(600, 600))
            usable_count = sum(condition not in UNUSABLE for condition in combination)
            if usable_count >= required_count:
                assert supervisors.can_restart, supervisors.describe_case()
