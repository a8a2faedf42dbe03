"""The format of a version patch, which docs/protocol.md specifies, and its application.

A patch has one record for each tensor of its base model, in the order of that file. So it can be
applied in one pass, and a prefix of the patch gives a prefix of the model.
"""

import struct
from collections.abc import Callable, Iterator, Sequence
from enum import IntEnum

import numpy as np

from lomara.protocol.errors import LomaraError
from lomara.protocol.tensors.dtypes import DTYPES, Array, get_component_dtype, get_sum_dtype
from lomara.protocol.tensors.layout import Buffer, Layout, TensorEntry, view_components
from lomara.protocol.tensors.levels import CHUNK_SIZE, read_levels

PATCH_MAGIC = b"LMPATCH1"
# The largest finite value of each dtype that a patch can round.
MAX_VALUES = {
    "F16": 65504.0,
    "BF16": (2 - 2.0**-7) * 2.0**127,
    "F32": float(np.finfo(np.float32).max),
    "F64": float(np.finfo(np.float64).max),
}
STEP = struct.Struct("<d")

# Maps a block of a tensor to its next values. It is called for each block in order.
_BlockPatcher = Callable[[Array], Array]


class RecordKind(IntEnum):
    """The first byte of a tensor's record."""

    UNCHANGED = 0
    EXACT = 1  # The tensor's bytes follow.
    ROUNDED = 2  # The STEP follows, and then the coded levels of each CHUNK_SIZE values.


def add_levels(values: Array, levels: Array, step: float, dtype: str) -> Array:
    """Return values + levels * step, with the same bits on the server and on every box.

    The product and the sum are separate IEEE operations, so no machine can fuse them.
    """
    work_dtype = DTYPES[get_sum_dtype(dtype)]
    with np.errstate(over="ignore"):
        result: Array = np.multiply(levels, work_dtype.type(step), dtype=work_dtype)
        result += values.astype(work_dtype, copy=False)
    result.clip(-MAX_VALUES[dtype], MAX_VALUES[dtype], out=result)
    return result.astype(values.dtype, copy=False)


class _PatchReader:
    def __init__(self, patch: Buffer) -> None:
        self._unread = memoryview(patch)
        if self._read_bytes(len(PATCH_MAGIC)) != PATCH_MAGIC:
            raise LomaraError("corrupt", f"the patch does not start with {PATCH_MAGIC!r}")

    def read_record(self, entry: TensorEntry) -> _BlockPatcher | None:
        """Start the next tensor's record. Return None if the tensor is unchanged."""
        kind = self._read_bytes(1)[0]
        if kind == RecordKind.UNCHANGED:
            return None
        if kind == RecordKind.EXACT:
            return lambda values: np.frombuffer(self._read_bytes(values.nbytes), values.dtype)
        if kind != RecordKind.ROUNDED or entry.dtype not in MAX_VALUES:
            raise LomaraError("corrupt", f"the patch has record {kind=} for a {entry.dtype} tensor")
        (step,) = STEP.unpack(self._read_bytes(STEP.size))

        def patch_block(values: Array) -> Array:
            levels, end = read_levels(self._unread, 0, values.size)
            self._unread = self._unread[end:]
            return add_levels(values, levels.to_array(), step, entry.dtype)

        return patch_block

    def _read_bytes(self, size: int) -> memoryview:
        if size > len(self._unread):
            raise LomaraError("corrupt", f"the patch lacks {size - len(self._unread)} bytes")
        part, self._unread = self._unread[:size], self._unread[size:]
        return part


def iterate_patched_parts(
    model: Buffer | None, layout: Layout, patches: Sequence[Buffer]
) -> Iterator[memoryview]:
    """Yield consecutive parts of `model` with all `patches` applied in order. None is all zeros.

    Each block passes through the whole chain while it is in the CPU cache. Nothing is read ahead,
    so a caller that stops early may pass prefixes. The caller checks the result's digest.
    """
    readers = [_PatchReader(patch) for patch in patches]
    yield memoryview(layout.header)
    for entry in layout.tensors.values():
        patchers = [patcher for reader in readers if (patcher := reader.read_record(entry))]
        if model is None:
            dtype = get_component_dtype(entry.dtype)
            tensor = np.broadcast_to(
                np.zeros(1, dtype), (entry.end - entry.start) // dtype.itemsize
            )
        else:
            tensor = view_components(model, entry)
        for start in range(0, tensor.size, CHUNK_SIZE):
            values = tensor[start : start + CHUNK_SIZE]
            for patch_block in patchers:
                values = patch_block(values)
            yield np.ascontiguousarray(values).view(np.uint8).data
