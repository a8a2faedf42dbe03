"""The jobs of ended tasks, which the passes over all jobs skip while time cannot change them."""

from lomara.core.jobs.demand import can_publish
from lomara.core.state import ClusterState, Job


def is_dormant(state: ClusterState, job: Job) -> bool:
    """Call after advance_round. That, a review of its evaluations and mark_job end a dormancy."""
    return (
        job.demand == "none"
        and all(state.tasks[name].has_ended for name in job.tasks)
        and not job.leases
        and job.model_id is not None
        and job.sealed_round is None
        and job.evaluation_review_time is None
        and (job.open_round.minimum_time is None or not can_publish(state, job))
    )
