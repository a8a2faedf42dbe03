"""The bounded records of answered requests, by which the leader judges a late attempt."""

import math

from lomara.core.state import AuditEntry, ClusterState, Refusal

MAX_AUDIT_ENTRY_COUNT = 10_000
MAX_REFUSAL_COUNT = 10_000


def record_audit(state: ClusterState, entry: AuditEntry) -> None:
    state.audit_log.append(entry)
    del state.audit_log[:-MAX_AUDIT_ENTRY_COUNT]


def record_refusal(state: ClusterState, request_id: str, refusal: Refusal) -> None:
    state.refusals.setdefault(request_id, refusal)
    if len(state.refusals) > MAX_REFUSAL_COUNT:
        del state.refusals[next(iter(state.refusals))]


def get_request_horizon(state: ClusterState) -> float:
    """Return the cluster time after which every answer is still recorded."""
    times = []
    if len(state.audit_log) >= MAX_AUDIT_ENTRY_COUNT:
        times.append(state.audit_log[0].cluster_time)
    if len(state.refusals) >= MAX_REFUSAL_COUNT:
        times.append(next(iter(state.refusals.values())).cluster_time)
    return max(times, default=-math.inf)
