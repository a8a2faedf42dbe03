"""The protocol between supervisors: JSON over HTTPS, for node certificates only."""

import asyncio
import ssl
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Literal, TypeVar

import aiohttp
import msgspec
from msgspec import Struct

from lomara.config import ClusterConfig, NodeConfig, NodeSpec
from lomara.consensus.configuration import Configuration
from lomara.consensus.connections import ConnectionPool
from lomara.consensus.history import History
from lomara.consensus.wal import LogRank
from lomara.security.credentials import describe_tls_error

Reply = TypeVar("Reply")

REMOVED_STATUS = 403
STATUS_TIMEOUT_SECONDS = 1.0


class NodeList(Struct):
    """The coordinators in a node's cluster.toml, which is stale if the node missed a change."""

    version: tuple[int, int]
    coordinators: list[NodeSpec]
    cluster: ClusterConfig | None = None  # The whole file.


def create_node_list(cluster: ClusterConfig) -> NodeList:
    # A removal or a change of a node revokes a serial, and between two the node count only grows.
    version = (len(cluster.revoked_node_serials or ()), len(cluster.nodes))
    return NodeList(version, cluster.coordinators, cluster)


def select_latest_cluster(*clusters: ClusterConfig | None) -> ClusterConfig:
    """Return the first of those with the highest version."""
    return max(filter(None, clusters), key=lambda cluster: create_node_list(cluster).version)


class SupervisorStatus(Struct):
    # "voter": the member is caught up and has a quorum. "running": it is started, but no voter yet.
    state: Literal["stopped", "running", "voter"]
    is_prepared: bool = False  # A cold start is in progress.
    advice: str = ""  # What only an operator can resolve, with the command.
    failure: str = ""  # Why etcd last exited with an error, until it runs again.
    has_log: bool = True
    may_bootstrap: bool = False  # The member has never been part of a quorum.
    disk_error: str = ""  # Why the last cold start could not read the disk.
    history: History = History()  # Of a member that runs.
    node_list: NodeList | None = None
    has_seed: bool = False  # A restore has left the state with which the log will begin.
    spec: NodeSpec | None = None  # At its start. The node exits once its entry differs.
    announced_list: NodeList | None = None  # A later one, of a coordinator without a quorum.
    absent_names: list[str] = []  # The coordinators that this voter finds overdue for a demotion.
    demoted_name: str = ""  # The coordinator that does not vote, according to this member's log.
    log_rank: LogRank | None = None  # Of that log, if only a demotion would allow a cold start.


class Prepare(Struct):
    """Stop etcd and report its disk. Refused by a member that has a quorum."""

    attempt_id: str  # Supersedes every earlier attempt.
    duration_seconds: float


class DiskReport(Struct, frozen=True):
    generation: int
    rank: LogRank
    may_bootstrap: bool
    history_id: int = 0
    member_id: int = 0
    configurations: tuple[Configuration, ...] = ()  # As in LogSummary.
    recovery_number: int = 0
    write_time: float = 0.0  # As in LogSummary.
    is_rejoining: bool = False  # The node has discarded its disk itself, and has not voted since.

    def belongs_to(self, history: History) -> bool:
        return self.generation == history.generation and self.history_id == history.id


class CopyLog(Struct):
    """Replace the disk that was reported for attempt_id with a copy of that of `source`."""

    attempt_id: str
    source: NodeSpec
    source_rank: LogRank
    member_id: int  # The receiver's, in the copied log.
    current_term: int  # The highest that any disk reported.
    history: History


class Start(Struct):
    """Start etcd on the disk that was reported or copied for attempt_id."""

    attempt_id: str
    history: History  # Stored on the disk once the member votes.
    as_sole_voter: bool = False
    cluster: ClusterConfig | None = None  # With as_sole_voter: the latest list that is known.
    other_survivors: list[NodeSpec] = []  # With as_sole_voter: their logs replace corrupt values.


class Release(Struct):
    """End attempt_id early, because it starts nothing more."""

    attempt_id: str


class SupervisorClient:
    def __init__(self, get_address: Callable[[NodeSpec], str], ssl_context: ssl.SSLContext) -> None:
        self.is_removed = False  # A supervisor has refused this certificate as a removed node's.
        self.certificate_errors: dict[str, str] = {}  # The latest of each node that has had one.
        self._get_address = get_address
        self._connections = ConnectionPool(ssl_context)

    async def close(self) -> None:
        await self._connections.aclose()

    async def get_statuses(self, nodes: Iterable[NodeSpec]) -> dict[str, SupervisorStatus]:
        return await self._call(nodes, "status", None, SupervisorStatus, STATUS_TIMEOUT_SECONDS)

    async def announce_list(self, nodes: Iterable[NodeSpec], request: NodeList) -> None:
        await self._call(nodes, "announce", request, SupervisorStatus, STATUS_TIMEOUT_SECONDS)

    async def prepare(
        self, nodes: Iterable[NodeSpec], request: Prepare, timeout: float
    ) -> dict[str, DiskReport]:
        return await self._call(nodes, "prepare", request, DiskReport, timeout)

    async def copy_log(self, node: NodeSpec, request: CopyLog, timeout: float) -> bool:
        """Return whether `node` has installed the copy."""
        return bool(await self._call([node], "copy", request, SupervisorStatus, timeout))

    async def release(self, nodes: Iterable[NodeSpec], request: Release) -> None:
        await self._call(nodes, "release", request, SupervisorStatus, STATUS_TIMEOUT_SECONDS)

    async def start(
        self, nodes: Iterable[NodeSpec], request: Start, timeout: float
    ) -> dict[str, SupervisorStatus]:
        return await self._call(nodes, "start", request, SupervisorStatus, timeout)

    async def _call(
        self,
        nodes: Iterable[NodeSpec],
        action: str,
        request: Struct | None,
        reply_type: type[Reply],
        timeout: float,
    ) -> dict[str, Reply]:
        """Return the replies by node name, without the nodes that refused or did not answer."""
        replies: dict[str, Reply] = {}

        async def call_node(node: NodeSpec) -> None:
            origin = f"https://{self._get_address(node)}"
            body = msgspec.json.encode(request) if request else None
            try:
                status, content = await self._connections.send_request(
                    origin, f"v1/{action}", body, timeout
                )
            except (aiohttp.ClientError, OSError) as error:
                if description := describe_tls_error(error):
                    self.certificate_errors[node.name] = description
                return
            self.is_removed |= status == REMOVED_STATUS
            if status == 200:
                replies[node.name] = msgspec.json.decode(content, type=reply_type)

        await asyncio.gather(*map(call_node, nodes))
        return replies


def get_advice_path(node_config: NodeConfig) -> Path:
    return node_config.directory / "advice.txt"


def read_advice(node_config: NodeConfig) -> str:
    """Return the local supervisor's advice to the operator, or "" if it has none."""
    try:
        return get_advice_path(node_config).read_text()
    except FileNotFoundError:
        return ""
