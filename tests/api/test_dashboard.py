"""The loopback proxy, the share history, and the pages in a real browser."""

import asyncio
import re
import shutil

import aiohttp
import pytest
from yarl import URL

from api.cluster import MEMBER, OPERATOR, create_spec, wait_until
from lomara.coordinator.dashboard import history
from lomara.coordinator.dashboard.proxy import serve_dashboard
from lomara.core.commands import AdvanceTime
from lomara.protocol import link, routes

CHROMIUM_PATH = shutil.which("chromium") or shutil.which("chromium-browser")
MARKUP = "<img src=x onerror=alert(1)><script>alert(2)</script>"


async def test_proxy_admits_one_login_and_only_the_dashboard_reads(api_cluster):
    await api_cluster.submit()
    async with (
        serve_dashboard(api_cluster.create_profile(OPERATOR)) as login_url,
        aiohttp.ClientSession(cookie_jar=aiohttp.CookieJar(unsafe=True)) as browser,
        aiohttp.ClientSession() as stranger,
    ):

        async def get_status(session, url, method="GET"):
            async with session.request(method, url) as response:
                return response.status

        assert await get_status(stranger, login_url + "é") == 401
        async with browser.get(login_url) as page:
            assert page.status == 200
            assert "default-src 'none'" in page.headers["Content-Security-Policy"]
        root = page.url.join(URL(".."))
        assert await get_status(stranger, login_url) == 401
        assert await get_status(stranger, root / "v1/tasks") == 401
        assert await get_status(browser, root / "v1/tasks/xray") == 200
        for path in ("v1/audit", "v1/tasks/xray/versions/0/model", "v1/tasks/..%2Faudit"):
            assert await get_status(browser, URL(f"{root}{path}", encoded=True)) == 404
        assert await get_status(browser, root / "v1/tasks/xray", "DELETE") == 405

        api_cluster.logs["node0"].is_partitioned = True
        drivers = api_cluster.drivers
        await wait_until(lambda: drivers["node0"].leader is None and api_cluster.leader)
        assert await get_status(browser, root / "v1/tasks") == 200


async def test_share_history_is_bounded_and_starts_at_submission(api_cluster):
    await api_cluster.submit()
    recorder = history.ShareRecorder()
    controller = api_cluster.drivers[api_cluster.leader].controller
    for _ in range(2 * history.MAX_SAMPLE_COUNT):
        controller.apply(AdvanceTime(controller.state.time + 10))
        recorder.record_sample(history.create_sample(controller))
    task = controller.state.tasks["xray"]
    assert len(recorder.get_history([task], 10**6).times) == history.MAX_SAMPLE_COUNT
    task.submit_time = controller.state.time  # As if it had been deleted and submitted again.
    result = recorder.get_history([task], 100)
    assert 50 < len(result.times) <= 100 and result.times[-1] == controller.state.time
    assert result.series[0].running_slot_counts == [None] * (len(result.times) - 1) + [0]


async def test_follower_reports_only_the_entitlements_that_the_leader_computed(api_cluster):
    await api_cluster.submit()
    api_cluster.join_boxes({"north-1": "north"})
    controller = api_cluster.drivers[api_cluster.leader].controller
    expected = await wait_until(lambda: controller.scheduler.explain("xray").entitled_slot_count)
    recorded = []
    async with asyncio.timeout(30):
        while not any(recorded):
            await asyncio.sleep(0.05)
            reply = await api_cluster.call(routes.GET_SHARE_HISTORY)
            recorded = [n for item in reply.json["series"] for n in item["entitled_slot_counts"]]
    assert recorded[-1] == round(expected, 2)
    for node, is_exported in ((api_cluster.leader, True), (api_cluster.follower, False)):
        metrics = (await api_cluster.call(routes.GET_METRICS, node=node)).body
        assert (b"lomara_task_entitled_slots{" in metrics) == is_exported


@pytest.mark.skipif(CHROMIUM_PATH is None, reason="Chromium is not on PATH")
async def test_every_view_renders_in_chromium(api_cluster):
    playwright = pytest.importorskip("playwright.async_api")
    for name in ("ct", "xray"):
        await api_cluster.submit(create_spec(name, merge_family="chest", head_tensors=("head",)))
    await api_cluster.submit(create_spec("ecg", tenant="cardiology", dataset="traces"))
    api_cluster.join_boxes({"north-1": "north", "south-1": "south"})
    await api_cluster.publish_version(loss=0.625, affinity=[[1.0, -0.5], [0.25, 1.0]])
    lease = await wait_until(lambda: next(iter(api_cluster.get_job("xray").leases.values()), None))
    api_cluster.report(link.UpdateRejected(lease, "invalid", MARKUP))

    async with (
        serve_dashboard(api_cluster.create_profile(MEMBER)) as login_url,
        playwright.async_playwright() as driver,
        await driver.chromium.launch(executable_path=CHROMIUM_PATH) as browser,
    ):
        page, problems, origins = await browser.new_page(), [], set()
        page.on("pageerror", lambda error: problems.append(error.message))
        page.on("console", lambda message: problems.append(message.text))
        page.on("request", lambda request: origins.add(URL(request.url).origin()))
        view = page.locator("#view")

        async def expect_text(locator, text):
            await playwright.expect(locator).to_contain_text(text, timeout=30_000)
            assert not re.search("NaN|undefined|null", await page.locator("body").inner_html())

        await page.goto(login_url)
        await expect_text(page.locator("#summary"), "2 / 2")
        await expect_text(view, "training 0.625")
        assert await page.locator(".task h3").all_text_contents() == ["ct", "xray"]
        await playwright.expect(page.locator(".task").first.locator("path")).to_have_count(
            3, timeout=30_000
        )
        await page.get_by_role("link", name="xray").click()
        await expect_text(view, MARKUP)
        assert await view.locator("img, script").count() == 0
        for link_name, expected in (("Sites", "south"), ("Groups", "-0.5"), ("Nodes", "store2/0")):
            await page.get_by_role("link", name=link_name).click()
            await expect_text(view, expected)
        assert (problems, origins) == ([], {URL(login_url).origin()})

        for log in api_cluster.logs.values():
            log.is_partitioned = True
        await expect_text(page.locator("#summary"), "No quorum")
        await expect_text(view, "no_quorum")
