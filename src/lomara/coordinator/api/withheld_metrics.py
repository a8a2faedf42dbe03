"""What a submission or a change is told about the metrics that sites will withhold."""

from collections import defaultdict

import numpy as np

from lomara.coordinator.api.calls import Call
from lomara.core.state import ClusterState
from lomara.protocol.arrays import count_values
from lomara.protocol.box import ARRAYS_FEATURE, Capacity
from lomara.protocol.eligibility import has_code
from lomara.protocol.errors import LomaraError
from lomara.protocol.site_selection import is_site_selected
from lomara.protocol.tasks import STANDARD_SCALARS, TaskSpec
from lomara.scheduling.cluster_fleet import ClusterFleet

# Of one task's arrays in the replicated state, over its sites and retained versions.
MAX_STORED_VALUE_COUNT = 4_200_000
_MAX_LISTED_SITE_COUNT = 10


def check_stored_arrays(state: ClusterState, spec: TaskSpec) -> None:
    if not spec.arrays:
        return
    sites = set(state.enrolled_boxes.values())
    selection = spec.get_site_selection(is_evaluation=True)
    site_count = min(spec.evaluation_box_count, sum(is_site_selected(selection, x) for x in sites))
    version_count = spec.retain_versions
    if spec.max_versions is not None:
        version_count = min(version_count, spec.max_versions + 1)
    if (
        value_count := count_values(spec.arrays)
    ) * site_count * version_count > MAX_STORED_VALUE_COUNT:
        raise LomaraError(
            "too_large",
            f"task {spec.name!r}: key `arrays`: {value_count} values for {site_count} sites and "
            f"{version_count} versions exceed {MAX_STORED_VALUE_COUNT}; use fewer bins, or lower "
            "retain_versions",
        )


def _list_withheld(
    state: ClusterState, spec: TaskSpec, capacity: Capacity
) -> tuple[list[str], list[str]]:
    """Return the scalars and the arrays that such a box withholds, as far as it says."""
    if (
        spec.dataset not in capacity.datasets
        or not (spec.bundle or has_code(capacity, spec))  # A bundle may be approved later.
        or ARRAYS_FEATURE not in capacity.features
        or not (capacity.tenants is None or spec.tenant in capacity.tenants)
    ):
        return [], []
    allowed = STANDARD_SCALARS if capacity.scalars is None else capacity.scalars
    names = dict.fromkeys(filter(None, (*spec.scalars, spec.best_metric)))
    bundle = state.bundles.get(spec.bundle or "")
    approved = [*capacity.arrays, *(bundle.arrays.items() if bundle else ())]
    return (
        [f"scalar {name!r}" for name in names if name not in allowed],
        [
            f"array {x!r} of shape {list(y)}"
            for x, y in spec.arrays.items()
            if (x, y) not in approved
        ],
    )


def list_withheld_metrics(call: Call, spec: TaskSpec) -> list[str]:
    if not (spec.scalars or spec.arrays or spec.best_metric):
        return []
    state, controller = call.state, call.controller
    columns = controller.box_table.get_columns()
    withheld = [_list_withheld(state, spec, capacity) for capacity in columns.class_indexes]
    sites, rows = list(columns.site_indexes), columns.rows
    rows = rows[np.array([any(item) for item in withheld], bool)[rows["class_index"]]]
    sites_by_metric: defaultdict[str, set[str]] = defaultdict(set)
    for site_index, class_index in set(rows[["site_index", "class_index"]].tolist()):
        site, (scalars, arrays) = sites[site_index], withheld[class_index]
        is_evaluating = is_site_selected(spec.get_site_selection(is_evaluation=True), site)
        if is_evaluating or is_site_selected(spec.get_site_selection(), site):
            for metric in scalars + arrays * is_evaluating:
                sites_by_metric[metric].add(site)
    warnings = []
    for metric, names in sorted(sites_by_metric.items()):
        listed = ", ".join(sorted(names)[:_MAX_LISTED_SITE_COUNT])
        if len(names) > _MAX_LISTED_SITE_COUNT:
            listed += f" and {len(names) - _MAX_LISTED_SITE_COUNT} others"
        warnings.append(f"{metric} is withheld by the policy of {listed}")
    if cluster := controller.cells.cluster_fleet:
        warnings += _list_other_cells(call, spec, cluster)
    return warnings


def _list_other_cells(call: Call, spec: TaskSpec, cluster: ClusterFleet) -> list[str]:
    """The root has a sample of the other cells' boxes, which names no site."""
    metrics = {
        metric
        for capacity in cluster.list_capacities()
        if capacity.site is None
        or any(
            is_site_selected(x, capacity.site)
            for x in (spec.sites, spec.evaluation_sites or spec.sites)
        )
        for names in _list_withheld(call.state, spec, capacity)
        for metric in names
    }
    return [
        f"{metric} is withheld by sites of other cells; see `lomara datasets`"
        for metric in sorted(metrics)
    ]
