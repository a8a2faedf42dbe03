"""The dashboard's pages of tenants, sites and nodes, in a real browser."""

import asyncio
import re
from datetime import UTC, datetime

import pytest
from support.three_sites import ZERO_MODEL

from api.browser import open_dashboard, requires_chromium
from lomara.core.commands import EnrolBox
from lomara.core.site_state import Usage
from lomara.protocol import link, routes
from lomara.testing.api_cluster import OPERATOR, SITE_ADMIN, create_spec, wait_until

pytestmark = [pytest.mark.slow, requires_chromium]


async def enrol_gateways(cluster):
    commands = (EnrolBox(f"{site}-gate", site, is_gateway=True) for site in ("north", "south"))
    await cluster.drivers[cluster.leader].execute(*commands)


async def test_tenants_are_compared_now_and_for_a_past_month(api_cluster):
    await api_cluster.submit(create_spec(compute_units=3.0, uplink_mbps=10.0))
    await api_cluster.submit(create_spec("ecg", tenant="cardiology", uplink_mbps=10.0))
    api_cluster.join_boxes({"north-1": "north"})
    await wait_until(lambda: len(api_cluster.state.boxes["north-1"].leases) == 2)
    record = next(iter(api_cluster.state.task_records.values()))[0]
    record.usage["2001-02"] = {"north": Usage(7200.0, 0.0, 3 * 10**9, 0)}

    async with open_dashboard(
        api_cluster.create_profile(OPERATOR), fragment="tenants"
    ) as dashboard:
        await dashboard.expect_text(dashboard.get_row("radiology"), "75% of compute")
        await dashboard.expect_text(dashboard.get_row("cardiology"), "50% of slots")
        await dashboard.open_link("Usage", "No lease ended in")
        await dashboard.page.get_by_label("Month").select_option(label="February 2001")
        await dashboard.expect_text(dashboard.get_row(record.spec.name), "3 GB")
        await dashboard.page.get_by_label("By", exact=False).last.select_option(label="Site")
        await dashboard.expect_text(dashboard.get_row("north"), "north2")


async def test_site_administrator_lands_on_its_own_site(api_cluster):
    await api_cluster.submit()
    api_cluster.join_boxes({"north-1": "north", "north-2": "north", "south-1": "south"})
    await wait_until(lambda: len(api_cluster.get_job("xray").leases) == 3)
    api_cluster.report(link.BoxLeft("north-2", 2, 0.0))
    await enrol_gateways(api_cluster)
    await api_cluster.call(routes.WITHDRAW_SITE, site="north", task="xray")
    await api_cluster.call(routes.PAUSE_SITE, site="north")
    assert (await api_cluster.call(routes.GET_STATUS, identity=SITE_ADMIN)).json["workers"] == []

    async with open_dashboard(api_cluster.create_profile(SITE_ADMIN), width=390) as dashboard:
        await dashboard.expect_text(dashboard.view.locator(".title"), "northpaused")
        await dashboard.expect_text(dashboard.get_row("north-2"), "offline")
        await dashboard.expect_text(dashboard.get_row("xray").first, "withdrawn")
        await dashboard.expect_text(dashboard.get_row("Paused"), "lomara site resume")
        await dashboard.expect_text(dashboard.alerts, "Offline gateways: north-gate at north.")
        assert await dashboard.page.locator("nav a").all_text_contents() == ["Your site", "Usage"]
        assert await dashboard.page.evaluate("document.documentElement.scrollWidth") == 390
        text = await dashboard.page.locator("body").inner_text()
        assert not any(word in text for word in ("south", "127.0.0.1", "forbidden"))


async def test_failures_and_the_servers_limit_show_on_every_page(api_cluster, monkeypatch):
    await api_cluster.submit()
    await enrol_gateways(api_cluster)
    controller = api_cluster.drivers[api_cluster.leader].controller
    monkeypatch.setattr(controller, "get_server_limit", lambda: "bytes")
    api_cluster.silent_nodes.add("store2")
    async with open_dashboard(api_cluster.create_profile(OPERATOR)) as dashboard:
        await dashboard.expect_text(dashboard.view, "Servers limit the fleetbandwidth")
        await dashboard.expect_text(dashboard.alerts, "Node store2: down.")
        await dashboard.open_link("Nodes", "Aggregator workers")
        await dashboard.expect_text(dashboard.get_row("store2").locator(".badge.bad"), "down")
        await dashboard.expect_text(dashboard.get_row("south-gate").locator(".bad"), "offline")
        await dashboard.open_link("Tasks", "xray")

        for log in api_cluster.logs.values():
            log.is_partitioned = True
        await dashboard.expect_text(dashboard.alerts, "No quorum")
        await dashboard.expect_text(dashboard.alerts, "cannot be refreshed")
        await dashboard.expect_text(dashboard.view, "xray")


async def test_share_chart_keeps_its_start_through_a_restart_of_every_node(start_cluster):
    cluster = (await asyncio.to_thread(start_cluster, time_scale=20)).cluster
    with cluster.create_client() as client:
        await asyncio.to_thread(client.submit_task, create_spec(), ZERO_MODEL)
        await asyncio.sleep(2)
        history = await asyncio.to_thread(client.session.call, routes.GET_SHARE_HISTORY)
        start_times = [datetime.fromtimestamp(history.wall_times[0] + x, UTC) for x in (-1, 0, 1)]
        for name in cluster.node_names:
            await asyncio.to_thread(cluster.kill_nodes, [name])
            await asyncio.to_thread(cluster.start_node, name)
            await asyncio.to_thread(cluster.wait_until_ready)
            await asyncio.sleep(1)

    async with open_dashboard(client.profile) as dashboard:
        start_label = dashboard.view.locator(".x-axis span").first
        await dashboard.expect_text(
            start_label, re.compile("|".join(f"{x:%T}" for x in start_times))
        )
