"""A leader that is cut off from some aggregators, or from the gateways of a site."""

import asyncio
import contextlib
import itertools
from types import SimpleNamespace
from unittest import mock

import pytest
from msgspec.structs import replace

from lomara.coordinator.replication import driver as driver_module
from lomara.coordinator.replication import isolation
from lomara.core.blobs import add_blob, add_remote_blob
from lomara.core.state import ClusterState, Worker
from lomara.leadership.controller import Controller
from lomara.protocol.health import WorkerHealth
from lomara.protocol.link import LINK_PATH, WorkerInfo
from lomara.protocol.timing import DEFAULT_TIMING, TimingConfig
from lomara.protocol.values import Blob
from lomara.security.identity import Identity
from lomara.testing.api_cluster import wait_until

CHECK_COUNT = 40


def create_driver(*nodes, site=""):
    """Return a leader that has a session with one worker of each of `nodes`."""
    controller = Controller(ClusterState(copy_count=2, time_scale=1.0))
    for node in nodes:
        info = WorkerInfo(node, node, "", "", "", 0, site=site)
        controller.state.workers[node] = Worker(info, "session")
    return mock.Mock(is_leader=True, controller=controller, list_unlinked_nodes=list)


async def run_checks(monkeypatch, watcher, check_count=CHECK_COUNT, start_check=lambda: None):
    check_indexes = itertools.count()

    async def sleep(_):
        if next(check_indexes) == check_count:
            raise asyncio.CancelledError
        start_check()

    monkeypatch.setattr(isolation, "asyncio", SimpleNamespace(sleep=sleep))
    monkeypatch.setattr(isolation, "_find_storage_nodes", lambda _: {"a", "b"})
    with contextlib.suppress(asyncio.CancelledError):
        await watcher


@pytest.mark.parametrize(
    ("zones", "unlinked_nodes", "expected_count"),
    [("xxyx", "c", 3), ("xxyx", "d", 0), ("xxyx", "", 0), ("xyzz", "cd", 0)],
)
async def test_leader_resigns_if_only_a_follower_reaches_a_second_zone(
    monkeypatch, zones, unlinked_nodes, expected_count
):
    driver = create_driver("a", "b")
    driver.controller.state.zones = dict(zip("abcd", zones, strict=True))
    list_unlinked_nodes = mock.AsyncMock(return_value=[(), tuple(unlinked_nodes)])

    await run_checks(monkeypatch, isolation.resign_when_isolated(driver, list_unlinked_nodes))

    assert driver.resign.call_count == expected_count


@pytest.mark.parametrize(
    ("holders", "unlinked_nodes", "expected_count"),
    [
        ("cd", "cd", 3),  # After 5, 15 and 35 checks.
        ("cd", "d", 3),
        ("cd", "", 0),
        ("cd", "e", 0),
        ("bc", "cd", 0),
        ("", "cd", 0),
    ],
)
@pytest.mark.parametrize("add_reference", [add_blob, add_remote_blob])
async def test_leader_resigns_if_only_a_follower_reaches_a_blob(
    monkeypatch, add_reference, holders, unlinked_nodes, expected_count
):
    driver = create_driver("a", "b")
    add_reference(driver.controller.state, Blob("1-a", "", 1, list(holders)))
    list_unlinked_nodes = mock.AsyncMock(return_value=[(), tuple(unlinked_nodes)])

    await run_checks(monkeypatch, isolation.resign_when_isolated(driver, list_unlinked_nodes))

    assert driver.resign.call_count == expected_count


@pytest.mark.parametrize(
    ("failing_nodes", "unlinked_nodes", "expected_count"),
    [("a", "c", 3), ("ab", "c", 3), ("", "c", 0), ("ab", "", 0), ("ab", "b", 0)],
)
async def test_leader_resigns_if_stores_fail_and_another_node_reaches_a_follower(
    monkeypatch, failing_nodes, unlinked_nodes, expected_count
):
    driver = create_driver("a", "b")
    for node in failing_nodes:
        account, health = driver.controller.credits.accounts[node], WorkerHealth("disk is full")
        account.update_credits(replace(account.credits, health=health))
    list_unlinked_nodes = mock.AsyncMock(return_value=[(), tuple(unlinked_nodes)])

    await run_checks(monkeypatch, isolation.resign_when_isolated(driver, list_unlinked_nodes))

    assert driver.resign.call_count == expected_count


@pytest.mark.parametrize("cause", ["late loop", "repeated hello"])
async def test_slow_leader_does_not_resign_while_its_workers_ask_the_followers(monkeypatch, cause):
    driver = create_driver("a", "b")
    add_blob(driver.controller.state, Blob("1-a", "", 1, ["c", "d"]))
    if cause == "late loop":
        times = itertools.count(step=2 * isolation.CHECK_INTERVAL_SECONDS)
        monkeypatch.setattr(isolation, "time", SimpleNamespace(monotonic=times.__next__))
    else:
        driver.list_unlinked_nodes = lambda: ["c", "d"]
    list_unlinked_nodes = mock.AsyncMock(return_value=[(), ("c", "d")])

    await run_checks(monkeypatch, isolation.resign_when_isolated(driver, list_unlinked_nodes))

    driver.resign.assert_not_called()


@pytest.mark.parametrize(
    ("linked_site", "requesting_sites", "unlinked_sites", "expected_count"),
    [
        ("south", [], {"north"}, 2),  # After 15 and 45 checks.
        ("south", [], set(), 0),  # The gateway is down.
        ("north", [], {"north"}, 0),  # Another gateway serves the site.
        ("south", ["north"], {"north"}, 0),  # The gateway also reaches the leader.
        ("south", [], {"unknown"}, 0),
    ],
)
async def test_leader_resigns_if_a_site_reaches_only_a_follower(
    monkeypatch, linked_site, requesting_sites, unlinked_sites, expected_count
):
    driver = create_driver("gateway", site=linked_site)
    driver.controller.state.gateway_sites = {"north": 2, "south": 2}
    driver.list_requesting_sites.return_value = requesting_sites
    list_sites = mock.AsyncMock(return_value=unlinked_sites)

    await run_checks(monkeypatch, isolation.resign_when_cut_from_site(driver, list_sites), 100)

    assert driver.resign.call_count == expected_count


async def test_site_that_links_between_its_requests_causes_few_elections(monkeypatch):
    driver = create_driver()
    driver.controller.state.gateway_sites = {"north": 2}
    driver.list_requesting_sites.return_value = []
    answers = ([{"north"}] * 20 + [set()] * 20) * 200
    watcher = isolation.resign_when_cut_from_site(driver, mock.AsyncMock(side_effect=answers))

    await run_checks(monkeypatch, watcher, len(answers))

    assert driver.resign.call_count == 1


@pytest.mark.parametrize(("is_leader", "expected_count"), [(False, 2), (True, 3)])
async def test_site_timeout_resets_only_after_an_hour_as_the_leader(
    monkeypatch, is_leader, expected_count
):
    """A follower cannot tell that the site is cut off from the other leaders in turn."""
    driver = create_driver()
    driver.controller.state.gateway_sites = {"north": 2}
    driver.list_requesting_sites.return_value = []
    hour_count = int(isolation.MAX_SITE_ISOLATION_SECONDS) + 1
    checks = [(True, {"north"})] * 45 + [(is_leader, set())] * hour_count + [(True, {"north"})] * 20
    remaining_checks, list_sites = iter(checks), mock.AsyncMock()

    def start_check():
        driver.is_leader, list_sites.return_value = next(remaining_checks)

    watcher = isolation.resign_when_cut_from_site(driver, list_sites)
    await run_checks(monkeypatch, watcher, len(checks), start_check)

    assert driver.resign.call_count == expected_count


async def list_resignation_checks(monkeypatch, answers):
    """`answers` has the sites that reach only a follower at each check."""
    driver = create_driver()
    driver.controller.state.gateway_sites = {"north": 2, "south": 2}
    driver.list_requesting_sites.return_value = []
    list_sites, check_counts = mock.AsyncMock(side_effect=answers), []
    driver.resign = lambda _: check_counts.append(list_sites.call_count)
    watcher = isolation.resign_when_cut_from_site(driver, list_sites)
    await run_checks(monkeypatch, watcher, len(answers))
    return check_counts


@pytest.mark.parametrize("later_sites", [{"south"}, {"north", "south"}])
async def test_elections_for_one_site_do_not_delay_anothers(monkeypatch, later_sites):
    answers = [{"north"}] * 105 + [later_sites] * 20

    assert await list_resignation_checks(monkeypatch, answers) == [15, 45, 105, 120]


async def test_site_timeout_resets_while_another_site_is_cut_off(monkeypatch):
    answers = [{"south"}] * 45 + [{"north"}] * 3700 + [{"north", "south"}] * 20

    assert (await list_resignation_checks(monkeypatch, answers))[-1] == 3760


async def test_sites_that_are_cut_off_together_share_their_elections(monkeypatch):
    answers = [{"north"}] * 5 + [{"north", "south"}] * 195

    assert await list_resignation_checks(monkeypatch, answers) == [15, 45, 105]


async def test_follower_tells_the_leader_of_an_unrevoked_gateways_request(api_cluster, monkeypatch):
    monkeypatch.setattr(driver_module, "LINK_REQUEST_SECONDS", 3600.0)
    monkeypatch.setattr(isolation, "CHECK_INTERVAL_SECONDS", isolation.MIN_SITE_ISOLATION_SECONDS)
    monkeypatch.setattr(isolation, "asyncio", SimpleNamespace(sleep=lambda _: asyncio.sleep(0.05)))
    reasons = []
    for driver in api_cluster.drivers.values():
        driver.controller.state.gateway_sites.update(north=2, south=2)
        driver.controller.state.revoked["site"].append("south")
        driver.resign = reasons.append
    follower = api_cluster.follower

    for site in ("south", "north"):
        await api_cluster.send("GET", LINK_PATH, Identity("gateway", site, site), follower)

    assert api_cluster.drivers[follower].list_requesting_sites() == ["north"]
    await wait_until(lambda: any("sites ['north']" in reason for reason in reasons))


async def elect_successor(api_cluster, slowest_name):
    """Make the leader resign while `slowest_name` has the longest takeover timeout."""
    for name, driver in api_cluster.drivers.items():
        seconds = DEFAULT_TIMING.min_takeover_seconds * (2 if name == slowest_name else 1)
        # A stall of this process must not depose an active leader.
        driver._takeover.get_seconds = lambda _, x=seconds: 3600.0 if api_cluster.leader else x
    api_cluster.drivers[api_cluster.leader].resign("a site is cut off")
    return await wait_until(lambda: api_cluster.leader)


@pytest.mark.slow
async def test_resignations_rotate_through_all_coordinators(api_cluster, monkeypatch):
    """A site may reach only the coordinator with the longest takeover timeout."""
    monkeypatch.setattr(TimingConfig, "resigned_takeover_delay_seconds", 20.0)
    first = api_cluster.leader
    second = await elect_successor(api_cluster, None)
    (third,) = api_cluster.drivers.keys() - {first, second}
    expected = [third, first, second]

    assert [await elect_successor(api_cluster, name) for name in expected] == expected


@pytest.mark.slow
async def test_resigning_leader_waits_for_a_follower_that_resigned_before_it(api_cluster):
    follower, partitioned = api_cluster.drivers.keys() - {api_cluster.leader}
    api_cluster.logs[partitioned].is_partitioned = True
    expected = [follower, api_cluster.leader]

    assert [await elect_successor(api_cluster, name) for name in expected] == expected


@pytest.mark.slow
async def test_earlier_resignation_does_not_delay_a_failover(api_cluster, monkeypatch):
    monkeypatch.setattr(TimingConfig, "resigned_takeover_delay_seconds", 3600.0)
    first = api_cluster.leader
    await elect_successor(api_cluster, None)
    await api_cluster.wait_for_replicas()

    for name, log in api_cluster.logs.items():
        log.is_partitioned = name != first

    assert await wait_until(lambda: api_cluster.leader) == first
