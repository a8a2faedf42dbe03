"""Which earlier tasks' local tensors a task may continue from. Each box checks that again."""

from msgspec.structs import replace

from lomara.core.state import ClusterState, Lease
from lomara.protocol.box import Capacity
from lomara.protocol.eligibility import is_withdrawn
from lomara.protocol.errors import LomaraError
from lomara.protocol.link import LeaseTerms
from lomara.protocol.local_tensors import MAX_SOURCE_COUNT, LocalTensors
from lomara.protocol.tasks import TaskSpec


def list_state_sources(state: ClusterState, spec: TaskSpec) -> tuple[tuple[str, str], ...]:
    """Return ModelInfo.state_sources of a new task, or refuse its `state_from`."""
    if spec.state_from is None:
        return ()
    source = state.tasks.get(spec.state_from)
    if source is None or source.spec.tenant != spec.tenant:
        reason = f"tenant {spec.tenant!r} has no such task"
    elif source.spec.dataset != spec.dataset:
        reason = f"that task has dataset {source.spec.dataset!r}; expected {spec.dataset!r}"
    elif not source.spec.local_tensors:
        reason = "that task has no local_tensors"
    elif source.spec.privacy and not spec.privacy:
        reason = "its local tensors have no noise, so only another task with [privacy] may use them"
    else:
        return ((spec.state_from, source.id), *source.info.state_sources)[:MAX_SOURCE_COUNT]
    raise LomaraError("invalid", f"task {spec.name!r}: state_from={spec.state_from!r}: {reason}")


def describe_local_tensors(
    state: ClusterState, lease: Lease, spec: TaskSpec
) -> LocalTensors | None:
    if not spec.local_tensors:
        return None
    sources, ended_ids = _get_sources(state, lease), list_ended_sources(state, lease)
    requires_source = bool(sources) and spec.max_versions == 0
    return LocalTensors(spec.local_tensors, sources, requires_source, ended_ids)


def _get_sources(state: ClusterState, lease: Lease) -> tuple[tuple[str, str], ...]:
    return next((task.info.state_sources for task in state.find_tasks(lease.task_keys)), ())


def list_ended_sources(state: ClusterState, lease: Lease) -> tuple[str, ...]:
    """Return the IDs of the lease's sources that have ended or are deleted."""
    sources = _get_sources(state, lease)
    active_ids = {task.id for task in state.find_tasks(sources) if not task.has_ended}
    return tuple(task_id for _, task_id in sources if task_id not in active_ids)


def has_withdrawn_source(terms: LeaseTerms, capacity: Capacity) -> bool:
    """Eligibility covers only the task of `state_from`, not those from which that one continues."""
    if terms.local is None or not capacity.withdrawals:
        return False
    return is_withdrawn(capacity, terms.tenants, [task for task, _ in terms.local.sources])


def remove_sources(terms: LeaseTerms) -> LeaseTerms:
    """Remove all sources, since the values of a later one derive from those of an earlier one."""
    assert terms.local is not None
    return replace(terms, local=replace(terms.local, sources=(), ended_source_ids=()))
