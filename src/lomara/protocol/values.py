"""Constrained value types and the base class of internal records."""

from typing import Annotated

from msgspec import Meta, Struct

Name = Annotated[str, Meta(pattern=r"^[A-Za-z0-9][A-Za-z0-9_.-]{0,63}\Z")]
LeaseId = Annotated[str, Meta(pattern=r"^[A-Za-z0-9][A-Za-z0-9_.-]{0,63}:[1-9][0-9]{0,17}\Z")]
Digest = Annotated[str, Meta(pattern=r"^[0-9a-f]{32}\Z")]  # XXH3-128, in hexadecimal.
BundleDigest = Annotated[
    str,
    Meta(pattern=r"^[0-9a-f]{64}\Z", description="the 64 digits that `lomara bundle push` prints"),
]

BYTES_PER_MEGABIT = 125_000
MAX_SCALAR_MAGNITUDE = 1e30
# The error_type of a lease that ran out of time because it waited for its trainer's import.
SLOW_IMPORT_ERROR = "slow_import"
FRACTIONAL_COUNT_MESSAGE = "a sample count is a float; expected an integer until cluster version 5"
# Among an update's scalars, it says that they measure the base version and not the trained model.
BASE_SCALARS_MARKER = "lomara.base_scalars"

# The upper bounds also refuse infinity and NaN.
PositiveFloat = Annotated[float, Meta(ge=1e-15, le=1e15)]
NonNegativeFloat = Annotated[float, Meta(ge=0, le=1e15)]
FiniteFloat = Annotated[float, Meta(ge=-MAX_SCALAR_MAGNITUDE, le=MAX_SCALAR_MAGNITUDE)]
PositiveInt = Annotated[int, Meta(ge=1, le=10**15)]
NonNegativeInt = Annotated[int, Meta(ge=0, le=10**15)]
# A float only for a lease whose grant has accepts_fractional_counts.
SampleCount = NonNegativeInt | PositiveFloat
PositiveSampleCount = PositiveInt | PositiveFloat
# A task's 30 scalars, the two standard ones and BASE_SCALARS_MARKER.
Scalars = Annotated[dict[Name, FiniteFloat], Meta(max_length=33)]
# Scalars by task name. A merged lease reports one entry per member task.
TaskScalars = Annotated[dict[Name, Scalars], Meta(max_length=64)]
# By task name, for the members of a merged lease that have fewer samples than its sample_count.
MemberSampleCounts = Annotated[dict[Name, SampleCount], Meta(max_length=64)]
Affinity = Annotated[list[Annotated[list[FiniteFloat], Meta(max_length=64)]], Meta(max_length=64)]


class Record(Struct, array_like=True, gc=False):
    """A positionally encoded record. Stored records may only gain trailing, defaulted fields."""


class Blob(Record):
    """An immutable file and the nodes that hold an fsynced copy."""

    id: str  # From create_blob_id; never reused.
    digest: str  # XXH3-128 of the bytes, in hexadecimal.
    size: int
    nodes: list[str]


class FileInfo(Record):
    """A file that no node stores: a version together with its task's frozen tensors."""

    digest: str
    size: int


class FrozenBlob(Record):
    """The file of a task's frozen tensors."""

    blob: Blob
    sha256: str


def has_fractional_count(sample_count: float, member_counts: MemberSampleCounts | None) -> bool:
    """Return whether any count is a float, which release 0.5.0 cannot decode even if it is 1.0."""
    return any(type(x) is float for x in (sample_count, *(member_counts or {}).values()))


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
