"""Operations on datasets, on the arrays of evaluations, and on the tasks' results."""

from collections import Counter
from collections.abc import Iterator
from functools import partial
from itertools import islice
from operator import attrgetter

import msgspec
from msgspec.structs import replace

from lomara.coordinator.api.calls import Call, Query, skip_deleted_tasks
from lomara.coordinator.api.operations.versions import (
    describe_version,
    iterate_newest_records,
    select_version,
)
from lomara.core.boxes.site_rules import get_declared_capacity
from lomara.core.evaluations.arrays import add_sums, decode_values
from lomara.core.evaluations.comparison import is_empty_result
from lomara.core.evaluations.panels import count_panel_boxes
from lomara.core.evaluations.pending import list_undecided_numbers
from lomara.core.evaluations.ranking import list_incomparable_numbers
from lomara.core.evaluations.state import ArraySum
from lomara.core.state import ClusterState, Task, Version
from lomara.core.tasks.retention import find_best_version, get_retained_version
from lomara.protocol import comparison
from lomara.protocol import statistics_api as api
from lomara.protocol.box import ARRAYS_FEATURE, Capacity
from lomara.protocol.spec_encoding import convert_to_table
from lomara.protocol.tasks import STANDARD_SCALARS


def _describe_offer(dataset: str, site: str, capacity: Capacity) -> api.DatasetOffer:
    scalars = STANDARD_SCALARS if capacity.scalars is None else capacity.scalars
    return api.DatasetOffer(
        dataset=dataset,
        site=site,
        trainers=sorted(capacity.trainers),
        runs_bundles=capacity.bundles != (),
        scalars=sorted(scalars) if ARRAYS_FEATURE in capacity.features else None,
        arrays=dict(sorted(capacity.arrays)),
        min_array_count=capacity.min_array_count,
        privacy=capacity.privacy,
    )


def list_datasets(call: Call) -> api.DatasetList:
    tenant = call.decode_body(api.DatasetQuery).tenant
    if call.identity.role == "member":
        call.check_tenant(tenant := tenant or call.identity.scope)
    columns, revoked = call.controller.box_table.get_columns(), call.state.revoked
    revoked_boxes, rows = set(revoked["box"]), columns.rows
    # The boxes with one key differ only in their link rates, so one stands for them all.
    keys = rows["site_index"] * len(columns.class_indexes) + rows["class_index"]
    keys = 2 * keys + rows["allows_bundles"]
    for name in revoked_boxes & columns.row_indexes.keys():
        keys[columns.row_indexes[name]] = -1
    box_counts = Counter(keys.tolist())
    available_counts = Counter(keys[rows["is_online"] & ~rows["is_paused"]].tolist())
    offers: dict[bytes, api.DatasetOffer] = {}
    for key, box in dict(zip(keys.tolist(), columns.boxes, strict=True)).items():
        capacity = get_declared_capacity(box)
        is_allowed = tenant is None or capacity.tenants is None or tenant in capacity.tenants
        if key >= 0 and is_allowed and box.site not in revoked["site"]:
            for dataset in set(capacity.datasets):
                offer = _describe_offer(dataset, box.site, capacity)
                offer = offers.setdefault(msgspec.json.encode(offer), offer)
                offer.box_count += box_counts[key]
                offer.available_count += available_counts[key]
    items = list(offers.values())
    for answer in call.decode_cell_answers(api.DatasetList):
        items += answer.offers
    return api.DatasetList(sorted(items, key=attrgetter("dataset", "site")))


def _describe_sums(box_count: int, sums: dict[str, ArraySum]) -> api.ArraySums:
    arrays = {
        name: api.SummedArray(decode_values(item).tolist(), item.box_count, item.sample_count)
        for name, item in sums.items()
    }
    return api.ArraySums(box_count, arrays)


def get_arrays(call: Call) -> api.VersionArrays:
    task, by_site = call.get_task(), call.decode_body(api.ArrayQuery).by_site
    spec = task.spec
    version = get_retained_version(task, select_version(task, call.parameters["version"]).number)
    # The copies keep the sites' sums consistent with the total.
    parts = [
        (site, means.report_count, dict(version.site_arrays.get(site, {})))
        for site, means in sorted(version.site_evaluations.items())
        if by_site
    ]
    sites = call.builder.create_dict(
        (site, _describe_sums(count, sums)) for site, count, sums in parts
    )
    total = _describe_sums(version.evaluation_count, add_sums(version.site_arrays.values()))
    return api.VersionArrays(
        spec.name, version.number, spec.arrays, spec.evaluation_box_count, total, sites
    )


def _count_mean_boxes(version: Version) -> dict[str, int]:
    """Count by site. `results` can also have boxes that evaluated it only for a comparison."""
    counts = {site: item.report_count for site, item in version.site_evaluations.items()}
    if sum(counts.values()) == version.evaluation_count:  # Unless a site permits no mean.
        return counts
    results = (result for result in version.results.values() if not is_empty_result(result))
    return Counter(x.site for x in islice(results, version.evaluation_count) if x.site)


def _has_mixed_settings(task: Task) -> bool:
    """Only a task that only evaluates continues a mean after a change."""
    if task.spec.max_versions != 0:
        return False
    results = task.versions[-1].results.values()
    return len({result.revision for result in results if not is_empty_result(result)}) > 1


def _describe_result(state: ClusterState, task: Task) -> api.TaskResult:
    best = find_best_version(task)
    return api.TaskResult(
        name=task.spec.name,
        status=task.status,
        spec=convert_to_table(task.spec),
        latest=describe_version(task, task.versions[-1]),
        best=describe_version(task, best) if best else None,
        undecided_versions=list_undecided_numbers(state, task),
        incomparable_versions=list_incomparable_numbers(task),
        panel_site_counts=count_panel_boxes(state, task),
        changes=list(task.changes),
        site_counts={
            version.number: _count_mean_boxes(version)
            for version in filter(None, (task.versions[-1], best))
        },
        has_mixed_settings=_has_mixed_settings(task),
    )


def list_results(call: Call) -> api.TaskResultList:
    results = (_describe_result(call.state, task) for task in call.iterate_tasks())
    return api.TaskResultList(call.builder.create_list(results))


def compare_tasks(call: Call) -> comparison.ComparedTaskList:
    query = call.decode_body(comparison.ComparisonQuery)
    tasks = [call.get_task(name) for name in query.tasks.split(",") if name in call.state.tasks]
    source, _, name = query.metric.partition("/")
    response = comparison.ComparedTaskList([], [])

    def add_rows() -> Iterator[None]:
        results = []
        for task in skip_deleted_tasks(call.state, tasks):
            result = replace(_describe_result(call.state, task), spec=task.spec)
            row, _, warnings = comparison.create_row(
                result, source, name, "best", partial(iterate_newest_records, call, task)
            )
            results.append(result)
            response.tasks.append(row)
            response.warnings += warnings
            yield
        comparison.remove_common_settings(response.tasks)
        response.warnings += comparison.list_comparison_warnings(results, response.tasks, "best")

    call.builder.add_steps(add_rows())
    return response


QUERIES: tuple[Query, ...] = (list_datasets, get_arrays, list_results, compare_tasks)
