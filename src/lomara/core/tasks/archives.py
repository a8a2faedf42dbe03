"""Moving the records of old versions out of the replicated state, into blobs.

Only a record that can no longer change is archived. The coordinator stores the blob, and reads it
for the API.
"""

from lomara.core.blobs import add_blob, discard_blobs, is_referenceable
from lomara.core.commands import ArchiveVersions
from lomara.core.context import Context
from lomara.core.state import LOST_DIGEST, Task, Version, VersionArchive

# The dashboard's overview and a watching client read only these, so they need no blob.
RECENT_RECORD_COUNT = 32
MIN_ARCHIVE_RECORD_COUNT = 50


def _is_archivable(task: Task, version: Version) -> bool:
    """The record of a recovery or of a lost version also explains the errors about others."""
    return (
        version.model_id is None
        and version.number not in task.open_evaluations
        and version.restored_from is None
        and not version.is_model_lost
        and version.digest != LOST_DIGEST
    )


def select_archive_records(task: Task) -> list[Version]:
    """Return the records for the task's next archive, or none until there are enough."""
    old_versions = task.kept_versions + task.versions[:-RECENT_RECORD_COUNT]
    if len(old_versions) < MIN_ARCHIVE_RECORD_COUNT:
        return []
    records = [version for version in old_versions if _is_archivable(task, version)]
    return records if len(records) >= MIN_ARCHIVE_RECORD_COUNT else []


def archive_versions(context: Context, command: ArchiveVersions) -> None:
    """Discard the blob if the task was deleted, or lost one of the records, since its selection."""
    state, numbers = context.state, set(command.numbers)
    for task in state.find_tasks([(command.task, command.task_id)]):
        old_versions = task.kept_versions + task.versions[:-RECENT_RECORD_COUNT]
        records = [x for x in old_versions if x.number in numbers and _is_archivable(task, x)]
        if records and len(records) == len(numbers) and is_referenceable(state, command.blob):
            first, last, blob_id = records[0], records[-1], add_blob(state, command.blob)
            task.archives.append(
                VersionArchive(blob_id, first.number, last.number, last.publish_time)
            )
            task.kept_versions = [x for x in old_versions if x.number not in numbers]
            del task.versions[:-RECENT_RECORD_COUNT]
            return
    discard_blobs(context, [command.blob])
