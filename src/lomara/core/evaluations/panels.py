"""The panel of boxes that evaluates every version of a task, and the results that it reports."""

from collections import Counter
from collections.abc import Collection

from lomara.core.cells.messages import ResultsCommitted
from lomara.core.cells.outbox import send_to_root
from lomara.core.compatibility import has_evaluation_record
from lomara.core.context import Context
from lomara.core.evaluations.arrays import UNNAMED_SITE, add_sums, create_sums
from lomara.core.evaluations.comparison import is_empty_result
from lomara.core.evaluations.retries import get_max_replacement_count
from lomara.core.evaluations.strata import (
    find_evaluators,
    get_panel_size,
    list_unavailable_members,
    select_members,
)
from lomara.core.evaluations.unused_settings import restore_used_settings
from lomara.core.state import Box, BoxResult, ClusterState, Panel, Task, Version
from lomara.core.tasks.error_counts import record_error
from lomara.core.updates.metrics import (
    add_scalars,
    add_site_scalars,
    allows_site_mean,
    count_non_finite,
    has_scalar,
    is_non_finite,
    select_declared_scalars,
)
from lomara.protocol.box import Evaluation
from lomara.protocol.gateways import MAX_HOLD_SECONDS
from lomara.protocol.tasks import STANDARD_SCALARS
from lomara.protocol.values import parse_lease_id

# Real seconds between two selections of a panel that lacks a member. A selection reads columns
# with a row for each box, so the interval grows with the fleet.
MIN_SELECTION_SECONDS = 0.5
SELECTION_SECONDS_PER_BOX = 0.0005
# A complete panel is selected again at this multiple of that interval, to admit other sites.
COMPLETE_PANEL_FACTOR = 20
MAX_BOXES_WITHOUT_METRIC = 1000
NO_SAMPLES_ERROR = "evaluate.no_samples"


def list_candidates(task: Task) -> list[Version]:
    """Return the best version first."""
    versions = map(task.find_version, task.panel.candidate_numbers)
    return [version for version in versions if version and version.model_id]


def _get_required_count(state: ClusterState, task: Task) -> int:
    """Only the root has the results of other cells."""
    return task.spec.evaluation_box_count if state.is_root else get_panel_size(state, task)


def _get_min_sum_sizes(state: ClusterState, task: Task) -> dict[str, int]:
    sizes = state.gateway_sites
    for part in task.panel.parts.values():
        if part.min_sum_sizes:
            sizes = sizes | part.min_sum_sizes
    return sizes


def is_mean_incomplete(state: ClusterState, task: Task, version: Version) -> bool:
    required_count = _get_required_count(state, task)
    if task.spec.max_versions == 0:  # It needs all results to finish, even after a change.
        return version.evaluation_count < required_count
    # min_sum_size can make a panel larger than evaluation_box_count.
    required_count = max(required_count, len(task.panel.list_all_members()))
    return version.evaluation_count < required_count and not version.has_earlier_evaluations


def list_lacking_members(state: ClusterState, task: Task, version: Version) -> list[str]:
    """Return the members that could add a result with the task's present settings.

    A box of a site with min_sum_size evaluates a version only once, and with enough others: the
    difference of two means that share boxes could reveal one.
    """
    panel, sizes, results = task.panel, _get_min_sum_sizes(state, task), version.results
    members, is_repeatable = panel.list_all_members(), task.spec.max_versions != 0
    names = [
        name
        for name in members
        if name not in results or (is_repeatable and results[name].revision != panel.revision)
    ]
    if not names or max(sizes.values(), default=1) == 1:
        return names
    lacking = {
        name: members[name]
        for name in names
        if sizes.get(members[name], 1) == 1 or not (name in results or version.has_deleted_results)
    }
    counts = Counter(lacking.values())
    return [x for x, site in lacking.items() if counts[site] >= sizes.get(site, 1)]


def list_missing_boxes(
    state: ClusterState, task: Task, version: Version, is_requested: bool = False
) -> list[str]:
    """Return the members that should evaluate the version, also offline and failed ones."""
    is_requested &= task.spec.max_versions != 0
    if not (is_requested or is_mean_incomplete(state, task, version)):
        return []
    names = list_lacking_members(state, task, version)
    if task.spec.max_versions == 0 and state.time < task.submit_time + MAX_HOLD_SECONDS:
        # The boxes that have yet to connect would be too few for a mean of their own.
        shortfall = _get_required_count(state, task) - version.evaluation_count - len(names)
        shortfall -= task.evaluation_record.excluded_count
        sites, sizes = task.panel.list_all_members(), _get_min_sum_sizes(state, task)
        return [x for x in names if not 0 < shortfall < sizes.get(sites[x], 1)]
    return names


def refresh_panel(context: Context, task: Task, failed_boxes: Collection[str]) -> None:
    """Fill the panel, replace its unavailable members, and admit the sites that have joined."""
    state, panel, columns = context.state, task.panel, context.box_table.get_columns()
    unavailable = list_unavailable_members(state, task, columns, failed_boxes)
    interval = max(MIN_SELECTION_SECONDS, SELECTION_SECONDS_PER_BOX * len(state.boxes))
    size = get_panel_size(state, task)
    is_complete = len(panel.members) >= size and not unavailable
    if is_complete and panel.fleet_size == len(state.boxes):
        interval *= COMPLETE_PANEL_FACTOR
    is_due = panel.selection_time <= state.get_time_after(-interval)
    if is_due or panel.box_count != size or panel.supply is None:
        best_results = next((version.results for version in list_candidates(task)), {})
        members, panel.supply = select_members(state, task, columns, failed_boxes, best_results)
        panel.has_changed |= members != panel.members
        panel.members, panel.box_count = members, size
        panel.selection_time, panel.fleet_size = state.time, len(state.boxes)
        is_short = len(members) < panel.box_count
        panel.awaits_paused_site = is_short and bool(find_evaluators(task, columns)[1].any())
        unavailable = list_unavailable_members(state, task, columns, failed_boxes)
    panel.has_changed |= unavailable != panel.unavailable_members
    panel.unavailable_members = unavailable


def start_revision(task: Task) -> None:
    """Call when `config`, the code or max_sample_count changes. No mean mixes two revisions."""
    task.panel.revision += 1
    task.panel.boxes_without_metric.clear()
    task.panel.has_changed = True
    for version in task.kept_versions + task.versions:
        version.has_earlier_evaluations = version.evaluation_count > 0
        # The new settings may select other rows.
        version.results = {x: y for x, y in version.results.items() if not is_empty_result(y)}


def create_results(
    state: ClusterState, task: Task, version: Version, evaluations: list[Evaluation]
) -> ResultsCommitted | None:
    """Return one box's result or a min_sum_size mean, or None if it has no declared scalar."""
    spec, panel = task.spec, task.panel
    boxes = [state.boxes.get(parse_lease_id(item.lease)[0]) for item in evaluations]
    pool = evaluations[0].lease if len(evaluations) > 1 else ""
    is_published, results = is_mean_incomplete(state, task, version), {}
    for box, evaluation in zip(boxes, evaluations, strict=True):
        sample_count = evaluation.get_sample_count(spec.name)
        scalars = select_declared_scalars(spec, evaluation.scalars.get(spec.name, {}))
        # A box that withholds its arrays has still answered.
        has_answer = scalars or (spec.arrays and evaluation.arrays is not None)
        if box is None or not (has_answer and sample_count):
            continue
        weight = min(sample_count, spec.max_sample_count or sample_count)
        results[box.name] = BoxResult(float(weight), scalars, panel.revision, pool, box.site)
        is_finite = not any(is_non_finite(scalars, name) for name in state.jobs[task.job].scalars)
        if is_published and box.name not in version.results and not is_finite:
            record_error(task, box, "evaluate.not_finite", state.time)
        if spec.best_metric is None or has_scalar(scalars, spec.best_metric):
            panel.boxes_without_metric.pop(box.name, None)
        else:
            record_error(task, box, "evaluate.no_metric", state.time)
            _remember_missing_metric(panel, box.name)
    if not results:
        return None
    # Each evaluation of a pool has the mean of all of them.
    has_site_mean = all(allows_site_mean(box) for box in boxes if box)
    arrays = create_sums(spec, evaluations) or None
    return ResultsCommitted((spec.name, task.id), version.number, results, has_site_mean, arrays)


def commit_empty_result(state: ClusterState, task: Task, box: Box, number: int) -> None:
    """The box has no rows. That is its answer, and another box replaces it if there is one."""
    panel, version = task.panel, task.find_version(number)
    record_error(task, box, NO_SAMPLES_ERROR, state.time)
    task.evaluation_retries.pop(box.name, None)
    is_new = box.name not in panel.boxes_without_metric
    may_replace = len(panel.boxes_without_metric) < get_max_replacement_count(task)
    if task.spec.max_versions == 0 or (is_new and may_replace):
        panel.supply = None  # The next review selects the members before it counts the answer.
        _remember_missing_metric(panel, box.name)
    if version is not None and version.model_id is not None:
        result = version.results[box.name] = BoxResult(0.0, {}, panel.revision, "", box.site)
        if not state.is_root:
            key = (task.spec.name, task.id)
            send_to_root(state, ResultsCommitted(key, number, {box.name: result}, False))


def add_results(
    state: ClusterState, task: Task, version: Version, committed: ResultsCommitted
) -> None:
    """The version's published means take as many results as the panel has members.

    Later ones serve only to compare it with other versions.
    """
    job, is_published = state.jobs[task.job], is_mean_incomplete(state, task, version)
    first_result = next(iter(committed.results.values()))
    revision = first_result.revision
    if is_empty_result(first_result):
        if revision == task.panel.revision:
            version.results |= committed.results
        return
    _forget_empty_results(task, version, committed.results)
    if revision != task.panel.revision and task.spec.max_versions != 0:
        # Another cell committed it before it learned of a change. No mean mixes two revisions.
        is_published &= not version.evaluation_count
        version.has_earlier_evaluations |= is_published
    if is_published and version.number == 0 and not version.evaluation_count:
        restore_used_settings(task, revision)
    is_new = version.results.keys().isdisjoint(committed.results)
    if committed.arrays and is_published and is_new and state.is_root:
        site = next(iter(committed.results.values())).site
        site = site if committed.has_site_mean else UNNAMED_SITE
        version.site_arrays[site] = add_sums([version.site_arrays.get(site, {}), committed.arrays])
    for name, result in committed.results.items():
        if is_published and name not in version.results:
            version.evaluation_count += 1
            add_scalars(job, version.evaluation, result.scalars, result.weight)
            count_non_finite(job.scalars, version.evaluation, result.scalars)
            if committed.has_site_mean:
                means = version.site_evaluations
                add_site_scalars(job, means, result.site, result.scalars, result.weight)
        version.results[name] = result
    if is_published and version.number == 0 and has_evaluation_record(state):
        _omit_partial_means(task, version, revision)
    task.panel.has_changed = True


def _forget_empty_results(task: Task, version: Version, box_names: Collection[str]) -> None:
    """These boxes have rows again, so the open versions are owed their results."""
    for other in filter(None, (version, *map(task.find_version, task.open_evaluations))):
        for name in box_names:
            if (result := other.results.get(name)) and is_empty_result(result):
                del other.results[name]


def _omit_partial_means(task: Task, version: Version, revision: int) -> None:
    """A task that only evaluates continues its means after a change, also of `scalars`."""
    record, names = task.evaluation_record, list(task.spec.scalars)
    if revision != task.panel.revision:  # Its lease may have declared others.
        names = [name for name in names if name in version.evaluation]
    if record.common_scalars is not None:
        names = [name for name in names if name in record.common_scalars]
    record.common_scalars = names
    if task.spec.max_versions != 0:  # A later change may set it to 0.
        return
    for means in (version.evaluation, *(x.means for x in version.site_evaluations.values())):
        for name in [x for x in means if x not in names and x not in STANDARD_SCALARS]:
            del means[name]


def _remember_missing_metric(panel: Panel, box_name: str) -> None:
    panel.boxes_without_metric[box_name] = None
    if len(panel.boxes_without_metric) > MAX_BOXES_WITHOUT_METRIC:
        del panel.boxes_without_metric[next(iter(panel.boxes_without_metric))]


def count_panel_boxes(state: ClusterState, task: Task) -> dict[str, int]:
    """Count by site. In a task that only evaluates, a box with a result is no longer a member."""
    sites = dict(task.panel.list_all_members())
    if task.spec.max_versions == 0:
        for name, result in task.versions[-1].results.items():
            if site := state.boxes[name].site if name in state.boxes else result.site:
                sites[name] = site
    return dict(Counter(sorted(sites.values())))
