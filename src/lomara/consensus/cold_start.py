"""Restores a quorum from stopped members, one of whose disks may be old or empty.

Started together, an old member and a lagging one can elect a leader that lacks committed writes.
So only a bare majority is started, with the highest log in it: a leader needs that log's vote.
"""

import asyncio
import itertools
import logging
import secrets
import time
from collections.abc import Mapping, Sequence

from lomara.config import NodeSpec
from lomara.consensus.peers import DiskReport, Prepare, Start, SupervisorClient
from lomara.consensus.wal import LogRank
from lomara.protocol.errors import LomaraError

logger = logging.getLogger(__name__)

PREPARE_SECONDS = 5.0
FORCED_START_SECONDS = 120.0


def get_required_report_count(node_count: int) -> int:
    """A committed write is on f+1 disks; this many reports include two, of which one is current."""
    holder_count = (node_count + 1) // 2
    return min(node_count, node_count - holder_count + 2)


def list_safe_groups(reports: Mapping[str, DiskReport], node_count: int) -> list[tuple[str, ...]]:
    """Return the groups that cannot elect a leader without a committed write, the best first."""
    generation = max(report.generation for report in reports.values())
    ranks = {
        name: report.rank
        for name, report in sorted(reports.items())
        if report.generation == generation and (report.rank != LogRank() or report.may_bootstrap)
    }
    if all(rank == LogRank() for rank in ranks.values()):
        return [tuple(ranks)] if len(ranks) == node_count else []
    names = sorted(ranks, key=ranks.__getitem__, reverse=True)
    # A member that did not report may be running and replace one vote of the group.
    leading_count = 1 + node_count - len(reports)
    return [
        group
        for group in itertools.combinations(names, node_count // 2 + 1)
        if [ranks[name] for name in group[:leading_count]]
        == [ranks[name] for name in names[:leading_count]]
    ]


async def run_cold_start(
    supervisors: SupervisorClient,
    nodes: Sequence[NodeSpec],
    reachable_nodes: Sequence[NodeSpec],
    start_timeout: float,
) -> bool:
    """Try each safe group of reachable_nodes for start_timeout seconds. True if one has a quorum.

    Raises `unavailable` if a node does not prepare. The caller ensures that reachable_nodes are
    enough, or that the operator accepts the risk.
    """
    failed_groups: list[set[str]] = []
    while True:
        attempt_id, reports = await _prepare_nodes(supervisors, reachable_nodes, start_timeout)
        groups = [set(group) for group in list_safe_groups(reports, len(nodes))]
        group = next((group for group in groups if group not in failed_groups), None)
        if group is None:
            return False
        logger.info("cold start", extra={"group": sorted(group), "disks": reports})
        group_nodes = [node for node in nodes if node.name in group]
        # Members that bootstrap simultaneously wait a second for each other's answer.
        for node in group_nodes:
            await supervisors.start([node], Start(attempt_id), PREPARE_SECONDS)
        if await _wait_for_voter(supervisors, group_nodes, start_timeout):
            return True
        failed_groups.append(group)


async def force_sole_voter(supervisors: SupervisorClient, nodes: Sequence[NodeSpec]) -> str:
    """Make the node with the highest log the only voter, and return its name. May lose writes."""
    attempt_id, reports = await _prepare_nodes(supervisors, nodes, FORCED_START_SECONDS)
    best = max(nodes, key=lambda node: (reports[node.name].generation, reports[node.name].rank))
    if reports[best.name].rank == LogRank():
        raise LomaraError("not_found", f"no log on {sorted(reports)}; run `lomara restore`")
    await supervisors.start([best], Start(attempt_id, as_sole_voter=True), FORCED_START_SECONDS)
    if not await _wait_for_voter(supervisors, [best], FORCED_START_SECONDS):
        raise LomaraError("unavailable", f"etcd did not start on {best.name}; see that node's log")
    return best.name


async def _prepare_nodes(
    supervisors: SupervisorClient, nodes: Sequence[NodeSpec], start_timeout: float
) -> tuple[str, dict[str, DiskReport]]:
    request = Prepare(secrets.token_hex(8), PREPARE_SECONDS + start_timeout)
    reports = await supervisors.prepare(nodes, request)
    if missing := [node.name for node in nodes if node.name not in reports]:
        raise LomaraError("unavailable", f"{missing} have a quorum, are busy or did not answer")
    return request.attempt_id, reports


async def _wait_for_voter(
    supervisors: SupervisorClient, nodes: Sequence[NodeSpec], timeout: float
) -> bool:
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline:
        states = [status.state for status in (await supervisors.get_statuses(nodes)).values()]
        if "voter" in states:
            return True
        if "stopped" in states:
            return False
        await asyncio.sleep(0.1)
    return False
