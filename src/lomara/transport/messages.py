"""The JSON headers of the bulk protocol, which docs/protocol.md specifies.

A frame is a 4-byte big-endian length and a JSON header. Raw body bytes follow `Body`, and are
sent by the client after it reads `Continue`.
"""

from typing import Annotated

from msgspec import Meta, Struct, field

from lomara.protocol.box import Evaluation, Receipt, Rejection
from lomara.protocol.errors import ErrorCode
from lomara.protocol.gateways import MAX_SUM_SIZE
from lomara.protocol.link import RoundInputs, SumStored
from lomara.protocol.patches import MAX_PATCH_COUNT
from lomara.protocol.sum_members import SumMembers
from lomara.protocol.values import (
    Affinity,
    Blob,
    Digest,
    MemberSampleCounts,
    Name,
    NonNegativeFloat,
    NonNegativeInt,
    PositiveFloat,
    PositiveInt,
    PositiveSampleCount,
    SampleCount,
    TaskScalars,
)

MAX_SMALL_BLOB_BYTES = 256 * 1024
MAX_HEADER_BYTES = 512 * 1024
# Between a gateway and a node. min_sum_size members of a large merged job exceed the usual limit.
MAX_SUM_HEADER_BYTES = 16 * 2**20
# Real seconds between the `Pending` frames of a server that has no reply yet.
PENDING_INTERVAL_SECONDS = 0.5
# Real seconds after which a server closes a connection that makes no progress.
SERVER_TIMEOUT_SECONDS = 120.0
# The same between two requests. A box's connection is idle while it trains.
IDLE_TIMEOUT_SECONDS = 360.0

BlobId = Annotated[str, Meta(pattern=r"^[0-9]{1,18}-[A-Za-z0-9_-]{1,64}\Z")]


class Request(Struct, tag_field="type", forbid_unknown_fields=True, gc=False):
    """A client's header. A connection carries one request at a time."""


class Download(Request, tag="download", omit_defaults=True):
    """Read the lease's base model, or else the concatenated `blobs`, from `offset` to the end."""

    ticket: str
    offset: NonNegativeInt = 0
    blobs: Annotated[tuple[Digest, ...], Meta(max_length=MAX_PATCH_COUNT)] = ()


class Upload(Request, tag="upload", omit_defaults=True):
    """Start or resume the lease's update."""

    ticket: str
    size: PositiveInt
    digest: Digest
    sample_count: SampleCount
    scalars: TaskScalars = {}
    affinity: Affinity | None = None  # [recipient][source], in member order.
    # The request ends with Received, and the answer comes on this worker's control connection.
    answer_on_control: bool = False
    member_sample_counts: MemberSampleCounts | None = None
    work_fraction: PositiveFloat = 1.0  # The local work done. Only for a grant with `work_bounds`.
    confirms_sum: bool = False  # With min_sum_size: no sum has it before a PollSum confirms that.
    is_dithered: bool = False  # The box followed the grant's is_dithered, which 0.5.0 never sets.


class Query(Request, tag="query"):
    """Wait for the answer to an update that this worker has received completely."""

    ticket: str


class GetOffset(Request, tag="get_offset"):
    """Ask whether the lease's upload can resume here. The reply is an Offset."""

    ticket: str


class PollSum(Request, tag="poll_sum"):
    """To the gateway that holds the lease's update: declare `sums`, and wait for a SumProposal."""

    ticket: str
    sums: list[SumMembers]  # Those that the box has recorded for the lease's base version.


class SumMember(Struct, forbid_unknown_fields=True, omit_defaults=True, gc=False):
    """What a gateway declares about one update of its sum."""

    ticket: str
    sample_count: PositiveSampleCount
    norm: NonNegativeFloat
    scalars: TaskScalars
    affinity: Affinity | None
    # None: every head has the weight of the trunk in the sum.
    member_sample_counts: MemberSampleCounts | None = None
    work_fraction: PositiveFloat = 1.0
    # By task, for the heads whose weights give the sum another mean than work_fraction.
    member_work_fractions: Annotated[dict[Name, PositiveFloat], Meta(max_length=64)] = {}


class PutSum(Request, tag="put_sum"):
    """Gateways only: check the weighted sum of these updates, and store it on f+1 nodes."""

    size: PositiveInt
    digest: Digest
    members: Annotated[list[SumMember], Meta(min_length=1, max_length=MAX_SUM_SIZE)]


class GetBacklog(Request, tag="get_backlog"):
    """Gateways only: return the size of the sums that this worker has yet to store."""


class TakeEvaluations(Request, tag="take_evaluations"):
    """Between a site's gateways: return the evaluations of `leases`, for this one mean only."""

    mean_id: Digest
    min_sum_size: PositiveInt  # That the sender enforces on the mean.
    leases: list[str]


class PutBlob(Request, tag="put_blob"):
    """Nodes only: store and fsync a copy.

    A body of up to MAX_SMALL_BLOB_BYTES may precede Continue, which the server may then omit.
    """

    id: BlobId
    digest: Digest
    size: NonNegativeInt


class PutStripedBlob(PutBlob, tag="put_striped_blob"):
    """After Continue, the client sends the bytes as PutStripe requests, and then Received here."""


class PutPatchedBlob(PutBlob, tag="put_patched_blob"):
    """The body is a version patch, which turns the server's own copy of `base` into the blob."""

    base: Blob
    patch_size: NonNegativeInt


class PutStripe(Request, tag="put_stripe"):
    """Nodes only: a byte range of the blob of a PutStripedBlob that is in progress."""

    id: BlobId
    start: NonNegativeInt
    end: NonNegativeInt


class GetBlob(Request, tag="get_blob", omit_defaults=True):
    """Nodes only: read a blob. A worker whose node lacks it first fetches it from fetch_nodes."""

    id: BlobId
    digest: Digest
    size: NonNegativeInt
    fetch_nodes: list[str] = []
    offset: NonNegativeInt = 0  # Of the first byte to send.
    is_awaited: bool = False  # A version needs it, so the holder sends it like a publication.


class AddSums(Request, tag="add_sums"):
    """Nodes only: keep the total of these scaled sums in memory, as the round's subtotal."""

    inputs: RoundInputs
    # Ahead of the seal, so a worker that is short of memory refuses it.
    is_preaggregation: bool = field(name="is_hint")


class GetRange(Request, tag="get_range"):
    """Nodes only: read the total of one byte range of several workers' subtotals."""

    round_id: int
    start: NonNegativeInt
    end: NonNegativeInt
    keys: dict[str, str]  # Which subtotal, by worker name. The server is one of the workers.


class PrefetchModel(Request, tag="prefetch_model"):
    """Nodes only: load a job's new model, if the server has had updates of its predecessor."""

    job: str
    model: Blob
    previous_id: str


class Reply(Struct, tag_field="type", gc=False):
    """A server's header."""


class Pending(Reply, tag="pending"):
    """The server is still working on the request. It may precede any other reply."""


class Body(Reply, tag="body"):
    """`size` raw bytes follow."""

    size: int


class Continue(Reply, tag="continue"):
    """The client sends the raw bytes from `offset` to the end."""

    offset: int


class Offset(Reply, tag="offset"):
    """The server has at most this many bytes of the update."""

    offset: int


class Received(Reply, tag="received"):
    """The last byte is in. A Receipt, Rejection or Failure follows."""


class Stored(Reply, tag="stored"):
    """The copy is fsynced, the prefetch is noted, or the request's data is in memory."""


class EvaluationsTaken(Reply, tag="evaluations_taken"):
    evaluations: list[Evaluation]


class SumAccepted(Reply, tag="sum_accepted"):
    """The sum is fsynced on f+1 nodes. The gateway sends this signed report to the leader."""

    report: SumStored


class Backlog(Reply, tag="backlog"):
    size: int  # In bytes, of all gateways' sums that the worker is receiving, checking or storing.


class SumProposal(Reply, tag="sum_proposal", omit_defaults=True):
    """What the box changes in its record, before its next PollSum."""

    members: SumMembers | None = None  # The sum to add, unless it conflicts with another.
    withdrawn_id: str = ""  # The proposal to delete.


class SourceFailed(Reply, tag="source_failed"):
    """A GetRange failed, because the server could not read this worker's subtotal."""

    worker: str
    message: str


class Failure(Reply, tag="error"):
    """The request failed. Unlike a Rejection, it decides nothing about the update."""

    code: ErrorCode
    message: str


BlobRequest = PutBlob | PutStripedBlob | PutPatchedBlob | PutStripe | GetBlob
LeaseRequest = Download | Upload | Query | GetOffset | PollSum
GatewayRequest = PutSum | GetBacklog | TakeEvaluations
ServerRequest = GatewayRequest | BlobRequest | AddSums | GetRange | PrefetchModel
AnyRequest = LeaseRequest | ServerRequest
AnyReply = (
    Pending
    | Body
    | Continue
    | Offset
    | Received
    | Stored
    | SumAccepted
    | Backlog
    | SumProposal
    | EvaluationsTaken
    | SourceFailed
    | Failure
    | Receipt
    | Rejection
)
