"""The replicated state. Times are cluster seconds: monotonic, and continuous across leaders."""

import math
from collections import Counter
from collections.abc import Iterable
from functools import cached_property
from itertools import zip_longest
from typing import Literal

from msgspec import Struct, field

from lomara.core.active_jobs import ActiveJobIndex
from lomara.core.blob_index import BlobIndex
from lomara.core.cells.state import Peer, PendingSum, Quota, Reopening, RoundCount, SiteMove
from lomara.core.evaluations.state import (
    ArraySum,
    EvaluationRetry,
    OpenEvaluation,
    PanelPart,
    PanelProgress,
    PanelSupply,
    PendingEvaluation,
    ReservedMean,
)
from lomara.core.leases import states
from lomara.core.leases.states import CapacityState, ResultState
from lomara.core.site_state import Bundle, TaskRecord
from lomara.core.updates.norm_sample import NormSample
from lomara.protocol.api import DominantBox, ErrorSource, Parent, Split, TaskChange
from lomara.protocol.box import Capacity
from lomara.protocol.cells import ROOT_CELL
from lomara.protocol.clock import ClusterClock, get_cluster_clock
from lomara.protocol.errors import ErrorCode
from lomara.protocol.identifiers import FIRST_HISTORY_ID, UNASSIGNED_TASK_ID
from lomara.protocol.limits import NormExcess
from lomara.protocol.link import WorkerInfo
from lomara.protocol.member_table import MemberTable
from lomara.protocol.packed_entries import ManifestEntry as ManifestEntry
from lomara.protocol.patches import INITIAL_PATCH_COUNT
from lomara.protocol.quantization import Quantization, QuantizedRounds
from lomara.protocol.resources import Resources
from lomara.protocol.site_api import SiteRules
from lomara.protocol.tasks import Member, ModelInfo, TaskSpec, TaskStatus
from lomara.protocol.values import Record
from lomara.protocol.versions import MAX_CLUSTER_VERSION
from lomara.protocol.work import WorkBounds

# The lowest format of log batches and snapshots that `core` implements, and the first cluster
# version. lomara.migration reads the earlier formats, and protocol/versions.py has the later ones.
FORMAT_VERSION = 4
# The digest of a version that a leader of log format 2 published without logging it.
LOST_DIGEST = "0" * 32
# Slices are floats, so their sum may exceed a capacity by this relative rounding error.
CAPACITY_TOLERANCE = 1e-9

JobDemand = Literal["train", "none"]  # Whether a job accepts a training lease now.
TaskKey = tuple[str, str]  # The name and the ID. A lease outlives its tasks, and a name is reused.


class OutageTime(Record):
    """The seconds for which cluster time stood still while a lease held its slots."""

    seconds: float = 0.0  # By the leaders' wall clocks.
    outlasted_seconds: float = 0.0  # The part after which its box listed it as running.


class Lease(Record):
    """A lease exists until it has released its capacity and its update is decided."""

    id: str
    box: str
    job: str  # The job at grant time, which a split may have replaced since.
    tasks: tuple[str, ...]
    base_versions: tuple[int, ...]
    model_id: str
    slot_count: int
    compute_units: float
    uplink_mbps: float
    work_fraction: float
    start_time: float
    deadline: float
    upload_worker: str
    upload_bytes: int
    train: bool  # Otherwise it evaluates one version of one task.
    measure_affinity: bool
    capacity_state: CapacityState = "running"  # Only apply_capacity_event changes it.
    result_state: ResultState = "open"  # Only apply_result_event changes it.
    suspended_seconds: float = 0.0  # In the suspensions that have ended.
    change_time: float | None = None  # When it was last suspended or given another slice.
    task_ids: tuple[str, ...] = ()  # One per task. Empty in a lease stored without them.
    record_indexes: tuple[int, ...] = ()  # Likewise, into each task's list in task_records.
    sum_id: str = ""  # Of the sum for which a gateway has reserved its update.
    active_seconds: float = 0.0  # From its start to its last stop, without suspensions.
    is_forfeited: bool = False  # That stop makes its time count as revoked.
    serial: str = ""  # Of the certificate that it was granted to.
    outage: OutageTime | None = None
    extension_seconds: float = 0.0  # The part of `deadline` that makes up for failed transfers.
    quantization: Quantization | None = None  # upload_bytes is its cap until the upload.
    predecessor_id: str = ""  # The lease behind which it is or was queued.
    successor_id: str = ""  # The lease that is queued behind it now.
    memory_mb: int = 0
    gpus: int = 0
    work_bounds: WorkBounds | None = None  # None: it is not elastic.
    is_work_changed: bool = False  # Its work_fraction is not that of its grant.
    missing_boxes: tuple[str, ...] = ()  # Without these, its gateway can send its update in no sum.
    is_native_forced: bool = False  # Its site's min_sum_size needs a dithered `native` update.

    def apply_capacity_event(self, event: states.CapacityEvent) -> None:
        try:
            self.capacity_state = states.CAPACITY_TRANSITIONS[self.capacity_state][event]
        except KeyError:
            raise states.InvalidTransitionError(self.id, self.capacity_state, event) from None

    def apply_result_event(self, event: states.ResultEvent) -> None:
        try:
            self.result_state = states.RESULT_TRANSITIONS[self.result_state][event]
        except KeyError:
            raise states.InvalidTransitionError(self.id, self.result_state, event) from None

    @property
    def resources(self) -> Resources:
        return Resources(self.memory_mb, self.gpus)

    @property
    def holding(self) -> bool:
        """Whether its box has yet to confirm its release."""
        return self.capacity_state != "released"

    @property
    def running(self) -> bool:
        """Whether it counts toward its task, which a suspended lease does too."""
        return self.capacity_state in states.RUNNING_STATES

    @property
    def suspended(self) -> bool:
        return self.capacity_state in states.SUSPENDED_STATES

    @property
    def decision(self) -> ResultState:
        """Its result_state, with every undecided one as "open"."""
        return self.result_state if self.result_state in states.DECIDED_STATES else "open"

    @property
    def is_interruptible(self) -> bool:
        """Whether its box may still be working, so that a revocation frees something."""
        return self.capacity_state != "released" and not self.sum_id

    @property
    def task_keys(self) -> tuple[TaskKey, ...]:
        return tuple(zip_longest(self.tasks, self.task_ids, fillvalue=UNASSIGNED_TASK_ID))


class Box(Record):
    name: str
    site: str
    capacity: Capacity
    worker: str | None  # None while offline.
    connection: int
    free_slot_count: int
    free_compute_units: float
    free_uplink_mbps: float
    leases: dict[str, Lease] = field(default_factory=dict)
    next_sequence: int = 1
    # A finished lease was acknowledged if its sequence is above receipt_floor and not listed.
    rejections: dict[int, ErrorCode] = field(default_factory=dict)
    receipt_floor: int = 0
    offline_time: float = -1.0  # When it last went offline. Negative: not yet.
    # What the box declared, if its site's rules make `capacity` differ from that.
    declared_capacity: Capacity | None = None
    serial: str = ""  # From its last BoxJoined.
    offline_wall_time: float | None = None  # Of offline_time. None before format 3.
    version: str = ""  # Of its software, from its last BoxJoined.


class ReceiptArchive(Record):
    """The acknowledged leases of a box that its record no longer covers."""

    ranges: list[tuple[int, int]] = field(default_factory=list)  # Half-open, of sequences.
    # By history ID: the greatest sequence in a range that was dropped.
    forgotten_sequences: dict[int, int] = field(default_factory=dict)


class PackedEntries(Record):
    """The entries of a cell's part, and what the root's rules read of them."""

    data: bytes  # From pack_entries.
    update_count: int
    box_count: int
    max_box_weight: float
    effective_count: float  # From count_effective_updates.
    totals: list[ManifestEntry]  # By base version: its weight, and its mean work_fraction.


class Sum(Record):
    blob_id: str
    start_index: int
    end_index: int
    scale: float
    members: list[Member]
    update_count: int = 0  # 0 if an earlier release stored it, or a sum that it replaced.
    weight: float = 0.0  # Its part of the round's total_weight, if update_count is known.


class NormRejection(Record):
    """A box's last update, which exceeded the limit on its norm."""

    excess: NormExcess
    site: str
    time: float
    is_admitted: bool = False  # The limit has since risen far enough for another attempt.


class Mean(Record):
    """A running weighted mean."""

    total: float = 0.0
    weight: float = 0.0
    non_finite_count: int = 0  # Of the reports that the mean omits.


class SiteMeans(Record):
    means: dict[str, Mean]
    report_count: int = 0
    version: int = 0  # Set when a round's means are published.


BoxSamples = dict[str, dict[str, bool]]  # By metric, then box: whether each value was finite.


class BaseMetrics(Record):
    """The means of the training scalars that measure one base version."""

    means: dict[str, Mean]
    sites: dict[str, SiteMeans]
    box_samples: BoxSamples = field(default_factory=dict)


class RoundMetrics(Struct, array_like=True, gc=False):
    """The running means of some of a round's updates, as in its fields of the same names."""

    metrics: dict[str, dict[str, Mean]] = {}
    site_metrics: dict[str, dict[str, SiteMeans]] = {}
    affinity_total: list[list[float]] = []
    affinity_count: int = 0
    base_metrics: dict[str, dict[int, BaseMetrics]] = {}
    box_samples: dict[str, BoxSamples] = {}


class Round(Struct):
    id: int
    open_time: float
    due_time: float | None = None
    minimum_time: float | None = None  # When it reached min_updates.
    sums: list[Sum] = []
    entries: list[ManifestEntry] = []
    boxes: set[str] = set()  # Distinct contributors. Never iterated: the order is not stable.
    total_weight: float = 0.0  # Of the sums before their staleness discount.
    metrics: dict[str, dict[str, Mean]] = {}  # By task, then scalar.
    affinity_total: list[list[float]] = []
    affinity_count: int = 0
    min_box_count: int = 0  # The most that a contributor's site requires.
    site_metrics: dict[str, dict[str, SiteMeans]] = {}  # By task, then site.
    # By task: those of `boxes` that had no sample of it. The sets are never iterated.
    empty_boxes: dict[str, set[str]] = {}
    delayed_end_time: float = 0.0  # From the last DelayRound.
    # The members for which the updates of refused_boxes were rejected: see empty_updates.py.
    scarce_members: tuple[str, ...] = ()
    refused_boxes: set[str] = set()  # They are in the job's `contributors`. Never iterated.
    serial: int = 0  # Counts its job's seals and reopenings, and is equal in all cells.
    # While it is open: what the other cells hold of it. None until each has reported that.
    remote: RoundCount | None = None
    duplicate_count: int = 0  # The boxes that two cells count, because their site has moved.
    awaited_cells: tuple[int, ...] = ()  # In the root: those whose part the sealed round lacks.
    is_sent: bool = False  # In another cell: its part of the sealed round is in the outbox.
    root_open_time: float | None = None  # In another cell: open_time by the root's clock.
    sites: set[str] = set()  # Of `boxes`, while the job's min_sites exceeds 1. Never iterated.
    box_samples: dict[str, BoxSamples] = {}  # By task, if a training metric ranks its versions.
    sum_metrics: dict[str, RoundMetrics] = {}  # By the blob ID of each of this cell's sums.
    base_metrics: dict[str, dict[int, BaseMetrics]] = {}  # By task, then base version.
    member_table: MemberTable | None = None  # The `members` of the entries' updates, if any.
    # In the root: the parts whose updates are in neither `entries` nor `boxes`, each with the index
    # in `entries` at which it belongs. A round that has any has no member weights.
    packed_parts: tuple[tuple[int, PackedEntries], ...] = ()

    @property
    def update_count(self) -> int:
        return len(self.entries) + sum(packed.update_count for _, packed in self.packed_parts)

    @property
    def all_sites(self) -> set[str]:
        """The sites in all cells that count toward min_sites."""
        return self.sites.union(self.remote.sites) if self.remote else self.sites

    @property
    def box_count(self) -> int:
        """The number of boxes in all cells that count toward min_updates and min_boxes."""
        if self.remote is None:
            return len(self.boxes)
        return len(self.boxes) + self.remote.box_count - self.duplicate_count

    @property
    def delayed_seconds(self) -> float:
        return max(0.0, self.delayed_end_time - self.open_time)


class RoundSummary(Struct):
    """What the split decision knows about one published round of a merged job."""

    affinity: list[list[float]] | None  # The mean over boxes, [recipient][source].
    affinity_count: int
    losses: list[float | None]  # Mean training loss, per member.


class StoredPatch(Record):
    """A patch between two models of a job. It holds no reference to either."""

    blob_id: str
    base_id: str
    base_digest: str
    model_id: str


class Job(Struct):
    """The unit of leasing and aggregation: one task, or several that share a trunk."""

    name: str
    members: list[Member]
    tasks: tuple[str, ...]
    tenants: tuple[str, ...]  # One per task.
    spec: TaskSpec  # The strictest combination of the members' specs.
    scalars: tuple[str, ...]  # The names that boxes may report.
    download_bytes: int
    upload_bytes: int  # At most, except at a site with min_sum_size.
    model_id: str | None  # None until the merged model is composed.
    model_norm: float  # As far as a majority of the boxes has grown it: see record_model_norm.
    open_round: Round
    sealed_round: Round | None = None
    demand: JobDemand = "none"
    # A box may train unless it is in `leases` or `contributors`.
    leases: dict[str, str] = {}  # Lease ID by box name, in grant order.
    # By box name: the successor of its lease in `leases`, which takes that position when that lease
    # is removed. So a lease with a predecessor can be fresher than those after it.
    next_leases: dict[str, str] = {}
    queued_leases: dict[str, str] = {}  # Likewise, those of both whose capacity_state is "queued".
    contributors: set[str] = set()  # Boxes with an update of the latest model. Never iterated.
    optimizer_state_id: str | None = None
    optimizer_members: list[Member] = []
    stored_base_versions: tuple[int, ...] = ()  # Their statistics are in the optimizer state.
    may_have_statistics: bool = True  # False once an aggregation has found none in the model.
    recent_staleness: float = 0.0  # Of the latest version, for fedavgm's default learning rate.
    head_staleness: dict[str, float] = {}  # Likewise, by each task whose head has another value.
    measure_affinity: bool = False  # True until the family's split is decided.
    summaries: list[RoundSummary] = []
    abort_count: int = 0
    norms: NormSample = field(default_factory=NormSample)
    norm_rejections: dict[str, NormRejection] = {}  # By box name, oldest first.
    task_ids: tuple[str, ...] = ()  # One per task. Empty in a job stored without them.
    demand_time: float = 0.0  # When `demand` last changed.
    # After a split before version 1, until that version: the model whose trunk boxes have trained.
    trunk_id: str | None = None
    # Those whose last update was rejected as invalid. Never iterated.
    invalid_boxes: set[str] = set()
    # By box name: the members of which its last merged update had no samples.
    empty_members: dict[str, tuple[str, ...]] = {}
    # By box name: the evaluations that it may be leased, in order. No list is empty.
    pending_evaluations: dict[str, list[PendingEvaluation]] = {}
    evaluation_review_time: float | None = 0.0  # When those are recomputed. None: not by time.
    patches: list[StoredPatch] = []  # A chain, oldest first.
    mean_patch_count: float = INITIAL_PATCH_COUNT  # In its boxes' recent downloads.
    keyframe_id: str | None = None  # The rounded model that is leased in place of model_id.
    frozen_bytes: int = 0  # What a box downloads once, besides download_bytes.

    is_minimum_raised: bool = False  # spec.min_updates is the open round's min_box_count.
    reopening: Reopening | None = None  # The last one.
    # The remaining fields are those of a cluster with several cells.
    revision: int = 0  # Of its last definition.
    quota: Quota | None = None
    remote_sums: tuple[PendingSum, ...] = ()  # In the root: RoundCount.pending_sums.
    is_withheld: bool = False  # In another cell: the root may still add a member to it.
    is_stalled: bool = False  # In another cell: the root knows of an unreadable input.
    # With the `quantized` encoding. refresh_quantization derives the second from the first.
    quantized_rounds: QuantizedRounds | None = None
    quantization: Quantization | None = None
    review_index: int = 0  # Of the task with which its next review of evaluations starts.
    # In the root: RevokeTraining was sent, and every definition since then has been stalled.
    is_training_revoked: bool = False
    # By box name: the site of each box that was in `contributors` when its site left this cell.
    moved_contributors: dict[str, str] = {}

    @property
    def missing_site_count(self) -> int:
        """How many further sites min_sites requires of the open round."""
        if self.spec.min_sites == 1 or self.spec.max_versions == 0:
            return 0
        return max(0, self.spec.min_sites - len(self.open_round.all_sites))

    @property
    def are_other_cells_idle(self) -> bool:
        """Whether none expected an update after it had applied the job's present definition."""
        count = self.open_round.remote
        return count is not None and count.revision == self.revision and not count.expects_updates

    @property
    def leased_model_id(self) -> str | None:
        return self.keyframe_id or self.model_id

    @property
    def expected_upload_bytes(self) -> int:
        return self.quantization.expected_bytes if self.quantization else self.upload_bytes

    @property
    def started_lease_count(self) -> int:
        """Its leases that are not queued, whether they run or not."""
        return len(self.leases) + len(self.next_leases) - len(self.queued_leases)

    @property
    def lease_limit(self) -> float:
        """This cell's part of max_leases."""
        if self.spec.max_leases is None:
            return math.inf
        return min(self.spec.max_leases, self.quota.max_leases if self.quota else math.inf)


class BoxResult(Record):
    """One box's evaluation of a version. Its weight is 0 if the box has no rows."""

    weight: float
    scalars: dict[str, float]
    revision: int = 0  # Of its task's panel.
    pool: str = ""  # Equal in the results whose scalars are one min_sum_size mean.
    site: str = ""  # Empty if an earlier release stored it.


class Panel(Struct):
    """The boxes that evaluate a task's versions."""

    members: dict[str, str] = {}  # The site of each box.
    unavailable_members: list[str] = []  # Offline or failing, and not replaced.
    awaits_paused_site: bool = False  # It lacks members that a paused site could provide.
    boxes_without_metric: dict[str, None] = {}  # Their last result lacked best_metric.
    revision: int = 0  # Counts the changes of the settings that an evaluation depends on.
    # The time, evaluation_box_count and the number of all boxes when `members` was selected.
    selection_time: float = 0.0
    box_count: int = 0
    fleet_size: int = 0
    # In the root: the best version by the results so far. In another cell: the requested versions.
    candidate_numbers: list[int] = []
    has_changed: bool = False  # A member or a result, since candidate_numbers was computed.
    supply: PanelSupply | None = None  # When `members` was selected.
    # With several cells, the fields above describe this cell's members.
    quotas: dict[int, int] = {}  # By cell: its part of evaluation_box_count.
    parts: dict[int, PanelPart] = {}  # In the root: by other cell.
    sent_part: PanelPart | None = None  # In another cell.
    sent_progress: PanelProgress | None = None  # Likewise.
    outage_times: dict[str, float] = {}  # By member: since when it is offline or failing.
    proven_members: dict[str, None] = {}  # Those that have answered a lease.

    def list_all_members(self) -> dict[str, str]:
        """Return the site of each member, in the root of all cells."""
        members = self.members
        for part in self.parts.values():
            members = members | part.members
        return members

    def list_all_unavailable_members(self) -> list[str]:
        others = (name for part in self.parts.values() for name in part.unavailable_members)
        return [*self.unavailable_members, *others]

    @property
    def awaits_any_paused_site(self) -> bool:
        return self.awaits_paused_site or any(x.awaits_paused_site for x in self.parts.values())

    def count_members(self) -> Counter[str]:
        """Count them by site."""
        return Counter(self.members.values())


class Version(Struct):
    number: int
    digest: str
    size: int
    model_id: str | None  # None once the retention policy has deleted it.
    manifest_id: str | None
    update_count: int
    due_time: float
    publish_time: float
    node: str
    job: str
    metrics: dict[str, Mean] = {}  # From the training of the updates in this version.
    evaluation: dict[str, Mean] = {}  # From held-out data.
    evaluation_count: int = 0
    reserved_means: list[ReservedMean] = []  # Deleted with the model.
    is_pinned: bool = False
    restored_from: int | None = None  # The version whose model a recovery published again.
    is_model_lost: bool = False  # A recovery deleted it, and continued from a later version.
    publish_wall_time: float | None = None
    site_evaluations: dict[str, SiteMeans] = {}  # Deleted with the model.
    results: dict[str, BoxResult] = {}  # By box. Deleted with the model, or earlier.
    has_deleted_results: bool = False  # `evaluation` has boxes that `results` does not list.
    site_metrics: dict[str, SiteMeans] = {}  # The parts of `metrics`. Deleted likewise.
    box_samples: BoxSamples = {}  # Of the boxes in `metrics`. Deleted with the model.
    lost_rankings: tuple["Ranking", ...] = ()  # Of cluster version 4.
    has_earlier_evaluations: bool = False  # Counted or pending when the settings changed.
    # Of the boxes in `evaluation`, by site and then name. Deleted with the model.
    site_arrays: dict[str, dict[str, ArraySum]] = {}
    # For a fork, if the optimizer has moments and the job is not merged. Deleted with the model.
    optimizer_state_id: str | None = None
    recent_staleness: float = 0.0  # The job's, after this version.
    model_norm: float | None = None  # Likewise. None: log format 4 or a recovery published it.
    # If set, the means of its updates' scalars, which measure earlier versions. `metrics` then has
    # those of the updates that started from it.
    round_metrics: dict[str, Mean] | None = None


class VersionArchive(Record):
    """A blob with the records of some versions from first_number to last_number."""

    blob_id: str
    first_number: int
    last_number: int
    last_publish_time: float


class Ranking(Struct, frozen=True):
    """The keys of a spec that decide its best version."""

    metric: str
    is_maximal: bool
    uses_evaluation: bool

    @property
    def sign(self) -> int:
        return -1 if self.is_maximal else 1

    def get_mean(self, version: Version) -> Mean:
        means = version.evaluation if self.uses_evaluation else version.metrics
        return means.get(self.metric) or Mean()

    def is_measured(self, version: Version) -> bool:
        """Whether some box has reported the metric, finite or not."""
        mean = self.get_mean(version)
        return bool(mean.weight or mean.non_finite_count)


class PoolOffset(Record):
    """How much worse a box's or a revision's values are than the version's score."""

    value: float
    variance: float


class PoolEstimate(Struct):
    """Orders the versions whose means are not comparable: see evaluations/pool_offsets.py."""

    # The last version that it includes, its mean, and each offset's coefficient in that.
    number: int
    mean: float
    coefficients: dict[str, float]
    offsets: dict[str, PoolOffset]
    improvement: float = 0.0  # Of the score, since the first version.
    base_improvement: float | None = None  # That before a divergence, until it is reached again.
    is_plateau: bool = False  # The last step is no improvement, and offsets cannot explain that.


class Standing(Struct):
    ranking: Ranking
    best_number: int | None  # Of the decided versions.
    # Those that no version has beaten, and that cannot be compared with the best. In order.
    incomparable_numbers: tuple[int, ...] = ()
    improvement_number: int = -1  # The last pooled version that became the best or beat another.
    estimate: PoolEstimate | None = None


class EvaluationRecord(Struct):
    """The root's record of the versions that are owed results: see evaluations/record.py."""

    last_number: int = -1  # Of the versions that have entered it.
    awaited_numbers: list[int] = []  # In order.
    skipped_numbers: list[int] = []  # The latest ones that were not compared with the best.
    ranking: Ranking | None = None  # The present one.
    standings: list[Standing] = []  # For `ranking`, and for each of the task's `rankings`.
    progress: dict[int, PanelProgress] = {}  # By other cell.
    min_revision: int = 0  # A cell's progress with an earlier revision is outdated.
    # These count the members of all cells at the last review.
    required_count: int | None = None  # The results that complete a version. None: a full panel's.
    available_count: int = 0
    expected_count: int = 0  # The members before shortage_time.
    shortage_time: float | None = None  # Since when it has fewer, or most are offline.
    # With the panel's revision before each: see evaluations/unused_settings.py.
    omitted_changes: list[tuple[int, TaskChange]] = []
    # The remaining fields are those of a task that only evaluates.
    excluded_count: int = 0  # The boxes without rows, and PanelProgress.withheld_count.
    is_exhausted: bool = False  # No member owes a result.
    common_scalars: list[str] | None = None  # Those that every result of version 0 declared.


class Task(Struct):
    spec: TaskSpec
    info: ModelInfo
    status: TaskStatus
    job: str
    submit_time: float
    versions: list[Version]  # The most recent records, in order.
    open_evaluations: dict[int, OpenEvaluation] = {}  # By version number. Each keeps its model.
    evaluation_retries: dict[str, EvaluationRetry] = {}  # By box name, the most recent last.
    running_count: int = 0
    acknowledged_count: int = 0
    site_update_counts: dict[str, int] = {}
    error_counts: dict[str, int] = {}  # By exception class, refusal reason or error code.
    last_rejection: str = ""
    id: str = UNASSIGNED_TASK_ID
    site_error_counts: dict[str, dict[str, int]] = {}  # By site, then as in error_counts.
    last_errors: dict[str, ErrorSource] = {}
    kept_versions: list[Version] = []  # Those before `versions` that are in no archive.
    changes: list[TaskChange] = []  # The latest ones that `spec` includes.
    pending_changes: list[TaskChange] = []  # In order of from_version.
    site_metrics: dict[str, SiteMeans] = {}  # Each from the last version with the site's updates.
    splits: list[Split] = []
    dominant_box: DominantBox | None = None  # In the latest version.
    was_paused: bool = False  # When it last finished. An extension restores that status.
    rankings: list[Ranking] = []  # Earlier and scheduled ones, whose best versions are retained.
    initial_digest: str = ""  # Of version 0. Empty if an earlier release dropped that record.
    has_replaced_trunk: bool = False  # Its leases of version 0 have another member's trunk.
    initial_weight: float | None = None  # As submitted, once SetWeight has replaced it.
    panel: Panel = field(default_factory=Panel)
    is_released: bool = False  # A member of a merge family that other cells may have trained.
    archives: list[VersionArchive] = []
    parent: Parent | None = None
    is_optimizer_reset: bool = False  # By the request that forked it.
    stop_version: int | None = None  # Its last version, once early stopping has decided that.
    stopping_start_version: int = 0  # Early stopping counts only the versions after this one.
    evaluation_record: EvaluationRecord = field(default_factory=EvaluationRecord)

    @property
    def has_ended(self) -> bool:
        return self.status in ("cancelled", "finished")

    @property
    def stored_size(self) -> int:
        """The bytes of a version without its frozen tensors."""
        return self.info.frozen.stored_size if self.info.frozen else self.versions[-1].size

    def find_version(self, number: int) -> Version | None:
        index = number - self.versions[0].number
        if 0 <= index < len(self.versions):
            return self.versions[index]
        return next((version for version in self.kept_versions if version.number == number), None)


class Family(Struct):
    """The last affinity matrix that a merge family measured."""

    tasks: list[str]
    affinity: list[list[float]]


class StoredBlob(Record):
    id: str
    digest: str
    size: int
    copies: dict[str, float]  # The commit time of each copy, by node.
    reference_count: int
    # The nodes whose copy was dropped. An unmounted disk, which looks like a new one, may have it.
    former_holders: tuple[str, ...] = ()


class Worker(Struct):
    """A live aggregator worker."""

    info: WorkerInfo
    session: str
    last_sequence: int = 0
    reserved_bytes: int = 0  # Uploads of undecided leases that are routed here.
    boxes: dict[str, None] = {}
    # The box of each connection that a later Hello replaced, until the worker reports it closed.
    displaced_connections: dict[int, str] = {}


class AuditEntry(Struct):
    wall_time: str  # ISO 8601, UTC.
    actor: str
    action: str
    target: str
    detail: str = ""
    request_id: str = ""  # The idempotency key of the request.
    cluster_time: float = 0.0
    response: bytes = b"{}"  # JSON, for a repetition of the request.


class Refusal(Record):
    """The final answer to a request that had no effect."""

    cluster_time: float
    code: ErrorCode
    message: str
    caller: str


class InvitedUser(Struct):
    role: str
    name: str
    scope: str
    key_digest: str = ""  # Of the key that has used the token. No other can.


class EnrolmentToken(Struct, omit_defaults=True):
    site: str  # Empty in a user's token.
    expiry_wall_time: float  # Unix seconds.
    user: InvitedUser | None = None


class ClusterState(Struct, dict=True):
    copy_count: int  # f+1
    time_scale: float = 1.0
    time: float = 0.0
    epoch: int = 0
    leader: str = ""
    next_round_id: int = 1
    # A range tombstone: a blob created before this time can gain no first reference.
    blob_horizon: float = 0.0
    # The IDs of deleted blobs that the horizon has not passed, by creation time. Never iterated.
    deleted_blobs: dict[int, set[str]] = {}
    # The greatest lease sequence number of any removed box. A new box continues after it.
    sequence_floor: int = 0
    tenant_weights: dict[str, float] = {}  # An unlisted tenant has weight 1.
    tasks: dict[str, Task] = {}
    jobs: dict[str, Job] = {}
    families: dict[str, Family] = {}
    boxes: dict[str, Box] = {}
    workers: dict[str, Worker] = {}
    offline_reserved_bytes: dict[str, int] = {}  # Of the workers without a session.
    blobs: dict[str, StoredBlob] = {}
    # Those without a copy on a live node, as the leader last found. Never iterated.
    unreadable_blob_ids: set[str] = set()
    draining_nodes: list[str] = []
    zones: dict[str, str] = {}  # By node name. It is replaced, and never changed in place.
    enrolled_boxes: dict[str, str] = {}  # The site of each box name.
    enrolment_tokens: dict[str, EnrolmentToken] = {}  # By the token's SHA-256.
    revoked: dict[str, list[str]] = field(
        default_factory=lambda: {"serial": [], "box": [], "site": [], "user": []}
    )
    audit_log: list[AuditEntry] = []
    history_id: int = FIRST_HISTORY_ID
    wall_time_origin: float = 0.0  # The Unix time of cluster time 0, had it never stood still.
    site_rules: dict[str, SiteRules] = {}
    bundles: dict[str, Bundle] = {}  # By digest.
    task_records: dict[str, list[TaskRecord]] = {}  # By get_record_key. Never deleted.
    enrolled_gateways: dict[str, str] = {}  # The site of each. No box has the name of one.
    # The sites that have had a gateway, with the greatest min_sum_size among the last live ones.
    gateway_sites: dict[str, int] = {}
    refusals: dict[str, Refusal] = {}  # The latest ones in order, by request ID.
    refusal_horizons: dict[str, float] = {}  # The time of each caller's last forgotten refusal.
    receipt_archives: dict[str, ReceiptArchive] = {}  # By box name, also of removed boxes.
    unarchived_sequence_floor: int = 0  # The sequence_floor of the boxes that format 2 removed.
    # The epoch and the time of each state from which a forced recovery continued.
    # None from a restore until its history starts.
    recovered_positions: list[tuple[int, float]] | None = []
    restored_user_names: list[str] = []  # At the last restore, which lost later audit entries.
    frozen_blob_ids: dict[str, str] = {}  # By get_frozen_key, while a task has that key.
    review_debt_time: float = 0.0  # When the bucket of evaluations/budget.py is full again.
    cell: int = ROOT_CELL
    peers: dict[int, Peer] = {}  # By cell.
    active_cells: tuple[int, ...] = ()  # In the root: the other cells that have had a site.
    site_cells: dict[str, int] = {}  # It is replaced, and never changed in place.
    site_moves: dict[str, SiteMove] = {}  # In the root and in each one's source, by site.
    last_revision: int = 0  # Of the jobs' definitions.
    # Those of other cells, which this one neither repairs nor deletes.
    remote_blobs: dict[str, StoredBlob] = {}
    dormant_jobs: set[str] = set()  # By name: see jobs/dormancy.py. Never iterated.
    named_sites: set[str] = set()  # By any task so far: see Capacity.site. Never iterated.
    cluster_version: int = MAX_CLUSTER_VERSION  # See protocol/versions.py. It never falls.
    storage_quotas: dict[str, int] = {}  # In the root: bytes by tenant.
    # By user, then serial: when each profile got its latest certificate. See cluster/users.py.
    user_serials: dict[str, dict[str, str]] = {}
    member_tenants: set[str] = set()  # Those that have had a member. Never iterated.
    user_record_start: str = ""  # ISO 8601. If set, user_serials may lack earlier certificates.
    # By site: the history_id in the names of its residuals, if that is another cell's.
    residual_history_ids: dict[str, int] = {}

    @cached_property
    def blob_index(self) -> BlobIndex:
        return BlobIndex(self.blobs.values())

    @cached_property
    def _active_job_index(self) -> ActiveJobIndex:
        return ActiveJobIndex(self.jobs, self.dormant_jobs)

    @property
    def is_root(self) -> bool:
        return self.cell == ROOT_CELL

    @property
    def has_cells(self) -> bool:
        """Whether the cluster's boxes may be in several cells."""
        return self.cell != ROOT_CELL or bool(self.active_cells)

    def get_site_cell(self, site: str) -> int:
        return self.site_cells.get(site, ROOT_CELL)

    def get_stored_blob(self, blob_id: str) -> StoredBlob:
        return self.blobs.get(blob_id) or self.remote_blobs[blob_id]

    @property
    def clock(self) -> ClusterClock:
        return get_cluster_clock(self.time_scale)

    @property
    def wall_time(self) -> float:
        return self.get_wall_time(self.time)

    def get_time_after(self, real_seconds: float) -> float:
        """Return the cluster time that is real_seconds from now."""
        return self.time + self.clock.to_cluster_seconds(real_seconds)

    def find_wall_time(self) -> float | None:
        """Return None until the first SetWallTime."""
        return self.wall_time if self.wall_time_origin else None

    def get_wall_time(self, cluster_time: float) -> float:
        return self.wall_time_origin + self.clock.to_real_seconds(cluster_time)

    def find_tasks(self, keys: Iterable[TaskKey]) -> list[Task]:
        """Return those that are not deleted."""
        return [
            task for name, task_id in keys if (task := self.tasks.get(name)) and task.id == task_id
        ]

    def find_enrolled_site(self, name: str) -> str:
        """Return the site of a box or a gateway, or an empty string."""
        return self.enrolled_boxes.get(name) or self.enrolled_gateways.get(name, "")

    def list_active_jobs(self) -> list[Job]:
        """Return those that are not dormant, in the order of `jobs`."""
        return self._active_job_index.list_jobs()

    def list_active_task_names(self) -> list[str]:
        """Return those of the running and the paused tasks, in the order of their jobs."""
        names = (name for job in self.list_active_jobs() for name in job.tasks)
        return [name for name in names if not self.tasks[name].has_ended]

    # Only these four methods change `jobs` and dormant_jobs, which keeps the index current.
    def add_job(self, job: Job) -> None:
        self._active_job_index.add_job(job)
        self.jobs[job.name] = job

    def remove_job(self, name: str) -> None:
        self._active_job_index.remove_job(name)
        del self.jobs[name]
        self.dormant_jobs.discard(name)

    def start_dormancy(self, name: str) -> None:
        self._active_job_index.deactivate_job(name)
        self.dormant_jobs.add(name)

    def end_dormancy(self, name: str) -> None:
        if name in self.dormant_jobs:
            self._active_job_index.add_job(self.jobs[name])
            self.dormant_jobs.remove(name)

    def list_node_workers(self) -> list[WorkerInfo]:
        """Return the live workers of the cluster's own nodes."""
        return [worker.info for worker in self.workers.values() if not worker.info.site]

    @property
    def online_box_count(self) -> int:
        return sum(len(worker.boxes) for worker in self.workers.values())


def create_initial_state(time_scale: float, cell: int) -> ClusterState:
    """Return the state before a log's first batch, which an earlier release may have written."""
    return ClusterState(
        copy_count=1, time_scale=time_scale, cell=cell, cluster_version=FORMAT_VERSION
    )
