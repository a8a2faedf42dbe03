"""Operations on tasks and merge families."""

from collections import defaultdict
from collections.abc import Iterable
from typing import Literal

from msgspec.structs import asdict, replace

from lomara.coordinator.api.access import can_access_tenant
from lomara.coordinator.api.calls import Action, Call, Change, Query
from lomara.coordinator.api.name_validation import check_tenant_exists
from lomara.coordinator.api.operations.versions import describe_version
from lomara.coordinator.api.site_selection import (
    check_site_names,
    list_site_warnings,
    omit_unnamed_sites,
)
from lomara.coordinator.api.stalls import describe_stall
from lomara.coordinator.api.withheld_metrics import check_stored_arrays, list_withheld_metrics
from lomara.coordinator.cells.task_counts import (
    TaskLoad,
    add_task_counts,
    count_pending_updates,
    iterate_total_loads,
    list_pending_lease_ids,
    list_task_counts,
    recount_open_round,
)
from lomara.core.commands import ChangeTask, SetWeight, SplitJob, TaskAction, UpdateTask
from lomara.core.evaluations.panels import count_panel_boxes
from lomara.core.evaluations.pending import is_evaluation_awaited, list_undecided_numbers
from lomara.core.evaluations.ranking import list_incomparable_numbers
from lomara.core.jobs.demand import get_open_version, is_waiting_for_members
from lomara.core.jobs.families import find_affinity, find_rejoinable_job
from lomara.core.jobs.members import count_member_boxes
from lomara.core.jobs.quantization import estimate_upload_bytes
from lomara.core.rounds.head_weights import HeadWeights
from lomara.core.state import ClusterState, Job, Task
from lomara.core.tasks.changes import (
    count_earlier_evaluations,
    ends_evaluation_early,
    is_stopping_changed,
    plan_change,
)
from lomara.core.tasks.forks import count_spent_versions, lacks_optimizer_state
from lomara.core.tasks.retention import find_best_version
from lomara.core.tasks.spec_limits import (
    check_change_limits,
    check_merged_header,
    check_settings_size,
    measure_job_settings,
)
from lomara.core.updates.limits import find_dominant_boxes
from lomara.leadership.feasibility import check_feasibility, find_merged_infeasibility
from lomara.protocol import api
from lomara.protocol.error_advice import list_error_advice
from lomara.protocol.errors import LomaraError
from lomara.protocol.merge_patches import apply_change
from lomara.protocol.spec_encoding import convert_to_table
from lomara.protocol.tasks import STANDARD_SCALARS, OptimizerSpec, TaskSpec
from lomara.protocol.validation import convert_table

# A key appended to a task file lands in [config]. Trainers commonly have the excluded settings.
_DISTINCTIVE_TASK_KEYS = frozenset(TaskSpec.__struct_fields__) - {
    "name",
    "dataset",
    "trainer",
    "optimizer",
    "weight",
}


def describe_misplaced_keys(config_keys: Iterable[str]) -> list[str]:
    return [
        f"config.{key} goes to the trainer; to set the task's {key}, move it above [config]"
        for key in config_keys
        if key in _DISTINCTIVE_TASK_KEYS
    ]


def hide_other_tenants(call: Call, outlook: api.Outlook | None) -> api.Outlook | None:
    """A member is not told the names of other tenants' tasks."""
    if outlook is None:
        return None
    tasks = call.state.tasks
    names = (name for job_name in outlook.conflicting_tasks for name in job_name.split("+"))
    visible_names = [
        name
        for name in names
        if name in tasks and can_access_tenant(call.identity, tasks[name].spec.tenant)
    ]
    return replace(outlook, conflicting_tasks=visible_names)


def _summarize_task(call: Call, task: Task, load: TaskLoad) -> api.TaskSummary:
    spec, share = task.spec, load.share
    share = replace(share, outlook=hide_other_tenants(call, share.outlook))
    return api.TaskSummary(
        name=spec.name,
        tenant=spec.tenant,
        status=task.status,
        weight=spec.weight,
        group=list(call.state.jobs[task.job].tasks),
        running_count=load.running_count,
        acknowledged_count=load.acknowledged_count,
        latest=describe_version(task, task.versions[-1]),
        share=share,
        id=task.id,
        stall=describe_stall(call.state, task, share, load.aggregation_failure, load.rejections),
    )


def list_tasks(call: Call) -> api.TaskList:
    state, tasks = call.state, call.list_tasks()
    tenant_weights = {task.spec.tenant: 1.0 for task in tasks} | {
        tenant: weight
        for tenant, weight in state.tenant_weights.items()
        if can_access_tenant(call.identity, tenant)
    }
    loads = iterate_total_loads(call, call.iterate_tasks())
    summaries = call.builder.create_list(_summarize_task(call, task, load) for task, load in loads)
    return api.TaskList(state.time, summaries, tenant_weights)


def _describe_privacy(state: ClusterState, task: Task) -> api.PrivacyStatus | None:
    if (budget := task.info.privacy) is None:
        return None
    epsilon = budget.get_epsilon(count_spent_versions(state, task))
    return api.PrivacyStatus(epsilon, budget.noise_multiplier, budget.last_version)


def _get_dominant_box(state: ClusterState, task: Task, job: Job) -> api.DominantBox | None:
    if task.versions[-1].number > 0:
        return task.dominant_box
    source, name = job.sealed_round or job.open_round, task.spec.name
    return find_dominant_boxes(state, source, HeadWeights(source, [name])).get(name)


def _summarize_model(task: Task, job: Job) -> api.ModelSummary:
    info = task.info
    if job.quantization is None or info.quantized_size is None:
        return api.ModelSummary(info.parameter_count, info.update_bytes)
    bits = job.quantization.bits_per_parameter
    return api.ModelSummary(info.parameter_count, info.quantized_size.estimate_bytes(bits), bits)


def get_task(call: Call) -> api.TaskDetail:
    task = call.get_task()
    cells = list_task_counts(call, task)
    job, counts = recount_open_round(call, task, cells), add_task_counts(cells)
    pending_counts = count_pending_updates(job, cells)
    return api.TaskDetail(
        **asdict(_summarize_task(call, task, counts.load)),
        cluster_time=call.state.time,
        spec=convert_to_table(task.spec),
        info=_summarize_model(task, job),
        submit_time=task.submit_time,
        open_round=api.RoundStatus(
            open_time=job.open_round.open_time,
            due_time=job.open_round.due_time,
            update_count=pending_counts[get_open_version(call.state, job)],
            box_count=count_member_boxes(job.open_round, task.spec.name),
            merging=job.sealed_round is not None,
            abort_count=job.abort_count,
            min_box_count=max(job.spec.min_updates, job.open_round.min_box_count),
            open_update_count=counts.open_update_count,
            missing_site_count=job.missing_site_count,
        ),
        pending_count=pending_counts.total(),
        site_update_counts=counts.site_update_counts,
        error_counts=counts.load.error_counts,
        error_advice=list_error_advice(counts.load.error_counts, task.spec, task.info),
        last_rejection=counts.last_rejection,
        site_error_counts=counts.site_error_counts,
        last_errors=counts.last_errors,
        changes=task.changes,
        pending_changes=task.pending_changes,
        best_version=best.number if (best := find_best_version(task)) else None,
        is_evaluating=is_evaluation_awaited(call.state, task),
        undecided_versions=list_undecided_numbers(call.state, task),
        skipped_versions=task.evaluation_record.skipped_numbers,
        incomparable_versions=list_incomparable_numbers(task),
        panel_site_counts=count_panel_boxes(call.state, task),
        privacy=_describe_privacy(call.state, task),
        parent=task.parent,
        stop_version=task.stop_version,
        splits=task.splits,
        rejected_boxes=counts.rejected_boxes,
        dominant_box=_get_dominant_box(call.state, task, job),
    )


def list_pending_leases(call: Call) -> api.PendingLeases:
    task = call.get_task()
    cells, latest_version = list_task_counts(call, task), task.versions[-1].number
    if any(cell.latest_version != latest_version for cell in cells):
        # A reopened round can have moved a cell's updates into an earlier version.
        raise LomaraError("stale", f"a cell has answered before version {latest_version}")
    return api.PendingLeases(task.spec.name, latest_version, list_pending_lease_ids(cells))


def _find_previous_spec(call: Call, task: Task, from_version: int | None) -> TaskSpec:
    """Return the spec that a change from that version on would replace."""
    spec = task.spec
    number = from_version or get_open_version(call.state, call.state.jobs[task.job])
    for change in task.pending_changes:
        if change.from_version <= number:
            spec = apply_change(spec, change)
    return spec


def update_task(call: Call) -> Change:
    task, request = call.get_task(), call.decode_body(api.UpdateRequest)
    name, job = task.spec.name, call.state.jobs[task.job]
    if not request.changes:
        raise LomaraError("invalid", "`changes` is empty; expected at least one key of the spec")
    if isinstance(optimizer := request.changes.get("optimizer"), dict):
        # A misspelled key whose value is null would vanish when the patch is applied.
        unknown = dict.fromkeys(optimizer.keys() - OptimizerSpec.__struct_fields__, 0)
        convert_table(unknown, OptimizerSpec, f"task {name!r}: key `optimizer`")
    metric = request.changes.get("best_metric")
    previous = _find_previous_spec(call, task, request.from_version)
    is_metric_changed = metric not in (None, previous.best_metric)
    is_mode_omitted = is_metric_changed and "best_mode" not in request.changes
    if is_mode_omitted and metric in STANDARD_SCALARS:
        request.changes["best_mode"] = None  # Not the previous metric's mode.
    plan = plan_change(call.state, task, request.changes, request.from_version)
    others = [call.get_task(member).spec.name for member in plan.patches if member != name]
    check_change_limits(call.state, task, plan)
    scheduler, cluster = call.controller.scheduler, call.controller.cells.cluster_fleet
    sizes = job.download_bytes, estimate_upload_bytes(job, plan.spec)
    check_site_names(call.state, plan.spec)
    check_stored_arrays(call.state, plan.spec)
    checked_spec = omit_unnamed_sites(call.state, plan.spec)
    warnings = list_site_warnings(call.state, plan.spec)
    warnings += check_feasibility(scheduler, checked_spec, *sizes, cluster)
    partners = (call.state.tasks[member] for member in job.tasks if member != name)
    specs = [checked_spec, *(_find_previous_spec(call, x, plan.from_version) for x in partners)]
    infeasibility = find_merged_infeasibility(scheduler, specs, *sizes, cluster)
    if infeasibility and not warnings:
        warnings.append(infeasibility.description)
    if request.changes.keys() & {"scalars", "best_metric", "sites", "evaluation_sites", "bundle"}:
        warnings += list_withheld_metrics(call, plan.spec)
    warnings += describe_misplaced_keys(
        key for key in plan.spec.config if key not in task.spec.config
    )
    warnings += [
        f"config has no key {key!r} to remove at version {plan.from_version}"
        for key, value in (request.changes.get("config") or {}).items()
        if value is None and key not in previous.config
    ]
    if is_mode_omitted and metric in STANDARD_SCALARS:
        # Release 92ef98a also omits a task file's best_mode if that does not change.
        if previous.best_mode and previous.is_best_maximal != plan.spec.is_best_maximal:
            warnings.append(
                f"best_metric={metric!r} drops the previous metric's "
                f"best_mode={previous.best_mode!r}; to keep it, repeat the change with best_mode"
            )
    elif is_mode_omitted:
        warnings.append(
            f"best_metric={plan.spec.best_metric!r} keeps the previous metric's "
            f"best_mode={plan.spec.best_mode!r}; if that is wrong, change best_mode too"
        )
    if others:
        warnings.append(f"the keys that merged tasks share also change in {', '.join(others)}")
    if plan.earlier_update_count:
        warnings.append(
            f"version {plan.from_version} keeps {plan.earlier_update_count} updates that were made "
            "with the previous settings"
        )
    if evaluation_count := count_earlier_evaluations(task, plan.spec):
        if request.from_version is not None:
            raise LomaraError(
                "conflict",
                f"task {name!r} already has {evaluation_count} evaluations made with the current "
                "settings; submit its model as a new task, or omit from_version to keep them",
            )
        warnings.append(
            f"version 0 keeps {evaluation_count} evaluations that were made with the previous "
            "settings"
        )
    if ends_evaluation_early(call.state, task, plan):
        warnings.append(
            f"version {plan.from_version - 1} has evaluations that were made with the previous "
            "settings, so it gets no further one"
        )
    added_scalars = sorted(set(plan.spec.scalars) - set(previous.scalars))
    if added_scalars and plan.spec.max_versions == 0 and task.versions[-1].evaluation_count:
        warnings.append(
            f"version 0 gets no mean of {added_scalars}, because its earlier evaluations lack "
            "them; fork the task to evaluate it again"
        )
    if plan.unpublished_update_count:
        warnings.append(
            f"{plan.unpublished_update_count} acknowledged updates are too few for a version, and "
            "stay pending until the task is extended or deleted"
        )
    if plan.spec.max_versions != 0 and lacks_optimizer_state(task):
        warnings.append("the forked version has no optimizer state, so that starts at zero")
    if task.stop_version is not None and not is_stopping_changed(previous, plan.spec):
        warnings.append(
            "the task has stopped early; to continue it, change early_stopping_versions"
        )
    if task.status == "cancelled":
        warnings.append(f"the task is cancelled; continue it with `lomara task resume {name}`")
    elif task.status == "finished" and task.was_paused:
        warnings.append(
            f"the task was paused when it finished; once extended, continue it with "
            f"`lomara task resume {name}`"
        )
    return Change(
        [UpdateTask(name, request.changes, request.from_version)],
        name,
        f"from_version={plan.from_version} keys={sorted(request.changes)}",
        api.UpdateResponse(name, plan.from_version, warnings),
        is_response_stored=True,
    )


def _change_task(call: Call, action: TaskAction) -> Change:
    name = call.get_task().spec.name
    return Change([ChangeTask(name, action)], name)


def pause_task(call: Call) -> Change:
    return _change_task(call, "pause")


def resume_task(call: Call) -> Change:
    task, state = call.get_task(), call.state
    if incumbent := find_rejoinable_job(state, task):
        check_merged_header(state, incumbent, task.spec, task.info)
    jobs = filter(None, (state.jobs[task.job], incumbent))
    check_settings_size(task.spec.name, sum(measure_job_settings(state, job) for job in jobs))
    return _change_task(call, "resume")


def cancel_task(call: Call) -> Change:
    return _change_task(call, "cancel")


def delete_task(call: Call) -> Change:
    return _change_task(call, "delete")


def _set_weight(call: Call, kind: Literal["task", "tenant"], weight: float) -> Change:
    name = call.parameters[kind]
    return Change([SetWeight(kind, name, weight)], name, f"{weight=}")


def set_task_weight(call: Call) -> Change:
    call.get_task()
    return _set_weight(call, "task", call.decode_body(api.WeightRequest).weight)


def set_tenant_weight(call: Call) -> Change:
    request = call.decode_body(api.TenantWeightRequest)
    if not request.force:
        check_tenant_exists(call.state, call.parameters["tenant"])
    return _set_weight(call, "tenant", request.weight)


def list_families(call: Call) -> api.FamilyList:
    """A member sees its tenant's tasks, and those that consent to share a trunk with it."""
    members_by_family: defaultdict[str, dict[str, Task]] = defaultdict(dict)
    for name, task in call.state.tasks.items():
        tenants = (task.spec.tenant, *task.spec.merge_tenants)
        if task.spec.merge_family and any(can_access_tenant(call.identity, t) for t in tenants):
            members_by_family[task.spec.merge_family][name] = task
    return api.FamilyList(
        [
            _describe_family(call, name, related)
            for name, members in members_by_family.items()
            for related in _partition_by_tenants(members)
        ]
    )


def _partition_by_tenants(members: dict[str, Task]) -> list[dict[str, Task]]:
    """Tenants that no merge_tenants connects have separate families of one name."""
    owners = {task.spec.tenant for task in members.values()}
    components: list[set[str]] = []
    for task in members.values():
        tenants = owners & {task.spec.tenant, *task.spec.merge_tenants}
        connected = tenants.union(*(item for item in components if item & tenants))
        components = [item for item in components if not item & tenants] + [connected]
    return [
        {name: task for name, task in members.items() if task.spec.tenant in component}
        for component in components
    ]


def _list_splits(members: dict[str, Task]) -> list[api.Split]:
    """Each task of a job has its own copy of a split."""
    splits = {repr(split): split for task in members.values() for split in task.splits}
    return sorted(splits.values(), key=lambda split: split.wall_time or 0.0)


def _describe_family(call: Call, name: str, members: dict[str, Task]) -> api.FamilyStatus:
    jobs = {task.job: call.state.jobs[task.job] for task in members.values()}.values()
    measured = find_affinity(call.state, name, members)
    is_waiting = any(
        task.status in ("running", "paused") and is_waiting_for_members(call.state.jobs[task.job])
        for task in members.values()
    )
    return api.FamilyStatus(
        name=name,
        groups=[[task for task in job.tasks if task in members] for job in jobs],
        is_waiting=is_waiting,
        measuring=is_waiting or any(job.measure_affinity and len(job.tasks) > 1 for job in jobs),
        affinity_tasks=measured.tasks,
        affinity=measured.affinity,
        splits=_list_splits(members),
        tenants=sorted({task.spec.tenant for task in members.values()}),
    )


def split_family(call: Call) -> Change:
    family, groups = call.parameters["family"], call.decode_body(api.SplitRequest).groups
    for group in groups:
        for name in group:
            if call.get_task(name).spec.merge_family != family:
                raise LomaraError("invalid", f"task {name!r} is not in merge_family {family!r}")
    reason = f"{call.identity.role} {call.identity.name} requested it"
    task_names = tuple(name for group in groups for name in group)
    return Change([SplitJob(groups, reason)], family, f"{groups=}", task_names=task_names)


QUERIES: tuple[Query, ...] = (list_tasks, get_task, list_pending_leases, list_families)
ACTIONS: tuple[Action, ...] = (
    pause_task,
    resume_task,
    update_task,
    cancel_task,
    delete_task,
    set_task_weight,
    set_tenant_weight,
    split_family,
)
