"""Which metrics the sites' boxes declare that they release, without a record for each box."""

from collections import defaultdict
from typing import NamedTuple

import numpy as np

from lomara.core.boxes.table import BoxColumns
from lomara.protocol.arrays import ApprovedShapes
from lomara.protocol.box import ARRAYS_FEATURE
from lomara.protocol.values import Record


class MetricPolicy(NamedTuple):
    """The fields of a Capacity that decide what its box withholds from a task."""

    trainers: tuple[str, ...]
    tenants: tuple[str, ...] | None
    scalars: tuple[str, ...] | None
    arrays: ApprovedShapes


class SitePolicy(Record):
    site: str
    policy: MetricPolicy
    datasets: list[str]  # Of any box of the site with that policy.


def list_site_policies(columns: BoxColumns) -> list[SitePolicy]:
    """A box without ARRAYS_FEATURE declares no policy."""
    sites, classes, rows = list(columns.site_indexes), list(columns.class_indexes), columns.rows
    datasets: defaultdict[tuple[str, MetricPolicy], set[str]] = defaultdict(set)
    for key in np.unique(rows["site_index"] * len(classes) + rows["class_index"]).tolist():
        site_index, class_index = divmod(key, len(classes))
        if ARRAYS_FEATURE in (capacity := classes[class_index]).features:
            policy = MetricPolicy(
                capacity.trainers, capacity.tenants, capacity.scalars, capacity.arrays
            )
            datasets[sites[site_index], policy].update(capacity.datasets)
    return [SitePolicy(site, policy, sorted(names)) for (site, policy), names in datasets.items()]
