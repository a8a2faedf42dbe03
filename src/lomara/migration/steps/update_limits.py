"""Format 3 decided an update's weight after its receipt, and format 4 decides before it."""

from statistics import median_low

from lomara.core.limits import record_training_grant
from lomara.core.state import ClusterState
from lomara.migration.frozen.core import outliers
from lomara.migration.frozen.core import state as frozen
from lomara.migration.frozen.core.context import Context as FrozenContext
from lomara.protocol.limits import DEFAULT_MAX_NORM_RATIO


def settle_held_sums(context: FrozenContext) -> None:
    """Give each held sum its final weight.

    It keeps its full weight unless it is an outlier that the default max_norm_ratio would also
    reject. Such a sum is already acknowledged, so it gets the negligible weight of format 3.
    """
    state = context.state
    for job in state.jobs.values():
        current = job.open_round
        comparison = outliers._create_comparison(state, job)
        verdicts = list(outliers._judge_sums(state, job))
        discounted = []
        for held, excess in verdicts:
            if excess and excess > DEFAULT_MAX_NORM_RATIO:
                discounted.append((held, excess))
            else:
                outliers._admit_sum(job, comparison, [held])
                job.discounted_boxes.difference_update(outliers._list_boxes(current, held))
        # A discount is relative to total_weight, which must not be 0 meanwhile.
        total_weight = current.total_weight
        current.total_weight = total_weight or 1.0
        for held, excess in discounted:
            outliers._discount_sum(state, job, held, excess)
        current.total_weight, current.held_sums = total_weight, []
        for source in filter(None, (current, job.sealed_round)):
            _recount_boxes(job, source)


def _recount_boxes(job: frozen.Job, source: frozen.Round) -> None:
    """A box that has only outliers in the round does not count toward its minimum."""
    entries = [(x.lease.rpartition(":")[0], x) for x in source.entries if not x.is_outlier]
    source.boxes, source.outlier_boxes = {name for name, _ in entries}, frozenset()
    for task in job.tasks:
        empty_boxes = source.boxes - {name for name, x in entries if x.get_member_weight(task)}
        if empty_boxes or task in source.empty_boxes:
            source.empty_boxes[task] = empty_boxes


def start_norm_samples(previous: frozen.ClusterState, state: ClusterState) -> None:
    """Continue from the accepted norms that format 3 remembered, instead of the first limit."""
    for name, job in state.jobs.items():
        job.invalid_boxes = set(previous.jobs[name].discounted_boxes)
        job.norms.parameter_count = sum(state.tasks[x].info.parameter_count for x in job.tasks)
        accepted = [x for x in previous.jobs[name].magnitudes.values() if x.accepted_norm]
        if accepted:
            job.norms.median_norm = median_low(item.accepted_norm for item in accepted)
            job.norms.median_sample_count = median_low(item.sample_count for item in accepted)
        for box_name, lease_id in job.leases.items():
            record_training_grant(job, state.boxes[box_name].leases[lease_id], len(accepted))
