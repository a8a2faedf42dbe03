"""A decoder of `quantized` streams that follows docs/protocol.md and imports nothing of Lomara."""

import io
import struct
import zlib

import numpy as np

DIGITS_PER_BYTE = {3: 5, 5: 3, 15: 2, 255: 1}
EXACT_DTYPES = {1: "<i1", 2: "<i2", 3: "<i4", 4: "<i8", 5: "<f4", 6: "<f8"}


def _unpack_fields(file: io.BytesIO, layout: str) -> tuple:
    return struct.unpack(layout, file.read(struct.calcsize(layout)))


def _read_levels(file: io.BytesIO, count: int) -> np.ndarray:
    radix, extra_size, code_count, size = _unpack_fields(file, "<BBII")
    symbols = io.BytesIO(zlib.decompress(file.read(size), -15) if size else b"")
    levels = np.zeros(count)
    if radix:
        digit_count = DIGITS_PER_BYTE[radix]
        packed = symbols.read(-(-count // digit_count))
        digits = [byte // radix**index % radix for byte in packed for index in range(digit_count)]
        levels += np.array(digits[:count]) - radix // 2
    codes, extras = symbols.read(code_count), symbols.read()
    extra_count = len(extras) // extra_size
    extra_values = (
        int.from_bytes(extras[index::extra_count], "little", signed=True)
        for index in range(extra_count)
    )
    index = 0
    for code in codes:
        if code >= 240:
            index += 80 * (code - 239)
            continue
        index += code // 3
        levels[index] += (1, -1)[code % 3] if code % 3 < 2 else next(extra_values)
        index += 1
    return levels


def _has_wide_sum(tensor: np.ndarray) -> bool:
    return tensor.dtype.kind in "biuc" or tensor.dtype == np.float64


def decode_stream(stream: bytes, model: dict[str, np.ndarray]) -> dict[str, np.ndarray]:
    """Return each tensor's delta, in float64 or complex128."""
    file = io.BytesIO(stream)
    assert _unpack_fields(file, "<8sd")[0] == b"LOMARAQ1"
    chunks = [np.zeros(0)]
    while file.tell() < len(stream):
        length, kind = _unpack_fields(file, "<IB")
        chunks.append(values := np.zeros(length))
        if kind:
            data = zlib.decompress(file.read(*_unpack_fields(file, "<I")), -15)
            values[:] = np.frombuffer(data, EXACT_DTYPES[kind])
        else:
            stride, first, scale = _unpack_fields(file, "<BBf")
            values[first::stride] = scale * _read_levels(file, values[first::stride].size)
    remaining, deltas = np.concatenate(chunks), {}
    for name in sorted(model, key=lambda name: (not _has_wide_sum(model[name]), name)):
        is_complex = model[name].dtype.kind == "c"
        values, remaining = np.split(remaining, [model[name].size * (1 + is_complex)])
        deltas[name] = (values.view(complex) if is_complex else values).reshape(model[name].shape)
    assert not remaining.size
    return deltas
