"""The messages of the outboxes. Each is decided state, which its receiver cannot refuse.

An outbox stores them encoded, so they are a part of the log format. None contains a set, whose
encoding would differ between replicas.
"""

from lomara.core.cells.state import Medians, Quota, Reopening, SiteMove
from lomara.core.commands import (
    EnrolBox,
    RevokeTraining,
    SetClusterVersion,
    SetDraining,
    SetRevoked,
    SetSiteRules,
    SetWeight,
)
from lomara.core.evaluations.state import ArraySum, PanelPart, PanelProgress, ReservedMean
from lomara.core.state import (
    BaseMetrics,
    Box,
    BoxResult,
    BoxSamples,
    ManifestEntry,
    Mean,
    PackedEntries,
    ReceiptArchive,
    SiteMeans,
    StoredPatch,
    Sum,
    TaskKey,
)
from lomara.protocol.api import TaskChange
from lomara.protocol.link import Tagged
from lomara.protocol.member_table import MemberTable
from lomara.protocol.quantization import QuantizedRounds
from lomara.protocol.site_api import SiteRules
from lomara.protocol.tasks import ModelInfo, TaskSpec, TaskStatus
from lomara.protocol.values import Blob, Record

# From the root to another cell.


class RootSettings(Tagged):
    """The first message. Later changes of these follow as the commands that made them."""

    tenant_weights: dict[str, float]
    site_rules: dict[str, SiteRules]
    site_cells: dict[str, int]
    enrolled_boxes: dict[str, str]
    enrolled_gateways: dict[str, str]
    revoked: dict[str, list[str]]
    draining_nodes: list[str]
    cluster_version: int = 0


ForwardedCommand = (
    EnrolBox | SetClusterVersion | SetDraining | SetRevoked | SetSiteRules | SetWeight
)


class SiteAssigned(Tagged):
    site: str
    cell: int


class SiteMoving(Tagged):
    site: str
    move: SiteMove


class VersionDefinition(Record):
    """An earlier version that the root retains."""

    number: int
    model_id: str | None  # None unless some cell may evaluate it.
    has_deleted_results: bool


class TaskDefinition(Record):
    id: str
    spec: TaskSpec
    info: ModelInfo
    status: TaskStatus
    submit_time: float
    pending_changes: list[TaskChange]
    model_id: str  # Of its latest version.
    earlier_versions: list[VersionDefinition]
    panel_revision: int
    panel_quotas: dict[int, int]
    candidate_numbers: list[int]  # The versions that every member is to evaluate.
    frozen_id: str | None = None  # The blob of its frozen tensors.


class JobDefinition(Record):
    """All that a cell needs to lease a job and to collect its updates. Times are the root's."""

    revision: int
    tasks: list[TaskDefinition]
    spec: TaskSpec
    download_bytes: int
    upload_bytes: int
    quantized_rounds: QuantizedRounds | None
    model_id: str | None
    keyframe_id: str | None
    model_norm: float
    patches: list[StoredPatch]
    medians: Medians
    measure_affinity: bool
    is_withheld: bool
    latest_version: int
    has_sealed_round: bool
    serial: int  # Of the open round, as are the next two.
    open_time: float
    delayed_seconds: float
    abort_count: int
    reopening: Reopening | None
    blobs: list[Blob]  # Those that it names.
    unreadable_blob_ids: list[str]  # Of `blobs`.
    has_unreadable_inputs: bool

    @property
    def task_names(self) -> list[str]:
        return [task.spec.name for task in self.tasks]


class JobsChanged(Tagged):
    """What one command did. A job that gets a task of another job replaces that job."""

    jobs: dict[str, JobDefinition]
    deleted_tasks: list[str]


class QuotasChanged(Tagged):
    quotas: dict[str, Quota]  # By job name.


class MediansChanged(Tagged):
    medians: dict[str, Medians]  # By job name.


# From another cell to the root.


class RoundPart(Tagged):
    """A cell's updates of a sealed round. The cell keeps the blobs until the round has ended."""

    tasks: list[TaskKey]  # Of its job, which the root may have split since.
    serial: int
    sums: list[Sum]
    blobs: list[Blob]
    entries: list[ManifestEntry]
    total_weight: float
    min_box_count: int
    metrics: dict[str, dict[str, Mean]]
    site_metrics: dict[str, dict[str, SiteMeans]]
    affinity_total: list[list[float]]
    affinity_count: int
    mean_patch_count: float


class ExtendedRoundPart(RoundPart):
    """A separate message, because at cluster version 4 the outbox must have the bytes of 0.5.0."""

    base_metrics: dict[str, dict[int, BaseMetrics]]
    member_table: MemberTable | None
    box_samples: dict[str, BoxSamples]
    packed_entries: PackedEntries | None = None  # Instead of `entries`.


class PanelChanged(Tagged):
    task: TaskKey
    part: PanelPart


class PanelReviewed(Tagged):
    """It replaces PanelChanged from cluster version 5."""

    task: TaskKey
    progress: PanelProgress
    part: PanelPart | None  # None if it is unchanged.


class ResultsCommitted(Tagged):
    """One box's evaluation of a version, or a min_sum_size mean."""

    task: TaskKey
    version: int
    results: dict[str, BoxResult]  # By box name.
    has_site_mean: bool
    arrays: dict[str, ArraySum] | None = None  # The sums over `results`.


class BlobsReleased(Tagged):
    """The cell needs none of these, unless a message after applied_sequence names it again."""

    blob_ids: list[str]
    applied_sequence: int


# From a site's previous cell to the root, and from there to its next cell.


class MovedResults(Record):
    number: int  # Of the version.
    results: dict[str, BoxResult]
    reserved_means: list[ReservedMean]


class MovedTask(Record):
    task: TaskKey
    latest_version: int
    contributors: list[str]  # The site's boxes that have trained latest_version.
    versions: list[MovedResults]


class SiteExported(Tagged):
    site: str
    cell: int  # The target.
    boxes: list[Box]  # They are offline, and have no lease.
    receipt_archives: dict[str, ReceiptArchive]
    sequence_floor: int
    min_sum_size: int | None  # None if it has had no gateway.
    tasks: list[MovedTask]


class ResidualsMoved(Tagged):
    """It precedes the site's SiteExported. See ClusterState.residual_history_ids."""

    site: str
    cell: int  # The target.
    history_id: int


class ContributorsReleased(Tagged):
    """A recovery has discarded these boxes' updates in a cell that their site has left."""

    site: str
    tasks: list[TaskKey]
    latest_version: int
    boxes: list[str]


Message = (
    RootSettings
    | ForwardedCommand
    | RevokeTraining
    | SiteAssigned
    | SiteMoving
    | SiteExported
    | ResidualsMoved
    | ContributorsReleased
    | JobsChanged
    | QuotasChanged
    | MediansChanged
    | RoundPart
    | ExtendedRoundPart
    | PanelChanged
    | PanelReviewed
    | ResultsCommitted
    | BlobsReleased
)
