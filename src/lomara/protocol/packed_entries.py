"""A round's entries, and the compressed form in which they pass from a cell to the manifest."""

from collections.abc import Sequence
from itertools import repeat

import msgspec
import zstandard
from msgspec import Struct
from msgspec.structs import astuple, fields

from lomara.protocol.link import MemberWeight


class ManifestEntry(Struct, gc=False, omit_defaults=True):
    """One update of a round. Its delta enters the mean as `weight` over the total weight."""

    lease: str
    sample_count: int
    staleness: int
    weight: float
    is_outlier: bool = False  # Its weight is reduced. Only a migration sets it.
    bundle: str | None = None  # The digest of the code that trained it.
    members: dict[str, MemberWeight] | None = None  # As in its Update, at cluster version 4.
    undiscounted_weight: float = 0.0  # The Update's weight, if that has `members`.
    base_version: int = -1  # Never the default, so that every manifest has it.
    work_fraction: float = 1.0  # As in its Update, within its lease's bounds.


_DEFAULTS = {field.name: field.default for field in fields(ManifestEntry)}


def pack_entries(entries: Sequence[ManifestEntry]) -> bytes:
    """Compress a column for each field that any entry sets, in the order of the leases.

    No entry has `members`.
    """
    columns = zip(_DEFAULTS, zip(*sorted(map(astuple, entries)), strict=True), strict=True)
    set_columns = {name: x for name, x in columns if x.count(_DEFAULTS[name]) < len(x)}
    return zstandard.compress(msgspec.msgpack.encode(set_columns))


def unpack_entries(data: bytes) -> list[ManifestEntry]:
    columns = msgspec.msgpack.decode(zstandard.decompress(data))
    return list(map(ManifestEntry, *(columns.get(x) or repeat(y) for x, y in _DEFAULTS.items())))
