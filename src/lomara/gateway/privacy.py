"""What min_sum_size enforces, without I/O: which updates form a sum, and pooled scalars.

Two sums that differ in one member reveal that box. So once any byte of a sum may have left the
site, its members are sent in exactly that sum again or never.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from functools import partial
from itertools import pairwise

import numpy as np
from msgspec.structs import replace

from lomara.core.bounds import INTEGER_CHANGE_FACTOR
from lomara.core.outliers import partition_updates
from lomara.gateway.verdicts import Verdicts
from lomara.protocol.box import Evaluation
from lomara.protocol.link import MemberWeight, Update
from lomara.protocol.tasks import STANDARD_SCALARS
from lomara.protocol.tensors import compute_digest
from lomara.protocol.values import (
    IntegerChanges,
    get_non_finite_marker,
    list_part_names,
    merge_integer_changes,
    parse_lease_id,
)

ScalarsByTask = dict[str, dict[str, float]]


def compute_sum_id(lease_ids: Iterable[str]) -> str:
    return compute_digest(" ".join(sorted(lease_ids)).encode())


def _count_boxes(lease_ids: Iterable[str]) -> int:
    return len({parse_lease_id(lease_id)[0] for lease_id in lease_ids})


class SumGroups:
    def __init__(self, min_sum_size: int) -> None:
        self._min_sum_size = min_sum_size
        self.fixed: dict[str, frozenset[str]] = {}  # The members of its sum, by lease ID.

    def fix_members(self, lease_ids: Iterable[str]) -> None:
        members = frozenset(lease_ids)
        self.fixed |= dict.fromkeys(members, members)

    def partition(
        self, updates: Sequence[Update], max_size: int, verdicts: Verdicts | None = None
    ) -> list[list[Update]]:
        """Return the groups that may leave the site. The other updates must keep waiting."""
        by_members: defaultdict[frozenset[str] | None, list[Update]] = defaultdict(list)
        for update in updates:
            by_members[self.fixed.get(update.lease)].append(update)
        groups = []
        for similar in self._group_updates(by_members.pop(None, []), verdicts):
            count = min(-(-len(similar) // max_size), len(similar) // self._min_sum_size)
            groups += [similar[index::count][:max_size] for index in range(count)]
        groups += [
            group for members, group in by_members.items() if len(group) == len(members or ())
        ]
        return list(filter(self._has_enough_boxes, groups))

    def _has_enough_boxes(self, group: Sequence[Update]) -> bool:
        return _count_boxes(update.lease for update in group) >= self._min_sum_size

    def _group_updates(
        self, updates: Sequence[Update], verdicts: Verdicts | None
    ) -> list[list[Update]]:
        """Keep outliers apart from the others. Without `verdicts`, only similar sizes are safe."""
        if verdicts is None:
            return partition_updates(updates)
        outliers = [x for x in updates if x.lease in verdicts.outlier_leases]
        accepted = [x for x in updates if x.lease not in verdicts.outlier_leases]
        if any(update.lease in verdicts.provisional_leases for update in updates):
            # Enough others wait with them to form a sum, whatever the final verdicts are.
            settled = [x for x in accepted if x.lease not in verdicts.provisional_leases]
            return self._merge_small_groups(settled[: -self._min_sum_size])
        if not verdicts.is_blocked:
            return self._merge_small_groups(accepted) + partition_updates(outliers)
        if self._has_enough_boxes(accepted) and not verdicts.is_expiring:
            return [*self._merge_small_groups(accepted), outliers]
        return [list(updates)]  # Only the leader can compare them with the other sites' updates.

    def _merge_small_groups(self, updates: Sequence[Update]) -> list[list[Update]]:
        """Return groups of similar sizes. One with too few boxes joins its neighbour."""
        merged: list[list[Update]] = [[]]
        for group in partition_updates(updates):
            merged[-1] += group
            if self._has_enough_boxes(merged[-1]):
                merged.append([])
        remainder = merged.pop()
        if merged:
            merged[-1] += remainder
        return merged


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
    markers = set(map(get_non_finite_marker, names))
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
    pooled = _pool_part(changes, {update.lease: update.max_weight for update in updates})
    parts = {}
    for name in list_part_names(changes.values()):
        weights = {update.lease: update.get_member_weight(name) for update in updates}
        own = {key: item.get_part(name) for key, item in changes.items() if weights[key]}
        parts[name] = _pool_part(own, weights) if own else {}
    for key, item in pooled.items():
        item.set_parts({name: x.get(key, IntegerChanges(0, 0)) for name, x in parts.items()})
    return pooled


def _pool_part(
    changes: dict[str, IntegerChanges], weights: dict[str, float]
) -> dict[str, IntegerChanges]:
    counters = _pool_changes({key: item.counter for key, item in changes.items()}, weights)
    tables = _pool_changes({key: item.table for key, item in changes.items()}, weights)
    table_ids = {
        tier: merge_integer_changes(
            [x for x in changes.values() if lower < x.table <= tier]
        ).table_ids
        for lower, tier in pairwise([-1, *sorted(set(tables.values()))])
    }
    return {
        key: IntegerChanges(counters[key], tables[key], table_ids[tables[key]]) for key in changes
    }


def pool_updates(
    updates: Sequence[Update],
    min_box_count: int | None = None,
    names: Iterable[str] = STANDARD_SCALARS,
) -> list[Update]:
    """Give every member the sum's mean of each value.

    Only its sample counts and its markers of non-finite `names` stay its own.
    The cluster's weighted means, and its bound on the sum, are the same as for the true values.
    A value is omitted unless min_box_count members have it, or by default all.
    """
    min_box_count = min_box_count or len(updates)
    weights = [update.max_weight for update in updates]
    norm = float(np.average([update.norm for update in updates], weights=weights))
    reports = [(x.scalars, x.get_member_weight) for x in updates]
    scalars = _pool_scalars(reports, names, min_box_count)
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
        [(x.scalars, partial(get_weight, x)) for x in evaluations], names, min_box_count
    )
    return [replace(x, scalars=scalars) for x, scalars in zip(evaluations, pooled, strict=True)]
