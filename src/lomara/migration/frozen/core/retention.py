"""Which versions of a task keep their model: the recent ones, the pinned ones and the best ones."""

from lomara.migration.frozen.core.blobs import release_blob
from lomara.migration.frozen.core.context import Context
from lomara.migration.frozen.core.ranking import list_best_numbers
from lomara.migration.frozen.core.state import Task, Version
from lomara.migration.frozen.protocol.errors import LomaraError

MAX_VERSION_RECORD_COUNT = 1000
MAX_PINNED_COUNT = 100


def list_versions(task: Task) -> list[Version]:
    """Return every record, in order."""
    return task.kept_versions + task.versions


def get_version(task: Task, number: int) -> Version:
    first, last = task.versions[0].number, task.versions[-1].number
    if first <= number <= last:
        return task.versions[number - first]
    for version in task.kept_versions:
        if version.number == number:
            return version
    raise LomaraError(
        "not_found",
        f"task {task.spec.name!r} has no record of version {number}; "
        f"it has versions {first} to {last}",
    )


def get_retained_version(task: Task, number: int) -> Version:
    version = get_version(task, number)
    if version.model_id is None:
        raise LomaraError(
            "not_found",
            f"version {number} of task {task.spec.name!r} was deleted: "
            f"retain_versions={task.spec.retain_versions}",
        )
    return version


def _list_retained_versions(task: Task) -> list[Version]:
    return [version for version in list_versions(task) if version.model_id]


def release_version(context: Context, version: Version) -> None:
    release_blob(context, version.model_id)
    release_blob(context, version.manifest_id)
    version.model_id = version.manifest_id = None
    version.site_evaluations = {}


def apply_retention(context: Context, task: Task) -> None:
    spec, format_version = task.spec, context.state.format_version
    best_numbers = list_best_numbers(task, _list_retained_versions(task), format_version)
    recent_count = spec.retain_versions
    if spec.best_metric and spec.evaluation_box_count:
        # A version's evaluations arrive with the leases on it, which outlive later versions.
        recent_count = max(recent_count, spec.max_staleness + 2)
    for version in task.kept_versions + task.versions[:-recent_count]:
        if version.model_id and not version.is_pinned and version.number not in best_numbers:
            release_version(context, version)
    old_versions = task.kept_versions + task.versions[:-MAX_VERSION_RECORD_COUNT]
    task.kept_versions = [version for version in old_versions if version.model_id]
    del task.versions[:-MAX_VERSION_RECORD_COUNT]


def pin_version(context: Context, task: Task, number: int, is_pinned: bool) -> None:
    version = get_retained_version(task, number) if is_pinned else get_version(task, number)
    pinned_count = sum(other.is_pinned for other in list_versions(task))
    if is_pinned and not version.is_pinned and pinned_count >= MAX_PINNED_COUNT:
        raise LomaraError(
            "too_large",
            f"task {task.spec.name!r} has {MAX_PINNED_COUNT} pinned versions; unpin some",
        )
    version.is_pinned = is_pinned
    apply_retention(context, task)
