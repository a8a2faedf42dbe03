"""The coordinator's advice to the kernel about its heap."""

import asyncio
from unittest import mock

from api.cluster import wait_until
from lomara.coordinator import huge_pages
from lomara.runtime.concurrency import run_with_background


async def test_collapse_repeats_only_after_growth_and_keeps_the_contents(monkeypatch):
    heap = [str(number) for number in range(200_000)]
    collapse_heap = mock.Mock(wraps=huge_pages.collapse_heap)
    monkeypatch.setattr(huge_pages, "collapse_heap", collapse_heap)
    monkeypatch.setattr(huge_pages, "CHECK_INTERVAL_SECONDS", 0.01)
    monkeypatch.setattr(huge_pages, "MIN_RESIDENT_BYTES", 0)

    async def wait_for_more_checks():
        await wait_until(lambda: collapse_heap.call_count)
        await asyncio.sleep(0.3)

    await run_with_background(wait_for_more_checks(), huge_pages.run_heap_collapses())

    assert collapse_heap.call_count == 1
    assert heap == [str(number) for number in range(200_000)]
