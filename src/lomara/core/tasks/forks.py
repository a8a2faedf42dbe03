"""A fork: a new task whose version 0 is a version of its parent, with that optimizer state.

Every version of a private task costs the same, so its budget is a number of versions. A fork takes
its own from its parent's for good, and so all tasks of one origin never exceed that origin's.
"""

from itertools import accumulate

from msgspec.structs import replace

from lomara.core.blobs import retain_blob
from lomara.core.commands import ForkTask
from lomara.core.compatibility import tracks_key_effects
from lomara.core.context import Context
from lomara.core.jobs.composition import create_job
from lomara.core.jobs.demand import refresh_demand
from lomara.core.site_state import get_record_key
from lomara.core.state import ClusterState, Task, Version
from lomara.core.tasks.administration import get_task
from lomara.core.tasks.bundles import check_bundle
from lomara.core.tasks.count_limits import check_submission_count
from lomara.core.tasks.ending import apply_last_version, find_earliest_end
from lomara.core.tasks.local_tensors import list_state_sources
from lomara.core.tasks.retention import get_retained_version
from lomara.core.tasks.sites import apply_site_selection
from lomara.core.tasks.storage_quotas import check_submission_storage
from lomara.core.updates.limits import find_version_norm
from lomara.protocol.api import Parent
from lomara.protocol.errors import LomaraError
from lomara.protocol.merge_patches import (
    Patch,
    apply_change,
    apply_patch,
    find_earlier_spec,
    is_same_spec,
)
from lomara.protocol.tasks import MOMENT_NAMES, TaskSpec

_FREE_KEYS = ("dataset", "arrays", "weight", "state_from")  # They are fixed only within one task.


def create_fork_spec(parent: Task, name: str, changes: Patch) -> TaskSpec:
    """A fork is in no merge family, whose members must start together."""
    spec = replace(parent.spec, name=name, merge_family=None, merge_size=1, merge_tenants=())
    has_state = spec.local_tensors and changes.get("dataset", spec.dataset) == spec.dataset
    spec = replace(spec, state_from=parent.spec.name if has_state else None)
    return apply_patch(spec, changes, _FREE_KEYS)


def get_origin(task: Task) -> str:
    return task.parent.origin if task.parent else get_record_key(task.spec.name, task.id)


def count_spent_versions(state: ClusterState, task: Task) -> int:
    """Return how many of its origin's private versions no task can publish any more.

    They include those that a deleted task had left, and those that a restore may have lost.
    """
    assert task.info.privacy is not None
    unspent_count = sum(
        other.info.privacy.last_version - other.versions[-1].number
        for other in state.tasks.values()
        if other.info.privacy and get_origin(other) == get_origin(task)
    )
    return task.info.privacy.epsilons[-1][0] - unspent_count


def fork_task(context: Context, command: ForkTask) -> None:
    state, spec = context.state, command.spec
    parent = get_task(state, command.parent)
    if existing := state.tasks.get(spec.name):
        _check_repetition(state, existing, parent, command)
        return
    source = get_retained_version(parent, command.version)
    if source.model_id in state.unreadable_blob_ids:
        raise LomaraError(
            "unavailable", f"no live node can read version {source.number} of {command.parent!r}"
        )
    check_submission_count(state)
    check_bundle(state, spec)
    state_id = _find_optimizer_state(state, parent, source, command)
    info = replace(parent.info, content_digest="", earlier_digests=(), warnings=())
    info.norm = find_version_norm(state, parent, source)
    info.state_sources = list_state_sources(state, spec)
    check_submission_storage(state, spec, info, parent.stored_size)
    if budget := parent.info.privacy:
        count = _check_budget(state, parent, spec)
        info.privacy = replace(budget, last_version=count)
        parent.info = replace(
            parent.info, privacy=replace(budget, last_version=budget.last_version - count)
        )
        apply_last_version(context, parent)
    version = Version(
        number=0,
        digest=source.digest,
        size=source.size,
        model_id=source.model_id,
        manifest_id=None,
        update_count=0,
        due_time=state.time,
        publish_time=state.time,
        node=state.leader,
        job=spec.name,
        publish_wall_time=state.find_wall_time(),
        optimizer_state_id=state_id,
        recent_staleness=source.recent_staleness if state_id else 0.0,
    )
    task = Task(spec, info, "running", "", state.time, [version], id=command.task_id)
    offset = source.number + (parent.parent.version_offset if parent.parent else 0)
    task.parent = Parent(command.parent, parent.id, source.number, offset, get_origin(parent))
    task.is_optimizer_reset = command.reset_optimizer and tracks_key_effects(state)
    task.initial_digest, state.tasks[spec.name] = source.digest, task
    job = create_job(state, [spec.name])
    job.optimizer_state_id, job.recent_staleness = state_id, version.recent_staleness
    for blob_id in (version.model_id, version.optimizer_state_id, job.optimizer_state_id):
        retain_blob(state, blob_id)
    apply_site_selection(context, job)
    refresh_demand(context, job, changed=True)


def _check_repetition(state: ClusterState, existing: Task, parent: Task, command: ForkTask) -> None:
    source = existing.parent and (
        existing.parent.task,
        existing.parent.task_id,
        existing.parent.version,
    )
    is_same = source == (command.parent, parent.id, command.version)
    if tracks_key_effects(state) and MOMENT_NAMES[command.spec.optimizer.name]:
        is_same &= existing.is_optimizer_reset == command.reset_optimizer
    if existing.has_ended or not (is_same and is_same_spec(existing.spec, command.spec)):
        raise LomaraError(
            "conflict",
            f"task {command.spec.name!r} exists and is {existing.status}; choose another name",
        )


def _find_optimizer_state(
    state: ClusterState, parent: Task, source: Version, command: ForkTask
) -> str | None:
    """Return None if the fork starts at zero, as it does with another optimizer."""
    name, only_evaluates = command.spec.optimizer.name, command.spec.max_versions == 0
    if command.reset_optimizer or not MOMENT_NAMES[name]:
        return None
    if only_evaluates and not tracks_key_effects(state):
        return None
    state_id, job = source.optimizer_state_id, state.jobs[parent.job]
    is_own_latest = source is parent.versions[-1] and len(job.optimizer_members) == 1
    may_have_moments = MOMENT_NAMES[parent.spec.optimizer.name] or not tracks_key_effects(state)
    if state_id is None and is_own_latest and may_have_moments:  # An earlier release made it.
        state_id = job.optimizer_state_id
    if state_id is not None and state_id not in state.unreadable_blob_ids:
        return state_id
    source_spec, unknown_keys = parent.spec, list[str]()
    if tracks_key_effects(state):
        source_spec, unknown_keys = find_earlier_spec(parent.spec, parent.changes, source.number)
    has_no_state = source.number == 0 or name != source_spec.optimizer.name
    if only_evaluates or (state_id is None and has_no_state):  # See lacks_optimizer_state.
        return None
    causes = "merged, recovered or made by an earlier release"
    if "optimizer" in unknown_keys or not tracks_key_effects(state):
        causes = f"trained with another optimizer, {causes}"
    raise LomaraError(
        "conflict",
        f"version {source.number} of task {command.parent!r} has no readable {name} state of its "
        f"own: it was {causes}. Pass --reset-optimizer to start that state at zero",
    )


def lacks_optimizer_state(task: Task) -> bool:
    """Whether the task is a fork that has only evaluated, and would silently start at zero."""
    return bool(
        task.parent
        and task.parent.version_offset
        and task.spec.max_versions == 0
        and MOMENT_NAMES[task.spec.optimizer.name]
        and not (task.is_optimizer_reset or task.versions[-1].optimizer_state_id)
    )


def _check_budget(state: ClusterState, parent: Task, spec: TaskSpec) -> int:
    """Return the number of versions that the fork takes from its parent's budget."""
    budget, name = parent.info.privacy, parent.spec.name
    assert budget is not None
    spent_count = needed_count = find_earliest_end(state, state.jobs[parent.job])
    if not parent.has_ended:
        specs = accumulate(parent.pending_changes, apply_change, initial=parent.spec)
        needed_count = max(spent_count, *(item.max_versions or 0 for item in specs))
    free_count = max(0, budget.last_version - needed_count)
    if spec.max_versions is not None and 0 < spec.max_versions <= free_count:
        return spec.max_versions
    advice = f"; set max_versions to 1 to {free_count}" if free_count else ""
    if needed_count > spent_count:
        advice += (
            f"; {name!r} reserves {min(needed_count, budget.last_version) - spent_count} further "
            "ones until you cancel it or lower its max_versions"
        )
    raise LomaraError(
        "conflict",
        f"a fork shares the privacy budget of task {name!r}, which has {free_count} free versions, "
        f"but the fork has max_versions={spec.max_versions}{advice}",
    )
