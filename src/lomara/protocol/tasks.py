"""What a researcher declares about a task."""

import hashlib
import json
import math
from bisect import bisect_left
from collections.abc import Iterable
from typing import Annotated, Literal

from msgspec import Meta, Struct, field

from lomara.protocol.arrays import MAX_VALUE_COUNT, ArrayShapes, count_values
from lomara.protocol.limits import DEFAULT_MAX_NORM_RATIO
from lomara.protocol.resources import GpuCount, MemoryMb, Resources
from lomara.protocol.site_selection import SiteSelection, is_exclusion, validate_selection
from lomara.protocol.values import (
    BundleDigest,
    Name,
    NonNegativeFloat,
    NonNegativeInt,
    PositiveFloat,
    PositiveInt,
    Record,
)

Encoding = Literal["native", "bfloat16", "int8", "quantized"]
RESIDUAL_ENCODINGS = ("bfloat16", "int8")  # A box carries their rounding errors to its next update.
TaskStatus = Literal["running", "paused", "cancelled", "finished"]
ConfigScalar = bool | int | float | str
TrainerConfig = dict[str, ConfigScalar | list[ConfigScalar | list[ConfigScalar]]]
TensorOrders = dict[str, tuple[str, ...]]  # The `tensor_order` of each task that sets it.
# By task: the patterns of the statistics in its head, in place of the job's buffer_tensors.
HeadPatterns = dict[str, tuple[str, ...]]
BUNDLE_PREFIX = "bundle:"  # No name has a colon.
MAX_WORK_FRACTION = 10.0
STANDARD_SCALARS = ("loss", "accuracy")  # Every task accepts these.
MOMENT_NAMES = {"fedavg": (), "fedavgm": ("momentum",), "fedadam": ("momentum", "second_moment")}


class OptimizerSpec(Struct, frozen=True, forbid_unknown_fields=True):
    """The server optimizer that turns a round's weighted mean delta into the next version."""

    name: Literal["fedavg", "fedavgm", "fedadam"] = "fedavg"
    learning_rate: PositiveFloat | None = None  # None: 1.0, or 0.01 for fedadam.
    momentum: Annotated[float, Meta(ge=0, lt=1)] = 0.9
    second_moment_decay: Annotated[float, Meta(ge=0, lt=1)] = 0.99
    epsilon: PositiveFloat = 1e-3
    # fnmatch patterns of tensors that take the plain mean delta, as normalization statistics do.
    buffer_tensors: tuple[str, ...] = ()


class PrivacySpec(Struct, frozen=True, forbid_unknown_fields=True):
    """The (epsilon, delta) differential privacy that all versions together give each box's data."""

    clip_norm: PositiveFloat
    max_epsilon: Annotated[float, Meta(ge=1e-3, le=1e4)]
    delta: Annotated[float, Meta(ge=1e-15, le=0.01)] = 1e-6
    # The noise's standard deviation over clip_norm. None: the least that lasts for max_versions.
    noise_multiplier: Annotated[float, Meta(ge=1e-3, le=1e9)] | None = None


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
    # "all": once every online box that can run the task has.
    target_updates: PositiveInt | Literal["all"] | None = None
    # A round still under min_updates this long after it opened is aborted. None: it is delayed.
    abort_seconds: PositiveFloat | None = None
    max_versions: NonNegativeInt | None = None  # 0: the task only evaluates its initial model.
    retain_versions: Annotated[int, Meta(ge=1, le=1000)] = 10
    best_metric: Name | None = None  # The version with its best value is also retained.
    best_mode: Literal["min", "max"] | None = None  # None: min for loss, and max for accuracy.
    # A lease does between min_work_fraction and max_work_fraction times the nominal local work.
    min_work_fraction: Annotated[float, Meta(gt=0, le=1)] = 1.0
    max_work_fraction: Annotated[float, Meta(ge=1, le=MAX_WORK_FRACTION)] = 1.0
    # How many boxes evaluate each published version on their held-out data.
    evaluation_box_count: NonNegativeInt = 0
    optimizer: OptimizerSpec = OptimizerSpec()
    encoding: Encoding = "native"
    max_update_norm: PositiveFloat | None = None  # None: max_norm_ratio applies.
    max_sample_count: PositiveInt | None = None  # A larger count has the weight of this one.
    # An update is rejected if its norm exceeds this multiple of the median over boxes.
    max_norm_ratio: Annotated[float, Meta(gt=1, le=1e15)] = DEFAULT_MAX_NORM_RATIO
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
    privacy: PrivacySpec | None = None
    # fnmatch patterns of every running variance that lacks the usual names. None: inferred.
    variance_tensors: tuple[str, ...] | None = None
    # Every tensor name, for a trainer that reads by position. None: as the model declares it.
    tensor_order: Annotated[tuple[str, ...], Meta(min_length=1)] | None = None
    # Of a `quantized` update of mean weight. None: it follows the number of updates in a round.
    bits_per_parameter: Annotated[float, Meta(ge=0.01, le=16)] | None = None
    # fnmatch patterns of the tensors that no trainer changes. One with `!` makes an exception.
    frozen_tensors: tuple[str, ...] = ()
    # What each lease reserves on its box. Only a box that declares as much can run the task.
    memory_mb: MemoryMb = 0
    gpus: GpuCount = 0
    sites: SiteSelection | None = None  # Where it trains. None: at every site.
    evaluation_sites: SiteSelection | None = None  # None: as `sites`.
    min_sites: PositiveInt = 1  # The least number of distinct sites in a version.
    # Patterns like frozen_tensors, of the tensors that each box trains for itself and keeps.
    local_tensors: tuple[str, ...] = ()
    state_from: Name | None = None  # The task whose local tensors each box starts from.
    arrays: ArrayShapes = {}  # Those that `evaluate` may return, which are summed.
    # Finish once best_metric has not improved for this many versions.
    early_stopping_versions: Annotated[int, Meta(ge=1, le=1000)] | None = None

    def __post_init__(self) -> None:
        if self.bits_per_parameter is not None and self.encoding != "quantized":
            raise ValueError('key `bits_per_parameter`: expected only with encoding = "quantized"')
        if self.trainer is None and self.bundle is None:
            raise ValueError("missing key `trainer`: expected it or `bundle`")
        if self.trainer is not None and self.bundle is not None:
            raise ValueError("keys `trainer` and `bundle`: expected only one of them")
        if self.privacy is not None:
            # The constructor converts no dictionary. The SDK does, which calls this method again.
            if isinstance(self.privacy, PrivacySpec):
                self._check_privacy(self.privacy)
        elif self.max_versions == 0 and (self.evaluation_box_count == 0 or self.merge_family):
            raise ValueError(
                "key `max_versions`: 0 makes a task that only evaluates; expected an "
                "evaluation_box_count of at least 1, and no merge_family"
            )
        self._check_sites()
        self._check_arrays()
        if self.state_from and not self.local_tensors:
            raise ValueError("key `state_from`: expected only with local_tensors")
        if self.local_tensors and self.merge_family:
            raise ValueError("key `local_tensors`: expected only without merge_family")
        if self.early_stopping_versions and (self.best_metric is None or self.merge_family):
            raise ValueError(
                "key `early_stopping_versions`: expected only with a best_metric, and without "
                "merge_family, whose tasks end together"
            )
        if self.best_metric not in (None, *STANDARD_SCALARS, *self.scalars):
            raise ValueError("key `best_metric`: expected loss, accuracy or a name in `scalars`")
        if self.best_metric not in (None, *STANDARD_SCALARS) and self.best_mode is None:
            raise ValueError("missing key `best_mode`: expected 'min' or 'max' for best_metric")

    def _check_sites(self) -> None:
        validate_selection("sites", self.sites)
        validate_selection("evaluation_sites", self.evaluation_sites)
        if self.evaluation_sites and not self.evaluation_box_count:
            raise ValueError("key `evaluation_sites`: expected only with an evaluation_box_count")
        if self.min_sites == 1 or self.max_versions == 0:
            return
        if self.merge_family:
            raise ValueError("key `min_sites`: expected 1 in a task with merge_family")
        if self.sites and not is_exclusion(self.sites) and len(set(self.sites)) < self.min_sites:
            raise ValueError(
                f"key `min_sites`: expected at most the {len(set(self.sites))} of `sites`, "
                f"got {self.min_sites}"
            )

    def _check_arrays(self) -> None:
        if self.arrays and self.privacy:
            raise ValueError("key `arrays`: a task with [privacy] publishes nothing without noise")
        if self.arrays and not self.evaluation_box_count:
            raise ValueError("key `arrays`: expected only with an evaluation_box_count")
        if (count := count_values(self.arrays)) > MAX_VALUE_COUNT:
            raise ValueError(f"key `arrays`: expected up to {MAX_VALUE_COUNT} values, got {count}")

    @property
    def needs_model(self) -> bool:
        """A task that only sums arrays may describe the data, and have no model."""
        return self.max_versions != 0 or not self.arrays

    def get_site_selection(self, *, is_evaluation: bool = False) -> SiteSelection | None:
        if is_evaluation or self.max_versions == 0:
            return self.evaluation_sites or self.sites
        return self.sites

    def _check_privacy(self, privacy: PrivacySpec) -> None:
        for key in ("evaluation_box_count", "scalars", "best_metric", "merge_family"):
            if getattr(self, key):
                raise ValueError(
                    f"key `{key}`: a task with [privacy] publishes nothing without noise, so it "
                    "has no metrics and shares no trunk"
                )
        for key in ("max_update_norm", "max_sample_count"):
            if getattr(self, key):
                raise ValueError(
                    f"key `{key}`: a task with [privacy] clips every update to clip_norm, and "
                    "weights all equally"
                )
        if privacy.noise_multiplier is None and self.max_versions is None:
            raise ValueError("missing key `privacy.noise_multiplier`: expected it or max_versions")

    @property
    def resources(self) -> Resources:
        return Resources(self.memory_mb, self.gpus)

    @property
    def is_best_maximal(self) -> bool:
        return self.best_mode == "max" if self.best_mode else self.best_metric == "accuracy"

    @property
    def target_count(self) -> float:
        """target_updates if it is a number, and otherwise infinity."""
        return self.target_updates if isinstance(self.target_updates, int) else math.inf

    @property
    def trainer_id(self) -> str:
        """The training code as a grant names it."""
        return self.trainer or f"{BUNDLE_PREFIX}{self.bundle}"


class PrivacyBudget(Record):
    """What the accountant derived from a PrivacySpec."""

    noise_multiplier: float
    epsilons: list[tuple[int, float]]  # (version, epsilon of all versions up to it), in order.
    last_version: int  # That of the last epsilon, unless a restore has ended the task earlier.

    def get_epsilon(self, version: int) -> float:
        return self.epsilons[bisect_left(self.epsilons, (version,))][1] if version else 0.0


class QuantizedSize(Record):
    """What the size of a model's `quantized` update depends on, besides its rate."""

    value_count: int  # Those that are rounded.
    fixed_bytes: int  # The headers, and the exact tensors without compression.

    def estimate_bytes(self, bits_per_parameter: float) -> int:
        return self.fixed_bytes + math.ceil(self.value_count * bits_per_parameter / 8)


class FrozenInfo(Record):
    """How a task's frozen_tensors divide its model."""

    sha256: str  # Of the file of the frozen tensors.
    size: int  # Of that file.
    stored_size: int  # Of version 0 without them.


class ModelInfo(Record):
    """Facts about an initial model and its task, computed once at submission."""

    update_bytes: int  # One encoded update on the wire. With `quantized`, as with `native`.
    parameter_count: int
    norm: float  # L2 norm of the floating-point tensors.
    trunk_update_bytes: int = 0
    trunk_signature: str = ""  # Digest of the trunk's names, shapes and dtypes.
    # fnmatch patterns of the normalization statistics that lack the usual names.
    mean_tensors: tuple[str, ...] = ()
    variance_tensors: tuple[str, ...] = ()
    privacy: PrivacyBudget | None = None
    trunk_digest: str = ""  # Of the trunk's values. Empty from an earlier release.
    has_unknown_statistics: bool = False  # Further tensors may be statistics.
    warnings: tuple[str, ...] = ()  # For the response to the submission.
    # By optimizer, lower bounds on its parts of a merged job's headers: the model's for fedavg,
    # and otherwise the state's. Empty from an earlier release.
    trunk_header_bytes: dict[str, int] = field(default_factory=dict)
    head_header_bytes: dict[str, int] = field(default_factory=dict)
    has_declared_order: bool | None = None  # None from an earlier release.
    names_digest: str = ""  # Of the stored and tied names. Empty from an earlier release.
    # Equal in every repetition of the submission. Empty from an earlier release, whose version 0
    # has one of the repetition's earlier_digests.
    content_digest: str = ""
    earlier_digests: tuple[str, ...] = ()
    quantized_size: QuantizedSize | None = None  # With any encoding. None from an earlier release.
    trunk_quantized_size: QuantizedSize | None = None
    frozen: FrozenInfo | None = None  # The sizes, the count and the norm omit those tensors.
    state_sources: tuple[tuple[str, str], ...] = ()  # As in LocalTensors.


class Member(Struct, frozen=True):
    """One task of a job. A job with several members prefixes each head tensor with `task/`."""

    task: str
    head_tensors: tuple[str, ...] = ()


def list_tensor_orders(specs: Iterable[TaskSpec]) -> TensorOrders | None:
    return {spec.name: spec.tensor_order for spec in specs if spec.tensor_order} or None


def compute_names_digest(names: Iterable[str]) -> str:
    """Identify tensor names regardless of their order."""
    return hashlib.blake2b(json.dumps(sorted(names)).encode(), digest_size=16).hexdigest()
