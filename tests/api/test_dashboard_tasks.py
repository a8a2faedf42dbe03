"""The dashboard's pages of tasks and merge families, in a real browser."""

import time
from datetime import UTC, datetime

import pytest
from msgspec.structs import replace

from api.browser import open_dashboard, playwright, requires_chromium
from lomara.protocol import api, link, routes
from lomara.protocol.tasks import PrivacySpec
from lomara.testing.api_cluster import CAPACITY, MEMBER, OPERATOR, create_spec, wait_until

pytestmark = [pytest.mark.slow, requires_chromium]
MARKUP = "<img src=x onerror=alert(1)><script>alert(2)</script>"


async def test_member_sees_its_tasks_and_when_and_why_they_split(api_cluster):
    for name in ("ct", "xray"):
        await api_cluster.submit(create_spec(name, merge_family="chest", head_tensors=("head",)))
    await api_cluster.submit(create_spec("ecg", tenant="cardiology", dataset="traces"))
    api_cluster.join_boxes({"north-1": "north", "south-1": "south"})
    await api_cluster.publish_version(scalars={"loss": 0.625}, affinity=[[1.0, -0.5], [0.25, 1.0]])
    lease = await wait_until(lambda: next(iter(api_cluster.get_job("xray").leases.values()), None))
    api_cluster.report(link.UpdateRejected(lease, "invalid", MARKUP))
    await api_cluster.call(routes.SPLIT_FAMILY, {"groups": [["ct"], ["xray"]]}, family="chest")
    split_time = datetime.fromtimestamp(api_cluster.state.tasks["ct"].splits[0].wall_time, UTC)
    assert split_time.timestamp() == pytest.approx(time.time(), abs=60)

    async with open_dashboard(api_cluster.create_profile(MEMBER)) as dashboard:
        await dashboard.expect_text(dashboard.view, "training 0.625")
        assert await dashboard.view.locator(".task h3").all_text_contents() == ["ct", "xray"]
        await dashboard.open_link("xray", MARKUP)
        assert await dashboard.view.locator("img, script").count() == 0
        await dashboard.expect_text(dashboard.get_row("v1, 1 update"), "0.625")
        await dashboard.open_link("Merge families", "-0.500")
        for text in ("Split after v1", f"{split_time:%H:%M:%S}", "Operator olga requested it."):
            await dashboard.expect_text(dashboard.view.locator(".timeline"), text)
        for name, text in (("Sites", "south"), ("Tenants", "radiology"), ("Usage", "xray")):
            await dashboard.open_link(name, text)
            assert "cardiology" not in await dashboard.view.inner_text()


async def test_share_is_capped_and_a_task_that_cannot_publish_is_stalled(api_cluster, monkeypatch):
    await api_cluster.submit(create_spec(min_updates=2, target_updates=2))
    api_cluster.join_boxes({"north-1": "north", "south-1": "south"})
    controller = api_cluster.drivers[api_cluster.leader].controller
    explain_share, window_shares = controller.explain_share, [20.9]

    def explain_fixed_share(name):
        share = explain_share(name)
        share.window_share = window_shares[-1]
        share.outlook = api.Outlook(1.0, 0.25, 0.75, "max_staleness", [])
        return share

    monkeypatch.setattr(controller, "explain_share", explain_fixed_share)
    async with open_dashboard(api_cluster.create_profile(MEMBER)) as dashboard:
        card = dashboard.view.locator(".task")
        await dashboard.expect_text(card.locator(".badge.good"), "full share")
        window_shares.append(0.8999)
        await dashboard.expect_text(card.locator(".badge.warning"), "89% of share")
        assert await card.locator(".problem").inner_text()

        window_shares.append(2.34)
        api_cluster.report(link.BoxLeft("north-1", 1, 0.0))
        await dashboard.expect_text(card.locator(".badge.bad"), "stalled")
        await dashboard.expect_text(
            card, "A version needs 2 boxes, and 1 can run it; 1 with dataset"
        )
        await dashboard.open_link("xray", "Stalled. A version needs 2 boxes")
        await dashboard.expect_text(dashboard.view, "75% of its entitlement, which is 25% of the")
        assert await dashboard.view.locator(".good").count() == 0
        assert "234" not in await dashboard.view.locator(".tiles").inner_text()


async def test_custom_metrics_pins_and_budgets_are_readable(api_cluster):
    await api_cluster.submit(create_spec(scalars=("dice",), best_metric="dice", best_mode="max"))
    privacy = PrivacySpec(clip_norm=1.0, max_epsilon=8.0)
    await api_cluster.submit(create_spec("hiv", dataset="none", privacy=privacy, max_versions=4))
    api_cluster.join_boxes({"north-1": "north"})
    for number, dice in enumerate((1.23e-5, 0.999996, 0.9996), 1):
        await api_cluster.publish_version(scalars={"dice": dice})
        await wait_until(lambda n=number: api_cluster.state.tasks["xray"].versions[-1].number == n)
    await api_cluster.call(routes.PIN_VERSION, {}, task="xray", version=1)
    version = (await api_cluster.call(routes.GET_VERSION, task="xray", version=1)).json
    publish_time = datetime.fromtimestamp(version["publish_wall_time"], UTC)

    async with open_dashboard(api_cluster.create_profile(MEMBER)) as dashboard:
        chart = dashboard.view.locator("figure", has_text="dice")
        caption = chart.locator("figcaption")
        await dashboard.expect_text(caption, "training 0.9996")
        await chart.focus()
        await dashboard.page.keyboard.press("ArrowLeft")
        await dashboard.expect_text(caption, "dice at v2training 0.999996")
        plot = chart.locator(".plot")
        await plot.hover(position={"x": (await plot.bounding_box())["width"] / 3, "y": 10})
        await dashboard.expect_text(caption, "dice at v1training 1.23e-5")
        await dashboard.open_link("xray", "Versions")
        for text in ("v1", "1.23e-5", f"{publish_time:%H:%M:%S}"):
            await dashboard.expect_text(dashboard.get_row("pinned"), text)
        await dashboard.expect_text(dashboard.get_row("best"), "0.999996")
        await dashboard.open_link("Tasks", "hiv")
        await dashboard.open_link("hiv", "Privacy budgetε 0 / 8until v4")


async def test_refresh_keeps_scrolling_focus_and_selection_at_390_px(api_cluster):
    for name in ("a", "b", "c", "d"):
        await api_cluster.submit(create_spec(name, dataset="none"))
    await api_cluster.submit()
    api_cluster.join_boxes({"north-1": "north"})
    async with open_dashboard(api_cluster.create_profile(MEMBER), width=390) as dashboard:
        page = dashboard.page
        await page.get_by_role("link", name="xray").scroll_into_view_if_needed()
        list_offset = await page.evaluate("scrollY")
        await dashboard.open_link("xray", "Versions")
        assert list_offset > 500 and await page.evaluate("scrollY") == 0
        assert await page.evaluate("document.documentElement.scrollWidth") == 390

        await page.locator("summary").click()
        table = dashboard.view.locator(".table").first
        await table.focus()
        digest = table.locator("code")
        await digest.select_text()
        await table.evaluate("table => table.scrollLeft = 150")
        read_state = """table => [table.scrollLeft, scrollY > 0, document.activeElement === table,
            getSelection().toString(), document.querySelector("details").open]"""
        expected = [150, True, True, await digest.inner_text(), True]
        assert await table.evaluate(read_state) == expected
        await api_cluster.publish_version()
        await playwright.expect(table.locator("tbody tr")).to_have_count(2, timeout=30_000)
        assert await table.evaluate(read_state) == expected

        await page.go_back()
        await dashboard.expect_text(dashboard.view, "Healthy nodes")
        assert await page.evaluate("scrollY") == list_offset


async def test_memory_and_gpus_are_shown_for_a_task_and_its_boxes(api_cluster):
    await api_cluster.submit(create_spec(memory_mb=12_000, gpus=2))
    api_cluster.join_boxes({"large": "north"}, replace(CAPACITY, memory_mb=64_000, gpus=7))
    profile = api_cluster.create_profile(OPERATOR)

    async with open_dashboard(profile) as dashboard:
        await dashboard.open_link("xray", "12 GB of memory per lease")
        await dashboard.expect_text(dashboard.view, "2 GPUs per lease")
    async with open_dashboard(profile, fragment="sites/north") as dashboard:
        await dashboard.expect_text(dashboard.get_row("large"), "64 GB7")


async def test_config_shows_its_numbers_as_submitted(api_cluster):
    await api_cluster.submit(create_spec(config={"seeds": [2**60 + 1], "rate": 1.0}))
    body = {"changes": {"config": {"seed": 2**60 + 3}}, "from_version": 5}
    await api_cluster.call(routes.UPDATE_TASK, body, task="xray")

    async with open_dashboard(api_cluster.create_profile(MEMBER)) as dashboard:
        await dashboard.open_link("xray", f'"seed":{2**60 + 3}')
        await dashboard.expect_text(dashboard.view.locator("pre"), str(2**60 + 1))
