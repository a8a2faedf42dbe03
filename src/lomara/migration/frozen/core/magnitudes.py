"""What makes an update an outlier: its size against what other boxes recently sent.

journal/outliers.md has the reasons for each limit, and the alternatives.
"""

import math
from collections.abc import Collection, Sequence
from statistics import median_low

from msgspec.structs import replace

from lomara.migration.frozen.core.bounds import is_integer_change_proportional
from lomara.migration.frozen.core.demand import get_latest_version
from lomara.migration.frozen.core.state import ClusterState, HeldSum, Job
from lomara.migration.frozen.protocol.link import BoxMagnitude, MemberWeight, OutlierTerms, Update
from lomara.migration.frozen.protocol.values import TRUNK_PART, IntegerChanges, parse_lease_id

# An outlier's norm exceeds the reference, which other boxes set, by this factor.
NORM_FACTOR = 30.0
# The factor for an update that resembles another box's, or that a large round dilutes.
MAX_NORM_FACTOR = 100.0
SIMILAR_NORM_FACTOR = 4.0
# A box with more samples takes more local steps, so its limit is up to this many times higher.
MAX_STEP_COUNT_FACTOR = 25.0
# Beyond that, its norm per sample may be this multiple of the others'.
NORM_PER_SAMPLE_FACTOR = 2.0
MAX_PROPORTIONAL_COUNT_RATIO = 10_000.0
# A step below this fraction of the model's norm is never an outlier, as others near convergence.
MODEL_NORM_FRACTION = 0.5
# Without a reference, the limit is this multiple of the model's scale.
MODEL_SCALE_FACTOR = 10.0
# An outlier's sample count exceeds this, and SAMPLE_COUNT_FACTOR times that of every other box.
MAX_UNCHECKED_SAMPLE_COUNT = 10**8
SAMPLE_COUNT_FACTOR = 10**6
# Or it exceeds by this factor both the box's previous count and that of every other box.
SAMPLE_COUNT_JUMP_FACTOR = 1000
# One other box alone never lowers a limit: it could be the faulty one.
MIN_WITNESS_COUNT = 2
MAX_MAGNITUDE_COUNT = 16
# The reference skips one of the largest norms for this many boxes, so several may be faulty.
BOXES_PER_SKIPPED_NORM = 7
# A mean of norms that are each within a bound can exceed it by this relative rounding error.
NORM_TOLERANCE = 1e-9


def get_oldest_version(state: ClusterState, job: Job) -> int:
    """Return the oldest base version whose updates count as recent."""
    return get_latest_version(state, job) - job.spec.max_staleness - 1


def compute_scale_limit(state: ClusterState, job: Job) -> float:
    """The square root covers a model that is initialized to zero."""
    parameter_count = sum(state.tasks[name].info.parameter_count for name in job.tasks)
    return MODEL_SCALE_FACTOR * max(job.model_norm, math.sqrt(parameter_count))


def create_outlier_terms(state: ClusterState, job: Job, box_count: int) -> OutlierTerms:
    max_update_norm = job.spec.max_update_norm
    if state.format_version >= 3 and any(
        state.tasks[name].spec.max_update_norm is None for name in job.tasks
    ):
        max_update_norm = None  # A member without a bound relies on the comparison.
    return OutlierTerms(
        oldest_version=get_oldest_version(state, job),
        model_norm=job.model_norm,
        scale_limit=compute_scale_limit(state, job),
        max_update_norm=max_update_norm,
        max_sample_count=job.spec.max_sample_count,
        box_count=min(box_count, int(MAX_NORM_FACTOR) + 1),
        max_sample_counts={x: state.tasks[x].spec.max_sample_count for x in job.tasks},
    )


def merge_magnitude(
    item: BoxMagnitude | None, base_version: int, update: Update, oldest_version: int
) -> BoxMagnitude:
    """Return the record of a box after `update`."""
    item = item or BoxMagnitude(base_version, 0.0, 0, 0.0)
    if item.is_outlier or item.base_version < oldest_version or item.norm <= update.norm:
        item = replace(
            item, base_version=base_version, norm=update.norm, is_outlier=False, is_inflated=False
        )
    counts = {
        task: member.sample_count or item.get_sample_count(task)
        for task, member in (update.members or {}).items()
    }
    return replace(item, sample_count=update.sample_count, member_sample_counts=counts or None)


def select_magnitudes(
    magnitudes: dict[str, BoxMagnitude], oldest_version: int
) -> dict[str, BoxMagnitude]:
    """Return the records of the MAX_MAGNITUDE_COUNT boxes with the largest recent norms."""
    ranking = sorted(
        (item.base_version >= oldest_version and not item.is_outlier, item.norm, name)
        for name, item in magnitudes.items()
    )
    selected = dict(magnitudes)
    for _, _, name in ranking[:-MAX_MAGNITUDE_COUNT]:
        del selected[name]
    return selected


def merge_magnitudes(
    state: ClusterState, job: Job, base_version: int, updates: Sequence[Update]
) -> dict[str, BoxMagnitude]:
    """Return job.magnitudes with `updates`."""
    magnitudes, oldest_version = dict(job.magnitudes), get_oldest_version(state, job)
    for update in updates:
        box_name = parse_lease_id(update.lease)[0]
        item = merge_magnitude(magnitudes.get(box_name), base_version, update, oldest_version)
        if state.format_version >= 3 or item.norm == update.norm:
            magnitudes[box_name] = item
    return select_magnitudes(magnitudes, oldest_version)


class MagnitudeComparison:
    """Compares the updates of a job's open round with `magnitudes`, and changes nothing."""

    def __init__(
        self,
        terms: OutlierTerms,
        magnitudes: dict[str, BoxMagnitude],
        integer_changes: dict[str, IntegerChanges],
        *,
        is_first_update_expected: bool,
    ) -> None:
        """is_first_update_expected says that a box outside `magnitudes` has a lease."""
        self._terms = terms
        self._magnitudes = magnitudes
        self._integer_changes = integer_changes
        self._is_first_update_expected = is_first_update_expected
        self._oldest_version = terms.oldest_version
        # An update that changes nothing is no evidence of a scale.
        usable = ((name, x) for name, x in magnitudes.items() if x.norm > 0 and not x.is_outlier)
        self._ranking = sorted(usable, key=lambda pair: -pair[1].norm)

    def list_witnesses(self, box_name: str) -> dict[str, BoxMagnitude]:
        """Return the other boxes' records, largest norm first.

        Old ones serve only for a box without an accepted update of its own.
        """
        others = {name: item for name, item in self._ranking if name != box_name}
        recent = {name: x for name, x in others.items() if x.base_version >= self._oldest_version}
        own = self._magnitudes.get(box_name)
        return recent if len(recent) >= MIN_WITNESS_COUNT or (own and own.accepted_norm) else others

    def is_ordinary(self, held: HeldSum) -> bool:
        """Whether the update is so close to most others that its verdict can be final now."""
        witnesses = list(self.list_witnesses(held.box).values())
        if self._compute_count_excess(held, witnesses, 0):
            return False
        if self._is_norm_exempt(held):
            return True
        norms = [item.norm for item in witnesses]
        if len(norms) < MIN_WITNESS_COUNT:
            own = self._magnitudes.get(held.box)
            own_norm = own.accepted_norm if own else 0.0
            if norms and not own_norm and not self._is_first_update_expected:
                # No third box is training, so no further witness is expected.
                own_norm = self._terms.scale_limit / NORM_FACTOR
            norms.append(own_norm)
        step_factor = _compute_step_factor(_compute_count_ratio(held, witnesses))
        return held.norm <= NORM_FACTOR * median_low(norms) * step_factor

    def compute_excess(self, held: HeldSum, outlier_boxes: Collection[str]) -> float | None:
        """Return an outlier's ratio to the reference, or None if the update is no outlier.

        outlier_boxes have larger outliers in the same round, and are no witnesses.
        """
        by_box = self.list_witnesses(held.box)
        witnesses = [item for name, item in by_box.items() if name not in outlier_boxes]
        index = len(by_box) // BOXES_PER_SKIPPED_NORM - (len(by_box) - len(witnesses))
        reference = witnesses[max(index, 0)].norm if witnesses else 0.0
        if len(witnesses) < MIN_WITNESS_COUNT:
            own = self._magnitudes.get(held.box)
            own_norm = own.accepted_norm if own else 0.0
            reference = max(reference, own_norm)
            if not (own_norm and witnesses):
                reference = max(reference, self._terms.scale_limit / NORM_FACTOR)
        norm_ratio = held.norm / reference if reference else 0.0  # 0: the model has no parameter.
        count_excess = self._compute_count_excess(held, witnesses, MIN_WITNESS_COUNT)
        if count_excess or (
            not self._is_norm_exempt(held) and self._is_norm_excessive(held, norm_ratio, witnesses)
        ):
            return max(1.0, norm_ratio) * max(
                1.0, count_excess, _compute_count_ratio(held, witnesses)
            )
        return None

    def accept_update(self, magnitude: BoxMagnitude, held: HeldSum) -> BoxMagnitude:
        """Return the record of the update's box once the update is known to be no outlier."""
        ratio = max(magnitude.max_per_sample_ratio, self.compute_per_sample_ratio(held))
        return replace(magnitude, accepted_norm=held.norm, max_per_sample_ratio=ratio)

    def compute_per_sample_ratio(self, held: HeldSum) -> float:
        """Return the update's norm per sample over that of the others, or 0 without any."""
        witnesses = list(self.list_witnesses(held.box).values())
        if not witnesses:
            return 0.0
        reference = witnesses[len(witnesses) // BOXES_PER_SKIPPED_NORM].norm
        return min(held.norm / reference / _compute_count_ratio(held, witnesses), 1.0)

    def _is_norm_exempt(self, held: HeldSum) -> bool:
        """An update beyond max_update_norm is from a lease that predates the bound."""
        bound = (self._terms.max_update_norm or 0.0) * (1 + NORM_TOLERANCE)
        return held.norm <= max(bound, MODEL_NORM_FRACTION * self._terms.model_norm)

    def _is_norm_excessive(
        self, held: HeldSum, norm_ratio: float, witnesses: list[BoxMagnitude]
    ) -> bool:
        count_ratio = _compute_count_ratio(held, witnesses)
        if norm_ratio <= NORM_FACTOR * _compute_step_factor(count_ratio):
            return False
        # Its weighted term is no larger than those of the round's other boxes together.
        if norm_ratio <= (self._terms.box_count - 1) * _compute_step_factor(1 / count_ratio):
            return False
        if norm_ratio <= MAX_NORM_FACTOR and any(
            held.norm <= SIMILAR_NORM_FACTOR * item.norm
            and item.sample_count <= MAX_STEP_COUNT_FACTOR * held.sample_count
            for item in witnesses
        ):
            return False
        per_sample_limit = NORM_PER_SAMPLE_FACTOR
        if (own := self._magnitudes.get(held.box)) and own.max_per_sample_ratio:
            per_sample_limit = min(per_sample_limit, NORM_FACTOR * own.max_per_sample_ratio)
        return not (
            norm_ratio <= per_sample_limit * min(count_ratio, MAX_PROPORTIONAL_COUNT_RATIO)
            and is_integer_change_proportional(self._integer_changes, held.box, count_ratio)
        )

    def _compute_count_excess(
        self, held: HeldSum, witnesses: list[BoxMagnitude], min_witness_count: int
    ) -> float:
        """Return an excessive count of the trunk or a member over the others' median, or else 0."""
        trunk = MemberWeight(held.sample_count, held.trunk_weight or held.weight / held.entry_count)
        bounds = {TRUNK_PART: self._terms.max_sample_count, **self._terms.max_sample_counts}
        excess = 0.0
        for task, bound in bounds.items():
            own = (held.members or {}).get(task, trunk)
            previous_count = held.previous.get_sample_count(task) if held.previous else 0
            if own.weight <= (bound or 0) or own.sample_count <= _get_count_limit(
                previous_count, 0
            ):
                continue
            counts = [count for item in witnesses if (count := item.get_sample_count(task))]
            limit = _get_count_limit(previous_count, max(counts, default=0))
            if len(counts) >= min_witness_count and own.sample_count > limit:
                excess = max(excess, own.sample_count / median_low(counts or [1]))
        return excess


def _get_count_limit(previous_count: int, other_count: int) -> int:
    limit = max(MAX_UNCHECKED_SAMPLE_COUNT, SAMPLE_COUNT_FACTOR * other_count)
    if previous_count:
        limit = min(limit, SAMPLE_COUNT_JUMP_FACTOR * max(previous_count, other_count))
    return limit


def _compute_count_ratio(held: HeldSum, witnesses: list[BoxMagnitude]) -> float:
    return held.sample_count / median_low(x.sample_count for x in witnesses) if witnesses else 1.0


def _compute_step_factor(count_ratio: float) -> float:
    return min(max(1.0, count_ratio), MAX_STEP_COUNT_FACTOR)
