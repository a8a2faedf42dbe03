"""The format of an update that is not `quantized`: a safetensors file of deltas, without metadata.

With the int8 encoding, the float32 tensor SCALES_TENSOR holds one scale for each group of
QUANTIZATION_GROUP_SIZE consecutive elements of each quantized tensor, in order of tensor name.
A tensor may instead be exact, in its sum's dtype, or bfloat16. Its scales are then unused.
"""

from collections.abc import Callable, Container, Mapping
from functools import lru_cache, partial
from typing import NamedTuple

import numpy as np

from lomara.protocol.errors import LomaraError
from lomara.protocol.tasks import Encoding
from lomara.protocol.tensors.dither import create_dither
from lomara.protocol.tensors.dtypes import (
    DTYPES,
    Array,
    get_delta_dtype,
    get_sum_dtype,
    is_integer,
    is_narrow_float,
    is_real_float,
)
from lomara.protocol.tensors.layout import (
    LAYOUT_CACHE_SIZE,
    Buffer,
    Layout,
    TensorEntry,
    TensorType,
    allocate_buffer,
    allocate_file,
    create_layout,
    format_names,
    get_tensor_type,
    parse_layout,
    read_elements,
    view_tensor,
    view_tensors,
)
from lomara.protocol.tensors.norms import BLOCK_SIZE
from lomara.protocol.tensors.slice_scales import SliceScales, find_slice_scales

SCALES_TENSOR = "__scales__"
QUANTIZATION_GROUP_SIZE = 1024
_INT8_LIMIT = 127
_MIN_BFLOAT16_EXPONENT = 5  # A slice with this exponent would have under 4 int8 levels.


class EncodedUpdate(NamedTuple):
    data: memoryview
    # What a lossy encoding dropped. Once the update is acknowledged, pass it to the next
    # encode_update of the same job; otherwise keep the previous residual. Empty for "native".
    residual: dict[str, Array]


@lru_cache(maxsize=LAYOUT_CACHE_SIZE)
def get_scale_ranges(model_layout: Layout) -> dict[str, range]:
    """Return the indices in SCALES_TENSOR of each tensor that the int8 encoding quantizes."""
    ranges = {}
    start = 0
    for name, entry in sorted(model_layout.tensors.items()):
        if is_real_float(entry.dtype):
            group_count = -(-entry.element_count // QUANTIZATION_GROUP_SIZE)
            ranges[name] = range(start, start + group_count)
            start += group_count
    return ranges


@lru_cache(maxsize=LAYOUT_CACHE_SIZE)
def get_update_layout(
    model_layout: Layout,
    encoding: Encoding,
    exact_names: frozenset[str] = frozenset(),
    bfloat16_names: frozenset[str] = frozenset(),
    is_dithered: bool = False,
) -> Layout:
    """Return the layout that encode_update writes. Its size is the update's size on the wire.

    With the int8 encoding, the tensors in exact_names and bfloat16_names are not quantized.
    A dithered `native` update has float32 deltas for all narrower floats.
    """
    types = {
        name: TensorType(get_delta_dtype(entry.dtype, encoding), entry.shape)
        for name, entry in model_layout.tensors.items()
    }
    if encoding == "native" and is_dithered:
        for name, entry in model_layout.tensors.items():
            if is_narrow_float(entry.dtype):
                types[name] = TensorType("F32", entry.shape)
    if encoding == "int8":
        for name in (exact_names | bfloat16_names) & get_scale_ranges(model_layout).keys():
            entry = model_layout.tensors[name]
            dtype = get_sum_dtype(entry.dtype) if name in exact_names else "BF16"
            types[name] = TensorType(dtype, entry.shape)
        scale_count = sum(map(len, get_scale_ranges(model_layout).values()))
        types[SCALES_TENSOR] = TensorType("F32", (scale_count,))
    return create_layout(types)


def list_quantized_tensors(model_layout: Layout, update_layout: Layout) -> dict[str, range]:
    """Return the part of get_scale_ranges that an update, or a sum, with update_layout uses."""
    entries = update_layout.tensors
    if SCALES_TENSOR not in entries:
        return {}
    ranges = get_scale_ranges(model_layout).items()
    return {name: indices for name, indices in ranges if entries[name].dtype == "I8"}


def encode_update(
    model: Buffer,
    trained: Mapping[str, Array],
    encoding: Encoding = "native",
    residual: Mapping[str, Array] | None = None,
    statistic_names: Container[str] = (),
    *,
    work_fraction: float = 1.0,
    has_exact_statistics: bool = False,
    has_slice_scales: bool = False,
    is_dithered: bool = False,
    allocate_update: Callable[[int], memoryview] = allocate_buffer,
    allocate_residual: Callable[[int], memoryview] = allocate_buffer,
) -> EncodedUpdate:
    """Encode `trained` minus the safetensors file `model`, plus the residual of a lossy encoding.

    `trained` must have exactly the model's tensor names and shapes, and finite values. A statistic
    has no residual: its value replaces the earlier ones, and with them their rounding errors.
    Besides what it allocates for the two safetensors files, it needs only a few MB.
    The delta of each tensor but the integers and the statistics is divided by work_fraction.
    Without has_exact_statistics, int8 loses the statistics of a tensor's smallest channels.
    With has_slice_scales, int8 sends a tensor with very small slices as bfloat16.
    With is_dithered, a `native` update has the noise of create_dither.
    """
    if encoding == "quantized":
        raise ValueError("encoding 'quantized' needs create_update_quantizer")
    model_layout = parse_layout(model)
    check_trained_tensors(model_layout, trained)
    exact_names = (x for x in model_layout.tensors if has_exact_statistics and x in statistic_names)
    bfloat16_names = []
    if has_slice_scales and encoding == "int8":
        slice_scales = find_update_scales(model, trained, statistic_names).items()
        bfloat16_names = [
            x for x, y in slice_scales if y.max_ungrouped_exponent >= _MIN_BFLOAT16_EXPONENT
        ]
    layout = get_update_layout(
        model_layout, encoding, frozenset(exact_names), frozenset(bfloat16_names), is_dithered
    )
    output = allocate_file(layout, allocate_update)
    dither = None
    if is_dithered and encoding == "native":
        dither = create_dither(view_tensors(model), trained)
    residual_types = {
        name: TensorType(get_sum_dtype(entry.dtype), (entry.element_count,))
        for name, entry in model_layout.tensors.items()
        if encoding != "native" and is_real_float(entry.dtype) and name not in statistic_names
    }
    next_residual = {}
    if residual_types:
        next_residual = view_tensors(
            allocate_file(create_layout(residual_types), allocate_residual)
        )
    encoded_tensors = {name: array.reshape(-1) for name, array in view_tensors(output).items()}
    scale_ranges = list_quantized_tensors(model_layout, layout)
    if encoding == "int8":
        encoded_tensors[SCALES_TENSOR][:] = 0
    for name, entry in model_layout.tensors.items():
        base, carried = view_tensor(model, entry), (residual or {}).get(name)
        if name not in next_residual or (carried is not None and carried.size != base.size):
            carried = None
        for start in range(0, base.size, BLOCK_SIZE):
            elements, scales = slice(start, start + BLOCK_SIZE), None
            if name in scale_ranges:
                indices = scale_ranges[name][start // QUANTIZATION_GROUP_SIZE :]
                scales = encoded_tensors[SCALES_TENSOR][indices.start : indices.stop]
            with np.errstate(all="ignore"):
                divisor = 1.0 if name in statistic_names else work_fraction
                delta = compute_delta(trained[name], base, entry.dtype, elements, divisor)
                if dither and name in dither.dtypes:
                    values = read_elements(trained[name], elements)
                    delta += dither.create_noise(name, values, delta) / divisor
                if carried is not None:
                    delta += carried.reshape(-1)[elements]
                decoded = _encode_block(delta, encoded_tensors[name][elements], scales)
                if not np.isfinite(decoded).all():
                    raise LomaraError(
                        "invalid", f"the delta of tensor {name!r} has NaN or infinity"
                    )
                if name in next_residual:
                    next_residual[name][elements] = delta - decoded.astype(delta.dtype, copy=False)
    return EncodedUpdate(output, next_residual)


def find_update_scales(
    model: Buffer, trained: Mapping[str, Array], statistic_names: Container[str]
) -> dict[str, SliceScales]:
    """Return those of each rounded tensor that has small slices."""
    found = {}
    for name, entry in parse_layout(model).tensors.items():
        if is_real_float(entry.dtype) and name not in statistic_names:
            base = view_tensor(model, entry)
            read_change = partial(compute_delta, trained[name], base, entry.dtype)
            if scales := find_slice_scales(entry.shape, read_change, partial(read_elements, base)):
                found[name] = scales
    return found


def _encode_block(delta: Array, encoded: Array, scales: Array | None) -> Array:
    """Fill `encoded`, and with int8 the first of `scales`. Return what they decode to."""
    if scales is not None:
        return _quantize_delta(delta, encoded, scales[: -(-delta.size // QUANTIZATION_GROUP_SIZE)])
    encoded[:] = delta
    return encoded


def check_trained_tensors(model_layout: Layout, trained: Mapping[str, Array]) -> None:
    if undeclared := trained.keys() - model_layout.tensors.keys():
        raise LomaraError("invalid", f"the model has no tensor {format_names(undeclared)}")
    if missing := model_layout.tensors.keys() - trained.keys():
        raise LomaraError("invalid", f"the trained model lacks tensor {format_names(missing)}")
    for name, entry in model_layout.tensors.items():
        dtype, shape = get_tensor_type(name, trained[name])
        if shape != entry.shape:
            raise LomaraError(
                "invalid", f"trained tensor {name!r} has shape {shape}; expected {entry.shape}"
            )
        if not _is_compatible(dtype, entry):
            raise LomaraError(
                "invalid", f"trained tensor {name!r} has dtype {dtype}; expected {entry.dtype}"
            )


def _is_compatible(dtype: str, entry: TensorEntry) -> bool:
    """A trainer may compute a real floating-point tensor in another precision."""
    return dtype == entry.dtype or (is_real_float(dtype) and is_real_float(entry.dtype))


def compute_delta(
    trained: Array, base: Array, dtype: str, elements: slice | Array, divisor: float = 1.0
) -> Array:
    """Return these elements of the flat difference, without a copy of the others.

    `divisor` does not apply to integers.
    """
    work_dtype = DTYPES["I64" if is_integer(dtype) else get_sum_dtype(dtype)]
    delta: Array = read_elements(trained, elements).astype(work_dtype)
    delta -= base.reshape(-1)[elements].astype(work_dtype, copy=False)
    if divisor != 1 and not is_integer(dtype):
        delta /= divisor
    return delta


def _quantize_delta(delta: Array, encoded: Array, scales: Array) -> Array:
    """Fill encoded and scales from the flat delta, and return the values that they decode to."""
    starts = np.arange(0, delta.size, QUANTIZATION_GROUP_SIZE)
    scales[:] = np.maximum.reduceat(np.abs(delta), starts) / _INT8_LIMIT
    element_scales = np.repeat(scales, QUANTIZATION_GROUP_SIZE)[: delta.size]
    levels = np.divide(delta, element_scales, out=np.zeros_like(delta), where=element_scales > 0)
    # A subnormal scale is inexact enough for a level to exceed the limit.
    encoded[:] = np.rint(levels).clip(-_INT8_LIMIT, _INT8_LIMIT)
    decoded: Array = encoded * element_scales
    return decoded
