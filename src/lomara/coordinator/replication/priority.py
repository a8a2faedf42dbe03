"""Lets a busy machine's leaders run before the other cells' followers, which catch up later."""

import asyncio
import os

from lomara.config import NodeConfig
from lomara.coordinator.replication.driver import Driver
from lomara.runtime.process import raise_priority

LEADER_NICENESS = -5  # Between etcd's and that of the other processes.
CHECK_INTERVAL_SECONDS = 0.5  # Real seconds.


async def prioritize_leader(driver: Driver, config: NodeConfig) -> None:
    """On Linux this changes only the event loop's thread."""
    base_niceness = os.getpriority(os.PRIO_PROCESS, 0)
    while True:
        await asyncio.sleep(CHECK_INTERVAL_SECONDS)
        if driver.is_leader and config.cluster.cell_count > 1:
            raise_priority(LEADER_NICENESS)
        elif os.getpriority(os.PRIO_PROCESS, 0) < base_niceness:
            os.setpriority(os.PRIO_PROCESS, 0, base_niceness)
