"""MessagePack frames on the WebSocket between an aggregator worker and the leader.

Reports reach the state machine exactly once and in order within a session: the worker numbers
its batches and resends those past `committed_sequence` after it reconnects. Orders are sent only
after the log batch that caused them commits, except for a Hint, and can be lost in a
failover. The leader resends grants, slices, revocations and rounds' orders; the worker repeats each
SumStored without a verdict.
"""

from typing import Annotated

from msgspec import Meta, field
from msgspec.structs import replace

from lomara.protocol.arrays import ArrayShapes
from lomara.protocol.box import (
    Evaluation,
    Extend,
    Hello,
    Receipt,
    Rejection,
    Release,
    Resolve,
    SetWork,
    Slices,
)
from lomara.protocol.errors import ErrorCode
from lomara.protocol.gateways import MAX_SUM_SIZE
from lomara.protocol.health import WorkerHealth
from lomara.protocol.limits import NormExcess, UpdateLimits
from lomara.protocol.local_tensors import LocalTensors
from lomara.protocol.member_table import MemberTable
from lomara.protocol.patches import VersionPatch
from lomara.protocol.quantization import Quantization
from lomara.protocol.statistics import StatisticsPlan
from lomara.protocol.tasks import (
    Encoding,
    HeadPatterns,
    Member,
    OptimizerSpec,
    PrivacySpec,
    QuantizedSize,
    TensorOrders,
    TrainerConfig,
)
from lomara.protocol.values import Blob, Digest, FileInfo, FrozenBlob, LeaseId, Name, Record
from lomara.protocol.versions import MAX_CLUSTER_VERSION
from lomara.protocol.work import WorkBounds

LINK_PATH = "/v1/internal/link"
# In the refusal of a coordinator that has a quorum, while that quorum replaces its leader.
FAILOVER_HEADER = "Lomara-Failover"
# In the refusal of a coordinator that knows no leader, as while it has no quorum.
NO_LEADER_HEADER = "Lomara-No-Leader"
# A worker's deferred reports that are sent and not committed. Any other report waits behind them.
MAX_DEFERRED_WINDOW_BYTES = 512 * 1024
# The part of a lease's duration for which a worker holds its update, so that others share its sum.
HOLD_FRACTION = 0.2
# Real seconds without progress after which a worker gives up on another, unless some are slow.
MIN_PEER_TIMEOUT_SECONDS = 2


class Tagged(Record, tag=True):
    """A member of a union, tagged with its class name. A renamed class keeps its stored tag."""


class WorkerInfo(Record):
    name: str  # "<node>/<index>"
    node: str
    control_address: str  # host:port, for boxes.
    bulk_address: str  # host:port, for boxes.
    peer_address: str  # host:port of the bulk port, for other nodes.
    spool_bytes: int
    certificate_expiry_time: float | None = None  # Unix seconds.
    site: str = ""  # Of a gateway's worker, which neither stores nor aggregates.
    min_sum_size: int = 1  # Of a gateway's policy.
    shared_address: str = ""  # host:port of the node's shared port, if it has one.
    version: str = ""  # Of its software.
    max_cluster_version: int = MAX_CLUSTER_VERSION
    serial: str = ""  # Of a gateway's certificate.


class Credits(Record):
    """What a worker has measured that it can serve. Durations are real seconds.

    Leases and bytes share the worker's time: each rate holds if the other is zero.
    """

    leases_per_second: float
    bytes_per_second: float  # Downloads and uploads together.
    aggregation_count: int  # At once.
    queue_seconds: float = 0.0  # How long new transfers and sums have recently waited.
    download_count: int | None = None  # Started since the worker did.
    health: WorkerHealth | None = None


# Reports, from a worker to the leader.


class BoxJoined(Tagged):
    connection: int  # Unique among the worker session's box connections.
    hello: Hello
    serial: str = ""  # Of the box's own certificate, if it has one.
    is_standby: bool = False  # Refuse it if the box is online.
    version: str = ""  # Of the box's software, if it reports one.


class BoxLeft(Tagged):
    box: str
    connection: int
    silent_seconds: float  # Cluster seconds since the box's last message.


class BoxSent(Tagged):
    """A message whose lease the worker has checked to be the sending box's own."""

    message: Release | Evaluation | Resolve | Extend


def _get_exact_count(sample_count: int, weight: float) -> float:
    """max_sample_count is an integer, so only a fractional count gives a fractional weight."""
    return weight if weight % 1 else sample_count


class MemberWeight(Record):
    """One member's part of a merged update."""

    sample_count: int  # Rounded up.
    weight: float  # min(exact count, its own max_sample_count): the factor of its head's delta.
    work_fraction: float | None = None  # With min_sum_size: the sum's mean by these weights.


class Update(Record):
    """One validated update inside a sum."""

    lease: str
    sample_count: int  # Rounded up.
    weight: float  # min(exact count, max_sample_count): the factor of its delta in the sum.
    norm: float
    scalars: dict[str, dict[str, float]]
    affinity: list[list[float]] | None = None  # [recipient][source], in member order.
    # By task, for the members whose sample count or weight is not that of the trunk, above.
    members: dict[str, MemberWeight] | None = None
    work_fraction: float = 1.0  # The local work that its box reports, and divided its delta by.

    @property
    def head_weights(self) -> dict[str, float] | None:
        return {task: item.weight for task, item in self.members.items()} if self.members else None

    @property
    def exact_sample_count(self) -> float:
        """The count that gives `weight`, with its fraction unless max_sample_count caps it."""
        return _get_exact_count(self.sample_count, self.weight)

    @property
    def member_sample_counts(self) -> dict[str, float] | None:
        """Like exact_sample_count."""
        members = (self.members or {}).items()
        return {task: _get_exact_count(x.sample_count, x.weight) for task, x in members} or None

    @property
    def member_work_fractions(self) -> dict[str, float]:
        members = (self.members or {}).items()
        return {task: x.work_fraction for task, x in members if x.work_fraction is not None}

    @property
    def max_weight(self) -> float:
        """The largest factor of any of its tensors in the sum."""
        return max([self.weight, *(self.head_weights or {}).values()])

    def get_member_weight(self, task: str) -> float:
        return self.members[task].weight if self.members and task in self.members else self.weight

    def set_member_work(self, work_fractions: dict[str, float]) -> "Update":
        """Return a copy in which the heads of these tasks have their own work_fraction."""
        members, trunk = dict(self.members or {}), MemberWeight(self.sample_count, self.weight)
        for task, work_fraction in work_fractions.items():
            members[task] = replace(members.get(task, trunk), work_fraction=work_fraction)
        return replace(self, members=members or None)


class SumOrigin(Record):
    """What the tickets of a sum's updates were issued for."""

    model_id: str
    task_ids: tuple[str, ...]


class SumStored(Tagged):
    """The weighted sum of updates with one LeaseTerms.model is fsynced on blob.nodes."""

    blob: Blob
    updates: list[Update]
    origin: SumOrigin | None = None  # None in a log that was written without it.
    signature: bytes = b""  # In a gateway's report: by the worker that checked and stored the sum.
    # With min_sum_size: what each member counts as in the job's median norm. It is not signed.
    pooled_norm: float | None = None


class SumHeld(Tagged):
    """The worker has this sum only in memory. It is not logged.

    The worker stores it after a StoreSum or a timeout, unless its SumVerdict comes first.
    """

    report: SumStored  # Its blob has no nodes.


class ReserveMembers(Tagged):
    """A gateway asks whether these updates can form a sum. It repeats this on a new link."""

    sum_id: Digest  # Of the members.
    leases: Annotated[list[LeaseId], Meta(max_length=MAX_SUM_SIZE)]
    is_exclusive: bool  # Exclude a lease that was ever reserved for another sum.
    may_defer: bool = False  # The sum can still take further members.


MAX_MISSING_BOX_COUNT = 4


class SumIncomplete(Tagged):
    """These held updates may enter only a repetition of an earlier sum, which lacks some boxes."""

    leases: Annotated[list[LeaseId], Meta(max_length=MAX_SUM_SIZE)]
    missing_boxes: Annotated[tuple[Name, ...], Meta(max_length=MAX_MISSING_BOX_COUNT)]  # The first.


class EvaluationHeld(Tagged):
    """A gateway with min_sum_size has the lease's evaluation, and withholds its values."""

    lease: LeaseId


class EvaluationsPooled(Tagged):
    """The reply to PoolEvaluations. Each scalar is the mean of the boxes that have it."""

    task: str
    version: int
    evaluations: list[Evaluation]


class UpdateRejected(Tagged):
    """The update failed validation."""

    lease: str
    code: ErrorCode
    message: str
    excess: NormExcess | None = None
    # With min_sum_size: updates that wait for a sum, and are within max_norm_ratio of this one.
    comparable_leases: Annotated[tuple[LeaseId, ...], Meta(max_length=MAX_SUM_SIZE)] = ()


class SumsCompacted(Tagged):
    round_id: int
    end_index: int
    blob: Blob


class RoundAggregated(Tagged, tag="RoundMerged"):
    job: str
    round_id: int
    model: Blob
    model_norm: float
    member_models: list[Blob]  # One per member; empty when the job has one member.
    manifest: Blob
    optimizer_state: Blob | None
    other_manifests: tuple[Blob, ...] = ()
    # The versions whose statistics are in optimizer_state. None: the model has no statistics.
    stored_base_versions: tuple[int, ...] | None = None
    patch: Blob | None = None  # From the job's previous model to `model`.
    whole_models: tuple[FileInfo, ...] = ()  # One per member, if they have frozen tensors.


class RoundPrepared(Tagged):
    """The result of a PrepareRound, with every blob on f+1 nodes. It is not logged."""

    order_digest: str
    result: RoundAggregated


class StoredKeyframe(Record):
    model: Blob
    patch: Blob


class JobComposed(Tagged):
    job: str
    round_id: int
    model: Blob
    update_bytes: int = 0  # The size of one encoded update. 0: unknown.
    quantized_size: QuantizedSize | None = None
    keyframe: StoredKeyframe | None = None


class OrderFailed(Tagged):
    """A CompactSums, AggregateRound or ComposeJob order failed. The leader issues it again."""

    round_id: int
    message: str


class CopyStored(Tagged):
    blob_id: str


class CopyLost(Tagged):
    """This node's copy is unreadable or corrupt. Its file stays, since the fault may pass."""

    blob_id: str


class CopyProgress(Tagged):
    """These CopyBlob orders run or wait on a worker whose repairs advance. It is not logged."""

    blob_ids: list[str]


class Inventory(Tagged):
    """The reply to ListBlobs: every fsynced blob in the node's store, caches excluded.

    A node repeats its reply if its directory is replaced, and sends none if the listing fails.
    """

    requested_time: float
    blob_ids: list[str]
    problem: str = ""  # Why none of the node's copies can be read.


class SpoolChanged(Tagged):
    """The worker's usable spool changed. Zero stops new leases from being routed to it."""

    spool_bytes: int


Report = (
    BoxJoined
    | BoxLeft
    | BoxSent
    | SumStored
    | SumHeld
    | ReserveMembers
    | SumIncomplete
    | EvaluationHeld
    | EvaluationsPooled
    | UpdateRejected
    | SumsCompacted
    | RoundAggregated
    | RoundPrepared
    | JobComposed
    | OrderFailed
    | CopyStored
    | CopyLost
    | CopyProgress
    | Inventory
    | SpoolChanged
)


# Orders, from the leader to a worker.


class Directory(Tagged):
    """Sent first on every link, and whenever a field changes."""

    workers: list[WorkerInfo]  # The live workers of the cluster's own nodes.
    draining_nodes: list[str]  # Nodes that must receive no new copy and no new box.
    copy_count: int  # f+1
    revoked_serials: list[str]
    revoked_boxes: list[str]
    revoked_sites: list[str]
    peer_timeout_seconds: int = MIN_PEER_TIMEOUT_SECONDS
    revoked_users: tuple[str, ...] = ()  # Of all users, only a fleet may connect to a worker.
    gateways: tuple[WorkerInfo, ...] = ()  # The live workers of gateways.
    gateway_sites: dict[str, int] = field(default_factory=dict)  # As in the replicated state.
    other_gateway_count: int = 0  # The workers that are left out of a gateway's copy.
    excluded_nodes: tuple[str, ...] = ()  # Slow or failing, so that the others get their work.
    has_alternative_node: bool = False  # Some node is excluded, and another can take its updates.
    overdue_sum_sizes: tuple[int, ...] = ()  # In bytes. Overdue on each of those other nodes.
    zones: dict[str, str] = field(default_factory=dict)  # By node name.
    cell: int = 0  # It serves only the sites that site_cells gives it. An unlisted one has 0.
    site_cells: dict[str, int] = field(default_factory=dict)
    accepts_fractional_counts: bool = False  # The leader can log an Evaluation that has one.


class LeaseTerms(Record):
    """What all leases of one job and base version share."""

    job: str
    members: list[Member]
    base_versions: list[int]
    tenants: list[str]
    dataset: str
    trainer: str
    configs: list[TrainerConfig]
    scalars: tuple[str, ...]
    encoding: Encoding
    train_seconds: float
    model: Blob
    limits: UpdateLimits
    max_sample_count: int
    buffer_tensors: tuple[str, ...] = ()
    is_uplink_fixed: bool = False
    task_ids: tuple[str, ...] = ()
    history_id: int = 0
    due_time: float = 0.0  # Of the open round, in cluster time. 0: it can be due at any time.
    privacy: PrivacySpec | None = None
    min_updates: int = 1
    member_scalars: dict[str, tuple[str, ...]] | None = None  # In a merged job.
    max_sample_counts: tuple[int, ...] = ()  # One per member, if they differ.
    tensor_orders: TensorOrders | None = None
    # The chain that ends with `model`. None: no later version will be a patch of it.
    patches: tuple[VersionPatch, ...] | None = None
    quantization: Quantization | None = None
    frozen: FrozenBlob | None = None
    arrays: ArrayShapes | None = None  # For its evaluation leases.
    local: LocalTensors | None = None
    head_buffer_tensors: HeadPatterns | None = None
    pools_head_work: bool = False  # Every node accepts SumMember.member_work_fractions.
    has_exact_statistics: bool = False  # Every worker accepts exact tensors in an `int8` update.
    has_slice_scales: bool = False  # As in Grant.
    is_dithered: bool = False  # As in Grant.
    accepts_fractional_counts: bool = False  # As in Grant.


class LeaseOrder(Record):
    lease: str
    connection: int
    slot_count: int
    compute_units: float
    uplink_mbps: float
    deadline: float  # Cluster time.
    work_fraction: float
    train: bool  # Otherwise it evaluates.
    measure_affinity: bool
    upload_worker: str
    slices: Slices | None = None  # The box's changed slices.
    ticket: str = ""  # For a gateway, which cannot sign one.
    discard_residual: bool = False
    max_extension_seconds: float = 0.0
    follows: str | None = None  # The predecessor of a queued lease.
    start_deadline: float = 0.0  # Of a queued lease, in cluster time.
    memory_mb: int = 0
    gpus: int = 0
    work_bounds: WorkBounds | None = None


class GrantLeases(Tagged):
    """Send each box a Grant. Drop those whose box connection has been replaced or closed."""

    node: str
    terms: LeaseTerms
    leases: list[LeaseOrder]


class SendSlices(Tagged):
    """Send each box a SetSlices, unless its connection has been replaced or closed."""

    slices: dict[int, Slices]  # By connection.


class SendWork(Tagged):
    """Send the message to its lease's box."""

    message: SetWork


class WelcomeBox(Tagged):
    box: str
    connection: int
    revoked: list[str]
    deadlines: dict[str, float] = field(default_factory=dict)  # By lease ID, without extensions.


class DisconnectBox(Tagged):
    box: str
    connection: int
    is_duplicate: bool = False  # Another connection has the box's name.


class RevokeLease(Tagged):
    lease: str


class AnswerBox(Tagged):
    """The answer to a Resolve. One about an update that a gateway may hold gets none yet."""

    answer: Receipt | Rejection


class SumVerdict(Tagged):
    """The committed decision on a SumStored.

    An update in neither list is undecided: the sum was refused as a whole, and the worker stores
    a new sum of the undecided updates. The leader orders the deletion of a refused sum's blob.
    """

    blob_id: str
    acknowledged: list[str]
    rejected: list[Rejection]


class MembersReserved(Tagged):
    """The reply to ReserveMembers. If any lease is excluded, none was reserved."""

    sum_id: str
    excluded: list[str]
    is_deferred: bool = False  # None was reserved, because the round needs a larger sum.


class CheckHeldUpdate(Tagged):
    """A box has asked another worker about this update. Resolve it unless the gateway holds it."""

    lease: str


class PoolEvaluations(Tagged):
    """Take these held evaluations from the site's workers, and report EvaluationsPooled."""

    task: str
    version: int
    leases: dict[str, list[str]]  # By the bulk address of the worker that holds them.
    scalars: tuple[str, ...]
    max_sample_count: int | None
    min_sum_size: int  # The greatest of the site's gateways.
    arrays: ArrayShapes | None = None


class RoundDeadline(Record):
    """When a job's open round needs the updates that a gateway holds."""

    due_time: float  # Cluster time. 0: the round may be waiting for them.
    round_seconds: float
    min_base_version: int  # The next round refuses this one.
    is_final: bool  # No round follows.
    latest_version: int = 0
    is_cancelled: bool = False  # No lease follows, so an update that is in no sum never will be.
    accepts_incomplete_sums: bool = False  # A leader of an earlier release has no SumIncomplete.
    forces_native_updates: bool = False  # The leader's leases follow needs_dithered_update.


class RoundDeadlines(Tagged):
    """Sent to gateways on every link. Later ones have only the changes."""

    deadlines: dict[str, RoundDeadline]  # By get_task_key. An absent task takes no update.
    removed_keys: list[str] | None = None  # None: `deadlines` is complete.

    def apply_to(self, previous: dict[str, RoundDeadline]) -> dict[str, RoundDeadline]:
        """Return the complete deadlines, without changing `previous`."""
        if self.removed_keys is None:
            return self.deadlines
        deadlines = previous | self.deadlines
        for key in self.removed_keys:
            deadlines.pop(key, None)
        return deadlines


class SumInput(Record):
    """A stored sum, which stands for the round's sums with indices [start_index, end_index)."""

    blob: Blob
    start_index: int
    end_index: int
    scale: float  # The staleness factor to apply.
    members: list[Member]  # Whose tensor names it uses: a superset of the job's members.


class RoundInputs(Record):
    """The sums of a round so far, which cover consecutive indices from 0."""

    job: str
    round_id: int  # Unique across jobs. One prefix of one round always has the same total.
    members: list[Member]
    model: Blob  # The job's latest model.
    sums: list[SumInput]


class AccumulateSums(Tagged):
    """Pre-aggregation: total these sums in memory now, so that less is left at the seal."""

    inputs: RoundInputs


class CompactSums(Tagged):
    """Store the total of exactly these sums on f+1 nodes, and report SumsCompacted."""

    inputs: RoundInputs
    is_urgent: bool = False  # It is a cell's part, for which a version waits.


class HeadRules(Record):
    """What replaces an AggregateRound's fields of the same names in one member's head."""

    total_weight: float
    buffer_tensors: tuple[str, ...]
    variance_tensors: tuple[str, ...]
    # None: the head has the trunk's value.
    learning_rate: float | None = None
    work_scale: float | None = None
    mean_staleness: float | None = None


class AggregateRound(Tagged, tag="MergeRound"):
    """Store the next model, optimizer state and manifest on f+1 nodes; report RoundAggregated."""

    inputs: RoundInputs
    total_weight: float  # The mean delta is the total of the scaled sums over this.
    optimizer: OptimizerSpec
    optimizer_state: Blob | None
    optimizer_members: list[Member]  # Whose tensor names optimizer_state uses.
    manifest: bytes  # Stored as it is, without member_table and packed_entries.
    variance_tensors: tuple[str, ...] = ()  # Patterns, among the optimizer's buffer_tensors.
    noise_deviation: float = 0.0  # Of the Gaussian noise to add to each element of the total.
    head_rules: dict[str, HeadRules] | None = None  # By task.
    # For a worker of 0.5.0, instead of member_table. `manifest` is then the first member's.
    other_manifests: tuple[bytes, ...] = ()
    statistics: StatisticsPlan | None = None  # None: the model has no statistics.
    has_unknown_variances: bool = False  # Any vector may be one.
    tensor_orders: TensorOrders | None = None  # To record in the next model's metadata.
    patch_bits: float | None = None  # For each parameter of the patch. None: round nothing.
    frozen: FrozenBlob | None = None
    mean_staleness: float = 0.0  # Of its updates, by weight. Set only with patch_bits.
    work_scale: float = 1.0  # Multiplies the mean delta of every tensor that the optimizer changes.
    has_keyframe: bool = False  # The patch applies to the keyframe of inputs.model.
    digest: str = ""  # Of the other fields, if the round has a PrepareRound.
    member_table: MemberTable | None = None  # The worker derives each member's manifest from it.
    # The model to which the patch applies. None: some worker may not accept PutPatchedBlob.
    patch_base: Blob | None = None
    packs_residuals: bool = False  # Every worker reads an optimizer state of format 2.
    packed_entries: tuple[bytes, ...] = ()  # From pack_entries. It adds them to `manifest`.


class PrepareRound(Tagged):
    """Aggregate `order`, which no commit has decided yet, and report RoundPrepared."""

    order: AggregateRound
    sources: dict[str, str]  # The worker of each held sum, by blob ID.


class FetchSum(Tagged):
    """Load this held sum into memory, because a PrepareRound is likely to follow."""

    blob: Blob
    worker: str  # It holds the sum.


class StoreSum(Tagged):
    """No commit will publish this held sum as it is, so store it now."""

    blob_id: str


class SendReports(Tagged):
    """Send the collected reports now: the next grants wait for a Release that may be among them."""


class ComposeJob(Tagged):
    """Store the first model's trunk with every member's head, and report JobComposed."""

    job: str
    round_id: int
    members: list[Member]
    models: list[Blob]  # One per member.
    trunk: Blob | None = None  # A model whose trunk replaces that of the first.
    encoding: Encoding | None = None  # None from a leader of an earlier release.
    buffer_tensors: tuple[str, ...] = ()  # The patterns of the statistics.
    needs_keyframe: bool = False
    head_buffer_tensors: HeadPatterns | None = None


class MemberSource(Record):
    """A merged model, from which a member's version can be extracted again."""

    model: Blob
    member: Member
    members: list[Member]


class CopyBlob(Tagged):
    """Fetch the blob into this node's store unless its file is intact, and report CopyStored."""

    blob: Blob
    # Real seconds between CopyProgress reports. None: the leader's release cannot decode them.
    progress_seconds: float | None = None
    source: MemberSource | None = None  # If no live node has a copy.


class DeleteBlobs(Tagged):
    """These blobs are tombstoned. Sent to every worker; delete stored and cached copies."""

    blob_ids: list[str]


class ListBlobs(Tagged):
    """Report an Inventory. Sent to one worker of each node."""

    requested_time: float
    digests: dict[str, str] = field(default_factory=dict)  # Of the node's copies, for the scrub.


# The orders that need no commit, and are safe from any leader.
Hint = PrepareRound | FetchSum | StoreSum | SendReports
Order = (
    Directory
    | GrantLeases
    | SendSlices
    | SendWork
    | WelcomeBox
    | DisconnectBox
    | RevokeLease
    | AnswerBox
    | SumVerdict
    | MembersReserved
    | CheckHeldUpdate
    | PoolEvaluations
    | RoundDeadlines
    | AccumulateSums
    | CompactSums
    | AggregateRound
    | PrepareRound
    | FetchSum
    | StoreSum
    | SendReports
    | ComposeJob
    | CopyBlob
    | DeleteBlobs
    | ListBlobs
)


# Frames. A coordinator that does not lead refuses the WebSocket upgrade with status 503.


class LinkHello(Record):
    """The worker's first frame."""

    info: WorkerInfo
    session: str | None  # None starts a new session.
    last_time: float  # The time of the last OrderFrame that the worker processed.
    # Of the orders that end a round: those in progress, and those that it has just answered.
    aggregating_round_ids: tuple[int, ...] = ()


class ReportFrame(Record):
    """Every later frame of the worker. A heartbeat has no reports and repeats the sequence."""

    sequence: int  # From 1 in each session.
    reports: list[Report]
    credits: Credits | None = None  # Not logged: a new leader hears them in the first frame.
    order_time: float | None = None  # The `time` of the last OrderFrame, for the round trip.
    deferred_bytes: int = 0  # Of the reports that pause_seconds would have delayed.


class OrderFrame(Record):
    """Every frame of the leader.

    When `session` differs from the worker's, the old session has ended: the worker closes its box
    connections, drops its unconfirmed reports, and restarts at sequence 1. Its uploads continue.
    """

    session: str
    time: float  # Cluster time.
    committed_sequence: int
    orders: list[Order]
    wall_time: float | None = None  # Unix seconds at which the last batch was proposed.
    interval: float = 0.0  # Real seconds for which the worker collects reports after a frame.
    # False: it has only a Hint, and does not show that its leader has a quorum.
    is_committed: bool = True
    pause_seconds: float = 0.0  # Real seconds for which the worker sends no deferred report.
    join_window: int | None = None  # The most uncommitted BoxJoined and BoxLeft. None: no limit.
    deferred_window_bytes: int = MAX_DEFERRED_WINDOW_BYTES
