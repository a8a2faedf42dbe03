"""Creating, composing, splitting and removing jobs."""

import copy
from collections.abc import Iterable, Sequence
from functools import cache
from itertools import chain, compress
from operator import attrgetter
from typing import Literal, TypeVar

from msgspec.structs import replace

from lomara.core.blobs import add_blob, discard_blobs, is_referenceable, release_blob, retain_blob
from lomara.core.cells.state import Quota
from lomara.core.context import Context
from lomara.core.jobs.demand import is_waiting_for_members, refresh_demand
from lomara.core.jobs.families import has_started
from lomara.core.jobs.keyframes import add_keyframe, needs_keyframe
from lomara.core.jobs.patches import drop_patches
from lomara.core.jobs.quantization import (
    combine_quantized_sizes,
    estimate_job_sizes,
    refresh_quantization,
)
from lomara.core.leases.lifecycle import get_job_leases
from lomara.core.rounds.head_weights import select_member_table
from lomara.core.rounds.sealing import (
    advance_round,
    create_round,
    list_sum_ids,
    revoke_unusable_leases,
)
from lomara.core.state import ClusterState, Job, Round, Task
from lomara.core.updates.limits import review_limits
from lomara.protocol.link import JobComposed
from lomara.protocol.quantization import QuantizedRounds
from lomara.protocol.tasks import STANDARD_SCALARS, Member, TaskSpec

Limit = TypeVar("Limit", int, float)


def _get_least_limit(limits: Iterable[Limit | None]) -> Limit | None:
    return min((limit for limit in limits if limit is not None), default=None)


def _get_greatest_limit(limits: Sequence[Limit | None]) -> Limit | None:
    """None means no limit, so it is the greatest."""
    return None if None in limits else max(limit for limit in limits if limit is not None)


def _combine_targets(specs: Sequence[TaskSpec]) -> int | Literal["all"] | None:
    if any(spec.target_updates is None for spec in specs):
        return None
    return max(specs, key=attrgetter("target_count")).target_updates


def combine_specs(specs: Sequence[TaskSpec]) -> TaskSpec:
    """Return the spec of a job: a round that satisfies it satisfies every member."""
    return replace(
        specs[0],
        train_seconds=max(spec.train_seconds for spec in specs),
        round_seconds=max(spec.round_seconds for spec in specs),
        min_updates=max(spec.min_updates for spec in specs),
        compute_units=max(spec.compute_units for spec in specs),
        memory_mb=max(spec.memory_mb for spec in specs),
        gpus=max(spec.gpus for spec in specs),
        uplink_mbps=_get_least_limit(spec.uplink_mbps for spec in specs),
        max_staleness=min(spec.max_staleness for spec in specs),
        max_leases=_get_least_limit(spec.max_leases for spec in specs),
        target_updates=_combine_targets(specs),
        abort_seconds=_get_greatest_limit([spec.abort_seconds for spec in specs]),
        min_work_fraction=max(spec.min_work_fraction for spec in specs),
        max_work_fraction=min(spec.max_work_fraction for spec in specs),
        evaluation_box_count=max(spec.evaluation_box_count for spec in specs),
        max_update_norm=_get_least_limit(spec.max_update_norm for spec in specs),
        max_sample_count=_get_least_limit(spec.max_sample_count for spec in specs),
        max_norm_ratio=min(spec.max_norm_ratio for spec in specs),
        merge_size=max(spec.merge_size for spec in specs),
        # An evaluation has one member, and so that member's arrays.
        arrays=specs[0].arrays if len(specs) == 1 else {},
        # It only selects boxes that implement the key. A grant has each member's own order.
        tensor_order=next((spec.tensor_order for spec in specs if spec.tensor_order), None),
    )


def get_last_version(task: Task, spec: TaskSpec) -> int | None:
    """Return where the task ends under `spec`: by max_versions, its budget or early stopping."""
    budget = task.info.privacy
    limits = [spec.max_versions, budget.last_version if budget else None, task.stop_version]
    return _get_least_limit(limits)


def create_job_spec(tasks: Sequence[Task]) -> TaskSpec:
    spec = combine_specs([task.spec for task in tasks])
    return replace(spec, max_versions=get_last_version(tasks[0], spec))


def list_scalars(specs: Sequence[TaskSpec]) -> tuple[str, ...]:
    if specs[0].privacy is not None:
        return ()
    return tuple(dict.fromkeys(chain(STANDARD_SCALARS, *(spec.scalars for spec in specs))))


def sort_by_submission(state: ClusterState, task_names: Sequence[str]) -> list[str]:
    """A job that has not started takes the trunk of its first task."""
    return list(filter(set(task_names).__contains__, state.tasks))


def create_job(state: ClusterState, task_names: Sequence[str]) -> Job:
    """Register a job of these tasks. The caller completes it, then calls refresh_demand."""
    tasks = [state.tasks[name] for name in task_names]
    spec = create_job_spec(tasks)
    infos = [task.info for task in tasks]
    frozen = tasks[0].info.frozen
    download_bytes, upload_bytes = estimate_job_sizes(spec, infos, tasks[0].stored_size)
    tenants = tuple(task.spec.tenant for task in tasks)
    job = Job(
        name="+".join(task_names),
        members=[Member(task.spec.name, task.spec.head_tensors) for task in tasks],
        tasks=tuple(task_names),
        tenants=tenants,
        spec=spec,
        scalars=list_scalars([task.spec for task in tasks]),
        download_bytes=download_bytes,
        upload_bytes=upload_bytes,
        model_id=tasks[0].versions[-1].model_id if len(tasks) == 1 else None,
        model_norm=max(task.info.norm for task in tasks),
        open_round=create_round(state),
        demand_time=state.time,
        frozen_bytes=frozen.size if frozen else 0,
        task_ids=tuple(task.id for task in tasks),
        quota=Quota() if state.has_cells else None,
    )
    job.norms.parameter_count = sum(task.info.parameter_count for task in tasks)
    if spec.encoding == "quantized":
        job.quantized_rounds = QuantizedRounds(combine_quantized_sizes(infos))
        refresh_quantization(job)
    if needs_keyframe(state, job):
        job.model_id = None
    state.add_job(job)
    retain_blob(state, job.model_id)
    for task in tasks:
        task.job = job.name
    if tasks[0].versions[-1].number == 0:
        mark_replaced_trunks(tasks)
    return job


def mark_replaced_trunks(tasks: Sequence[Task]) -> None:
    """Record which members of a job at version 0 train another trunk than their own."""
    for task in tasks:
        digests = {task.info.trunk_digest, tasks[0].info.trunk_digest}
        task.has_replaced_trunk = len(digests - {""}) > 1


def remove_job(context: Context, job: Job) -> None:
    sealed_ids = list_sum_ids(job.sealed_round) if job.sealed_round else []
    context.state.remove_job(job.name)
    context.expected_boxes.pop(job.name, None)
    for blob_id in (
        job.model_id,
        job.optimizer_state_id,
        job.trunk_id,
        job.keyframe_id,
        *sealed_ids,
        *list_sum_ids(job.open_round),
    ):
        release_blob(context, blob_id)
    drop_patches(context, job, len(job.patches))
    context.observer.on_job_removed(job)


def set_composed_model(context: Context, report: JobComposed) -> None:
    state, keyframe = context.state, report.keyframe
    job = state.jobs.get(report.job)
    new_blobs = [keyframe.model, keyframe.patch] if keyframe else []
    if report.model.id not in state.blobs:  # It may be the version of the only member.
        new_blobs.append(report.model)
    if (
        job is None
        or job.model_id is not None
        or (job.sealed_round or job.open_round).id != report.round_id
        or not all(is_referenceable(state, blob) for blob in new_blobs)
    ):
        discard_blobs(context, new_blobs)
        return
    job.model_id = add_blob(state, report.model)
    if keyframe:
        add_keyframe(state, job, keyframe)
    job.download_bytes = report.model.size
    if report.update_bytes:
        job.upload_bytes = report.update_bytes
    if job.quantized_rounds and report.quantized_size:
        job.quantized_rounds = replace(job.quantized_rounds, size=report.quantized_size)
        refresh_quantization(job)
    # Orders are identified by round ID, and the round's aggregation is a different order.
    (job.sealed_round or job.open_round).id = create_round(context.state).id
    refresh_demand(context, job, changed=True)
    advance_round(context, job)


def split_job(context: Context, job: Job, groups: list[list[str]]) -> None:
    """Replace the job with one job per group.

    Each group inherits the open round and the running leases, and takes the trunk and its own
    heads from their updates. It aggregates its own copy of a sealed round. No acknowledged update
    and no work in progress is lost.
    """
    replaced = {name for name in job.tasks if context.state.tasks[name].has_replaced_trunk}
    if not has_started(context.state.tasks[job.tasks[0]]):
        groups = [sort_by_submission(context.state, group) for group in groups]
    children = create_children(context.state, job, groups)
    for child in children:
        _inherit_trunk(context, job, child, replaced)
    remove_job(context, job)
    for child in children:
        refresh_demand(context, child, changed=True)
    for child in children:
        revoke_unusable_leases(context, child)
        review_limits(context, child)
        advance_round(context, child)


def _inherit_trunk(context: Context, parent: Job, child: Job, replaced_tasks: set[str]) -> None:
    """The inherited deltas are those of the parent's trunk, which a member's version 0 may lack."""
    state = context.state
    source = state.tasks[parent.tasks[0]].versions[-1]
    trunk_id = parent.trunk_id or source.model_id
    is_training = any(lease.train for lease in get_job_leases(state, child))
    is_training |= state.tasks[parent.tasks[0]].is_released
    is_started = parent.trunk_id or parent.sealed_round or parent.open_round.entries or is_training
    has_trunk = source.number > 0 or trunk_id == state.tasks[child.tasks[0]].versions[-1].model_id
    if is_started:
        for name in child.tasks:
            state.tasks[name].has_replaced_trunk = name in replaced_tasks
    if is_started and not has_trunk:
        retain_blob(state, trunk_id)
        release_blob(context, child.model_id)
        child.trunk_id, child.model_id = trunk_id, None


def _inherit_round(state: ClusterState, inherited: Round, round_id: int, group: list[str]) -> Round:
    for blob_id in list_sum_ids(inherited):
        retain_blob(state, blob_id)
    return replace(
        inherited,
        id=round_id,
        sums=list(inherited.sums),
        entries=list(inherited.entries),
        member_table=select_member_table(inherited, group),
        boxes=set(inherited.boxes),
        empty_boxes={x: set(boxes) for x, boxes in inherited.empty_boxes.items() if x in group},
        scarce_members=(),
        refused_boxes=set(),
        metrics={name: copy.deepcopy(inherited.metrics.get(name, {})) for name in group},
        site_metrics={name: copy.deepcopy(inherited.site_metrics.get(name, {})) for name in group},
        base_metrics={x: copy.deepcopy(y) for x, y in inherited.base_metrics.items() if x in group},
        box_samples={x: copy.deepcopy(y) for x, y in inherited.box_samples.items() if x in group},
        sum_metrics=dict(inherited.sum_metrics),
        affinity_total=[],
        affinity_count=0,
        remote=None,
    )


def create_children(state: ClusterState, parent: Job, groups: list[list[str]]) -> list[Job]:
    children = [_create_child(state, parent, group) for group in groups]
    _inherit_leases(state, parent, children)
    return children


def _inherit_leases(state: ClusterState, parent: Job, children: list[Job]) -> None:
    """Give each child the leases with any of its tasks. An evaluation stays with only one."""
    leases = list(get_job_leases(state, parent))
    items = [(lease.box, lease.id) for lease in leases]
    running_ids = {lease.id for lease in leases if lease.running}
    task_indices: dict[tuple[str, ...], int] = {}
    indices = [task_indices.setdefault(lease.tasks, len(task_indices)) for lease in leases]

    @cache
    def select_leases(is_selected: tuple[bool, ...]) -> tuple[dict[str, str], int]:
        selected = dict(compress(items, map(is_selected.__getitem__, indices)))
        return selected, len(running_ids.intersection(selected.values()))

    for child in children:
        names = set(child.tasks)
        selected, running_count = select_leases(
            tuple(not names.isdisjoint(x) for x in task_indices)
        )
        child.leases = selected.copy()
        for name in child.tasks:
            state.tasks[name].running_count = running_count


def _create_child(state: ClusterState, parent: Job, group: list[str]) -> Job:
    child = create_job(state, group)
    if parent.sealed_round is not None:
        child.sealed_round = _inherit_round(state, parent.sealed_round, child.open_round.id, group)
        child.open_round = create_round(state)
    child.open_round = _inherit_round(state, parent.open_round, child.open_round.id, group)
    child.contributors = parent.contributors - parent.open_round.refused_boxes
    child.moved_contributors = dict(parent.moved_contributors)
    child.empty_members = dict(parent.empty_members)
    child.invalid_boxes = set(parent.invalid_boxes)
    child.mean_patch_count = parent.mean_patch_count
    if parent.quantized_rounds and child.quantized_rounds:
        child.quantized_rounds = replace(parent.quantized_rounds, size=child.quantized_rounds.size)
        refresh_quantization(child)
    child.abort_count = parent.abort_count
    child.reopening, child.remote_sums = parent.reopening, parent.remote_sums
    child.model_norm = parent.model_norm
    child.norms = copy.deepcopy(parent.norms)
    child.norm_rejections = copy.deepcopy(parent.norm_rejections)
    child.optimizer_state_id = parent.optimizer_state_id
    child.optimizer_members = parent.optimizer_members
    child.stored_base_versions = parent.stored_base_versions
    child.may_have_statistics = parent.may_have_statistics
    child.recent_staleness = parent.recent_staleness
    child.head_staleness = {name: x for name, x in parent.head_staleness.items() if name in group}
    retain_blob(state, child.optimizer_state_id)
    if is_waiting_for_members(parent):
        child.measure_affinity = True
        return child
    # A group that only lost a paused or cancelled member still has its split ahead of it.
    child.measure_affinity = parent.measure_affinity and len(group) > 1
    child.spec = replace(child.spec, merge_size=1)
    return child
