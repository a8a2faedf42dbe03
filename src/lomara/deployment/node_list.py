"""Passes the committed node list to a node's processes, also while its disk fails."""

import asyncio
import logging
import os

from lomara.config import CLUSTER_FILE_NAME, UNSAVED_CLUSTER_VARIABLE, ClusterConfig, NodeConfig
from lomara.consensus.client import EtcdClient
from lomara.consensus.corruption import read_confirmed_values
from lomara.consensus.endpoints import get_client_url
from lomara.consensus.keys import CLUSTER_KEY
from lomara.consensus.membership import decode_cluster
from lomara.consensus.messages import KeyValue
from lomara.consensus.peers import select_latest_cluster
from lomara.runtime.files import create_memory_file
from lomara.runtime.toml import encode_toml, save_toml

SAVE_RETRY_SECONDS = 1.0
EARLIER_LIST_DELAY_SECONDS = 15.0

logger = logging.getLogger(__name__)


async def confirm_node_list(
    client: EtcdClient, config: NodeConfig, stored: KeyValue | None
) -> ClusterConfig:
    """Return the list that one member has as `stored`. A change needs a second member's copy."""
    known = config.cluster
    cluster = decode_cluster(stored) or known
    if cluster == known:
        return known
    # The node may know only one of the current coordinators.
    endpoints = [get_client_url(config, node) for node in cluster.coordinators]
    (confirmed,) = await read_confirmed_values(client, [CLUSTER_KEY], endpoints)
    return decode_cluster(confirmed) or known


class NodeListSelector:
    """Delays a committed list whose version is below the known one's.

    A forced recovery from an old disk starts with such a list, and then commits the latest. Only
    a removal by the first release lowers the version permanently.
    """

    def __init__(self) -> None:
        self._deadline: float | None = None

    def select_list(
        self, known: ClusterConfig, committed: ClusterConfig, now: float
    ) -> ClusterConfig:
        if select_latest_cluster(committed, known) is committed:
            self._deadline = None
            return committed
        self._deadline = self._deadline or now + EARLIER_LIST_DELAY_SECONDS
        return known if now < self._deadline else committed


class NodeListWriter:
    """Create it before the node's child processes, which inherit its environment variable."""

    def __init__(self, config: NodeConfig) -> None:
        self._path = config.directory / CLUSTER_FILE_NAME
        self._cluster = config.cluster
        self._is_unsaved = asyncio.Event()
        self._descriptor = create_memory_file(CLUSTER_FILE_NAME)
        os.environ[UNSAVED_CLUSTER_VARIABLE] = f"/proc/{os.getpid()}/fd/{self._descriptor}"

    def publish_list(self, cluster: ClusterConfig) -> None:
        self._cluster = cluster
        self._replace_memory_file(encode_toml(cluster))
        self._is_unsaved.set()

    async def save_lists(self) -> None:
        last_errno = None
        while await self._is_unsaved.wait():
            cluster = self._cluster
            try:
                await asyncio.to_thread(save_toml, self._path, cluster)
            except OSError as error:
                if error.errno != last_errno:
                    logger.error(
                        "cannot save %s, so the node list stays in memory: %s", self._path, error
                    )
                last_errno = error.errno
                await asyncio.sleep(SAVE_RETRY_SECONDS)
                continue
            last_errno = None
            if cluster == self._cluster:
                self._replace_memory_file(b"")
                self._is_unsaved.clear()

    def _replace_memory_file(self, content: bytes) -> None:
        with open(create_memory_file(CLUSTER_FILE_NAME), "wb") as file:
            file.write(content)
            file.flush()
            os.dup2(file.fileno(), self._descriptor, inheritable=False)
