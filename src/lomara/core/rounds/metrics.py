"""Adding up the training metrics of rounds, and of their parts in several cells."""

from lomara.core.cells.messages import RoundPart
from lomara.core.state import Job, Mean, Round, RoundMetrics, SiteMeans


def add_metrics(
    job: Job, target: Round | RoundMetrics, source: Round | RoundMetrics | RoundPart
) -> None:
    """Add only those of the job's tasks: `source` may be of a job that has since been split."""
    for name in job.tasks:
        if name in source.metrics:
            _add_means(target.metrics.setdefault(name, {}), source.metrics[name])
        for site, added in source.site_metrics.get(name, {}).items():
            # A site that has moved during the round is in two parts.
            total = target.site_metrics.setdefault(name, {}).setdefault(site, SiteMeans({}))
            total.report_count += added.report_count
            _add_means(total.means, added.means)
    if source.affinity_count and (size := len(job.tasks)) == len(source.affinity_total):
        totals = target.affinity_total or [[0.0] * size for _ in range(size)]
        target.affinity_total = [
            [total + value for total, value in zip(total_row, row, strict=True)]
            for total_row, row in zip(totals, source.affinity_total, strict=True)
        ]
        target.affinity_count += source.affinity_count


def _add_means(totals: dict[str, Mean], added: dict[str, Mean]) -> None:
    for name, mean in added.items():
        total = totals.setdefault(name, Mean())
        total.total += mean.total
        total.weight += mean.weight
        total.non_finite_count += mean.non_finite_count
