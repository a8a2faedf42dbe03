"""Weighted means of the scalars that boxes report, over the fleet and for each site."""

from lomara.core.state import Box, Job, Mean, SiteMeans


def add_scalars(job: Job, means: dict[str, Mean], scalars: dict[str, float], weight: float) -> None:
    """Only the scalars that the job declares are kept. A private task declares none."""
    for name in job.scalars:
        if name in scalars:
            mean = means.get(name) or means.setdefault(name, Mean())
            mean.total += scalars[name] * weight
            mean.weight += weight


def add_site_scalars(
    job: Job, sites: dict[str, SiteMeans], box: Box, scalars: dict[str, float], weight: float
) -> None:
    """A site that requires min_boxes in a version gets no mean, which could be of fewer boxes."""
    rules = box.capacity.privacy
    if job.scalars and (rules is None or rules.min_boxes == 1):
        site = sites.get(box.site) or sites.setdefault(box.site, SiteMeans({}))
        site.report_count += 1
        add_scalars(job, site.means, scalars, weight)


def compute_means(means: dict[str, Mean]) -> dict[str, float]:
    return {name: mean.total / mean.weight for name, mean in means.items() if mean.weight > 0}
