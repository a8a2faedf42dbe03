"""Which tasks may share a trunk."""

from lomara.core.state import ClusterState, Family, Job, Task
from lomara.protocol.errors import LomaraError
from lomara.protocol.tasks import ModelInfo, TaskSpec

MAX_FAMILY_SIZE = 64
# One lease and one aggregation serve every member, so these keys cannot differ.
SHARED_KEYS = ("dataset", "trainer", "bundle", "optimizer", "encoding", "max_versions")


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
        if reason := _find_incompatibility(member, spec, info):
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
    if info.trunk_signature != member.info.trunk_signature:
        return (
            f"the names, shapes or dtypes of its trunk (the tensors outside head_tensors) "
            f"differ from those of task {other.name!r}"
        )
    return None


def forget_affinity(family: Family, task_name: str) -> None:
    """Drop a deleted task's measurements, which a later task of that name would show as its own."""
    indexes = [index for index, name in enumerate(family.tasks) if name != task_name]
    family.tasks = [family.tasks[index] for index in indexes]
    family.affinity = [[family.affinity[row][column] for column in indexes] for row in indexes]


def find_joinable_job(state: ClusterState, spec: TaskSpec) -> Job | None:
    """Return the family's job that has acknowledged no update yet.

    A later join would put other tasks' updates into the new task's trunk without listing them in
    its manifests, and would revoke work that the incumbents' shares depend on.
    """
    if spec.merge_family is None:
        return None
    for task in get_active_members(state, spec.merge_family):
        job = state.jobs[task.job]
        # A pending change of a shared key would not reach the new member.
        is_changing = any(state.tasks[name].pending_changes for name in job.tasks)
        is_unstarted = task.acknowledged_count == 0 and job.measure_affinity
        if task.status == "running" and is_unstarted and not is_changing:
            return job
    return None
