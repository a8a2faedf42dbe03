"""The replicated state of the evaluations that have no committed result yet."""

from msgspec import Struct, field

from lomara.protocol.values import Record

VersionKey = tuple[str, int]  # A task's name and a version's number.

# A box is failing after this many consecutive leases that failed, or that had no result at all.
MAX_FAILURE_COUNT = 3
MAX_ATTEMPT_COUNT = 10
# Cluster seconds after which a member that is offline, failing or gone, and that no box has
# replaced, owes no result. The second applies to a failing member that has never had a result.
MEMBER_TIMEOUT_SECONDS = 300.0
UNPROVEN_MEMBER_TIMEOUT_SECONDS = 30.0


class ArraySum(Record):
    """The sum of one array over several boxes."""

    content: bytes  # The values, in row-major order.
    dtype: str  # Of NumPy.
    box_count: int
    sample_count: int


class PendingEvaluation(Record):
    """An evaluation that one box may be leased."""

    task: str
    version: int
    is_latest: bool
    failure_count: int  # As in the box's EvaluationRetry.
    # The box has failed on this version repeatedly, so it evaluates the other versions first.
    is_deferred: bool = False

    @property
    def key(self) -> VersionKey:
        return self.task, self.version


class EvaluationRetry(Record):
    """A box's consecutive evaluation leases of one task that ended without a result."""

    attempt_count: int = 0
    failure_count: int = 0  # Those that failed, expired or were lost. The others were revoked.
    failed_version: int = -1  # The greatest version among them.
    end_time: float = 0.0  # Of the last one.
    retry_time: float = 0.0
    error_type: str = "evaluate.lost"  # Of the last failure, if there was one.

    @property
    def is_failing(self) -> bool:
        return self.failure_count >= MAX_FAILURE_COUNT or self.attempt_count >= MAX_ATTEMPT_COUNT


class HeldEvaluation(Record):
    """A result that a gateway's worker with min_sum_size has in memory."""

    lease: str
    serial: str  # Of the lease.
    worker: str
    session: str  # Of the worker. The result counts as lost once that ends.
    time: float


class ReservedMean(Record):
    """The boxes of a mean that may have left their site, and is not committed.

    `evaluate` is usually deterministic, so their later results for this version may enter only a
    mean of exactly the same boxes.
    """

    boxes: tuple[str, ...]
    attempt_count: int = 0  # Those that timed out.
    timeout_time: float | None = None  # Of the attempt in progress.
    next_order_time: float = 0.0

    @property
    def is_abandoned(self) -> bool:
        return self.attempt_count >= MAX_FAILURE_COUNT


class OpenEvaluation(Struct):
    """The evaluation of a version that may still get results."""

    held: dict[str, HeldEvaluation] = {}  # By box name.
    failure_counts: dict[str, int] = {}  # Of each box's leases of this version.
    abandoned_boxes: list[str] = []  # They fail on this version, and evaluate others.


class PanelSupply(Record):
    """The boxes of one cell that could be members of a task's panel."""

    site_count: int
    box_count: int  # Offline ones too.
    available_count: int  # With those that have their result for a task that only evaluates.
    usable_count: int  # With the unavailable ones too.


class PanelPart(Record):
    """What the root knows of another cell's members. The first fields are those of its Panel."""

    members: dict[str, str] = field(default_factory=dict)
    unavailable_members: list[str] = field(default_factory=list)
    awaits_paused_site: bool = False
    supply: PanelSupply | None = None
    failing_members: dict[str, str] = field(default_factory=dict)  # With each one's error type.
    min_sum_sizes: dict[str, int] = field(default_factory=dict)  # By site, those above 1.
    # The remaining fields are those of cluster version 4.
    open_numbers: list[int] = field(default_factory=list)
    latest_number: int = -1  # The cell will open each later version.

    def is_open(self, number: int) -> bool:
        return number > self.latest_number or number in self.open_numbers


class PanelProgress(Record):
    """What one cell's members owe the versions that the root requests."""

    revision: int  # Of the job's definition that the cell has applied.
    complete_numbers: list[int]  # The requested versions that they owe nothing.
    online_count: int  # Of the members.
    # In a task that only evaluates: the boxes that min_sum_size excludes, as others have no rows.
    withheld_count: int
    paused_count: int = 0  # The boxes that would fill the panel when their sites resume.
