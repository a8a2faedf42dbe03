"""What each member of a merged job keeps as its own: weights, tensor rules and its minimum."""

from collections.abc import Sequence
from itertools import chain

from msgspec.structs import replace

from lomara.core.compatibility import has_own_head_rules
from lomara.core.rounds.head_weights import HeadWeights
from lomara.core.rounds.learning_rates import (
    combine_staleness,
    compute_recent_staleness,
    set_default_learning_rate,
)
from lomara.core.rounds.packed_parts import list_weighted_entries
from lomara.core.state import ClusterState, Job, Round, Task
from lomara.protocol.link import HeadRules, Update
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


def _compute_head_staleness(job: Job, task: str, mean_staleness: float) -> float:
    """Return the recent_staleness of the task's head after a round with its mean_staleness."""
    previous_staleness = job.head_staleness.get(task, job.recent_staleness)
    return combine_staleness(job.spec.optimizer, previous_staleness, mean_staleness)


def _has_own_steps(state: ClusterState, job: Job, weights: HeadWeights) -> bool:
    return has_own_head_rules(state) and bool(job.head_staleness or weights.has_own_weights)


def record_staleness(state: ClusterState, job: Job, sealed: Round, weights: HeadWeights) -> None:
    """Call when `sealed` is published."""
    entries = list_weighted_entries(sealed)
    staleness = compute_recent_staleness(job.spec.optimizer, job.recent_staleness, entries)
    if _has_own_steps(state, job, weights):
        means = zip(job.tasks, weights.compute_mean_staleness(), strict=True)
        heads = {name: _compute_head_staleness(job, name, mean) for name, mean in means}
        job.head_staleness = {name: x for name, x in heads.items() if x != staleness}
    job.recent_staleness = staleness


def create_head_rules(
    state: ClusterState, job: Job, weights: HeadWeights
) -> dict[str, HeadRules] | None:
    """Return None if the trunk's rules are also those of every head."""
    tasks = [state.tasks[name] for name in job.tasks]
    has_steps = _has_own_steps(state, job, weights)
    if _have_equal_statistics(tasks) and not (weights.has_own_weights or has_steps):
        return None
    head_rules = {
        task.spec.name: HeadRules(
            total_weight, list_buffer_tensors(job.spec, [task]), task.info.variance_tensors
        )
        for task, total_weight in zip(tasks, weights.compute_total_weights(), strict=True)
    }
    if has_steps:
        means, work_scales = weights.compute_mean_staleness(), weights.compute_work_scales()
        for name, mean_staleness, work_scale in zip(job.tasks, means, work_scales, strict=True):
            rules, staleness = head_rules[name], _compute_head_staleness(job, name, mean_staleness)
            optimizer = set_default_learning_rate(job.spec.optimizer, staleness)
            rules.learning_rate = optimizer.learning_rate
            rules.work_scale, rules.mean_staleness = work_scale, mean_staleness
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
