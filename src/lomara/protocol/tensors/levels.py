"""A lossless code for arrays of small integers, called levels. docs/protocol.md has the format.

Every symbol is one byte, and a Huffman coder compresses the symbols. An array has one of two forms:

- packed: a signed digit of 2, 4 or 8 bits for every level, which vectorized arithmetic unpacks;
- sparse: for each nonzero level, the gap since the previous one and its sign.

In both, an escape symbol stands for the next of the extra values, which follow.
"""

import struct
from typing import NamedTuple

import numpy as np

from lomara.protocol.tensors.compression import (
    compress_sections,
    create_stream_error,
    decompress_frame,
)
from lomara.protocol.tensors.dtypes import Array
from lomara.protocol.tensors.layout import Buffer
from lomara.protocol.tensors.norms import BLOCK_SIZE
from lomara.protocol.tensors.slice_scales import compute_powers_of_two

CHUNK_SIZE = BLOCK_SIZE  # The most levels in one call.
MAX_LEVEL = 32767
# The bits of each packed digit, the bytes of each extra value, the number of sparse codes, and the
# size of the compressed frame that follows.
LEVELS_HEADER = struct.Struct("<BBII")

_MIN_PACKED_DENSITY = 0.2
# The bits of a digit, its largest magnitude, and the fraction of the levels that may exceed that.
# A Huffman code has at most 11 bits, so many rare digits would lengthen those of the common ones.
_PACKINGS = (
    (2, 1, 0.02),
    (4, 7, 0.04),
    (8, 31, 0),  # It saves the decoder a search for escapes.
    (8, 15, 0.01),
    (8, 31, 0.01),
    (8, 63, 0.01),
    (8, 127, 1),
)
# A byte times such a factor has one digit at the top of each of its bytes, the highest one first.
_SPREAD_FACTORS = {2: np.array(0x40100401, "<u4"), 4: np.array(0x1001, "<u2")}
# A sparse code below _FIRST_SKIP_CODE is 3 * gap + kind. Each later one skips multiples of the
# _GAP_COUNT levels.
_GAP_COUNT = 80
_PLUS_ONE, _MINUS_ONE, _EXTRA = range(3)
_FIRST_SKIP_CODE = 3 * _GAP_COUNT
_SKIP_CODE_COUNT = 256 - _FIRST_SKIP_CODE
# It bounds the decoder's time by the encoded size. A Huffman code has at least one bit anyway.
_MAX_SYMBOLS_PER_BYTE = 8
_SKIP_ADVANCES = _GAP_COUNT * (np.arange(256) - _FIRST_SKIP_CODE + 1)  # By skip code.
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

    def apply_exponents(self, exponents: Array) -> None:
        """Divide each level by 2 ** its exponent, in place."""
        if self.dense is not None:
            np.multiply(self.dense, compute_powers_of_two(exponents, -1), out=self.dense)
        else:
            factors = compute_powers_of_two(exponents[self.indices], -1)
            np.multiply(self.values, factors, out=self.values)

    def to_array(self) -> Array:
        if self.dense is not None:
            return self.dense
        array = np.zeros(self.length, np.float32)
        array[self.indices] = self.values
        return array

    def sum_squares(self) -> float:
        values = self.values if self.dense is None else self.dense
        return float(np.dot(values, values))


def encode_levels(levels: Array) -> bytes:
    """Encode a flat array of at most CHUNK_SIZE integer values, each within MAX_LEVEL of zero."""
    if levels.size > CHUNK_SIZE or not np.abs(levels).max(initial=0) <= MAX_LEVEL:
        raise ValueError(f"expected at most {CHUNK_SIZE} levels, each within {MAX_LEVEL} of zero")
    levels = levels.astype(np.int16)
    if np.count_nonzero(levels) > _MIN_PACKED_DENSITY * levels.size:
        digit_bits, symbols, extras = _encode_packed_levels(levels)
    else:
        digit_bits, (symbols, extras) = 0, _encode_sparse_levels(levels)
    extra_size = 1 if np.abs(extras).max(initial=0) <= np.iinfo(np.int8).max else 2
    # The low and the high bytes have different distributions, so each gets its own Huffman table.
    planes = extras.astype("<i2").view(np.uint8).reshape(-1, 2).T[:extra_size]
    sections = [symbols, *(plane.tobytes() for plane in planes)]
    min_size = -(-sum(map(len, sections)) // _MAX_SYMBOLS_PER_BYTE)
    body = compress_sections(sections, min_size) if min_size else b""
    return (
        LEVELS_HEADER.pack(digit_bits, extra_size, 0 if digit_bits else len(symbols), len(body))
        + body
    )


def _encode_packed_levels(levels: Array) -> tuple[int, bytes, Array]:
    """Return the bits of a digit, the packed digits, and the extra values."""
    magnitudes = np.abs(levels)
    digit_bits, max_digit = next(
        (bits, limit)
        for bits, limit, fraction in _PACKINGS
        if np.count_nonzero(magnitudes > limit) <= fraction * levels.size
    )
    digits, extra_indices = levels.astype(np.int8), np.flatnonzero(magnitudes > max_digit)
    digits[extra_indices] = _get_escape_digit(digit_bits)
    return digit_bits, _pack_digits(digits, digit_bits), levels[extra_indices]


def _get_escape_digit(digit_bits: int) -> int:
    return -1 << (digit_bits - 1)


def _pack_digits(digits: Array, digit_bits: int) -> bytes:
    symbols = np.zeros(-(-digits.size * digit_bits // 8), np.uint8)
    fields = digits.view(np.uint8) & (2**digit_bits - 1)
    for index in range(digit_count := 8 // digit_bits):
        column = fields[index::digit_count]
        symbols[: column.size] |= column * 2 ** (8 - digit_bits * (index + 1))
    return symbols.tobytes()


def _encode_sparse_levels(levels: Array) -> tuple[bytes, Array]:
    """Return the codes, and the values other than 1 and -1."""
    indices = np.flatnonzero(levels != 0)
    values = levels[indices]
    if not values.size:
        return b"", values
    gaps = np.diff(indices, prepend=-1)
    gaps -= 1
    skip_indices = np.flatnonzero(gaps >= _GAP_COUNT)
    skips, gaps[skip_indices] = np.divmod(gaps[skip_indices], _GAP_COUNT)
    is_extra = np.abs(values) > 1
    codes = 3 * gaps.astype(np.uint8)
    # The larger kind applies, and _PLUS_ONE is zero.
    codes += np.maximum(is_extra * np.uint8(_EXTRA), (values < 0) * np.uint8(_MINUS_ONE))
    if skips.size:
        # The codes of a value are any number of the longest skip, one other skip, and its own.
        counts = -(-skips // _SKIP_CODE_COUNT)
        skip_codes = np.full(counts.sum(), 255, np.uint8)
        skip_codes[np.cumsum(counts) - 1] = _FIRST_SKIP_CODE + (skips - 1) % _SKIP_CODE_COUNT
        codes = np.insert(codes, np.repeat(skip_indices, counts), skip_codes)
    return codes.tobytes(), values[is_extra]


def slice_stream(data: Buffer, offset: int, size: int) -> memoryview:
    if offset + size > len(data):
        raise create_stream_error(f"it ends after {len(data)} bytes; expected {offset + size}")
    return memoryview(data)[offset : offset + size]


def skip_levels(data: Buffer, offset: int) -> int:
    """Return the offset after the levels at data[offset:], without decoding them."""
    *_, body_size = LEVELS_HEADER.unpack(slice_stream(data, offset, LEVELS_HEADER.size))
    return offset + LEVELS_HEADER.size + int(body_size)


def read_levels(
    data: Buffer, offset: int, length: int, scratch: Array | None = None
) -> tuple[Levels, int]:
    """Return the `length` levels at data[offset:], and the offset after them.

    Raises LomaraError for malformed data. The time is linear in the encoded size. The result may
    be a view of `scratch`, a float32 array of at least `length` elements.
    """
    header = slice_stream(data, offset, LEVELS_HEADER.size)
    digit_bits, extra_size, code_count, body_size = LEVELS_HEADER.unpack(header)
    max_code_count = 0 if digit_bits else length
    if digit_bits not in (0, 2, 4, 8) or extra_size not in (1, 2) or code_count > max_code_count:
        raise create_stream_error(f"{digit_bits=}, {extra_size=} or {code_count=} is out of range")
    body = slice_stream(data, offset + LEVELS_HEADER.size, body_size)
    extras_start = -(-length * digit_bits // 8) + code_count
    max_extra_count = length if digit_bits else code_count
    max_size = min(extras_start + extra_size * max_extra_count, _MAX_SYMBOLS_PER_BYTE * body_size)
    content = np.frombuffer(decompress_frame(body, max_size) if body_size else b"", np.uint8)
    if content.size < extras_start:
        raise create_stream_error(f"a chunk has {content.size} symbols; expected {extras_start}")
    symbols, extras = content[:extras_start], content[extras_start:]
    end = offset + LEVELS_HEADER.size + body_size
    if not digit_bits:
        return _decode_sparse_levels(symbols, extras, extra_size, length), end
    dense = np.empty(length, np.float32) if scratch is None else scratch[:length]
    dense[:] = digits = _unpack_digits(symbols, digit_bits)[:length]
    if extras.size:
        _insert_extra_values(dense, digits == _get_escape_digit(digit_bits), extras, extra_size)
    return Levels(length, dense, _NO_INDICES, _NO_VALUES), end


def _unpack_digits(symbols: Array, digit_bits: int) -> Array:
    if digit_bits == 8:
        return symbols.view(np.int8)
    factor = _SPREAD_FACTORS[digit_bits]
    words = symbols.astype(factor.dtype)
    words *= factor
    digits = words.view(np.int8)
    digits >>= 8 - digit_bits
    return digits


def _insert_extra_values(values: Array, is_escape: Array, extras: Array, extra_size: int) -> None:
    indices = is_escape.nonzero()[0]
    if extras.size != extra_size * indices.size:
        raise create_stream_error(f"a chunk lacks exactly {indices.size} extra values")
    if extra_size == 1:
        values[indices] = extras.view(np.int8).astype(np.float32)
    else:
        low_bytes, high_bytes = extras.reshape(2, -1)
        values[indices] = high_bytes.view(np.int8) * np.float32(256) + low_bytes


def _decode_sparse_levels(codes: Array, extras: Array, extra_size: int, length: int) -> Levels:
    if not codes.size:
        return Levels(length, None, _NO_INDICES, _NO_VALUES)
    gaps = codes // 3
    kinds = codes - gaps * 3
    advances = (gaps + 1).astype(np.intp)
    values = (1 - kinds * 2).view(np.int8).astype(np.float32)  # _PLUS_ONE and _MINUS_ONE.
    if (skips := (codes >= _FIRST_SKIP_CODE).nonzero()[0]).size:
        advances[skips] = _SKIP_ADVANCES[codes[skips]]
        kinds[skips] = values[skips] = 0
    _insert_extra_values(values, kinds == _EXTRA, extras, extra_size)
    advances[0] -= 1
    indices = np.add.accumulate(advances, out=advances)
    if indices[-1] >= length:
        raise create_stream_error(f"a level has index {indices[-1]}; the chunk has {length}")
    return Levels(length, None, indices, values)
