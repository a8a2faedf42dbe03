"""Which cells exist, and which owns each site."""

from collections.abc import Iterable

from lomara.core.boxes.connections import reject_revoked_updates
from lomara.core.boxes.site_rules import get_site_rules, set_site_rules
from lomara.core.cells.messages import RootSettings, SiteAssigned
from lomara.core.cells.outbox import broadcast_setting, send_message
from lomara.core.cells.state import Peer, Quota
from lomara.core.cells.support import check_support
from lomara.core.context import Context
from lomara.core.state import ClusterState
from lomara.protocol.cells import MAX_CELL_COUNT, ROOT_CELL
from lomara.protocol.errors import LomaraError
from lomara.protocol.site_api import SiteRules


def add_root_peer(state: ClusterState) -> None:
    if not state.is_root:
        state.peers.setdefault(ROOT_CELL, Peer())


def add_cell(state: ClusterState, cell: int) -> None:
    """No round waits for the cell until it has a site. Adding it again changes nothing."""
    if not ROOT_CELL < cell < MAX_CELL_COUNT:
        raise LomaraError("invalid", f"{cell=} must be from 1 to {MAX_CELL_COUNT - 1}")
    if cell not in state.peers:
        state.peers[cell] = Peer()
        send_settings(state, [cell])


def send_settings(state: ClusterState, cells: Iterable[int]) -> None:
    settings = RootSettings(
        tenant_weights=state.tenant_weights,
        site_rules=state.site_rules,
        site_cells=state.site_cells,
        enrolled_boxes=state.enrolled_boxes,
        enrolled_gateways=state.enrolled_gateways,
        revoked=state.revoked,
        draining_nodes=state.draining_nodes,
    )
    send_message(state, cells, settings)


def apply_settings(context: Context, settings: RootSettings) -> None:
    state, previously_revoked = context.state, context.state.revoked
    state.tenant_weights, state.site_cells = settings.tenant_weights, settings.site_cells
    state.enrolled_boxes = settings.enrolled_boxes
    state.enrolled_gateways = settings.enrolled_gateways
    state.revoked, state.draining_nodes = settings.revoked, settings.draining_nodes
    for kind, names in settings.revoked.items():
        for name in sorted(set(names).difference(previously_revoked[kind])):
            reject_revoked_updates(context, kind, name)
    for site in sorted(state.site_rules.keys() | settings.site_rules.keys()):
        if (rules := settings.site_rules.get(site, SiteRules())) != get_site_rules(state, site):
            set_site_rules(context, site, rules)
    context.observer.on_weights_changed()


def assign_site(context: Context, site: str, cell: int) -> None:
    state = context.state
    if cell != ROOT_CELL and cell not in state.peers:
        cells = [ROOT_CELL, *sorted(state.peers)]
        raise LomaraError("not_found", f"cell {cell} does not exist; the cluster has {cells}")
    owner = state.get_site_cell(site)
    if owner != cell and (owner != ROOT_CELL or _has_connected(state, site)):
        raise LomaraError(
            "conflict", f"site {site!r} belongs to cell {owner}, and sites cannot move yet"
        )
    if cell != ROOT_CELL and cell not in state.active_cells:
        for task in state.tasks.values():
            check_support(task.spec)
        state.active_cells += (cell,)
        for job in state.jobs.values():
            job.quota = job.quota or Quota()
            context.notify_job_changed(job)
    set_site_cell(state, SiteAssigned(site, cell))


def _has_connected(state: ClusterState, site: str) -> bool:
    return site in state.gateway_sites or any(box.site == site for box in state.boxes.values())


def set_site_cell(state: ClusterState, message: SiteAssigned) -> None:
    state.site_cells = state.site_cells | {message.site: message.cell}
    broadcast_setting(state, message)
