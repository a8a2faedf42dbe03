"""The workload file: a fleet, its tenants, their tasks and a list of timed events."""

import math
import re
from collections import Counter
from collections.abc import Iterable
from pathlib import Path
from typing import Annotated, Literal

from msgspec import Meta, Struct
from msgspec.structs import replace

from lomara.protocol.box import SuspendedCount
from lomara.protocol.errors import LomaraError
from lomara.protocol.quantization import choose_default_rate
from lomara.protocol.resources import GpuCount, MemoryMb
from lomara.protocol.site_selection import SiteSelection
from lomara.protocol.tasks import MAX_WORK_FRACTION, Encoding, TaskSpec
from lomara.protocol.values import (
    Name,
    NonNegativeFloat,
    NonNegativeInt,
    PositiveFloat,
    PositiveInt,
)
from lomara.runtime.toml import load_toml

BUILTIN_DIRECTORY = Path(__file__).parent / "workloads"
MAX_BOX_COUNT = 2_000_000
DROPOUT_PERIOD_SECONDS = 300.0
HEAD_TENSORS = ("head.*",)  # The tensors that a member of a merge family does not share.

ModelFamily = Literal["imaging", "text", "sensor"]
Action = Literal[
    "kill", "pause", "partition", "wipe", "rollback", "disconnect", "throttle", "set_weight"
]
Fraction = Annotated[float, Meta(gt=0, le=1)]
Spread = Annotated[float, Meta(ge=0, le=10)]
Range = tuple[PositiveFloat, PositiveFloat]

_SINGLE_NODE_TARGETS = ("leader", "follower", "aggregator")
_GATEWAY_TARGETS = ("gateway", "gateways")  # The largest site's, or a fraction of the sites'.
_TARGETS_BY_ACTION = {
    "kill": (*_SINGLE_NODE_TARGETS, "minority", *_GATEWAY_TARGETS),
    "pause": (*_SINGLE_NODE_TARGETS, "minority", *_GATEWAY_TARGETS),
    "partition": (*_SINGLE_NODE_TARGETS, "minority", *_GATEWAY_TARGETS),
    "wipe": (*_SINGLE_NODE_TARGETS, *_GATEWAY_TARGETS),
    "rollback": (*_SINGLE_NODE_TARGETS, *_GATEWAY_TARGETS),
    "disconnect": ("sites", "boxes"),
    "throttle": ("sites", "boxes"),
}
_PARAMETERS_BY_ACTION = {
    "rollback": ("age_seconds",),
    "disconnect": ("fraction",),
    "throttle": ("fraction", "factor"),
    "set_weight": ("weight",),
}


class Table(Struct, frozen=True, forbid_unknown_fields=True):
    """A table of the workload file."""


class BoxClass(Table, frozen=True):
    name: Name
    box_count: PositiveInt
    slot_count: Annotated[int, Meta(ge=1, le=64)]
    compute_units: PositiveFloat
    uplink_mbps: Range
    downlink_mbps: Range
    max_suspended_leases: SuspendedCount | None = None  # None: slot_count.
    memory_mb: MemoryMb = 0
    gpus: GpuCount = 0


class Fleet(Table, frozen=True):
    classes: Annotated[tuple[BoxClass, ...], Meta(min_length=1)]
    site_count: Annotated[int, Meta(ge=1, le=MAX_BOX_COUNT)] = 1
    site_size_skew: Spread = 0.0
    dropout_probability: Annotated[float, Meta(ge=0, lt=1)] = 0.0
    offline_seconds: tuple[NonNegativeFloat, NonNegativeFloat] = (30.0, 300.0)
    label_skew_alpha: PositiveFloat = 0.3
    sample_count_sigma: Spread = 0.0
    speed_sigma: Spread = 0.0
    borrow_uplink: bool = False  # As the site policy's key, on every box.
    # Of a model's float32 bytes, on a box of median speed: encoding a `quantized` update, and
    # applying one patch.
    encode_mb_per_second: PositiveFloat = 300.0
    patch_mb_per_second: PositiveFloat = 800.0

    @property
    def box_count(self) -> int:
        return sum(box_class.box_count for box_class in self.classes)

    @property
    def dropout_rate(self) -> float:
        """The constant hazard of an online box, per second."""
        return -math.log1p(-self.dropout_probability) / DROPOUT_PERIOD_SECONDS

    def compute_codec_seconds(self, model_bytes: int, patch_count: int) -> float:
        """Return what a `quantized` lease spends on its patches and its update, at median speed."""
        seconds_per_mb = 1 / self.encode_mb_per_second + patch_count / self.patch_mb_per_second
        return model_bytes / 1e6 * seconds_per_mb


class Dataset(Table, frozen=True):
    name: Name
    site_fraction: Annotated[float, Meta(ge=0, le=1)] = 1.0
    box_fraction: Annotated[float, Meta(ge=0, le=1)] = 1.0


class Tenant(Table, frozen=True):
    name: Name
    weight: PositiveFloat = 1.0


class WorkloadTask(Table, frozen=True):
    name: Name
    tenant: Name
    dataset: Name
    model: ModelFamily
    update_mb: PositiveFloat
    compute_units: PositiveFloat
    train_seconds: NonNegativeFloat
    round_seconds: PositiveFloat
    min_updates: PositiveInt
    weight: PositiveFloat = 1.0
    uplink_mbps: PositiveFloat | None = None
    max_staleness: Annotated[int, Meta(ge=0, le=100)] = 2
    max_leases: PositiveInt | None = None
    start_seconds: NonNegativeFloat = 0.0
    stop_seconds: PositiveFloat | None = None
    merge_family: Name | None = None
    true_cluster: Name | None = None
    min_work_fraction: Fraction = 1.0
    max_work_fraction: Annotated[float, Meta(ge=1, le=MAX_WORK_FRACTION)] = 1.0
    encoding: Encoding = "native"
    bits_per_parameter: Annotated[float, Meta(ge=0.01, le=16)] | None = None
    memory_mb: MemoryMb = 0
    gpus: GpuCount = 0
    sites: SiteSelection | None = None
    min_sites: PositiveInt = 1
    target_updates: PositiveInt | Literal["all"] | None = None

    @property
    def update_bytes(self) -> int:
        return max(1, round(self.update_mb * 1e6))


class WorkloadEvent(Table, frozen=True):
    at_seconds: NonNegativeFloat
    action: Action
    target: Name
    duration_seconds: NonNegativeFloat | None = None  # None: never undone.
    age_seconds: PositiveFloat | None = None
    fraction: Fraction | None = None
    factor: PositiveFloat | None = None
    weight: PositiveFloat | None = None

    @property
    def end_seconds(self) -> float:
        return self.at_seconds + (
            math.inf if self.duration_seconds is None else self.duration_seconds
        )

    @property
    def is_gateway_fault(self) -> bool:
        return self.action != "set_weight" and self.target in _GATEWAY_TARGETS

    @property
    def is_node_fault(self) -> bool:
        """Whether it faults one of the cluster's own nodes."""
        is_fault = self.action not in ("disconnect", "throttle", "set_weight")
        return is_fault and not self.is_gateway_fault


class Workload(Table, frozen=True):
    name: str
    seed: NonNegativeInt
    duration_seconds: PositiveFloat
    fleet: Fleet
    datasets: Annotated[tuple[Dataset, ...], Meta(min_length=1)]
    tenants: Annotated[tuple[Tenant, ...], Meta(min_length=1)]
    tasks: Annotated[tuple[WorkloadTask, ...], Meta(min_length=1)]
    events: tuple[WorkloadEvent, ...] = ()

    @property
    def tenant_weights(self) -> dict[str, float]:
        return {tenant.name: tenant.weight for tenant in self.tenants}


class Scale(Struct, frozen=True):
    """The three options that shrink a workload to fit a machine."""

    fleet_scale: float = 1.0
    size_scale: float = 1.0
    time_scale: float = 1.0

    def __post_init__(self) -> None:
        for key in self.__struct_fields__:
            value = getattr(self, key)
            if not 0 < value < math.inf:
                option = key.replace("_", "-")
                raise LomaraError("invalid", f"--{option} must be a positive number, got {value}")


def find_workload(path_or_name: str | Path) -> Path:
    """Return the file itself, or the built-in workload of that name."""
    path = Path(path_or_name)
    builtin_paths = {file.stem: file for file in sorted(BUILTIN_DIRECTORY.glob("*.toml"))}
    if path.is_file():
        return path
    if str(path_or_name) in builtin_paths:
        return builtin_paths[str(path_or_name)]
    raise LomaraError(
        "not_found",
        f"workload {path} is neither a file nor a built-in workload ({', '.join(builtin_paths)})",
    )


def load_workload(
    path_or_name: str | Path, scale: Scale | None = None, encoding: Encoding | None = None
) -> Workload:
    """Read, scale and validate a workload file or a built-in workload."""
    path = find_workload(path_or_name)
    workload = scale_workload(set_encoding(load_toml(path, Workload), encoding), scale or Scale())
    try:
        validate_workload(workload)
    except LomaraError as error:
        raise LomaraError(error.code, f"{path}: {error.message}") from None
    return workload


def set_encoding(workload: Workload, encoding: Encoding | None) -> Workload:
    """Replace every task's encoding unless it is None, and give each `quantized` task a rate.

    The rate follows the unscaled min_updates, so that a smaller fleet has the same transfers.
    """
    tasks = []
    for task in workload.tasks:
        if encoding not in (None, task.encoding):
            task = replace(task, encoding=encoding, bits_per_parameter=None)
        if task.encoding == "quantized" and task.bits_per_parameter is None:
            counts = [other.min_updates for other in _list_family(workload, task) or [task]]
            task = replace(task, bits_per_parameter=choose_default_rate(min(counts)))
        tasks.append(task)
    return replace(workload, tasks=tuple(tasks))


def set_work_fractions(workload: Workload, work_fractions: str | None) -> Workload:
    """Replace every task's bounds on its local work with MIN-MAX, unless that is None."""
    if work_fractions is None:
        return workload
    match = re.fullmatch(r"(\d*\.?\d+)-(\d*\.?\d+)", work_fractions)
    if not (match and 0 < float(match[1]) <= 1 <= float(match[2]) <= MAX_WORK_FRACTION):
        raise LomaraError(
            "invalid",
            f"--work-fractions is {work_fractions!r}; expected MIN-MAX with "
            f"0 < MIN <= 1 <= MAX <= {MAX_WORK_FRACTION:g}, such as 0.5-3",
        )
    tasks = tuple(
        replace(task, min_work_fraction=float(match[1]), max_work_fraction=float(match[2]))
        for task in workload.tasks
    )
    return replace(workload, tasks=tasks)


def _list_family(workload: Workload, task: WorkloadTask) -> list[WorkloadTask]:
    if task.merge_family is None:
        return []
    return [other for other in workload.tasks if other.merge_family == task.merge_family]


def scale_workload(workload: Workload, scale: Scale) -> Workload:
    """Apply fleet_scale and size_scale. time_scale changes the clock, not workload seconds."""
    size = scale.size_scale

    def scale_count(count: int) -> int:
        # Rounding first keeps 300 * 0.07 = 21.000000000000004 from becoming 22.
        return max(1, math.ceil(round(count * scale.fleet_scale, 9)))

    classes = tuple(
        replace(
            box_class,
            box_count=scale_count(box_class.box_count),
            uplink_mbps=tuple(rate * size for rate in box_class.uplink_mbps),
            downlink_mbps=tuple(rate * size for rate in box_class.downlink_mbps),
        )
        for box_class in workload.fleet.classes
    )
    tasks = tuple(
        replace(
            task,
            update_mb=task.update_mb * size,
            uplink_mbps=None if task.uplink_mbps is None else task.uplink_mbps * size,
            min_updates=scale_count(task.min_updates),
            target_updates=scale_count(task.target_updates)
            if isinstance(task.target_updates, int)
            else task.target_updates,
            max_leases=None if task.max_leases is None else scale_count(task.max_leases),
        )
        for task in workload.tasks
    )
    fleet = replace(
        workload.fleet,
        classes=classes,
        encode_mb_per_second=workload.fleet.encode_mb_per_second * size,
        patch_mb_per_second=workload.fleet.patch_mb_per_second * size,
    )
    return replace(workload, fleet=fleet, tasks=tasks)


def create_task_spec(workload: Workload, task: WorkloadTask) -> TaskSpec:
    """Return what the task's tenant submits. It omits true_cluster."""
    family = _list_family(workload, task)
    return TaskSpec(
        name=task.name,
        tenant=task.tenant,
        dataset=task.dataset,
        trainer=task.model,
        train_seconds=task.train_seconds,
        round_seconds=task.round_seconds,
        min_updates=task.min_updates,
        target_updates=task.target_updates,
        weight=task.weight,
        compute_units=task.compute_units,
        memory_mb=task.memory_mb,
        gpus=task.gpus,
        uplink_mbps=task.uplink_mbps,
        max_staleness=task.max_staleness,
        max_leases=task.max_leases,
        min_work_fraction=task.min_work_fraction,
        max_work_fraction=task.max_work_fraction,
        encoding=task.encoding,
        bits_per_parameter=task.bits_per_parameter,
        sites=task.sites,
        min_sites=task.min_sites,
        merge_family=task.merge_family,
        merge_size=max(1, sum(other.start_seconds == task.start_seconds for other in family)),
        head_tensors=HEAD_TENSORS if task.merge_family else (),
        merge_tenants=tuple(sorted({other.tenant for other in family} - {task.tenant})),
    )


class WeightChange(Struct, frozen=True):
    time: float
    kind: Literal["task", "tenant"]
    name: str
    weight: float


def list_weight_changes(workload: Workload) -> list[WeightChange]:
    """Return the set_weight events and their reversals, in time order."""
    task_weights = {task.name: task.weight for task in workload.tasks}
    events = sorted(
        (event for event in workload.events if event.action == "set_weight"),
        key=lambda event: event.at_seconds,
    )
    changes = []
    for name in dict.fromkeys(event.target for event in events):
        own_events = [event for event in events if event.target == name]
        kind: Literal["task", "tenant"] = "task" if name in task_weights else "tenant"
        initial_weight = task_weights.get(name) or workload.tenant_weights[name]
        for time in {t for event in own_events for t in (event.at_seconds, event.end_seconds)}:
            active = [e.weight for e in own_events if e.at_seconds <= time < e.end_seconds]
            if time < workload.duration_seconds:
                weight = (active and active[-1]) or initial_weight
                changes.append(WeightChange(time, kind, name, weight))
    return sorted(changes, key=lambda change: (change.time, change.name))


def validate_workload(workload: Workload) -> None:
    """Check the rules that involve more than one key."""
    fleet = workload.fleet
    if fleet.box_count > MAX_BOX_COUNT:
        raise LomaraError("too_large", f"{fleet.box_count} boxes exceed {MAX_BOX_COUNT=}")
    _require_range("fleet.offline_seconds", fleet.offline_seconds)
    for box_class in fleet.classes:
        _require_range(f"class {box_class.name}: uplink_mbps", box_class.uplink_mbps)
        _require_range(f"class {box_class.name}: downlink_mbps", box_class.downlink_mbps)
    _require_unique("class", (box_class.name for box_class in fleet.classes))
    _require_unique("dataset", (dataset.name for dataset in workload.datasets))
    _require_unique("tenant", (tenant.name for tenant in workload.tenants))
    _require_unique("task", (task.name for task in workload.tasks))
    for task in workload.tasks:
        _validate_task(workload, task)
    for index, event in enumerate(workload.events):
        _validate_event(workload, f"events[{index}] ({event.action})", event)


def _validate_task(workload: Workload, task: WorkloadTask) -> None:
    label = f"task {task.name}"
    _require_member(f"{label}: tenant", task.tenant, workload.tenant_weights)
    _require_member(f"{label}: dataset", task.dataset, [d.name for d in workload.datasets])
    if task.stop_seconds is not None and task.stop_seconds <= task.start_seconds:
        raise LomaraError(
            "invalid",
            f"{label}: stop_seconds={task.stop_seconds:g} must be after "
            f"start_seconds={task.start_seconds:g}",
        )
    if task.bits_per_parameter is not None and task.encoding != "quantized":
        raise LomaraError("invalid", f'{label}: bits_per_parameter needs encoding = "quantized"')
    if task.merge_family is not None:
        first = _list_family(workload, task)[0]
        for key in ("dataset", "model", "update_mb", "encoding", "bits_per_parameter"):
            if getattr(task, key) != getattr(first, key):
                raise LomaraError(
                    "invalid",
                    f"{label}: {key} differs from that of {first.name}, "
                    f"which is also in merge_family {task.merge_family}",
                )
    try:
        create_task_spec(workload, task)
    except ValueError as error:
        raise LomaraError("invalid", f"{label}: {error}") from None


def _validate_event(workload: Workload, label: str, event: WorkloadEvent) -> None:
    names = [task.name for task in workload.tasks] + list(workload.tenant_weights)
    _require_member(f"{label}: target", event.target, _TARGETS_BY_ACTION.get(event.action, names))
    if event.action == "set_weight" and names.count(event.target) > 1:
        raise LomaraError("invalid", f"{label}: {event.target} names both a task and a tenant")
    required_keys = _PARAMETERS_BY_ACTION.get(event.action, ())
    if event.is_gateway_fault and event.target == "gateways":
        required_keys += ("fraction",)
    for key in ("age_seconds", "fraction", "factor", "weight"):
        if (getattr(event, key) is not None) != (key in required_keys):
            problem = "is required" if key in required_keys else "does not apply to this action"
            raise LomaraError("invalid", f"{label}: {key} {problem}")


def _require_range(label: str, pair: tuple[float, float]) -> None:
    if pair[0] > pair[1]:
        raise LomaraError("invalid", f"{label} must be [low, high], got {list(pair)}")


def _require_unique(kind: str, names: Iterable[str]) -> None:
    for name, count in Counter(names).items():
        if count > 1:
            raise LomaraError("invalid", f"{kind} name {name} is used {count} times")


def _require_member(label: str, value: str, allowed: Iterable[str]) -> None:
    if value not in allowed:
        raise LomaraError("invalid", f"{label} is {value}; expected one of {', '.join(allowed)}")
