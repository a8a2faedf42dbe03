"""Operations on published versions."""

from bisect import bisect_left

from msgspec.structs import replace

from lomara.coordinator.api.calls import Action, Call, Change, Query
from lomara.coordinator.cells.task_counts import add_task_counts, list_task_counts
from lomara.core.commands import PinVersion
from lomara.core.state import SiteMeans, Task, Version
from lomara.core.tasks import retention
from lomara.core.updates.metrics import compute_means, get_non_finite_counts
from lomara.protocol import api
from lomara.protocol.errors import LomaraError

# Bounds the time for which one listing of all tasks' versions occupies the leader.
MAX_LISTED_VERSION_COUNT = 20_000


def describe_version(task: Task, version: Version) -> api.VersionInfo:
    return api.VersionInfo(
        task=task.spec.name,
        number=version.number,
        digest=version.digest,
        size=version.size,
        retained=version.model_id is not None,
        update_count=version.update_count,
        due_time=version.due_time,
        publish_time=version.publish_time,
        node=version.node,
        job=version.job,
        metrics=compute_means(version.metrics),
        evaluation=compute_means(version.evaluation),
        evaluation_count=version.evaluation_count,
        pinned=version.is_pinned,
        restored_from=version.restored_from,
        publish_wall_time=version.publish_wall_time,
        epsilon=task.info.privacy.get_epsilon(version.number) if task.info.privacy else None,
        non_finite_counts={
            f"{source}/{name}": count
            for source, means in (("training", version.metrics), ("evaluation", version.evaluation))
            for name, count in get_non_finite_counts(means).items()
        },
    )


def select_version(task: Task, selector: str) -> Version:
    """Return the version that `selector`, a number, "latest" or "best", names."""
    if selector == "latest":
        return task.versions[-1]
    if selector != "best":
        return retention.get_version(task, int(selector))
    if (best := retention.find_best_version(task)) is None:
        metric = task.spec.best_metric
        reason = f"no version has metric {metric!r} yet" if metric else "it sets no best_metric"
        raise LomaraError("not_found", f"task {task.spec.name!r} has no best version: {reason}")
    return best


def pin_version(call: Call) -> Change:
    task, is_pinned = call.get_task(), call.decode_body(api.PinRequest).pinned
    version = select_version(task, call.parameters["version"])
    return Change(
        [PinVersion(task.spec.name, version.number, is_pinned)],
        task.spec.name,
        f"version={version.number} pinned={is_pinned}",
        replace(describe_version(task, version), pinned=is_pinned),
        is_response_stored=True,
    )


def get_version(call: Call) -> api.VersionInfo:
    task = call.get_task()
    return describe_version(task, select_version(task, call.parameters["version"]))


def list_versions(call: Call) -> api.VersionList:
    task, query = call.get_task(), call.decode_body(api.VersionQuery)
    versions = retention.list_versions(task)
    if query.since is None:
        versions = versions[-query.limit :]
    else:
        start_index = bisect_left(versions, query.since + 1, key=lambda item: item.number)
        versions = versions[start_index : start_index + query.limit]
    return api.VersionList(call.state.time, [describe_version(task, item) for item in versions])


def list_recent_versions(call: Call) -> api.VersionList:
    query = call.decode_body(api.RecentVersionQuery)
    selected: list[tuple[Task, Version]] = []
    for task in call.list_tasks():
        start_index = len(task.versions) - 1
        if query.since_time is not None:
            index = bisect_left(task.versions, query.since_time, key=lambda item: item.publish_time)
            start_index = min(start_index, max(index, len(task.versions) - query.limit))
        selected += [(task, version) for version in task.versions[start_index:]]
        if len(selected) > MAX_LISTED_VERSION_COUNT:
            raise LomaraError(
                "too_large",
                f"more than {MAX_LISTED_VERSION_COUNT} versions match; "
                "raise since_time or lower limit",
            )
    return api.VersionList(call.state.time, [describe_version(*item) for item in selected])


def _describe_means(version: int, site: SiteMeans) -> api.SiteScalars:
    values, counts = compute_means(site.means), get_non_finite_counts(site.means)
    return api.SiteScalars(version, site.report_count, values, counts)


def list_site_metrics(call: Call) -> api.SiteMetricsList:
    task, number = call.get_task(), call.decode_body(api.SiteMetricsQuery).version
    versions = retention.list_versions(task)
    if number is not None:
        versions = [retention.get_retained_version(task, number)]
    latest = {site: version for version in versions for site in version.site_evaluations}
    evaluations = {
        site: _describe_means(version.number, version.site_evaluations[site])
        for site, version in latest.items()
    }
    training = {site: _describe_means(x.version, x) for site, x in task.site_metrics.items()}
    counts = add_task_counts(list_task_counts(call, task))
    return api.SiteMetricsList(
        [
            api.SiteMetrics(
                site=site,
                update_count=counts.site_update_counts.get(site, 0),
                error_counts=counts.site_error_counts.get(site, {}),
                training=training.get(site),
                evaluation=evaluations.get(site),
            )
            for site in sorted(
                {*counts.site_update_counts, *counts.site_error_counts, *evaluations}
            )
        ]
    )


QUERIES: tuple[Query, ...] = (get_version, list_versions, list_recent_versions, list_site_metrics)
ACTIONS: tuple[Action, ...] = (pin_version,)
