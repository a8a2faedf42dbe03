"""The safetensors format: header parsing, zero-copy views and serialization.

The safetensors package copies every tensor that it loads and has no NumPy bfloat16, so the
update path reads the format directly. The tests check both directions against that package.
"""

import math
import mmap
from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass
from functools import lru_cache
from typing import Annotated, NamedTuple

import msgspec
import numpy as np

from lomara.protocol.errors import LomaraError
from lomara.protocol.tensors.dtypes import (
    DTYPE_NAMES,
    DTYPES,
    ITEM_SIZES,
    Array,
    get_component_dtype,
)

Buffer = bytes | bytearray | memoryview | mmap.mmap
Shape = tuple[int, ...]

MAX_HEADER_BYTES = 32 << 20
# For the sum of the members' own entries. The rest is for longer offsets and shared metadata.
MAX_MERGED_HEADER_BYTES = 16 << 20
MAX_NAME_LENGTH = 1024
MAX_DIMENSION_COUNT = 32
MAX_ELEMENT_COUNT = 1 << 40
LAYOUT_CACHE_SIZE = 512
_PREFIX_BYTES = 8  # The header's length, as a little-endian integer.
_METADATA_KEY = "__metadata__"
_Index = Annotated[int, msgspec.Meta(ge=0, le=1 << 48)]


class _HeaderEntry(msgspec.Struct):
    dtype: str
    shape: Annotated[tuple[_Index, ...], msgspec.Meta(max_length=MAX_DIMENSION_COUNT)]
    data_offsets: tuple[_Index, _Index]


class TensorType(NamedTuple):
    dtype: str  # A key of DTYPES.
    shape: Shape


class TensorEntry(NamedTuple):
    """A tensor's type and its byte range [start, end) in the file."""

    dtype: str
    shape: Shape
    start: int
    end: int

    @property
    def element_count(self) -> int:
        return math.prod(self.shape)


@dataclass(frozen=True, eq=False)
class Layout:
    """A parsed header. Layouts are cached by header bytes and hash by identity."""

    header: bytes  # With the length prefix.
    tensors: Mapping[str, TensorEntry]  # In file order.
    metadata: Mapping[str, str]
    size: int  # Of the whole file.


def allocate_buffer(size: int) -> memoryview:
    """Return uninitialized memory. NumPy requests huge pages, which fault in ten times faster."""
    return np.empty(size, np.uint8).data


def get_header_size(buffer: Buffer) -> int:
    """Return the declared size of the header, its length prefix included."""
    return _PREFIX_BYTES + int.from_bytes(buffer[:_PREFIX_BYTES], "little")


def parse_layout(buffer: Buffer) -> Layout:
    """Parse the header of a complete safetensors file, and check it against the file's size."""
    header_size = get_header_size(buffer)
    if header_size > len(buffer):
        raise _create_format_error(
            f"it has {len(buffer)} bytes but declares a header of {header_size} bytes"
        )
    if header_size > MAX_HEADER_BYTES:
        raise LomaraError(
            "too_large",
            f"the safetensors header has {header_size} bytes; the limit is {MAX_HEADER_BYTES}",
        )
    layout = parse_header(bytes(buffer[:header_size]))
    if layout.size != len(buffer):
        raise _create_format_error(
            f"it has {len(buffer)} bytes but its header describes {layout.size}"
        )
    return layout


def _create_format_error(reason: str) -> LomaraError:
    return LomaraError("invalid", f"not a valid safetensors file: {reason}")


@lru_cache(maxsize=LAYOUT_CACHE_SIZE)
def parse_header(header: bytes) -> Layout:
    try:
        fields = msgspec.json.decode(header[_PREFIX_BYTES:], type=dict[str, msgspec.Raw])
        metadata = msgspec.json.decode(
            fields.pop(_METADATA_KEY, b"null"), type=dict[str, str] | None
        )
    except (msgspec.MsgspecError, UnicodeError, RecursionError) as error:
        raise _create_format_error(f"malformed header: {error}") from None
    entries = {name: _parse_entry(name, raw, len(header)) for name, raw in fields.items()}
    tensors = dict(sorted(entries.items(), key=lambda item: (item[1].start, item[1].end)))
    size = len(header)
    for name, entry in tensors.items():
        if entry.start != size:
            raise _create_format_error(
                f"tensor {name!r} starts at byte {entry.start}; expected {size}"
            )
        size = entry.end
    return Layout(header, tensors, metadata or {}, size)


def _parse_entry(name: str, raw: msgspec.Raw, header_size: int) -> TensorEntry:
    if len(name) > MAX_NAME_LENGTH:
        raise LomaraError(
            "too_large",
            f"tensor name {name[:40]!r}... has {len(name)} characters; "
            f"the limit is {MAX_NAME_LENGTH}",
        )
    try:
        entry = msgspec.json.decode(raw, type=_HeaderEntry)
    except (msgspec.MsgspecError, UnicodeError, RecursionError) as error:
        raise _create_format_error(f"tensor {name!r}: {error}") from None
    if entry.dtype not in ITEM_SIZES:
        raise _create_dtype_error(name, entry.dtype[:40])
    # Zero extents are skipped because NumPy also refuses an empty array with huge other extents.
    if math.prod(extent for extent in entry.shape if extent) > MAX_ELEMENT_COUNT:
        raise LomaraError(
            "too_large",
            f"tensor {name!r} has shape {entry.shape}; the limit is {MAX_ELEMENT_COUNT} elements",
        )
    start, end = entry.data_offsets
    expected_size = math.prod(entry.shape) * ITEM_SIZES[entry.dtype]
    if end - start != expected_size:
        raise _create_format_error(
            f"tensor {name!r} spans {end - start} bytes; "
            f"{entry.dtype} with shape {entry.shape} needs {expected_size}"
        )
    return TensorEntry(entry.dtype, entry.shape, header_size + start, header_size + end)


def _create_dtype_error(name: str, dtype: str) -> LomaraError:
    return LomaraError(
        "invalid", f"tensor {name!r} has unsupported dtype {dtype!r}; use {', '.join(DTYPES)}"
    )


def create_layout(
    types: Mapping[str, TensorType], metadata: Mapping[str, str] | None = None
) -> Layout:
    """Return the canonical layout: widest dtype first, then by name, so every tensor is aligned."""
    return parse_header(_frame_header(encode_header(types, metadata)))


def replace_metadata(model: Buffer, metadata: Mapping[str, str]) -> tuple[bytes, memoryview]:
    """Return the header and the data of a file with the tensors of `model` and other metadata."""
    header = parse_layout(model).header
    entries = msgspec.json.decode(header[_PREFIX_BYTES:], type=dict[str, msgspec.Raw])
    entries.pop(_METADATA_KEY, None)
    text = msgspec.json.encode(_create_metadata_field(metadata) | entries)
    return _frame_header(text), memoryview(model)[len(header) :]


def _frame_header(text: bytes) -> bytes:
    """Add the length prefix, and the padding that aligns the first tensor."""
    text += b" " * (-len(text) % 8)
    return len(text).to_bytes(_PREFIX_BYTES, "little") + text


def _create_metadata_field(metadata: Mapping[str, str] | None) -> dict[str, object]:
    return {_METADATA_KEY: dict(sorted(metadata.items()))} if metadata else {}


def encode_header(
    types: Mapping[str, TensorType], metadata: Mapping[str, str] | None = None
) -> bytes:
    """Return the JSON of create_layout's header, without its length prefix and padding."""
    if _METADATA_KEY in types:
        raise LomaraError("invalid", f"tensor name {_METADATA_KEY!r} is reserved")
    fields = _create_metadata_field(metadata)
    offset = 0
    for name in sorted(types, key=lambda name: (-ITEM_SIZES[types[name].dtype], name)):
        dtype, shape = types[name]
        end = offset + math.prod(shape) * ITEM_SIZES[dtype]
        fields[name] = _HeaderEntry(dtype, shape, (offset, end))
        offset = end
    return msgspec.json.encode(fields)


def get_tensor_type(name: str, array: Array) -> TensorType:
    if array.dtype.name not in DTYPE_NAMES:
        raise _create_dtype_error(name, str(array.dtype))
    return TensorType(DTYPE_NAMES[array.dtype.name], array.shape)


def view_tensor(buffer: Buffer, entry: TensorEntry) -> Array:
    """Return a view of the tensor, which is writable if buffer is."""
    flat = np.frombuffer(buffer, DTYPES[entry.dtype], entry.element_count, entry.start)
    return flat.reshape(entry.shape)


def read_elements(tensor: Array, elements: slice | Array) -> Array:
    """Return these elements of the flat tensor, without a copy of the others."""
    values: Array = (tensor.reshape(-1) if tensor.flags.c_contiguous else tensor.flat)[elements]
    return values


def view_components(buffer: Buffer, entry: TensorEntry) -> Array:
    """Return a flat view of the tensor's real components."""
    dtype = get_component_dtype(entry.dtype)
    return np.frombuffer(buffer, dtype, (entry.end - entry.start) // dtype.itemsize, entry.start)


def view_tensors(buffer: Buffer) -> dict[str, Array]:
    """Return a view of each tensor of a safetensors file. An mmap cannot close while they exist."""
    tensors = parse_layout(buffer).tensors
    return {name: view_tensor(buffer, entry) for name, entry in tensors.items()}


def write_header(output: Buffer, layout: Layout) -> None:
    if len(output) != layout.size:
        raise ValueError(f"output has {len(output)} bytes; expected {layout.size}")
    memoryview(output)[: len(layout.header)] = layout.header


def allocate_file(
    layout: Layout, allocate: Callable[[int], memoryview] = allocate_buffer
) -> memoryview:
    """Return a buffer with the layout's header and uninitialized tensors."""
    output = allocate(layout.size)
    write_header(output, layout)
    return output


def serialize_tensors(
    tensors: Mapping[str, Array], metadata: Mapping[str, str] | None = None
) -> memoryview:
    """Return a safetensors file. The arrays may have any strides and byte order."""
    types = {name: get_tensor_type(name, array) for name, array in tensors.items()}
    layout = create_layout(types, metadata)
    output = allocate_file(layout)
    for name, entry in layout.tensors.items():
        np.copyto(view_tensor(output, entry), tensors[name])
    return output


def format_names(names: Iterable[str]) -> str:
    """Return the first few names in order, for an error message."""
    ordered = sorted(names)
    suffix = f" and {len(ordered) - 3} more" if len(ordered) > 3 else ""
    return ", ".join(map(repr, ordered[:3])) + suffix
