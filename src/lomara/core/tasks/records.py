"""The permanent record of which tasks ran at which sites, with which spec."""

from collections.abc import Collection

from msgspec.structs import replace

from lomara.core.site_state import SiteUse, TaskRecord, get_record_key
from lomara.core.state import ClusterState, Lease, Task
from lomara.protocol.merge_patches import is_same_spec


def get_records(state: ClusterState, task: Task) -> list[TaskRecord]:
    """Return one record for each spec with which the task was leased, oldest first."""
    return state.task_records.get(get_record_key(task.spec.name, task.id), [])


def is_current_record(record: TaskRecord, task: Task) -> bool:
    """A weight changes nothing that a site sees."""
    if record.spec is task.spec:
        return True
    spec = replace(record.spec, weight=task.spec.weight)
    return is_same_spec(spec, task.spec)


def record_lease(state: ClusterState, task: Task, site: str) -> int:
    """Return the index of the task's record that counts the lease."""
    records = state.task_records.setdefault(get_record_key(task.spec.name, task.id), [])
    if not records or not is_current_record(records[-1], task):
        records.append(TaskRecord(task.spec))
    record, wall_time = records[-1], state.wall_time
    record.spec = task.spec
    use = record.sites.get(site) or record.sites.setdefault(site, SiteUse(0, 0, wall_time, None))
    use.lease_count += 1
    use.last_wall_time = wall_time
    return len(records) - 1


def get_lease_record(state: ClusterState, lease: Lease, task: Task) -> TaskRecord:
    """A lease that preceded the records belongs to the first one."""
    indexes = lease.record_indexes
    return get_records(state, task)[indexes[lease.tasks.index(task.spec.name)] if indexes else 0]


def list_lease_records(state: ClusterState, lease: Lease) -> list[TaskRecord]:
    """Return the record of each of the lease's tasks, which may have been deleted."""
    if len(lease.record_indexes) == len(lease.task_ids) == 1:  # A fifth of the general case's cost.
        key = get_record_key(lease.tasks[0], lease.task_ids[0])
        return [state.task_records[key][lease.record_indexes[0]]]
    indexes = lease.record_indexes or (0,) * len(lease.tasks)
    return [
        state.task_records[get_record_key(name, task_id)][index]
        for (name, task_id), index in zip(lease.task_keys, indexes, strict=True)
    ]


def record_update(record: TaskRecord, site: str, earlier_tenants: Collection[str]) -> None:
    """earlier_tenants are those of the merged tasks whose records already count this update."""
    use = record.sites.get(site) or record.sites.setdefault(site, SiteUse(1, 0, None, None))
    use.update_count += 1
    use.shared_update_count += bool(earlier_tenants)
    use.tenant_shared_update_count += record.spec.tenant in earlier_tenants
