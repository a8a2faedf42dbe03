"""The leader takes copy_count, the zones and the cells from etcd, not from its cluster.toml."""

import asyncio
import contextlib

from lomara.config import NodeConfig
from lomara.consensus.endpoints import create_etcd_client
from lomara.consensus.keys import CLUSTER_KEY
from lomara.consensus.membership import decode_cluster
from lomara.consensus.messages import get_key
from lomara.coordinator.replication.driver import Driver
from lomara.core.commands import AddCell, SetCopyCount, SetZones
from lomara.protocol.cells import ROOT_CELL
from lomara.protocol.errors import LomaraError

_LEADERSHIP_POLL_SECONDS = 0.1
_READ_INTERVAL_SECONDS = 1.0
_READ_TIMEOUT_SECONDS = 5.0


async def follow_copy_count(driver: Driver, config: NodeConfig) -> None:
    async with create_etcd_client(config) as client:
        while True:
            while not driver.is_leader:
                await asyncio.sleep(_LEADERSHIP_POLL_SECONDS)
            with contextlib.suppress(LomaraError, OSError):
                term = driver.get_term()
                result = await client.read([get_key(CLUSTER_KEY)], _READ_TIMEOUT_SECONDS)
                cluster = decode_cluster(result.get_value(0)) or config.cluster
                if term.is_active and cluster.copy_count != driver.controller.state.copy_count:
                    await driver.execute(SetCopyCount(cluster.copy_count))
                if term.is_active and cluster.node_zones != driver.controller.state.zones:
                    await driver.execute(SetZones(cluster.node_zones))
                if term.is_active and config.cell == ROOT_CELL:
                    cells = set(range(1, cluster.cell_count)) - driver.controller.state.peers.keys()
                    if cells:
                        await driver.execute(*map(AddCell, sorted(cells)))
            await asyncio.sleep(_READ_INTERVAL_SECONDS)
