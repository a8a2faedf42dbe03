"""JSON messages on the control WebSocket between a box and an aggregator worker.

Durations are in cluster seconds, which pass `time_scale` times faster than real seconds.
Every string that a box sends is a constrained name: no message carries free text.
"""

from typing import Annotated, Literal

from msgspec import Meta, Struct

from lomara.protocol.arrays import DEFAULT_MIN_COUNT, ApprovedShapes, ArrayShapes, ArrayValues
from lomara.protocol.errors import ErrorCode
from lomara.protocol.local_tensors import LocalTensors
from lomara.protocol.quantization import Quantization
from lomara.protocol.resources import GpuCount, MemoryMb, Resources
from lomara.protocol.tasks import (
    BUNDLE_PREFIX,
    Encoding,
    HeadPatterns,
    Member,
    PrivacySpec,
    TensorOrders,
    TrainerConfig,
)
from lomara.protocol.values import (
    LeaseId,
    MemberSampleCounts,
    Name,
    NonNegativeFloat,
    NonNegativeInt,
    PositiveFloat,
    PositiveInt,
    PositiveSampleCount,
    TaskScalars,
    has_fractional_count,
)
from lomara.protocol.work import WorkBounds

PROTOCOL_VERSION = 1
CONTROL_PATH = "/v1/control"
MAX_UNANSWERED_COUNT = 1024
MAX_HELD_COUNT = 128  # Of the leases that run or are suspended on one box.
# Of the error_type of an uploaded update that lacks a member, because its training failed.
MEMBER_ERROR_PREFIX = "train."

Names = Annotated[tuple[Name, ...], Meta(max_length=256)]
WithdrawalKey = Annotated[str, Meta(pattern=r"^[\w.-]{1,64}/[\w.-]{1,64}\Z")]  # tenant/task
SlotCount = Annotated[int, Meta(ge=1, le=64)]
SuspendedCount = Annotated[int, Meta(ge=0, le=64)]
# Uplink slices in Mbps, by lease ID. 0 suspends the lease, and any other value resumes it.
Slices = dict[str, float]
LeaseOutcome = Literal["uploaded", "evaluated", "revoked", "expired", "failed", "refused"]


# What a task may need that the agents of earlier releases lack.
CONFIG_LISTS_FEATURE = "config_lists"
CLIPPING_FEATURE = "clipping"
TENSOR_ORDER_FEATURE = "tensor_order"
QUANTIZED_FEATURE = "quantized"
FROZEN_TENSORS_FEATURE = "frozen_tensors"
LOCAL_TENSORS_FEATURE = "local_tensors"
ARRAYS_FEATURE = "arrays"  # Such a box also declares which metrics its policy allows.
EXTENSION_FEATURE = "extension"  # The box may send Extend.
# No task needs it. A box without it gets no Grant with `follows`.
QUEUED_GRANTS_FEATURE = "queued_grants"
# No task needs it. A box without it gets no Grant with `work_bounds`, and no SetWork.
ELASTIC_FEATURE = "elastic"
# No task needs it. A box without it gets no Grant with both `head_buffer_tensors` and bounds.
HEAD_STATISTICS_FEATURE = "head_statistics"
# No task needs it. A box without it gets no Grant with `inline_blobs`.
INLINE_FEATURE = "inline"
# From the commit of a queued grant to its latest start. A cut-off box starts none after 10 s.
MAX_QUEUED_SECONDS = 8.0


class PrivacyRules(Struct, frozen=True, forbid_unknown_fields=True):
    """What a site requires of every task that uses its data."""

    max_epsilon: PositiveFloat | None = None  # None: a task needs no differential privacy.
    max_delta: Annotated[float, Meta(gt=0, lt=1)] | None = None  # None: 1e-5 with max_epsilon.
    min_boxes: PositiveInt = 1  # In each version that has an update of the box.

    def __post_init__(self) -> None:
        if self.max_delta is not None and self.max_epsilon is None:
            raise ValueError("max_delta needs max_epsilon")

    def find_violation(self, privacy: PrivacySpec | None, min_updates: int) -> str | None:
        max_delta = self.max_delta or 1e-5
        if self.max_epsilon is not None and (
            privacy is None or privacy.max_epsilon > self.max_epsilon or privacy.delta > max_delta
        ):
            return f"[privacy] with max_epsilon <= {self.max_epsilon:g} and delta <= {max_delta:g}"
        return f"min_updates >= {self.min_boxes}" if min_updates < self.min_boxes else None


class Capacity(Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """What a box offers."""

    slot_count: SlotCount
    compute_units: PositiveFloat
    uplink_mbps: PositiveFloat
    downlink_mbps: PositiveFloat
    datasets: Names
    trainers: Names
    tenants: Names | None = None  # None: every tenant.
    # How many leases it can keep suspended. With 0, it is never sent slices.
    max_suspended_leases: SuspendedCount = 0
    borrows_uplink: bool = False  # An upload may use the uplink that no other upload is using.
    # The bundles that it may run, each as the first 12 digits of its digest. A box declares null
    # for any that its site approves. The cluster keeps the approved ones, and adds `withdrawals`.
    bundles: Names | None = ()
    withdrawals: Annotated[tuple[WithdrawalKey, ...], Meta(max_length=256)] = ()
    features: Names = ()
    privacy: PrivacyRules | None = None
    # For all leases together, suspended ones included.
    memory_mb: MemoryMb = 0
    gpus: GpuCount = 0

    @property
    def resources(self) -> Resources:
        return Resources(self.memory_mb, self.gpus)

    # What its policy allows, for a researcher's information. The box itself enforces it.
    scalars: Names | None = None  # None: loss and accuracy.
    arrays: ApprovedShapes = ()  # Besides those that an approved bundle declares.
    min_array_count: PositiveInt = DEFAULT_MIN_COUNT
    # Only the cluster sets it, once a task has named the site. The other sites' boxes stay equal.
    site: Name | None = None


class SiteGateways(Struct, frozen=True):
    """The gateways of a box's site."""

    control_addresses: tuple[str, ...]  # site@host:port of each live worker.
    min_sum_size: int = 1  # Above 1, the cluster's own nodes refuse the site's boxes.


class Message(Struct, tag_field="type", gc=False):
    """A control message. One WebSocket message holds one."""


class Release(Message, tag="release", forbid_unknown_fields=True, omit_defaults=True):
    """The lease's capacity is free. Sent once for every grant, also a refused one."""

    lease: LeaseId
    outcome: LeaseOutcome
    error_type: Name | None = None  # An exception's class name or a refusal's reason.
    download_seconds: NonNegativeFloat = 0.0
    train_seconds: NonNegativeFloat = 0.0
    upload_seconds: NonNegativeFloat = 0.0
    # Only for a grant with `patches` or `frozen`, and from a box that has a cache.
    download_bytes: NonNegativeInt | None = None
    patch_count: NonNegativeInt = 0  # Of the patches that gave the base model.
    upload_bytes: NonNegativeInt | None = None  # Only for a grant with `quantization`.
    work_fraction: PositiveFloat | None = None  # Done in train_seconds. Only with `work_bounds`.
    is_work_fixed: bool = False  # Likewise: its trainer does not follow a SetWork.

    @property
    def active_seconds(self) -> float:
        """The lease's duration without suspensions, or 0 if the site withholds timings."""
        return self.download_seconds + self.train_seconds + self.upload_seconds


class Hello(Message, tag="hello", forbid_unknown_fields=True, omit_defaults=True):
    """The first message of every connection."""

    protocol_version: int
    box: Name
    site: Name
    capacity: Capacity
    # Leases that run or are suspended on the box now. The coordinator releases every other lease.
    running: Annotated[list[LeaseId], Meta(max_length=MAX_HELD_COUNT)]
    # Leases that were uploaded completely and have neither receipt nor rejection yet.
    uploaded: Annotated[list[LeaseId], Meta(max_length=MAX_UNANSWERED_COUNT)]
    # The last ones, which a lost connection may have dropped. Only their timings are used.
    releases: Annotated[tuple[Release, ...], Meta(max_length=MAX_HELD_COUNT)] = ()


class Heartbeat(Message, tag="heartbeat", omit_defaults=True):
    """Sent by the box every heartbeat_seconds, and echoed by the worker."""

    gateways: SiteGateways | None = None  # From a worker, when they have changed.


class Evaluation(Message, tag="evaluation", forbid_unknown_fields=True, omit_defaults=True):
    """An evaluation lease's result: scalars on held-out data. Sent once, before the Release."""

    lease: LeaseId
    sample_count: PositiveSampleCount
    scalars: TaskScalars
    member_sample_counts: MemberSampleCounts | None = None
    # Only for a grant with `arrays`, and then even if empty. In a gateway's min_sum_size mean, one
    # evaluation has an array's sum, and the others that it includes have no values.
    arrays: ArrayValues | None = None

    @property
    def has_fractional_count(self) -> bool:
        return has_fractional_count(self.sample_count, self.member_sample_counts)

    def get_sample_count(self, task: str) -> float:
        return (self.member_sample_counts or {}).get(task, self.sample_count)


class Resolve(Message, tag="resolve", forbid_unknown_fields=True):
    """Ask for the lease's Receipt. Without one, abandon the update and get a Rejection."""

    lease: LeaseId


class Extend(Message, tag="extend", forbid_unknown_fields=True):
    """Postpone the lease's deadline by the time that it has lost to failed transfers."""

    lease: LeaseId
    seconds: NonNegativeFloat  # The total so far, up to the grant's max_extension_seconds.


class Welcome(Message, tag="welcome"):
    """The reply to Hello. The box stops every `revoked` lease before it reads further."""

    revoked: list[str]
    time_scale: float
    heartbeat_seconds: float
    bulk_address: str  # This worker's bulk port: the fallback when a grant's is unreachable.
    control_addresses: list[str]  # Every live worker, for later reconnections.
    gateways: SiteGateways | None = None  # None: the site has never had one.
    # This connection can carry channels to bulk_address, and the answers to uploads there.
    is_multiplexed: bool = False
    accepts_member_sample_counts: bool = False  # A worker of an earlier release refuses the field.
    accepts_releases: bool = False  # Likewise, for Hello.releases.
    accepts_inline_uploads: bool = False  # For bulk_address, on this connection.
    # By lease ID: what is left of Grant.timeout_seconds. Cluster time stands still in an outage.
    timeouts: dict[str, float] = {}
    probe_seconds: float | None = None  # A shorter interval of heartbeats that the worker affords.


class GrantedPatch(Struct, gc=False):
    base_digest: str  # Of the model that it applies to.
    digest: str
    size: int


class GrantedFrozen(Struct, gc=False):
    """The file of the tensors for which the base model has empty placeholders."""

    sha256: str
    digest: str
    size: int


class Grant(Message, tag="grant"):
    """A lease. It may be delivered twice; a box ignores a lease ID that it has seen."""

    lease: str
    node: str  # The coordinator that granted it.
    members: list[Member]
    base_versions: list[int]  # One per member.
    tenants: list[str]
    dataset: str
    trainer: str  # An installed trainer's name, or BUNDLE_PREFIX and a bundle's digest.
    configs: list[TrainerConfig]  # One per member.
    scalars: tuple[str, ...]  # The scalar names that the box may report.
    encoding: Encoding
    slot_count: int
    compute_units: float
    uplink_mbps: float
    timeout_seconds: float  # From receipt of the grant to the end of the upload.
    train_seconds: float  # Expected on a box of median speed, after work_fraction.
    work_fraction: float
    train: bool
    evaluate: bool  # The opposite of `train`.
    measure_affinity: bool
    model_digest: str
    model_size: int
    bulk_address: str  # host:port for the download and the upload.
    ticket: str  # Opaque proof of this lease, presented with each bulk request.
    buffer_tensors: tuple[str, ...] = ()  # The patterns in the job's OptimizerSpec.
    slices: Slices | None = None  # Applied first, as a SetSlices, also if the grant is ignored.
    is_uplink_fixed: bool = False  # The task declares its slice, so its upload never borrows.
    task_ids: tuple[str, ...] = ()  # One per member. Empty from a cluster without task IDs.
    history_id: int = 0
    # Unix seconds on `node` when it proposed the log batch whose commit released this grant.
    commit_wall_time: float | None = None
    privacy: PrivacySpec | None = None  # The box clips its update, and reports no sample count.
    min_updates: int = 1
    # Each member's part of `scalars`, in a merged job. Only a cluster that sends this accepts
    # member_sample_counts.
    member_scalars: dict[str, tuple[str, ...]] | None = None
    discard_residual: bool = False  # The box's last update of the job was rejected as invalid.
    tensor_orders: TensorOrders | None = None  # They replace those in the model's metadata.
    max_extension_seconds: float = 0.0  # 0: the box sends no Extend.
    # The chain that ends with the base model. If not None, later grants may patch this model.
    patches: tuple[GrantedPatch, ...] | None = None
    quantization: Quantization | None = None  # With the `quantized` encoding.
    frozen: GrantedFrozen | None = None
    local: LocalTensors | None = None
    arrays: ArrayShapes | None = None  # Those that an evaluation may have.
    follows: str | None = None  # It is queued, and starts when this lease is released as uploaded.
    start_timeout_seconds: float = 0.0  # From receipt of a queued grant to its latest start.
    # The lease is elastic: its work may change within these, and its update is normalized for it.
    work_bounds: WorkBounds | None = None
    memory_mb: int = 0
    gpus: int = 0
    head_buffer_tensors: HeadPatterns | None = None
    has_exact_statistics: bool = False  # An `int8` update should send them exact.
    # A `quantized` update may have scaled chunks, and an `int8` one bfloat16 tensors.
    has_slice_scales: bool = False
    is_dithered: bool = False  # A `native` update should hide the grid of its trained values.
    accepts_fractional_counts: bool = False  # A sample count may be a positive float.

    @property
    def resources(self) -> Resources:
        return Resources(self.memory_mb, self.gpus)

    # The digests of the files that follow in an InlineDownload: the base model, or its last
    # patches. Empty: the box should hold the model, and nothing follows.
    inline_blobs: tuple[str, ...] | None = None

    @property
    def bundle(self) -> str | None:
        is_bundle = self.trainer.startswith(BUNDLE_PREFIX)
        return self.trainer.removeprefix(BUNDLE_PREFIX) if is_bundle else None


class SetSlices(Message, tag="set_slices"):
    """Apply these slices together. They include every earlier change that the box may lack.

    A lease to suspend whose Grant never arrived is released as revoked.
    """

    slices: Slices


class SetWork(Message, tag="set_work"):
    """Replace an elastic lease's work_fraction. Having done that much, it stops and uploads."""

    lease: str
    work_fraction: float


class Revoke(Message, tag="revoke"):
    """Stop the lease, then send its Release, also if its Grant never arrived."""

    lease: str


class Receipt(Message, tag="receipt"):
    """The update is fsynced on f+1 nodes and its record is committed."""

    lease: str


class Rejection(Message, tag="rejection", omit_defaults=True):
    """The update is in no round and never will be."""

    lease: str
    code: ErrorCode
    message: str
    # Only between nodes: the answer is no longer known. The box gets a NoAnswer or an error.
    is_forgotten: bool = False


class NoAnswer(Message, tag="no_answer", omit_defaults=True):
    """An upload with answer_on_control ended without a decision, as with an error reply."""

    lease: str
    is_forgotten: bool = False  # The lease is decided, but its answer is no longer known.
    is_discarded: bool = False  # The worker has not kept this inline upload.


BoxMessage = Hello | Heartbeat | Release | Evaluation | Resolve | Extend
WorkerMessage = (
    Welcome | Heartbeat | Grant | SetSlices | SetWork | Revoke | Receipt | Rejection | NoAnswer
)
