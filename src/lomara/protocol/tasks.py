"""What a researcher declares about a task."""

from typing import Annotated, Literal

from msgspec import Meta, Struct

from lomara.protocol.values import (
    BundleDigest,
    Name,
    NonNegativeFloat,
    NonNegativeInt,
    PositiveFloat,
    PositiveInt,
    Record,
)

Encoding = Literal["native", "bfloat16", "int8"]
TaskStatus = Literal["running", "paused", "cancelled", "finished"]
TrainerConfig = dict[str, bool | int | float | str]
BUNDLE_PREFIX = "bundle:"  # No name has a colon.
STANDARD_SCALARS = ("loss", "accuracy")  # Every task accepts these.


class OptimizerSpec(Struct, frozen=True, forbid_unknown_fields=True):
    """The server optimizer that turns a round's weighted mean delta into the next version."""

    name: Literal["fedavg", "fedavgm", "fedadam"] = "fedavg"
    learning_rate: PositiveFloat | None = None  # None: 1.0, or 0.01 for fedadam.
    momentum: Annotated[float, Meta(ge=0, lt=1)] = 0.9
    second_moment_decay: Annotated[float, Meta(ge=0, lt=1)] = 0.99
    epsilon: PositiveFloat = 1e-3
    # fnmatch patterns of tensors that take the plain mean delta, as normalization statistics do.
    buffer_tensors: tuple[str, ...] = ()


class TaskSpec(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The keys of a task file. Durations are in cluster seconds."""

    name: Name
    tenant: Name
    dataset: Name
    trainer: Name | None = None  # The name under which sites installed the training code.
    bundle: BundleDigest | None = None  # Instead of `trainer`: code that the cluster distributes.
    train_seconds: NonNegativeFloat  # Local training time on a box of median speed.
    round_seconds: PositiveFloat
    min_updates: PositiveInt
    weight: PositiveFloat = 1.0
    compute_units: PositiveFloat = 1.0
    uplink_mbps: PositiveFloat | None = None  # None: the scheduler sizes each lease's slice.
    max_staleness: Annotated[int, Meta(ge=0, le=100)] = 2
    max_leases: PositiveInt | None = None
    # A round is due before round_seconds once this many distinct boxes have contributed.
    target_updates: PositiveInt | None = None
    # A round still under min_updates this long after it opened is aborted. None: it is delayed.
    abort_seconds: PositiveFloat | None = None
    max_versions: PositiveInt | None = None
    retain_versions: Annotated[int, Meta(ge=1, le=1000)] = 10
    # Below 1, a slow box may be leased as little as this fraction of the local work.
    min_work_fraction: Annotated[float, Meta(gt=0, le=1)] = 1.0
    # How many boxes evaluate each published version on their held-out data.
    evaluation_box_count: NonNegativeInt = 0
    optimizer: OptimizerSpec = OptimizerSpec()
    encoding: Encoding = "native"
    max_update_norm: PositiveFloat | None = None  # None: derived from recent updates.
    max_sample_count: PositiveInt | None = None  # None: derived from recent updates.
    # The scalars that boxes may report besides `loss` and `accuracy`.
    scalars: Annotated[tuple[Name, ...], Meta(max_length=30)] = ()
    config: TrainerConfig = {}  # Passed to the trainer.
    merge_family: Name | None = None
    # The family gets no lease until this many members are submitted. A member submitted after
    # the family's first acknowledged update trains apart from it.
    merge_size: Annotated[int, Meta(ge=1, le=64)] = 1
    # fnmatch patterns of this task's own tensors. Every other tensor is the shared trunk.
    head_tensors: tuple[str, ...] = ()
    # The other tenants with which this task consents to share a trunk.
    merge_tenants: tuple[Name, ...] = ()

    def __post_init__(self) -> None:
        if self.trainer is None and self.bundle is None:
            raise ValueError("missing key `trainer`: expected it or `bundle`")
        if self.trainer is not None and self.bundle is not None:
            raise ValueError("keys `trainer` and `bundle`: expected only one of them")

    @property
    def trainer_id(self) -> str:
        """The training code as a grant names it."""
        return self.trainer or f"{BUNDLE_PREFIX}{self.bundle}"


class ModelInfo(Record):
    """Facts about an initial model, computed once at submission."""

    update_bytes: int  # One encoded update on the wire.
    parameter_count: int
    norm: float  # L2 norm of the floating-point tensors.
    trunk_update_bytes: int = 0
    trunk_signature: str = ""  # Digest of the trunk's names, shapes and dtypes.
    # fnmatch patterns of the normalization statistics that lack the usual names.
    mean_tensors: tuple[str, ...] = ()
    variance_tensors: tuple[str, ...] = ()


class Member(Struct, frozen=True):
    """One task of a job. A job with several members prefixes each head tensor with `task/`."""

    task: str
    head_tensors: tuple[str, ...] = ()
