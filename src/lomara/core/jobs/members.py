"""What each member of a merged job keeps as its own: weights, tensor rules and its minimum."""

from collections.abc import Sequence
from itertools import chain

from msgspec.structs import replace

from lomara.core.compatibility import has_own_head_rules
from lomara.core.rounds.learning_rates import (
    compute_mean_staleness,
    compute_recent_staleness,
    set_default_learning_rate,
)
from lomara.core.rounds.normalization import compute_work_scale
from lomara.core.rounds.staleness import compute_undiscounted_weight
from lomara.core.state import ClusterState, Job, ManifestEntry, Round, Task
from lomara.protocol.link import HeadRules, MemberWeight, Update
from lomara.protocol.tasks import HeadPatterns, OptimizerSpec, TaskSpec


def list_buffer_tensors(spec: TaskSpec, tasks: Sequence[Task]) -> tuple[str, ...]:
    """Return the patterns of every normalization statistic, declared or found in the models."""
    means = chain.from_iterable(task.info.mean_tensors for task in tasks)
    variances = chain.from_iterable(task.info.variance_tensors for task in tasks)
    return (*spec.optimizer.buffer_tensors, *means, *variances)


def _have_equal_statistics(tasks: Sequence[Task]) -> bool:
    return len({(task.info.mean_tensors, task.info.variance_tensors) for task in tasks}) <= 1


def find_head_patterns(
    state: ClusterState, spec: TaskSpec, tasks: Sequence[Task]
) -> HeadPatterns | None:
    """Return None if list_buffer_tensors of all members also describes each head."""
    if _have_equal_statistics(tasks) or not has_own_head_rules(state):
        return None
    return {task.spec.name: list_buffer_tensors(spec, [task]) for task in tasks}


def get_optimizer(state: ClusterState, job: Job) -> tuple[OptimizerSpec, tuple[str, ...]]:
    """Return the trunk's optimizer with every statistic in buffer_tensors, and the variances."""
    tasks = [state.tasks[name] for name in job.tasks]
    optimizer = replace(job.spec.optimizer, buffer_tensors=list_buffer_tensors(job.spec, tasks))
    return optimizer, tuple(chain.from_iterable(task.info.variance_tensors for task in tasks))


def find_member_weight(entry: ManifestEntry, task: str) -> MemberWeight | None:
    """Return None if the task's head has the sample count and the weight of the trunk."""
    return entry.members.get(task) if entry.members else None


def has_member_weights(job: Job, source: Round) -> bool:
    return any(x.members and not x.members.keys().isdisjoint(job.tasks) for x in source.entries)


def compute_head_total_weight(sealed: Round, task: str) -> float:
    """Return the divisor of the task's head. Without any weight, that is the trunk's."""
    total_weight = 0.0
    for entry in sealed.entries:
        if entry.is_outlier:
            continue
        if member := find_member_weight(entry, task):
            total_weight += member.weight
        else:
            total_weight += compute_undiscounted_weight(entry)
    return total_weight or sealed.total_weight


def list_head_entries(sealed: Round, task: str) -> list[ManifestEntry]:
    """Return the round as the task alone would have it. Without any weight, that is the trunk's."""
    entries = [entry.select_member(task) for entry in sealed.entries]
    return entries if any(entry.weight for entry in entries) else sealed.entries


def compute_head_staleness(job: Job, task: str, entries: Sequence[ManifestEntry]) -> float:
    """Return the recent_staleness of the task's head after a round of list_head_entries."""
    previous_staleness = job.head_staleness.get(task, job.recent_staleness)
    return compute_recent_staleness(job.spec.optimizer, previous_staleness, entries)


def _has_own_steps(state: ClusterState, job: Job, sealed: Round) -> bool:
    return has_own_head_rules(state) and bool(job.head_staleness or has_member_weights(job, sealed))


def record_staleness(state: ClusterState, job: Job, sealed: Round) -> None:
    """Call when `sealed` is published."""
    staleness = compute_recent_staleness(job.spec.optimizer, job.recent_staleness, sealed.entries)
    if _has_own_steps(state, job, sealed):
        heads = {x: compute_head_staleness(job, x, list_head_entries(sealed, x)) for x in job.tasks}
        job.head_staleness = {name: x for name, x in heads.items() if x != staleness}
    job.recent_staleness = staleness


def create_head_rules(state: ClusterState, job: Job, sealed: Round) -> dict[str, HeadRules] | None:
    """Return None if the trunk's rules are also those of every head."""
    tasks = [state.tasks[name] for name in job.tasks]
    has_weights, has_steps = has_member_weights(job, sealed), _has_own_steps(state, job, sealed)
    if _have_equal_statistics(tasks) and not (has_weights or has_steps):
        return None
    head_rules = {}
    for name, task in zip(job.tasks, tasks, strict=True):
        rules = head_rules[name] = HeadRules(
            compute_head_total_weight(sealed, name) if has_weights else sealed.total_weight,
            list_buffer_tensors(job.spec, [task]),
            task.info.variance_tensors,
        )
        if has_steps:
            entries = list_head_entries(sealed, name)
            staleness = compute_head_staleness(job, name, entries)
            optimizer = set_default_learning_rate(job.spec.optimizer, staleness)
            rules.learning_rate = optimizer.learning_rate
            rules.work_scale = compute_work_scale(entries)
            rules.mean_staleness = compute_mean_staleness(entries)
    return head_rules


def record_empty_members(job: Job, box_name: str, update: Update) -> None:
    """Call before the box is added to the open round's `boxes`."""
    current = job.open_round
    if update.members or current.empty_boxes:
        for task in job.tasks:
            if update.get_member_weight(task):
                current.empty_boxes.get(task, set()).discard(box_name)
            elif box_name not in current.boxes:
                current.empty_boxes.setdefault(task, set()).add(box_name)


def get_member_minimum(state: ClusterState, current: Round, task: str) -> int:
    return max(state.tasks[task].spec.min_updates, current.min_box_count)


def count_reported_boxes(current: Round) -> int:
    """Return the box_count that the round would have with the updates that it refused."""
    remote_count = current.remote.refused_count if current.remote else 0
    return current.box_count + len(current.refused_boxes - current.boxes) + remote_count


def count_member_boxes(current: Round, task: str) -> int:
    remote_count = current.remote.empty_counts.get(task, 0) if current.remote else 0
    return current.box_count - len(current.empty_boxes.get(task, ())) - remote_count


def list_members_below_minimum(state: ClusterState, job: Job) -> list[str]:
    """Return the members of which too few of the open round's boxes had samples."""
    current = job.open_round
    return [
        name
        for name in current.empty_boxes
        if count_member_boxes(current, name) < get_member_minimum(state, current, name)
    ]


def find_member_below_minimum(state: ClusterState, job: Job) -> str | None:
    return next(iter(list_members_below_minimum(state, job)), None)
