"""When the leader of one of several cells resigns: to spread the load, or to reach the root."""

import asyncio
import contextlib
import math
import time
from collections.abc import Awaitable, Callable, Collection

from lomara.config import NodeConfig
from lomara.consensus.cuts import read_heads
from lomara.consensus.endpoints import create_etcd_client
from lomara.consensus.keys import Head
from lomara.coordinator.replication.driver import Driver
from lomara.coordinator.replication.takeover import list_preferred_leaders
from lomara.protocol.cells import ROOT_CELL
from lomara.protocol.errors import LomaraError
from lomara.runtime.backoff import Backoff

# Real seconds.
CHECK_INTERVAL_SECONDS = 1.0
# For which the preferred coordinator must have followed. It doubles with each handover, since that
# coordinator may keep resigning, until MAX_HANDOVER_SECONDS pass without one.
MIN_HANDOVER_SECONDS = 30.0
MAX_HANDOVER_SECONDS = 3600.0


def is_handover_useful(
    config: NodeConfig,
    leaders: list[str],
    followers: dict[str, bool],
    draining_nodes: Collection[str] = (),
) -> bool:
    """Whether this node leads too many of the logs, and the cell's first choice is at the head.

    `followers` says whether each one lags.
    """
    names = [node.name for node in config.cluster.coordinators]
    followers = {name: x for name, x in followers.items() if name not in draining_nodes}
    max_count = math.ceil(len(leaders) / (len(followers) + 1))
    is_overloaded = leaders.count(config.name) > max_count
    return is_overloaded and followers.get(list_preferred_leaders(names, config.cell)[0]) is False


async def hand_over_to_preferred_leader(
    driver: Driver, config: NodeConfig, list_followers: Callable[[], Awaitable[dict[str, bool]]]
) -> None:
    """A machine that returns would otherwise lead nothing."""
    timeout, useful_seconds = Backoff(MIN_HANDOVER_SECONDS, MAX_HANDOVER_SECONDS), 0.0
    reset_time = math.inf
    async with create_etcd_client(config) as client:
        while True:
            await asyncio.sleep(CHECK_INTERVAL_SECONDS)
            previous_seconds, useful_seconds = useful_seconds, 0.0
            if not driver.is_leader or (cell_count := config.cluster.cell_count) == 1:
                continue
            with contextlib.suppress(LomaraError):
                leaders = [head.leader for head in await read_heads(client, cell_count)]
                followers, state = await list_followers(), driver.controller.state
                if is_handover_useful(config, leaders, followers, state.draining_nodes):
                    useful_seconds = previous_seconds + CHECK_INTERVAL_SECONDS
            if time.monotonic() > reset_time:
                timeout.reset()
            # The cells differ, so that each sees the result of the previous handover.
            if useful_seconds >= timeout.seconds + 2 * config.cell * CHECK_INTERVAL_SECONDS:
                timeout.advance()
                reset_time = time.monotonic() + 2 * MAX_HANDOVER_SECONDS
                driver.resign("this node leads more cells than the others")


async def resign_when_cut_from_root(driver: Driver, config: NodeConfig) -> None:
    """A cell's leader may reach the etcd quorum, but not the root's leader, which appends."""
    timeout = Backoff(config.timing.min_isolation_seconds, config.timing.max_isolation_seconds)
    isolated_seconds = 0.0
    previous_head = Head()
    async with create_etcd_client(config) as client:
        while True:
            await asyncio.sleep(CHECK_INTERVAL_SECONDS)
            previous_seconds, isolated_seconds = isolated_seconds, 0.0
            if not driver.is_leader:
                continue
            if ROOT_CELL in driver.get_term().cell_links:
                timeout.reset()
                continue
            with contextlib.suppress(LomaraError):
                (head,) = await read_heads(client, cell_count=1)
                if head.epoch == previous_head.epoch and head.index > previous_head.index:
                    isolated_seconds = previous_seconds + CHECK_INTERVAL_SECONDS
                previous_head = head
            if isolated_seconds >= timeout.seconds:
                timeout.advance()
                driver.resign(f"it cannot reach the root's leader, {previous_head.leader}")
