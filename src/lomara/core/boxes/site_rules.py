"""A site's rules, which reach the scheduler as the capacities of the site's boxes."""

from msgspec.structs import replace

from lomara.core.cells.outbox import broadcast_setting
from lomara.core.commands import SetSiteRules
from lomara.core.compatibility import guards_local_tensors
from lomara.core.context import Context
from lomara.core.leases.lifecycle import get_lease_tasks, revoke_lease
from lomara.core.site_state import get_record_key
from lomara.core.state import Box, ClusterState, Lease
from lomara.core.tasks.records import get_lease_record
from lomara.protocol.box import Capacity
from lomara.protocol.eligibility import get_bundle_key, get_withdrawal_key, is_withdrawn
from lomara.protocol.site_api import SiteRules

_DEFAULT_RULES = SiteRules()


def get_site_rules(state: ClusterState, site: str) -> SiteRules:
    return state.site_rules.get(site, _DEFAULT_RULES)


def get_declared_capacity(box: Box) -> Capacity:
    return box.declared_capacity or box.capacity


def set_declared_capacity(context: Context, box: Box, declared: Capacity) -> None:
    """Give the box the part of `declared` that its site's rules allow."""
    rules = get_site_rules(context.state, box.site)
    keys = map(get_bundle_key, rules.approvals)
    is_idle = rules.is_paused or rules.is_outside_hours or box.site in context.state.site_moves
    allowed = replace(
        declared,
        datasets=() if is_idle else declared.datasets,
        bundles=tuple(key for key in keys if declared.bundles is None or key in declared.bundles),
        withdrawals=rules.withdrawals,
        site=box.site if box.site in context.state.named_sites else None,
    )
    is_unchanged = allowed == declared
    box.capacity, box.declared_capacity = (declared, None) if is_unchanged else (allowed, declared)
    context.box_table.record_change(box)


def set_site_rules(context: Context, site: str, rules: SiteRules) -> None:
    """Revoke the leases that the rules forbid. Completed uploads are still acknowledged."""
    state = context.state
    added_withdrawals = set(rules.withdrawals).difference(get_site_rules(state, site).withdrawals)
    state.site_rules[site] = rules
    broadcast_setting(state, SetSiteRules(site, rules))
    for box in context.box_table.get_columns().list_site_boxes(site):
        set_declared_capacity(context, box, get_declared_capacity(box))
        for lease in list(box.leases.values()):
            if lease.is_interruptible and (
                _is_forbidden(state, box, lease) or _has_source(state, lease, added_withdrawals)
            ):
                revoke_lease(context, lease)
        context.observer.on_box_changed(box)


def _is_lease_withdrawn(state: ClusterState, capacity: Capacity, lease: Lease) -> bool:
    """The lease's tasks may have been deleted, but their records remain."""
    return any(
        is_withdrawn(capacity, [records[-1].spec.tenant], [name])
        for name, task_id in lease.task_keys
        if (records := state.task_records.get(get_record_key(name, task_id)))
    )


def _has_source(state: ClusterState, lease: Lease, withdrawal_keys: set[str]) -> bool:
    """Whether the lease may copy the local tensors of one of these tasks. A later grant cannot."""
    return guards_local_tensors(state) and any(
        get_withdrawal_key(task.spec.tenant, name) in withdrawal_keys
        for task in state.find_tasks(lease.task_keys)
        for name, _ in task.info.state_sources
    )


def _is_forbidden(state: ClusterState, box: Box, lease: Lease) -> bool:
    rules = get_site_rules(state, box.site)
    if rules.is_paused or rules.is_outside_hours:
        return True
    for task in get_lease_tasks(state, lease):
        if _is_lease_withdrawn(state, box.capacity, lease):
            return True
        if lease.decision == "open":
            bundle = get_lease_record(state, lease, task).spec.bundle
            if bundle is not None and bundle not in rules.approvals:
                return True
    return False
