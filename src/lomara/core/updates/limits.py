"""The limits that a job's tickets carry, and its record of the boxes that exceeded them."""

import math
from collections.abc import Sequence

from lomara.core.compatibility import bounds_model_norm
from lomara.core.context import Context
from lomara.core.jobs.demand import get_latest_version
from lomara.core.rounds.head_weights import HeadWeights
from lomara.core.state import ClusterState, Job, Lease, NormRejection, Round, Task, Version
from lomara.core.updates.norm_sample import MAX_SAMPLE_SIZE, MIN_SAMPLE_SIZE, BoxNorm, NormSample
from lomara.protocol.api import DominantBox
from lomara.protocol.eligibility import is_job_offered
from lomara.protocol.limits import (
    DEFAULT_MAX_NORM_RATIO,
    MAX_UPDATE_NORM,
    NormExcess,
    UpdateLimits,
    compute_sample_allowance,
)
from lomara.protocol.link import SumStored
from lomara.protocol.tasks import TaskSpec
from lomara.protocol.values import parse_lease_id

# The first tickets admit a change of every parameter by this much.
INITIAL_CHANGE_PER_PARAMETER = 10.0
# A step of this fraction of the model's norm is accepted even if the other boxes have converged.
MODEL_NORM_FRACTION = 0.5
# At the default max_norm_ratio. It admits a count of every pixel in images of 512 by 512.
INTEGER_CHANGE_PER_SAMPLE = 500_000.0
MAX_REJECTION_COUNT = 64  # Of boxes, in each job.
# UpdateRejected.comparable_leases count as this multiple of the median, since they have no norm.
COMPARABLE_NORM_FACTOR = 10.0


def _compute_initial_norm(job: Job) -> float:
    """Return what replaces the median norm until most boxes have reported."""
    initial_limit = INITIAL_CHANGE_PER_PARAMETER * math.sqrt(job.norms.parameter_count)
    return initial_limit / min(job.spec.max_norm_ratio, DEFAULT_MAX_NORM_RATIO)


def compute_integer_change(specs: Sequence[TaskSpec]) -> float:
    """Return the integer_change_per_sample of a lease whose tasks have `specs`."""
    ratio = min(spec.max_norm_ratio for spec in specs)
    return INTEGER_CHANGE_PER_SAMPLE * max(ratio / DEFAULT_MAX_NORM_RATIO, 1.0)


def create_limits(state: ClusterState, job: Job, specs: Sequence[TaskSpec]) -> UpdateLimits:
    """Return the limits of a lease whose tasks have `specs`. An update must satisfy every task."""
    if privacy := specs[0].privacy:
        return UpdateLimits(privacy.clip_norm)  # The sensitivity to which the noise is calibrated.
    max_update_norm = min([spec.max_update_norm or MAX_UPDATE_NORM for spec in specs])
    ratios = [spec.max_norm_ratio for spec in specs if spec.max_update_norm is None]
    integer_change = compute_integer_change(specs)
    if not ratios:
        return UpdateLimits(max_update_norm, integer_change_per_sample=integer_change)
    return UpdateLimits(
        max_update_norm=max_update_norm,
        relative_limit=min(ratios) * (job.norms.median_norm or _compute_initial_norm(job)),
        min_limit=MODEL_NORM_FRACTION * job.model_norm,
        median_sample_count=job.norms.median_sample_count,
        max_norm_ratio=min(ratios),
        integer_change_per_sample=integer_change,
    )


def record_model_norm(state: ClusterState, job: Job, model_norm: float) -> None:
    """Call once the job's members have their new versions, whose merged model has model_norm.

    One box can grow the model, so the floor under its limit grows by the median norm at most.
    """
    if bounds_model_norm(state):
        model_norm = min(model_norm, job.model_norm + (job.norms.median_norm or 0.0))
        for name in job.tasks:
            state.tasks[name].versions[-1].model_norm = model_norm
    job.model_norm = model_norm


def find_version_norm(state: ClusterState, task: Task, version: Version) -> float:
    """Return the model_norm with which a fork of `version` starts."""
    if version.number == 0 or not bounds_model_norm(state):
        return task.info.norm
    return state.jobs[task.job].model_norm if version.model_norm is None else version.model_norm


def record_training_grant(job: Job, lease: Lease, eligible_box_count: int) -> None:
    if job.spec.privacy is None:
        job.norms.eligible_box_count = eligible_box_count
        job.norms.record_grant(lease.box, lease.base_versions[0])


def _record_norm(
    state: ClusterState, job: Job, box_name: str, norm: float, sample_count: int
) -> bool:
    """Replace the box's value, and return whether the sample includes the box."""
    if box_name not in job.norms.boxes:
        return False
    version = get_latest_version(state, job)
    job.norms.boxes[box_name] = BoxNorm(version, min(norm, MAX_UPDATE_NORM), sample_count)
    return True


def record_accepted_norms(
    context: Context, job: Job, report: SumStored, leases: Sequence[Lease]
) -> None:
    is_changed = False
    for lease, update in zip(leases, report.updates, strict=True):
        job.invalid_boxes.discard(lease.box)
        job.norm_rejections.pop(lease.box, None)
        norm = update.norm if report.pooled_norm is None else report.pooled_norm
        is_changed |= _record_norm(context.state, job, lease.box, norm, update.sample_count)
    if is_changed:
        review_limits(context, job)


def record_empty_box(context: Context, job: Job, box_name: str) -> None:
    """A box without samples sends no update, so no majority needs it."""
    if _record_norm(context.state, job, box_name, 0.0, 0):
        review_limits(context, job)


def record_failed_lease(context: Context, job: Job, box_name: str) -> None:
    """The lease failed, expired, was refused, or gave an invalid update without a norm."""
    if item := job.norms.boxes.get(box_name):
        item.failure_count += 1
        review_limits(context, job)


def record_excess(
    context: Context, job: Job, box_name: str, excess: NormExcess, comparable_leases: Sequence[str]
) -> None:
    state = context.state
    job.norm_rejections.pop(box_name, None)
    job.norm_rejections[box_name] = NormRejection(excess, state.boxes[box_name].site, state.time)
    if len(job.norm_rejections) > MAX_REJECTION_COUNT:
        del job.norm_rejections[next(iter(job.norm_rejections))]
    # A norm that its site withholds is at least the limit that it exceeded.
    _record_norm(state, job, box_name, excess.norm or excess.limit, excess.sample_count)
    median_count = job.norms.median_sample_count or excess.sample_count
    ratio = job.spec.max_norm_ratio * compute_sample_allowance(excess.sample_count, median_count)
    comparable_norm = COMPARABLE_NORM_FACTOR * excess.limit / ratio
    for lease_id in comparable_leases:
        name = parse_lease_id(lease_id)[0]
        if job.leases.get(name) == lease_id and (item := job.norms.boxes.get(name)):
            _record_norm(
                state, job, name, comparable_norm, item.sample_count or excess.sample_count
            )
    review_limits(context, job)


def _get_min_sample_size(state: ClusterState, job: Job) -> int:
    """In the first round, no earlier one shows how many boxes will take part."""
    if get_latest_version(state, job) > 0:
        return MIN_SAMPLE_SIZE
    return max(MIN_SAMPLE_SIZE, job.spec.max_leases or MAX_SAMPLE_SIZE)


def update_medians(state: ClusterState, job: Job, sample: NormSample) -> None:
    min_size = _get_min_sample_size(state, job)
    sample.update_medians(_compute_initial_norm(job), job.spec.min_updates, min_size)


def review_limits(context: Context, job: Job) -> None:
    """Update the medians, and end the backoff of each rejected box that the limits now admit."""
    state = context.state
    if not state.has_cells:  # Otherwise the root's leader merges the samples of all cells.
        update_medians(state, job, job.norms)
    if not job.norm_rejections:
        return
    limits = create_limits(state, job, [state.tasks[name].spec for name in job.tasks])
    for box_name, rejection in job.norm_rejections.items():
        excess, was_admitted = rejection.excess, rejection.is_admitted
        limit = limits.compute_norm_limit(excess.sample_count)
        # Without the norm, only a clear rise justifies another lease before the backoff ends.
        rejection.is_admitted = limit >= (excess.norm or 2 * excess.limit)
        if rejection.is_admitted and not was_admitted and box_name in state.boxes:
            context.observer.on_limit_raised(job, state.boxes[box_name])


def forget_old_norms(context: Context, job: Job) -> None:
    """After a publication, keep the boxes that took part in its round or hold a lease."""
    state = context.state
    latest_version = get_latest_version(state, job)

    def has_left(box_name: str, item: BoxNorm) -> bool:
        box = state.boxes.get(box_name)
        if box is None:
            return True
        # A short outage of most boxes must not make a majority of the others.
        return item.version < latest_version - job.spec.max_staleness - 1 and not (
            box.worker and is_job_offered(box.capacity, job.spec, job.tenants, job.tasks)
        )

    for box_name, item in job.norms.boxes.items():
        if box_name in job.leases:
            item.version = latest_version
        if item.is_failing:
            item.norm, item.sample_count = 0.0, None
    job.norms.remove_old_boxes(latest_version - 1, has_left)
    job.norms.restore_size(job.leases, latest_version)
    job.norm_rejections = {
        name: x for name, x in job.norm_rejections.items() if name in state.boxes
    }
    review_limits(context, job)


def find_dominant_boxes(
    state: ClusterState, source: Round, weights: HeadWeights
) -> dict[str, DominantBox]:
    """Return, by task, the box with more than half of its weight in a round of several boxes."""
    if source.packed_parts:  # The root unpacks them if a box may be dominant.
        return {}
    names, totals = weights.sum_by_key(entry.lease.rpartition(":")[0] for entry in source.entries)
    boxes: dict[str, DominantBox] = {}
    if len(names) < 2:
        return boxes
    for task, row in totals.items():
        name, weight = names[row.argmax()], float(row.max())
        if 3 * weight <= row.sum():  # The margin covers this sum's rounding on any machine.
            continue
        total_weight = math.fsum(row.tolist())
        if 2 * weight > total_weight:
            site = state.boxes[name].site if name in state.boxes else state.find_enrolled_site(name)
            boxes[task] = DominantBox(name, site, weight / total_weight)
    return boxes
