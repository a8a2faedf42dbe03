"""Commit of updates."""

from lomara.core.blobs import add_blob, discard_blobs, is_referenceable
from lomara.core.compatibility import (
    accepts_base_scalars,
    has_evaluation_record,
    has_unextended_gateway_wait,
    keeps_reopened_metrics,
    packs_member_weights,
)
from lomara.core.context import Context
from lomara.core.jobs.demand import get_latest_version, get_open_version
from lomara.core.jobs.keyframes import drop_failed_keyframe
from lomara.core.jobs.members import record_empty_members
from lomara.core.leases.lifecycle import (
    count_error,
    decide_lease,
    find_lease,
    get_answer,
    get_base_version,
    get_lease_jobs,
    revoke_lease,
)
from lomara.core.rounds.head_weights import append_member_rows, create_member_row
from lomara.core.rounds.metrics import add_metrics
from lomara.core.rounds.normalization import get_max_reported_fraction, limit_member_work
from lomara.core.rounds.sealing import advance_round
from lomara.core.rounds.staleness import compute_discount
from lomara.core.state import (
    BaseMetrics,
    ClusterState,
    Job,
    Lease,
    ManifestEntry,
    Round,
    RoundMetrics,
    Sum,
)
from lomara.core.tasks.error_counts import record_error
from lomara.core.tasks.records import get_lease_record, record_update
from lomara.core.tasks.sites import enforce_open_sites
from lomara.core.updates.base_metrics import add_base_scalars
from lomara.core.updates.box_samples import add_box_samples
from lomara.core.updates.empty import refuse_empty_updates
from lomara.core.updates.limits import record_accepted_norms, record_excess, record_failed_lease
from lomara.core.updates.metrics import (
    add_scalars,
    add_site_scalars,
    allows_site_mean,
    count_non_finite,
    has_scalar,
    is_non_finite,
    select_declared_scalars,
)
from lomara.core.updates.min_boxes import (
    enforce_min_boxes,
    find_raised_minimum,
    refuse_unreachable_sum,
)
from lomara.protocol.box import Rejection
from lomara.protocol.gateways import is_gateway_worker
from lomara.protocol.identifiers import UNASSIGNED_TASK_ID
from lomara.protocol.link import (
    AnswerBox,
    CheckHeldUpdate,
    SumOrigin,
    SumStored,
    SumVerdict,
    Update,
    UpdateRejected,
)
from lomara.protocol.tasks import Member
from lomara.protocol.values import BASE_SCALARS_MARKER

# Cluster seconds past its deadline for which an update waits for its gateway to return, at most.
GATEWAY_RESTART_SECONDS = 120.0


def commit_sum(context: Context, report: SumStored) -> SumVerdict:
    """Acknowledge every update of the sum, or none of them."""
    state = context.state
    verdict = SumVerdict(report.blob.id, [], [])
    open_leases: dict[str, Lease] = {}
    for update in report.updates:
        lease = find_lease(state, update.lease)
        if lease is not None and not _has_origin(lease, report.origin):
            message = f"the update of {lease.id} is for another task or base model"
            verdict.rejected.append(Rejection(lease.id, "conflict", message))
            continue
        enforce_min_boxes(context, lease)
        enforce_open_sites(context, lease)
        if lease is not None and lease.decision == "open":
            if _has_samples(lease, update):
                open_leases[lease.id] = lease
                continue
            count_error(state, lease, "invalid", "the update is empty, or its lease only evaluates")
            decide_lease(context, lease, "invalid")
        answer = get_answer(state, update.lease)
        if isinstance(answer, Rejection):
            verdict.rejected.append(answer)
        else:
            verdict.acknowledged.append(update.lease)

    leases = list(open_leases.values())
    if (
        len(leases) < len(report.updates)
        or len({(lease.model_id, lease.tasks, lease.base_versions) for lease in leases}) != 1
        or not is_referenceable(state, report.blob)
    ):
        discard_blobs(context, [report.blob])
        return verdict

    jobs = get_lease_jobs(state, leases[0])
    is_unreachable = refuse_unreachable_sum(context, leases)
    if refused := leases if is_unreachable else refuse_empty_updates(context, jobs, report, leases):
        answers = (get_answer(state, lease.id) for lease in refused)
        verdict.rejected += (answer for answer in answers if isinstance(answer, Rejection))
        discard_blobs(context, [report.blob])
        return verdict

    accept_sum(context, jobs, report, leases)
    for job in jobs:
        advance_round(context, job)
    verdict.acknowledged = list(open_leases)
    return verdict


def _has_origin(lease: Lease, origin: SumOrigin | None) -> bool:
    """A node of an earlier release drops the fields that it does not know, so those may be empty.

    The history needs no check: it is a part of the lease's ID.
    """
    return origin is None or (
        origin.model_id == lease.model_id
        and all(
            task_id == expected_id or UNASSIGNED_TASK_ID in (task_id, expected_id)
            for task_id, expected_id in zip(origin.task_ids, lease.task_ids, strict=False)
        )
    )


def is_acceptable(
    state: ClusterState, lease: Lease, update: Update, origin: SumOrigin | None
) -> bool:
    """Return whether commit_sum has no reason to refuse or to review the update."""
    return (
        lease.decision == "open"
        and _has_origin(lease, origin)
        and _has_samples(lease, update)
        and all(update.get_member_weight(task) for task in lease.tasks)
        and find_raised_minimum(state, lease) is None
    )


def _has_samples(lease: Lease, update: Update) -> bool:
    return lease.train and update.sample_count > 0 and update.weight > 0


def accept_sum(context: Context, jobs: list[Job], report: SumStored, leases: list[Lease]) -> None:
    """Acknowledge the updates, and add their sum to the open round of each job."""
    state = context.state
    for job in jobs:
        add_blob(state, report.blob)
        append_sum(state, job, report, leases)
        _record_updates(state, job, report, leases)
        record_accepted_norms(context, job, report, leases)
    for lease in leases:
        decide_lease(context, lease, None)


def append_sum(state: ClusterState, job: Job, report: SumStored, leases: list[Lease]) -> None:
    """Add what decides the open round's minimum and its version. Only that round changes.

    A seal rejects the leases that it makes stale, so every open lease is fresh enough.
    """
    current = job.open_round
    base_version = get_base_version(leases[0])
    staleness = get_open_version(state, job) - 1 - base_version
    scale = compute_discount(staleness)
    index = current.sums[-1].end_index if current.sums else 0
    item = Sum(report.blob.id, index, index + 1, scale, _get_source_members(job, leases[0]))
    item.update_count, item.weight = len(leases), sum(update.weight for update in report.updates)
    current.sums.append(item)
    current.total_weight += item.weight
    box_names = [lease.box for lease in leases]
    for update, box_name in zip(report.updates, box_names, strict=True):
        record_empty_members(job, box_name, update)
    current.boxes.update(box_names)
    if job.spec.min_sites > 1:
        current.sites.update(state.boxes[name].site for name in box_names)
    first_task = state.tasks[job.tasks[0]]
    max_fraction = get_max_reported_fraction(job, leases)
    for update, lease, box_name in zip(report.updates, leases, box_names, strict=True):
        if rules := state.boxes[box_name].capacity.privacy:
            # The task may have lowered min_updates since the grant.
            current.min_box_count = max(current.min_box_count, rules.min_boxes)
        sample_count = 1 if job.spec.privacy else update.sample_count
        entry = ManifestEntry(update.lease, sample_count, staleness, update.weight * scale)
        entry.base_version = base_version
        if max_fraction is not None:
            entry.work_fraction = min(update.work_fraction, max_fraction)
        entry.bundle = get_lease_record(state, lease, first_task).spec.bundle
        if update.members:
            members = limit_member_work(update.members, max_fraction)
            if packs_member_weights(state):
                append_member_rows(current, job.tasks, create_member_row(members, job.tasks))
            else:
                entry.members = members
            entry.undiscounted_weight = update.weight
        current.entries.append(entry)


def _record_updates(state: ClusterState, job: Job, report: SumStored, leases: list[Lease]) -> None:
    """Record the contributors, their usage and their metrics."""
    current, box_names = job.open_round, [lease.box for lease in leases]
    if get_base_version(leases[0]) == get_latest_version(state, job):
        job.contributors.update(box_names)
    sites = [state.boxes[name].site for name in box_names]
    earlier_tenants: set[str] = set()
    for name in job.tasks:
        task = state.tasks[name]
        task.acknowledged_count += len(leases)
        for lease, site in zip(leases, sites, strict=True):
            record_update(get_lease_record(state, lease, task), site, earlier_tenants)
            task.site_update_counts[site] = task.site_update_counts.get(site, 0) + 1
        earlier_tenants.add(task.spec.tenant)
    if keeps_reopened_metrics(state):
        metrics = current.sum_metrics[report.blob.id] = RoundMetrics()
        _record_metrics(state, job, metrics, report, leases)
        add_metrics(job, current, metrics)
    else:
        _record_metrics(state, job, current, report, leases)


def _record_metrics(
    state: ClusterState,
    job: Job,
    current: Round | RoundMetrics,
    report: SumStored,
    leases: list[Lease],
) -> None:
    box_names = [lease.box for lease in leases]
    if job.measure_affinity and leases[0].tasks == job.tasks:
        for update in report.updates:
            _add_affinity(current, update, len(job.tasks))
    omitted_sites = _find_sites_without_mean(state, box_names)
    for name in job.tasks:
        task = state.tasks[name]
        is_ranked_by_training = has_evaluation_record(state) and not task.spec.evaluation_box_count
        for update, box_name in zip(report.updates, box_names, strict=True):
            scalars, weight = update.scalars.get(name), update.get_member_weight(name)
            is_of_base = BASE_SCALARS_MARKER in (scalars or ()) and accepts_base_scalars(state)
            if scalars and len(job.tasks) > 1:
                scalars = select_declared_scalars(task.spec, scalars)
            if scalars and weight:
                means, best_metric = current.metrics.setdefault(name, {}), task.spec.best_metric
                add_scalars(job, means, scalars, weight)
                count_non_finite(job.scalars, means, scalars)
                if best_metric and is_non_finite(scalars, best_metric):
                    record_error(task, state.boxes[box_name], "not_finite", state.time)
                samples = {}
                if best_metric and is_ranked_by_training and has_scalar(scalars, best_metric):
                    samples = {best_metric: {box_name: best_metric in scalars}}
                    add_box_samples(current.box_samples.setdefault(name, {}), samples)
                by_site = current.site_metrics.setdefault(name, {})
                box = state.boxes[box_name]
                if has_site_mean := box.site not in omitted_sites and allows_site_mean(box):
                    add_site_scalars(job, by_site, box.site, scalars, weight)
                if is_of_base:
                    number = get_base_version(leases[0])
                    mean_site = box.site if has_site_mean else None
                    by_number = current.base_metrics.setdefault(name, {})
                    base_metrics = by_number.setdefault(number, BaseMetrics({}, {}))
                    add_base_scalars(job, base_metrics, mean_site, scalars, weight)
                    add_box_samples(base_metrics.box_samples, samples)


def _find_sites_without_mean(state: ClusterState, box_names: list[str]) -> set[str]:
    """With min_sum_size, each update of a sum has the mean of all, so one min_boxes covers all."""
    sites = {box.site for name in box_names if not allows_site_mean(box := state.boxes[name])}
    return {site for site in sites if state.gateway_sites.get(site, 1) > 1}


def _get_source_members(job: Job, lease: Lease) -> list[Member]:
    """Return the members of the job that the lease was granted for, which name its tensors."""
    if lease.tasks == job.tasks:
        return job.members
    own_members = {member.task: member for member in job.members}
    return [own_members.get(task) or Member(task) for task in lease.tasks]


def _add_affinity(current: Round | RoundMetrics, update: Update, size: int) -> None:
    matrix = update.affinity
    if matrix is None or len(matrix) != size or any(len(row) != size for row in matrix):
        return
    if not current.affinity_total:
        current.affinity_total = [[0.0] * size for _ in range(size)]
    for total_row, row in zip(current.affinity_total, matrix, strict=True):
        for column, value in enumerate(row):
            # Bounding each entry bounds the influence of one box.
            total_row[column] += min(1.0, max(-1.0, value))
    current.affinity_count += 1


def reject_update(context: Context, report: UpdateRejected) -> None:
    lease = find_lease(context.state, report.lease)
    if lease is None or lease.decision != "open":
        return
    jobs = get_lease_jobs(context.state, lease)
    # The message may have the update's norm.
    is_private = any(job.spec.privacy for job in jobs)
    message = "the update of a private task is invalid" if is_private else report.message
    count_error(context.state, lease, report.code, message)
    decide_lease(context, lease, report.code)
    for job in jobs:
        if report.code == "invalid":
            # Only a receipt replaces the box's residual, which alone may exceed the limit.
            job.invalid_boxes.add(lease.box)
            drop_failed_keyframe(context, job, lease.model_id, report.code)
        if report.excess and not is_private:
            record_excess(context, job, lease.box, report.excess, report.comparable_leases)
        else:
            record_failed_lease(context, job, lease.box)


def resolve_update(context: Context, worker_name: str, lease_id: str) -> None:
    """Abandon an open update and answer the worker, unless a gateway may still deliver it."""
    state = context.state
    lease = find_lease(state, lease_id)
    if lease is not None and lease.decision == "open":
        holder = lease.upload_worker
        may_be_held = (
            not lease.is_interruptible and holder != worker_name and is_gateway_worker(holder)
        )
        # Its box cannot train the task meanwhile, so the wait must not cost more than a new lease.
        timeout_seconds = lease.deadline - lease.start_time
        if has_unextended_gateway_wait(state):
            timeout_seconds -= lease.extension_seconds
        wait_seconds = min(GATEWAY_RESTART_SECONDS, timeout_seconds)
        if may_be_held and holder in state.workers:
            context.orders[holder].append(CheckHeldUpdate(lease_id))
        elif not may_be_held or state.time > lease.deadline + wait_seconds:
            revoke_lease(context, lease)
    site = state.enrolled_boxes.get(lease_id.rpartition(":")[0])
    is_own_box = site is None or state.get_site_cell(site) == state.cell
    if is_own_box and (answer := get_answer(state, lease_id)):
        context.orders[worker_name].append(AnswerBox(answer))
