"""The interface between the protocol client and the local work of a real or simulated box."""

from collections.abc import Awaitable, Callable, Collection, Sequence
from dataclasses import dataclass, field
from typing import Literal, NamedTuple, Protocol

from lomara.agent.sum_ledger import SumLedger
from lomara.protocol.arrays import ArrayValues
from lomara.protocol.box import Grant, LeaseOutcome, Receipt, Rejection, Slices
from lomara.protocol.clock import REAL_TIME_CLOCK

# Passes the file of a grant's frozen tensors, from the given offset, to the consumer.
FrozenTransfer = Callable[[int, Callable[[memoryview], object]], Awaitable[None]]
ScalarsByTask = dict[str, dict[str, float]]
# "vanished": the box stopped with the lease running, so no Release is sent.
Outcome = LeaseOutcome | Literal["vanished"]


class WorkError(Exception):
    """The local work failed. Only error_type, a constrained name, leaves the box."""

    def __init__(self, error_type: str) -> None:
        super().__init__(error_type)
        self.error_type = error_type


class WorkLimit(NamedTuple):
    """An elastic lease trains until it reaches either, but does at least its minimum of work."""

    work_fraction: float
    stop_time: float  # A time.monotonic() value, by which the update must be ready.


class UploadRecord(Protocol):
    """Keeps an update and its upload's progress for the box's next process."""

    def save_address(self, address: str) -> None:
        """Called before a worker is sent any byte. It is durable when this returns."""

    def mark_sent(self, is_inline: bool) -> None:
        """Called before the lease is released as uploaded."""


@dataclass(slots=True)
class Update:
    body: Sequence[bytes | memoryview]  # Consecutive parts of a safetensors file.
    digest: str
    sample_count: float
    scalars: ScalarsByTask = field(default_factory=dict)
    affinity: list[list[float]] | None = None
    member_sample_counts: dict[str, float] | None = None
    record: UploadRecord | None = None  # None: the update ends with its process.
    work_fraction: float | None = None  # The work that an elastic lease reports.
    is_work_fixed: bool = False  # Its trainer cannot change the amount once it has started.
    is_dithered: bool = False  # As in an Upload.

    @property
    def size(self) -> int:
        return sum(map(len, self.body))


@dataclass(slots=True)
class HeldOutMetrics:
    sample_count: float
    scalars: ScalarsByTask
    member_sample_counts: dict[str, float] | None = None
    arrays: ArrayValues | None = None  # As in an Evaluation.


@dataclass(slots=True)
class WorkResult:
    """The update of a training lease, or the metrics of an evaluation lease."""

    update: Update | None = None
    metrics: HeldOutMetrics | None = None
    member_error_type: str | None = None  # Of `train`, for a merged member that the update omits.


class Work(Protocol):
    """The local work of one lease."""

    def consume_model(self, part: memoryview) -> None:
        """Take the next part of the base model. `part` is valid only during the call."""

    async def compute_result(self) -> WorkResult:
        """Train or evaluate. When cancelled, return only after the computation has stopped."""

    def set_suspended(self, is_suspended: bool) -> None:
        """Stop or continue the computation, in any phase. It may be cancelled while stopped."""

    def set_limit(self, limit: WorkLimit) -> None:
        """Called only for an elastic lease: before compute_result, and at each change."""

    def close(self, is_acknowledged: bool) -> None:
        """Free the lease's data. Called once, after the update's answer if there is one."""


@dataclass(slots=True)
class RestoredUpload:
    """A lease whose upload an earlier process began. Times are Unix seconds."""

    grant: Grant
    work: Work  # It has its result.
    address: str  # As last saved.
    start_wall_time: float
    deadline_wall_time: float
    is_sent: bool  # Its last byte had left.
    is_allowed: Callable[[], bool]  # Whether the local policy says the same about it as then.
    is_sent_inline: bool = False  # No worker has confirmed its arrival.


class VersionCache(Protocol):
    """One lease's use of the version that its box holds of the job."""

    def select_base(self, digests: Collection[str]) -> str | None:
        """Return the digest of the held version, if it is one of `digests`."""

    def consume_patch(self, index: int, part: memoryview) -> None:
        """Take the next part of the patch at `index`. `part` is valid only during the call."""

    async def apply_patches(self, sizes: Sequence[int]) -> None:
        """Give the work its model, in place of consume_model; or else raise "corrupt".

        If select_base found no version, the first patch is a keyframe's.
        """

    def store_model(self) -> None:
        """Hold the work's model, which is complete, for later leases."""


class BoxHost:
    """Supplies a box's local work and observes its leases."""

    reports_timings = True  # Whether a Release carries the durations of the lease's phases.
    clock = REAL_TIME_CLOCK  # Of the durations in a grant. The box sets it at each Welcome.
    sum_ledger: SumLedger | None = None  # None: the box confirms no sums.

    def find_refusal(self, grant: Grant) -> str | None:
        """Return the reason for which local policy refuses the grant, or None."""
        return None

    def create_work(self, grant: Grant) -> Work:
        raise NotImplementedError

    def open_version_cache(self, grant: Grant, work: Work) -> VersionCache | None:
        """Called for a grant with `patches`. None: every lease downloads its whole model."""
        return None

    async def fetch_frozen_tensors(self, grant: Grant, transfer: FrozenTransfer) -> None:
        """Called for a grant with `frozen`, which needs FROZEN_TENSORS_FEATURE."""
        raise WorkError("frozen_tensors")

    def record_refusal(self, grant: Grant, reason: str) -> None:
        pass

    def record_lease_start(self, grant: Grant) -> None:
        pass

    def record_slices(self, slices: Slices) -> None:
        """Observe the slices that change at this instant, before they do."""

    def record_upload_start(self, grant: Grant, update: Update) -> None:
        pass

    def record_resend_start(self, grant: Grant, update: Update) -> None:
        """Observe an uploaded update before it is sent again."""

    def record_lease_end(self, grant: Grant, outcome: Outcome, error_type: str | None) -> None:
        pass

    def record_answer(self, answer: Receipt | Rejection) -> None:
        pass

    def record_message(self, encoded_message: bytes) -> None:
        """Observe a control message, other than a heartbeat, before it is sent."""
