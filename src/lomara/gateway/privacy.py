"""What min_sum_size enforces, without I/O: which updates form a sum, and pooled scalars.

Two sums that differ in one member reveal that box. So once any byte of a sum may have left the
site, its members are sent in exactly that sum again or never. A box that trains the same version
again may give the same update, so that rule holds for boxes as well as for leases.
"""

import math
from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from functools import partial
from statistics import median_low
from typing import NamedTuple

import msgspec
import numpy as np
from msgspec.structs import replace

from lomara.protocol.arrays import ArrayShapes, select_declared_arrays
from lomara.protocol.box import Evaluation
from lomara.protocol.limits import NormExcess, compute_sample_allowance
from lomara.protocol.link import MemberWeight, Update
from lomara.protocol.quantization import Quantization, get_pooled_rate
from lomara.protocol.sum_members import SumMembers
from lomara.protocol.tasks import STANDARD_SCALARS
from lomara.protocol.tensors import compute_digest
from lomara.protocol.values import (
    BASE_SCALARS_MARKER,
    MAX_SCALAR_MAGNITUDE,
    get_non_finite_marker,
    parse_lease_id,
)

_POOLED_NORM_STEP = 4.0

ScalarsByTask = dict[str, dict[str, float]]


def compute_sum_id(lease_ids: Iterable[str]) -> str:
    return compute_digest(" ".join(sorted(lease_ids)).encode())


def _count_boxes(lease_ids: Iterable[str]) -> int:
    return len({parse_lease_id(lease_id)[0] for lease_id in lease_ids})


def is_too_coarse(quantization: Quantization | None) -> bool:
    """Whether a sum of updates with these terms would show each of them."""
    if quantization is None:
        return False
    return not quantization.min_bits_per_parameter >= get_pooled_rate(quantization.is_clipped)


def describe_members(updates: Sequence[Update], tasks: Sequence[str]) -> SumMembers:
    """The updates are of distinct boxes."""
    by_box = {parse_lease_id(update.lease)[0]: update for update in updates}
    boxes = tuple(sorted(by_box))
    weights = {task: [float(by_box[x].get_member_weight(task)) for x in boxes] for task in tasks}
    if len(tasks) > 1:  # The trunk has its own weights. Each set of tasks trains it differently.
        trunk_key = compute_digest(" ".join(sorted(tasks)).encode())
        weights[trunk_key] = [float(by_box[x].weight) for x in boxes]
    return SumMembers(boxes, {x: compute_digest(msgspec.json.encode(weights[x])) for x in weights})


def list_superseded_leases(lease_ids: Sequence[str]) -> list[str]:
    """Return all but the last of each box's leases."""
    last_sequences = dict(sorted(map(parse_lease_id, lease_ids)))
    return [x for x in lease_ids if parse_lease_id(x) not in last_sequences.items()]


class Repetition(NamedTuple):
    """The updates of boxes that were in one earlier sum, and may enter only a sum of them all."""

    updates: list[Update]
    missing_boxes: list[str]


def separate_repetitions(
    updates: Sequence[Update], earlier_sums: Iterable[SumMembers]
) -> tuple[list[Update], list[Repetition]]:
    """Return the updates whose boxes are in none of earlier_sums, and the others."""
    groups: dict[str, tuple[str, ...]] = {}  # By box.
    for boxes in dict.fromkeys(item.boxes for item in earlier_sums):
        groups = dict.fromkeys(boxes, boxes) | groups
    by_group: defaultdict[tuple[str, ...], list[Update]] = defaultdict(list)
    for update in updates:
        by_group[groups.get(parse_lease_id(update.lease)[0], ())].append(update)
    others, repetitions = by_group.pop((), []), []
    for boxes, group in by_group.items():
        missing_boxes = set(boxes).difference(parse_lease_id(x.lease)[0] for x in group)
        repetitions.append(Repetition(group, sorted(missing_boxes)))
    return others, repetitions


class SumGroups:
    def __init__(self, min_sum_size: int) -> None:
        self._min_sum_size = min_sum_size
        self.fixed: dict[str, frozenset[str]] = {}  # The members of its sum, by lease ID.

    def fix_members(self, lease_ids: Iterable[str]) -> None:
        members = frozenset(lease_ids)
        self.fixed |= dict.fromkeys(members, members)

    def partition(self, updates: Sequence[Update], max_size: int) -> list[list[Update]]:
        """Return the groups that may leave the site. The other updates must keep waiting."""
        by_members: defaultdict[frozenset[str] | None, list[Update]] = defaultdict(list)
        for update in updates:
            by_members[self.fixed.get(update.lease)].append(update)
        unfixed = by_members.pop(None, [])
        count = min(-(-len(unfixed) // max_size), len(unfixed) // self._min_sum_size)
        groups = [unfixed[index::count][:max_size] for index in range(count)]
        groups += [
            group for members, group in by_members.items() if len(group) == len(members or ())
        ]
        return list(filter(self._has_enough_boxes, groups))

    def _has_enough_boxes(self, group: Sequence[Update]) -> bool:
        return _count_boxes(update.lease for update in group) >= self._min_sum_size


def omit_rare_heads(
    updates: Sequence[Update], tasks: Sequence[str], min_box_count: int
) -> list[Update]:
    """Give no weight to a merged member's head that fewer than min_box_count boxes trained."""
    omitted = {
        task: MemberWeight(0, 0.0)
        for task in tasks
        if _count_boxes(x.lease for x in updates if x.get_member_weight(task)) < min_box_count
    }
    return [replace(x, members=(x.members or {}) | omitted) if omitted else x for x in updates]


def _pool_scalars(
    reports: Sequence[tuple[ScalarsByTask, Callable[[str], float]]],
    names: Iterable[str],
    min_box_count: int,
) -> list[ScalarsByTask]:
    """Replace each scalar with its weighted mean, or omit it if too few boxes report it.

    Weights are by task. A report gains no name, so the cluster's means equal the true ones.
    """
    indexes: defaultdict[tuple[str, str], list[int]] = defaultdict(list)
    for index, (scalars, get_weight) in enumerate(reports):
        for task in filter(get_weight, scalars):
            for name in scalars[task]:
                indexes[task, name].append(index)
    pooled: list[ScalarsByTask] = [{} for _ in reports]
    markers = {BASE_SCALARS_MARKER, *map(get_non_finite_marker, names)}
    for (task, name), group in indexes.items():
        if name in markers:  # Like an error class, it has no value to hide.
            for index in group:
                pooled[index].setdefault(task, {})[name] = 1.0
        elif len(group) >= min_box_count:
            values = [reports[index][0][task][name] for index in group]
            mean = float(np.average(values, weights=[reports[index][1](task) for index in group]))
            mean = min(max(mean, min(values)), max(values))  # Rounding must not exceed a limit.
            for index in group:
                pooled[index].setdefault(task, {})[name] = mean
    return pooled


def _compute_mean_norm(updates: Sequence[Update]) -> float:
    weights = [update.max_weight for update in updates]
    return float(np.average([update.norm for update in updates], weights=weights))


def _compute_mean_work(updates: Sequence[Update], task: str = "") -> float:
    """Use the weights of the task's head, or by default of the trunk."""
    fractions = [update.work_fraction for update in updates]
    mean = float(np.average(fractions, weights=[x.get_member_weight(task) for x in updates]))
    return min(max(mean, min(fractions)), max(fractions))  # Rounding must not change equal values.


def _pool_head_work(updates: Sequence[Update]) -> Sequence[Update]:
    """Give each head that has its own weights the mean work by those."""
    trunk_mean, tasks = _compute_mean_work(updates), {t for x in updates for t in x.members or ()}
    means = {
        task: mean
        for task in sorted(tasks)
        if any(update.get_member_weight(task) for update in updates)
        and (mean := _compute_mean_work(updates, task)) != trunk_mean
    }
    return [update.set_member_work(means) for update in updates]


def compute_pooled_norm(updates: Sequence[Update]) -> float:
    """Return what each member of a sum counts as in the job's median norm.

    That is the mean norm, which leaves the site anyway, over the power of 4 that brings it nearest
    to the members' median. Otherwise one large update would count once for every member.
    """
    mean, median = _compute_mean_norm(updates), median_low(update.norm for update in updates)
    if not median:
        return 0.0
    step_count = round((math.log(mean) - math.log(median)) / math.log(_POOLED_NORM_STEP))
    return mean * _POOLED_NORM_STEP**-step_count


def is_norm_comparable(update: Update, excess: NormExcess, max_norm_ratio: float) -> bool:
    """Whether the rejected update would be accepted if `update` were the job's median."""
    allowance = compute_sample_allowance(excess.sample_count, update.sample_count)
    return (excess.norm or math.inf) <= max_norm_ratio * update.norm * allowance


def _pool_affinities(
    updates: Sequence[Update], tasks: Sequence[str], min_box_count: int
) -> list[list[float]] | None:
    """An entry is 0, as from a box without samples, unless enough boxes trained both its tasks."""
    reports = [update for update in updates if update.affinity is not None]
    if len(reports) < min_box_count:
        return None
    mean = np.clip(np.array([update.affinity for update in reports]), -1.0, 1.0).mean(axis=0)
    if tasks:
        is_trained = np.array([[x.get_member_weight(task) > 0 for task in tasks] for x in reports])
        mean[is_trained.T.astype(int) @ is_trained < min_box_count] = 0.0
    affinity: list[list[float]] = mean.tolist()
    return affinity


def pool_updates(
    updates: Sequence[Update],
    min_box_count: int | None = None,
    names: Iterable[str] = STANDARD_SCALARS,
    tasks: Sequence[str] = (),
    *,
    pools_head_work: bool = False,
) -> list[Update]:
    """Give every member the sum's mean of each value.

    Only its sample counts and its markers of non-finite `names` stay its own.
    The cluster's weighted means, and its bound on the sum, are the same as for the true values.
    A value is omitted unless min_box_count members have it, or by default all. `tasks` are those of
    the affinity's rows, or empty if every update has samples of each.
    """
    min_box_count = min_box_count or len(updates)
    norm = _compute_mean_norm(updates)
    work_fraction = _compute_mean_work(updates)
    if pools_head_work:
        updates = _pool_head_work(updates)
    reports = [(x.scalars, x.get_member_weight) for x in updates]
    scalars = _pool_scalars(reports, names, min_box_count)
    affinity = _pool_affinities(updates, tasks, min_box_count)
    return [
        replace(
            update,
            norm=norm,
            work_fraction=work_fraction,
            scalars=own_scalars,
            affinity=None if update.affinity is None else affinity,
        )
        for update, own_scalars in zip(updates, scalars, strict=True)
    ]


def pool_evaluations(
    evaluations: Sequence[Evaluation],
    max_sample_count: int | None,
    names: Iterable[str],
    min_box_count: int,
    shapes: ArrayShapes | None = None,
) -> list[Evaluation]:
    """Like pool_updates, for distinct boxes. Each keeps its markers of non-finite `names`."""

    def get_weight(evaluation: Evaluation, task: str) -> float:
        return min(evaluation.get_sample_count(task), max_sample_count or math.inf)

    pooled = _pool_scalars(
        [(x.scalars, partial(get_weight, x)) for x in evaluations], names, min_box_count
    )
    results = [
        replace(evaluation, scalars=scalars, arrays={} if shapes else None)
        for evaluation, scalars in zip(evaluations, pooled, strict=True)
    ]
    reported = [select_declared_arrays(x.arrays, shapes or {}) for x in evaluations]
    for name in shapes or ():
        indexes = [index for index, arrays in enumerate(reported) if name in arrays]
        if len(indexes) >= min_box_count:
            total = np.sum([reported[index][name] for index in indexes], axis=0)
            values = total.clip(-MAX_SCALAR_MAGNITUDE, MAX_SCALAR_MAGNITUDE).tolist()
            for index in indexes:
                own_values = values if index == indexes[0] else []
                results[index].arrays = {**(results[index].arrays or {}), name: own_values}
    return results
