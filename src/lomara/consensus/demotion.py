"""Commits that an absent coordinator no longer votes, so that the others can restart without it.

Of 2f+1 coordinators, 2f then vote. Their quorum is still f+1, so any f+1 of their disks include
two copies of each write. The node returns by an ordinary rejoin. See journal/demotion.md.
"""

import asyncio
import logging
import time
from collections.abc import Mapping, Sequence

from lomara.config import NodeConfig, NodeSpec
from lomara.consensus.client import EtcdClient
from lomara.consensus.configuration import find_demoted_member
from lomara.consensus.endpoints import get_client_url, get_peer_url
from lomara.consensus.member import QUORUM_CHECK_SECONDS
from lomara.consensus.membership import Membership, read_leader_term, read_membership
from lomara.consensus.peers import SupervisorClient, SupervisorStatus
from lomara.consensus.wal import LogRank, LogSummary

logger = logging.getLogger(__name__)

ABSENCE_SECONDS = 30.0
DEMOTION_INTERVAL_SECONDS = 1.0
# A longer gap between two polls means that this node was paused, or had no quorum itself.
MAX_POLL_GAP_SECONDS = 3.0


def find_demoted_name(log: LogSummary, nodes: Sequence[NodeSpec]) -> str:
    """Return the demoted node at the end of `log`, or its URL if it has moved since, or ""."""
    member = find_demoted_member(log.configurations[-1] if log.configurations else (), len(nodes))
    if member is None:
        return ""
    return next((x.name for x in nodes if get_peer_url(x) == member.peer_url), member.peer_url)


def has_demotion(statuses: Mapping[str, SupervisorStatus], node_count: int) -> bool:
    """Whether a majority has read its logs, and the highest of them ends with a demotion."""
    readers = [status for status in statuses.values() if status.log_rank is not None]
    if len(readers) <= node_count // 2:
        return False
    return bool(max(readers, key=lambda status: status.log_rank or LogRank()).demoted_name)


class Demotion:
    """Every voter measures the absences. The one whose member is etcd's leader acts on them."""

    def __init__(self, config: NodeConfig, etcd: EtcdClient, supervisors: SupervisorClient) -> None:
        self._config = config
        self._etcd = etcd
        self._supervisors = supervisors
        self._absence_seconds: dict[str, float] = {}  # By node name.
        self._poll_time = time.monotonic()
        self.demoted_name = ""

    def list_absent_names(self) -> list[str]:
        return [name for name, x in self._absence_seconds.items() if x >= ABSENCE_SECONDS]

    async def reconcile(self) -> None:
        """Call every DEMOTION_INTERVAL_SECONDS while the member votes. Raises EtcdError."""
        config = self._config
        others = [node for node in config.cluster.coordinators if node.name != config.name]
        statuses = await self._supervisors.get_statuses(others)
        self._record_absences([node.name for node in others if node.name not in statuses])
        if not self._absence_seconds and all(x.state == "voter" for x in statuses.values()):
            self.demoted_name = ""
            return
        endpoint = get_client_url(config, config.spec)
        leader_term = await read_leader_term(self._etcd, endpoint)
        membership = await read_membership(self._etcd, endpoint, config.cluster)
        if any(member.is_learner for member in membership.members):
            self.demoted_name = membership.get_demoted_name() or ""
        else:
            self.demoted_name = ""
        if leader_term is None or self.demoted_name:
            return
        for node in membership.cluster.coordinators:
            if self._is_absent(node.name, statuses) and await self._can_demote(membership, node):
                await membership.begin_demotion(node)
                # Otherwise a node that rejoins, but still does not answer, is demoted at once.
                self._absence_seconds[node.name] = 0.0
                membership = await read_membership(self._etcd, endpoint, config.cluster)
            if node.name == membership.get_demoted_name() and not membership.has_voter(node):
                await membership.finish_demotion(node, leader_term)
                logger.warning("%s is absent, and does not vote until it has caught up", node.name)
                self.demoted_name = node.name
                return

    def _record_absences(self, names: Sequence[str]) -> None:
        previous_time, self._poll_time = self._poll_time, time.monotonic()
        elapsed_seconds = min(self._poll_time - previous_time, MAX_POLL_GAP_SECONDS)
        previous = self._absence_seconds
        self._absence_seconds = {
            name: previous[name] + elapsed_seconds if name in previous else 0.0 for name in names
        }

    def _is_absent(self, name: str, statuses: Mapping[str, SupervisorStatus]) -> bool:
        """A node that any voter reaches can still be part of the next quorum."""
        voters = [status for status in statuses.values() if status.state == "voter"]
        return name in self.list_absent_names() and all(name in x.absent_names for x in voters)

    async def _can_demote(self, membership: Membership, node: NodeSpec) -> bool:
        """Whether the node's etcd is absent too, and the others have a quorum without it."""
        if not membership.can_demote(node):
            return False
        nodes = membership.cluster.coordinators
        urls = [get_client_url(self._config, item) for item in nodes]
        votes = await asyncio.gather(
            *(self._etcd.check_quorum(url, QUORUM_CHECK_SECONDS) for url in urls)
        )
        return not votes[nodes.index(node)] and sum(votes) > len(nodes) // 2
