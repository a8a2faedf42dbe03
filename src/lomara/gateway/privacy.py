"""What min_sum_size enforces, without I/O: which updates form a sum, and pooled scalars.

Two sums that differ in one member reveal that box. So once any byte of a sum may have left the
site, its members are sent in exactly that sum again or never.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import partial
from itertools import groupby

import numpy as np
from msgspec.structs import replace

from lomara.core.bounds import INTEGER_CHANGE_FACTOR
from lomara.core.magnitudes import (
    BOXES_PER_SKIPPED_NORM,
    MAX_PROPORTIONAL_COUNT_RATIO,
    MAX_STEP_COUNT_FACTOR,
    MAX_UNCHECKED_SAMPLE_COUNT,
    MIN_WITNESS_COUNT,
    NORM_FACTOR,
    NORM_PER_SAMPLE_FACTOR,
)
from lomara.core.outliers import partition_updates
from lomara.protocol.box import Evaluation
from lomara.protocol.link import MemberWeight, NormLimits, Update
from lomara.protocol.tensors import compute_digest
from lomara.protocol.values import IntegerChanges, get_non_finite_marker, parse_lease_id

ScalarsByTask = dict[str, dict[str, float]]


def compute_sum_id(lease_ids: Iterable[str]) -> str:
    return compute_digest(" ".join(sorted(lease_ids)).encode())


def _count_boxes(lease_ids: Iterable[str]) -> int:
    return len({parse_lease_id(lease_id)[0] for lease_id in lease_ids})


def _is_uncorroborated(update: Update, updates: Sequence[Update], limits: NormLimits) -> bool:
    """Whether the update may be an outlier, whose verdict the rest of its sum would share."""
    box_name = parse_lease_id(update.lease)[0]
    others = [x for x in updates if x.norm and parse_lease_id(x.lease)[0] != box_name]
    limit = max(limits.ordinary_norm, limits.scale_limit * (len(others) < MIN_WITNESS_COUNT))
    if others:
        witness = sorted(others, key=lambda x: -x.norm)[len(others) // BOXES_PER_SKIPPED_NORM]
        count_ratio = update.sample_count / witness.sample_count
        step_factor = min(max(1.0, count_ratio), MAX_STEP_COUNT_FACTOR)
        sample_factor = NORM_PER_SAMPLE_FACTOR * min(count_ratio, MAX_PROPORTIONAL_COUNT_RATIO)
        limit = max(limit, witness.norm * max(NORM_FACTOR * step_factor, sample_factor))
    return update.norm > limit


class SumGroups:
    def __init__(self, min_sum_size: int) -> None:
        self._min_sum_size = min_sum_size
        self.fixed: dict[str, frozenset[str]] = {}  # The members of its sum, by lease ID.

    def fix_members(self, lease_ids: Iterable[str]) -> None:
        members = frozenset(lease_ids)
        self.fixed |= dict.fromkeys(members, members)

    def partition(
        self, updates: Sequence[Update], max_size: int, limits: NormLimits | None = None
    ) -> list[list[Update]]:
        """Return the groups that may leave the site. The other updates must keep waiting."""
        by_members: defaultdict[frozenset[str] | None, list[Update]] = defaultdict(list)
        for update in updates:
            by_members[self.fixed.get(update.lease)].append(update)
        groups = []
        for similar in self._merge_small_groups(by_members.pop(None, []), limits or NormLimits()):
            count = min(-(-len(similar) // max_size), len(similar) // self._min_sum_size)
            groups += [similar[index::count][:max_size] for index in range(count)]
        groups += [
            group for members, group in by_members.items() if len(group) == len(members or ())
        ]
        return list(filter(self._has_enough_boxes, groups))

    def _has_enough_boxes(self, group: Sequence[Update]) -> bool:
        return _count_boxes(update.lease for update in group) >= self._min_sum_size

    def _merge_small_groups(
        self, updates: Sequence[Update], limits: NormLimits
    ) -> Iterator[list[Update]]:
        """Yield groups of similar norms. One with too few boxes joins its neighbour."""
        for _, groups in groupby(
            partition_updates(updates), lambda x: x[0].sample_count > MAX_UNCHECKED_SAMPLE_COUNT
        ):
            merged: list[list[Update]] = [[]]
            for group in groups:  # The norms descend.
                if self._has_enough_boxes(group):
                    merged[-1] += group
                else:
                    merged[-1] += [x for x in group if not _is_uncorroborated(x, updates, limits)]
                if self._has_enough_boxes(merged[-1]):
                    merged.append([])
            remainder = merged.pop()
            if merged:
                merged[-1] += remainder
            yield from merged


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
    reports: Sequence[tuple[ScalarsByTask, Callable[[str], float]]], min_box_count: int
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
    for (task, name), group in indexes.items():
        if len(group) >= min_box_count:
            values = [reports[index][0][task][name] for index in group]
            mean = float(np.average(values, weights=[reports[index][1](task) for index in group]))
            mean = min(max(mean, min(values)), max(values))  # Rounding must not exceed a limit.
            for index in group:
                pooled[index].setdefault(task, {})[name] = mean
    return pooled


def _pool_changes(changes: dict[str, int], weights: dict[str, float]) -> dict[str, int]:
    """Replace each change with the largest of its tier. A 1,000-fold gap separates two tiers.

    The leader thus learns how many members corroborate a change. The heaviest members get the
    largest values, which hides their owners and keeps the bound on the sum. A member with most of
    the weight has a limit of its own, so it keeps its tier.
    """
    pooled: dict[str, int] = {}
    previous = tier = max(changes.values())
    for lease_id in sorted(changes, key=changes.__getitem__, reverse=True):
        if previous > INTEGER_CHANGE_FACTOR * changes[lease_id]:
            tier = changes[lease_id]
        pooled[lease_id], previous = tier, changes[lease_id]
    total_weight = sum(weights.values())
    minority = [lease_id for lease_id in pooled if 2 * weights[lease_id] <= total_weight]
    by_weight = sorted(minority, key=lambda lease_id: (-weights[lease_id], lease_id))
    return pooled | dict(zip(by_weight, map(pooled.__getitem__, minority), strict=True))


def _pool_integer_changes(updates: Sequence[Update]) -> dict[str, IntegerChanges]:
    """Return the values to report, by lease ID."""
    changes = {x.lease: x.integer_changes for x in updates if x.integer_changes is not None}
    if not changes:
        return {}
    weights = {update.lease: update.max_weight for update in updates}
    counters = _pool_changes({key: item.counter for key, item in changes.items()}, weights)
    tables = _pool_changes({key: item.table for key, item in changes.items()}, weights)
    return {key: IntegerChanges(counters[key], tables[key]) for key in changes}


def pool_updates(updates: Sequence[Update], min_box_count: int | None = None) -> list[Update]:
    """Give every member the sum's mean of each value. Only its sample counts stay its own.

    The cluster's weighted means, and its bound on the sum, are the same as for the true values.
    A value is omitted unless min_box_count members have it, or by default all.
    """
    min_box_count = min_box_count or len(updates)
    weights = [update.max_weight for update in updates]
    norm = float(np.average([update.norm for update in updates], weights=weights))
    scalars = _pool_scalars([(x.scalars, x.get_member_weight) for x in updates], min_box_count)
    matrices = [update.affinity for update in updates if update.affinity is not None]
    affinity = None
    if len(matrices) >= min_box_count:
        affinity = np.clip(matrices, -1.0, 1.0).mean(axis=0).tolist()
    integer_changes = _pool_integer_changes(updates)
    return [
        replace(
            update,
            norm=norm,
            scalars=own_scalars,
            affinity=None if update.affinity is None else affinity,
            integer_changes=integer_changes.get(update.lease),
        )
        for update, own_scalars in zip(updates, scalars, strict=True)
    ]


def pool_evaluations(
    evaluations: Sequence[Evaluation],
    max_sample_counts: dict[str, int],
    names: Iterable[str],
    min_box_count: int,
) -> list[Evaluation]:
    """Like pool_updates, for distinct boxes. Each keeps its markers of non-finite `names`."""

    def get_weight(evaluation: Evaluation, task: str) -> float:
        return min(evaluation.get_sample_count(task), max_sample_counts.get(task, 0))

    pooled = _pool_scalars(
        [(x.scalars, partial(get_weight, x)) for x in evaluations], min_box_count
    )
    markers = list(map(get_non_finite_marker, names))
    for evaluation, scalars in zip(evaluations, pooled, strict=True):
        for task in max_sample_counts:
            for marker in filter(evaluation.scalars.get(task, {}).__contains__, markers):
                scalars.setdefault(task, {})[marker] = 1.0
    return [replace(x, scalars=scalars) for x, scalars in zip(evaluations, pooled, strict=True)]
