"""The history of a run: JSON Lines of what boxes, readers and the fault injector observed.

`time` is in workload seconds. A field with a default is an extension that other writers may omit.
"""

import heapq
import itertools
import math
from collections.abc import Callable, Iterable, Iterator
from operator import attrgetter
from pathlib import Path
from typing import Literal, Self

import msgspec
from msgspec import Struct

from lomara.protocol.errors import LomaraError
from lomara.protocol.values import NonNegativeFloat, NonNegativeInt, PositiveFloat, PositiveInt

Outcome = Literal["uploaded", "revoked", "expired", "vanished", "failed"]


class Line(Struct, tag_field="type", gc=False):
    time: float


class BoxUp(Line, tag="box_up"):
    box: str
    site: str
    slot_count: NonNegativeInt
    compute_units: NonNegativeFloat
    uplink_mbps: PositiveFloat
    downlink_mbps: PositiveFloat
    datasets: tuple[str, ...]
    max_suspended_leases: NonNegativeInt | None = None  # None: not recorded.
    borrow_uplink: bool = False
    memory_mb: NonNegativeInt = 0
    gpus: NonNegativeInt = 0


class BoxDown(Line, tag="box_down"):
    box: str


class TaskStart(Line, tag="task_start"):
    task: str
    tenant_weight: PositiveFloat
    tenant: str
    dataset: str
    update_mb: NonNegativeFloat
    compute_units: NonNegativeFloat
    train_seconds: NonNegativeFloat
    round_seconds: PositiveFloat
    min_updates: NonNegativeInt
    weight: PositiveFloat = 1.0
    uplink_mbps: PositiveFloat | None = None
    max_staleness: NonNegativeInt = 2
    max_leases: NonNegativeInt | None = None
    name: str = ""
    model: str = ""
    start_seconds: float | None = 0.0
    stop_seconds: float | None = None
    merge_family: str | None = None
    true_cluster: str | None = None
    min_work_fraction: float = 1.0
    max_work_fraction: float = 1.0
    quality: float | None = None  # Of version 0, on held-out data.
    encoding: str = "native"
    bits_per_parameter: float | None = None
    # What the encoding declares for a lease's transfers, on average. None: update_mb.
    upload_mb: NonNegativeFloat | None = None
    download_mb: NonNegativeFloat | None = None
    memory_mb: NonNegativeInt = 0
    gpus: NonNegativeInt = 0
    sites: tuple[str, ...] | None = None  # Those at which it trains, or else each as `!site`.
    min_sites: NonNegativeInt = 1

    def can_train_at(self, site: str) -> bool:
        if self.sites and self.sites[0].startswith("!"):
            return f"!{site}" not in self.sites
        return self.sites is None or site in self.sites

    @property
    def mean_upload_mb(self) -> float:
        return self.update_mb if self.upload_mb is None else self.upload_mb

    @property
    def mean_download_mb(self) -> float:
        return self.update_mb if self.download_mb is None else self.download_mb


class TaskStop(Line, tag="task_stop"):
    task: str


class WeightSet(Line, tag="set_weight"):
    name: str
    weight: PositiveFloat


class LeaseStart(Line, tag="lease_start", omit_defaults=True):
    lease: str
    box: str
    tasks: tuple[str, ...]
    slot_count: PositiveInt
    compute_units: NonNegativeFloat
    uplink_mbps: NonNegativeFloat
    node: str
    base_versions: tuple[int, ...] | None = None  # One per task.
    commit_time: float | None = None  # When `node` proposed the batch that committed the grant.
    is_evaluation: bool = False  # It has one task, also while that task is merged.


class LeaseSuspend(Line, tag="lease_suspend"):
    lease: str


class LeaseResume(Line, tag="lease_resume"):
    """Also written when a running lease's slice is replaced."""

    lease: str
    uplink_mbps: PositiveFloat


class LeaseEnd(Line, tag="lease_end", omit_defaults=True):
    lease: str
    outcome: Outcome
    sample_count: int | float | None = None  # Of the uploaded update.
    sketch: dict[str, list[float]] | None = None  # By task: a linear digest of the update.
    # On a box that borrows uplink: (time, Mbps) for each change of the upload's rate limit.
    # A last rate of 0 ends the upload.
    upload_rates: list[tuple[float, NonNegativeFloat]] | None = None
    upload_bytes: NonNegativeInt | None = None  # None: the task's upload_mb.
    download_bytes: NonNegativeInt | None = None  # None: the whole model.
    work_fraction: PositiveFloat | None = None  # Of an elastic lease's uploaded update.


class LeaseRefused(Line, tag="lease_refused"):
    lease: str
    box: str
    reason: str


class Ack(Line, tag="ack"):
    lease: str


class VersionPublished(Line, tag="version", omit_defaults=True):
    task: str
    version: int
    leases: list[str]
    due_time: float
    digest: str
    node: str
    commit_time: float | None = None  # When `node` published it, if that was observed later.
    weights: list[float] | None = None  # From the manifest, one per lease.
    total_weight: PositiveFloat | None = None  # The mean's divisor. None: the sum of `weights`.
    sketch: list[float] | None = None  # The linear digest of this model minus the previous one.
    mismatch: str | None = None  # How the model differs from what the manifest's leases sent.
    quality: float | None = None  # On held-out data.
    outliers: list[str] = []  # Only in histories of earlier releases, which reduced these weights.
    max_commit_time: float | None = None  # An upper bound, if commit_time is only a lower one.
    work_scale: PositiveFloat = 1.0  # From the manifest. It multiplies the mean.


class VersionRead(Line, tag="read"):
    reader: str
    task: str
    version: int
    digest: str
    start_time: float
    node: str


class FaultStart(Line, tag="fault_start"):
    action: str
    nodes: tuple[str, ...]


class FaultEnd(Line, tag="fault_end"):
    action: str
    nodes: tuple[str, ...]


class End(Line, tag="end"):
    fleet_scale: PositiveFloat = 1.0
    size_scale: PositiveFloat = 1.0  # Sizes and link rates in the history are multiplied by it.
    time_scale: PositiveFloat = 1.0
    # Of the models, updates and sums between the cluster's own nodes and the sites, until `time`.
    central_ingress_bytes: NonNegativeInt | None = None
    central_egress_bytes: NonNegativeInt | None = None
    gateway_count: NonNegativeInt = 0


class Pending(Line, tag="pending", omit_defaults=True):
    task: str
    leases: list[str]
    is_cancelled: bool = False  # The drain cancelled the task and waited for its last round.
    outliers: list[str] = []  # Only in histories of earlier releases, which did not count these.


Event = (
    BoxUp
    | BoxDown
    | TaskStart
    | TaskStop
    | WeightSet
    | LeaseStart
    | LeaseSuspend
    | LeaseResume
    | LeaseEnd
    | LeaseRefused
    | Ack
    | VersionPublished
    | VersionRead
    | FaultStart
    | FaultEnd
    | End
    | Pending
)
# `list.append` for a history in memory, `HistoryWriter.record` for one in a file.
Recorder = Callable[[Event], None]

_ENCODER = msgspec.json.Encoder()
_DECODER: msgspec.json.Decoder[Event] = msgspec.json.Decoder(Event)
_TIME_DECODER = msgspec.json.Decoder(msgspec.defstruct("TimedLine", [("time", float)]))
_READ_BUFFER_BYTES = 1 << 16


def create_slice_event(time: float, lease_id: str, uplink_mbps: float) -> Event:
    """A slice of 0 is a suspension."""
    return LeaseResume(time, lease_id, uplink_mbps) if uplink_mbps else LeaseSuspend(time, lease_id)


class HistoryWriter:
    """Appends events to a buffered file."""

    def __init__(self, path: Path) -> None:
        try:
            self._file = path.open("wb", buffering=1 << 16)
        except OSError as error:
            raise LomaraError("invalid", f"cannot write {path}: {error.strerror}") from None

    def record(self, event: Event) -> None:
        self._file.write(_ENCODER.encode(event) + b"\n")

    def close(self) -> None:
        self._file.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()


def write_history(path: Path, events: Iterable[Event]) -> None:
    with HistoryWriter(path) as writer:
        for event in events:
            writer.record(event)


def read_history(path: Path) -> Iterator[Event]:
    """Yield the events of one file, in file order."""
    try:
        file = path.open("rb", buffering=_READ_BUFFER_BYTES)
    except OSError as error:
        raise LomaraError("not_found", f"cannot read {path}: {error.strerror}") from None
    with file:
        for line_number, line in enumerate(file, 1):
            if line.isspace():
                continue
            try:
                yield _DECODER.decode(line.removeprefix(b"\xef\xbb\xbf"))
            except (msgspec.DecodeError, UnicodeDecodeError) as error:
                raise LomaraError("invalid", f"{path}, line {line_number}: {error}") from None


def combine_histories(shards: Iterable[Iterable[Event]]) -> list[Event]:
    """Order the events of several writers by time. Ties keep shard order, then line order."""
    return sorted(itertools.chain.from_iterable(shards), key=attrgetter("time"))


def merge_history_files(paths: Iterable[Path]) -> Iterator[Event]:
    """Yield the events of combine_histories. Only a file that is not ordered is held in memory."""
    shards = [
        read_history(path) if _is_ordered(path) else combine_histories([read_history(path)])
        for path in paths
    ]
    return heapq.merge(*shards, key=attrgetter("time"))


def _is_ordered(path: Path) -> bool:
    """Return False for a pipe, which can be read only once. read_history reports the errors."""
    previous_time = -math.inf
    try:
        if not path.is_file():
            return False
        with path.open("rb", buffering=_READ_BUFFER_BYTES) as file:
            for time in map(attrgetter("time"), map(_TIME_DECODER.decode, file)):
                if time < previous_time:
                    return False
                previous_time = time
    except (OSError, msgspec.DecodeError, UnicodeDecodeError):
        return False
    return True
