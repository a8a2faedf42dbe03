"""Format 3 decided an update's weight after its receipt, and format 4 decides before it."""

from statistics import median_low

from lomara.core.state import ClusterState
from lomara.core.updates.limits import record_training_grant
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
    site_rules = (box.capacity.privacy for box in state.boxes.values())
    has_min_boxes = any(rules and rules.min_boxes > 1 for rules in site_rules)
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
            _recount_boxes(job, source, has_min_boxes)


def _recount_boxes(job: frozen.Job, source: frozen.Round, has_min_boxes: bool) -> None:
    """Count an outlier's box toward the minimum, because it cannot train that version again.

    It does not count if it could complete a site's min_boxes, or a round without any weight.
    """
    counted = [entry for entry in source.entries if not entry.is_outlier]
    has_weight = all(any(x.get_member_weight(task) for x in counted) for task in job.tasks)
    if has_weight and not has_min_boxes and source.min_box_count <= 1:
        counted = source.entries
    entries = [(entry.lease.rpartition(":")[0], entry) for entry in counted]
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
