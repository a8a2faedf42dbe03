"""What min_sum_size enforces, without I/O: which updates form a sum, and pooled scalars.

Two sums that differ in one member reveal that box. So once any byte of a sum may have left the
site, its members are sent in exactly that sum again or never.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence

import numpy as np
from msgspec.structs import replace

from lomara.core.bounds import INTEGER_CHANGE_FACTOR
from lomara.core.outliers import partition_updates
from lomara.protocol.box import Evaluation
from lomara.protocol.link import Update
from lomara.protocol.tensors import compute_digest
from lomara.protocol.values import IntegerChanges, parse_lease_id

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

    def partition(self, updates: Sequence[Update], max_size: int) -> list[list[Update]]:
        """Return the groups that may leave the site. The other updates must keep waiting."""
        by_members: defaultdict[frozenset[str] | None, list[Update]] = defaultdict(list)
        for update in updates:
            by_members[self.fixed.get(update.lease)].append(update)
        groups = []
        for similar in partition_updates(by_members.pop(None, [])):
            count = -(-len(similar) // max_size)
            groups += [similar[index::count] for index in range(count)]
        groups += [
            group for members, group in by_members.items() if len(group) == len(members or ())
        ]
        return [
            group
            for group in groups
            if _count_boxes(update.lease for update in group) >= self._min_sum_size
        ]


def _pool_scalars(reports: Sequence[tuple[ScalarsByTask, Callable[[str], float]]]) -> ScalarsByTask:
    """Return the weighted mean of each scalar that all reports have. Weights are by task."""
    pooled = {}
    for task, names in reports[0][0].items():
        weights = [get_weight(task) for _, get_weight in reports]
        pooled[task] = {
            name: float(
                np.average([scalars[task][name] for scalars, _ in reports], weights=weights)
            )
            for name in names
            if all(weights) and all(name in scalars.get(task, ()) for scalars, _ in reports)
        }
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


def pool_updates(updates: Sequence[Update]) -> list[Update]:
    """Give every member the sum's mean of each value. Only its sample counts stay its own.

    The cluster's weighted means, and its bound on the sum, are the same as for the true values.
    """
    weights = [update.max_weight for update in updates]
    matrices = [update.affinity for update in updates if update.affinity is not None]
    pooled = replace(
        updates[0],
        norm=float(np.average([update.norm for update in updates], weights=weights)),
        scalars=_pool_scalars([(update.scalars, update.get_member_weight) for update in updates]),
        affinity=None,
    )
    if len(matrices) == len(updates):
        pooled.affinity = np.clip(matrices, -1.0, 1.0).mean(axis=0).tolist()
    integer_changes = _pool_integer_changes(updates)
    return [
        replace(
            pooled,
            lease=update.lease,
            sample_count=update.sample_count,
            weight=update.weight,
            integer_changes=integer_changes.get(update.lease),
            members=update.members,
        )
        for update in updates
    ]


def _pool_evaluations(lease_id: str, evaluations: Sequence[Evaluation]) -> Evaluation:
    scalars = _pool_scalars([(item.scalars, item.get_sample_count) for item in evaluations])
    sample_count = min(sum(item.sample_count for item in evaluations), 10**15)
    member_counts = {
        task: count
        for task in scalars
        if (count := sum(item.get_sample_count(task) for item in evaluations)) < sample_count
    }
    return Evaluation(lease_id, sample_count, scalars, member_counts or None)


class EvaluationPool:
    """Replaces the evaluations of min_sum_size boxes with one, under the lease of the last."""

    def __init__(self, min_sum_size: int) -> None:
        self._min_sum_size = min_sum_size
        self._leases: dict[str, tuple[str, float]] = {}  # The model's ID and the deadline.
        # By model ID: the latest deadline of its leases, and the evaluations by box.
        self._waiting: dict[str, tuple[float, dict[str, Evaluation]]] = {}

    def expect_evaluation(self, lease_id: str, model_id: str, deadline: float) -> None:
        self._leases[lease_id] = (model_id, deadline)

    def add_evaluation(self, evaluation: Evaluation) -> Evaluation | None:
        """Return what may leave the site now."""
        if evaluation.lease not in self._leases:
            return None
        model_id, deadline = self._leases.pop(evaluation.lease)
        _, by_box = self._waiting.pop(model_id, (deadline, {}))
        by_box[parse_lease_id(evaluation.lease)[0]] = evaluation
        if len(by_box) < self._min_sum_size:
            self._waiting[model_id] = (deadline, by_box)
            return None
        return _pool_evaluations(evaluation.lease, list(by_box.values()))

    def forget_expired(self, min_deadline: float) -> None:
        self._leases = {key: item for key, item in self._leases.items() if item[1] >= min_deadline}
        self._waiting = {
            key: item for key, item in self._waiting.items() if item[0] >= min_deadline
        }
