"""The dashboard stays true as tasks end, fail or are deleted, and as the user navigates."""

from datetime import UTC, datetime

import pytest
from support.status_scenarios import FAMILY, join_box

from api.browser import open_dashboard, requires_chromium
from lomara.protocol import link, routes
from lomara.protocol.box import Release
from lomara.testing.api_cluster import (
    MEMBER,
    OPERATOR,
    OTHER_MEMBER,
    SITE_ADMIN,
    create_spec,
    wait_until,
)

pytestmark = [pytest.mark.slow, requires_chromium]


async def test_ended_task_holds_no_slots_and_keeps_its_past_when_deleted(api_cluster):
    await api_cluster.submit()
    await api_cluster.submit(create_spec("idle", dataset="none"))
    api_cluster.join_boxes(dict.fromkeys("abc", "north"))
    async with open_dashboard(api_cluster.create_profile(MEMBER)) as dashboard:
        card = dashboard.view.locator(".task", has_text="xray")
        await dashboard.expect_text(card, "held 3")
        await api_cluster.call(routes.CANCEL_TASK, task="xray")
        await dashboard.expect_text(card, "held 0entitled 0")

        assert (await api_cluster.call(routes.DELETE_TASK, task="xray")).code == "ok"
        await dashboard.open_link("Tenants", "Running tasks")
        await dashboard.expect_text(dashboard.view.locator(".y-axis"), "3.5")  # Above a peak of 3.
    history = await api_cluster.call(routes.GET_SHARE_HISTORY, identity=OTHER_MEMBER)
    assert history.json["tenant_series"] == []


async def test_deleted_task_is_marked_and_a_merged_upload_counts_once(api_cluster):
    for name in ("ct", "xray"):
        await api_cluster.submit(create_spec(name, **FAMILY))
    await join_box(api_cluster)
    await api_cluster.publish_version()
    await api_cluster.call(routes.WITHDRAW_SITE, site="north", task="xray")
    for route in (routes.CANCEL_TASK, routes.DELETE_TASK):
        assert (await api_cluster.call(route, task="xray")).code == "ok"
    await api_cluster.submit(create_spec(dataset="none"))

    for identity in (SITE_ADMIN, OPERATOR):
        profile = api_cluster.create_profile(identity)
        async with open_dashboard(profile, fragment="sites/north") as dashboard:
            await dashboard.expect_text(dashboard.view, "Updates sent1")
            await dashboard.expect_text(dashboard.get_row("deleted"), "xray")
            await dashboard.open_link("Usage", "Device time")
            await dashboard.expect_text(dashboard.get_row("deleted"), "xray")


async def test_failing_task_is_stalled_and_an_incomplete_family_is_not_decided(api_cluster):
    await api_cluster.submit()
    await api_cluster.submit(create_spec("ct", merge_size=2, **FAMILY))
    api_cluster.join_boxes(dict.fromkeys("abc", "north"))
    leases = api_cluster.get_job("xray").leases
    await wait_until(lambda: len(leases) == 3)
    api_cluster.report(*(link.BoxSent(Release(lease, "failed")) for lease in leases.values()))
    async with open_dashboard(api_cluster.create_profile(MEMBER)) as dashboard:
        card = dashboard.view.locator(".task", has_text="xray")
        await dashboard.expect_text(card.locator(".badge"), "stalled")
        await dashboard.expect_text(card, "Its last 3 leases failed")
        await dashboard.open_link("Merge families", "waiting for members")


async def test_selected_number_is_refreshed_and_menu_follows_the_back_button(api_cluster):
    async with open_dashboard(api_cluster.create_profile(OPERATOR)) as dashboard:
        box_count = dashboard.view.locator(".value").first
        await box_count.select_text()
        await join_box(api_cluster)
        await dashboard.expect_text(box_count, "1")

        await dashboard.open_link("Usage", "Device time")
        menu = dashboard.view.locator("select").last
        for label in ("Site", "Tenant"):
            await menu.select_option(label=label)
            await dashboard.expect_text(menu.locator("[selected]"), label)
        await dashboard.page.go_back()
        await dashboard.expect_text(menu.locator("option:checked"), "Site")


async def test_page_opened_while_disconnected_has_the_time_of_its_data(api_cluster):
    async with open_dashboard(api_cluster.create_profile(OPERATOR)) as dashboard:
        page = dashboard.page
        await page.clock.set_fixed_time(datetime(2030, 1, 1, 10, tzinfo=UTC))
        await page.reload()
        await dashboard.expect_text(dashboard.view, "Healthy nodes")
        error = {"code": "unavailable", "message": "no coordinator answers"}
        await page.route("**/v1/**", lambda route: route.fulfill(status=503, json=error))
        await dashboard.expect_text(dashboard.alerts, "This page is from 10:00:00")
        await page.clock.set_fixed_time(datetime(2030, 1, 1, 11, tzinfo=UTC))
        await dashboard.open_link("Nodes", "Aggregator workers")
        assert "This page is from 10:00:00" in await dashboard.alerts.inner_text()
