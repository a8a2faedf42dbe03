"""The choice of the members that start, checked against every placement of a committed write."""

import itertools
from collections.abc import Iterable
from unittest.mock import AsyncMock, Mock

import pytest

from lomara.config import NodeSpec
from lomara.consensus.cold_start import ColdStart
from lomara.consensus.configuration import RaftMember
from lomara.consensus.endpoints import get_peer_url
from lomara.consensus.groups import Group, get_required_report_count, list_safe_groups
from lomara.consensus.peers import DiskReport, SupervisorStatus
from lomara.consensus.wal import LogRank
from lomara.runtime.backoff import Backoff

EMPTY = DiskReport(0, LogRank(), may_bootstrap=False)
NEW = DiskReport(0, LogRank(), may_bootstrap=True)
WRITE_INDEX = 3


def create_report(last_index: int, generation: int = 0) -> DiskReport:
    return DiskReport(generation, LogRank(1, last_index, 1), False) if last_index else EMPTY


def create_nodes(names: Iterable[str]) -> list[NodeSpec]:
    return [NodeSpec(name=name, host=f"{name}.example.org") for name in names]


def list_group_names(reports: dict[str, DiskReport], names: Iterable[str]) -> list[tuple[str, ...]]:
    groups = list_safe_groups(reports, create_nodes(names))
    return [group.names for group in groups]


@pytest.mark.slow
@pytest.mark.parametrize("node_count", [3, 5])
def test_no_group_can_elect_a_leader_that_lacks_a_committed_write(node_count: int) -> None:
    names = [f"node{index}" for index in range(node_count)]
    quorum_count = node_count // 2 + 1
    checked_count = 0
    for last_indexes in itertools.product(range(WRITE_INDEX + 2), repeat=node_count):
        disks = dict(zip(names, last_indexes, strict=True))
        holders = {name for name in names if disks[name] >= WRITE_INDEX}
        if len(holders) < quorum_count - 1:  # A majority held it, and one disk may be old.
            continue
        for reporters in itertools.combinations(names, get_required_report_count(node_count)):
            reports = {name: create_report(disks[name]) for name in reporters}
            for group in list_group_names(reports, names):
                # A member that did not report may be running. No holder votes for a shorter log.
                voters = set(group) | (set(names) - set(reporters))
                assert len(voters - holders) < quorum_count, (disks, reporters, group)
                checked_count += 1
    assert checked_count > 100


def test_groups_start_with_the_highest_logs() -> None:
    reports = {"a": create_report(5), "b": create_report(9), "c": create_report(7)}
    assert list_group_names(reports, "abc") == [("b", "c"), ("b", "a")]


def test_bootstrap_needs_the_marker_on_every_node() -> None:
    assert list_group_names({"a": NEW, "b": NEW, "c": NEW}, "abc") == [("a", "b", "c")]
    assert list_group_names({"a": NEW, "b": NEW, "c": EMPTY}, "abc") == []
    assert list_group_names({"a": EMPTY, "b": EMPTY, "c": EMPTY}, "abc") == []


def test_disks_from_before_a_forced_recovery_never_start() -> None:
    reports = {"a": create_report(5, generation=1), "b": create_report(9), "c": create_report(9)}
    assert list_group_names(reports, "abc") == []


@pytest.mark.parametrize(("write_time", "expected"), [(99, [("a",)]), (101, [])])
def test_recovered_node_waits_if_the_discarded_history_has_continued(
    write_time: int, expected: list[tuple[str, ...]]
) -> None:
    member = RaftMember(1, get_peer_url(*create_nodes("a")))
    recovered = DiskReport(1, LogRank(2, 5, 2), False, 100, member.id, ((member,),))
    discarded = DiskReport(0, LogRank(9, 99, 9), False, 0, write_time=write_time)
    assert list_group_names({"a": recovered, "b": discarded, "c": discarded}, "abc") == expected


async def test_timeout_grows_until_a_slow_disk_reports() -> None:
    async def prepare_nodes(nodes: object, request: object, timeout: float) -> dict:
        return {name: create_report(5) for name in ("abc" if timeout > 60 else "ab")}

    supervisors = AsyncMock(prepare=prepare_nodes)
    supervisors.get_statuses.return_value = {"a": SupervisorStatus("voter")}
    cold_start, start_timeout = ColdStart(supervisors, create_nodes("abc"), "abc"), Backoff(4, 120)
    assert [await cold_start.restart(start_timeout) for _ in range(5)] == [False] * 4 + [True]


def create_reports_during_growth() -> dict[str, DiskReport]:
    nodes = create_nodes("abcd")
    members = tuple(RaftMember(index, get_peer_url(node)) for index, node in enumerate(nodes, 1))
    return {
        "a": DiskReport(0, LogRank(1, 5, 1), False, 0, 1, (members[:3],)),
        "c": DiskReport(0, LogRank(1, 9, 1), False, 0, 3, (members,)),
        "d": DiskReport(0, LogRank(1, 9, 1), False, 0, 4, (members,)),
        "e": EMPTY,
    }


def test_four_of_five_restart_during_growth_with_a_disk_from_three_voters() -> None:
    """With its own log, a could elect the absent b, as a majority of the first three voters."""
    groups = list_safe_groups(create_reports_during_growth(), create_nodes("abcde"))
    assert groups == [Group(("c", "d"), copies=(("a", 1),), source_name="c")]


async def recover_during_growth(names: str) -> tuple[AsyncMock, Mock]:
    """Return the supervisors of the survivors `names`, and the allocator of histories."""
    reports = {name: create_reports_during_growth()[name] for name in names}
    supervisors, allocate_number = AsyncMock(), Mock(return_value=100)
    supervisors.prepare.return_value = reports
    supervisors.get_statuses.return_value = {name: SupervisorStatus("voter") for name in names}
    await ColdStart(supervisors, create_nodes("abcde"), names).recover(allocate_number)
    return supervisors, allocate_number


def list_starts(supervisors: AsyncMock) -> list[tuple[str, bool]]:
    calls = [call.args for call in supervisors.start.await_args_list]
    return [(node.name, request.as_sole_voter) for nodes, request, _ in calls for node in nodes]


async def test_recovery_during_growth_resumes_the_highest_logs() -> None:
    supervisors, allocate_number = await recover_during_growth("acde")
    assert list_starts(supervisors) == [("c", False), ("d", False), ("a", False)]
    node, request, _ = supervisors.copy_log.await_args.args
    assert (node.name, request.source.name) == ("a", "c")
    allocate_number.assert_not_called()


async def test_recovery_of_a_minority_during_growth_starts_from_the_highest_log() -> None:
    supervisors, allocate_number = await recover_during_growth("ad")
    assert list_starts(supervisors) == [("d", True)]
    allocate_number.assert_called_once()
