"""A panel whose members are in several cells.

The root divides evaluation_box_count, and ranks the versions. Each cell selects its own members,
decides which versions they evaluate, and sends the root its part of the panel and its results.
"""

import heapq

from lomara.core.cells.messages import PanelChanged
from lomara.core.cells.outbox import send_to_root
from lomara.core.context import Context
from lomara.core.evaluations.retries import find_failing_members
from lomara.core.evaluations.state import PanelPart, PanelSupply
from lomara.core.evaluations.strata import hash_name
from lomara.core.state import ClusterState, Task
from lomara.protocol.cells import ROOT_CELL


def divide_panel(context: Context, task: Task) -> None:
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
    return {cell: count + remaining_count for cell, count in quotas.items()}


def send_panel_part(state: ClusterState, task: Task) -> None:
    """In another cell, tell the root of a change. The message follows the results so far."""
    panel, sizes = task.panel, state.gateway_sites
    part = PanelPart(
        members=panel.members,
        unavailable_members=panel.unavailable_members,
        failing_members=find_failing_members(task),
        min_sum_sizes={x: sizes[x] for x in panel.members.values() if sizes.get(x, 1) > 1},
        awaits_paused_site=panel.awaits_paused_site,
        supply=panel.supply,
        open_numbers=sorted(task.open_evaluations),
        latest_number=task.versions[-1].number,
    )
    if part != panel.sent_part:
        panel.sent_part = part
        send_to_root(state, PanelChanged((task.spec.name, task.id), part))
