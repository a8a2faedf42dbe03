"""The default limit on one box's influence: comparison with what other boxes recently sent.

No update is refused. A sum that other boxes have not corroborated is held outside its round's
total. It enters with its full weight once they do, and otherwise with a negligible one at the seal.
journal/outliers.md has the alternatives.
"""

import math
from collections.abc import Sequence
from statistics import median_low

from msgspec.structs import replace

from lomara.core.demand import get_latest_version
from lomara.core.error_counts import record_error
from lomara.core.state import BoxMagnitude, ClusterState, HeldSum, Job, Round, Sum
from lomara.protocol.link import Update
from lomara.protocol.values import parse_lease_id

# An outlier's norm exceeds the reference, which other boxes set, by this factor.
NORM_FACTOR = 30.0
# A box with more samples takes more local steps, so its limit is up to this many times higher.
MAX_STEP_COUNT_FACTOR = 25.0
# A step below this fraction of the model's norm is never an outlier, as others near convergence.
MODEL_NORM_FRACTION = 0.5
# Without a reference, the limit is this multiple of the model's scale.
MODEL_SCALE_FACTOR = 10.0
# An outlier's sample count exceeds this, and SAMPLE_COUNT_FACTOR times that of every other box.
MAX_UNCHECKED_SAMPLE_COUNT = 10**8
SAMPLE_COUNT_FACTOR = 10**6
# One other box alone never lowers a limit: it could be the faulty one.
MIN_WITNESS_COUNT = 2
MAX_MAGNITUDE_COUNT = 16
# The reference skips one of the largest norms for this many boxes, so several may be faulty.
BOXES_PER_SKIPPED_NORM = 7


def partition_updates(updates: Sequence[Update]) -> list[list[Update]]:
    """Return groups that may share a sum: no outlier is in a group with an ordinary update."""
    groups: list[list[Update]] = []
    for is_large in (False, True):
        remaining = [
            update
            for update in updates
            if (update.sample_count > MAX_UNCHECKED_SAMPLE_COUNT) == is_large
        ]
        while remaining:
            min_norm = max(update.norm for update in remaining) / NORM_FACTOR
            groups.append([update for update in remaining if update.norm >= min_norm])
            remaining = [update for update in remaining if update.norm < min_norm]
    return groups


def add_sum(
    state: ClusterState,
    job: Job,
    item: Sum,
    base_version: int,
    updates: Sequence[Update],
    *,
    may_hold: bool,
) -> None:
    """Add or hold the sum of `updates`, whose entries the caller then appends to the open round."""
    current = job.open_round
    smallest = min(updates, key=lambda update: update.norm)
    held = HeldSum(
        sum=item,
        weight=sum(update.weight for update in updates),
        first_entry=len(current.entries),
        entry_count=len(updates),
        commit_time=state.time,
        box=parse_lease_id(smallest.lease)[0],
        norm=smallest.norm,
        sample_count=smallest.sample_count,
    )
    if not may_hold or (job.spec.max_update_norm and job.spec.max_sample_count):
        _admit_sum(job, held)
        return
    _record_magnitudes(state, job, base_version, updates)
    candidates, current.held_sums = [*current.held_sums, held], []
    for held in candidates:
        witnesses = _list_witnesses(state, job, held)
        if len(witnesses) < MIN_WITNESS_COUNT or _compute_excess(state, job, held, witnesses):
            current.held_sums.append(held)
        else:
            _admit_sum(job, held)


def _record_magnitudes(
    state: ClusterState, job: Job, base_version: int, updates: Sequence[Update]
) -> None:
    """Keep the largest recent update of the boxes with the largest ones."""
    magnitudes, oldest_version = job.magnitudes, _get_oldest_version(state, job)
    for update in updates:
        box_name = parse_lease_id(update.lease)[0]
        previous = magnitudes.get(box_name)
        if previous and previous.base_version >= oldest_version and previous.norm > update.norm:
            continue
        accepted_norm = previous.accepted_norm if previous else 0.0
        magnitudes[box_name] = BoxMagnitude(
            base_version, update.norm, update.sample_count, accepted_norm
        )
    if len(magnitudes) > MAX_MAGNITUDE_COUNT:
        ranking = sorted(
            (item.base_version >= oldest_version, item.norm, name)
            for name, item in magnitudes.items()
        )
        for _, _, name in ranking[:-MAX_MAGNITUDE_COUNT]:
            del magnitudes[name]


def is_witness_expected(state: ClusterState, job: Job) -> bool:
    """Whether the open round has an outlier that the update of another box may soon corroborate.

    A jump in the learning rate makes the first update on a version look like an outlier.
    """
    current, spec = job.open_round, job.spec
    if job.demand != "train":
        return False
    for held in current.held_sums:
        if state.time >= held.commit_time + (spec.max_staleness + 1) * spec.round_seconds:
            continue
        witnesses = _list_witnesses(state, job, held)
        if _compute_excess(state, job, held, witnesses) is None:
            continue
        expected_count = max(MIN_WITNESS_COUNT, 1 + len(witnesses) // BOXES_PER_SKIPPED_NORM)
        staleness = current.entries[held.first_entry].staleness
        reported = {held.box}
        for entry in current.entries:
            if entry.staleness <= staleness and len(reported) <= expected_count:
                reported.add(parse_lease_id(entry.lease)[0])
        if len(reported) <= expected_count and any(
            name not in reported and name in state.boxes and state.boxes[name].worker
            for name in (*job.magnitudes, *job.leases)
        ):
            return True
    return False


def settle_held_sums(state: ClusterState, job: Job) -> None:
    """Add every held sum to the open round, which is about to be sealed."""
    current = job.open_round
    outliers: list[tuple[HeldSum, float]] = []
    for held in current.held_sums:
        # A box that is alone in its job is the majority.
        is_alone = all(name == held.box for name in (*job.magnitudes, *job.leases))
        excess = _compute_excess(state, job, held, _list_witnesses(state, job, held))
        if excess is None or is_alone:
            _admit_sum(job, held)
        else:
            outliers.append((held, excess))
    current.held_sums = []
    current.total_weight = current.total_weight or sum(held.weight for held, _ in outliers)
    for held, excess in outliers:
        # The square makes the outlier's term far smaller than that of an ordinary update.
        factor = min(1.0, current.total_weight / held.weight) / min(excess, 1e100) ** 2
        _append_sum(current, held, factor)
        for index in range(held.first_entry, held.first_entry + held.entry_count):
            entry = current.entries[index]  # The jobs of a split share it.
            current.entries[index] = replace(entry, weight=entry.weight * factor, is_outlier=True)
        for task in job.tasks if held.box in state.boxes else ():
            record_error(
                state.tasks[task],
                state.boxes[held.box],
                "outlier",
                state.time,
                f"the update with norm {held.norm:.6g} and sample_count={held.sample_count} is far "
                "beyond those of the other boxes, and has a negligible weight; if it is correct, "
                "set max_update_norm and max_sample_count",
            )


def _get_oldest_version(state: ClusterState, job: Job) -> int:
    """Return the oldest base version whose updates count as recent."""
    return get_latest_version(state, job) - job.spec.max_staleness - 1


def _list_witnesses(state: ClusterState, job: Job, held: HeldSum) -> list[BoxMagnitude]:
    """Return the other boxes' updates. One that changes nothing is no evidence of a scale."""
    oldest_version = _get_oldest_version(state, job)
    others = [item for name, item in job.magnitudes.items() if name != held.box and item.norm > 0]
    recent = [item for item in others if item.base_version >= oldest_version]
    return recent if len(recent) >= MIN_WITNESS_COUNT else others


def _compute_excess(
    state: ClusterState, job: Job, held: HeldSum, witnesses: list[BoxMagnitude]
) -> float | None:
    """Return an outlier's ratio to the reference, or None if the sum is no outlier."""
    counts = [item.sample_count for item in witnesses] or [held.sample_count]
    count_ratio = max(1.0, held.sample_count / median_low(counts))
    norms = sorted((item.norm for item in witnesses), reverse=True) or [0.0]
    reference = norms[len(witnesses) // BOXES_PER_SKIPPED_NORM]
    if len(witnesses) < MIN_WITNESS_COUNT:
        own = job.magnitudes.get(held.box)
        own_norm = own.accepted_norm if own and witnesses else 0.0
        reference = max(reference, own_norm or _compute_scale_limit(state, job) / NORM_FACTOR)
    max_norm = max(
        NORM_FACTOR * reference * min(count_ratio, MAX_STEP_COUNT_FACTOR),
        MODEL_NORM_FRACTION * job.model_norm,
    )
    is_norm_outlier = job.spec.max_update_norm is None and held.norm > max_norm
    is_count_outlier = (
        job.spec.max_sample_count is None
        and len(witnesses) >= MIN_WITNESS_COUNT
        and held.sample_count > max(MAX_UNCHECKED_SAMPLE_COUNT, SAMPLE_COUNT_FACTOR * max(counts))
    )
    if not (is_norm_outlier or is_count_outlier):
        return None
    return max(1.0, held.norm / reference) * count_ratio


def _compute_scale_limit(state: ClusterState, job: Job) -> float:
    """The square root covers a model that is initialized to zero."""
    parameter_count = sum(state.tasks[name].info.parameter_count for name in job.tasks)
    return MODEL_SCALE_FACTOR * max(job.model_norm, math.sqrt(parameter_count))


def _admit_sum(job: Job, held: HeldSum) -> None:
    _append_sum(job.open_round, held, 1.0)
    job.open_round.total_weight += held.weight
    if magnitude := job.magnitudes.get(held.box):
        job.magnitudes[held.box] = replace(magnitude, accepted_norm=held.norm)


def _append_sum(current: Round, held: HeldSum, factor: float) -> None:
    index = current.sums[-1].end_index if current.sums else 0
    current.sums.append(
        replace(held.sum, start_index=index, end_index=index + 1, scale=held.sum.scale * factor)
    )
