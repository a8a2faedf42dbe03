"""Which cell owns a site."""

from collections import Counter

from lomara.coordinator.api.calls import Action, Call, Change, Query
from lomara.coordinator.api.operations.sites import get_rules, has_site_joined
from lomara.core.cells.messages import SiteAssigned
from lomara.core.cells.outbox import is_unacknowledged
from lomara.core.commands import AssignSite, Command
from lomara.core.state import ClusterState
from lomara.protocol.cell_api import SiteCell, SiteCellRequest
from lomara.protocol.cells import ROOT_CELL
from lomara.protocol.errors import LomaraError


def _choose_cell(state: ClusterState, site: str) -> int:
    """Return the site's cell, or for a new site that with the fewest. The root comes last."""
    if not state.peers or has_site_joined(state, site):
        return state.get_site_cell(site)
    site_counts = Counter(state.site_cells.values())
    # Sites that joined before the second cell are the root's without an assignment.
    site_counts[ROOT_CELL] += len(set(state.enrolled_boxes.values()) - state.site_cells.keys())
    return min((*sorted(state.peers), ROOT_CELL), key=site_counts.__getitem__)


def assign_new_site(state: ClusterState, site: str) -> list[Command]:
    if not state.peers or site in state.site_cells:
        return []
    return [AssignSite(site, _choose_cell(state, site))]


def get_site_cell(call: Call) -> SiteCell:
    get_rules(call)
    state, site = call.state, call.parameters["site"]
    cell = state.get_site_cell(site)
    if move := state.site_moves.get(site):
        return SiteCell(site, cell, move.target)
    is_pending = is_unacknowledged(state, cell, SiteAssigned(site, cell))
    return SiteCell(site, cell, cell if is_pending else None)


def set_site_cell(call: Call) -> Change:
    state, site = call.state, call.parameters["site"]
    cell = call.decode_body(SiteCellRequest).cell
    if cell is None:
        cell, commands = _choose_cell(state, site), assign_new_site(state, site)
        return Change(commands, site, f"{cell=}", SiteCell(site, cell))
    if call.identity.role != "operator":
        raise LomaraError("forbidden", "only an operator may choose a site's cell")
    owner = state.get_site_cell(site)
    response = SiteCell(site, owner, None if cell == owner else cell)
    return Change([AssignSite(site, cell)], site, f"{cell=}", response, is_response_stored=True)


QUERIES: tuple[Query, ...] = (get_site_cell,)
ACTIONS: tuple[Action, ...] = (set_site_cell,)
