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
    async with asyncio.TaskGroup() as group:
        group.create_task(driver.run())
        try:
            await _resign_when_draining(driver, config)
        finally:
            driver.resign("its process is stopping")
            end_time = time.monotonic() + HANDOVER_TIMEOUT_SECONDS
            while driver.has_term and time.monotonic() < end_time:
                await asyncio.sleep(_POLL_SECONDS)


async def _resign_when_draining(driver: Driver, config: NodeConfig) -> None:
    """Resign once in each drain: a node that leads again has no other successor."""
    has_resigned = False
    while True:
        await asyncio.sleep(DRAIN_CHECK_SECONDS)
        if not driver.is_leader:
            has_resigned &= not driver.is_current_follower or _is_draining(driver, config.name)
            continue
        names = [node.name for node in config.cluster.coordinators]
        has_successor = not all(_is_draining(driver, name) for name in names)
        if not _is_draining(driver, config.name):
            has_resigned = False
        elif has_successor and not has_resigned:
            has_resigned = True
            driver.resign("its node is draining")


def _is_draining(driver: Driver, name: str) -> bool:
    return name in driver.controller.state.draining_nodes
