"""The dashboard beside outdated pages, diverged tasks and failures, in a real browser."""

import asyncio
import re
import subprocess
import sys

import pytest
from msgspec.structs import replace
from support.three_sites import ZERO_MODEL

from api.browser import CHROMIUM_PATH, Dashboard, open_dashboard, playwright, requires_chromium
from lomara.client import Client
from lomara.config import COORDINATOR_PORT
from lomara.coordinator.api.operations import statistics, versions
from lomara.coordinator.dashboard.proxy import serve_dashboard
from lomara.protocol import link, routes
from lomara.protocol.box import Release
from lomara.testing.api_cluster import MEMBER, OPERATOR, create_spec, wait_until

pytestmark = [pytest.mark.slow, requires_chromium]
# From the status of a real cluster, after two of its three nodes were killed.
NO_QUORUM_ADVICE = [
    "No quorum: node0 finds no leader with 2 of 3 coordinators, so this status may be out of date. "
    "It cannot reach node1, node2: check the network, or start them with `lomara node`.",
    "node0: no quorum: waiting for node1, node2, whose disks may hold the latest writes. Start or "
    "reconnect them, or see their logs. Only if they are lost, run "
    "`lomara cluster recover --accept-data-loss`",
]


async def stop_refreshes(dashboard, expected_text):
    """Reload the page with a paused clock, so that only the test fires its timers."""
    await dashboard.page.clock.install(time=0)
    await dashboard.page.clock.pause_at(3600)
    await dashboard.page.reload()
    await dashboard.view.filter(has_text=expected_text).wait_for()


async def publish_versions(cluster, *reports):
    cluster.join_boxes({"north-1": "north"})
    task = cluster.state.tasks["xray"]
    for number, scalars in enumerate(reports, 1):
        await cluster.publish_version(scalars=scalars)
        await wait_until(lambda number=number: task.versions[-1].number == number)


async def test_page_of_a_deleted_task_does_not_pause_a_new_task_of_its_name(api_cluster):
    await api_cluster.submit()
    profile = api_cluster.create_profile(MEMBER)
    async with open_dashboard(
        profile, fragment="tasks/xray", error_statuses=("404", "409", "503")
    ) as dashboard:
        await stop_refreshes(dashboard, "Versions")
        for route in (routes.CANCEL_TASK, routes.DELETE_TASK):
            await api_cluster.call(route, task="xray")
        await api_cluster.submit(create_spec(dataset="other"))
        await wait_until(lambda: api_cluster.state.tasks["xray"].spec.dataset == "other")

        async with dashboard.page.expect_response(re.compile("/pause")):
            await dashboard.page.get_by_role("button", name="Pause").click()

        assert api_cluster.state.tasks["xray"].status == "running"
        await dashboard.expect_text(dashboard.alerts, "The action failed: task 'xray' was deleted")


async def test_page_of_a_deleted_task_does_not_download_a_new_task_of_its_name(api_cluster):
    await api_cluster.submit()
    profile = api_cluster.create_profile(MEMBER)
    async with open_dashboard(profile, fragment="tasks/xray", error_statuses=("404",)) as dashboard:
        await stop_refreshes(dashboard, "Versions")
        for route in (routes.CANCEL_TASK, routes.DELETE_TASK):
            await api_cluster.call(route, task="xray")
        await api_cluster.submit()
        anchor = dashboard.page.get_by_role("link", name="download")

        await anchor.click()

        await dashboard.expect_text(dashboard.alerts, "its name was reused")
        response = await dashboard.page.request.get(await anchor.evaluate("x => x.href"))
        assert response.status == 404


async def test_comparison_marks_a_task_that_diverged_after_its_best_version(api_cluster):
    await api_cluster.submit(create_spec(best_metric="loss"))
    await publish_versions(api_cluster, {"loss": 0.125}, {"not_finite.loss": 1.0})
    profile = api_cluster.create_profile(MEMBER)
    async with open_dashboard(profile, fragment="compare?tasks=xray") as dashboard:
        row = dashboard.get_row("0.125")
        await row.wait_for()

        assert re.search("not finite|diverged", await row.inner_text())
        await dashboard.expect_text(dashboard.view, "xray may have diverged: version 2")
    with Client(profile.credentials.directory) as client:
        comparison = await asyncio.to_thread(client.compare_tasks, ["xray"])
    assert [(x.version, x.non_finite_version) for x in comparison.tasks] == [(1, 2)]
    assert any("xray may have diverged: version 2" in text for text in comparison.warnings)


@pytest.mark.parametrize("width", [390, 1280])
async def test_large_value_and_long_names_leave_the_comparison_readable(api_cluster, width):
    api_cluster.join_boxes({"north-1": "north"})
    losses_by_name = {"w" * 62 + "a": (2.0, 1.0), "w" * 62 + "b": (3.0, 1e7)}
    for name, losses in losses_by_name.items():
        await api_cluster.submit(create_spec(name))
        task = api_cluster.state.tasks[name]
        for number, loss in enumerate(losses, 1):
            await api_cluster.publish_version(name, scalars={"loss": loss})
            await wait_until(lambda task=task, number=number: task.versions[-1].number == number)
        await api_cluster.call(routes.CANCEL_TASK, task=name)
    profile, fragment = api_cluster.create_profile(MEMBER), ",".join(losses_by_name)
    async with open_dashboard(profile, width, f"compare?tasks={fragment}") as dashboard:
        await dashboard.expect_text(dashboard.view.locator(".y-axis"), "≥31")
        await dashboard.expect_text(dashboard.view.locator("figcaption"), "1e+7")
        script = """() => [...document.querySelectorAll("figcaption > span, td:first-child")].every(
            x => x.scrollWidth <= x.clientWidth && x.getBoundingClientRect().right <= innerWidth)"""
        assert await dashboard.page.evaluate(script)


async def test_comparison_shows_the_latest_complete_evaluation(api_cluster, monkeypatch):
    await api_cluster.submit()
    await publish_versions(api_cluster, {"loss": 2.0})
    body = {"changes": {"evaluation_box_count": 5}}
    await api_cluster.call(routes.UPDATE_TASK, body, task="xray")
    await wait_until(lambda: api_cluster.state.tasks["xray"].spec.evaluation_box_count == 5)
    evaluations, describe_version = [(1.621, 5), (1.919, 2)], versions.describe_version

    def describe_evaluated_version(task, version):
        (loss, count), record = evaluations[version.number], describe_version(task, version)
        return replace(record, evaluation={"loss": loss}, evaluation_count=count)

    for module in (statistics, versions):
        monkeypatch.setattr(module, "describe_version", describe_evaluated_version)
    profile = api_cluster.create_profile(MEMBER)
    async with open_dashboard(profile, fragment="compare?tasks=xray") as dashboard:
        await dashboard.expect_text(dashboard.get_row("xray"), "v0, last measured1.621")
        assert "Warning" not in await dashboard.view.inner_text()

        evaluations[0] = (1.5, 3)
        with Client(profile.credentials.directory) as client:
            comparison = await asyncio.to_thread(client.compare_tasks, ["xray"], "loss")

        assert comparison.warnings == ["version 0 of xray has 3 of 5 evaluations"]
        await dashboard.expect_text(dashboard.view, comparison.warnings[0])
        await dashboard.expect_text(dashboard.get_row("xray"), str(comparison.tasks[0].value))


async def test_outdated_page_has_a_visible_warning_without_a_quorum(api_cluster):
    status = (await api_cluster.call(routes.GET_STATUS)).json
    status["leader"], status["nodes"] = None, status["nodes"][:3]
    status["nodes"][0].update(role="no_quorum", problem="")
    for node in status["nodes"][1:]:
        node.update(role="unreachable", problem="its coordinator does not answer")
    status["advice"] = NO_QUORUM_ADVICE
    error = {"code": "no_quorum", "message": "node0 has no quorum"}
    async with open_dashboard(api_cluster.create_profile(OPERATOR)) as dashboard:
        page = dashboard.page
        await page.set_viewport_size({"width": 1280, "height": 800})
        await stop_refreshes(dashboard, "Healthy nodes")
        await page.route("**/v1/**", lambda route: route.fulfill(status=503, json=error))
        await page.route("**/v1/status", lambda route: route.fulfill(json=status))
        await page.clock.fast_forward(5000)
        warning = page.get_by_text("cannot be refreshed")
        await warning.wait_for()

        await playwright.expect(warning).to_be_in_viewport(ratio=1, timeout=1000)
        await playwright.expect(dashboard.view).to_have_class("outdated")


async def test_page_is_marked_while_its_refresh_has_no_answer(api_cluster):
    async with open_dashboard(api_cluster.create_profile(OPERATOR)) as dashboard:
        page, requests = dashboard.page, []
        await stop_refreshes(dashboard, "Healthy nodes")
        await page.route("**/v1/tasks", lambda route: requests.append(route))
        await page.clock.fast_forward(3000)
        await wait_until(lambda: requests)
        await page.clock.fast_forward(4000)
        await dashboard.expect_text(dashboard.alerts, "the cluster has not answered yet")

        await requests[0].continue_()

        await playwright.expect(dashboard.view).not_to_have_class("outdated", timeout=30_000)


async def test_action_whose_reply_times_out_is_not_reported_as_failed(api_cluster):
    await api_cluster.submit()
    task, is_answered = api_cluster.state.tasks["xray"], asyncio.Event()
    profile = api_cluster.create_profile(MEMBER)
    async with open_dashboard(profile, fragment="tasks/xray") as dashboard:
        page = dashboard.page
        await stop_refreshes(dashboard, "Versions")

        async def drop_reply(route):
            await route.fetch()
            is_answered.set()

        await page.route(re.compile("/pause"), drop_reply)
        await page.get_by_role("button", name="Pause").click()
        await wait_until(lambda: is_answered.is_set() and task.status == "paused")
        await dashboard.expect_text(dashboard.alerts, "Pause: waiting for the cluster")
        async with page.expect_event("requestfailed", lambda request: request.method == "POST"):
            await page.clock.fast_forward(19_000)
        await page.get_by_role("button", name="Resume").wait_for()

        assert "The action failed" not in await dashboard.alerts.inner_text()
        await dashboard.expect_text(dashboard.alerts, "Pause: the outcome is unknown")


async def test_download_of_a_dropped_version_shows_a_message(api_cluster):
    await api_cluster.submit(create_spec(retain_versions=1, max_staleness=0))
    profile = api_cluster.create_profile(MEMBER)
    async with open_dashboard(
        profile, fragment="tasks/xray", error_statuses=("404", "410", "503")
    ) as dashboard:
        await stop_refreshes(dashboard, "Versions")
        await publish_versions(api_cluster, *[{"loss": 0.5}] * 2)
        await wait_until(lambda: api_cluster.state.tasks["xray"].versions[0].model_id is None)

        await dashboard.page.get_by_role("link", name="download").click()

        await dashboard.expect_text(dashboard.alerts, "version 0 is no longer retained")


async def test_used_login_link_shows_a_page(api_cluster):
    async with (
        serve_dashboard(api_cluster.create_profile(MEMBER)) as login_url,
        playwright.async_playwright() as driver,
        await driver.chromium.launch(executable_path=CHROMIUM_PATH) as browser,
    ):
        page = await browser.new_page()
        await page.goto(login_url)
        dashboard_url = page.url
        for url in (login_url, dashboard_url):
            stranger = await browser.new_page()
            await stranger.goto(url)
            assert await stranger.locator("code").inner_text() == "lomara dashboard"


async def test_site_whose_boxes_all_fail_is_not_listed_as_active(api_cluster):
    await api_cluster.submit()
    api_cluster.join_boxes({"north-1": "north", "south-1": "south"})
    lease = await wait_until(lambda: api_cluster.get_job("xray").leases.get("north-1"))
    api_cluster.report(link.BoxSent(Release(lease, "failed", "KeyError")))
    profile = api_cluster.create_profile(OPERATOR)
    async with open_dashboard(profile, fragment="sites") as dashboard:
        await dashboard.expect_text(dashboard.get_row("north"), "failing")
        await dashboard.expect_text(dashboard.get_row("south"), "active")
        await dashboard.open_link("north", "Last lease failed")
        await dashboard.expect_text(dashboard.view.locator(".title"), "northfailing")
    arguments = ["site", "boxes", "--site", "north", "--profile", profile.credentials.directory]
    command = [sys.executable, "-m", "lomara", *arguments]
    assert b"online, failing xray" in await asyncio.to_thread(subprocess.check_output, command)


async def test_browser_with_a_certificate_sees_a_real_partition_and_acts(start_cluster):
    injector = await asyncio.to_thread(start_cluster, partitionable=True)
    cluster = injector.cluster
    address = cluster.config.get_node("node0").get_public_address(COORDINATOR_PORT)
    with cluster.create_client() as client:
        await asyncio.to_thread(client.submit_task, create_spec(), ZERO_MODEL)
        credentials, origin = client.profile.credentials, f"https://{address}"
        paths = {"certPath": credentials.certificate_path, "keyPath": credentials.key_path}
        async with (
            playwright.async_playwright() as driver,
            await driver.chromium.launch(executable_path=CHROMIUM_PATH) as browser,
        ):
            page = await browser.new_page(
                client_certificates=[{"origin": origin, **paths}], ignore_https_errors=True
            )
            dashboard = Dashboard(page)
            await page.goto(f"{origin}/dashboard/#nodes")
            await dashboard.expect_text(dashboard.view, "Under-replicated blobs0")

            await injector.start_fault("partition", ["node0"], direction="both")
            await dashboard.expect_text(dashboard.view, "blobs\u2013unknown without a leader")
            await dashboard.expect_text(dashboard.alerts, "No quorum")
            injector.end_fault("partition", ["node0"])
            await asyncio.to_thread(cluster.wait_until_ready)

            await page.goto(f"{origin}/dashboard/#tasks/xray")
            await page.get_by_role("button", name="Pause").click()
            await dashboard.expect_text(dashboard.view.locator(".title"), "paused")
        assert (await asyncio.to_thread(client.get_task, "xray")).status == "paused"
