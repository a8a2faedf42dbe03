"""A keyframe: a model rounded to about 7 bits a parameter, and the patch that builds it from zeros.

Every step is a power of two, so all machines compute the same keyframe of a model.
"""

import math
from collections.abc import Callable, Collection, Iterator, Sequence

import numpy as np

from lomara.protocol.tensors.digests import create_hasher
from lomara.protocol.tensors.dtypes import DTYPES, Array, get_sum_dtype
from lomara.protocol.tensors.layout import (
    Buffer,
    TensorEntry,
    get_header_size,
    parse_header,
    parse_layout,
    view_components,
)
from lomara.protocol.tensors.levels import CHUNK_SIZE, MAX_LEVEL, encode_levels
from lomara.protocol.tensors.patches import (
    MAX_VALUES,
    PATCH_MAGIC,
    STEP,
    RecordKind,
    iterate_patched_parts,
)

MIN_ROUNDED_SIZE = 4096  # In elements. Smaller tensors are exact.
_LEVELS_PER_MEDIAN = 16  # The median magnitude is 16 to 32 steps.
_MAX_SAMPLE_SIZE = 1 << 14
_RUN_SIGNIFICANCE_BITS = 14  # Random signs then give a run in about one of 1,000 tensors.
_MAX_RUN_LENGTH = 4096
_MIN_SLICE_SIZE = 8  # Fewer values can all be small by chance.
_MAX_STACK_SIZE = 16  # An axis of up to this extent may stack unrelated vectors.
_MAX_RECORD_SIZE = 256  # A column of rows of up to this length is a strided run.
# Of a matrix. Filters with one sign take up to half as much of a trained ResNet's tensors.
_MIN_RUN_FRACTION = 1 / 8


def choose_keyframe_steps(model: Buffer, exact_names: Collection[str]) -> dict[str, float]:
    """Return the step of each tensor that the model's keyframe rounds."""
    steps = {}
    for name, entry in parse_layout(model).tensors.items():
        is_roundable = entry.dtype in MAX_VALUES and entry.element_count >= MIN_ROUNDED_SIZE
        if is_roundable and name not in exact_names:
            steps[name] = _choose_step(view_components(model, entry), entry)
    return {name: step for name, step in steps.items() if step}


def _choose_step(values: Array, entry: TensorEntry) -> float:
    """Return 0 if the tensor must stay exact, as one with an attention mask's huge values."""
    with np.errstate(invalid="ignore"):
        low, high = float(values.min()), float(values.max())
    largest = max(abs(high), abs(low))
    if largest == 0:
        return 1.0
    # The multiplier is a prime, so the indices cover all rows and columns.
    indices = np.arange(min(values.size, _MAX_SAMPLE_SIZE)) * 2654435761 % values.size
    sample = np.abs(values[indices].astype(np.float64))
    sample = sample[sample > 0]
    if not (sample.size and largest < MAX_VALUES[entry.dtype] / 2):
        return 0.0
    if low < 0 < high:
        smallest = _measure_smallest_slice(values.reshape(entry.shape))
        smallest = min(smallest, _measure_smallest_in_runs(values, entry.shape))
    else:  # A network may divide by such values, so each keeps its relative precision.
        smallest = _find_smallest_magnitude(values)
    if smallest >= 1 and np.array_equal(sample, np.rint(sample)):  # Indices or counts.
        step = min(_compute_step(np.median(sample)), 1.0)
    else:
        step = _compute_step(min(np.median(sample), smallest))
    is_normal = step >= np.finfo(DTYPES[get_sum_dtype(entry.dtype)]).tiny
    return step if is_normal and largest / step <= MAX_LEVEL else 0.0


def _compute_step(magnitude: float) -> float:
    return math.ldexp(0.5 / _LEVELS_PER_MEDIAN, math.frexp(magnitude)[1])


def _find_smallest_magnitude(values: Array) -> float:
    """Zeros do not count."""
    blocks = (values[start : start + CHUNK_SIZE] for start in range(0, values.size, CHUNK_SIZE))
    return min(
        float(np.abs(block[block != 0].astype(np.float64)).min(initial=math.inf))
        for block in blocks
    )


def _measure_smallest_slice(tensor: Array) -> float:
    """Return the least of the largest magnitudes of the nonzero slices along any axis.

    A row or a column has its own scale if its feature does, as with inputs in raw units.
    A stacked vector with one sign, such as deviations beside means, counts by its smallest value.
    """
    smallest = math.inf
    for axis, extent in enumerate(tensor.shape):
        if extent > 1 and tensor.size >= _MIN_SLICE_SIZE * extent:
            slices = tensor.reshape(math.prod(tensor.shape[:axis]), extent, -1)
            highs, lows = slices.max(axis=0).max(axis=1), slices.min(axis=0).min(axis=1)
            smallest = min(smallest, _find_smallest_magnitude(np.maximum(highs, -lows)))
            if extent <= _MAX_STACK_SIZE:
                for index in np.flatnonzero((lows >= 0) | (highs <= 0)):
                    smallest = min(smallest, _find_smallest_magnitude(slices[:, index].ravel()))
    return smallest


def _measure_smallest_in_runs(values: Array, shape: Sequence[int]) -> float:
    """Return the least magnitude in any strided run of one sign that is too long for chance.

    Deviations form one, whether they are concatenated or interleaved with means.
    """
    row_lengths = (math.prod(shape[axis:]) for axis in range(1, len(shape)))
    strides = {*range(1, _MAX_STACK_SIZE + 1), *(x for x in row_lengths if x <= _MAX_RECORD_SIZE)}
    min_length = values.size.bit_length() + _RUN_SIGNIFICANCE_BITS
    starts = range(0, values.size, CHUNK_SIZE)
    smallest, member_count = math.inf, 0
    for has_sign, has_opposite_sign in (np.greater, np.less), (np.less, np.greater):
        count = sum(
            np.count_nonzero(has_opposite_sign(values[x : x + CHUNK_SIZE], 0)) for x in starts
        )
        # The rarer the opposite sign is, the longer are the runs that chance gives.
        length = math.ceil(min_length / -math.log2(1 - count / values.size))
        length = min(max(length, min_length), _MAX_RUN_LENGTH)
        for start in starts:
            block = values[start : start + CHUNK_SIZE + length * max(strides)]
            signed, members = _pack_flags(has_sign(block, 0)), 0
            for stride in strides:
                if _find_run_starts(signed, stride, min_length):  # Zeros only continue a run.
                    allowed = _pack_flags(~has_opposite_sign(block, 0))
                    members |= _extend_runs(
                        _find_run_starts(allowed, stride, length), stride, length
                    )
            if members:
                packed = np.frombuffer(members.to_bytes(-(-block.size // 8), "little"), np.uint8)
                is_member = np.unpackbits(packed, count=block.size, bitorder="little").view(bool)
                smallest = min(smallest, _find_smallest_magnitude(block[is_member]))
                member_count += int(np.count_nonzero(is_member[:CHUNK_SIZE]))
    is_vector = max(shape) == values.size
    return smallest if is_vector or member_count >= _MIN_RUN_FRACTION * values.size else math.inf


def _pack_flags(flags: Array) -> int:
    return int.from_bytes(np.packbits(flags, bitorder="little").tobytes(), "little")


def _list_doubling_shifts(length: int) -> list[int]:
    """Return the offsets by which copies of a run of 1 grow it to `length`."""
    return [min(2**x, length - 2**x) for x in range((length - 1).bit_length())]


def _find_run_starts(flags: int, stride: int, length: int) -> int:
    """Return the bits of `flags` at which `length` set bits start, `stride` apart."""
    for shift in _list_doubling_shifts(length):
        flags &= flags >> shift * stride
    return flags


def _extend_runs(starts: int, stride: int, length: int) -> int:
    for shift in _list_doubling_shifts(length):
        starts |= starts << shift * stride
    return starts


def _compute_levels(values: Array, step: float, dtype: str) -> Array:
    work_dtype = DTYPES[get_sum_dtype(dtype)]
    levels: Array = np.rint(np.divide(values, work_dtype.type(step), dtype=work_dtype))
    return levels


def round_to_keyframe(values: Array, step: float, dtype: str) -> Array:
    """Return the keyframe's values of a block of a tensor with that step."""
    levels = _compute_levels(values, step, dtype)
    # Adding zero turns -0.0 into 0.0, as the patch does.
    rounded: Array = (levels * levels.dtype.type(step) + 0).astype(values.dtype, copy=False)
    return rounded


def create_keyframe(
    model: Buffer, exact_names: Collection[str], allocate: Callable[[int], memoryview]
) -> tuple[memoryview, bytes]:
    """Return the keyframe, in memory from `allocate`, and its patch."""
    patch = _encode_patch(model, choose_keyframe_steps(model, exact_names))
    keyframe = allocate(len(model))
    write_chain_result(None, [patch], keyframe)
    return keyframe, patch


def _encode_patch(model: Buffer, steps: dict[str, float]) -> bytes:
    """Return the model's header, and then a patch that applies to zeros."""
    layout = parse_layout(model)
    parts: list[Buffer] = [layout.header, PATCH_MAGIC]
    for name, entry in layout.tensors.items():
        if name not in steps:
            parts += [bytes([RecordKind.EXACT]), memoryview(model)[entry.start : entry.end]]
            continue
        parts += [bytes([RecordKind.ROUNDED]), STEP.pack(steps[name])]
        values = view_components(model, entry)
        for start in range(0, values.size, CHUNK_SIZE):
            block = values[start : start + CHUNK_SIZE]
            parts.append(encode_levels(_compute_levels(block, steps[name], entry.dtype)))
    return b"".join(parts)


def iterate_chain_parts(base: Buffer | None, patches: Sequence[Buffer]) -> Iterator[memoryview]:
    """As iterate_patched_parts. Without `base`, the first patch is a keyframe's."""
    source = memoryview(patches[0] if base is None else base)
    header_size = get_header_size(source)
    layout = parse_header(bytes(source[:header_size]))
    if base is None:
        patches = [source[header_size:], *patches[1:]]
    return iterate_patched_parts(base, layout, patches)


def write_chain_result(
    base: Buffer | None, patches: Sequence[Buffer], destination: memoryview
) -> str:
    """Return the digest of what was written."""
    hasher, offset = create_hasher(), 0
    for part in iterate_chain_parts(base, patches):
        hasher.update(part)
        destination[offset : offset + len(part)] = part
        offset += len(part)
    return hasher.hexdigest()
