"""Replaces a corrupt etcd member, and keeps a learner from copying its database."""

import asyncio
import contextlib
import time

from lomara.config import NodeConfig
from lomara.consensus.client import EtcdClient, EtcdError
from lomara.consensus.corruption import TIMEOUT_SECONDS, get_corruption_marker_path
from lomara.consensus.endpoints import get_client_url
from lomara.consensus.membership import Membership, read_membership
from lomara.consensus.messages import Empty
from lomara.consensus.scrub import compare_members

# While a coordinator leads, each snapshot also supersedes the records that this scrub reads.
LOG_SCRUB_INTERVAL_SECONDS = 600.0


class MemberRepair:
    def __init__(self, client: EtcdClient, config: NodeConfig) -> None:
        self._client = client
        self._config = config
        self._next_log_scrub_time = 0.0
        self._intact_name = ""  # Of another node, while this node's member is corrupt.

    def reset_scrub(self) -> None:
        """Call when the member has stopped, because its next database may be another."""
        self._next_log_scrub_time, self._intact_name = 0.0, ""

    async def scrub_member(self) -> None:
        config = self._config
        names = {get_client_url(config, node): node.name for node in config.cluster.coordinators}
        own_url = get_client_url(config, config.spec)
        include_log = bool(self._intact_name) or time.monotonic() >= self._next_log_scrub_time
        intact_urls, corrupt_urls = await compare_members(
            self._client, [own_url, *names], config.cluster, include_log=include_log
        )
        if own_url in corrupt_urls:
            self._intact_name = names[intact_urls[0]]
        elif include_log and own_url in intact_urls and len(intact_urls) > 1:
            self._intact_name = ""
            self._next_log_scrub_time = time.monotonic() + LOG_SCRUB_INTERVAL_SECONDS

    async def remove_corrupt_member(self) -> bool:
        """Remove the node's member if it is corrupt and the others have a quorum without it."""
        client, config, intact_name = self._client, self._config, self._intact_name
        with contextlib.suppress(OSError):
            intact_name = intact_name or get_corruption_marker_path(config).read_text()
        urls = {node.name: get_client_url(config, node) for node in config.cluster.coordinators}
        if intact_name not in urls:
            return False
        membership = await read_membership(client, urls[intact_name], config.cluster)
        await self._transfer_leadership(membership, intact_name)
        other_urls = [url for name, url in urls.items() if name != config.name]
        votes = await asyncio.gather(*(client.check_quorum(x, TIMEOUT_SECONDS) for x in other_urls))
        if sum(votes) <= len(urls) // 2:
            return False
        await membership.remove_member(config.spec)
        return True

    async def ensure_intact_leader(self, membership: Membership) -> None:
        """Call before a rejoin, because a learner copies the database of etcd's leader."""
        config, cluster = self._config, membership.cluster
        others = [node for node in cluster.coordinators if node.name != config.name]
        names = {get_client_url(config, node): node.name for node in others}
        intact_urls, corrupt_urls = await compare_members(
            self._client, [membership.endpoint, *names], config.cluster, include_log=True
        )
        if corrupt_urls and intact_urls[0] in names:
            await self._transfer_leadership(membership, names[intact_urls[0]])

    async def _transfer_leadership(self, membership: Membership, name: str) -> None:
        method = "maintenance/transfer-leadership"
        for request in [{"targetID": item.id} for item in membership.members if item.name == name]:
            for node in membership.cluster.coordinators:
                with contextlib.suppress(EtcdError):  # Every member but the leader refuses.
                    url = get_client_url(self._config, node)
                    await self._client.call(url, method, request, Empty, TIMEOUT_SECONDS)
