"""Training scalars that measure an update's base version, as those of an NVFlare script do.

A round collects them by base version, and its publication adds them to those versions.
"""

from lomara.core.state import BaseMetrics, Job, Task, Version
from lomara.core.updates.box_samples import add_box_samples
from lomara.core.updates.metrics import (
    add_means,
    add_scalars,
    add_site_means,
    add_site_scalars,
    count_non_finite,
)


def add_base_scalars(
    job: Job, metrics: BaseMetrics, site: str | None, scalars: dict[str, float], weight: float
) -> None:
    """`site` is None if it allows no mean of its own."""
    add_scalars(job, metrics.means, scalars, weight)
    count_non_finite(job.scalars, metrics.means, scalars)
    if site is not None:
        add_site_scalars(job, metrics.sites, site, scalars, weight)


def publish_base_metrics(task: Task, version: Version, added: dict[int, BaseMetrics]) -> None:
    """Call before `version`, whose round collected them, is appended and ranked."""
    _separate_round_metrics(version)
    for number, metrics in sorted(added.items()):
        if number == 0 and task.has_replaced_trunk:
            continue  # The boxes measured another member's trunk.
        for site, means in metrics.sites.items():
            means.version, task.site_metrics[site] = number, means
        if base := task.find_version(number):
            _separate_round_metrics(base)
            add_means(base.metrics, metrics.means)
            if base.model_id is not None:
                add_site_means(base.site_metrics, metrics.sites)
                add_box_samples(base.box_samples, metrics.box_samples)
    # The best version's mean may have become worse, so update_record ranks all retained ones.
    record = task.evaluation_record
    record.standings = [x for x in record.standings if x.ranking.uses_evaluation]


def _separate_round_metrics(version: Version) -> None:
    if version.round_metrics is None:
        version.round_metrics, version.metrics, version.site_metrics = version.metrics, {}, {}
        version.box_samples = {}
