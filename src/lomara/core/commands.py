"""The commands of the replicated log."""

from typing import Any, Literal

from lomara.core.cells.state import Medians, Quota, RoundCount
from lomara.core.evaluations.state import VersionKey
from lomara.core.state import AuditEntry, EnrolmentToken, Refusal
from lomara.protocol.api import RevocationKind
from lomara.protocol.arrays import ArrayShapes
from lomara.protocol.identifiers import UNASSIGNED_TASK_ID
from lomara.protocol.link import Report, RoundAggregated, SumStored, Tagged, WorkerInfo
from lomara.protocol.site_api import SiteRules
from lomara.protocol.tasks import ModelInfo, TaskSpec
from lomara.protocol.values import Blob, FileInfo, Record

TaskAction = Literal["pause", "resume", "cancel", "delete"]


class AdvanceTime(Tagged):
    time: float
    max_blob_horizon: float | None = None  # Blobs of this cluster time are still being stored.


class StartEpoch(Tagged):
    epoch: int
    leader: str


class RecordResignation(Tagged):
    """The last command of a leader that resigns. It changes no state."""


class SetCopyCount(Tagged):
    copy_count: int


class SetStorageQuota(Tagged):
    tenant: str
    storage_bytes: int | None  # None: no limit.


class SetClusterVersion(Tagged):
    version: int


class SetZones(Tagged):
    zones: dict[str, str]  # By node name.


class StartSession(Tagged):
    info: WorkerInfo
    session: str


class EndSession(Tagged):
    worker: str


class ApplyReports(Tagged):
    worker: str
    session: str
    sequence: int
    reports: list[Report]


class GrantLease(Tagged):
    """The scheduler's decision. The leader fills in upload_worker and eligible_box_count."""

    box: str
    job: str
    slot_count: int
    compute_units: float
    uplink_mbps: float
    deadline: float
    work_fraction: float = 1.0
    upload_worker: str = ""
    eligible_box_count: int = 0  # The boxes that can run the job, up to MIN_SAMPLE_SIZE.
    evaluation: VersionKey | None = None  # What the lease evaluates. None: it trains.
    predecessor_id: str = ""  # The running lease behind which it is queued, if any.


class MoveLease(Tagged):
    """Give an undecided lease another upload worker."""

    lease: str
    upload_worker: str


class PreemptLease(Tagged):
    lease: str


class DelayRound(Tagged):
    """Until `end_time`, the job's open round waits for the updates that its seal would refuse."""

    job: str
    end_time: float


class CompleteRound(Tagged):
    """Every eligible box has contributed, so the job's open round is due if it has its minimum."""

    job: str


class PublishRound(Tagged):
    """Publish a result that was aggregated before the commit of its round's seal."""

    result: RoundAggregated


class HeldSum(Record):
    worker: str
    report: SumStored  # Its blob has no nodes.


class CommitRound(Tagged):
    """Acknowledge the sums, seal the open round and publish `result`, or do none of these."""

    sums: list[HeldSum]
    result: RoundAggregated


class ChangeSlices(Tagged):
    """Give leases of one box new uplink slices, all at once.

    A slice of 0 suspends the lease, and any other resumes it. Other leases keep their slices.
    """

    box: str
    uplink_mbps: dict[str, float]  # By lease ID.


class ChangeWork(Tagged):
    """Give an elastic lease another work_fraction. Its minimum asks it to stop and upload."""

    lease: str
    work_fraction: float


class StopCancelledLeases(Tagged):
    """Revoke the leases that serve only cancelled tasks. The leader logs it after a cancel."""

    task: str


class RemoveBoxes(Tagged):
    boxes: list[str]


class ExpireLeases(Tagged):
    leases: list[str]


class ReconcileCopies(Tagged):
    """The difference between a node's inventory and the state."""

    node: str
    lost: list[str]
    found: list[str]


class SetUnreadableBlobs(Tagged):
    """A change of the blobs that no live node can read."""

    added: list[str]
    removed: list[str]


class ApplyMessages(Tagged):
    """The next messages of a peer's outbox, and its acknowledgment of this log's."""

    peer: int
    acknowledged_sequence: int
    messages: list[bytes]
    time_offset: float  # This log's cluster time less the peer's.


class SetRemoteCounts(Tagged):
    counts: dict[str, RoundCount]  # By job name: the total of the other cells.


class SetQuotas(Tagged):
    quotas: dict[int, dict[str, Quota]]  # By cell, then job name.


class SetMedians(Tagged):
    medians: dict[str, Medians]  # By job name.


# Administrative commands. The state machine raises LomaraError, and changes nothing, when one
# is refused.


class SubmitTask(Tagged):
    """Repeating a submission with the same spec and model digest succeeds and changes nothing."""

    spec: TaskSpec
    info: ModelInfo
    model: Blob
    task_id: str = UNASSIGNED_TASK_ID
    frozen: Blob | None = None  # The frozen tensors, which `model` then lacks.
    whole_model: FileInfo | None = None  # With them.


class ForkTask(Tagged):
    """Repeating it succeeds and changes nothing, until the fork has ended or changed."""

    parent: str
    version: int
    spec: TaskSpec
    task_id: str
    reset_optimizer: bool = False


class ChangeTask(Tagged):
    task: str
    action: TaskAction


class UpdateTask(Tagged):
    task: str
    changes: dict[str, Any]  # A JSON merge patch of the spec.
    from_version: int | None = None  # None: the version of the open round.


class RecoverTask(Tagged):
    """Discard the unreadable inputs of the task's job. Without any, it changes nothing."""

    task: str


class RevokeTraining(Tagged):
    """Before a rollback: every other cell revokes the training leases of the stalled job."""

    job: str


class PinVersion(Tagged):
    task: str
    version: int
    is_pinned: bool


class ArchiveVersions(Tagged):
    """`blob` has the records of the task's versions with these numbers."""

    task: str
    task_id: str
    numbers: list[int]
    blob: Blob


class SetWeight(Tagged):
    kind: Literal["task", "tenant"]
    name: str
    weight: float


class SplitJob(Tagged):
    """Partition the merged job of groups[0][0]. One group ends the affinity measurement."""

    groups: list[list[str]]
    reason: str = ""
    is_final: bool = True  # False: each group of several tasks continues to measure affinity.


class SetDraining(Tagged):
    node: str
    draining: bool


class AddEnrolmentToken(Tagged):
    token_digest: str
    token: EnrolmentToken
    wall_time: float  # Tokens that expired before this are dropped.


class EnrolBox(Tagged):
    box: str
    site: str
    is_gateway: bool = False


class SetRevoked(Tagged):
    kind: RevocationKind
    name: str
    revoked: bool = True


class SetWallTime(Tagged):
    wall_time: float


class SetSiteRules(Tagged):
    site: str
    rules: SiteRules


class AddBundle(Tagged):
    """Adding a digest again only adds the tenant."""

    tenant: str
    digest: str
    archive: Blob
    file_count: int
    entry: str
    arrays: ArrayShapes | None = None


class DeleteBundle(Tagged):
    tenant: str
    digest: str


class AddCell(Tagged):
    cell: int


class AssignSite(Tagged):
    site: str
    cell: int


class RecordAudit(Tagged):
    entry: AuditEntry


class RecordRefusal(Tagged):
    request_id: str
    refusal: Refusal


class RestoreBackup(Tagged):
    """The first command after a restore: ends every session and lease of the old cluster."""

    history_id: int | None = None  # None in a log that was written before histories had IDs.


Command = (
    AdvanceTime
    | StartEpoch
    | RecordResignation
    | SetCopyCount
    | SetZones
    | SetClusterVersion
    | SetStorageQuota
    | StartSession
    | EndSession
    | ApplyReports
    | GrantLease
    | MoveLease
    | PreemptLease
    | DelayRound
    | CompleteRound
    | PublishRound
    | CommitRound
    | ChangeSlices
    | ChangeWork
    | StopCancelledLeases
    | RemoveBoxes
    | ExpireLeases
    | ReconcileCopies
    | SetUnreadableBlobs
    | ApplyMessages
    | SetRemoteCounts
    | SetQuotas
    | SetMedians
    | SubmitTask
    | ForkTask
    | ChangeTask
    | UpdateTask
    | RecoverTask
    | RevokeTraining
    | PinVersion
    | ArchiveVersions
    | SetWeight
    | SplitJob
    | SetDraining
    | AddEnrolmentToken
    | EnrolBox
    | SetRevoked
    | SetWallTime
    | SetSiteRules
    | AddBundle
    | DeleteBundle
    | AddCell
    | AssignSite
    | RecordAudit
    | RecordRefusal
    | RestoreBackup
)
