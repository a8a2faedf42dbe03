"""Per-site totals of the fleet, computed without stalling the event loop."""

import asyncio
import time
from collections import defaultdict
from collections.abc import Iterable

from msgspec.structs import replace

from lomara.core.site_state import TaskRecord
from lomara.core.state import ClusterState
from lomara.protocol import api

MAX_AGE_SECONDS = 1.0  # Real seconds for which all callers share one scan.
_BOXES_PER_STEP = 5000  # About a millisecond of work.


def _create_empty_site() -> api.SiteStatus:
    return api.SiteStatus("", 0, 0, 0, 0, {})


class SiteCounter:
    def __init__(self) -> None:
        self._lock = asyncio.Lock()
        self._totals: dict[str, api.SiteStatus] = {}
        self._expiry_time = 0.0

    async def list_sites(
        self, state: ClusterState, records: Iterable[TaskRecord]
    ) -> list[api.SiteStatus]:
        """Return each site's totals, with its update counts in `records`."""
        async with self._lock:
            if time.monotonic() >= self._expiry_time:
                self._totals = await _count_boxes(state)
                self._expiry_time = time.monotonic() + MAX_AGE_SECONDS
        update_counts: defaultdict[str, dict[str, int]] = defaultdict(dict)
        for record in records:
            for site, use in record.sites.items():
                if use.update_count:
                    counts, name = update_counts[site], record.spec.name
                    counts[name] = counts.get(name, 0) + use.update_count
        return [
            replace(totals, name=site, update_counts=update_counts[site])
            for site, totals in sorted(self._totals.items())
        ]


async def _count_boxes(state: ClusterState) -> dict[str, api.SiteStatus]:
    totals: defaultdict[str, api.SiteStatus] = defaultdict(_create_empty_site)
    boxes = list(state.boxes.values())
    for start_index in range(0, len(boxes), _BOXES_PER_STEP):
        for box in boxes[start_index : start_index + _BOXES_PER_STEP]:
            site = totals[box.site]
            site.box_count += 1
            if box.worker is not None:
                site.online_box_count += 1
                site.online_slot_count += box.capacity.slot_count
                site.busy_slot_count += box.capacity.slot_count - box.free_slot_count
        await asyncio.sleep(0)
    return totals
