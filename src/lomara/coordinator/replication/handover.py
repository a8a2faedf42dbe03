"""Passing the leadership on before maintenance, so that no follower waits for a timeout."""

import asyncio
import time

from lomara.config import NodeConfig
from lomara.coordinator.replication.driver import Driver

# Real seconds.
DRAIN_CHECK_SECONDS = 0.5
HANDOVER_TIMEOUT_SECONDS = 1.0
_POLL_SECONDS = 0.01


async def run_with_handover(driver: Driver, config: NodeConfig) -> None:
    """Run the driver until cancelled. A leader then logs its resignation first."""
    replica = asyncio.create_task(driver.run())
    drain_check = asyncio.create_task(_resign_when_draining(driver, config))
    try:
        await asyncio.shield(replica)
    except asyncio.CancelledError:
        driver.resign("its process is stopping")
        end_time = time.monotonic() + HANDOVER_TIMEOUT_SECONDS
        while driver.has_term and time.monotonic() < end_time:
            await asyncio.sleep(_POLL_SECONDS)
        raise
    finally:
        drain_check.cancel()
        replica.cancel()
        await asyncio.wait([replica, drain_check])


async def _resign_when_draining(driver: Driver, config: NodeConfig) -> None:
    """Resign once in each drain: a node that then leads again has no other successor."""
    has_resigned = False
    while True:
        await asyncio.sleep(DRAIN_CHECK_SECONDS)
        if not (driver.is_leader or driver.is_current_follower):
            continue
        draining_nodes = driver.controller.state.draining_nodes
        has_successor = any(x.name not in draining_nodes for x in config.cluster.coordinators)
        if config.name not in draining_nodes:
            has_resigned = False
        elif driver.is_leader and has_successor and not has_resigned:
            has_resigned = True
            driver.resign("its node is draining")
