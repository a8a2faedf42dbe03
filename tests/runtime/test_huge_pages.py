"""A process's advice to the kernel about its heap."""

import asyncio
from unittest import mock

from lomara.runtime import huge_pages
from lomara.testing.api_cluster import wait_until


async def test_collapse_repeats_only_after_growth_and_keeps_the_contents(monkeypatch):
    heap = [str(number) for number in range(200_000)]
    collapse_heap = mock.Mock(wraps=huge_pages.collapse_heap)
    monkeypatch.setattr(huge_pages, "collapse_heap", collapse_heap)
    monkeypatch.setattr(huge_pages, "CHECK_INTERVAL_SECONDS", 0.01)
    monkeypatch.setattr(huge_pages, "MIN_RESIDENT_BYTES", 0)

    with huge_pages.use_huge_pages():
        await wait_until(lambda: collapse_heap.call_count)
        await asyncio.sleep(0.3)

    assert collapse_heap.call_count == 1
    assert heap == [str(number) for number in range(200_000)]
