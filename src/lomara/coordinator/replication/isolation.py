"""Ends the term of a leader that reaches its quorum, but not the workers that it needs."""

import asyncio
import math
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable, Collection
from itertools import chain

from lomara.coordinator.replication.driver import Driver
from lomara.leadership.controller import Controller
from lomara.protocol.copies import CopyRule
from lomara.runtime.backoff import Backoff

# Real seconds.
CHECK_INTERVAL_SECONDS = 1.0
# Between scans of the blobs, while it reaches a holder of each and the nodes stay the same.
IDLE_SCAN_SECONDS = 5.0
# For a site's gateways. An election interrupts every site, so one site cannot cause them often.
MIN_SITE_ISOLATION_SECONDS = 15.0
MAX_SITE_ISOLATION_SECONDS = 3600.0


async def resign_when_isolated(
    driver: Driver, list_unlinked_nodes: Callable[[], Awaitable[list[Collection[str]]]]
) -> None:
    """list_unlinked_nodes returns, for each follower, the nodes that ask it for a leader.

    Aggregators that are down ask nobody, so they cause no election.
    """
    timing = driver.controller.timing
    timeout = Backoff(timing.min_isolation_seconds, timing.max_isolation_seconds)
    isolated_seconds = unscanned_seconds = 0.0
    sufficient_nodes: set[str] | None = None  # At the last scan, these had a copy of every blob.
    while True:
        due_time = time.monotonic() + CHECK_INTERVAL_SECONDS
        await asyncio.sleep(CHECK_INTERVAL_SECONDS)
        if driver.is_leader and time.monotonic() > due_time + timing.suspicion_seconds:
            continue  # Its own delay has made the workers ask the followers.
        previous_seconds, isolated_seconds = isolated_seconds, 0.0
        unscanned_seconds += CHECK_INTERVAL_SECONDS
        if not driver.is_leader:
            continue
        nodes = _find_storage_nodes(driver.controller)
        state = driver.controller.state
        copy_count = state.copy_count
        can_store = len(nodes - find_failing_nodes(driver.controller)) >= copy_count
        # Workers read only from the nodes that have a session with the leader.
        holders: set[str] = set()
        if nodes != sufficient_nodes or unscanned_seconds >= IDLE_SCAN_SECONDS:
            copy_sets = chain[Collection[str]](
                (group.nodes for group in state.blob_index.list_groups()),
                (blob.copies for blob in state.remote_blobs.values()),
            )
            holders = {x for copies in copy_sets if nodes.isdisjoint(copies) for x in copies}
            sufficient_nodes, unscanned_seconds = None if holders else nodes, 0.0
        # Receipts would rest on one zone, although one of these nodes runs in a second.
        rule = CopyRule(copy_count, state.zones)
        second_zone_nodes = {
            node
            for node in state.zones.keys() - nodes - set(state.draining_nodes)
            if rule.count_required_zones({node, *nodes}) > rule.count_required_zones(nodes)
        }
        if can_store and not holders and not second_zone_nodes:
            timeout.reset()
        elif any(
            (holders | second_zone_nodes).intersection(x)
            if can_store
            else not nodes.issuperset(x) and len(nodes.union(x)) >= copy_count
            for x in await _list_cut_off_nodes(driver, list_unlinked_nodes)
        ):
            isolated_seconds = previous_seconds + CHECK_INTERVAL_SECONDS
            if isolated_seconds >= timeout.seconds:
                isolated_seconds = 0.0
                timeout.advance()
                problem = "which lack a blob" if holders else "which are in one zone"
                if not can_store:
                    problem = f"too few to store {copy_count=}"
                driver.resign(
                    f"it reaches the aggregators {sorted(nodes)}, {problem}, "
                    "while others reach a follower"
                )


async def _list_cut_off_nodes(
    driver: Driver, list_unlinked_nodes: Callable[[], Awaitable[list[Collection[str]]]]
) -> list[set[str]]:
    """A node that also asks this leader for a link would gain nothing from another."""
    by_follower = await list_unlinked_nodes()
    return [set(nodes).difference(driver.list_unlinked_nodes()) for nodes in by_follower]


async def resign_when_cut_from_site(
    driver: Driver, list_unlinked_sites: Callable[[], Awaitable[set[str]]]
) -> None:
    """list_unlinked_sites returns the sites with a gateway that asks a follower for a leader.

    Each site has its own timeout, so that one site's elections do not delay another's. A link does
    not reset it, or two sites that need different leaders would alternate.
    """
    timeouts: defaultdict[str, Backoff] = defaultdict(
        lambda: Backoff(MIN_SITE_ISOLATION_SECONDS, MAX_SITE_ISOLATION_SECONDS)
    )
    isolated_seconds: dict[str, float] = {}  # By site.
    # A follower's time does not count: a site may be causing the other coordinators' resignations.
    leader_seconds = 0.0
    reset_times: dict[str, float] = {}  # By site, in leader_seconds.
    while True:
        await asyncio.sleep(CHECK_INTERVAL_SECONDS)
        if sites := _find_absent_sites(driver):
            sites &= await list_unlinked_sites()
        isolated_seconds = {x: isolated_seconds.get(x, 0.0) + CHECK_INTERVAL_SECONDS for x in sites}
        if driver.is_leader:
            leader_seconds += CHECK_INTERVAL_SECONDS
        for site, seconds in isolated_seconds.items():
            if leader_seconds > reset_times.get(site, math.inf):
                timeouts[site].reset()
            if seconds >= MIN_SITE_ISOLATION_SECONDS:
                reset_times[site] = leader_seconds + MAX_SITE_ISOLATION_SECONDS
        if any(seconds >= timeouts[site].seconds for site, seconds in isolated_seconds.items()):
            isolated_seconds.clear()
            for site in sites:
                timeouts[site].advance()
                reset_times[site] = leader_seconds + MAX_SITE_ISOLATION_SECONDS
            driver.resign(f"the gateways of the sites {sorted(sites)} reach only a follower")


def _find_absent_sites(driver: Driver) -> set[str]:
    """Return the sites whose gateways neither have a session with this leader nor ask for one."""
    if not driver.is_leader:
        return set()
    state = driver.controller.state
    linked_sites = {worker.info.site for worker in state.workers.values()}
    return set(state.gateway_sites).difference(linked_sites, driver.list_requesting_sites())


def find_failing_nodes(controller: Controller) -> set[str]:
    """Return the nodes that report failed stores, as with a full disk. They can still be read."""
    accounts = controller.credits.accounts
    return {
        worker.node
        for worker in controller.state.list_node_workers()
        if (health := accounts[worker.name].credits.health) and health.failure
    }


def _find_storage_nodes(controller: Controller) -> set[str]:
    inventories = controller.inventories
    nodes = inventories.group_linked_workers(controller.sessions.get_responsive_workers())
    return {node for node in nodes if not inventories.has_disk_failed(node)}
