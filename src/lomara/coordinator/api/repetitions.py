"""Actions that reach the leader twice or late. The audit log is the record of what preceded."""

from lomara.coordinator.api.arrivals import TICK_SECONDS
from lomara.coordinator.api.calls import Call
from lomara.protocol.errors import LomaraError
from lomara.protocol.routes import DELETE_TASK


def find_earlier_response(call: Call) -> bytes | None:
    """Return the response to an attempt of the same request that has taken effect."""
    request_id = call.envelope.request_id
    entries = (entry for entry in call.state.audit_log if entry.request_id == request_id)
    return next((entry.response for entry in entries), None)


def check_task_not_deleted(call: Call) -> None:
    """Refuse an action that names a task which was deleted after the request arrived.

    Its caller may have given up long ago. It would recreate the task, or change the next task of
    that name.
    """
    state, name = call.state, call.parameters.get("task")
    # An arrival time is up to one tick early, which must not refuse a request after a deletion.
    waited_seconds = call.envelope.waited_seconds - TICK_SECONDS
    for entry in reversed(state.audit_log):
        if entry.cluster_time <= state.time - state.clock.to_cluster_seconds(waited_seconds):
            return
        if entry.action == DELETE_TASK.name and entry.target == name:
            raise LomaraError(
                "conflict",
                f"task {name!r} was deleted during the {call.envelope.waited_seconds:.1f} s for "
                "which this request waited; it had no effect, so send it again if it still applies",
            )
