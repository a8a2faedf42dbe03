"""Ends the evaluations that have no committed result, so that each gets a lease of its own."""

from lomara.core.evaluations.state import MAX_FAILURE_COUNT, OpenEvaluation, ReservedMean
from lomara.core.state import ClusterState, JobDemand
from lomara.migration.frozen.core import state as frozen
from lomara.migration.frozen.core.context import Context as FrozenContext
from lomara.migration.frozen.core.leases import revoke_lease


def revoke_evaluation_leases(context: FrozenContext) -> None:
    """Such a lease could have several tasks, or a result that is counted already.

    A lease that also trains continues as a training lease, and its evaluation is ignored.
    """
    for box in context.state.boxes.values():
        for lease in list(box.leases.values()):
            if not lease.train:
                revoke_lease(context, lease)


def get_training_demand(job: frozen.Job) -> JobDemand:
    return "train" if job.demand == "train" else "none"


def reopen_evaluations(source: frozen.ClusterState, state: ClusterState) -> None:
    for name, task in source.tasks.items():
        for version in task.versions:
            if version.pending_count and version.model_id:
                state.tasks[name].open_evaluations[version.number] = OpenEvaluation()
    for pool in source.evaluation_pools.values():
        for target in state.find_tasks(pool.task_keys):
            mean = _find_possible_mean(pool, source.gateway_sites[pool.site])
            if mean and (record := target.find_version(pool.version)) and record.model_id:
                record.reserved_means.append(mean)


def _find_possible_mean(pool: frozen.EvaluationPool, min_sum_size: int) -> ReservedMean | None:
    """Return the boxes whose mean may have left their site without being committed."""
    reported = tuple(name for name, status in pool.boxes.items() if status == "reported")
    if pool.is_incomplete or (pool.due_time is not None and len(reported) < len(pool.boxes)):
        # The gateway chose the members, so no further mean is known to be the same one.
        return ReservedMean(tuple(pool.boxes), attempt_count=MAX_FAILURE_COUNT)
    return ReservedMean(reported) if len(reported) >= min_sum_size else None
