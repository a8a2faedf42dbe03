"""The members' sample counts and weights in a round's updates, as one packed matrix.

A round has up to 64 values for each update. As objects, they would stall a coordinator.
"""

from collections.abc import Sequence
from typing import Any

import numpy as np
from msgspec import field
from numpy.typing import NDArray

from lomara.protocol.values import Record

# A MemberWeight. Without is_set, the head has the trunk's values. A work_fraction of 0 is None.
MEMBER_DTYPE = np.dtype(
    [("is_set", "<u1"), ("sample_count", "<u8"), ("weight", "<f8"), ("work_fraction", "<f8")]
)
_FIELD_NAMES = tuple(MEMBER_DTYPE.fields or ())
_NARROW_FORMATS = ("<u1", "<u2", "<u4")

MemberMatrix = NDArray[np.void]  # Of MEMBER_DTYPE, indexed by [update, member].


class MemberTable(Record):
    """One row for each of a round's entries. The rows after the last stored one are not set."""

    tasks: tuple[str, ...]  # One per column.
    # Of each field in `data`: the narrowest that represents all of its values exactly.
    formats: tuple[str, ...] = (_NARROW_FORMATS[0],) * len(_FIELD_NAMES)
    data: bytearray = field(default_factory=bytearray)

    def read_matrix(self, tasks: Sequence[str], row_count: int) -> MemberMatrix:
        """Return a copy with the columns of `tasks`. That of an unknown task is not set."""
        stored = np.frombuffer(self.data, _create_dtype(self.formats)).reshape(-1, len(self.tasks))
        matrix = np.zeros((row_count, len(tasks)), MEMBER_DTYPE)
        if tuple(tasks) == self.tasks:
            matrix[: len(stored)] = stored
            return matrix
        for index, task in enumerate(tasks):
            if task in self.tasks:
                matrix[: len(stored), index] = stored[:, self.tasks.index(task)]
        return matrix

    def append_rows(self, start_index: int, rows: MemberMatrix) -> None:
        """`rows` has the columns of self.tasks. No row is stored at start_index or after it."""
        formats = tuple(
            _widen_format(stored_format, rows[name])
            for name, stored_format in zip(_FIELD_NAMES, self.formats, strict=True)
        )
        dtype = _create_dtype(formats)
        if formats != self.formats:
            stored = np.frombuffer(self.data, _create_dtype(self.formats))
            self.formats, self.data = formats, bytearray(stored.astype(dtype).tobytes())
        self.data += bytes(start_index * len(self.tasks) * dtype.itemsize - len(self.data))
        self.data += rows.astype(dtype).tobytes()


def pack_matrix(tasks: Sequence[str], matrix: MemberMatrix) -> MemberTable:
    table = MemberTable(tuple(tasks))
    table.append_rows(0, matrix)
    return table


def _create_dtype(formats: Sequence[str]) -> np.dtype[np.void]:
    return np.dtype(list(zip(_FIELD_NAMES, formats, strict=True)))


def _widen_format(stored_format: str, values: NDArray[Any]) -> str:
    """Return the narrowest format that represents both `values` and those of stored_format."""
    if stored_format not in _NARROW_FORMATS:
        return stored_format
    with np.errstate(invalid="ignore"):
        for name in _NARROW_FORMATS[_NARROW_FORMATS.index(stored_format) :]:
            if np.array_equal(values.astype(name), values):
                return name
    return values.dtype.str
