"""What the clients sent and received. Times are `time.monotonic()` unless named cluster time."""

from dataclasses import dataclass, field
from typing import Any

import numpy as np
from safetensors.numpy import save

Json = dict[str, Any]


@dataclass
class Update:
    """The seed of an update's bytes, which are too large to keep for every lease."""

    tensor_types: dict[str, tuple[tuple[int, ...], np.dtype]]  # (shape, dtype) by name.
    seed: int
    is_finite: bool = True

    def generate_bytes(self) -> bytes:
        generator = np.random.default_rng(self.seed)
        deltas = {
            name: generator.integers(0, 1000, shape)
            if dtype == np.int64
            else generator.standard_normal(shape, np.float32)
            for name, (shape, dtype) in sorted(self.tensor_types.items())
        }
        if not self.is_finite:
            deltas["weight"][-1] = np.nan
        return save(deltas)


@dataclass
class Lease:
    box: str
    grant: Json
    start_time: float
    end_time: float | None = None  # When the box freed the lease's capacity.
    outcome: str = ""
    download_digest: str = ""
    update: Update | None = None
    sample_count: int = 0
    is_valid: bool = True
    answers: list[tuple[float, str]] = field(default_factory=list)  # "receipt" or an error code.

    @property
    def tasks(self) -> list[str]:
        return [member["task"] for member in self.grant["members"]]

    @property
    def base_version(self) -> int:
        return self.grant["base_versions"][0]

    @property
    def receipt_time(self) -> float | None:
        return min((time for time, answer in self.answers if answer == "receipt"), default=None)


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
