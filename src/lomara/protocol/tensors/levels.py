"""A lossless code for arrays of small integers, called levels. docs/protocol.md has the format.

Every symbol is one byte that a table lookup decodes, and DEFLATE's Huffman coder compresses the
symbols if that saves enough. A level is the sum of two parts, either of which may be absent:

- packed: a digit for every level, several to a byte;
- sparse: for each nonzero remainder, the gap since the previous one and its sign or its value.
"""

import struct
import zlib
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from lomara.protocol.errors import LomaraError
from lomara.protocol.tensors.dtypes import Array
from lomara.protocol.tensors.layout import Buffer
from lomara.protocol.tensors.norms import BLOCK_SIZE

CHUNK_SIZE = BLOCK_SIZE  # The most levels in one call.
MAX_LEVEL = 32767
# The radix of the packed part, the bytes of each extra value, the number of sparse codes, and the
# size of the DEFLATE stream that follows.
LEVELS_HEADER = struct.Struct("<BBII")

_DIGITS_PER_BYTE = {3: 5, 5: 3, 15: 2, 255: 1}  # By radix.
_MIN_PACKED_DENSITY = 0.2
_MAX_REMAINDER_FRACTION = 0.04  # Of the levels, those that a radix may leave to the sparse part.
# A sparse code below _FIRST_SKIP_CODE is 3 * gap + kind. Each later one skips multiples of the
# _GAP_COUNT levels.
_GAP_COUNT = 80
_PLUS_ONE, _MINUS_ONE, _EXTRA = range(3)
_FIRST_SKIP_CODE = 3 * _GAP_COUNT
_SKIP_CODE_COUNT = 256 - _FIRST_SKIP_CODE
# Huffman decoding costs more than the rest of the decoder, so it must save this fraction.
_MIN_HUFFMAN_SAVING = 0.05
_MAX_SYMBOLS_PER_BYTE = 8  # A Huffman code has at least one bit.
_RAW_DEFLATE = -15


def _create_digit_table(radix: int) -> Array:
    """Return one row of digits for each byte."""
    digit_count = _DIGITS_PER_BYTE[radix]
    digits = np.arange(256)[:, None] // radix ** np.arange(digit_count) % radix - radix // 2
    table: Array = digits.astype(np.float32)
    return table


_DIGIT_TABLES = {radix: _create_digit_table(radix) for radix in _DIGITS_PER_BYTE}
_CODE_ADVANCES = np.concatenate(
    [np.arange(_FIRST_SKIP_CODE) // 3 + 1, _GAP_COUNT * np.arange(1, _SKIP_CODE_COUNT + 1)]
)
# A skip has the value 0. _EXTRA is replaced by the next extra value.
_CODE_VALUES = np.array([1, -1, np.nan] * _GAP_COUNT + [0] * _SKIP_CODE_COUNT, np.float32)
_NO_INDICES, _NO_VALUES = np.empty(0, np.intp), np.empty(0, np.float32)


class Levels(NamedTuple):
    """Decoded levels as float32 arrays, which the caller may change."""

    length: int
    dense: Array | None  # One value for each level. If it is present, the sparse part is empty.
    indices: Array  # Increasing.
    values: Array

    def add_to(self, target: Array, factor: float) -> None:
        """Add factor * levels to a flat array of `length` elements, which may be strided."""
        scale = target.dtype.type(factor)
        if self.dense is not None:
            target += self.dense * scale
        elif self.indices.size:
            np.add.at(target, self.indices, self.values * scale)

    def to_array(self) -> Array:
        if self.dense is not None:
            return self.dense
        array = np.zeros(self.length, np.float32)
        array[self.indices] = self.values
        return array

    def sum_squares(self) -> float:
        values = self.values if self.dense is None else self.dense
        return float(np.dot(values, values))


def create_stream_error(reason: str) -> LomaraError:
    return LomaraError("invalid", f"malformed quantized data: {reason}")


def encode_levels(levels: Array) -> bytes:
    """Encode a flat array of at most CHUNK_SIZE integer values, each within MAX_LEVEL of zero."""
    if levels.size > CHUNK_SIZE or not np.abs(levels).max(initial=0) <= MAX_LEVEL:
        raise ValueError(f"expected at most {CHUNK_SIZE} levels, each within {MAX_LEVEL} of zero")
    remainders, packed = levels.astype(np.int16), b""
    if radix := _choose_radix(remainders):
        digits = remainders.clip(-(radix // 2), radix // 2)
        remainders -= digits
        packed = _pack_digits(digits, radix)
    codes, extras = _encode_sparse_part(remainders)
    extra_size = 1 if np.abs(extras).max(initial=0) <= np.iinfo(np.int8).max else 2
    # The low and the high bytes have different distributions, so each gets its own Huffman table.
    planes = extras.astype("<i2").view(np.uint8).reshape(-1, 2).T[:extra_size]
    body = _compress_symbols([packed, codes, *(plane.tobytes() for plane in planes)])
    return LEVELS_HEADER.pack(radix, extra_size, len(codes), len(body)) + body


def _choose_radix(levels: Array) -> int:
    """Return 0 if the sparse part alone has fewer symbols."""
    if np.count_nonzero(levels) <= _MIN_PACKED_DENSITY * levels.size:
        return 0
    magnitudes = np.abs(levels)
    for radix in _DIGITS_PER_BYTE:
        if np.count_nonzero(magnitudes > radix // 2) <= _MAX_REMAINDER_FRACTION * levels.size:
            return radix
    is_mostly_larger = np.count_nonzero(magnitudes > 127) > levels.size / 3
    return 0 if is_mostly_larger else 255


def _pack_digits(digits: Array, radix: int) -> bytes:
    digit_count = _DIGITS_PER_BYTE[radix]
    rows = np.zeros((-(-digits.size // digit_count), digit_count), np.float32)
    rows.reshape(-1)[: digits.size] = digits
    symbols: Array = rows @ radix ** np.arange(digit_count, dtype=np.float32)
    symbols += radix**digit_count // 2
    return symbols.astype(np.uint8).tobytes()


def _encode_sparse_part(levels: Array) -> tuple[bytes, Array]:
    """Return the codes, and the values other than 1 and -1."""
    indices = np.flatnonzero(levels != 0)
    values = levels[indices]
    if not values.size:
        return b"", values
    skips, gaps = np.divmod(np.diff(indices, prepend=-1) - 1, _GAP_COUNT)
    is_extra = np.abs(values) > 1
    kinds = np.where(is_extra, _EXTRA, np.where(values > 0, _PLUS_ONE, _MINUS_ONE))
    # The codes of a value are any number of the longest skip, one other skip, and its own.
    ends = np.cumsum(1 - (-skips // _SKIP_CODE_COUNT))
    codes = np.full(ends[-1], 255, np.uint8)
    codes[ends - 1] = 3 * gaps + kinds
    has_skip = skips > 0
    codes[ends[has_skip] - 2] = _FIRST_SKIP_CODE + (skips[has_skip] - 1) % _SKIP_CODE_COUNT
    return codes.tobytes(), values[is_extra]


def _compress_symbols(sections: Sequence[bytes]) -> bytes:
    if not (size := sum(map(len, sections))):
        return b""
    compressor = zlib.compressobj(1, zlib.DEFLATED, _RAW_DEFLATE, 9, zlib.Z_HUFFMAN_ONLY)
    *earlier, last = filter(None, sections)
    parts = [compressor.compress(section) + compressor.flush(zlib.Z_BLOCK) for section in earlier]
    body = b"".join([*parts, compressor.compress(last), compressor.flush()])
    if len(body) <= (1 - _MIN_HUFFMAN_SAVING) * size:
        return body
    return zlib.compress(b"".join(sections), 0, _RAW_DEFLATE)


def compress_bytes(data: Buffer) -> bytes:
    return zlib.compress(data, 1, _RAW_DEFLATE)


def decompress_bytes(body: Buffer, max_size: int) -> bytes:
    """Decompress exactly one DEFLATE stream, and allocate no more than max_size bytes for it."""
    decompressor = zlib.decompressobj(_RAW_DEFLATE)
    try:
        data = decompressor.decompress(body, max_size + 1)
    except zlib.error:
        raise create_stream_error("a DEFLATE stream is damaged") from None
    if len(data) > max_size:
        raise create_stream_error(f"a DEFLATE stream expands to over {max_size} bytes")
    if not decompressor.eof or decompressor.unused_data:
        raise create_stream_error("a DEFLATE stream does not end at its declared size")
    return data


def slice_stream(data: Buffer, offset: int, size: int) -> memoryview:
    if offset + size > len(data):
        raise create_stream_error(f"it ends after {len(data)} bytes; expected {offset + size}")
    return memoryview(data)[offset : offset + size]


def skip_levels(data: Buffer, offset: int) -> int:
    """Return the offset after the levels at data[offset:], without decoding them."""
    *_, body_size = LEVELS_HEADER.unpack(slice_stream(data, offset, LEVELS_HEADER.size))
    return offset + LEVELS_HEADER.size + int(body_size)


def read_levels(data: Buffer, offset: int, length: int) -> tuple[Levels, int]:
    """Return the `length` levels at data[offset:], and the offset after them.

    Raises LomaraError for malformed data. The time is linear in the encoded size.
    """
    header = slice_stream(data, offset, LEVELS_HEADER.size)
    radix, extra_size, code_count, body_size = LEVELS_HEADER.unpack(header)
    if (radix and radix not in _DIGITS_PER_BYTE) or extra_size not in (1, 2) or code_count > length:
        raise create_stream_error(f"{radix=}, {extra_size=} or {code_count=} is out of range")
    body = slice_stream(data, offset + LEVELS_HEADER.size, body_size)
    codes_start = -(-length // _DIGITS_PER_BYTE[radix]) if radix else 0
    extras_start = codes_start + code_count
    max_size = min(extras_start + extra_size * code_count, _MAX_SYMBOLS_PER_BYTE * body_size)
    symbols = np.frombuffer(decompress_bytes(body, max_size) if body_size else b"", np.uint8)
    if symbols.size < extras_start:
        raise create_stream_error(f"a chunk has {symbols.size} symbols; expected {extras_start}")
    codes, extras = symbols[codes_start:extras_start], symbols[extras_start:]
    levels = Levels(length, None, *_decode_sparse_part(codes, extras, extra_size, length))
    if radix:
        dense = _unpack_digits(symbols[:codes_start], radix)[:length]
        levels.add_to(dense, 1.0)
        levels = Levels(length, dense, _NO_INDICES, _NO_VALUES)
    return levels, offset + LEVELS_HEADER.size + body_size


def _unpack_digits(symbols: Array, radix: int) -> Array:
    if symbols.max(initial=0) >= radix ** _DIGITS_PER_BYTE[radix]:
        raise create_stream_error(f"a packed byte is out of range for {radix=}")
    digits: Array = _DIGIT_TABLES[radix].take(symbols, axis=0, mode="clip")
    return digits.reshape(-1)


def _decode_sparse_part(
    codes: Array, extras: Array, extra_size: int, length: int
) -> tuple[Array, Array]:
    if not (codes.size or extras.size):
        return _NO_INDICES, _NO_VALUES
    codes = codes.astype(np.intp)
    values = _CODE_VALUES.take(codes, mode="clip")
    extra_indices = np.flatnonzero(np.isnan(values))
    if extras.size != extra_size * extra_indices.size:
        raise create_stream_error(f"a chunk lacks exactly {extra_indices.size} extra values")
    if extras.size:
        planes = extras.reshape(extra_size, -1)
        values[extra_indices] = planes.T.copy().view(f"<i{extra_size}").reshape(-1)
    advances = _CODE_ADVANCES.take(codes, mode="clip")
    advances[0] -= 1
    indices = np.cumsum(advances, out=advances)
    if indices[-1] >= length:
        raise create_stream_error(f"a level has index {indices[-1]}; the chunk has {length}")
    return indices, values
