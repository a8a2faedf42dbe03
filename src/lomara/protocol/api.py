"""Request and response bodies of the coordinator's HTTP API. `protocol.routes` lists the routes.

Fields named `*_time` are cluster seconds, and fields named `*_wall_time` are Unix seconds.
"""

from typing import Annotated, Any, Literal

from msgspec import Meta, Struct

from lomara.protocol.box import SiteGateways
from lomara.protocol.cell_api import CellNumber, CellStatus
from lomara.protocol.errors import ErrorCode
from lomara.protocol.limits import LimitKey
from lomara.protocol.tasks import TaskSpec, TaskStatus
from lomara.protocol.values import (
    Digest,
    Name,
    NonNegativeFloat,
    NonNegativeInt,
    PositiveFloat,
)

MAX_JSON_BYTES = 256 * 1024  # A JSON request body, or the first line of a submission.
MAX_PAGE_SIZE = 1000

# Response headers. Every response names its coordinator; a model also has a version and a digest.
NODE_HEADER = "Lomara-Node"
VERSION_HEADER = "Lomara-Version"
DIGEST_HEADER = "Lomara-Digest"
# A request header: an action that is repeated with the same key takes effect once.
IDEMPOTENCY_HEADER = "Idempotency-Key"
# A request header: the cluster time before an action's first attempt.
START_TIME_HEADER = "Lomara-Start-Time"
# In the query string of a task's route: the request is refused for another task of that name.
TASK_ID_PARAMETER = "task_id"

HTTP_STATUS_BY_CODE: dict[ErrorCode, int] = {
    "invalid": 400,
    "unauthenticated": 401,
    "forbidden": 403,
    "not_found": 404,
    "conflict": 409,
    "stale": 409,
    "lease_ended": 410,
    "too_large": 413,
    "overloaded": 429,
    "corrupt": 502,
    "no_quorum": 503,
    "unavailable": 503,
}

PageSize = Annotated[int, Meta(ge=1, le=MAX_PAGE_SIZE)]
CertificateRequestPem = Annotated[str, Meta(max_length=16384)]
UserRole = Literal["operator", "member", "site_admin", "monitor", "backup", "fleet"]
ServerResource = Literal["spool", "leases", "bytes", "aggregations"]
RevocationKind = Literal["serial", "box", "site", "user"]


class Request(Struct, forbid_unknown_fields=True):
    """A request body, or the query string of a GET request."""


class Empty(Struct):
    """The response of an action that has no result."""


class ErrorResponse(Struct):
    """The body of every response with a status of 400 or more."""

    code: ErrorCode
    message: str


# Cluster.


class HealthQuery(Struct):
    upload: str = ""  # The idempotency key of a submission or a bundle.


class ReadinessQuery(Struct):
    age_seconds: NonNegativeFloat = 0.0  # The answer has the cluster time of that long ago.


class Health(Struct, omit_defaults=True):
    node: str
    leader: str | None
    cluster_time: float | None = None  # Only in the answer to a readiness check.
    has_upload: bool = False  # The coordinator is still receiving or storing HealthQuery.upload.


class Authorities(Struct):
    """What a client needs to follow a rotation. Certificates are in PEM, the newest first."""

    node_authorities: str  # Those that the cluster has not retired.
    succession: str  # Each node CA's key, signed by its predecessor.
    serial_prefix: str  # A certificate whose serial starts otherwise should be renewed.


class Endpoints(Struct):
    control_addresses: list[str]
    coordinator_addresses: tuple[str, ...] = ()  # For boxes and gateways, with shared ports.
    gateways: dict[str, SiteGateways] = {}  # By site: those that the caller may use.
    gateway_authority: str = ""  # The CA of gateways' certificates, in PEM.
    # For a gateway: its site's cell and, unless that is the root, where it links to that cell.
    cell: int = 0
    link_addresses: tuple[str, ...] = ()
    # With several cells, for a caller of no site: control_addresses by cell, and a fleet's map.
    cell_addresses: dict[int, list[str]] = {}
    site_cells: dict[str, int] = {}
    authorities: Authorities | None = None  # Null until the first rotation.


class WorkerStatus(Struct):
    name: str
    node: str
    control_address: str
    box_count: int
    reserved_bytes: int  # Unfinished uploads that are routed to this worker.
    spool_bytes: int
    # The worker's credits: what it measured that it can serve, if leases or bytes were its only
    # work, per real second. None until the leader has heard them.
    leases_per_second: float | None = None
    bytes_per_second: float | None = None
    aggregation_count: int | None = None  # Rounds at once.
    load: float = 0.0  # The fraction of its lease and byte credits that running leases consume.
    queue_seconds: float = 0.0  # Real seconds for which new transfers and sums wait.
    cell: int = 0


class NodeStatus(Struct):
    name: str
    # A coordinator is "unreachable" if it did not answer the node that produced this status.
    role: Literal["leader", "follower", "no_quorum", "unreachable", "aggregator"]
    draining: bool
    worker_count: int  # Live workers.
    blob_count: int
    blob_bytes: int
    advice: str = ""  # From the node's etcd supervisor.
    certificate_expiry_wall_time: float | None = None  # Null while the node is unreachable.
    problem: str = ""  # What is down. Empty if all of the node's processes and its disk answer.
    last_copy_count: int = 0  # The unavailable blobs of which its disk may hold a copy.
    former_copy_count: int = 0  # The other unavailable blobs of which it once had a copy.
    zone: str | None = None
    is_demoted: bool = False  # The other coordinators can restart without this absent one.
    is_voter: bool | None = None  # Its etcd member is caught up. Null if it is no coordinator.
    # Its copies count, and it takes new ones. Null if it is no aggregator.
    is_storing: bool | None = None
    # While it is draining: the uploads that are arriving there, or have no answer yet.
    upload_count: int | None = None
    version: str | None = None  # Of its software. Null while it is down.
    max_cluster_version: int | None = None  # The highest that all of its live processes implement.

    def add_process_version(self, version: str | None, max_cluster_version: int | None) -> None:
        """Keep the lowest. A process that restarts after an installation is ahead of the others."""
        own = self.max_cluster_version
        if max_cluster_version and (own is None or max_cluster_version < own):
            self.version, self.max_cluster_version = version, max_cluster_version


class ZoneStatus(Struct):
    name: str
    nodes: list[str]
    storage_node_count: int  # Its aggregators that can take a copy now.
    confined_blob_count: int | None  # With no confirmed copy outside it. Null without a quorum.
    # Whether the cluster would continue, and lose nothing, if its nodes and disks were lost now.
    can_be_lost: bool = False
    reasons: list[str] = []  # Why it cannot be lost.


class Caller(Struct):
    name: str
    role: str
    scope: str  # A member's tenant, or a site administrator's site.


class ClusterStatus(Struct):
    """Without a quorum, `leader` is null and the counts are the node's last known ones."""

    node: str
    leader: str | None
    epoch: int
    cluster_time: float
    time_scale: float
    copy_count: int
    nodes: list[NodeStatus]
    workers: list[WorkerStatus]
    box_count: int
    online_box_count: int
    task_count: int
    lease_count: int  # Running leases.
    blob_count: int
    under_replicated_blob_count: int
    advice: list[str]  # What only an operator can resolve, with the command to run.
    server_limit: ServerResource | None = None  # The servers' resource that limits the fleet now.
    wall_time: float | None = None  # The Unix time of cluster_time.
    caller: Caller | None = None
    unavailable_blob_count: int = 0  # The under-replicated blobs without a copy on a live node.
    unspread_blob_count: int = 0  # With copy_count copies, but in fewer zones than they could be.
    zones: list[ZoneStatus] = []
    cells: list[CellStatus] = []  # Empty with one cell. `leader` and `epoch` are the root's.
    cluster_version: int | None = None  # The format that every node has, and the log uses.
    # By software version. An offline box counts with its last one, and an offline gateway not.
    box_version_counts: dict[str, int] = {}
    gateway_version_counts: dict[str, int] = {}
    pending_change: str = ""  # Why the counts may precede the last change of the nodes or zones.

    @property
    def has_all_leaders(self) -> bool:
        """Whether the counts are current and complete."""
        return self.leader is not None and all(cell.leader for cell in self.cells)


class SiteStatus(Struct):
    name: str
    box_count: int
    online_box_count: int
    online_slot_count: int
    busy_slot_count: int
    update_counts: dict[str, int]  # Acknowledged updates, by task.
    is_paused: bool = False
    is_outside_hours: bool = False
    update_count: int | None = None  # In all. An update of merged tasks counts once.
    cell: int = 0
    error_count: int = 0  # Of the existing tasks that the caller may see.
    failing_box_count: int = 0  # Online, and the last lease of a running task failed on them.


class SiteList(Struct):
    sites: list[SiteStatus]


class DrainRequest(Request):
    draining: bool = True


# Tasks.


class Outlook(Struct):
    """What a task can expect of the online fleet, and why not more."""

    entitled_slot_count: float
    fleet_fraction: float  # Of the online slots.
    expected_share: float  # Of the entitlement.
    limiting_setting: str  # The key of the task file that limits one of those. Empty: none.
    conflicting_tasks: list[str]  # The tasks that keep expected_share under 1.
    warning: str = ""  # Why no schedule can keep the promised share, and the setting that helps.


class ShareStatus(Struct):
    """A task's device time against its entitlement, over the scheduler's sliding window."""

    running_slot_count: float  # Slots held now.
    entitled_slot_count: float  # Slots owed now.
    window_share: float | None  # Device time over entitlement. None while nothing is owed.
    eligible_box_count: int
    reason: str = ""  # Why the task gets no more leases, with required and available amounts.
    window_device_seconds: float = 0.0  # Slot-seconds received in the window.
    window_entitled_seconds: float = 0.0
    dominant_resource: str = "slots"  # Of slots, compute and uplink, the one it holds most of.
    dominant_share: float = 0.0  # The fraction of the online fleet's total that it holds.
    floor_slot_count: float = 0.0  # With fewer slots, it suspends the leases of other tasks.
    outlook: Outlook | None = None  # None unless the task is running.
    failure_streak: int = 0  # Leases that failed in a row. 0 if only a few of its boxes fail.
    # Boxes with its dataset that do not run it: their number by cause, and the same as text.
    unavailable_box_counts: dict[str, int] = {}
    unavailable_boxes: str = ""
    incomplete_sum: str = ""  # The boxes for which the updates of a site with min_sum_size wait.
    repeatedly_failing_box_count: int = 0  # The boxes whose last two leases of it failed.


class RoundStatus(Struct):
    open_time: float
    due_time: float | None
    update_count: int
    box_count: int  # Distinct boxes with an acknowledged update. min_updates counts them.
    merging: bool  # The previous round is being aggregated. Clients depend on this name.
    abort_count: int
    min_box_count: int = 0  # The task's min_updates, or more if a contributor's site requires it.
    open_update_count: int = 0  # Leased or uploaded, with neither a receipt nor a rejection yet.
    outlier_box_count: int = 0  # Always 0. Released clients read it.
    missing_site_count: int = 0  # The further sites that min_sites requires.


class VersionInfo(Struct):
    task: str
    number: int
    digest: str  # XXH3-128 of the model file, in hexadecimal.
    size: int
    retained: bool  # The model can still be pulled.
    update_count: int
    due_time: float
    publish_time: float
    node: str  # The coordinator that published it.
    job: str
    metrics: dict[str, float]  # Weighted means over the training of its updates.
    evaluation: dict[str, float]  # Weighted means over held-out data.
    evaluation_count: int
    pinned: bool = False
    epsilon: float | None = None  # Of a private task: what all versions up to this one have spent.
    publish_wall_time: float | None = None  # Null if release 0.1 published it.
    # The reports that the means omit because they are not finite, by "evaluation/loss" and so on.
    non_finite_counts: dict[str, int] = {}
    restored_from: int | None = None  # The version whose model a recovery published again.
    # The means of its updates if they measure their base versions, in whose `metrics` they count.
    base_metrics: dict[str, float] = {}


class TaskSummary(Struct, kw_only=True):
    name: str
    tenant: str
    status: TaskStatus
    weight: float
    group: list[str]  # The tasks that train with it as one job, itself included.
    running_count: int  # Running leases.
    acknowledged_count: int
    latest: VersionInfo
    share: ShareStatus
    id: str = ""  # Of this submission; never reused. Empty if it preceded task IDs.
    stall: str = ""  # Why it publishes no version. Empty while it makes progress.


class TaskList(Struct):
    cluster_time: float
    tasks: list[TaskSummary]
    tenant_weights: dict[str, float]


class ModelSummary(Struct):
    parameter_count: int
    update_bytes: int  # One encoded update on the wire. With `quantized`, one of mean weight.
    bits_per_parameter: float | None = None  # The present rate of a `quantized` task.


class ErrorSource(Struct):
    box: str
    site: str
    time: float


class TaskChange(Struct, omit_defaults=True):
    from_version: int  # The first version that the changed spec makes.
    changes: dict[str, Any]  # A JSON merge patch of the spec.
    request_time: float
    # Once applied: the patch that reverses it, if known. It is empty if the earlier spec has
    # published no version and has no evaluation.
    previous: dict[str, Any] | None = None


class Parent(Struct):
    """The task from which a fork continues. It may have been deleted."""

    task: str
    task_id: str
    version: int  # The fork's version 0.
    version_offset: int  # The versions that all its ancestors trained for that model.
    origin: str  # Identifies the submitted task from which it descends, whose budget it shares.


class PrivacyStatus(Struct):
    epsilon: float  # Spent so far, with the tasks that share its budget, at the spec's delta.
    noise_multiplier: float
    last_version: int  # The last one within the budget.


class Split(Struct):
    """A decision on a merged job. With one group, the job stays merged."""

    groups: list[list[str]]
    last_version: int  # The last one that the job's tasks trained together.
    wall_time: float | None
    reason: str


class RejectedBox(Struct):
    """A box whose last update exceeded the limit on its norm."""

    box: str
    site: str
    time: float
    norm: float | None  # Null if its site has min_sum_size.
    limit: float
    key: LimitKey  # The task key that raises the limit.


class DominantBox(Struct):
    """A box with more than half of a round's weight."""

    box: str
    site: str
    weight_fraction: float


class TaskDetail(TaskSummary):
    cluster_time: float
    spec: TaskSpec
    info: ModelSummary
    submit_time: float
    open_round: RoundStatus
    pending_count: int  # Acknowledged updates that are in no version yet.
    site_update_counts: dict[str, int]
    error_counts: dict[str, int]  # By exception class, refusal reason or error code.
    last_rejection: str
    site_error_counts: dict[str, dict[str, int]] = {}  # By site, then as in error_counts.
    last_errors: dict[str, ErrorSource] = {}  # The latest lease of each key of error_counts.
    changes: list[TaskChange] = []  # The latest ones that `spec` includes.
    pending_changes: list[TaskChange] = []
    best_version: int | None = None
    parent: Parent | None = None
    stop_version: int | None = None  # Where early_stopping_versions has ended it, or is about to.
    is_evaluating: bool = False  # Some version is owed a result.
    undecided_versions: list[int] = []  # Retained, because they may yet prove better.
    skipped_versions: list[int] = []  # The latest 1,000 that were not compared with the best.
    # Retained and possibly better, but their min_sum_size means have other boxes or settings.
    incomparable_versions: list[int] = []
    panel_site_counts: dict[str, int] = {}  # The boxes that evaluate its versions, by site.
    privacy: PrivacyStatus | None = None
    splits: list[Split] = []
    rejected_boxes: list[RejectedBox] = []  # The most recent ones, oldest first.
    dominant_box: DominantBox | None = None  # In the latest version, or in the first open round.
    error_advice: dict[str, str] = {}  # The remedy of each key of error_counts that has one.

    def describe_skipped_versions(self) -> str:
        numbers = self.skipped_versions
        return (
            f"{len(numbers)} versions, such as {numbers[-10:]}, were not compared with the best "
            "one, because their evaluations did not arrive in time or were not comparable"
        )

    def describe_incomparable_versions(self) -> str:
        return (
            f"versions {self.incomparable_versions} are retained and may be better than version "
            f"{self.best_version}, which is an estimate: their min_sum_size means have other boxes "
            "or settings"
        )

    def list_ranking_warnings(self) -> list[str]:
        """Return why `best` may be wrong even after every evaluation has arrived."""
        warnings = [self.describe_skipped_versions()] if self.skipped_versions else []
        if self.incomparable_versions:
            warnings.append(self.describe_incomparable_versions())
        return warnings


class TaskQuery(Struct):
    # The answer needs no other cell, so its counts of leases, updates and errors omit them.
    root_only: bool = False


class SiteMetricsQuery(Request, omit_defaults=True):
    # Of the evaluations. None: the latest retained version that each site has evaluated.
    version: NonNegativeInt | None = None


class SiteScalars(Struct):
    version: int
    report_count: int  # The updates or evaluations in the means.
    values: dict[str, float]
    non_finite_counts: dict[str, int] = {}  # The reports that `values` omits.


class SiteMetrics(Struct):
    site: str
    update_count: int
    error_counts: dict[str, int]
    training: SiteScalars | None  # From the last version that has an update of the site.
    evaluation: SiteScalars | None


class SiteMetricsList(Struct):
    sites: list[SiteMetrics]


class SubmitResponse(Struct):
    task: str
    digest: str  # Of version 0.
    warnings: list[str]  # Why the fleet may be unable to run the task, and misplaced keys.
    outlook: Outlook | None = None


class UpdateRequest(Request):
    """`changes` is a JSON merge patch of the spec: tables are patched, and null is the default."""

    changes: dict[str, Any]
    from_version: Annotated[int, Meta(ge=1, le=10**15)] | None = None  # None: the first possible.


class UpdateResponse(Struct):
    task: str
    from_version: int
    warnings: list[str]


class PinRequest(Request):
    pinned: bool = True


class WeightRequest(Request):
    weight: PositiveFloat


class TenantWeightRequest(WeightRequest, omit_defaults=True):
    force: bool = False  # Accept a tenant of which the cluster has no record.


class PendingLeases(Struct):
    task: str
    latest_version: int
    leases: list[str]  # Acknowledged, stored, and in no version up to latest_version.
    outliers: list[str] = []  # Always empty. Released clients read it.


class FamilyStatus(Struct):
    name: str
    groups: list[list[str]]
    measuring: bool  # The split is not decided yet.
    affinity_tasks: list[str]
    affinity: list[list[float]]  # [recipient][source], in the order of affinity_tasks.
    splits: list[Split] = []  # Oldest first.
    tenants: list[str] = []  # Unrelated tenants can each have a family of this name.
    is_waiting: bool = False  # It has fewer than merge_size tasks, so it does not train yet.


class FamilyList(Struct):
    families: list[FamilyStatus]


class SplitRequest(Request):
    """A partition of the tasks of one merged job."""

    groups: Annotated[list[Annotated[list[Name], Meta(min_length=1)]], Meta(min_length=1)]


class ShareHistoryQuery(Request):
    point_count: Annotated[int, Meta(ge=2, le=720)] = 120


class ShareSeries(Struct):
    """One value for each of ShareHistory.times; null before its submission and after its end."""

    task: str
    running_slot_counts: list[float | None]
    entitled_slot_counts: list[float | None]
    window_shares: list[float | None]


class TenantSeries(Struct):
    """One total for each of ShareHistory.times, with the tasks that have been deleted since."""

    tenant: str
    running_slot_counts: list[float]


class ShareHistory(Struct):
    times: list[float]
    series: list[ShareSeries]
    wall_times: list[float | None] = []
    tenant_series: list[TenantSeries] = []


# Versions.


class VersionQuery(Request):
    """Select the first `limit` versions with a number above `since`, or else the last `limit`."""

    since: Annotated[int, Meta(ge=-1, le=10**15)] | None = None
    limit: PageSize = MAX_PAGE_SIZE


class RecentVersionQuery(Request):
    """Select each task's latest version, and earlier ones published at or after `since_time`."""

    since_time: Annotated[float, Meta(ge=0, le=1e15)] | None = None
    limit: PageSize = MAX_PAGE_SIZE  # For each task; the newest are kept.


class VersionList(Struct):
    cluster_time: float
    versions: list[VersionInfo]  # In increasing order within each task.


class ManifestUpdate(Struct):
    lease: str
    sample_count: int
    staleness: int
    weight: float
    is_outlier: bool = False  # Its weight is reduced. Only if log format 2 or 3 acknowledged it.
    bundle: str | None = None  # The digest of the code that trained it.
    trunk_weight: float | None = None  # If set, `weight` applies only to the task's head_tensors.
    base_version: int | None = None  # Null if an earlier release averaged statistics as deltas.
    work_fraction: float = 1.0  # The local work that its box reported.


class IntegerLimits(Struct):
    """The bounds to which log formats 1 to 3 clipped a version's mean integer delta."""

    counter: int  # In tensors of one element.
    table: int


class VersionRounding(Struct):
    """How a version of a `quantized` task was rounded to its predecessor plus a patch."""

    threshold: float  # The fraction of a step from which a change rounds away from zero.
    steps: dict[str, float]  # By tensor. Every other tensor is exact.
    # By tensor. If set, the predecessor is first rounded to the nearest multiple of this step.
    keyframe_steps: dict[str, float] = {}


class Manifest(Struct):
    format_version: int
    total_weight: float  # The mean delta is the sum of weight * delta over this.
    updates: list[ManifestUpdate]
    integer_limits: IntegerLimits | None = None
    noise_deviation: float = 0.0  # Of the noise on each element of that sum, in a private task.
    trunk_total_weight: float | None = None  # If set, total_weight applies only to head_tensors.
    has_lost_base: bool = False  # The version keeps the previous one's normalization statistics.
    head_integer_limits: IntegerLimits | None = None  # Replaces integer_limits in head_tensors.
    rounding: VersionRounding | None = None
    work_scale: float = 1.0  # The mean work_fraction by weight. It multiplies the mean delta.
    trunk_work_scale: float | None = None  # If set, work_scale applies only to head_tensors.


# Credentials.


class SiteTokenRequest(Request):
    site: Name
    valid_seconds: Annotated[float, Meta(gt=0, le=90 * 86400)] = 86400.0  # Real seconds.


class SiteTokenResponse(Struct):
    token: str  # Decoded by protocol.enrolment.decode_site_token.
    site: str
    expiry_wall_time: float


class EnrolRequest(Request, omit_defaults=True):
    secret: Annotated[str, Meta(max_length=256)]  # SiteToken.secret
    box: Name  # Or the gateway's name.
    certificate_request: CertificateRequestPem
    role: Literal["box", "gateway"] = "box"


class RenewRequest(Request):
    certificate_request: CertificateRequestPem


class UserRequest(Request):
    name: Name
    role: UserRole
    certificate_request: CertificateRequestPem
    scope: Name | None = None  # A member's tenant, or a site administrator's site.


class UserTokenRequest(Request):
    name: Name
    role: UserRole
    scope: Name | None = None
    valid_seconds: Annotated[float, Meta(gt=0, le=90 * 86400)] = 86400.0  # Real seconds.


class UserTokenResponse(Struct):
    token: str  # Decoded by protocol.enrolment.decode_user_token.
    expiry_wall_time: float


class EnrolUserRequest(Request):
    secret: Annotated[str, Meta(max_length=256)]  # UserToken.secret
    certificate_request: CertificateRequestPem


class CertificateQuery(Request):
    serial_prefix: Annotated[str, Meta(pattern=r"^[0-9a-f]{1,40}\Z")]  # As in Authorities.


class OutdatedCertificates(Struct):
    """Those that are not revoked, and whose last known certificate is of an earlier authority."""

    box_counts: dict[str, int]  # By site.
    gateways: list[str]  # With every offline one.
    users: list[str]
    unseen_boxes: list[str] = []  # Enrolled, but without the record of a connection.
    user_record_start: str | None = None  # ISO 8601. `users` may lack those certified before.
    other_profile_serials: dict[str, list[str]] = {}  # Of the `users` who have renewed one profile.


class IssuedCertificate(Struct):
    certificate: str  # PEM.
    serial: str
    expiry_wall_time: float
    authorities: Authorities | None = None  # As in Endpoints.


class RevocationRequest(Request):
    kind: RevocationKind
    name: Name
    revoked: bool = True  # False reinstates it.
    force: bool = False  # Revoke a box, a site or a user of which the cluster has no record.


class RevocationList(Struct):
    revoked: dict[str, list[str]]  # Names, by kind.


class BlobQuery(Request, omit_defaults=True):  # An earlier leader refuses snapshot_time.
    """A blob's digest and size, from the snapshot that references it."""

    digest: Digest
    size: NonNegativeInt
    snapshot_time: NonNegativeInt = 0  # The snapshot's cluster time, rounded down.
    cell: CellNumber = 0  # Of the snapshot.


class AuditQuery(Request):
    """Select the `limit` entries that precede the newest `skip_count`."""

    limit: PageSize = 100
    skip_count: NonNegativeInt = 0


class AuditRecord(Struct):
    wall_time: str  # ISO 8601, UTC.
    actor: str
    action: str
    target: str
    detail: str


class AuditLog(Struct):
    entries: list[AuditRecord]  # Oldest first.
