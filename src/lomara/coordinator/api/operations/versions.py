"""Operations on published versions."""

from bisect import bisect_left
from collections.abc import Iterator
from operator import attrgetter

from msgspec.structs import replace

from lomara.coordinator.api.calls import Action, ArchivesNotLoadedError, Call, Change, Query
from lomara.coordinator.cells.task_counts import add_task_counts, list_task_counts
from lomara.core.commands import Command, PinVersion
from lomara.core.state import SiteMeans, Task, Version, VersionArchive
from lomara.core.tasks import retention
from lomara.core.updates.metrics import compute_means, get_non_finite_counts
from lomara.protocol import api
from lomara.protocol.errors import LomaraError

# Bounds the work and the size of one listing of all tasks' versions.
MAX_LISTED_VERSION_COUNT = 20_000
_RECENT_RECORD_COUNT = 20


def describe_version(task: Task, version: Version) -> api.VersionInfo:
    budget, offset = task.info.privacy, task.parent.version_offset if task.parent else 0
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
        base_metrics=compute_means(version.round_metrics or {}),
        evaluation=compute_means(version.evaluation),
        evaluation_count=version.evaluation_count,
        pinned=version.is_pinned,
        restored_from=version.restored_from,
        publish_wall_time=version.publish_wall_time,
        epsilon=budget.get_epsilon(offset + version.number) if budget else None,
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


def _require_archives(call: Call, selections: list[tuple[Task, list[VersionArchive]]]) -> None:
    """Return only if call.archived_records has every selected archive."""
    blob_ids = [archive.blob_id for _, archives in selections for archive in archives]
    for task, archives in selections:
        for archive in archives:
            is_loaded = archive.blob_id in call.archived_records
            if archive.blob_id in call.state.unreadable_blob_ids and not is_loaded:
                raise LomaraError(
                    "unavailable",
                    f"no live node can read the records of versions {archive.first_number} to "
                    f"{archive.last_number} of task {task.spec.name!r}. Start a node that holds "
                    f"them, or discard them with `lomara task recover {task.spec.name}`",
                )
    if not all(blob_id in call.archived_records for blob_id in blob_ids):
        raise ArchivesNotLoadedError(blob_ids)


def _select_archives(task: Task, min_number: int, min_time: float = 0.0) -> list[VersionArchive]:
    return [
        archive
        for archive in task.archives
        if archive.last_number >= min_number and archive.last_publish_time >= min_time
    ]


def _list_records(
    call: Call, task: Task, min_number: int, min_time: float = 0.0
) -> list[api.VersionInfo]:
    """Return those from min_number on that were published at or after min_time, in order."""
    archives = _select_archives(task, min_number, min_time)
    _require_archives(call, [(task, archives)])
    versions = retention.list_versions(task)
    start_index = max(
        bisect_left(versions, min_number, key=attrgetter("number")),
        bisect_left(versions, min_time, key=attrgetter("publish_time")),
    )
    records = [describe_version(task, version) for version in versions[start_index:]]
    min_number = max(min_number, retention.get_first_number(task))
    for archive in archives:
        archived = call.archived_records[archive.blob_id]
        records += (x for x in archived if x.number >= min_number and x.publish_time >= min_time)
    return sorted(records, key=attrgetter("number"))


def iterate_newest_records(call: Call, task: Task) -> Iterator[api.VersionInfo]:
    """Yield the last page of records in reverse. Most callers need only the first few."""
    end_number = task.versions[-1].number + 1
    recent = _list_records(call, task, end_number - _RECENT_RECORD_COUNT)
    yield from reversed(recent)
    earlier = _list_records(call, task, end_number - api.MAX_PAGE_SIZE)
    yield from reversed(earlier[: len(earlier) - len(recent)])


def _find_archived_record(call: Call, task: Task, selector: str) -> api.VersionInfo | None:
    """Return None if the state has the record, or no archive can."""
    if selector in ("latest", "best") or task.find_version(number := int(selector)):
        return None
    archives = retention.list_covering_archives(task, number)
    _require_archives(call, [(task, archives)])
    for archive in archives:
        for record in call.archived_records[archive.blob_id]:
            if record.number == number:
                return record
    raise retention.create_missing_record_error(task, number)


def pin_version(call: Call) -> Change:
    task, is_pinned = call.get_task(), call.decode_body(api.PinRequest).pinned
    selector = call.parameters["version"]
    if not is_pinned and (record := _find_archived_record(call, task, selector)):
        commands: list[Command] = []  # An archived version has no model, and is not pinned.
    else:
        record = describe_version(task, select_version(task, selector))
        commands = [PinVersion(task.spec.name, record.number, is_pinned)]
    return Change(
        commands,
        task.spec.name,
        f"version={record.number} pinned={is_pinned}",
        replace(record, pinned=is_pinned),
        is_response_stored=True,
    )


def get_version(call: Call) -> api.VersionInfo:
    task, selector = call.get_task(), call.parameters["version"]
    record = _find_archived_record(call, task, selector)
    return record or describe_version(task, select_version(task, selector))


def list_versions(call: Call) -> api.VersionList:
    task, query = call.get_task(), call.decode_body(api.VersionQuery)
    if query.since is not None:
        records = _list_records(call, task, query.since + 1)[: query.limit]
        return api.VersionList(call.state.time, records)
    records = _list_records(call, task, task.versions[-1].number - query.limit + 1)
    if len(records) < query.limit:  # Some of those numbers have no record.
        records = _list_records(call, task, 0)[-query.limit :]
    return api.VersionList(call.state.time, records)


def list_recent_versions(call: Call) -> api.VersionList:
    query, tasks = call.decode_body(api.RecentVersionQuery), call.list_tasks()
    if query.since_time is None:
        latest_records = (describe_version(x, x.versions[-1]) for x in call.iterate_tasks())
        return api.VersionList(call.state.time, call.builder.create_list(latest_records))
    limit, bounds, selections = min(query.limit, retention.MAX_VERSION_RECORD_COUNT), [], []
    least_count = 0  # Of the matches. It is known before any archive is loaded.
    for task in tasks:
        latest = task.versions[-1]
        min_number, min_time = latest.number - limit + 1, min(query.since_time, latest.publish_time)
        if latest.publish_time < query.since_time:
            min_number = latest.number
        archives = _select_archives(task, min_number, min_time)
        least_count += max((latest.number - item.last_number for item in archives), default=0)
        bounds.append((task, range(min_number, latest.number + 1), min_time))
        selections.append((task, archives))
    _check_listed_count(least_count)
    _require_archives(call, selections)
    records = call.builder.create_list(_iterate_records(call, bounds))
    return api.VersionList(call.state.time, records)


def _iterate_records(
    call: Call, bounds: list[tuple[Task, range, float]]
) -> Iterator[api.VersionInfo]:
    """`bounds` has each task's version numbers, and their earliest publish_time."""
    count = 0
    for listed_task, numbers, min_time in bounds:
        for task in call.state.find_tasks([(listed_task.spec.name, listed_task.id)]):
            records = _list_records(call, task, numbers.start, min_time)
            records = [record for record in records if record.number in numbers]
            _check_listed_count(count := count + len(records))
            yield from records


def _check_listed_count(count: int) -> None:
    if count > MAX_LISTED_VERSION_COUNT:
        raise LomaraError(
            "too_large",
            f"more than {MAX_LISTED_VERSION_COUNT} versions match; raise since_time or lower limit",
        )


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
