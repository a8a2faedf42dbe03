"""Actions that reach the leader twice or late. The audit log is the record of what preceded."""

from lomara.coordinator.api.calls import Call, Change, Envelope
from lomara.core.cluster.requests import get_request_horizon
from lomara.core.commands import RecordRefusal
from lomara.core.state import AuditEntry, ClusterState, Refusal
from lomara.protocol.errors import LomaraError
from lomara.protocol.routes import DELETE_BUNDLE, DELETE_TASK, SET_REVOCATION

MAX_STORED_MESSAGE_LENGTH = 400


def find_earlier_response(state: ClusterState, envelope: Envelope) -> bytes | None:
    """Return the response to an attempt of the same request that has taken effect."""
    entries = (entry for entry in state.audit_log if entry.request_id == envelope.request_id)
    return next((entry.response for entry in entries), None)


def is_request_audited(state: ClusterState, request_id: str) -> bool:
    return bool(request_id) and any(entry.request_id == request_id for entry in state.audit_log)


def check_not_refused(call: Call) -> None:
    if refusal := call.state.refusals.get(call.envelope.request_id or ""):
        raise LomaraError(refusal.code, refusal.message)


def list_refusal_commands(
    envelope: Envelope, error: LomaraError, cluster_time: float
) -> list[RecordRefusal]:
    """An anonymous caller can only enrol, which is harmless to repeat, and gets no record."""
    if not envelope.request_id or not envelope.identity:
        return []
    message = error.message[:MAX_STORED_MESSAGE_LENGTH]
    refusal = Refusal(cluster_time, error.code, message, envelope.identity.name)
    return [RecordRefusal(envelope.request_id, refusal)]


def check_not_outdated(call: Call, change: Change) -> None:
    """Refuse an action whose subject was deleted, or whose caller was revoked, since its start.

    Its caller may have given up long ago. It would recreate a task, or change the next task of
    that name.
    """
    if (start := call.envelope.start_time) is None:
        return
    caller = call.identity.name if call.envelope.identity else ""
    if start.latest < get_request_horizon(call.state, caller):
        raise LomaraError(
            "conflict",
            "the cluster no longer records the requests that it answered when this one began, so "
            "this attempt had no effect; check whether an earlier one had, and send a new request",
        )
    for entry in reversed(call.state.audit_log):
        if entry.cluster_time <= start.earliest:
            return
        if (event := _describe_conflict(call, change, entry)) is None:
            continue
        if entry.cluster_time <= start.latest:
            raise LomaraError(
                "unavailable", f"{event} while this request may have waited; it had no effect"
            )
        raise LomaraError(
            "conflict",
            f"{event} after this request began; it had no effect, so send a new request if it "
            "still applies",
        )


def _describe_conflict(call: Call, change: Change, entry: AuditEntry) -> str | None:
    target, identity = entry.target, call.envelope.identity
    if entry.action == DELETE_TASK.name:
        if target == call.parameters.get("task") or target in change.task_names:
            return f"task {target!r} was deleted"
    elif entry.action == DELETE_BUNDLE.name:
        if (target, entry.detail) == (change.target, change.detail):  # The digest and the tenant.
            return f"bundle {target} was deleted"
    elif entry.action == SET_REVOCATION.name and identity:
        fields = dict(item.split("=") for item in entry.detail.split())
        if identity.is_revoked({fields["kind"]: [target]}):
            return f"the revocation of {fields['kind']} {target!r} ended"
    return None
