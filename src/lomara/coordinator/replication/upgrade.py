"""A coordinator's part in the upgrade from log formats 1 to 3.

Until the log has a batch of the current format, an upgraded coordinator replays it, but serves no
request and writes nothing. The earlier release can therefore still continue the log.
"""

import logging
import time
from collections.abc import Awaitable, Callable, Mapping, Sequence

from lomara.config import NodeConfig
from lomara.core.state import FORMAT_VERSION
from lomara.leadership.controller import Controller
from lomara.leadership.formats import EarlierLog

# Real seconds without a leader, after which the coordinators that do not answer count as stopped.
UNANSWERED_PROBE_TIMEOUT_SECONDS = 15.0
# A worker whose link was refused tries again more often than this.
REFUSED_LINK_SECONDS = 12.0

logger = logging.getLogger(__name__)


def list_outdated_nodes(format_versions: Mapping[str, int]) -> list[str]:
    return [f"node {name}" for name, x in format_versions.items() if x < FORMAT_VERSION]


def describe_outdated_peers(peers: Sequence[str]) -> str:
    return (
        f"An earlier release of Lomara runs on {', '.join(peers)}. Stop, upgrade and restart it "
        "there: nodes and gateways of different releases cannot work together."
    )


class Upgrade:
    def __init__(self, config: NodeConfig) -> None:
        self._config = config
        self._log: EarlierLog | None = None
        self._logged_nodes: list[str] = []
        self._refusal_times: dict[str, float] = {}  # By peer, such as "gateway north".
        # Returns the latest format that each coordinator reads, without those that do not answer.
        self.probe_format_versions: Callable[[], Awaitable[dict[str, int]]] | None = None

    @property
    def is_pending(self) -> bool:
        """Whether an earlier release wrote everything that this replica has read."""
        return self._log is not None

    def load_snapshot(self, snapshot: bytes) -> None:
        self._open_log().load_snapshot(snapshot)

    def replay_batch(self, batch: bytes) -> None:
        self._open_log().replay_batch(batch)

    def create_controller(self) -> Controller:
        logger.info("converting the state to log format %d", FORMAT_VERSION)
        return Controller.load(self._open_log().create_snapshot(), self._config.timing)

    def discard_log(self) -> None:
        self._log = None

    def _open_log(self) -> EarlierLog:
        self._log = self._log or EarlierLog(self._config.cluster.time_scale)
        return self._log

    async def may_take_over(self, overdue_seconds: float) -> bool:
        """The first batch of the current format excludes every earlier release from the log."""
        versions = await self.probe_format_versions() if self.probe_format_versions else {}
        if outdated_nodes := list_outdated_nodes(versions):
            if outdated_nodes != self._logged_nodes:
                logger.error(describe_outdated_peers(outdated_nodes))
            self._logged_nodes = outdated_nodes
            return False
        is_majority = 2 * len(versions) > len(self._config.cluster.coordinators)
        return is_majority or overdue_seconds > UNANSWERED_PROBE_TIMEOUT_SECONDS

    def record_refused_link(self, peer: str) -> None:
        self._refusal_times[peer] = time.monotonic()

    def record_accepted_link(self, peer: str) -> None:
        self._refusal_times.pop(peer, None)

    def get_advice(self) -> str:
        """Return text for this node's status, which an earlier release also displays."""
        if self.is_pending:
            return (
                "this node runs a later release of Lomara than the one that wrote the log. It "
                "serves nothing until every other node is stopped or upgraded."
            )
        min_time = time.monotonic() - REFUSED_LINK_SECONDS
        peers = sorted(peer for peer, x in self._refusal_times.items() if x >= min_time)
        return describe_outdated_peers(peers) if peers else ""
