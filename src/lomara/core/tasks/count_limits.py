"""The limits on the number of tasks."""

from lomara.core.state import ClusterState
from lomara.protocol.errors import LomaraError

MAX_ACTIVE_TASK_COUNT = 2000  # Running or paused.
# An ended task costs the leader almost no time, but its recent records stay in the state.
MAX_TASK_COUNT = 10_000


def check_active_count(state: ClusterState) -> None:
    """Call before a task is submitted, or continues after its end."""
    if len(state.tasks) < MAX_ACTIVE_TASK_COUNT:
        return
    if len(state.list_active_task_names()) >= MAX_ACTIVE_TASK_COUNT:
        raise LomaraError(
            "too_large",
            f"the cluster has {MAX_ACTIVE_TASK_COUNT} running or paused tasks; cancel some, or "
            "wait until they finish",
        )


def check_submission_count(state: ClusterState) -> None:
    check_active_count(state)
    if len(state.tasks) >= MAX_TASK_COUNT:
        raise LomaraError(
            "too_large", f"the cluster has {MAX_TASK_COUNT} tasks; delete some that have ended"
        )
