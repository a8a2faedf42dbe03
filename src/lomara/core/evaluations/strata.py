"""The selection of a panel: how many boxes each site provides, and which."""

import hashlib
import heapq
from collections.abc import Collection, Mapping
from dataclasses import dataclass, field
from functools import cached_property
from itertools import compress
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from lomara.core.boxes.table import BoxColumns
from lomara.core.evaluations.comparison import is_empty_result
from lomara.core.evaluations.state import PanelSupply
from lomara.core.state import Box, ClusterState, Task
from lomara.protocol.box import Capacity
from lomara.protocol.eligibility import is_job_offered
from lomara.protocol.tasks import TaskSpec
from lomara.protocol.values import BYTES_PER_MEGABIT

# Real seconds. A member is not replaced during a reconnection, or its gateway's restart.
RECONNECT_SECONDS = 30.0


class _Candidates(NamedTuple):
    """The boxes that can be selected, as masks over the rows of `columns`."""

    columns: BoxColumns
    is_available: NDArray[np.bool_]
    is_unavailable: NDArray[np.bool_]  # Selected only for lack of others.


@dataclass
class _Stratum:
    """The boxes of one site that can run the task."""

    site: str
    candidates: _Candidates
    box_count: int  # Offline ones too, so that a reconnection does not change the allocation.
    available_count: int
    unavailable_count: int
    absent_count: int  # Neither available nor unavailable until they reconnect or resume.
    finished_count: int  # Those with their result for a task that only evaluates.
    available_members: list[str] = field(default_factory=list)
    selected_count: int = 0

    @cached_property
    def available(self) -> list[str]:
        return self._list_names(self.candidates.is_available)

    @cached_property
    def unavailable(self) -> list[str]:
        return self._list_names(self.candidates.is_unavailable)

    def _list_names(self, is_selected: NDArray[np.bool_]) -> list[str]:
        return [box.name for box in self.candidates.columns.list_site_boxes(self.site, is_selected)]


def get_panel_size(state: ClusterState, task: Task) -> int:
    """Return this cell's part of evaluation_box_count."""
    if state.has_cells:
        return task.panel.quotas.get(state.cell, 0)
    return task.spec.evaluation_box_count


def _count_finished_boxes(state: ClusterState, task: Task) -> int:
    """Count this cell's boxes that have their result for a task that only evaluates."""
    latest = task.versions[-1]
    if task.spec.max_versions != 0:
        return 0
    if state.active_cells:
        results = (result for result in latest.results.values() if not is_empty_result(result))
        return sum(state.get_site_cell(result.site) == state.cell for result in results)
    return latest.evaluation_count


def can_evaluate(task: Task, box: Box) -> bool:
    """Whether the box's declared capacity and its site's rules admit the task."""
    return _is_task_admitted(task.spec, box.capacity)


def _is_task_admitted(spec: TaskSpec, capacity: Capacity) -> bool:
    return (
        capacity.compute_units >= spec.compute_units
        and capacity.uplink_mbps >= (spec.uplink_mbps or 0.0)
        and is_job_offered(capacity, spec, (spec.tenant,), (spec.name,), is_evaluation=True)
    )


def find_evaluators(task: Task, columns: BoxColumns) -> tuple[NDArray[np.bool_], NDArray[np.bool_]]:
    """Return masks of the boxes that can_evaluate, and of those that could after a site's pause."""
    rows = columns.rows
    admissions = np.array(columns.list_admissions(task.spec, _is_task_admitted), bool)
    has_uplink = rows["uplink_mbps"] >= (task.spec.uplink_mbps or 0.0)
    is_admitted, is_paused = admissions[rows["class_index"]] & has_uplink, rows["is_paused"]
    return is_admitted & ~is_paused, is_admitted & is_paused


def list_unavailable_members(
    state: ClusterState, task: Task, columns: BoxColumns, failed_boxes: Collection[str]
) -> list[str]:
    """Return the members that are removed, cannot evaluate or are not available."""
    members = columns.select_boxes(task.panel.members)
    is_ready = find_evaluators(task, members)[0]
    is_ready &= _find_available_boxes(state, task, members, failed_boxes)
    available = set(compress(members.row_indexes, is_ready.tolist()))
    return [name for name in task.panel.members if name not in available]


def _is_connected(state: ClusterState, task: Task, box: Box) -> bool:
    """A member also counts as connected while it may be reconnecting."""
    if box.worker is not None:
        return True
    timeout = state.clock.to_cluster_seconds(RECONNECT_SECONDS)
    if state.gateway_sites.get(box.site, 1) == 1:
        timeout = min(timeout, task.spec.round_seconds)
    return box.name in task.panel.members and state.time < box.offline_time + timeout


def _compute_min_downlink(task: Task) -> float:
    """Return the Mbit/s at which the download alone takes the longest time that a lease has."""
    max_seconds = (task.spec.max_staleness + 1) * task.spec.round_seconds
    return task.stored_size / BYTES_PER_MEGABIT / max_seconds


def hash_name(task: Task, name: str) -> bytes:
    """Each task has its own order of sites and boxes, which spreads the load of evaluations."""
    return hashlib.blake2b(f"{task.spec.name}/{name}".encode(), digest_size=8).digest()


def _find_available_boxes(
    state: ClusterState, task: Task, columns: BoxColumns, failed_boxes: Collection[str]
) -> NDArray[np.bool_]:
    """Return whether a result can be expected of each box, provided that it can_evaluate."""
    is_connected = columns.rows["is_online"].copy()
    for index in np.flatnonzero(~is_connected).tolist():
        if (box := columns.boxes[index]).name in task.panel.members:
            is_connected[index] = _is_connected(state, task, box)
    mask: NDArray[np.bool_] = is_connected & (
        columns.rows["downlink_mbps"] > _compute_min_downlink(task)
    )
    for name in columns.row_indexes.keys() & {*task.panel.boxes_without_metric, *failed_boxes}:
        mask[columns.row_indexes[name]] = False
    return mask


def _collect_strata(
    state: ClusterState, task: Task, columns: BoxColumns, failed_boxes: Collection[str]
) -> dict[str, _Stratum]:
    is_eligible, is_paused = find_evaluators(task, columns)
    is_finished = np.zeros_like(is_eligible)
    if task.spec.max_versions == 0:
        names = task.versions[-1].results.keys() & columns.row_indexes.keys()
        is_finished[[columns.row_indexes[name] for name in names]] = True
    is_finished &= is_eligible
    is_needed = is_eligible & ~is_finished
    is_ready = is_needed & _find_available_boxes(state, task, columns, failed_boxes)
    is_pooled = np.array([state.gateway_sites.get(x, 1) > 1 for x in columns.site_indexes], bool)
    # As a member, an offline box would delay the mean of a site with min_sum_size.
    would_delay = is_pooled[columns.rows["site_index"]] & ~columns.rows["is_online"]
    is_unavailable = is_needed & ~is_ready & ~would_delay
    is_absent = is_paused | (is_needed & ~is_ready & would_delay)

    candidates = _Candidates(columns, is_ready, is_unavailable)
    masks = (is_eligible, is_ready, is_unavailable, is_absent, is_finished)
    site_counts = zip(*map(columns.count_by_site, masks), strict=True)
    strata = {
        site: _Stratum(site, candidates, *counts)
        for site, counts in zip(columns.site_indexes, site_counts, strict=True)
        if any(counts)
    }
    for name in task.panel.members:
        if (box := state.boxes.get(name)) and is_ready[columns.row_indexes[name]]:
            strata[box.site].available_members.append(name)
    return strata


def _allocate_boxes(
    state: ClusterState,
    task: Task,
    strata: dict[str, _Stratum],
    max_counts: Mapping[str, int],
    reserved_count: int = 0,
) -> None:
    """Raise selected_count by Adams's method: every site once, and then in proportion.

    The panel stays reserved_count boxes short, and each site within its item of max_counts.
    """
    member_counts = task.panel.count_members()

    def get_priority(site: str) -> tuple[float, bool, bytes, str]:
        stratum = strata[site]
        fraction = (stratum.finished_count + stratum.selected_count) / stratum.box_count
        is_new = stratum.selected_count >= member_counts[site]
        return fraction, is_new, hash_name(task, site), site

    remaining_count = get_panel_size(state, task) - reserved_count
    remaining_count -= _count_finished_boxes(state, task)
    remaining_count -= sum(stratum.selected_count for stratum in strata.values())
    queue = sorted(get_priority(site) for site, count in max_counts.items() if count)
    while queue and remaining_count > 0:
        site = heapq.heappop(queue)[-1]
        stratum = strata[site]
        step = 1 if stratum.selected_count else state.gateway_sites.get(site, 1)
        if stratum.selected_count + step <= max_counts[site]:
            stratum.selected_count += step
            remaining_count -= step
            heapq.heappush(queue, get_priority(site))


def _select_site_boxes(
    task: Task, stratum: _Stratum, preferred_boxes: Collection[str]
) -> list[str]:
    members, count = task.panel.members, stratum.selected_count

    def get_rank(name: str) -> tuple[bool, bool, bytes]:
        return name not in members, name not in preferred_boxes, hash_name(task, name)

    selected = stratum.available_members
    if len(selected) != count:
        selected = heapq.nsmallest(count, stratum.available, key=get_rank)
    if len(selected) < count:
        selected += heapq.nsmallest(count - len(selected), stratum.unavailable, key=get_rank)
    return selected


def _get_overlap_limit(state: ClusterState, task: Task, site: str, stratum: _Stratum) -> int:
    """Return how many boxes the site can provide without adding some to a min_sum_size mean."""
    min_sum_size = state.gateway_sites.get(site, 1)
    if min_sum_size == 1 or task.spec.max_versions == 0:
        return stratum.box_count
    other_count = stratum.available_count - len(stratum.available_members)
    return max(min_sum_size, task.panel.count_members()[site], other_count)


def _avoid_overlap(
    task: Task, site: str, stratum: _Stratum, selected: list[str], min_sum_size: int
) -> list[str]:
    """Replace the members of a site with min_sum_size all together, if it has enough others.

    The difference of two means that share boxes approximates the values of the other boxes.
    """
    previous = {name for name, other in task.panel.members.items() if other == site}
    if previous == set(selected) or previous.isdisjoint(selected):
        return selected
    others = [name for name in stratum.available if name not in previous]
    if len(others) < len(selected):
        is_reduced_by_few = 0 < len(previous) - len(selected) < min_sum_size
        return (
            sorted(previous)
            if is_reduced_by_few and previous.issubset(stratum.available)
            else selected
        )
    versions = [version for version in task.kept_versions + task.versions if version.results]

    def get_rank(name: str) -> tuple[bool, bytes]:
        return any(name in version.results for version in versions), hash_name(task, name)

    return heapq.nsmallest(len(selected), others, key=get_rank)


def select_members(
    state: ClusterState,
    task: Task,
    columns: BoxColumns,
    failed_boxes: Collection[str],
    preferred_boxes: Collection[str],
) -> tuple[dict[str, str], PanelSupply]:
    """Return the site of each box of the next panel, and the boxes that it could have had.

    Within a site, the present members come first, and then preferred_boxes.
    """
    strata = _collect_strata(state, task, columns, failed_boxes)
    available_counts, usable_counts, total_counts = {}, {}, {}
    for site, stratum in strata.items():
        limit = _get_overlap_limit(state, task, site, stratum)
        total_counts[site] = stratum.available_count + stratum.unavailable_count
        available_counts[site] = min(limit, stratum.available_count)
        usable_counts[site] = min(limit, total_counts[site])
    _allocate_boxes(state, task, strata, available_counts)
    _allocate_boxes(state, task, strata, usable_counts)
    # A site exceeds its limit only if the panel would be short even with the absent boxes.
    absent_count = sum(stratum.absent_count for stratum in strata.values())
    _allocate_boxes(state, task, strata, total_counts, reserved_count=absent_count)
    members: dict[str, str] = {}
    for site, stratum in sorted(strata.items()):
        selected = _select_site_boxes(task, stratum, preferred_boxes)
        if state.gateway_sites.get(site, 1) > 1 and task.spec.max_versions != 0:
            selected = _avoid_overlap(task, site, stratum, selected, state.gateway_sites[site])
        members |= dict.fromkeys(sorted(selected), site)
    finished_count = _count_finished_boxes(state, task)
    available_sizes = _list_selectable_counts(state, available_counts)
    supply = PanelSupply(
        site_count=len(available_sizes),
        box_count=sum(stratum.box_count for stratum in strata.values()),
        available_count=finished_count + sum(available_sizes),
        usable_count=finished_count + sum(_list_selectable_counts(state, total_counts)),
    )
    return members, supply


def _list_selectable_counts(state: ClusterState, counts: Mapping[str, int]) -> list[int]:
    """A site with fewer boxes than its min_sum_size provides none."""
    return [count for site, count in counts.items() if count >= state.gateway_sites.get(site, 1)]
