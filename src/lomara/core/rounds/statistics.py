"""Which base versions a round's normalization statistics need, and where a worker finds them."""

from collections import defaultdict
from collections.abc import Iterable

from lomara.core.blobs import get_blob
from lomara.core.jobs.demand import get_latest_version, get_open_version
from lomara.core.leases.lifecycle import get_base_version, get_job_leases
from lomara.core.rounds.head_weights import HeadWeights
from lomara.core.rounds.packed_parts import list_weighted_entries
from lomara.core.state import ClusterState, Job, Round, Task
from lomara.core.tasks.retention import list_versions
from lomara.protocol.statistics import BaseWeights, StatisticsPlan
from lomara.protocol.values import Blob


def plan_statistics(
    state: ClusterState, job: Job, sealed: Round, weights: HeadWeights
) -> StatisticsPlan | None:
    """Return None if the job's model is known to have no statistics."""
    if not job.may_have_statistics:
        return None
    latest_version = get_latest_version(state, job)
    base_weights = _sum_weights((x.base_version, x.weight) for x in list_weighted_entries(sealed))
    later_bases = _find_later_bases(state, job)
    available = {latest_version}
    if job.optimizer_state_id is not None:
        available.update(job.stored_base_versions)
    base_models = {}
    for version in sorted((base_weights.keys() | later_bases) - available):
        models = [_find_base_model(state, state.tasks[name], version) for name in job.tasks]
        if all(models):
            base_models[version] = [model for model in models if model]
    available.update(base_models)
    plan = StatisticsPlan(latest_version, {}, tuple(sorted(later_bases & available)))
    plan.base_models = base_models
    if base_weights.keys() <= available:
        plan.base_weights = base_weights
        if weights.has_own_weights:
            versions, totals = weights.sum_by_key(entry.base_version for entry in sealed.entries)
            for task, row in totals.items():
                plan.head_base_weights[task] = dict(zip(versions, row.tolist(), strict=True))
    return plan


def _sum_weights(weights: Iterable[tuple[int, float]]) -> BaseWeights:
    totals: BaseWeights = defaultdict(float)
    for base_version, weight in weights:
        totals[base_version] += weight
    return dict(totals)


def _find_later_bases(state: ClusterState, job: Job) -> set[int]:
    """Return the published versions on which an update of a later round can be based."""
    versions = {entry.base_version for entry in job.open_round.entries}
    for lease in get_job_leases(state, job):
        if lease.train and lease.decision == "open":
            versions.add(get_base_version(lease))
    if state.active_cells:  # The root does not know their leases.
        oldest_version = max(0, get_open_version(state, job) - 1 - job.spec.max_staleness)
        versions.update(range(oldest_version, get_latest_version(state, job)))
    if job.spec.max_staleness > 0:  # It is leased until the sealed round is published.
        versions.add(get_latest_version(state, job))
    return versions


def _find_base_model(state: ClusterState, task: Task, number: int) -> Blob | None:
    """Return a readable model with the tensors that the task's leases of that version trained."""
    if number == 0 and task.has_replaced_trunk:
        return None
    model_id = next((x.model_id for x in list_versions(task) if x.number == number), None)
    if model_id is None or model_id in state.unreadable_blob_ids:
        return None
    return get_blob(state, model_id) if state.blobs[model_id].copies else None
