"""Memory and GPUs, which a lease reserves from its grant to its release, also while suspended."""

from collections.abc import Iterable
from typing import Annotated, NamedTuple

from msgspec import Meta

MemoryMb = Annotated[int, Meta(ge=0, le=10**9)]
GpuCount = Annotated[int, Meta(ge=0, le=64)]

# The order of every vector of a fleet's or a task's resources.
RESOURCE_NAMES = ("slots", "compute", "uplink", "memory", "gpus")


class Resources(NamedTuple):
    memory_mb: int = 0
    gpus: int = 0

    def covers(self, other: "Resources") -> bool:
        return self.memory_mb >= other.memory_mb and self.gpus >= other.gpus

    def subtract(self, other: "Resources") -> "Resources":
        return Resources(self.memory_mb - other.memory_mb, self.gpus - other.gpus)

    def compute_maximum(self, other: "Resources") -> "Resources":
        return Resources(max(self.memory_mb, other.memory_mb), max(self.gpus, other.gpus))


NO_RESOURCES = Resources()


def sum_resources(items: Iterable[Resources]) -> Resources:
    return Resources(*map(sum, zip(*items, strict=True)))
