"""Finding and comparing tasks in the dashboard, and its actions, in a real browser."""

import aiohttp
import pytest
from aiohttp import web
from yarl import URL

from api.browser import open_dashboard, playwright, requires_chromium
from lomara.coordinator.dashboard.actions import ACTION_HEADER
from lomara.coordinator.dashboard.proxy import serve_dashboard
from lomara.protocol import link, routes
from lomara.protocol.box import Release
from lomara.protocol.bundles import compute_bundle_digest, pack_bundle
from lomara.protocol.tensors import compute_digest
from lomara.runtime.http import serve_application
from lomara.security.identity import OPERATOR, Identity
from lomara.testing.api_cluster import MEMBER, OTHER_MEMBER, SITE_ADMIN, create_spec, wait_until

pytestmark = [pytest.mark.slow, requires_chromium]


async def expect_cards(dashboard, names):
    await playwright.expect(dashboard.view.locator(".task h3")).to_have_text(names, timeout=30_000)


async def test_search_filter_and_order_among_200_tasks(api_cluster):
    api_cluster.join_boxes({"north-1": "north"})
    await api_cluster.submit()
    await api_cluster.publish_version()
    await wait_until(lambda: api_cluster.state.tasks["xray"].versions[-1].number == 1)
    for index in range(199):
        await api_cluster.submit(create_spec(f"lora-{index}", dataset="absent"))
    await api_cluster.call(routes.PAUSE_TASK, task="lora-120")

    async with open_dashboard(api_cluster.create_profile(MEMBER)) as dashboard:
        page, search = dashboard.page, dashboard.page.get_by_role("searchbox")
        await playwright.expect(dashboard.view.locator(".task")).to_have_count(200, timeout=30_000)
        await search.press_sequentially("LORA-12", delay=120)
        names = ["lora-12", *(f"lora-{index}" for index in range(121, 130))]
        await expect_cards(dashboard, [*names, "lora-120"])
        await page.get_by_label("Show").select_option("stalled")
        await expect_cards(dashboard, names)
        await dashboard.open_link("lora-12", "Stalled.")
        await page.go_back()
        await expect_cards(dashboard, names)
        assert await search.input_value() == "LORA-12"
        await search.fill("")
        await page.get_by_label("Show").select_option("all")
        await page.get_by_label("Sort by").select_option("updates")
        await playwright.expect(dashboard.view.locator(".task h3").first).to_have_text("xray")

        await dashboard.expect_text(dashboard.alerts, "Node store0: it does not list its blobs")
        await page.mouse.wheel(0, 5000)
        await page.wait_for_function("() => scrollY > 1000")
        await playwright.expect(dashboard.alerts).to_be_in_viewport()


async def test_chosen_tasks_and_metrics_are_overlaid(api_cluster):
    api_cluster.join_boxes({"north-1": "north"})
    await api_cluster.submit(create_spec(config={"rate": 0.5}))
    await api_cluster.publish_version(scalars={"loss": 0.625, "accuracy": 0.25})
    await wait_until(lambda: api_cluster.state.tasks["xray"].versions[-1].number == 1)
    await api_cluster.call(routes.PAUSE_TASK, task="xray")
    await api_cluster.submit(create_spec("ct", config={"rate": 0.125}))
    await api_cluster.publish_version("ct", scalars={"loss": 0.375})
    await api_cluster.submit(create_spec("mri", dataset="absent"))

    async with open_dashboard(api_cluster.create_profile(MEMBER)) as dashboard:
        for name in ("xray", "ct"):
            await dashboard.page.get_by_label(f"Compare {name}").check()
        await dashboard.open_link("Compare the chosen 2", "config.rate")
        chart = dashboard.view.locator("figure", has_text="training loss")
        await dashboard.expect_text(chart, "xray 0.625ct 0.375")
        assert await chart.locator("path.line").count() == 2
        await dashboard.expect_text(dashboard.get_row("ct"), "0.125")
        await dashboard.page.get_by_label("training accuracy").uncheck()
        await playwright.expect(dashboard.view.locator("figure")).to_have_count(1)
        assert await chart.count() == 1


async def test_member_pauses_and_downloads_and_a_monitor_cannot(api_cluster):
    await api_cluster.submit()
    task = api_cluster.state.tasks["xray"]

    async with open_dashboard(
        api_cluster.create_profile(MEMBER), fragment="tasks/xray"
    ) as dashboard:
        page = dashboard.page
        await page.get_by_role("button", name="Pause").click()
        await wait_until(lambda: task.status == "paused")
        await page.get_by_role("button", name="Resume").click()
        await wait_until(lambda: task.status == "running")
        async with page.expect_download() as pending:
            await page.get_by_role("link", name="download").click()
        download = await pending.value
        assert download.suggested_filename == "xray-v0.safetensors"
        assert compute_digest((await download.path()).read_bytes()) == task.versions[0].digest
    assert api_cluster.state.audit_log[-1].actor == f"member:{MEMBER.name}"
    monitor = api_cluster.create_profile(Identity("monitor", "prometheus"))
    async with open_dashboard(monitor, fragment="tasks/xray") as dashboard:
        await dashboard.expect_text(dashboard.view, "retained")
        assert await dashboard.view.locator("button, a[download]").count() == 0


async def test_site_administrator_approves_a_bundle_and_sees_a_failing_box(api_cluster):
    archive = pack_bundle({"trainer.py": b"", "bundle.toml": b"arrays = {scores = [2, 50]}"})
    digest, path = (
        compute_bundle_digest(archive),
        routes.PUSH_BUNDLE.format_path(tenant="radiology"),
    )
    await api_cluster.send("POST", path, OPERATOR, data=archive)
    await api_cluster.submit(create_spec("ct", trainer=None, bundle=digest))
    await api_cluster.submit()
    api_cluster.join_boxes({"north-1": "north", "north-2": "north"})
    lease = await wait_until(lambda: api_cluster.get_job("xray").leases.get("north-2"))
    api_cluster.report(link.BoxSent(Release(lease, "failed", "KeyError")))

    async with open_dashboard(api_cluster.create_profile(SITE_ADMIN)) as dashboard:
        page, questions = dashboard.page, []
        await dashboard.expect_text(dashboard.get_row("north-2"), "failing")
        await dashboard.expect_text(dashboard.get_row("north-1"), "online")
        async with page.expect_download() as pending:
            await page.get_by_role("link", name="2 files").click()
        assert (await (await pending.value).path()).read_bytes() == archive
        await page.get_by_role("button", name="Approve").click()  # Its dialog is dismissed.
        assert "north" not in api_cluster.state.site_rules

        async def accept_dialog(dialog):
            questions.append(dialog.message)
            await dialog.accept()

        page.on("dialog", accept_dialog)
        await page.get_by_role("button", name="Approve").click()
        await page.get_by_role("button", name="Pause").click()
        await dashboard.expect_text(dashboard.view.locator(".title"), "paused")
        assert digest in api_cluster.state.site_rules["north"].approvals
        assert digest in questions[0] and "scores [2, 50]" in questions[0]
        await page.get_by_role("button", name="Revoke").click()
        await dashboard.expect_text(dashboard.view, "not approved")


async def test_page_of_another_local_server_cannot_request_an_action(api_cluster):
    """It is same-site, so the browser sends the cookie, and it knows the random prefix."""
    await api_cluster.submit()

    async def get_page(_):
        return web.Response(text="<form method=post></form>", content_type="text/html")

    app = web.Application()
    app.router.add_get("/", get_page)
    async with (
        serve_application(app, "127.0.0.1", 0, shutdown_seconds=1.0) as port,
        open_dashboard(api_cluster.create_profile(MEMBER)) as dashboard,
    ):
        await dashboard.expect_text(dashboard.view, "xray")
        url = str(URL(dashboard.page.url).join(URL("../v1/tasks/xray/pause")))
        browser_context = await dashboard.page.context.browser.new_context(
            storage_state=await dashboard.page.context.storage_state()
        )
        other = await browser_context.new_page()
        await other.goto(f"http://127.0.0.1:{port}/")
        script = """async ([url, header]) => {
            const options = { method: "POST", credentials: "include" };
            await fetch(url, { ...options, mode: "no-cors" }).catch(() => {});
            await fetch(url, { ...options, headers: { [header]: "1" } }).catch(() => {});
            Object.assign(document.forms[0], { action: url }).submit();
        }"""
        await other.evaluate(script, [url, ACTION_HEADER])
        await playwright.expect(other.locator("body")).to_contain_text("only the dashboard")

    assert api_cluster.state.tasks["xray"].status == "running"


async def test_actions_need_the_own_origin_the_header_and_the_role(api_cluster):
    await api_cluster.submit()
    async with (
        serve_dashboard(api_cluster.create_profile(OTHER_MEMBER)) as login_url,
        aiohttp.ClientSession(cookie_jar=aiohttp.CookieJar(unsafe=True)) as browser,
        browser.get(login_url) as page,
    ):
        headers = {"Origin": str(page.url.origin()), ACTION_HEADER: "1"}
        for action, expected_status in (("pause", 403), ("cancel", 404)):
            url = page.url.join(URL(f"../v1/tasks/xray/{action}"))
            async with browser.post(url, headers=headers) as response:
                assert response.status == expected_status

    own_page = {"Host": "cluster:7400", "Origin": "https://cluster:7400", ACTION_HEADER: "1"}
    for route, headers, expected_code in (
        (routes.PAUSE_TASK, own_page | {"Origin": "https://cluster:7401"}, "forbidden"),
        (routes.PAUSE_TASK, {"Host": "cluster:7400", "Origin": own_page["Origin"]}, "forbidden"),
        (routes.CANCEL_TASK, own_page, "forbidden"),
        (routes.PAUSE_TASK, own_page, "ok"),
    ):
        assert api_cluster.state.tasks["xray"].status == "running"
        assert (await api_cluster.call(route, headers=headers, task="xray")).code == expected_code
