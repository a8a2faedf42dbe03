"""Ends the term of a leader that reaches its quorum, but too few aggregators for its blobs."""

import asyncio
from collections.abc import Awaitable, Callable, Collection

from lomara.coordinator.driver import Driver
from lomara.leadership.controller import Controller
from lomara.runtime.backoff import Backoff

# Real seconds.
CHECK_INTERVAL_SECONDS = 1.0
# It doubles with each resignation, in case no coordinator does better.
MIN_ISOLATION_SECONDS = 5.0
MAX_ISOLATION_SECONDS = 80.0


async def resign_when_isolated(
    driver: Driver, list_unlinked_nodes: Callable[[], Awaitable[list[Collection[str]]]]
) -> None:
    """list_unlinked_nodes returns, for each follower, the nodes that ask it for a leader.

    Aggregators that are down ask nobody, so they cause no election.
    """
    timeout, isolated_seconds = Backoff(MIN_ISOLATION_SECONDS, MAX_ISOLATION_SECONDS), 0.0
    while True:
        await asyncio.sleep(CHECK_INTERVAL_SECONDS)
        previous_seconds, isolated_seconds = isolated_seconds, 0.0
        if not driver.is_leader:
            continue
        nodes = _find_storage_nodes(driver.controller)
        state = driver.controller.state
        copy_count, can_store = state.copy_count, len(nodes) >= state.copy_count
        # Workers read only from the nodes that have a session with the leader.
        holders = {x for b in state.blobs.values() if nodes.isdisjoint(b.copies) for x in b.copies}
        if can_store and not holders:
            timeout.reset()
        elif any(
            holders.intersection(x) if can_store else len(nodes.union(x)) >= copy_count
            for x in await list_unlinked_nodes()
        ):
            isolated_seconds = previous_seconds + CHECK_INTERVAL_SECONDS
            if isolated_seconds >= timeout.seconds:
                isolated_seconds = 0.0
                timeout.advance()
                problem = "which lack a blob" if can_store else f"fewer than {copy_count=}"
                driver.resign(
                    f"it reaches the aggregators {sorted(nodes)}, {problem}, "
                    "while others reach a follower"
                )


def _find_storage_nodes(controller: Controller) -> set[str]:
    inventories = controller.inventories
    nodes = inventories.group_linked_workers(controller.sessions.get_responsive_workers())
    return {node for node in nodes if not inventories.has_disk_failed(node)}
