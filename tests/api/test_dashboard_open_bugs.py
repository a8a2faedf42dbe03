"""The dashboard's open bugs, in a real browser."""

import asyncio
import re

import pytest

from api.browser import open_dashboard, playwright, requires_chromium
from lomara.protocol import routes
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="15.1")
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="15.2")
async def test_comparison_marks_a_task_that_diverged_after_its_best_version(api_cluster):
    await api_cluster.submit(create_spec(best_metric="loss"))
    await publish_versions(api_cluster, {"loss": 0.125}, {"not_finite.loss": 1.0})
    profile = api_cluster.create_profile(MEMBER)
    async with open_dashboard(profile, fragment="compare?tasks=xray") as dashboard:
        row = dashboard.get_row("0.125")
        await row.wait_for()

        assert re.search("not finite|diverged", await row.inner_text())


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="15.3")
async def test_comparison_shows_the_latest_complete_evaluation(api_cluster):
    """`lomara task compare` selects that version."""
    await api_cluster.submit()
    await publish_versions(api_cluster, {"loss": 2.0})
    body = {"changes": {"evaluation_box_count": 5}}
    await api_cluster.call(routes.UPDATE_TASK, body, task="xray")
    await wait_until(lambda: api_cluster.state.tasks["xray"].spec.evaluation_box_count == 5)
    listing = (await api_cluster.call(routes.LIST_VERSIONS, task="xray")).json
    complete, partial = listing["versions"]
    complete.update(evaluation={"loss": 1.621}, evaluation_count=5)
    partial.update(evaluation={"loss": 1.919}, evaluation_count=2)
    profile = api_cluster.create_profile(MEMBER)
    async with open_dashboard(profile, fragment="compare?tasks=xray") as dashboard:
        await stop_refreshes(dashboard, "training loss")
        await dashboard.page.route("**/xray/versions*", lambda route: route.fulfill(json=listing))
        await dashboard.page.clock.fast_forward(5000)
        await dashboard.view.filter(has_text="held-out loss").wait_for()

        assert "1.621" in await dashboard.get_row("xray").inner_text()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="15.5")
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="15.6")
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
        async with page.expect_event("requestfailed", lambda request: request.method == "POST"):
            await page.clock.fast_forward(19_000)
        await page.get_by_role("button", name="Resume").wait_for()

        assert "The action failed" not in await dashboard.alerts.inner_text()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="15.8")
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

        message = re.compile("version 0|v0|download")
        await playwright.expect(dashboard.alerts).to_contain_text(message, timeout=1000)
