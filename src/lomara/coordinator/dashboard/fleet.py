"""Totals of the fleet by site and by job, computed without stalling the event loop."""

import asyncio
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import chain

from msgspec import Struct
from msgspec.structs import replace

from lomara.coordinator.api.access import can_access_tenant
from lomara.coordinator.api.calls import list_accessible_tasks
from lomara.coordinator.api.failing_boxes import FailingBoxes
from lomara.core.boxes.site_rules import get_site_rules
from lomara.core.state import Box, ClusterState, TaskKey
from lomara.leadership.controller import Controller
from lomara.protocol import api
from lomara.protocol.resources import RESOURCE_NAMES
from lomara.runtime.concurrency import StepRunner
from lomara.security.identity import Identity

MAX_AGE_SECONDS = 1.0  # Real seconds for which all callers share one scan.


class FleetTotals:
    """Amounts are in the order of RESOURCE_NAMES, and of online boxes."""

    def __init__(self) -> None:
        self.sites: dict[str, api.SiteStatus] = {}
        self.capacity = [0.0] * len(RESOURCE_NAMES)
        self.held_by_tasks: defaultdict[tuple[TaskKey, ...], list[float]] = defaultdict(
            lambda: [0.0] * len(RESOURCE_NAMES)
        )

    def add_box(self, box: Box, is_failing: bool) -> None:
        site = self.sites.get(box.site)
        if site is None:
            site = self.sites[box.site] = api.SiteStatus(box.site, 0, 0, 0, 0, {})
        site.box_count += 1
        if box.worker is None:
            return
        capacity = box.capacity
        site.online_box_count += 1
        site.failing_box_count += is_failing
        site.online_slot_count += capacity.slot_count
        site.busy_slot_count += capacity.slot_count - box.free_slot_count
        self.capacity[0] += capacity.slot_count
        self.capacity[1] += capacity.compute_units
        self.capacity[2] += capacity.uplink_mbps
        self.capacity[3] += capacity.memory_mb
        self.capacity[4] += capacity.gpus
        for lease in box.leases.values():
            if not lease.running:
                continue
            held = self.held_by_tasks[lease.task_keys]
            held[3] += lease.memory_mb
            held[4] += lease.gpus
            if not lease.suspended:
                held[0] += lease.slot_count
                held[1] += lease.compute_units
                held[2] += lease.uplink_mbps

    def add_boxes(self, controller: Controller) -> Iterator[None]:
        """Take one step for each running task, and one for each box."""
        boxes, failing_boxes = dict(controller.state.boxes), FailingBoxes(controller)
        yield from failing_boxes.collect_tasks(boxes.keys())
        for box in boxes.values():
            self.add_box(box, failing_boxes.is_failing(box.name))
            yield


class FleetCounter:
    def __init__(self) -> None:
        self._lock = asyncio.Lock()
        self._runner = StepRunner()
        self._totals = FleetTotals()
        self._expiry_time = 0.0

    async def get_totals(self, controller: Controller) -> FleetTotals:
        async with self._lock:
            if time.monotonic() >= self._expiry_time:
                totals = FleetTotals()
                await self._runner.run(totals.add_boxes(controller))
                self._totals, self._expiry_time = totals, time.monotonic() + MAX_AGE_SECONDS
            return self._totals


class FleetSummary(Struct):
    """One cell's FleetTotals, and its update counts that one caller may see."""

    sites: list[api.SiteStatus]
    capacity: list[float]
    held_amounts: list[tuple[tuple[TaskKey, ...], list[float]]]
    update_counts: dict[str, dict[str, int]]  # By site, then task.
    total_counts: dict[str, int]  # By site.
    error_counts: dict[str, int]  # By site.


def summarize_fleet(totals: FleetTotals) -> FleetSummary:
    """Return it without the counts of updates and errors."""
    sites, held_amounts = list(totals.sites.values()), list(totals.held_by_tasks.items())
    return FleetSummary(sites, totals.capacity, held_amounts, {}, {}, {})


def add_site_counts(
    summary: FleetSummary, state: ClusterState, identity: Identity
) -> Iterator[None]:
    """Take one step for each task, and one for each record of a task."""
    total_counts, error_counts = summary.total_counts, summary.error_counts
    is_one_tenant = identity.role == "member"
    for record in chain.from_iterable(list(state.task_records.values())):
        name = record.spec.name
        for site, use in (
            record.sites.items() if can_access_tenant(identity, record.spec.tenant) else ()
        ):
            if use.update_count:
                counts = summary.update_counts.setdefault(site, {})
                counts[name] = counts.get(name, 0) + use.update_count
                shared_count = (
                    use.tenant_shared_update_count if is_one_tenant else use.shared_update_count
                )
                total_counts[site] = total_counts.get(site, 0) + use.update_count - shared_count
        yield
    for task in list_accessible_tasks(state, identity):
        for site, counts in task.site_error_counts.items():
            error_counts[site] = error_counts.get(site, 0) + sum(counts.values())
        yield


def list_sites(state: ClusterState, cells: list[FleetSummary]) -> list[api.SiteStatus]:
    """`state` is the root's. A site that has moved has updates in several cells."""
    total_counts: Counter[str] = Counter()
    update_counts: defaultdict[str, Counter[str]] = defaultdict(Counter)
    for cell in cells:
        total_counts.update(cell.total_counts)
        for site, counts in cell.update_counts.items():
            update_counts[site].update(counts)
    sites = {status.name: status for cell in cells for status in cell.sites}
    return [
        replace(
            status,
            update_counts=update_counts[site],
            update_count=total_counts[site],
            error_count=sum(cell.error_counts.get(site, 0) for cell in cells),
            cell=state.get_site_cell(site),
            is_paused=get_site_rules(state, site).is_paused,
            is_outside_hours=get_site_rules(state, site).is_outside_hours,
        )
        for site, status in sorted(sites.items())
    ]
