"""The API's bodies for a site's controls and for bundles. Times are Unix seconds."""

from typing import Annotated

from msgspec import Meta, Struct

from lomara.protocol.arrays import ArrayShapes
from lomara.protocol.tasks import TaskSpec
from lomara.protocol.values import Name

_ShortText = Annotated[str, Meta(max_length=100)]


class AllowedHours(Struct, frozen=True, forbid_unknown_fields=True):
    """When a site's boxes may train. Without windows, they always may."""

    # Each like "Mon-Fri 18:00-06:00", "Sat,Sun" or "22:00-06:00".
    windows: Annotated[tuple[_ShortText, ...], Meta(max_length=50)] = ()
    time_zone: _ShortText | None = None  # An IANA name such as "Europe/Zurich".


class Approval(Struct, frozen=True):
    actor: str
    wall_time: float


class SiteRules(Struct, frozen=True):
    """What a site's administrators have decided. It applies to all of the site's boxes."""

    is_paused: bool = False
    hours: AllowedHours = AllowedHours()
    is_outside_hours: bool = False  # Kept current by the leader.
    withdrawals: tuple[str, ...] = ()  # Each is tenant/task.
    approvals: dict[str, Approval] = {}  # By bundle digest.
    revoked_boxes: tuple[str, ...] = ()  # Those that the site revoked itself, and may reinstate.


class RejoinRequest(Struct, forbid_unknown_fields=True):
    tenant: Name | None = None  # None: that of the existing task, or else of the only withdrawal.


class BoxStatus(Struct):
    name: str
    is_online: bool
    is_revoked: bool
    offline_wall_time: float | None  # None while online, or if the cluster no longer knows.
    # What the box declared last. It omits the datasets and trainers that do not work.
    slot_count: int = 0
    datasets: tuple[str, ...] = ()
    trainers: tuple[str, ...] = ()
    runs_bundles: bool = False
    running_tasks: list[str] = []
    failing_tasks: list[str] = []  # The running ones whose last lease on it failed.
    memory_mb: int = 0
    gpus: int = 0
    version: str | None = None  # Of its software. None if the box has never connected.


class BoxList(Struct):
    boxes: list[BoxStatus]


class SiteTask(Struct):
    """One spec of a task, and what it did at a site. A changed task has several."""

    id: str
    status: str  # The task's status, "replaced" for an earlier spec, or "deleted".
    spec: TaskSpec
    is_withdrawn: bool
    needs_approval: bool  # It waits for the site to approve spec.bundle.
    lease_count: int
    update_count: int
    first_wall_time: float | None  # Of its first and last lease at the site.
    last_wall_time: float | None


class SiteTaskList(Struct):
    tasks: list[SiteTask]


class BundleInfo(Struct):
    digest: str  # SHA-256 of the archive, in hexadecimal.
    size: int
    file_count: int
    entry: str
    tenants: list[str]  # Those that pushed it, and whose tasks may name it.
    wall_time: float  # Of the first push.
    tasks: list[str] = []  # Those that name it now.
    approving_sites: list[str] = []
    arrays: ArrayShapes = {}  # An approval lets these leave the site's boxes.


class BundleList(Struct):
    bundles: list[BundleInfo]
