"""Chooses which stopped members may start together, although one disk may be old or empty.

Started together, an old member and a lagging one can elect a leader that lacks committed writes.
The first committed entry that a log lacks was committed by a majority of the voters that this log
names. So a member may lead if too few of those voters can ever have held more than it does.
The voters come from the logs, because the node list differs from them during every change.
A member whose own disk is lost, or too old to vote with, first receives a copy of the highest log.
"""

import itertools
from collections.abc import Collection, Mapping, Sequence
from typing import NamedTuple

from lomara.config import NodeSpec
from lomara.consensus.configuration import RaftMember, find_demoted_member
from lomara.consensus.endpoints import get_peer_url
from lomara.consensus.history import History
from lomara.consensus.peers import DiskReport
from lomara.consensus.wal import LogRank


class Group(NamedTuple):
    resumed_names: tuple[str, ...]  # These start from their disks. The highest log comes first.
    # These first replace their disks with a copy of source_name's. Each is (name, member ID).
    copies: tuple[tuple[str, int], ...] = ()
    source_name: str = ""

    @property
    def names(self) -> tuple[str, ...]:
        return self.resumed_names + tuple(name for name, _ in self.copies)


def get_required_report_count(node_count: int) -> int:
    """A committed write is on f+1 disks; this many reports include two, of which one is current."""
    holder_count = (node_count + 1) // 2
    return min(node_count, node_count - holder_count + 2)


def get_minimum_report_count(node_count: int) -> int:
    """Of an even number of nodes, one may be no voter, which only the reports show."""
    return get_required_report_count(node_count - 1 + node_count % 2)


def select_history(reports: Collection[DiskReport]) -> History:
    """Return the history that the latest restore or recovery chose."""
    histories = [History(r.history_id, r.generation, r.recovery_number) for r in reports]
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


def list_safe_groups(reports: Mapping[str, DiskReport], nodes: Sequence[NodeSpec]) -> list[Group]:
    """Return the groups that can elect a leader, but none that lacks a write, best first."""
    if not reports or list_diverged_nodes(reports):
        return []
    return _Disks(reports, nodes).list_groups()


class _Voter(NamedTuple):
    name: str  # Empty if its machine was removed or replaced.
    has_disk: bool  # The node has reported this member's disk.
    is_lost: bool  # The member had a disk, which is known to be gone.
    member_id: int = 0


class _Disks:
    def __init__(self, reports: Mapping[str, DiskReport], nodes: Sequence[NodeSpec]) -> None:
        self._reports = reports
        self._nodes = nodes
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
            for group in self._list_resumed_groups(leader):
                if self._is_safe(leader, group):
                    groups.setdefault(frozenset(group.names), group)
        for group in self._list_copy_groups():
            groups.setdefault(frozenset(group.names), group)
        return sorted(groups.values(), key=lambda group: len(group.copies))

    def _get_highest_name(self) -> str:
        return self._sort_by_rank(self._voter_lists)[0]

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
            has_disk = name in self._disks and self._disks[name].member_id == member.id
            is_expected = member.id in remaining_ids and not member.is_placeholder
            is_lost = is_expected and not has_disk and name not in self._absent_names
            return _Voter(name, has_disk, is_lost, member.id)

        return [
            [create_voter(member) for member in configuration if not member.is_learner]
            for configuration in report.configurations
        ]

    def _can_campaign(self, name: str) -> bool:
        voters = self._voter_lists.get(name, [[]])[0]
        return any(voter.name == name and voter.has_disk for voter in voters)

    def _list_majorities(
        self, source: str, names: Collection[str], first_names: tuple[str, ...] = ()
    ) -> list[tuple[str, ...]]:
        """Add the fewest `names` to first_names that can elect source's log and commit it all."""
        others = self._sort_by_rank(set(names).difference(first_names))
        for size in range(len(others) + 1):
            candidates = [first_names + added for added in itertools.combinations(others, size)]
            if majorities := [x for x in candidates if self._is_majority(x, source)]:
                return majorities
        return []

    def _is_majority(self, names: Collection[str], source: str) -> bool:
        return all(
            sum(voter.name in names for voter in voters) > len(voters) // 2
            for voters in self._voter_lists[source]
        )

    def _list_disk_names(self, source: str) -> set[str]:
        """Return the voters in source's log whose own disks were reported."""
        return {x.name for voters in self._voter_lists[source] for x in voters if x.has_disk}

    def _list_resumed_groups(self, leader: str) -> list[Group]:
        """Return the smallest groups in which `leader` can win, without copying a log."""
        if not self._can_campaign(leader):
            return []
        resumable = self._list_disk_names(leader)
        names = {name for name in resumable if not self._is_ahead(name, leader)}
        names |= resumable.difference(self._list_candidates())  # Its promotion is uncommitted.
        return list(map(Group, self._list_majorities(leader, names, (leader,))))

    def _list_copy_groups(self) -> list[Group]:
        """Return the groups whose members all start with the highest log, if that is complete.

        None of them votes for an absent member whose log is lower.
        """
        source = self._get_highest_name()
        if (
            not self._disks[source].configurations
            or not self._has_enough_reports(source, [source])
            or self._may_lack_write(source, source, missing_vote_count=0)
        ):
            return []
        member_ids: dict[str, int] = {}
        for voter in itertools.chain(*self._voter_lists[source]):
            if voter.name in self._reports and (voter.has_disk or voter.name not in member_ids):
                member_ids[voter.name] = voter.member_id
        current_names = {x for x in self._list_disk_names(source) if not self._is_ahead(source, x)}
        groups = []
        for names in self._list_majorities(source, member_ids):
            resumed_names = tuple(name for name in names if name in current_names)
            copies = tuple((name, member_ids[name]) for name in names if name not in current_names)
            if copies:
                groups.append(Group(resumed_names, copies, source))
        return groups

    def _count_missing_votes(self, candidate: str, voters: Sequence[_Voter], group: Group) -> int:
        """Return how many votes from outside the group a log like candidate's needs to win."""
        supporters = [name for name in group.resumed_names if not self._is_ahead(name, candidate)]
        vote_count = sum(voter.has_disk and voter.name in supporters for voter in voters)
        return max(0, len(voters) // 2 + 1 - vote_count)

    def _count_absent_voters(self, voters: Sequence[_Voter]) -> int:
        return sum(voter.name in self._absent_names for voter in voters)

    def _find_demoted_id(self, name: str) -> int | None:
        """Return the ID of the demoted member at the end of the node's log."""
        if name not in self._disks or not self._disks[name].configurations:
            return None
        member = find_demoted_member(self._disks[name].configurations[-1], len(self._nodes))
        return member.id if member else None

    def _may_omit_holder(self, name: str) -> bool:
        """Whether the voter that the node's log removed last may hold the entries that follow.

        etcd's leader counts that voter until it applies the removal, which a later learner proves.
        """
        if name not in self._voter_lists or self._find_demoted_id(name):
            return False
        voter_count = len(self._voter_lists[name][-1])
        return voter_count % 2 == 0 and voter_count < len(self._nodes)

    def _can_omit_demoted_node(self, resumed_names: Collection[str]) -> bool:
        """Whether the highest log ends with a demotion, and the reports prove that it still holds.

        Of a quorum of its voters, two would have the next entry, and at most one disk is damaged.
        """
        highest_name = self._get_highest_name()
        demoted_id = self._find_demoted_id(highest_name)
        # A member whose log precedes the demotion could vote for the demoted node.
        if not demoted_id or any(self._find_demoted_id(x) != demoted_id for x in resumed_names):
            return False
        voters = self._voter_lists[highest_name][-1]
        # A rejoin discards a disk that is not damaged, possibly long after the demotion has ended.
        report_count = sum(
            voter.has_disk or not self._reports[voter.name].is_rejoining
            for voter in voters
            if voter.name in self._reports
        )
        return report_count > len(voters) // 2

    def _has_enough_reports(self, leader: str, resumed_names: Collection[str]) -> bool:
        node_count, voter_count = len(self._nodes), len(self._voter_lists[leader][-1])
        if self._can_omit_demoted_node(resumed_names):
            return True
        # A log cannot name a later history, or a second voter that joined a sole one.
        if voter_count == 1:
            required_count = node_count
        elif voter_count < node_count and not self._may_omit_holder(leader):
            required_count = get_minimum_report_count(node_count)
        else:
            required_count = get_required_report_count(node_count)
        return len(self._reports) >= required_count

    def _is_safe(self, leader: str, group: Group) -> bool:
        if not self._has_enough_reports(leader, group.names):
            return False
        # If the group reused the term of a stopped log, that log could outrank the new writes.
        last_term = max(report.rank.term for report in self._disks.values())
        ranks = [self._get_rank(name) for name in group.names]
        if all(max(rank.term, rank.current_term) < last_term for rank in ranks):
            return False
        for name in group.names:
            if self._may_omit_holder(name) and self._is_ahead(self._get_highest_name(), name):
                return False
            if self._can_campaign(name) and self._may_lose_write(name, name, group):
                return False
            # An absent member can campaign too, with a log between this one and a higher one.
            for other in self._voter_lists:
                if self._is_ahead(other, name) and self._may_lose_write(name, other, group):
                    return False
        return True

    def _may_lose_write(self, candidate: str, source: str, group: Group) -> bool:
        """Whether a log like candidate's can win among source's voters, yet lack a write."""
        voters = self._voter_lists[source][0]
        missing_count = self._count_missing_votes(candidate, voters, group)
        missing_count = max(missing_count, int(source != candidate))
        # A member that did not report may be running, and may vote.
        if missing_count > self._count_absent_voters(voters):
            return False
        return self._may_lack_write(candidate, source, missing_count)

    def _may_lack_write(self, candidate: str, source: str, missing_vote_count: int) -> bool:
        """Whether a majority of source's voters can ever have held more than candidate does.

        missing_vote_count of the absent voters hold no more, since they vote for that log.
        """
        # A node that has rejoined since source's log ended holds its writes under a new ID.
        names = self._list_disk_names(self._get_highest_name()) | self._list_disk_names(source)
        ahead_count = sum(self._is_ahead(name, candidate) for name in names)
        for voters in self._voter_lists[source]:
            absent_count = max(0, self._count_absent_voters(voters) - missing_vote_count)
            lost_count = sum(v.is_lost and not self._is_ahead(v.name, candidate) for v in voters)
            # Unless a disk is known to be lost, any one may have been rolled back.
            damaged_count = max(1, lost_count) if len(voters) > 1 else 0
            if ahead_count + absent_count + damaged_count > len(voters) // 2:
                return True
        return False

    def _list_candidates(self) -> list[str]:
        return [name for name in self._voter_lists if self._can_campaign(name)]
