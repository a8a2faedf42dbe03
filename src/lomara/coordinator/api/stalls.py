"""Why a running task publishes no version, whatever share it holds."""

from lomara.core.demand import get_latest_version
from lomara.core.state import ClusterState, Task
from lomara.protocol.api import ShareStatus

# Real seconds after which a round's aggregation counts as stalled.
MAX_AGGREGATION_SECONDS = 60.0


def describe_stall(state: ClusterState, task: Task, share: ShareStatus) -> str:
    """Return an empty string for a task that makes progress, or is not meant to."""
    job = state.jobs[task.job]
    spec, current, sealed = job.spec, job.open_round, job.sealed_round
    if sealed is not None:
        waited_seconds = state.time - (sealed.due_time or state.time)
        if waited_seconds > state.clock.to_cluster_seconds(MAX_AGGREGATION_SECONDS):
            number = get_latest_version(state, job) + 1
            return f"version {number} has waited {waited_seconds:.0f} s for the aggregators"
        return ""
    if task.status != "running":
        return ""
    if job.measure_affinity and len(job.tasks) < spec.merge_size:
        return f"its merge family has {len(job.tasks)} of merge_size={spec.merge_size} tasks"
    required_count = max(spec.min_updates, current.min_box_count)
    if job.demand != "train" or len(current.boxes) >= required_count:
        return ""
    if share.eligible_box_count < required_count:
        return f"a version needs {required_count} boxes, and {share.eligible_box_count} can run it"
    # A round's own clock restarts when it is aborted, and a lease may last for several rounds.
    idle_seconds = state.time - max(task.versions[-1].publish_time, job.demand_time)
    if idle_seconds > (spec.max_staleness + 2) * spec.round_seconds:
        return (
            f"after {idle_seconds:.0f} s of training, the round has {len(current.boxes)} of the "
            f"{required_count} boxes that it needs"
        )
    return ""
