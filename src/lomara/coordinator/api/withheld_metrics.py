"""What a submission or a change is told about the metrics that sites will withhold."""

from collections import defaultdict

from lomara.coordinator.api.calls import Call
from lomara.core.boxes.metric_policies import SitePolicy, list_site_policies
from lomara.core.state import ClusterState
from lomara.protocol.arrays import count_values
from lomara.protocol.errors import LomaraError
from lomara.protocol.site_selection import is_site_selected
from lomara.protocol.tasks import STANDARD_SCALARS, TaskSpec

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


def _list_withheld(state: ClusterState, spec: TaskSpec, item: SitePolicy) -> list[str]:
    """Describe the scalars and the arrays that those boxes of the site withhold."""
    policy = item.policy
    is_evaluating = is_site_selected(spec.get_site_selection(is_evaluation=True), item.site)
    if not (
        spec.dataset in item.datasets
        and (spec.bundle or spec.trainer in policy.trainers)  # A bundle may be approved later.
        and (policy.tenants is None or spec.tenant in policy.tenants)
        and (is_evaluating or is_site_selected(spec.get_site_selection(), item.site))
    ):
        return []
    allowed = STANDARD_SCALARS if policy.scalars is None else policy.scalars
    names = filter(None, (*spec.scalars, spec.best_metric))
    bundle = state.bundles.get(spec.bundle or "")
    approved = [*policy.arrays, *(bundle.arrays.items() if bundle else ())]
    return [f"scalar {name!r}" for name in names if name not in allowed] + [
        f"array {name!r} of shape {list(shape)}"
        for name, shape in spec.arrays.items()
        if is_evaluating and (name, shape) not in approved
    ]


def list_withheld_metrics(call: Call, spec: TaskSpec) -> list[str]:
    if not (spec.scalars or spec.arrays or spec.best_metric):
        return []
    site_policies = list_site_policies(call.controller.box_table.get_columns())
    if cluster := call.controller.cells.cluster_fleet:
        site_policies += cluster.list_site_policies()
    sites_by_metric: defaultdict[str, set[str]] = defaultdict(set)
    for item in site_policies:
        for metric in _list_withheld(call.state, spec, item):
            sites_by_metric[metric].add(item.site)
    warnings = []
    for metric, names in sorted(sites_by_metric.items()):
        listed = ", ".join(sorted(names)[:_MAX_LISTED_SITE_COUNT])
        if len(names) > _MAX_LISTED_SITE_COUNT:
            listed += f" and {len(names) - _MAX_LISTED_SITE_COUNT} others"
        warnings.append(f"{metric} is withheld by the policy of {listed}")
    return warnings
