"""Which tasks may share a trunk."""

from collections.abc import Container

from msgspec.structs import replace

from lomara.core.context import Context
from lomara.core.jobs.demand import is_waiting_for_members
from lomara.core.leases.shared import iterate_shared_leases
from lomara.core.state import ClusterState, Family, Job, Task
from lomara.protocol.api import TaskChange
from lomara.protocol.errors import LomaraError
from lomara.protocol.tasks import ModelInfo, TaskSpec

MAX_FAMILY_SIZE = 64
# Real seconds for which a family's new job takes further members, in a cluster of several cells.
JOIN_SECONDS = 5.0
# One lease and one aggregation serve every member, so these keys cannot differ.
SHARED_KEYS = (
    "dataset",
    "trainer",
    "bundle",
    "optimizer",
    "encoding",
    "bits_per_parameter",
    "max_versions",
    "sites",
)


def get_active_members(state: ClusterState, family: str) -> list[Task]:
    return [
        task
        for task in state.tasks.values()
        if task.spec.merge_family == family and task.status in ("running", "paused")
    ]


def validate_family_member(state: ClusterState, spec: TaskSpec, info: ModelInfo) -> None:
    if spec.merge_family is None:
        return
    members = get_active_members(state, spec.merge_family)
    if len(members) >= MAX_FAMILY_SIZE:
        raise LomaraError(
            "too_large", f"merge_family {spec.merge_family!r} has {MAX_FAMILY_SIZE} tasks"
        )
    for member in members:
        reason = _find_incompatibility(member, spec, info)
        is_foreign = member.spec.tenant != spec.tenant
        if (
            not reason
            and is_foreign
            and _is_joinable(state, member)
            and list_shared_changes(member)
        ):
            reason = f"task {member.spec.name!r} has a pending change of one of {SHARED_KEYS}"
        if reason:
            raise LomaraError(
                "conflict",
                f"task {spec.name!r} cannot join merge_family {spec.merge_family!r}: {reason}",
            )


def _find_incompatibility(member: Task, spec: TaskSpec, info: ModelInfo) -> str | None:
    other = member.spec
    # Consent comes first: the later reasons reveal the other tenant's settings.
    for sharer, recipient in ((spec, other), (other, spec)):
        if sharer.tenant != recipient.tenant and recipient.tenant not in sharer.merge_tenants:
            return (
                f"a shared trunk carries information between tenants, and tenant "
                f"{sharer.tenant!r} has not listed {recipient.tenant!r} in merge_tenants"
            )
    for key in SHARED_KEYS:
        value, expected = getattr(spec, key), getattr(other, key)
        if value != expected:
            return f"its {key} is {value!r}, but task {other.name!r} has {expected!r}"
    if (info.frozen and info.frozen.sha256) != (member.info.frozen and member.info.frozen.sha256):
        return f"the names or values of its frozen_tensors differ from those of task {other.name!r}"
    if info.trunk_signature != member.info.trunk_signature:
        return (
            f"the names, shapes or dtypes of its trunk (the tensors outside head_tensors) "
            f"differ from those of task {other.name!r}"
        )
    return None


def record_affinity(state: ClusterState, job: Job, affinity: list[list[float]]) -> None:
    """Unrelated tenants may use one family name, so the key also has the job's tenants."""
    assert job.spec.merge_family is not None
    key = "/".join([job.spec.merge_family, *sorted(set(job.tenants))])
    state.families.pop(key, None)  # The latest measurement is the last item.
    state.families[key] = Family(list(job.tasks), affinity)


def _list_affinities(state: ClusterState, family: str) -> list[tuple[str, Family]]:
    return [item for item in state.families.items() if item[0].partition("/")[0] == family]


def find_affinity(state: ClusterState, family: str, task_names: Container[str]) -> Family:
    """Return these tasks' part of the latest measurement that has any of them."""
    for _, measured in reversed(_list_affinities(state, family)):
        if (selected := _select_affinity(measured, task_names)).tasks:
            return selected
    return Family([], [])


def _select_affinity(measured: Family, task_names: Container[str]) -> Family:
    indexes = [index for index, name in enumerate(measured.tasks) if name in task_names]
    return Family(
        [measured.tasks[index] for index in indexes],
        [[measured.affinity[row][column] for column in indexes] for row in indexes],
    )


def forget_affinity(state: ClusterState, family: str, task_name: str) -> None:
    """Drop a deleted task's measurements, which a later task of that name would show as its own."""
    for key, measured in _list_affinities(state, family):
        state.families[key] = _select_affinity(measured, set(measured.tasks) - {task_name})
        if not state.families[key].tasks:
            del state.families[key]


def list_shared_changes(task: Task) -> list[TaskChange]:
    """Return the pending changes of SHARED_KEYS, which every member of the task's job has."""
    return [
        replace(change, changes=shared)
        for change in task.pending_changes
        if (shared := {key: value for key, value in change.changes.items() if key in SHARED_KEYS})
    ]


def has_started(task: Task) -> bool:
    """Whether any cell may have acknowledged an update of a family's member."""
    return task.acknowledged_count > 0 or task.is_released


def is_withheld(state: ClusterState, job: Job) -> bool:
    """A join replaces the job's round, so no other cell trains it while a member may join."""
    return job.spec.merge_family is not None and not state.tasks[job.tasks[0]].is_released


def release_family(context: Context, job: Job) -> None:
    """Let the other cells train the job once it has started, or has waited for JOIN_SECONDS."""
    state = context.state
    if not (state.is_root and is_withheld(state, job) and job.demand == "train"):
        return
    is_open = _is_unstarted(state, state.tasks[job.tasks[0]])
    if not is_open or job.demand_time <= state.get_time_after(-JOIN_SECONDS):
        for name in job.tasks:
            state.tasks[name].is_released = True
        context.mark_job(job)


def _is_unstarted(state: ClusterState, task: Task) -> bool:
    return not has_started(task) and state.jobs[task.job].measure_affinity


def _is_joinable(state: ClusterState, task: Task) -> bool:
    """A join revokes the job's leases, so it is refused while another group awaits one of them."""
    if task.status != "running" or not _is_unstarted(state, task):
        return False
    return next(iterate_shared_leases(state, state.jobs[task.job]), None) is None


def find_rejoinable_job(state: ClusterState, task: Task) -> Job | None:
    """Return the job that waits for members and can take this paused or cancelled task."""
    if task.spec.merge_family is None or task.status == "running" or not _is_unstarted(state, task):
        return None
    if state.jobs[task.job].leases:
        return None  # Its boxes may hold leases of both jobs, and a job has one for each box.
    for member in get_active_members(state, task.spec.merge_family):
        job = state.jobs[member.job]
        own, other = (
            [(x.from_version, x.changes) for x in list_shared_changes(item)]
            for item in (task, member)
        )
        if (
            _is_joinable(state, member)
            and is_waiting_for_members(job)
            and own == other
            and not any(
                _find_incompatibility(state.tasks[x], task.spec, task.info) for x in job.tasks
            )
        ):
            return job
    return None


def find_joinable_job(state: ClusterState, spec: TaskSpec) -> Job | None:
    """Return the family's job that has acknowledged no update yet.

    A later join would put other tasks' updates into the new task's trunk without listing them in
    its manifests, and would revoke work that the incumbents' shares depend on.
    """
    if spec.merge_family is None:
        return None
    for task in get_active_members(state, spec.merge_family):
        job = state.jobs[task.job]
        if _is_joinable(state, task):
            return job
    return None
