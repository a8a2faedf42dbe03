"""A decoder of `quantized` streams that follows docs/protocol.md and imports nothing of Lomara."""

import io
import struct

import numpy as np
import zstandard

EXACT_DTYPES = {1: "<i1", 2: "<i2", 3: "<i4", 4: "<i8", 5: "<f4", 6: "<f8"}


def _unpack_fields(file: io.BytesIO, layout: str) -> tuple:
    return struct.unpack(layout, file.read(struct.calcsize(layout)))


def _decompress_frame(frame: bytes) -> bytes:
    return zstandard.decompress(bytes.fromhex("28b52ffd") + frame)


def _read_levels(file: io.BytesIO, count: int) -> np.ndarray:
    digit_bits, extra_size, code_count, size = _unpack_fields(file, "<BBII")
    symbols = io.BytesIO(_decompress_frame(file.read(size)) if size else b"")
    packed = np.frombuffer(symbols.read(-(-count * digit_bits // 8)), np.uint8)
    codes, extras = symbols.read(code_count), symbols.read()
    extra_count = len(extras) // extra_size
    extra_values = (
        int.from_bytes(extras[index::extra_count], "little", signed=True)
        for index in range(extra_count)
    )
    if digit_bits:
        bits = np.unpackbits(packed).reshape(-1, digit_bits)[:count].astype(int)
        levels = bits @ 2 ** np.arange(digit_bits)[::-1] - bits[:, 0] * 2**digit_bits
        if extras:
            levels[levels == -(2 ** (digit_bits - 1))] = list(extra_values)
        return levels
    levels, index = np.zeros(count), 0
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
        if kind in EXACT_DTYPES:
            data = _decompress_frame(file.read(*_unpack_fields(file, "<I")))
            values[:] = np.frombuffer(data, EXACT_DTYPES[kind])
        else:
            stride, first, scale = _unpack_fields(file, "<BBf")
            if kind == 7:
                data = _decompress_frame(file.read(*_unpack_fields(file, "<I")))
                scale *= 0.5 ** np.frombuffer(data, np.uint8)
            values[first::stride] = scale * _read_levels(file, values[first::stride].size)
    remaining, deltas = np.concatenate(chunks), {}
    for name in sorted(model, key=lambda name: (not _has_wide_sum(model[name]), name)):
        is_complex = model[name].dtype.kind == "c"
        values, remaining = np.split(remaining, [model[name].size * (1 + is_complex)])
        deltas[name] = (values.view(complex) if is_complex else values).reshape(model[name].shape)
    assert not remaining.size
    return deltas
