"""Weighted means of the scalars that boxes report, over the fleet and for each site."""

from collections.abc import Iterable

from lomara.core.state import Box, Job, Mean, SiteMeans
from lomara.protocol.tasks import STANDARD_SCALARS, TaskSpec
from lomara.protocol.values import get_non_finite_marker


def select_declared_scalars(spec: TaskSpec, scalars: dict[str, float]) -> dict[str, float]:
    """An agent of an earlier release also reports the scalars that only other members declare."""
    names = {*STANDARD_SCALARS, *spec.scalars}
    names |= set(map(get_non_finite_marker, names))
    return {name: value for name, value in scalars.items() if name in names}


def add_scalars(job: Job, means: dict[str, Mean], scalars: dict[str, float], weight: float) -> None:
    """Only the scalars that the job declares are kept. A private task declares none."""
    for name in job.scalars:
        if name in scalars:
            mean = means.get(name) or means.setdefault(name, Mean())
            mean.total += scalars[name] * weight
            mean.weight += weight


def has_scalar(scalars: dict[str, float], name: str) -> bool:
    """Whether the box reported the scalar, finite or not."""
    return name in scalars or get_non_finite_marker(name) in scalars


def is_non_finite(scalars: dict[str, float], name: str) -> bool:
    return name not in scalars and has_scalar(scalars, name)


def count_non_finite(
    names: Iterable[str], means: dict[str, Mean], scalars: dict[str, float]
) -> int:
    """Record each of `names` that the box reported as not finite, and return how many."""
    marked_names = [name for name in names if is_non_finite(scalars, name)]
    for name in marked_names:
        means.setdefault(name, Mean()).non_finite_count += 1
    return len(marked_names)


def allows_site_mean(box: Box) -> bool:
    """A site that requires min_boxes in a version gets no mean, which could be of fewer boxes."""
    rules = box.capacity.privacy
    return rules is None or rules.min_boxes == 1


def add_site_scalars(
    job: Job, sites: dict[str, SiteMeans], name: str, scalars: dict[str, float], weight: float
) -> None:
    """The caller has checked that the site allows a mean."""
    if job.scalars:
        site = sites.get(name) or sites.setdefault(name, SiteMeans({}))
        site.report_count += 1
        add_scalars(job, site.means, scalars, weight)
        count_non_finite(job.scalars, site.means, scalars)


def add_means(totals: dict[str, Mean], added: dict[str, Mean]) -> None:
    for name, mean in added.items():
        total = totals.get(name) or totals.setdefault(name, Mean())
        total.total += mean.total
        total.weight += mean.weight
        total.non_finite_count += mean.non_finite_count


def add_site_means(totals: dict[str, SiteMeans], added: dict[str, SiteMeans]) -> None:
    for site, item in added.items():
        total = totals.get(site) or totals.setdefault(site, SiteMeans({}))
        total.report_count += item.report_count
        add_means(total.means, item.means)


def compute_means(means: dict[str, Mean]) -> dict[str, float]:
    return {name: mean.total / mean.weight for name, mean in means.items() if mean.weight > 0}


def get_non_finite_counts(means: dict[str, Mean]) -> dict[str, int]:
    return {name: mean.non_finite_count for name, mean in means.items() if mean.non_finite_count}
