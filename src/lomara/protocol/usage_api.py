"""The API's bodies for the tenants' shares and for the account of device time and bytes."""

from typing import Annotated, Literal

from msgspec import Meta, Struct

from lomara.protocol.api import Request

UsageDimension = Literal["month", "tenant", "task", "site"]


class UsageQuery(Request, omit_defaults=True):
    """Select the calendar months, in UTC, from `month` to `last_month`."""

    month: Annotated[str, Meta(max_length=32)] | None = None  # YYYY-MM. None: the current one.
    last_month: Annotated[str, Meta(max_length=32)] | None = None  # None: `month`.
    # Comma-separated dimensions. Each row is a total over the others.
    group_by: Annotated[str, Meta(max_length=100)] = "tenant,task,site"


class UsageRow(Struct):
    """A dimension is null if the row is a total over it."""

    month: str | None
    tenant: str | None
    task: str | None
    task_id: str | None  # Tells the submissions of one name apart.
    site: str | None  # Also null in a member's rows of a task with differential privacy.
    device_seconds: float = 0.0  # Slot-seconds, without suspensions and revoked leases.
    revoked_seconds: float = 0.0  # Slot-seconds of the revoked leases.
    upload_bytes: int = 0
    download_bytes: int = 0


class UsageReport(Struct):
    month: str
    last_month: str
    rows: list[UsageRow]
    recorded_months: list[str]  # Every month with usage that the caller may see.


class TenantStatus(Struct):
    name: str
    weight: float
    running_task_count: int
    running_slot_count: float
    entitled_slot_count: float
    window_share: float | None  # Device time over entitlement, of all of its tasks.
    # The fraction of the online fleet's slots, compute and uplink that its running leases hold.
    resource_shares: dict[str, float]
    dominant_resource: str
    dominant_share: float


class TenantList(Struct):
    tenants: list[TenantStatus]
    online_slot_count: int
