"""The part of the replicated state that holds bundles and the sites' records."""

from msgspec import Struct

from lomara.protocol.arrays import ArrayShapes
from lomara.protocol.tasks import TaskSpec
from lomara.protocol.values import Record


class Bundle(Struct):
    blob_id: str
    file_count: int
    entry: str
    tenants: list[str]
    wall_time: float
    arrays: ArrayShapes = {}


class SiteUse(Record):
    lease_count: int
    update_count: int
    first_wall_time: float | None  # None for the leases that preceded the records.
    last_wall_time: float | None
    # Those of update_count that an earlier task of a merged job also counts.
    shared_update_count: int = 0
    tenant_shared_update_count: int = 0  # Likewise, for an earlier task of the same tenant.


class Usage(Record):
    device_seconds: float = 0.0
    revoked_seconds: float = 0.0
    upload_bytes: int = 0
    download_bytes: int = 0


class TaskRecord(Struct):
    """Where one spec of a task has been leased. It outlives the task."""

    spec: TaskSpec
    sites: dict[str, SiteUse] = {}
    usage: dict[str, dict[str, Usage]] = {}  # By month, then site.


def get_record_key(task_name: str, task_id: str) -> str:
    return f"{task_name}/{task_id}"
