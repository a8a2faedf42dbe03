"""The loopback proxy and the share history."""

import asyncio

import aiohttp
import pytest
from yarl import URL

from lomara.coordinator.api.calls import Call, Envelope
from lomara.coordinator.dashboard import recent_shares
from lomara.coordinator.dashboard.proxy import serve_dashboard
from lomara.core.commands import AdvanceTime
from lomara.protocol import routes
from lomara.testing.api_cluster import OPERATOR, wait_until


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
        for path in ("v1/audit", "v1/tasks/xray/versions/0/manifest", "v1/tasks/..%2Faudit"):
            assert await get_status(browser, URL(f"{root}{path}", encoded=True)) == 404
        assert await get_status(browser, root / "v1/tasks/xray", "DELETE") == 405

        api_cluster.logs["node0"].is_partitioned = True
        drivers = api_cluster.drivers
        await wait_until(lambda: drivers["node0"].leader is None and api_cluster.leader)
        assert await get_status(browser, root / "v1/tasks") == 200


async def test_share_history_is_bounded_and_starts_at_submission(api_cluster):
    await api_cluster.submit()
    recorder = recent_shares.ShareRecorder()
    controller = api_cluster.drivers[api_cluster.leader].controller
    call = Call(controller, node=None, envelope=Envelope("sample_shares", identity=None))
    for _ in range(2 * recent_shares.MAX_SAMPLE_COUNT):
        controller.apply(AdvanceTime(controller.state.time + 10))
        recorder.record_sample(recent_shares.create_sample(call))
    task = controller.state.tasks["xray"]
    assert len(recorder.get_history([task], 10**6).times) == recent_shares.MAX_SAMPLE_COUNT
    task.submit_time = controller.state.time  # As if it had been deleted and submitted again.
    result = recorder.get_history([task], 100)
    assert 50 < len(result.times) <= 100 and result.times[-1] == controller.state.time
    assert result.series[0].running_slot_counts == [None] * (len(result.times) - 1) + [0]


async def test_follower_reports_only_the_entitlements_that_the_leader_computed(api_cluster):
    await api_cluster.submit()
    api_cluster.join_boxes({"north-1": "north"})
    controller = api_cluster.drivers[api_cluster.leader].controller
    expected = await wait_until(lambda: controller.explain_share("xray").entitled_slot_count)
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


def test_gaps_are_filled_without_doubling_the_samples():
    recorder = recent_shares.ShareRecorder()
    for time in (20.0, 50.0):
        recorder.record_sample(recent_shares.ShareSample(time, {}))
    for offset in (1.0, 3.0):
        recorder.fill_gaps(
            [recent_shares.ShareSample(10.0 * x + offset, {}) for x in range(6)], 10.0
        )
    assert [sample.time for sample in recorder.samples] == [1, 11, 20, 31, 41, 50]


@pytest.mark.slow
async def test_proxy_takes_the_status_from_a_coordinator_with_a_quorum(api_cluster):
    """The page of the nodes requests only the status, which needs no quorum (7.341)."""
    drivers = api_cluster.drivers
    async with (
        serve_dashboard(api_cluster.create_profile(OPERATOR)) as login_url,
        aiohttp.ClientSession(cookie_jar=aiohttp.CookieJar(unsafe=True)) as browser,
    ):
        async with browser.get(login_url) as page:
            status_url = page.url.join(URL("../v1/status"))

        async def get_leader():
            async with browser.get(status_url) as response:
                return (await response.json())["leader"]

        api_cluster.logs["node0"].is_partitioned = True
        await wait_until(lambda: drivers["node0"].leader is None and api_cluster.leader)
        assert await get_leader() is not None

        for log in api_cluster.logs.values():
            log.is_partitioned = True
        await wait_until(lambda: all(driver.leader is None for driver in drivers.values()))
        assert await get_leader() is None
