"""Adding up the training metrics of rounds, and of their parts in several cells."""

from lomara.core.cells.messages import ExtendedRoundPart, RoundPart
from lomara.core.state import BaseMetrics, Job, Round, RoundMetrics, Sum
from lomara.core.updates.box_samples import add_box_samples
from lomara.core.updates.metrics import add_means, add_site_means


def add_metrics(
    job: Job, target: Round | RoundMetrics, source: Round | RoundMetrics | RoundPart
) -> None:
    """Add only those of the job's tasks: `source` may be of a job that has since been split."""
    for name in job.tasks:
        if name in source.metrics:
            add_means(target.metrics.setdefault(name, {}), source.metrics[name])
        if sites := source.site_metrics.get(name):
            # A site that has moved during the round is in two parts.
            add_site_means(target.site_metrics.setdefault(name, {}), sites)
        if not isinstance(source, Round | RoundMetrics | ExtendedRoundPart):
            continue
        if samples := source.box_samples.get(name):
            add_box_samples(target.box_samples.setdefault(name, {}), samples)
        for number, added in source.base_metrics.get(name, {}).items():
            total = target.base_metrics.setdefault(name, {}).setdefault(number, BaseMetrics({}, {}))
            add_means(total.means, added.means)
            add_site_means(total.sites, added.sites)
            add_box_samples(total.box_samples, added.box_samples)
    if source.affinity_count and (size := len(job.tasks)) == len(source.affinity_total):
        totals = target.affinity_total or [[0.0] * size for _ in range(size)]
        target.affinity_total = [
            [total + value for total, value in zip(total_row, row, strict=True)]
            for total_row, row in zip(totals, source.affinity_total, strict=True)
        ]
        target.affinity_count += source.affinity_count


def merge_sum_metrics(job: Job, source: Round, replaced: list[Sum], blob_id: str) -> None:
    """Give blob_id the metrics of the sums that it replaces."""
    for item in replaced:
        if metrics := source.sum_metrics.pop(item.blob_id, None):
            add_metrics(job, source.sum_metrics.setdefault(blob_id, RoundMetrics()), metrics)


def copy_sum_metrics(job: Job, target: Round, source: Round) -> None:
    """Add the metrics of those of the source's sums that the target has kept."""
    for item in target.sums:
        if metrics := source.sum_metrics.get(item.blob_id):
            target.sum_metrics[item.blob_id] = metrics
            add_metrics(job, target, metrics)
