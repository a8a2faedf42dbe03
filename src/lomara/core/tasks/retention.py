"""Which versions of a task keep their model: the recent ones, the pinned ones and the best ones."""

from lomara.core.blobs import release_blob
from lomara.core.compatibility import has_evaluation_record
from lomara.core.context import Context
from lomara.core.evaluations.panels import list_candidates
from lomara.core.evaluations.record import list_protected_numbers, update_record
from lomara.core.evaluations.version_4.ranking import rank_versions
from lomara.core.state import Task, Version, VersionArchive
from lomara.core.tasks.storage_quotas import check_task_storage
from lomara.protocol.errors import LomaraError

MAX_VERSION_RECORD_COUNT = 1000
MAX_PINNED_COUNT = 100
# Of the boxes and sites in a task's versions that only a change of best_metric would compare.
MAX_SPARE_RESULT_COUNT = 2000


def list_versions(task: Task) -> list[Version]:
    """Return every record that is not archived, in order."""
    return task.kept_versions + task.versions


def get_first_number(task: Task) -> int:
    """Before this version, only those that still have their model have a record."""
    return max(task.versions[-1].number - MAX_VERSION_RECORD_COUNT + 1, 0)


def list_covering_archives(task: Task, number: int) -> list[VersionArchive]:
    """Return those that may have the version's record."""
    if number < get_first_number(task):
        return []
    return [item for item in task.archives if item.first_number <= number <= item.last_number]


def get_version(task: Task, number: int) -> Version:
    if version := task.find_version(number):
        return version
    if list_covering_archives(task, number):
        raise _create_deletion_error(task, number)
    raise create_missing_record_error(task, number)


def create_missing_record_error(task: Task, number: int) -> LomaraError:
    first, last = get_first_number(task), task.versions[-1].number
    cause = f"it has versions {first} to {last}"
    if first <= number <= last:
        cause = "a recovery found no copy of it"
    return LomaraError(
        "not_found", f"task {task.spec.name!r} has no record of version {number}; {cause}"
    )


def get_retained_version(task: Task, number: int) -> Version:
    version = get_version(task, number)
    if version.model_id is None:
        raise _create_deletion_error(task, number)
    return version


def _create_deletion_error(task: Task, number: int) -> LomaraError:
    cause = _describe_deletion(task, number)
    return LomaraError(
        "not_found", f"version {number} of task {task.spec.name!r} was deleted: {cause}"
    )


def _describe_deletion(task: Task, number: int) -> str:
    if (deleted := task.find_version(number)) and deleted.is_model_lost:
        return "a recovery found no copy of it"
    for version in list_versions(task):
        if version.restored_from is not None and version.restored_from < number < version.number:
            return f"a recovery continued from version {version.restored_from}"
    return f"retain_versions={task.spec.retain_versions}"


def _list_retained_versions(task: Task) -> list[Version]:
    return [version for version in list_versions(task) if version.model_id]


def find_best_version(task: Task) -> Version | None:
    return next(iter(list_candidates(task)), None)


def release_version(context: Context, version: Version) -> None:
    release_blob(context, version.model_id)
    release_blob(context, version.manifest_id)
    release_blob(context, version.optimizer_state_id)
    version.model_id = version.manifest_id = version.optimizer_state_id = None
    version.site_evaluations, version.lost_rankings = {}, ()
    version.reserved_means, version.site_arrays, version.box_samples = [], {}, {}
    _delete_results(version)


def _delete_results(version: Version) -> None:
    """Its means stay, and take no further result, which could be of a box that they include."""
    if version.results:
        version.has_deleted_results = version.has_earlier_evaluations = True
    version.results, version.site_metrics = {}, {}


def apply_retention(context: Context, task: Task) -> None:
    """Rank the versions, and delete the models and results that the task needs no longer."""
    if not context.state.is_root:
        _trim_replica(context, task)
        return
    retained = _list_retained_versions(task)
    if has_evaluation_record(context.state):
        update_record(context, task, retained)
        protected_numbers = list_protected_numbers(task, retained)
    else:
        protected_numbers = rank_versions(context, task, retained)
    first_recent_number = task.versions[-1].number - task.spec.retain_versions + 1
    result_count = 0
    for version in reversed(retained):
        if version.number in protected_numbers:
            continue
        if version.number < first_recent_number and not version.is_pinned:
            release_version(context, version)
        result_count += len(version.results) + len(version.site_metrics)
        if result_count > MAX_SPARE_RESULT_COUNT:
            _delete_results(version)
    old_versions = task.kept_versions + task.versions[:-MAX_VERSION_RECORD_COUNT]
    first_number = get_first_number(task)
    task.kept_versions = [x for x in old_versions if x.model_id or x.number >= first_number]
    del task.versions[:-MAX_VERSION_RECORD_COUNT]
    release_archives(context, task, [x for x in task.archives if x.last_number < first_number])


def release_archives(context: Context, task: Task, archives: list[VersionArchive]) -> None:
    for archive in archives:
        release_blob(context, archive.blob_id)
    task.archives = [archive for archive in task.archives if archive not in archives]


def _trim_replica(context: Context, task: Task) -> None:
    """Another cell keeps the models that its boxes may evaluate. The root ranks the versions."""
    task.kept_versions += task.versions[:-1]
    del task.versions[:-1]
    task.panel.has_changed = False
    for version in task.kept_versions:
        if version.number not in (*task.panel.candidate_numbers, *task.open_evaluations):
            release_blob(context, version.model_id)
            version.model_id = None


def pin_version(context: Context, task: Task, number: int, is_pinned: bool) -> None:
    version = get_retained_version(task, number) if is_pinned else get_version(task, number)
    pinned_count = sum(other.is_pinned for other in list_versions(task))
    if is_pinned and not version.is_pinned and pinned_count >= MAX_PINNED_COUNT:
        raise LomaraError(
            "too_large",
            f"task {task.spec.name!r} has {MAX_PINNED_COUNT} pinned versions; unpin some",
        )
    if is_pinned and not version.is_pinned:
        check_task_storage(context.state, task, not task.has_ended, added_pin_count=1)
    version.is_pinned = is_pinned
    apply_retention(context, task)
