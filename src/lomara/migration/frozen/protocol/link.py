"""MessagePack frames on the WebSocket between an aggregator worker and the leader.

Reports reach the state machine exactly once and in order within a session: the worker numbers
its batches and resends those past `committed_sequence` after it reconnects. Orders are sent only
after the log batch that caused them commits, and can be lost in a failover. The leader resends
grants, slices, revocations and rounds' orders; the worker repeats each SumStored without a verdict.
"""

from typing import Annotated, Literal

from msgspec import Meta, field

from lomara.migration.frozen.protocol.box import (
    Evaluation,
    Hello,
    Release,
    Resolve,
)
from lomara.migration.frozen.protocol.errors import ErrorCode
from lomara.migration.frozen.protocol.gateways import MAX_SUM_SIZE
from lomara.migration.frozen.protocol.values import Blob, Digest, IntegerChanges, LeaseId, Record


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


# Reports, from a worker to the leader.


class BoxJoined(Tagged):
    connection: int  # Unique among the worker session's box connections.
    hello: Hello
    serial: str = ""  # Of the box's own certificate, if it has one.
    is_standby: bool = False  # Refuse it if the box is online.


class BoxLeft(Tagged):
    box: str
    connection: int
    silent_seconds: float  # Cluster seconds since the box's last message.


class BoxSent(Tagged):
    """A message whose lease the worker has checked to be the sending box's own."""

    message: Release | Evaluation | Resolve
    # With a Release: a gateway with min_sum_size has taken the lease's evaluation.
    is_evaluation_held: bool = False


class MemberWeight(Record):
    """One member's part of a merged update."""

    sample_count: int
    weight: float  # min(sample_count, its own max_sample_count): the factor of its head's delta.


class Update(Record):
    """One validated update inside a sum."""

    lease: str
    sample_count: int
    weight: float  # min(sample_count, max_sample_count): the factor of its delta in the sum.
    norm: float
    scalars: dict[str, dict[str, float]]
    affinity: list[list[float]] | None = None  # [recipient][source], in member order.
    integer_changes: IntegerChanges | None = None  # None: the model has no integer tensor.
    # By task, for the members whose sample count or weight is not that of the trunk, above.
    members: dict[str, MemberWeight] | None = None

    @property
    def member_sample_counts(self) -> dict[str, int] | None:
        return {task: x.sample_count for task, x in self.members.items()} if self.members else None

    def get_member_weight(self, task: str) -> float:
        return self.members[task].weight if self.members and task in self.members else self.weight


class SumOrigin(Record):
    """What the tickets of a sum's updates were issued for."""

    model_id: str
    task_ids: tuple[str, ...]


# What a gateway with min_sum_size found by the true norms of a sum's members: none is an outlier;
# none is, but exactly one is far beyond most boxes; or some member is an outlier.
PooledVerdict = Literal["accepted", "one_doubtful", "outlier"]


class SumStored(Tagged):
    """The weighted sum of updates with one LeaseTerms.model is fsynced on blob.nodes."""

    blob: Blob
    updates: list[Update]
    origin: SumOrigin | None = None  # None in a log that was written without it.
    signature: bytes = b""  # In a gateway's report: by the worker that checked and stored the sum.
    is_divisible: bool = False  # The sender obeys SumVerdict.separated. It is not signed.
    pooled_verdict: PooledVerdict | None = None  # It is not signed.


class ReserveMembers(Tagged):
    """A gateway asks whether these updates can form a sum. It repeats this on a new link."""

    sum_id: Digest  # Of the members.
    leases: Annotated[list[LeaseId], Meta(max_length=MAX_SUM_SIZE)]
    is_exclusive: bool  # Exclude a lease that was ever reserved for another sum.
    may_defer: bool = False  # The sum can still take further members.


class EvaluationsPooled(Tagged):
    """A gateway's answer to DueEvaluations. Each scalar is the mean of the boxes that have it."""

    pool_id: str
    evaluations: list[Evaluation]


class UpdateRejected(Tagged):
    """The update failed validation."""

    lease: str
    code: ErrorCode
    message: str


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
    has_noise: bool = False  # A worker of an earlier release ignores noise_deviation.
    has_head_rules: bool = False  # Likewise head_rules.
    other_manifests: tuple[Blob, ...] = ()


class JobComposed(Tagged):
    job: str
    round_id: int
    model: Blob
    has_trunk: bool = False  # A worker of an earlier release ignores ComposeJob.trunk.
    update_bytes: int = 0  # The size of one encoded update. 0: unknown.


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
    | ReserveMembers
    | EvaluationsPooled
    | UpdateRejected
    | SumsCompacted
    | RoundAggregated
    | JobComposed
    | OrderFailed
    | CopyStored
    | CopyLost
    | CopyProgress
    | Inventory
    | SpoolChanged
)


# Orders, from the leader to a worker.


class BoxMagnitude(Record):
    """The largest recent update of one box, and its latest sample count."""

    base_version: int
    norm: float
    sample_count: int
    accepted_norm: float  # Of its last update that was no outlier, or 0.
    is_outlier: bool = False  # A seal has discounted it, so it corroborates no other update.
    # Of its accepted norms per sample to the others'. 0: unknown.
    max_per_sample_ratio: float = 0.0
    is_inflated: bool = False  # `norm` is a mean with a doubtful update of another box.
    # By task: the latest positive count of each merged member for which it is not sample_count.
    member_sample_counts: dict[str, int] | None = None

    def get_sample_count(self, task: str) -> int:
        return (self.member_sample_counts or {}).get(task, self.sample_count)


class OutlierTerms(Record):
    """What a job's outlier limits depend on, besides its boxes' magnitudes."""

    oldest_version: int  # The oldest base version whose updates count as recent.
    model_norm: float
    scale_limit: float  # The limit on a norm without a reference.
    max_update_norm: float | None
    max_sample_count: int | None
    box_count: int  # In the round.
    max_sample_counts: dict[str, int | None] = field(default_factory=dict)  # Each member's own.


class HeadRules(Record):
    """What replaces an AggregateRound's fields of the same names in one member's head."""

    total_weight: float
    buffer_tensors: tuple[str, ...]
    variance_tensors: tuple[str, ...]
    integer_limits: IntegerChanges | None = None  # None: those of the trunk.


# Frames. A coordinator that does not lead refuses the WebSocket upgrade with status 503.
