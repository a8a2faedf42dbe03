"""Administrative commands on tasks. Each validates first, so a refusal changes nothing."""

from msgspec.structs import replace

from lomara.core.blobs import add_blob, discard_blobs, is_referenceable
from lomara.core.cells.outbox import broadcast_setting
from lomara.core.commands import ChangeTask, SetWeight, SubmitTask
from lomara.core.compatibility import resumes_complete_tasks
from lomara.core.context import Context
from lomara.core.jobs.composition import create_job, remove_job, sort_by_submission, split_job
from lomara.core.jobs.demand import finish_if_complete, is_complete, refresh_demand
from lomara.core.jobs.families import (
    find_joinable_job,
    find_rejoinable_job,
    forget_affinity,
    get_active_members,
    has_started,
    list_shared_changes,
    validate_family_member,
)
from lomara.core.jobs.splits import record_split
from lomara.core.leases.lifecycle import get_job_leases, get_lease_jobs, revoke_lease
from lomara.core.rounds.sealing import advance_round
from lomara.core.state import ClusterState, Job, Task, Version
from lomara.core.tasks.bundles import check_bundle
from lomara.core.tasks.changes import reopen_round
from lomara.core.tasks.count_limits import check_active_count, check_submission_count
from lomara.core.tasks.frozen import (
    add_frozen_blob,
    find_task_key,
    get_frozen_key,
    release_frozen_blob,
)
from lomara.core.tasks.local_tensors import list_state_sources
from lomara.core.tasks.retention import list_versions, release_archives, release_version
from lomara.core.tasks.sites import apply_site_selection
from lomara.core.tasks.storage_quotas import check_submission_storage, check_task_storage
from lomara.protocol.errors import LomaraError
from lomara.protocol.merge_patches import is_same_spec
from lomara.protocol.tasks import TaskStatus

_STATUS_BY_ACTION: dict[str, TaskStatus] = {
    "pause": "paused",
    "resume": "running",
    "cancel": "cancelled",
}


def get_task(state: ClusterState, name: str) -> Task:
    if name not in state.tasks:
        raise LomaraError("not_found", f"task {name!r} does not exist")
    return state.tasks[name]


def submit_task(context: Context, command: SubmitTask) -> None:
    state, spec, model = context.state, command.spec, command.model
    if existing := state.tasks.get(spec.name):
        is_repeat = _is_repeated_submission(state, existing, command)
        if not is_repeat or existing.status in ("cancelled", "finished"):
            has_other_model = existing.initial_digest and not _is_same_model(existing, command)
            difference = ", with other tensors, ties or tensor order" if has_other_model else ""
            raise LomaraError(
                "conflict",
                f"task {spec.name!r} exists and is {existing.status}{difference}; "
                "choose another name, change it with `lomara task update`, or delete it",
            )
        discard_blobs(context, [model])
        _add_frozen_tensors(context, command)
        return
    check_submission_count(state)
    check_submission_storage(state, spec, command.info, model.size)
    if not all(is_referenceable(state, blob) for blob in (model, command.frozen) if blob):
        raise LomaraError(
            "unavailable", f"the initial model was not stored on {state.copy_count} nodes in time"
        )
    check_bundle(state, spec)
    validate_family_member(state, spec, command.info)
    info = replace(command.info, state_sources=list_state_sources(state, spec))

    incumbent = find_joinable_job(state, spec)
    _add_frozen_tensors(context, command)
    pulled = command.whole_model or model
    initial_version = Version(
        number=0,
        digest=pulled.digest,
        size=pulled.size,
        model_id=add_blob(state, model),
        manifest_id=None,
        update_count=0,
        due_time=state.time,
        publish_time=state.time,
        node=state.leader,
        job=spec.name,
        publish_wall_time=state.find_wall_time(),
    )
    if incumbent:  # Before the task exists: a lease may have a deleted member of the same name.
        _revoke_leases(context, incumbent)
    task = state.tasks[spec.name] = Task(
        spec, info, "running", "", state.time, [initial_version], id=command.task_id
    )
    task.initial_digest = pulled.digest
    if incumbent:
        task.pending_changes = list_shared_changes(state.tasks[incumbent.tasks[0]])
    _join_job(context, task, incumbent)
    if spec.merge_family is not None:
        # A submission without an ID is from an old log, whose outcome must not change.
        if command.task_id:
            forget_affinity(state, spec.merge_family, spec.name)
        start_complete_family(context, spec.merge_family)


def _add_frozen_tensors(context: Context, command: SubmitTask) -> None:
    """Any submission of the same tensors also repairs the tenant's tasks that have lost them."""
    if command.frozen is None or command.info.frozen is None:
        return
    key = get_frozen_key(command.spec.tenant, command.info.frozen.sha256)
    if add_frozen_blob(context, key, command.frozen):
        for job in context.state.jobs.values():
            if find_task_key(context.state.tasks[job.tasks[0]]) == key:
                refresh_demand(context, job, changed=True)


def _join_job(context: Context, task: Task, incumbent: Job | None) -> None:
    """Create the job of `task` and the members of `incumbent`, whose leases are revoked."""
    task_names = (*(incumbent.tasks if incumbent else ()), task.spec.name)
    job = create_job(context.state, sort_by_submission(context.state, task_names))
    job.measure_affinity = task.spec.merge_family is not None
    if incumbent:
        # A box gets no second lease of a task before it has released the revoked one.
        job.leases = dict(incumbent.leases)
        remove_job(context, incumbent)
    apply_site_selection(context, job)
    refresh_demand(context, job, changed=True)


def _is_repeated_submission(state: ClusterState, task: Task, command: SubmitTask) -> bool:
    spec = command.spec
    if spec.weight == task.initial_weight:
        spec = replace(spec, weight=task.spec.weight)
    return _is_same_model(task, command) and is_same_spec(task.spec, spec)


def _is_same_model(task: Task, command: SubmitTask) -> bool:
    if task.info.content_digest:
        return task.info.content_digest == command.info.content_digest
    return task.initial_digest in (command.model.digest, *command.info.earlier_digests)


def start_complete_family(context: Context, family: str) -> None:
    """A job waits for members to be submitted, not for those that are in another job."""
    members = get_active_members(context.state, family)
    member_count = len(members)
    # A member that has trained shows that the family has reached its merge_size.
    reached_sizes = [x.spec.merge_size for x in members if has_started(x)]
    member_count = max([member_count, *reached_sizes])
    # A cancelled member must not wait once it resumes.
    members = [x for x in context.state.tasks.values() if x.spec.merge_family == family]
    for job in (context.state.jobs[member.job] for member in members):
        if len(job.tasks) < job.spec.merge_size <= member_count:
            job.spec = replace(job.spec, merge_size=1)
            refresh_demand(context, job, changed=True)


def _revoke_leases(context: Context, job: Job) -> None:
    for lease in get_job_leases(context.state, job):
        revoke_lease(context, lease)


def change_task(context: Context, command: ChangeTask) -> None:
    task = get_task(context.state, command.task)
    if command.action == "delete":
        _delete_task(context, task)
        return
    status = _STATUS_BY_ACTION[command.action]
    if task.status == status:
        return
    job = context.state.jobs[task.job]
    if task.status in ("cancelled", "finished"):
        _check_resumable(context.state, task, job, command.action)
        check_active_count(context.state)
        check_task_storage(context.state, task, is_active=True)
        reopen_round(context.state, job)
    incumbent = find_rejoinable_job(context.state, task) if status == "running" else None
    task.status = status
    # Its last evaluation may have followed its cancellation.
    finish_if_complete(context.state, task, job)
    if len(job.tasks) > 1 and status != "running":
        groups = _isolate_task([list(job.tasks)], command.task)
        record_split(context.state, job, groups, f"task {command.task} was {status}")
        split_job(context, job, groups)
    elif incumbent:
        _revoke_leases(context, incumbent)
        remove_job(context, job)
        _join_job(context, task, incumbent)
    else:
        refresh_demand(context, job, changed=True)
        advance_round(context, job)
    if status == "running" and task.spec.merge_family is not None:
        start_complete_family(context, task.spec.merge_family)


def _check_resumable(state: ClusterState, task: Task, job: Job, action: str) -> None:
    name, latest = task.spec.name, task.versions[-1].number
    message = f"cannot {action} task {name!r}: it is {task.status}"
    if action != "resume":
        raise LomaraError("conflict", message)
    is_evaluated = task.spec.evaluation_box_count > 0 and resumes_complete_tasks(state)
    if task.status == "cancelled" and is_evaluated and latest > 0 and is_complete(task, job):
        return  # It becomes finished, and a finished task gets its missing evaluations.
    if task.info.privacy and task.info.privacy.last_version == latest:
        raise LomaraError("conflict", f"{message}, and has spent its privacy budget")
    if task.stop_version == latest:
        raise LomaraError(
            "conflict",
            f"{message}, and has stopped early at version {latest}; continue it with "
            f"`lomara task update {name} early_stopping_versions=NUMBER`",
        )
    if task.status == "finished" or 0 < latest == job.spec.max_versions:
        raise LomaraError(
            "conflict",
            f"{message} at max_versions={latest}; "
            f"extend it with `lomara task update {name} max_versions=NUMBER`",
        )


def _isolate_task(groups: list[list[str]], name: str) -> list[list[str]]:
    others = [[task for task in group if task != name] for group in groups]
    return [group for group in others if group] + [[name]]


def _delete_task(context: Context, task: Task) -> None:
    state, name = context.state, task.spec.name
    if task.status not in ("cancelled", "finished"):
        raise LomaraError("conflict", f"task {name!r} is {task.status}; cancel it first")
    if len(state.jobs[task.job].tasks) > 1:
        job = state.jobs[task.job]
        groups = _isolate_task([list(job.tasks)], name)
        record_split(state, job, groups, f"task {name} was deleted")
        split_job(context, job, groups)
    remove_task(context, task)


def remove_task(context: Context, task: Task) -> None:
    """Remove a task that is alone in its job."""
    state, name = context.state, task.spec.name
    job = state.jobs[task.job]
    for lease in get_job_leases(state, job):
        if len(get_lease_jobs(state, lease)) == 1:
            revoke_lease(context, lease)
    remove_job(context, job)
    for version in list_versions(task):
        release_version(context, version)
    release_archives(context, task, task.archives)
    del state.tasks[name]
    if state.active_cells:
        context.deleted_tasks.append(name)
    release_frozen_blob(context, task)
    family = task.spec.merge_family
    if family:
        forget_affinity(state, family, name)
    if family and all(other.spec.merge_family != family for other in state.tasks.values()):
        state.families.pop(family, None)


def set_weight(context: Context, command: SetWeight) -> None:
    if command.kind == "tenant":
        context.state.tenant_weights[command.name] = command.weight
        broadcast_setting(context.state, command)
    else:
        task = get_task(context.state, command.name)
        if task.initial_weight is None:
            task.initial_weight = task.spec.weight
        task.spec = replace(task.spec, weight=command.weight)
        context.mark_job(context.state.jobs[task.job])
    context.observer.on_weights_changed()


def request_split(context: Context, groups: list[list[str]], reason: str, is_final: bool) -> None:
    state = context.state
    if not groups or not all(groups):
        raise LomaraError("invalid", f"{groups=} must be a list of non-empty groups")
    job = state.jobs[get_task(state, groups[0][0]).job]
    if sorted(task for group in groups for task in group) != sorted(job.tasks):
        raise LomaraError("invalid", f"{groups=} must name each of {list(job.tasks)} exactly once")
    record_split(state, job, groups, reason)
    job.measure_affinity &= not is_final
    job.summaries = []
    context.mark_job(job)
    if len(groups) > 1:
        split_job(context, job, groups)
    else:
        refresh_demand(context, job)
