"""A panel whose members are in several cells.

The root divides evaluation_box_count, and decides which versions are evaluated. Each cell selects
its own members, runs their leases, and sends the root its part of the panel and its results.
"""

import heapq

from lomara.core.cells.messages import PanelChanged, PanelReviewed
from lomara.core.cells.outbox import send_to_root
from lomara.core.compatibility import has_evaluation_record
from lomara.core.context import Context
from lomara.core.evaluations.panels import refresh_panel
from lomara.core.evaluations.record import invalidate_progress
from lomara.core.evaluations.retries import find_boxes_to_replace, find_failing_members
from lomara.core.evaluations.state import PanelPart, PanelProgress, PanelSupply
from lomara.core.evaluations.strata import get_panel_size, hash_name
from lomara.core.state import ClusterState, Task
from lomara.protocol.cells import ROOT_CELL


def update_panel(context: Context, task: Task) -> None:
    """Select this cell's members, in the root with the quota that the cells' boxes give it."""
    state = context.state
    refresh_panel(context, task, find_boxes_to_replace(task))
    if state.active_cells:
        _divide_panel(context, task)
        if task.panel.box_count != get_panel_size(state, task):
            refresh_panel(context, task, find_boxes_to_replace(task))


def _divide_panel(context: Context, task: Task) -> None:
    """In the root, set each cell's quota. All are 0 until each cell has counted its boxes."""
    state, panel = context.state, task.panel
    for cell in state.active_cells:
        panel.parts.setdefault(cell, PanelPart())
    found = {ROOT_CELL: panel.supply} | {cell: part.supply for cell, part in panel.parts.items()}
    supplies = {cell: supply for cell, supply in found.items() if supply}
    if len(supplies) == len(found):
        quotas = _allocate_members(task, supplies)
    else:  # A cell that has just got its first site changes nothing yet.
        quotas = {cell: panel.quotas.get(cell, 0) for cell in found}
    if quotas != panel.quotas:
        panel.quotas = quotas
        context.mark_job(state.jobs[task.job])
        if has_evaluation_record(state):
            invalidate_progress(context, task)


def _allocate_members(task: Task, supplies: dict[int, PanelSupply]) -> dict[int, int]:
    """As among sites: a member for each site first, and then in proportion to the boxes."""
    quotas, remaining_count = dict.fromkeys(supplies, 0), task.spec.evaluation_box_count
    hashes = {cell: hash_name(task, str(cell)) for cell in supplies}

    def get_priority(cell: int) -> tuple[bool, float, bytes, int]:
        supply, count = supplies[cell], quotas[cell]
        has_all_sites = count >= supply.site_count
        fraction = count / max(supply.box_count if has_all_sites else supply.site_count, 1)
        return has_all_sites, fraction, hashes[cell], cell

    for max_counts in (
        {cell: supply.available_count for cell, supply in supplies.items()},
        {cell: supply.usable_count for cell, supply in supplies.items()},
    ):
        queue = sorted(map(get_priority, supplies))
        while queue and remaining_count:
            cell = heapq.heappop(queue)[-1]
            if quotas[cell] < max_counts[cell]:
                quotas[cell], remaining_count = quotas[cell] + 1, remaining_count - 1
                heapq.heappush(queue, get_priority(cell))
    # Any cell may fill the seats that are left, as its boxes connect.
    excluded_count = task.evaluation_record.excluded_count if task.spec.max_versions == 0 else 0
    remaining_count = max(0, remaining_count - excluded_count)
    return {cell: count + remaining_count for cell, count in quotas.items()}


def _create_part(state: ClusterState, task: Task) -> PanelPart:
    panel, sizes = task.panel, state.gateway_sites
    return PanelPart(
        members=panel.members,
        unavailable_members=panel.unavailable_members,
        failing_members=find_failing_members(task),
        min_sum_sizes={x: sizes[x] for x in panel.members.values() if sizes.get(x, 1) > 1},
        awaits_paused_site=panel.awaits_paused_site,
        supply=panel.supply,
    )


def send_panel_progress(state: ClusterState, task: Task, progress: PanelProgress) -> None:
    """In another cell, tell the root of a change. The message follows the results so far."""
    panel, part = task.panel, _create_part(state, task)
    changed_part = None if part == panel.sent_part else part
    if changed_part or progress != panel.sent_progress:
        panel.sent_part, panel.sent_progress = part, progress
        send_to_root(state, PanelReviewed((task.spec.name, task.id), progress, changed_part))


def send_panel_part(state: ClusterState, task: Task) -> None:
    """Like send_panel_progress, at cluster version 4."""
    panel, part = task.panel, _create_part(state, task)
    part.open_numbers, part.latest_number = sorted(task.open_evaluations), task.versions[-1].number
    if part != panel.sent_part:
        panel.sent_part = part
        send_to_root(state, PanelChanged((task.spec.name, task.id), part))
