"""The JSON lines between the agent and a trainer process. Tensors pass through files."""

from msgspec import Struct

from lomara.agent.training.sources import Signature
from lomara.protocol.arrays import ArrayShapes, ArrayValues
from lomara.protocol.quantization import Quantization
from lomara.protocol.tasks import Encoding, HeadPatterns, Member, TensorOrders, TrainerConfig
from lomara.protocol.values import (
    Affinity,
    Digest,
    MemberSampleCounts,
    Name,
    PositiveFloat,
    SampleCount,
    TaskScalars,
)
from lomara.protocol.work import WorkBounds

MODEL_FILE_NAME = "model.safetensors"
UPDATE_FILE_NAME = "update.safetensors"
RESIDUAL_FILE_NAME = "residual.safetensors"
LOCAL_INPUT_FILE_NAME = "local-input.safetensors"  # Absent: the initial values apply.
LOCAL_OUTPUT_FILE_NAME = "local-output.safetensors"


class WorkRequest(Struct, kw_only=True):
    lease_directory: str  # Holds the model, and receives the update and the next residual.
    residual_path: str  # The residual of the job's last acknowledged update, if the file exists.
    state_directories: list[str]  # One per member, like base_versions and configs.
    members: list[Member]
    base_versions: list[int]
    configs: list[TrainerConfig]
    dataset: str
    data_path: str | None
    data_options: TrainerConfig
    scalar_names: dict[str, list[str]]  # By task.
    encoding: Encoding
    work_fraction: float
    train: bool  # False: evaluate.
    measure_affinity: bool
    buffer_tensors: tuple[str, ...]
    tensor_orders: TensorOrders = {}
    local_tensors: tuple[str, ...] = ()  # The task's patterns.
    array_shapes: ArrayShapes = {}  # As the task declares them.
    quantization: Quantization | None = None
    frozen_path: str | None = None  # The tensors for which the model has placeholders.
    watched_directory: str | None = None  # See WorkReply.has_changed_files.
    slot_index: int = 0
    devices: tuple[str, ...] = ()
    work_bounds: WorkBounds | None = None  # None: the update is not normalized for its work.
    head_buffer_tensors: HeadPatterns | None = None
    has_exact_statistics: bool = False
    has_slice_scales: bool = False
    is_dithered: bool = False


class UpdateSummary(Struct):
    digest: Digest
    sample_count: SampleCount
    scalars: TaskScalars
    affinity: Affinity | None
    member_sample_counts: MemberSampleCounts = {}
    work_fraction: PositiveFloat | None = None  # The divisor of its deltas, if any.
    is_work_fixed: bool = False  # The trainer did not follow its work limit.
    base_scalar_tasks: list[Name] = []  # Those whose result has_base_scalars.
    is_dithered: bool = False  # An interpreter of 0.5.0 ignores the request's.


class EvaluationSummary(Struct):
    sample_count: SampleCount
    scalars: TaskScalars
    member_sample_counts: MemberSampleCounts = {}
    arrays: ArrayValues = {}


class WorkReply(Struct):
    """The reply to a WorkRequest. The process also sends one after it has loaded its trainer."""

    error_type: Name | None = None
    member_error_type: Name | None = None  # `train` failed for a member that the update omits.
    update: UpdateSummary | None = None
    evaluation: EvaluationSummary | None = None
    sources: dict[str, Signature | None] = {}  # The modules' files imported since the last reply.
    worker_ids: list[int] = []  # Of the child processes that may serve later leases.
    has_changed_files: bool = False  # In the request's watched_directory.
    has_replicas: bool = False  # The process still counts on them, so it can serve no other lease.
