"""What the clients sent and received. Times are `time.monotonic()` unless named cluster time."""

import math
from dataclasses import dataclass, field
from typing import Any

import ml_dtypes
import numpy as np
from safetensors.numpy import save

Json = dict[str, Any]
Tensors = dict[str, np.ndarray]

INT8_GROUP_SIZE = 1024


@dataclass
class Update:
    """The seed of an update's bytes, which are too large to keep for every lease."""

    tensor_types: dict[str, tuple[tuple[int, ...], np.dtype]]  # (shape, dtype) by name.
    seed: int
    is_finite: bool = True
    encoding: str = "native"
    scale: float = 1.0
    is_private: bool = False  # Then `scale` is its norm, and its integer deltas are 0.

    def generate_bytes(self) -> bytes:
        return save(self._encode_deltas()[0])

    def generate_deltas(self) -> Tensors:
        """Return what the bytes mean, after the encoding's rounding."""
        return self._encode_deltas()[1]

    def _encode_deltas(self) -> tuple[Tensors, Tensors]:
        generator = np.random.default_rng(self.seed)
        deltas = {
            name: generator.integers(0, 1 if self.is_private else 1000, shape)
            if dtype == np.int64
            else generator.standard_normal(shape, np.float32)
            for name, (shape, dtype) in sorted(self.tensor_types.items())
        }
        floats = {name: delta for name, delta in deltas.items() if delta.dtype == np.float32}
        norm = math.hypot(*map(np.linalg.norm, floats.values())) if self.is_private else 1.0
        encoded, scales = dict(deltas), []
        for name, delta in floats.items():
            delta *= self.scale / norm
            if self.encoding == "bfloat16":
                encoded[name] = deltas[name] = delta.astype(ml_dtypes.bfloat16)
            elif self.encoding == "int8":
                starts = np.arange(0, delta.size, INT8_GROUP_SIZE)
                scales.append(np.maximum.reduceat(np.abs(delta), starts) / np.float32(127))
                factors = np.repeat(scales[-1], INT8_GROUP_SIZE)[: delta.size]
                encoded[name] = np.rint(delta / factors).astype(np.int8)
                deltas[name] = encoded[name] * factors.astype(np.float64)
        if scales:
            encoded["__scales__"] = np.concatenate(scales)
        if not self.is_finite:
            encoded["__scales__" if scales else "weight"][-1] = np.nan
        return encoded, deltas


@dataclass
class Restore:
    backup_start_time: float
    backup_end_time: float
    version_numbers: dict[str, int]  # By task, read after the backup.
    time: float  # The old cluster has stopped, and the restored one has not started.
    gateway_sites: frozenset[str]  # A gateway can go on repeating a receipt of the lost history.

    def may_lose(self, time: float) -> bool:
        return self.backup_start_time <= time <= self.time


@dataclass
class Lease:
    box: str
    site: str
    grant: Json
    start_time: float
    deleted_tasks: dict[str, str]  # Record.deleted_tasks.
    end_time: float | None = None  # When the box freed the lease's capacity.
    outcome: str = ""
    download_digest: str = ""
    update: Update | None = None
    sample_count: int = 0
    is_valid: bool = True
    is_faulty: bool = False  # Its update is a million times too large.
    answers: list[tuple[float, str]] = field(default_factory=list)  # "receipt" or an error code.
    slices: list[tuple[float, float]] = field(default_factory=list)  # (time, Mbps) of each change.
    restore: Restore | None = None  # The first one after its grant.
    is_forgotten: bool = False  # A `resolve` got `no_answer` with is_forgotten.
    # Of an interrupted upload: (the interruption's time, the resumption's time, its offset).
    resumptions: list[tuple[float, float, int]] = field(default_factory=list)

    @property
    def tasks(self) -> list[str]:
        """The keys of its tasks in the record."""
        members = zip(self.grant["members"], self.grant["task_ids"], strict=True)
        return [self.deleted_tasks.get(task_id, member["task"]) for member, task_id in members]

    @property
    def base_version(self) -> int:
        return self.grant["base_versions"][0]

    @property
    def receipt_time(self) -> float | None:
        """The time of its first receipt that no restore may have voided."""
        times = (time for time, answer in self.answers if answer == "receipt")
        times = (time for time in times if not self.may_lose(time))
        if self.restore and self.site in self.restore.gateway_sites:
            times = (time for time in times if time < self.restore.time)
        return min(times, default=None)

    def may_lose(self, time: float) -> bool:
        return self.restore is not None and self.restore.may_lose(time)

    def get_uplink_mbps(self, time: float = math.inf) -> float:
        """Return its slice at `time`, which is 0 while it is suspended."""
        slices = [mbps for change_time, mbps in self.slices if change_time <= time]
        return slices[-1] if slices else self.grant["uplink_mbps"]


@dataclass
class Read:
    """A successful `GET /v1/versions`."""

    node: str  # The coordinator that was asked.
    start_time: float
    end_time: float
    cluster_time: float
    versions: dict[str, tuple[int, str]]  # (number, digest) by task.


@dataclass
class Fault:
    action: str
    nodes: tuple[str, ...]
    start_time: float  # After it took effect.
    end_time: float  # Before it was lifted.


@dataclass
class Version:
    info: Json
    manifest: Json
    model: bytes


@dataclass
class Record:
    capacity: Json  # Of every box.
    box_count: int
    specs: dict[str, Json]
    initial_models: dict[str, bytes]
    start_time: float = 0.0  # Every task has pending work from here to end_time.
    end_time: float = 0.0
    leases: dict[str, Lease] = field(default_factory=dict)
    reads: list[Read] = field(default_factory=list)
    faults: list[Fault] = field(default_factory=list)
    versions: dict[str, list[Version]] = field(default_factory=dict)  # Read after the run.
    pending: dict[str, list[str]] = field(default_factory=dict)
    protocol_errors: list[str] = field(default_factory=list)
    # By task ID: the key under which the other fields have a deleted task. Else it is the name.
    deleted_tasks: dict[str, str] = field(default_factory=dict)
    # By task: (from_version, JSON merge patch), in order.
    changes: dict[str, list[tuple[int, Json]]] = field(default_factory=dict)
    restores: list[Restore] = field(default_factory=list)
    min_sum_sizes: dict[str, int] = field(default_factory=dict)  # By site with gateways.
    sums: list[frozenset[str]] = field(default_factory=list)  # The leases of each gateway's sum.
    agent_answers: list[tuple[str, str]] = field(default_factory=list)  # (lease ID, log message).

    def get_spec(self, task: str, version_number: int) -> Json:
        """Return the spec of the round that publishes version_number."""
        spec = self.specs[task]
        for from_version, patch in self.changes.get(task, ()):
            if from_version <= version_number:
                spec = spec | {
                    key: spec.get(key, {}) | value if isinstance(value, dict) else value
                    for key, value in patch.items()
                }
        return spec
