"""Raises the cluster version once every node and gateway implements a higher one."""

import asyncio
import contextlib
import logging
from collections.abc import Awaitable, Callable, Sequence

from lomara.coordinator.replication.driver import Driver
from lomara.core.commands import SetClusterVersion
from lomara.protocol import api
from lomara.protocol.errors import LomaraError
from lomara.protocol.gateway_api import GatewayStatus
from lomara.protocol.versions import MAX_CLUSTER_VERSION

_POLL_SECONDS = 1.0
_MAX_LISTED_COUNT = 10

logger = logging.getLogger(__name__)


def _list_supported_versions(
    status: api.ClusterStatus, gateways: Sequence[GatewayStatus]
) -> dict[str, int]:
    """One that is not wholly running may come back with any release, so it counts as 0."""
    versions = {
        f"node {node.name}": 0 if node.problem else node.max_cluster_version or 0
        for node in status.nodes
    }
    return versions | {f"gateway {x.name}": x.max_cluster_version or 0 for x in gateways}


def describe_pending_upgrade(
    status: api.ClusterStatus, gateways: Sequence[GatewayStatus]
) -> list[str]:
    """Return advice if only some nodes implement a higher cluster version."""
    target = max((node.max_cluster_version or 0 for node in status.nodes), default=0)
    names = [name for name, x in _list_supported_versions(status, gateways).items() if x < target]
    if target <= (status.cluster_version or target) or not names:
        return []
    other_count = len(names) - _MAX_LISTED_COUNT
    others = f" and {other_count} others" if other_count > 0 else ""
    return [
        f"Cluster version {target} waits for {', '.join(names[:_MAX_LISTED_COUNT])}{others}. "
        "Upgrade and start each, or else remove the node or revoke the gateway."
    ]


async def raise_cluster_version(
    driver: Driver,
    get_status: Callable[[], Awaitable[api.ClusterStatus]],
    list_gateways: Callable[[], Awaitable[list[GatewayStatus]]],
) -> None:
    """Run on each coordinator of the root."""
    while True:
        await asyncio.sleep(_POLL_SECONDS)
        if not driver.is_leader or driver.controller.state.cluster_version >= MAX_CLUSTER_VERSION:
            continue
        with contextlib.suppress(LomaraError):
            status, gateways = await get_status(), await list_gateways()
            version = min(_list_supported_versions(status, gateways).values())
            if status.has_all_leaders and version > driver.controller.state.cluster_version:
                await driver.execute(SetClusterVersion(version))
                logger.info("raised the cluster version to %d", version)
