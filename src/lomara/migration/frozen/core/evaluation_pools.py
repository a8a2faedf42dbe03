"""The evaluations that wait at the gateways of a site with min_sum_size, and when they leave.

A mean that has left can take no further box, so only the leader can tell when it is complete. It
marks a pool as due, and the gateway that holds its evaluations reports them with pooled values.
"""

from collections import Counter
from collections.abc import Iterator

from msgspec.structs import replace

from lomara.migration.frozen.core.context import Context
from lomara.migration.frozen.core.demand import needs_evaluation, refresh_demand
from lomara.migration.frozen.core.error_counts import record_error
from lomara.migration.frozen.core.evaluations import (
    count_evaluation,
    find_version,
    forget_evaluated_boxes,
)
from lomara.migration.frozen.core.metrics import allows_site_mean
from lomara.migration.frozen.core.state import (
    Box,
    ClusterState,
    EvaluationPool,
    Job,
    Lease,
    PoolStatus,
    Task,
    TaskKey,
    Version,
)
from lomara.migration.frozen.protocol.box import Capacity
from lomara.migration.frozen.protocol.eligibility import is_job_offered
from lomara.migration.frozen.protocol.gateways import MAX_HOLD_SECONDS, get_pool_id, get_task_key
from lomara.migration.frozen.protocol.link import EvaluationsPooled
from lomara.migration.frozen.protocol.values import parse_lease_id

# Real seconds.
REVIEW_INTERVAL_SECONDS = 0.5
# After the first, a due pool is taken to be incomplete, and after the second to be lost.
INCOMPLETE_SECONDS = 8.0
LOST_SECONDS = 30.0
# A pool waits this long for a box that has gone offline, as all do when their gateway restarts.
RECONNECT_SECONDS = 30.0


def _list_boxes(pool: EvaluationPool, status: PoolStatus) -> list[str]:
    return [name for name, other in pool.boxes.items() if other == status]


def _find_versions(state: ClusterState, pool: EvaluationPool) -> Iterator[tuple[Task, Version]]:
    for task in state.find_tasks(pool.task_keys):
        if version := find_version(task, pool.version):
            yield task, version


def _list_current_jobs(state: ClusterState, pool: EvaluationPool) -> list[Job]:
    """Return the jobs whose latest version is the pool's."""
    tasks = (task for task, version in _find_versions(state, pool) if version is task.versions[-1])
    return [state.jobs[name] for name in dict.fromkeys(task.job for task in tasks)]


def _get_lease_pool_id(state: ClusterState, lease: Lease, task_key: TaskKey) -> str:
    site = state.boxes[lease.box].site
    return get_pool_id(site, get_task_key(*task_key), lease.base_versions[0], lease.id)


def set_pool_status(context: Context, lease: Lease, status: PoolStatus) -> bool:
    """Record the state of a lease with `evaluate`, and return whether its site pools results.

    Each of its tasks has a pool of its own, which a split of their job therefore does not divide.
    """
    state, is_pooled = context.state, False
    site, number = state.boxes[lease.box].site, lease.base_versions[0]
    for task_key in lease.task_keys if site in state.gateway_sites else ():
        pool_id = _get_lease_pool_id(state, lease, task_key)
        if (pool := state.evaluation_pools.get(pool_id)) is None:
            if state.gateway_sites[site] == 1 or state.format_version < 3:
                continue
            pool = EvaluationPool(pool_id, site, (task_key,), number)
            state.evaluation_pools[pool_id] = pool
        is_pooled = True
        is_ignored = any(lease.box in x.ignored_boxes for _, x in _find_versions(state, pool))
        # For a failed lease, the gateway may still hold the box's result of the previous settings.
        if is_ignored or (status == "failed" and lease.box in _get_min_sequences(state, pool)):
            pool.boxes.pop(lease.box, None)
        else:
            pool.boxes[lease.box], pool.due_time = status, None
            if status == "reported":
                pool.report_time = state.time
        _update_versions(context, pool)
        if "leased" not in pool.boxes.values():
            state.pool_review_time = state.time
    return is_pooled


def remove_pooled_box(context: Context, lease: Lease) -> None:
    """Call when the lease's result arrives by itself, from a gateway without min_sum_size."""
    state = context.state
    for task_key in lease.task_keys if state.evaluation_pools else ():
        if pool := state.evaluation_pools.get(_get_lease_pool_id(state, lease, task_key)):
            pool.boxes.pop(lease.box, None)
            _update_versions(context, pool)


def record_cancelled_lease(state: ClusterState, lease: Lease) -> None:
    """Keep its evaluation out of every mean, also if a later lease returns its box to the pool."""
    for task_key in lease.task_keys if lease.evaluate else ():
        if pool := state.evaluation_pools.get(_get_lease_pool_id(state, lease, task_key)):
            for _, version in _find_versions(state, pool):
                version.cancelled_leases[pool.id] = (*_get_cancelled_leases(state, pool), lease.id)


def _get_cancelled_leases(state: ClusterState, pool: EvaluationPool) -> tuple[str, ...]:
    return next((x.cancelled_leases.get(pool.id, ()) for _, x in _find_versions(state, pool)), ())


def list_latest_pools(state: ClusterState, task: Task) -> list[EvaluationPool]:
    return [
        pool
        for pool in state.evaluation_pools.values()
        if any(version is task.versions[-1] for _, version in _find_versions(state, pool))
    ]


def reset_pool(context: Context, pool: EvaluationPool, box_names: list[str]) -> None:
    """Empty the pool, and count no result of the leases that `box_names` have had so far."""
    boxes = filter(None, map(context.state.boxes.get, box_names))
    sequences = {box.name: box.next_sequence for box in boxes}
    for _, version in _find_versions(context.state, pool):
        version.min_sequences.setdefault(pool.id, {}).update(sequences)
    pool.boxes, pool.due_time = {}, None
    _update_versions(context, pool)


def _get_min_sequences(state: ClusterState, pool: EvaluationPool) -> dict[str, int]:
    return next((x.min_sequences.get(pool.id, {}) for _, x in _find_versions(state, pool)), {})


def _update_versions(context: Context, pool: EvaluationPool) -> None:
    """The results of too few boxes may never leave, so other leases replace them meanwhile."""
    state, count = context.state, len(_list_boxes(pool, "reported"))
    leased_boxes = set(_list_boxes(pool, "leased"))
    missing_count = state.gateway_sites[pool.site] - count
    is_viable = len(leased_boxes) >= missing_count
    has_enough_boxes = len(pool.boxes) >= state.gateway_sites[pool.site]
    for task, version in _find_versions(state, pool):
        version.undersized_pool_boxes.difference_update(pool.boxes)
        if len(leased_boxes - state.jobs[task.job].failed_evaluators) < missing_count:
            version.undersized_pool_boxes |= leased_boxes & version.evaluating_boxes
        if count and is_viable:
            version.pooled_counts[pool.id] = count
        elif not is_viable and has_enough_boxes and version is not task.versions[-1]:
            # The failed leases may have sent their evaluations first, so the version is not final.
            version.pooled_counts[pool.id] = len(pool.boxes) - len(leased_boxes)
        else:
            version.pooled_counts.pop(pool.id, None)
            forget_evaluated_boxes(state, task, version)
    for job in _list_current_jobs(state, pool):
        refresh_demand(context, job)


def review_pools(context: Context) -> None:
    state = context.state
    if not state.evaluation_pools or state.time < state.pool_review_time:
        return
    state.pool_review_time = state.get_time_after(REVIEW_INTERVAL_SECONDS)
    for pool in list(state.evaluation_pools.values()):
        if not state.find_tasks(pool.task_keys):
            del state.evaluation_pools[pool.id]
        elif "leased" not in pool.boxes.values():
            _review_pool(context, pool)


def _review_pool(context: Context, pool: EvaluationPool) -> None:
    state = context.state
    jobs, min_size = _list_current_jobs(state, pool), state.gateway_sites[pool.site]
    if len(_list_boxes(pool, "reported")) < min_size:
        if jobs and pool.boxes:
            pool.due_time = None
        elif len(pool.boxes) < min_size or _is_overdue(state, pool, LOST_SECONDS):
            pool.boxes.clear()
            del state.evaluation_pools[pool.id]
        elif pool.due_time is None:  # Its gateway may hold the evaluations of the failed leases.
            pool.due_time = state.time
        _update_versions(context, pool)  # min_sum_size may have risen.
    elif pool.due_time is None:
        if not any(_is_remainder_expected(state, pool, job) for job in jobs):
            pool.due_time = state.time
    elif _is_overdue(state, pool, LOST_SECONDS):
        _fail_reported_boxes(context, pool, is_error=True)
    elif _is_overdue(state, pool, INCOMPLETE_SECONDS) and not pool.is_incomplete:
        pool.is_incomplete = True
        # The boxes whose results are lost may be too few for a pool of their own.
        if any(job.spec.max_versions == 0 for job in jobs):
            _fail_reported_boxes(context, pool, is_error=False)


def _is_overdue(state: ClusterState, pool: EvaluationPool, real_seconds: float) -> bool:
    return pool.due_time is not None and pool.due_time <= state.get_time_after(-real_seconds)


def _get_resumed_capacity(box: Box) -> Capacity:
    """Return box.capacity as it will be once its site is neither paused nor outside its hours."""
    declared = box.declared_capacity
    return replace(box.capacity, datasets=declared.datasets) if declared else box.capacity


def _is_remainder_expected(state: ClusterState, pool: EvaluationPool, job: Job) -> bool:
    """Whether the job may yet lease boxes of the site that are too few for another pool."""
    if job.demand == "none" or not needs_evaluation(state, job):
        return False
    min_size, is_required = state.gateway_sites[pool.site], job.spec.max_versions == 0
    latest = state.tasks[job.tasks[0]].versions[-1]
    missing_count = job.spec.evaluation_box_count - latest.evaluation_count - latest.pending_count
    min_offline_time = max(0.0, state.get_time_after(-RECONNECT_SECONDS))
    candidates = (
        box
        for box in state.boxes.values()
        if (
            is_required
            or (box.site == pool.site and (box.worker or box.offline_time >= min_offline_time))
        )
        and box.name not in job.evaluators
        and box.name not in job.excluded_boxes
        and is_job_offered(_get_resumed_capacity(box), job.spec, job.tenants, job.tasks)
    )
    if state.time >= pool.report_time + MAX_HOLD_SECONDS:
        candidate_sites = (box.site for box in candidates)
        return is_required and _is_remainder_needed(state, pool, candidate_sites, missing_count)
    if is_required and missing_count < min_size:
        return True
    has_candidate, certain_count = False, 0
    for box in (x for x in candidates if x.site == pool.site):
        has_candidate = True
        certain_count += is_required or box.worker is not None
        if certain_count == min_size:
            return False
    return has_candidate


def _is_remainder_needed(
    state: ClusterState, pool: EvaluationPool, candidate_sites: Iterator[str], missing_count: int
) -> bool:
    """Whether the known boxes can complete the evaluation, but only if the pool waits for them."""
    counts = Counter(candidate_sites)
    usable_count = sum(x for site, x in counts.items() if x >= state.gateway_sites.get(site, 1))
    is_remainder = counts[pool.site] < state.gateway_sites[pool.site]
    return is_remainder and usable_count < missing_count <= sum(counts.values())


def _fail_reported_boxes(context: Context, pool: EvaluationPool, *, is_error: bool) -> None:
    """Let the boxes evaluate again, except for a finished task, which nobody could stop."""
    state, box_names = context.state, _list_boxes(pool, "reported")
    for name in box_names:
        pool.boxes[name] = "failed"
        for task in state.find_tasks(pool.task_keys) if is_error and name in state.boxes else ():
            record_error(task, state.boxes[name], "evaluate.no_evaluation", state.time)
    pool.due_time = None
    _update_versions(context, pool)
    for job in _list_current_jobs(state, pool) if box_names else ():
        if not 0 < pool.version == job.spec.max_versions:
            job.evaluators.difference_update(box_names)
            refresh_demand(context, job)


def add_pooled_evaluations(context: Context, report: EvaluationsPooled) -> None:
    state = context.state
    if (pool := state.evaluation_pools.get(report.pool_id)) is None:
        return
    versions = list(_find_versions(state, pool))
    min_sequences = _get_min_sequences(state, pool)
    lease_keys = [parse_lease_id(evaluation.lease) for evaluation in report.evaluations]
    is_mixed = any(sequence < min_sequences.get(name, 0) for name, sequence in lease_keys)
    # Every evaluation has the mean of all of them.
    has_site_mean = all(allows_site_mean(state.boxes[x]) for x, _ in lease_keys if x in state.boxes)
    for evaluation in () if is_mixed else report.evaluations:
        box = state.boxes.get(parse_lease_id(evaluation.lease)[0])
        if box is None or box.name not in pool.boxes:
            continue
        if count_evaluation(context, box, versions, evaluation, has_site_mean=has_site_mean):
            del pool.boxes[box.name]
            continue
        for task, _ in versions:
            if task.spec.merge_family:  # The lease may have evaluated only other members.
                del pool.boxes[box.name]
                if task.spec.evaluation_box_count:
                    record_error(task, box, "evaluate.no_metric", state.time)
    if pool.due_time is None:
        _update_versions(context, pool)
    else:
        _fail_reported_boxes(context, pool, is_error=True)
