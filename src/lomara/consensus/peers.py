"""The protocol between supervisors: JSON over HTTPS, for node certificates only."""

import asyncio
import ssl
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Literal, TypeVar

import aiohttp
import msgspec
from msgspec import Struct

from lomara.config import NodeConfig, NodeSpec
from lomara.consensus.wal import LogRank

Reply = TypeVar("Reply")

REMOVED_STATUS = 403
STATUS_TIMEOUT_SECONDS = 1.0


class SupervisorStatus(Struct):
    # "voter": the member is caught up and has a quorum. "running": it is started, but no voter yet.
    state: Literal["stopped", "running", "voter"]
    is_prepared: bool = False  # A cold start is in progress.
    advice: str = ""  # What only an operator can resolve, with the command.
    failure: str = ""  # Why etcd last exited with an error, until it runs again.
    has_log: bool = True
    may_bootstrap: bool = False  # The member has never been part of a quorum.


class Prepare(Struct):
    """Stop etcd and report its disk. Refused by a member that has a quorum."""

    attempt_id: str  # Supersedes every earlier attempt.
    duration_seconds: float


class DiskReport(Struct, frozen=True):
    generation: int
    rank: LogRank
    may_bootstrap: bool


class Start(Struct):
    """Start etcd on the disk that was reported for attempt_id."""

    attempt_id: str
    as_sole_voter: bool = False


class SupervisorClient:
    def __init__(self, get_address: Callable[[NodeSpec], str], ssl_context: ssl.SSLContext) -> None:
        self.is_removed = False  # A supervisor has refused this certificate as a removed node's.
        self._get_address = get_address
        self._session = aiohttp.ClientSession(connector=aiohttp.TCPConnector(ssl=ssl_context))

    async def close(self) -> None:
        await self._session.close()

    async def get_statuses(self, nodes: Iterable[NodeSpec]) -> dict[str, SupervisorStatus]:
        return await self._call(nodes, "status", None, SupervisorStatus, STATUS_TIMEOUT_SECONDS)

    async def prepare(self, nodes: Iterable[NodeSpec], request: Prepare) -> dict[str, DiskReport]:
        return await self._call(nodes, "prepare", request, DiskReport, request.duration_seconds)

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
            url = f"https://{self._get_address(node)}/v1/{action}"
            method, body = ("POST", msgspec.json.encode(request)) if request else ("GET", None)
            try:
                async with (
                    asyncio.timeout(timeout),
                    self._session.request(method, url, data=body, raise_for_status=True) as reply,
                ):
                    replies[node.name] = msgspec.json.decode(await reply.read(), type=reply_type)
            except aiohttp.ClientResponseError as error:
                self.is_removed |= error.status == REMOVED_STATUS
            except (aiohttp.ClientError, OSError):
                return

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
