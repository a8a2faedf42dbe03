"""Chooses which stopped members may start together, although one disk may be old or empty.

Started together, an old member and a lagging one can elect a leader that lacks committed writes.
The first committed entry that a log lacks was committed by a majority of the voters that this log
names. So a member may lead if too few of those voters can ever have held more than it does.
The voters come from the logs, because the node list differs from them during every change.
"""

import itertools
from collections.abc import Collection, Mapping, Sequence
from typing import NamedTuple

from lomara.config import NodeSpec
from lomara.consensus.configuration import Configuration, RaftMember
from lomara.consensus.endpoints import get_peer_url
from lomara.consensus.history import History
from lomara.consensus.peers import DiskReport
from lomara.consensus.wal import LogRank


class Group(NamedTuple):
    resumed_names: tuple[str, ...]  # These start from their disks. The highest log comes first.
    # These have lost their member's disk. They start empty, with their IDs in `configuration`.
    reset_names: tuple[str, ...] = ()
    configuration: Configuration = ()

    @property
    def names(self) -> frozenset[str]:
        return frozenset(self.resumed_names + self.reset_names)


def get_required_report_count(node_count: int) -> int:
    """A committed write is on f+1 disks; this many reports include two, of which one is current."""
    holder_count = (node_count + 1) // 2
    return min(node_count, node_count - holder_count + 2)


def get_minimum_report_count(node_count: int) -> int:
    """Of an even number of nodes, one may be no voter, which only the reports show."""
    return get_required_report_count(node_count - 1 + node_count % 2)


def select_history(reports: Collection[DiskReport]) -> History:
    """Return the history that the latest restore or recovery chose."""
    histories = [History(r.history_id or 0, r.generation, r.recovery_number) for r in reports]
    return max(histories, key=lambda history: (history.last_number, history.generation))


def list_diverged_nodes(reports: Mapping[str, DiskReport]) -> list[str]:
    """Return the nodes that may have confirmed writes in a history after it was discarded.

    Clocks decide this, so it only defers the choice to the operator. A minority confirms nothing.
    """
    if not reports:
        return []
    history = select_history(reports.values())
    names = [
        name
        for name, report in sorted(reports.items())
        if not report.belongs_to(history) and int(report.write_time) > history.last_number
    ]
    return names if len(names) > len(reports) // 2 else []


def list_safe_groups(
    reports: Mapping[str, DiskReport], nodes: Sequence[NodeSpec], *, is_forced: bool = False
) -> list[Group]:
    """Return the groups that can elect a leader, but none that lacks a committed write, best first.

    With is_forced, the nodes without a report are off, and the writes that only they hold may go.
    """
    if not reports or (list_diverged_nodes(reports) and not is_forced):
        return []
    return _Disks(reports, nodes, is_forced).list_groups()


class _Voter(NamedTuple):
    name: str  # Empty if its machine was removed or replaced.
    has_disk: bool  # The node has reported this member's disk.
    is_lost: bool  # The member had a disk, which is known to be gone.


class _Disks:
    def __init__(
        self, reports: Mapping[str, DiskReport], nodes: Sequence[NodeSpec], is_forced: bool
    ) -> None:
        self._reports = reports
        self._nodes = nodes
        self._is_forced = is_forced
        self._absent_names = {node.name for node in nodes} - reports.keys()
        history = select_history(reports.values())
        self._disks = {
            name: report
            for name, report in sorted(reports.items())
            if report.belongs_to(history) and (report.rank != LogRank() or report.may_bootstrap)
        }
        if not all(report.may_bootstrap for report in self._disks.values()):
            # The cluster has formed, and etcd may refuse to bootstrap a member again.
            self._disks = {n: item for n, item in self._disks.items() if item.rank != LogRank()}
        self._voter_lists = {
            name: self._list_voters(report)
            for name, report in self._disks.items()
            if report.rank.last_index
        }

    def list_groups(self) -> list[Group]:
        if not self._voter_lists:
            is_new = all(report.may_bootstrap for report in self._disks.values())
            is_complete = len(self._disks) == len(self._nodes)
            return [Group(tuple(self._disks))] if is_new and is_complete else []
        groups: dict[frozenset[str], Group] = {}
        for leader in self._sort_by_rank(self._voter_lists):
            for group in self._list_majorities(leader):
                if self._is_safe(leader, group) or self._is_best_available(group):
                    groups.setdefault(group.names, group)
        return sorted(groups.values(), key=lambda group: len(group.reset_names))

    def _get_rank(self, name: str) -> LogRank:
        return self._disks[name].rank if name in self._disks else LogRank()

    def _sort_by_rank(self, names: Collection[str]) -> list[str]:
        return sorted(sorted(names), key=self._get_rank, reverse=True)

    def _is_ahead(self, name: str, candidate: str) -> bool:
        return self._get_rank(name).position > self._get_rank(candidate).position

    def _list_voters(self, report: DiskReport) -> list[list[_Voter]]:
        """Return the voters of each configuration. A member campaigns among the first."""
        names_by_url = {get_peer_url(node): node.name for node in self._nodes}
        names_by_id = {item.member_id: name for name, item in self._disks.items()}
        if not report.configurations:
            names = names_by_url.values()
            lost_names = self._reports.keys() - self._disks.keys()
            return [[_Voter(name, name in self._disks, name in lost_names) for name in names]]
        # A node discards its disk only after a majority of the others holds its removal.
        remaining_ids = {member.id for member in report.configurations[-1]}

        def create_voter(member: RaftMember) -> _Voter:
            name = names_by_id.get(member.id) or names_by_url.get(member.peer_url, "")
            has_disk = name in self._disks and self._disks[name].member_id in (member.id, None)
            is_expected = member.id in remaining_ids and not member.is_placeholder
            is_lost = is_expected and not has_disk and name not in self._absent_names
            return _Voter(name, has_disk, is_lost)

        return [
            [create_voter(member) for member in configuration if not member.is_learner]
            for configuration in report.configurations
        ]

    def _can_campaign(self, name: str) -> bool:
        voters = self._voter_lists.get(name, [[]])[0]
        return any(voter.name == name and voter.has_disk for voter in voters)

    def _list_majorities(self, leader: str) -> list[Group]:
        """Return the smallest groups in which `leader` can win and then commit its whole log."""
        if not self._can_campaign(leader):
            return []
        voter_lists = self._voter_lists[leader]
        configurations = self._disks[leader].configurations
        resumable = {voter.name for voters in voter_lists for voter in voters if voter.has_disk}
        names = set(resumable)
        if configurations:
            names |= self._reports.keys() & {voter.name for voter in voter_lists[0]}
        names = {name for name in names if not self._is_ahead(name, leader)}
        names |= resumable.difference(self._list_candidates())  # Its promotion is uncommitted.
        groups: list[Group] = []
        for size in range(len(names)):
            for others in itertools.combinations(self._sort_by_rank(names - {leader}), size):
                members = (leader, *others)
                if all(
                    sum(voter.name in members for voter in voters) > len(voters) // 2
                    for voters in voter_lists
                ):
                    resumed = tuple(name for name in members if name in resumable)
                    reset = tuple(name for name in members if name not in resumable)
                    groups.append(Group(resumed, reset, configurations[0] if reset else ()))
            if groups:
                break
        return groups

    def _count_missing_votes(self, candidate: str, voters: Sequence[_Voter], group: Group) -> int:
        """Return how many votes from outside the group a log like candidate's needs to win."""
        supporters = [name for name in group.resumed_names if not self._is_ahead(name, candidate)]
        vote_count = sum(
            voter.name in group.reset_names or (voter.has_disk and voter.name in supporters)
            for voter in voters
        )
        return max(0, len(voters) // 2 + 1 - vote_count)

    def _count_absent_voters(self, voters: Sequence[_Voter]) -> int:
        return sum(voter.name in self._absent_names for voter in voters)

    def _is_safe(self, leader: str, group: Group) -> bool:
        # A log cannot name a later history, or a second voter that joined a sole one.
        node_count, voter_count = len(self._nodes), len(self._voter_lists[leader][-1])
        if voter_count == 1:
            required_count = node_count
        elif voter_count < node_count:
            required_count = get_minimum_report_count(node_count)
        else:
            required_count = get_required_report_count(node_count)
        if len(self._reports) < required_count:
            return False
        # If the group reused the term of a stopped log, that log could outrank the new writes.
        last_term = max(report.rank.term for report in self._disks.values())
        ranks = [self._get_rank(name) for name in group.resumed_names]
        if all(max(rank.term, rank.current_term) < last_term for rank in ranks):
            return False
        for name in group.names:
            if self._can_campaign(name) and self._may_lose_write(name, name, group):
                return False
            # An absent member can campaign too, with a log between this one and a higher one.
            for other in self._voter_lists:
                if self._is_ahead(other, name) and self._may_lose_write(name, other, group):
                    return False
        return True

    def _may_lose_write(self, candidate: str, source: str, group: Group) -> bool:
        """Whether a log like candidate's can win among source's voters, yet lack a write."""
        voter_lists = self._voter_lists[source]
        missing_count = self._count_missing_votes(candidate, voter_lists[0], group)
        missing_count = max(missing_count, int(source != candidate))
        # A member that did not report may be running, and may vote.
        if missing_count > self._count_absent_voters(voter_lists[0]):
            return False
        # A majority of the latest voters holds each write, whichever voters committed it.
        latest_lists = self._voter_lists[self._sort_by_rank(self._voter_lists)[0]]
        latest_names = {voter.name for voters in latest_lists for voter in voters if voter.has_disk}
        ahead_count = sum(self._is_ahead(name, candidate) for name in latest_names)
        for voters in voter_lists:
            holder_count = ahead_count + max(0, self._count_absent_voters(voters) - missing_count)
            lost_count = sum(v.is_lost and not self._is_ahead(v.name, candidate) for v in voters)
            # Unless a disk is known to be lost, any one may have been rolled back.
            damaged_count = max(1, lost_count) if len(voters) > 1 else 0
            if holder_count + damaged_count > len(voters) // 2:
                return True
        return False

    def _list_candidates(self) -> list[str]:
        return [name for name in self._voter_lists if self._can_campaign(name)]

    def _is_best_available(self, group: Group) -> bool:
        """Whether a majority of the disks survives, and only the highest voter's log can win."""
        if not self._is_forced or group.reset_names or len(self._disks) <= len(self._nodes) // 2:
            return False
        candidates = self._list_candidates()
        return not any(
            self._is_ahead(other, name)
            for name in group.names.intersection(candidates)
            if self._count_missing_votes(name, self._voter_lists[name][0], group) == 0
            for other in candidates
        )
