"""Constrained value types and the base class of internal records."""

from collections.abc import Iterable, Mapping, Sequence
from typing import Annotated

from msgspec import Meta, Struct

Name = Annotated[str, Meta(pattern=r"^[A-Za-z0-9][A-Za-z0-9_.-]{0,63}\Z")]
LeaseId = Annotated[str, Meta(pattern=r"^[A-Za-z0-9][A-Za-z0-9_.-]{0,63}:[1-9][0-9]{0,17}\Z")]
Digest = Annotated[str, Meta(pattern=r"^[0-9a-f]{32}\Z")]  # XXH3-128, in hexadecimal.
BundleDigest = Annotated[
    str,
    Meta(pattern=r"^[0-9a-f]{64}\Z", description="the 64 digits that `lomara bundle push` prints"),
]

MAX_SCALAR_MAGNITUDE = 1e30

# The upper bounds also refuse infinity and NaN.
PositiveFloat = Annotated[float, Meta(ge=1e-15, le=1e15)]
NonNegativeFloat = Annotated[float, Meta(ge=0, le=1e15)]
FiniteFloat = Annotated[float, Meta(ge=-MAX_SCALAR_MAGNITUDE, le=MAX_SCALAR_MAGNITUDE)]
PositiveInt = Annotated[int, Meta(ge=1, le=10**15)]
NonNegativeInt = Annotated[int, Meta(ge=0, le=10**15)]
Scalars = Annotated[dict[Name, FiniteFloat], Meta(max_length=32)]
# Scalars by task name. A merged lease reports one entry per member task.
TaskScalars = Annotated[dict[Name, Scalars], Meta(max_length=64)]
# By task name, for the members of a merged lease that have fewer samples than its sample_count.
MemberSampleCounts = Annotated[dict[Name, NonNegativeInt], Meta(max_length=64)]


class Record(Struct, array_like=True, gc=False):
    """A positionally encoded record. Stored records may only gain trailing, defaulted fields."""


class Blob(Record):
    """An immutable file and the nodes that hold an fsynced copy."""

    id: str  # From create_blob_id; never reused.
    digest: str  # XXH3-128 of the bytes, in hexadecimal.
    size: int
    nodes: list[str]


MAX_TABLE_ID_COUNT = 16
TRUNK_PART = ""
_TableIds = Annotated[tuple[NonNegativeInt, ...], Meta(max_length=MAX_TABLE_ID_COUNT)]


class PartChanges(Struct, gc=False, omit_defaults=True):
    counter: NonNegativeInt
    table: NonNegativeInt
    table_ids: _TableIds = ()


_Parts = Annotated[dict[Annotated[str, Meta(max_length=64)], PartChanges], Meta(max_length=65)]


class IntegerChanges(Struct, gc=False, omit_defaults=True):
    """The largest absolute change of one element, for each kind of integer tensor."""

    counter: int  # In tensors of one element, which training usually advances.
    table: int  # In larger tensors, which are usually constant.
    table_ids: _TableIds = ()  # The least hashes of the changed tables' names.
    # If a merged job's heads have integer tensors: the three fields above for TRUNK_PART, and for
    # each task's own model, which is the trunk and its head.
    parts: _Parts | None = None

    def get_part(self, name: str) -> "IntegerChanges":
        """Without a record of that part, return the whole, which bounds it."""
        part = (self.parts or {}).get(name, self)
        return IntegerChanges(part.counter, part.table, part.table_ids)

    def set_parts(self, parts: Mapping[str, "IntegerChanges"]) -> None:
        self.parts = {
            name: PartChanges(x.counter, x.table, x.table_ids) for name, x in parts.items()
        } or None


def list_part_names(changes: Iterable[IntegerChanges]) -> list[str]:
    return sorted({name for item in changes for name in item.parts or ()})


def merge_integer_changes(changes: Sequence[IntegerChanges]) -> IntegerChanges:
    """Return the largest of each change, and the union of the tables."""
    merged = IntegerChanges(
        max((item.counter for item in changes), default=0),
        max((item.table for item in changes), default=0),
        tuple(sorted({x for item in changes for x in item.table_ids})[:MAX_TABLE_ID_COUNT]),
    )
    merged.set_parts(
        {
            name: merge_integer_changes([item.get_part(name) for item in changes])
            for name in list_part_names(changes)
        }
    )
    return merged


def get_non_finite_marker(name: str) -> str:
    """Return the scalar name that a box reports instead of `name` if its value is not finite."""
    return f"not_finite.{name}"[:64]


def create_blob_id(cluster_time: float, random_suffix: str) -> str:
    """Embed the creation time, so that one committed horizon tombstones every older orphan."""
    return f"{int(cluster_time)}-{random_suffix}"


def get_blob_creation_time(blob_id: str) -> int:
    return int(blob_id.partition("-")[0])


def create_lease_id(box: str, sequence: int) -> str:
    return f"{box}:{sequence}"


def parse_lease_id(lease_id: str) -> tuple[str, int]:
    """Return the box name and the per-box sequence number."""
    box, _, sequence = lease_id.rpartition(":")
    return box, int(sequence)
