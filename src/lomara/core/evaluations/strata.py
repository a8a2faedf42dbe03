"""The selection of a panel: how many boxes each site provides, and which."""

import hashlib
import heapq
from collections import defaultdict
from collections.abc import Collection, Mapping
from dataclasses import dataclass, field

from msgspec.structs import replace

from lomara.core.state import Box, ClusterState, Task
from lomara.protocol.eligibility import is_job_offered
from lomara.protocol.values import BYTES_PER_MEGABIT

# Real seconds. A member is not replaced during a reconnection, or its gateway's restart.
RECONNECT_SECONDS = 30.0


@dataclass
class _Stratum:
    """The boxes of one site that can run the task."""

    box_count: int = 0  # Offline ones too, so that a reconnection does not change the allocation.
    available: list[str] = field(default_factory=list)
    unavailable: list[str] = field(default_factory=list)  # Selected only for lack of others.
    absent_count: int = 0  # In neither list until they reconnect or their site resumes.
    finished_count: int = 0  # Those with their result for a task that only evaluates.
    selected_count: int = 0


def can_evaluate(task: Task, box: Box) -> bool:
    """Whether the box's declared capacity and its site's rules admit the task."""
    spec, capacity = task.spec, box.capacity
    return (
        capacity.compute_units >= spec.compute_units
        and capacity.uplink_mbps >= (spec.uplink_mbps or 0.0)
        and is_job_offered(capacity, spec, (spec.tenant,), (spec.name,))
    )


def can_evaluate_after_pause(task: Task, box: Box) -> bool:
    if box.capacity.datasets or box.declared_capacity is None:
        return False
    capacity = replace(box.capacity, datasets=box.declared_capacity.datasets)
    return can_evaluate(task, replace(box, capacity=capacity))


def _is_connected(state: ClusterState, task: Task, box: Box) -> bool:
    """A member also counts as connected while it may be reconnecting."""
    if box.worker is not None:
        return True
    timeout = state.clock.to_cluster_seconds(RECONNECT_SECONDS)
    if state.gateway_sites.get(box.site, 1) == 1:
        timeout = min(timeout, task.spec.round_seconds)
    return box.name in task.panel.members and state.time < box.offline_time + timeout


def is_available(state: ClusterState, task: Task, box: Box, failed_boxes: Collection[str]) -> bool:
    """Whether a result can be expected of a box that can_evaluate."""
    spec = task.spec
    download_seconds = task.versions[-1].size / BYTES_PER_MEGABIT / box.capacity.downlink_mbps
    return (
        box.name not in failed_boxes
        and box.name not in task.panel.boxes_without_metric
        and download_seconds < (spec.max_staleness + 1) * spec.round_seconds
        and _is_connected(state, task, box)
    )


def _hash_name(task: Task, name: str) -> bytes:
    """Each task has its own order of sites and boxes, which spreads the load of evaluations."""
    return hashlib.blake2b(f"{task.spec.name}/{name}".encode(), digest_size=8).digest()


def _collect_strata(
    state: ClusterState, task: Task, failed_boxes: Collection[str]
) -> dict[str, _Stratum]:
    strata: dict[str, _Stratum] = defaultdict(_Stratum)
    finished = task.versions[-1].results if task.spec.max_versions == 0 else {}
    for box in state.boxes.values():
        if not can_evaluate(task, box):
            if can_evaluate_after_pause(task, box):
                strata[box.site].absent_count += 1
            continue
        stratum = strata[box.site]
        stratum.box_count += 1
        if box.name in finished:
            stratum.finished_count += 1
        elif is_available(state, task, box, failed_boxes):
            stratum.available.append(box.name)
        elif box.worker is not None or state.gateway_sites.get(box.site, 1) == 1:
            stratum.unavailable.append(box.name)
        else:
            stratum.absent_count += 1  # As a member, it would delay its site's mean.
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
        return fraction, is_new, _hash_name(task, site), site

    remaining_count = task.spec.evaluation_box_count - reserved_count
    if task.spec.max_versions == 0:
        remaining_count -= task.versions[-1].evaluation_count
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
        return name not in members, name not in preferred_boxes, _hash_name(task, name)

    selected = [name for name in stratum.available if name in members]
    if len(selected) != count:
        selected = heapq.nsmallest(count, stratum.available, key=get_rank)
        selected += heapq.nsmallest(count - len(selected), stratum.unavailable, key=get_rank)
    return selected


def _get_overlap_limit(state: ClusterState, task: Task, site: str, stratum: _Stratum) -> int:
    """Return how many boxes the site can provide without adding some to a min_sum_size mean."""
    min_sum_size, members = state.gateway_sites.get(site, 1), task.panel.members
    if min_sum_size == 1 or task.spec.max_versions == 0:
        return stratum.box_count
    other_count = sum(name not in members for name in stratum.available)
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
        return any(name in version.results for version in versions), _hash_name(task, name)

    return heapq.nsmallest(len(selected), others, key=get_rank)


def select_members(
    state: ClusterState, task: Task, failed_boxes: Collection[str], preferred_boxes: Collection[str]
) -> dict[str, str]:
    """Return the site of each box of the next panel. This reads every box of the fleet.

    Within a site, the present members come first, and then preferred_boxes.
    """
    strata = _collect_strata(state, task, failed_boxes)
    available_counts, usable_counts, total_counts = {}, {}, {}
    for site, stratum in strata.items():
        limit = _get_overlap_limit(state, task, site, stratum)
        total_counts[site] = len(stratum.available) + len(stratum.unavailable)
        available_counts[site] = min(limit, len(stratum.available))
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
    return members
