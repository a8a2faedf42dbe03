"""The dashboard in Debian's Chromium, through the loopback proxy."""

import re
import shutil
from contextlib import asynccontextmanager

import pytest
from yarl import URL

from lomara.coordinator.dashboard.proxy import serve_dashboard

CHROMIUM_PATH = shutil.which("chromium") or shutil.which("chromium-browser")
playwright = pytest.importorskip("playwright.async_api")
requires_chromium = pytest.mark.skipif(CHROMIUM_PATH is None, reason="Chromium is not on PATH")


class Dashboard:
    def __init__(self, page):
        self.page = page
        self.view, self.alerts = page.locator("#view"), page.locator("#alerts")

    async def expect_text(self, locator, text):
        await playwright.expect(locator).to_contain_text(text, timeout=30_000)
        assert not re.search(r"NaN|undefined|null|\[object", await self.view.inner_html())

    async def open_link(self, name, expected_text):
        await self.page.get_by_role("link", name=name, exact=True).click()
        await self.expect_text(self.view, expected_text)

    def get_row(self, text):
        return self.view.locator("tbody tr", has_text=text)


@asynccontextmanager
async def open_dashboard(profile, width=1280, fragment="", error_statuses=("503",)):
    """Fail on a script error, a violation of the security policy or a request to another origin."""
    async with (
        serve_dashboard(profile) as login_url,
        playwright.async_playwright() as driver,
        await driver.chromium.launch(executable_path=CHROMIUM_PATH) as browser,
    ):
        viewport = {"width": width, "height": 700}
        page = await browser.new_page(viewport=viewport, locale="en-GB", timezone_id="UTC")
        problems, origins = [], set()
        page.on("pageerror", lambda error: problems.append(error.message))
        page.on("console", lambda message: problems.append(message.text))
        page.on("request", lambda request: origins.add(URL(request.url).origin()))
        await page.goto(f"{login_url}#{fragment}")
        yield Dashboard(page)
        assert all(any(x in text for x in error_statuses) for text in problems), problems
        assert origins == {URL(login_url).origin()}
