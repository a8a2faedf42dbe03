"""The bounded records of answered requests, by which the leader judges a late attempt."""

import math

from lomara.core.cluster.users import (
    MAX_AUDIT_ENTRY_COUNT,
    add_user_serials,
    extract_member_tenants,
)
from lomara.core.compatibility import has_user_record
from lomara.core.state import AuditEntry, ClusterState, Refusal

MAX_REFUSAL_COUNT = 10_000


def record_audit(state: ClusterState, entry: AuditEntry) -> None:
    state.audit_log.append(entry)
    if has_user_record(state):
        add_user_serials(state.user_serials, [entry])
        state.member_tenants |= extract_member_tenants([entry])
    del state.audit_log[:-MAX_AUDIT_ENTRY_COUNT]


def record_refusal(state: ClusterState, request_id: str, refusal: Refusal) -> None:
    state.refusals.setdefault(request_id, refusal)
    if len(state.refusals) > MAX_REFUSAL_COUNT:
        oldest = state.refusals.pop(next(iter(state.refusals)))
        state.refusal_horizons[oldest.caller] = oldest.cluster_time


def get_request_horizon(state: ClusterState, caller: str) -> float:
    """Return the cluster time after which every answer to `caller` is still recorded."""
    horizon = state.refusal_horizons.get(caller, -math.inf)
    if len(state.audit_log) >= MAX_AUDIT_ENTRY_COUNT:
        return max(horizon, state.audit_log[0].cluster_time)
    return horizon
