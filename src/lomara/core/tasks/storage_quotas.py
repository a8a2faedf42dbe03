"""A tenant's storage quota, in bytes of one copy.

It bounds what the tenant's tasks can come to keep, not what they have now. So it refuses requests,
and never stops a round or deletes a version.
"""

from collections import Counter, deque
from collections.abc import Iterable, Iterator, Mapping

from lomara.core.compatibility import tracks_key_effects
from lomara.core.evaluations.ranking import MAX_RANKING_COUNT, get_ranking
from lomara.core.state import ClusterState, Task
from lomara.core.tasks.frozen import get_frozen_key
from lomara.protocol.api import TaskChange
from lomara.protocol.errors import LomaraError
from lomara.protocol.key_effects import Effect, list_keys
from lomara.protocol.merge_patches import apply_change
from lomara.protocol.tasks import MOMENT_NAMES, ModelInfo, TaskSpec


def _count_models(spec: TaskSpec, pinned_count: int, ranking_count: int = 1) -> int:
    count = spec.retain_versions + pinned_count + ranking_count * (spec.best_metric is not None)
    return count if spec.max_versions is None else min(count, spec.max_versions + 1)


def _count_optimizer_bytes(spec: TaskSpec, info: ModelInfo) -> int:
    return len(MOMENT_NAMES[spec.optimizer.name]) * 4 * info.parameter_count  # In float32.


def _list_specs(task: Task, added_changes: Iterable[TaskChange] = ()) -> list[TaskSpec]:
    specs = [task.spec]
    for change in sorted([*task.pending_changes, *added_changes], key=lambda x: x.from_version):
        specs.append(apply_change(specs[-1], change))
    return specs


def compute_task_bytes(
    state: ClusterState,
    task: Task,
    is_active: bool,
    added_specs: Iterable[TaskSpec] = (),
    added_pin_count: int = 0,
) -> int:
    """An ended task counts with the models that it has."""
    versions, specs = task.kept_versions + task.versions, [*_list_specs(task), *added_specs]
    model_count = sum(version.model_id is not None for version in versions)
    if is_active:
        pinned_count = sum(version.is_pinned for version in versions) + added_pin_count
        ranking_count = 1
        if tracks_key_effects(state):  # The best version of each stays.
            rankings = {*task.rankings, *filter(None, map(get_ranking, specs))}
            ranking_count = min(len(rankings), MAX_RANKING_COUNT)
        counts = (_count_models(spec, pinned_count, ranking_count) for spec in specs)
        model_count = max(model_count, *counts)
    optimizer_bytes = max(_count_optimizer_bytes(spec, task.info) for spec in specs)
    return model_count * (task.stored_size + optimizer_bytes)  # Each version keeps its state.


def compute_reserved_bytes(state: ClusterState, tenant: str | None = None) -> Counter[str]:
    """Return the bytes by tenant: of all, or only of `tenant`."""
    totals = Counter[str]()
    deque(add_reserved_bytes(totals, state, tenant), maxlen=0)
    return totals


def add_reserved_bytes(
    totals: Counter[str], state: ClusterState, tenant: str | None = None
) -> Iterator[None]:
    """Like compute_reserved_bytes, with one step for each task."""
    frozen_keys = set()
    for task in [x for x in state.tasks.values() if tenant in (None, x.spec.tenant)]:
        totals[name := task.spec.tenant] += compute_task_bytes(state, task, not task.has_ended)
        if (frozen := task.info.frozen) and (name, frozen.sha256) not in frozen_keys:
            frozen_keys.add((name, frozen.sha256))
            totals[name] += frozen.size
        yield
    for bundle in state.bundles.values():
        for name in bundle.tenants:
            if tenant in (None, name):
                totals[name] += state.get_stored_blob(bundle.blob_id).size


def _format_megabytes(byte_count: int) -> str:
    return f"{byte_count / 1e6:,.6g} MB" if byte_count < 1e9 else f"{byte_count / 1e9:,.6g} GB"


def check_storage_growth(state: ClusterState, tenant: str, added_bytes: int) -> None:
    """A tenant that is over a lowered quota may still do whatever adds nothing."""
    if (quota_bytes := state.storage_quotas.get(tenant)) is None or added_bytes <= 0:
        return
    reserved_bytes = compute_reserved_bytes(state, tenant)[tenant]
    if reserved_bytes + added_bytes > quota_bytes:
        raise LomaraError(
            "too_large",
            f"this needs {_format_megabytes(added_bytes)}, but tenant {tenant!r} has reserved "
            f"{_format_megabytes(reserved_bytes)} of its storage quota of "
            f"{_format_megabytes(quota_bytes)}. Lower retain_versions, unpin versions, delete "
            "ended tasks, or ask an operator to raise the quota",
        )


def check_submission_storage(
    state: ClusterState, spec: TaskSpec, info: ModelInfo, model_bytes: int
) -> None:
    added_bytes = _count_models(spec, 0) * (model_bytes + _count_optimizer_bytes(spec, info))
    frozen = info.frozen
    if frozen and get_frozen_key(spec.tenant, frozen.sha256) not in state.frozen_blob_ids:
        added_bytes += frozen.size
    check_storage_growth(state, spec.tenant, added_bytes)


def check_task_storage(
    state: ClusterState, task: Task, is_active: bool, added_pin_count: int = 0
) -> None:
    """Call before a pin or a resumption, with what the task will be after it."""
    if task.spec.tenant in state.storage_quotas:
        new_bytes = compute_task_bytes(state, task, is_active, (), added_pin_count)
        added_bytes = new_bytes - compute_task_bytes(state, task, not task.has_ended)
        check_storage_growth(state, task.spec.tenant, added_bytes)


def check_change_storage(state: ClusterState, changes: Mapping[str, TaskChange]) -> None:
    """`changes` is by task. The members of a merged job change a shared key together."""
    added_bytes = Counter[str]()
    for name, change in changes.items():
        task = state.tasks[name]
        if task.spec.tenant in state.storage_quotas:
            specs = _list_specs(task, [change])
            is_continued = task.stop_version is not None and tracks_key_effects(state)
            keys = list_keys(Effect.STOPPING) if is_continued else ("max_versions",)
            is_extended = task.status == "finished" and not change.changes.keys().isdisjoint(keys)
            new_bytes = compute_task_bytes(state, task, is_extended or not task.has_ended, specs)
            added_bytes[task.spec.tenant] += new_bytes - compute_task_bytes(
                state, task, not task.has_ended
            )
    for tenant, byte_count in added_bytes.items():
        check_storage_growth(state, tenant, byte_count)
