"""Which cells exist, and which owns each site."""

from collections.abc import Iterable

from lomara.core.boxes.connections import reject_revoked_updates
from lomara.core.boxes.site_rules import get_site_rules, set_site_rules
from lomara.core.cells.changes import send_changes
from lomara.core.cells.messages import RootSettings, SiteAssigned, SiteMoving
from lomara.core.cells.moves import export_drained_sites, set_site_cell, start_move
from lomara.core.cells.outbox import send_message
from lomara.core.cells.state import Peer, Quota, SiteMove
from lomara.core.cluster.upgrade import raise_cluster_version
from lomara.core.context import Context
from lomara.core.jobs.demand import refresh_demand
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
        cluster_version=state.cluster_version,
    )
    send_message(state, cells, settings)


def apply_settings(context: Context, settings: RootSettings) -> None:
    state, previously_revoked = context.state, context.state.revoked
    state.tenant_weights = settings.tenant_weights
    raise_cluster_version(context, settings.cluster_version)
    state.site_cells = settings.site_cells | state.site_cells  # It may have exported a site.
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
    """A site of the root whose boxes have no lease arrives at once."""
    state, owner = context.state, context.state.get_site_cell(site)
    if cell != ROOT_CELL and cell not in state.peers:
        cells = [ROOT_CELL, *sorted(state.peers)]
        raise LomaraError("not_found", f"cell {cell} does not exist; the cluster has {cells}")
    if move := state.site_moves.get(site):
        if move.target == cell:
            return
        raise LomaraError(
            "conflict", f"site {site!r} is moving to cell {move.target}; wait until it has arrived"
        )
    if cell != ROOT_CELL and cell not in state.active_cells:
        _activate_cell(context, cell)
    if owner == cell:
        set_site_cell(state, SiteAssigned(site, cell))
    else:
        start_move(context, SiteMoving(site, SiteMove(owner, cell)))
        export_drained_sites(context)


def _activate_cell(context: Context, cell: int) -> None:
    """From now on the cell has a replica of each job, and a part in each round that is sealed."""
    state = context.state
    if not state.active_cells:
        for task in state.tasks.values():
            task.panel.quotas = {ROOT_CELL: task.spec.evaluation_box_count}
    state.active_cells += (cell,)
    for job in state.jobs.values():
        job.quota = job.quota or Quota()
        refresh_demand(context, job, changed=True)
    send_changes(context)  # The site's records name these jobs' tasks.
