"""Changes to the spec of a task that exists.

A change from version n applies when version n - 1 is the latest: to every later lease, and to the
round that publishes n. So no aggregation and no repetition of one sees two specs.
"""

from typing import NamedTuple

from msgspec.structs import replace

from lomara.core.compatibility import (
    has_evaluation_record,
    keeps_reserved_sums,
    resets_lowered_lease_quotas,
    tracks_key_effects,
)
from lomara.core.context import Context
from lomara.core.evaluations.ranking import record_ranking
from lomara.core.evaluations.record import count_answers
from lomara.core.evaluations.results import discard_evaluations, restart_evaluations
from lomara.core.evaluations.unused_settings import omit_unused_settings
from lomara.core.jobs.composition import create_job_spec, get_last_version, list_scalars
from lomara.core.jobs.demand import (
    can_publish,
    finish_if_complete,
    get_latest_version,
    get_open_limit,
    get_open_version,
    is_complete,
    is_evaluation_closed,
    refresh_demand,
)
from lomara.core.jobs.families import SHARED_KEYS
from lomara.core.jobs.members import count_member_boxes
from lomara.core.jobs.patches import plan_patch_bits
from lomara.core.jobs.quantization import refresh_quantization
from lomara.core.leases.lifecycle import (
    get_base_version,
    get_job_leases,
    list_sibling_jobs,
    revoke_lease,
)
from lomara.core.leases.shared import iterate_shared_leases
from lomara.core.rounds.sealing import advance_round, revoke_unusable_leases
from lomara.core.state import ClusterState, Job, Lease, Task
from lomara.core.tasks.bundles import check_bundle
from lomara.core.tasks.count_limits import check_active_count
from lomara.core.tasks.retention import apply_retention
from lomara.core.tasks.sites import apply_site_selection, count_excluded_updates
from lomara.core.tasks.storage_quotas import check_change_storage
from lomara.core.updates.empty import readmit_refused_boxes
from lomara.core.updates.limits import review_limits
from lomara.protocol.api import TaskChange
from lomara.protocol.errors import LomaraError
from lomara.protocol.key_effects import Effect, is_changed
from lomara.protocol.merge_patches import (
    MAX_APPLIED_CHANGE_COUNT,
    Patch,
    apply_change,
    apply_patch,
    create_reverse_patch,
)
from lomara.protocol.tasks import TaskSpec

MAX_PENDING_CHANGE_COUNT = 100


class ChangePlan(NamedTuple):
    from_version: int
    patches: dict[str, Patch]  # By task. The members of a merged job change a shared key together.
    spec: TaskSpec  # Of the named task, from that version on.
    earlier_update_count: (
        int  # Those that from_version keeps, though they were made with the previous spec.
    )
    unpublished_update_count: int  # Acknowledged, but beyond the new max_versions.


def plan_change(
    state: ClusterState, task: Task, patch: Patch, from_version: int | None
) -> ChangePlan:
    """Validate a change. Without from_version, it applies to the first version that it can."""
    job, name = state.jobs[task.job], task.spec.name
    open_version = get_open_version(state, job)
    number = open_version if from_version is None else from_version
    if number < open_version:
        raise LomaraError(
            "conflict",
            f"version {number} of task {name!r} is published or being aggregated; "
            f"from_version must be at least {open_version}",
        )
    patches = {name: patch}
    if shared := {key: value for key, value in patch.items() if key in SHARED_KEYS}:
        patches = dict.fromkeys(job.tasks, shared) | patches
    specs = {
        member: _validate_changes(state, state.tasks[member], TaskChange(number, item, state.time))
        for member, item in patches.items()
    }
    is_immediate = number == open_version and job.sealed_round is None
    earlier_count = 0
    if is_immediate and _is_lease_changed(task.spec, specs[name]):
        earlier_count = sum(entry.staleness == 0 for entry in job.open_round.entries)
        earlier_count += _count_kept_leases(state, job)
    unpublished_count = 0
    if number == open_version:
        if (max_staleness := specs[name].max_staleness) < get_open_limit(
            state, job, "max_staleness"
        ):
            earlier_count += sum(x.staleness > max_staleness for x in job.open_round.entries)
        if tracks_key_effects(state):
            earlier_count += count_excluded_updates(state, job, task.spec, specs[name])
            _check_rounding(state, job, specs[name])
        unpublished_count = _check_last_version(state, job, specs[name])
        _check_shared_leases(state, job, specs[name])
        _check_other_cells(state, task, specs[name], from_version)
    if earlier_count and from_version is not None:
        raise LomaraError(
            "conflict",
            f"version {number} of task {name!r} already has {earlier_count} updates made with the "
            f"current settings; use from_version={number + 1}, or omit it to keep them",
        )
    return ChangePlan(number, patches, specs[name], earlier_count, unpublished_count)


def count_earlier_evaluations(task: Task, spec: TaskSpec) -> int:
    """Count the results of a task that only evaluates which `spec` would have made differently.

    An extension keeps them apart only if version 0 needs no further one.
    """
    latest = task.versions[-1]
    count = latest.evaluation_count
    if spec.max_versions == 0 and is_evaluation_closed(task, latest):
        return count
    is_mixed = task.spec.max_versions == 0 and count < spec.evaluation_box_count
    is_affected = is_mixed or spec.max_versions == 0
    has_changes = _is_lease_changed(task.spec, spec) or _is_evaluation_changed(task.spec, spec)
    return count if is_affected and has_changes else 0


def ends_evaluation_early(state: ClusterState, task: Task, plan: ChangePlan) -> bool:
    """Whether the change leaves the latest version with fewer results than evaluation_box_count."""
    latest, spec = task.versions[-1], plan.spec
    return (
        (_starts_revision(state, task.spec, spec) or latest.has_earlier_evaluations)
        and plan.from_version == latest.number + 1
        and spec.max_versions != 0
        and 0 < latest.evaluation_count < spec.evaluation_box_count
    )


def _is_kept_after_change(state: ClusterState, job: Job, lease: Lease) -> bool:
    """The receipt of a lease from before a split holds for every group. With min_sum_size, the
    boxes of a sum that may have left can repeat it only with the same weights."""
    is_pooled = state.gateway_sites.get(state.boxes[lease.box].site, 1) > 1
    if is_pooled and lease.sum_id and keeps_reserved_sums(state):
        return True
    return bool(list_sibling_jobs(state, lease, job))


def _count_kept_leases(state: ClusterState, job: Job) -> int:
    """Count the open leases on the latest version that _revoke_latest_leases would not revoke."""
    return sum(
        _is_kept_after_change(state, job, lease)
        for lease in get_job_leases(state, job)
        if lease.train
        and lease.decision == "open"
        and get_base_version(lease) == get_latest_version(state, job)
    )


def _check_shared_leases(state: ClusterState, job: Job, spec: TaskSpec) -> None:
    """Refuse limits that the open round already exceeds for a lease that another group awaits."""
    if (lease := next(iterate_shared_leases(state, job), None)) is None:
        return
    number = get_open_version(state, job)
    for key, value, min_value in (
        ("max_versions", spec.max_versions, number),
        ("max_staleness", spec.max_staleness, number - 1 - get_base_version(lease)),
    ):
        if value is not None and value < min_value:
            raise LomaraError(
                "conflict",
                f"{key}={value} would end leases that task {spec.name!r} shares with another group "
                f"of its split; use {key}={min_value}, or repeat the change once they have ended",
            )


def _check_other_cells(
    state: ClusterState, task: Task, spec: TaskSpec, from_version: int | None
) -> None:
    """Refuse a change of the open round that depends on updates which only another cell knows."""
    job = state.jobs[task.job]
    if not state.active_cells or not can_publish(state, job):
        return
    number, count = get_open_version(state, job), job.open_round.remote
    is_idle = job.demand == "none" and job.are_other_cells_idle
    subject = f"other cells may be adding updates to version {number} of task {spec.name!r}"
    if not is_idle and spec.max_versions is not None and spec.max_versions < number:
        raise LomaraError(
            "conflict",
            f"{subject}, which max_versions={spec.max_versions} would never publish; use "
            f"max_versions={number}, or pause the task and let its leases end",
        )
    is_stricter = spec.max_staleness < get_open_limit(state, job, "max_staleness")
    is_affected = is_stricter or (job.sealed_round is None and _is_lease_changed(task.spec, spec))
    is_affected |= spec.sites != task.spec.sites and tracks_key_effects(state)
    if from_version is not None and is_affected and not (is_idle and count and not count.box_count):
        raise LomaraError(
            "conflict",
            f"{subject} with the current settings; use from_version={number + 1}, or omit it to "
            "keep them",
        )


def _check_rounding(state: ClusterState, job: Job, spec: TaskSpec) -> None:
    """The last version is exact, so a version that is being rounded cannot become the last."""
    number = get_latest_version(state, job) + 1
    if job.sealed_round and spec.max_versions == number and plan_patch_bits(state, job):
        raise LomaraError(
            "conflict",
            f"version {number} of task {spec.name!r} is being aggregated with rounding; use "
            f"max_versions={number + 1} for an exact last version, or repeat the change once "
            f"version {number} is published",
        )


def _check_last_version(state: ClusterState, job: Job, spec: TaskSpec) -> int:
    """Refuse to end before an open round with its minimum. Count the updates of a smaller one."""
    current, number = job.open_round, get_open_version(state, job)
    if spec.max_versions is None or spec.max_versions >= number or not can_publish(state, job):
        return 0
    min_updates = min(job.spec.min_updates, spec.min_updates)
    box_count = max(count_member_boxes(current, name) for name in job.tasks)
    has_sites = not job.missing_site_count or len(current.all_sites) >= spec.min_sites
    if has_sites and box_count >= max(min_updates, current.min_box_count):
        raise LomaraError(
            "conflict",
            f"version {number} of task {spec.name!r} already has {len(current.entries)} "
            f"acknowledged updates, which max_versions={spec.max_versions} would never publish; "
            f"use max_versions={number}",
        )
    return len(current.entries)


def _validate_changes(state: ClusterState, task: Task, added: TaskChange) -> TaskSpec:
    """Check each spec that the task will have, and return the one that `added` makes."""
    spec = result = task.spec
    if len(task.pending_changes) >= MAX_PENDING_CHANGE_COUNT:
        raise LomaraError(
            "too_large", f"task {spec.name!r} has {MAX_PENDING_CHANGE_COUNT} pending changes"
        )
    budget = task.info.privacy
    for change in insert_change(task.pending_changes, added):
        previous_version = change.from_version - 1
        last_version = get_last_version(task, spec)
        if change is added and last_version is not None and previous_version > last_version:
            raise LomaraError(
                "conflict",
                f"task {spec.name!r} ends at version {last_version}, before "
                f"from_version={change.from_version}; raise max_versions first",
            )
        previous = spec
        spec = apply_patch(spec, change.changes) if change is added else apply_change(spec, change)
        if spec.max_versions is not None and spec.max_versions < previous_version:
            raise LomaraError(
                "conflict",
                f"max_versions={spec.max_versions} is below version {previous_version}, which task "
                f"{spec.name!r} has when the change from version {change.from_version} applies",
            )
        is_extended = spec.max_versions != previous.max_versions
        if budget and is_extended and (spec.max_versions or 10**15) > budget.last_version:
            raise LomaraError(
                "conflict",
                f"the privacy budget of task {spec.name!r} ends at version {budget.last_version}; "
                f"max_versions={spec.max_versions} is beyond it",
            )
        if change is added:
            check_bundle(state, spec)
            result = spec
    return result


def insert_change(changes: list[TaskChange], added: TaskChange) -> list[TaskChange]:
    return sorted([*changes, added], key=lambda change: change.from_version)


def _is_lease_changed(previous: TaskSpec, spec: TaskSpec) -> bool:
    return is_changed(previous, spec, Effect.UPDATE)


def is_stopping_changed(previous: TaskSpec, spec: TaskSpec) -> bool:
    return is_changed(previous, spec, Effect.STOPPING)


def _is_evaluation_changed(previous: TaskSpec, spec: TaskSpec) -> bool:
    selections = {item.get_site_selection(is_evaluation=True) for item in (previous, spec)}
    return len(selections) > 1 or is_changed(previous, spec, Effect.EVALUATION)


def _starts_revision(state: ClusterState, previous: TaskSpec, spec: TaskSpec) -> bool:
    has_other_scalars = is_changed(previous, spec, Effect.REPORT) and has_evaluation_record(state)
    return has_other_scalars or _is_evaluation_changed(previous, spec)


def _reopens_evaluation(state: ClusterState, task: Task, spec: TaskSpec) -> bool:
    """Whether a finished task that only evaluates lacks answers under `spec`."""
    if spec.max_versions != 0 or not has_evaluation_record(state):
        return False
    if _is_evaluation_changed(task.spec, spec):  # The boxes without rows are asked again.
        return task.versions[-1].evaluation_count < spec.evaluation_box_count
    return count_answers(task) < spec.evaluation_box_count


def update_task(context: Context, task: Task, patch: Patch, from_version: int | None) -> None:
    state = context.state
    plan = plan_change(state, task, patch, from_version)
    is_continued = task.stop_version is not None and is_stopping_changed(task.spec, plan.spec)
    if task.status == "finished" and (
        is_continued
        or plan.spec.max_versions != task.spec.max_versions
        or _reopens_evaluation(state, task, plan.spec)
    ):
        check_active_count(state)
    changes = {
        name: TaskChange(plan.from_version, x, state.time) for name, x in plan.patches.items()
    }
    check_change_storage(state, changes)
    for name, change in changes.items():
        member = state.tasks[name]
        member.pending_changes = insert_change(member.pending_changes, change)
    job = state.jobs[task.job]
    record_ranking(task, plan.spec)
    context.mark_job(job)
    if job.sealed_round is None:
        apply_due_changes(context, job)
        advance_round(context, job)
    elif plan.from_version == get_open_version(state, job):
        # No aggregation reads this key, and the sealed round may need the space that it frees.
        if plan.spec.retain_versions != task.spec.retain_versions:
            task.spec = replace(task.spec, retain_versions=plan.spec.retain_versions)
            apply_retention(context, task)
        revoke_unusable_leases(context, job)
        refresh_demand(context, job)


def apply_due_changes(context: Context, job: Job) -> None:
    """Apply the changes from the version of the open round. No round is sealed."""
    state = context.state
    latest_version = get_latest_version(state, job)
    tasks = [state.tasks[name] for name in job.tasks]
    previous_specs = [task.spec for task in tasks]
    for task in tasks:
        while task.pending_changes and task.pending_changes[0].from_version <= latest_version + 1:
            change = task.pending_changes.pop(0)
            previous, task.spec = task.spec, apply_change(task.spec, change)
            is_counting = task.stop_version is not None or has_evaluation_record(state)
            if is_counting and is_stopping_changed(previous, task.spec):
                task.stop_version, task.stopping_start_version = None, latest_version
            if tracks_key_effects(state):
                change = replace(change, previous=create_reverse_patch(previous, task.spec))
                if latest_version == 0 and task.versions[-1].evaluation_count == 0:
                    change = omit_unused_settings(state, task, change)
            task.changes = [*task.changes, change][-MAX_APPLIED_CHANGE_COUNT:]
    if all(task.spec is spec for task, spec in zip(tasks, previous_specs, strict=True)):
        return
    job.spec = replace(create_job_spec(tasks), merge_size=job.spec.merge_size)
    refresh_quantization(job)
    job.scalars = list_scalars([task.spec for task in tasks])
    for previous, task in zip(previous_specs, tasks, strict=True):
        _update_rankings(task, previous)
        if _is_evaluation_changed(previous, task.spec):  # The new settings may select other rows.
            task.evaluation_record.excluded_count, task.evaluation_record.is_exhausted = 0, False
        is_extended = not is_complete(task, job)
        apply_retention(context, task)
        if task.status == "finished" and is_extended:
            task.status = "paused" if task.was_paused else "running"
            reopen_round(state, job)
        finish_if_complete(state, task, job)
    adopt_specs(context, job, previous_specs)
    refresh_demand(context, job, changed=True)


def adopt_specs(context: Context, job: Job, previous_specs: list[TaskSpec]) -> None:
    """Apply the job's new specs to this cell's leases. The caller calls refresh_demand."""
    tasks = [context.state.tasks[name] for name in job.tasks]
    readmit_refused_boxes(job)
    review_limits(context, job)
    _reset_lowered_lease_quota(context.state, job, previous_specs)
    job.open_round.due_time = None
    apply_site_selection(context, job)
    if job.open_round.box_count < job.spec.min_updates or job.missing_site_count:
        job.open_round.minimum_time = None
    pairs = zip(previous_specs, tasks, strict=True)
    if any(_is_lease_changed(spec, task.spec) for spec, task in pairs):
        job.empty_members = {}  # The new settings may select other samples.
        _revoke_latest_leases(context, job)
    for previous, task in zip(previous_specs, tasks, strict=True):
        if _starts_revision(context.state, previous, task.spec):
            discard_evaluations(context, task)
        restart_evaluations(context, task, previous)
    revoke_unusable_leases(context, job)
    # An observer derives what it knows of a job from the spec that the job had at first.
    context.observer.on_job_removed(job)


def _reset_lowered_lease_quota(state: ClusterState, job: Job, previous: list[TaskSpec]) -> None:
    """Only the root can know whether the leases of all cells are below the new max_leases."""
    limit = job.spec.max_leases
    is_lowered = limit and all(x.max_leases is None or limit < x.max_leases for x in previous)
    if is_lowered and job.quota and resets_lowered_lease_quotas(state):
        job.quota = replace(job.quota, max_leases=0)


def _update_rankings(task: Task, previous: TaskSpec) -> None:
    """Only the removal of best_metric releases the versions that were the best."""
    is_scheduled = any(change.changes.get("best_metric") for change in task.pending_changes)
    if task.spec.best_metric or is_scheduled:
        record_ranking(task, previous)
    else:
        task.rankings = []


def _revoke_latest_leases(context: Context, job: Job) -> None:
    """Accept no further update of the latest version from the previous settings."""
    state = context.state
    context.observer.on_work_discarded(job)
    for lease in get_job_leases(state, job):
        if not lease.train or get_base_version(lease) != get_latest_version(state, job):
            continue
        if not _is_kept_after_change(state, job, lease):  # Else plan_change counts it as earlier.
            revoke_lease(context, lease)


def reopen_round(state: ClusterState, job: Job) -> None:
    """Start the round's time now."""
    current = job.open_round
    current.open_time, current.due_time = state.time, None
