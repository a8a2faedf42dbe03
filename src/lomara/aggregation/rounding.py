"""Rounds a `quantized` job's next model to its predecessor plus a small patch.

What the rounding drops is the residual. It stays in the optimizer state and joins the next round's
change, so errors do not add up. docs/aggregation.md has the formulas.
"""

import math
from collections.abc import Callable, Mapping, Sequence
from functools import partial
from itertools import accumulate, cycle
from typing import NamedTuple

import msgspec
import numpy as np

from lomara.aggregation.blocks import map_ranges
from lomara.aggregation.residuals import RoundingState, copy_signs, get_sample_indices
from lomara.protocol.api import VersionRounding
from lomara.protocol.patches import ROUNDING_THRESHOLD
from lomara.protocol.tasks import Member
from lomara.protocol.tensors import Array, Buffer, Layout, TensorEntry, parse_layout
from lomara.protocol.tensors.keyframes import round_to_keyframe
from lomara.protocol.tensors.levels import CHUNK_SIZE, MAX_LEVEL, encode_levels
from lomara.protocol.tensors.members import select_member_tensors
from lomara.protocol.tensors.patches import (
    MAX_VALUES,
    PATCH_MAGIC,
    STEP,
    RecordKind,
    add_levels,
)
from lomara.protocol.tensors.slice_scales import (
    SliceScales,
    compute_powers_of_two,
    find_slice_scales,
)

# The smallest tensors, such as biases, stay exact within an allowance that they share.
_MAX_EXACT_SIZE = 4096
_MIN_EXACT_BYTES = 16 * 1024
_EXACT_BITS_PER_PARAMETER = 0.05
# The exact tensors' bytes count toward a patch's size, but take at most this part of it.
_MAX_EXACT_FRACTION = 0.5
_STEP_SEARCH_COUNT = 12
# The bounds of a step, relative to its tensor's largest change.
_MIN_RELATIVE_STEP = 32 / MAX_LEVEL
_MAX_RELATIVE_STEP = 0.975 / ROUNDING_THRESHOLD
# A tensor whose levels lack more octaves than this for its smallest slice stays exact, within an
# allowance of values that such tensors share.
_MAX_MISSING_OCTAVES = 2
_WIDE_TENSOR_ALLOWANCE = 1 << 16


class Rounding(NamedTuple):
    patch: bytes
    steps: dict[str, float]  # Of each tensor that was rounded.
    keyframe_steps: dict[str, float]  # Of each tensor that the base's keyframe rounds, if any.


class _Step(NamedTuple):
    """A patch has one step for a tensor, so all but its smallest slices skip levels."""

    size: float  # 0: the tensor stays exact.
    scales: SliceScales | None = None
    max_exponent: int = 0  # Larger exponents count as this one, which MAX_LEVEL limits.

    @property
    def patch_step(self) -> float:
        return math.ldexp(self.size, -self.max_exponent)

    def compute_levels(self, difference: Array, start: int) -> Array:
        """Return the multiples of patch_step for the block at the flat index `start`."""
        if self.scales is None:
            return _compute_levels(difference, self.size)
        exponents = self.scales.expand_exponents(start, start + difference.size)
        np.minimum(exponents, self.max_exponent, out=exponents)
        levels = _compute_levels(difference * compute_powers_of_two(exponents), self.size)
        levels <<= self.max_exponent - exponents
        return levels


class RoundedTensor(NamedTuple):
    """Flat views of a tensor whose exact change is known, and whose output is not yet written."""

    dtype: str
    shape: tuple[int, ...]
    current: Array
    change: Array  # With the previous residual. It may share its memory with an output.
    round_delta: Array  # It is 0 where no update of the round has a change.
    output: Array
    state: RoundingState
    add_change: Callable[[Array, Array], Array]  # Returns the exact values, in their dtype.
    max_difference: float  # The largest magnitude of the exact values minus `current`.
    min_bits: float
    keyframe_step: float | None

    def compute_exact_values(self, indices: slice | Array) -> Array:
        return self.add_change(self.current[indices], self.change[indices])

    def compute_base(self, indices: slice) -> Array:
        """Return the values to which the patch applies."""
        if self.keyframe_step is None:
            return self.current[indices]
        return round_to_keyframe(self.current[indices], self.keyframe_step, self.dtype)

    def compute_difference(self, indices: slice | Array) -> Array:
        return self.subtract(self.compute_exact_values(indices), self.current[indices])

    def subtract(self, values: Array, start: Array) -> Array:
        """Both have the tensor's dtype, so a change that it cannot hold takes no bits."""
        difference: Array = np.subtract(values, start, dtype=self.change.dtype)
        return difference

    def list_blocks(self) -> list[slice]:
        starts = range(0, self.current.size, CHUNK_SIZE)
        return [slice(start, start + CHUNK_SIZE) for start in starts]


def select_rounded_tensors(layout: Layout, parameter_names: Sequence[str]) -> set[str]:
    """Return those of parameter_names that a version rounds."""
    entries = {x: layout.tensors[x] for x in parameter_names}
    entries = {name: entry for name, entry in entries.items() if entry.dtype in MAX_VALUES}
    parameter_count = sum(entry.element_count for entry in entries.values())
    allowance_bytes = max(_MIN_EXACT_BYTES, parameter_count * _EXACT_BITS_PER_PARAMETER / 8)
    names = set()
    for name, entry in sorted(entries.items(), key=lambda item: (item[1].element_count, item[0])):
        allowance_bytes -= entry.end - entry.start
        if entry.element_count >= _MAX_EXACT_SIZE or allowance_bytes < 0:
            names.add(name)
    return names


def round_model(
    model: Buffer,
    output: Buffer,
    tensors: Mapping[str, RoundedTensor],
    bits_per_parameter: float,
    keyframe_steps: Mapping[str, float],
    thread_count: int,
) -> Rounding:
    """Write `tensors` and their residuals. `output` already has the other tensors."""
    layout = parse_layout(model)
    records: dict[str, list[Buffer]] = {}
    for name, entry in layout.tensors.items():
        if name not in tensors:
            records[name] = _encode_exact_record(model, output, entry, name in keyframe_steps)
    exact_bytes = sum(len(part) for record in records.values() for part in record)
    exact_bits = 8 * exact_bytes / sum(tensor.current.size for tensor in tensors.values())
    bits = bits_per_parameter - min(exact_bits, _MAX_EXACT_FRACTION * bits_per_parameter)

    with np.errstate(all="ignore"):
        steps = {name: _choose_step(x, max(bits, x.min_bits)) for name, x in tensors.items()}
    steps |= dict.fromkeys(_select_wide_tensors(tensors, steps), _Step(0.0))
    blocks = [(name, indices) for name in tensors for indices in tensors[name].list_blocks()]
    ranges = map_ranges(partial(_round_blocks, tensors, steps), blocks, thread_count)
    for name, step in steps.items():
        if step.size:
            records[name] = [bytes([RecordKind.ROUNDED]), STEP.pack(step.patch_step)]
        else:
            entry = layout.tensors[name]
            records[name] = _encode_exact_record(model, output, entry, name in keyframe_steps)
    for name, coded in (block for blocks_of_range in ranges for block in blocks_of_range):
        records[name].append(coded)
    parts = [part for name in layout.tensors for part in records[name]]
    sizes = {name: step.size for name, step in steps.items() if step.size}
    return Rounding(b"".join([PATCH_MAGIC, *parts]), sizes, dict(keyframe_steps))


def add_rounding(
    manifests: Sequence[bytes], members: Sequence[Member], rounding: Rounding
) -> list[bytes]:
    """Return each member's manifest with its own tensors' steps. One manifest may stand for all."""
    results = []
    for member, manifest in zip(members, cycle(manifests)):
        fields = msgspec.json.decode(manifest, type=dict[str, msgspec.Raw])
        own_rounding = VersionRounding(
            ROUNDING_THRESHOLD,
            select_member_tensors(rounding.steps, member, members),
            select_member_tensors(rounding.keyframe_steps, member, members),
        )
        results.append(msgspec.json.encode({**fields, "rounding": own_rounding}))
    return results


def _encode_exact_record(
    model: Buffer, output: Buffer, entry: TensorEntry, has_rounded_base: bool
) -> list[Buffer]:
    previous, values = (memoryview(buffer)[entry.start : entry.end] for buffer in (model, output))
    is_equal = np.array_equal(np.frombuffer(previous, np.uint8), np.frombuffer(values, np.uint8))
    if is_equal and not has_rounded_base:
        return [bytes([RecordKind.UNCHANGED])]
    return [bytes([RecordKind.EXACT]), values]


def _select_wide_tensors(
    tensors: Mapping[str, RoundedTensor], steps: Mapping[str, _Step]
) -> list[str]:
    """Return those that stay exact because their slices' scales differ too much for the levels."""
    candidates = sorted(
        (tensors[name].current.size, name)
        for name, step in steps.items()
        if step.scales and step.scales.max_exponent > step.max_exponent + _MAX_MISSING_OCTAVES
    )
    totals = accumulate(size for size, _ in candidates)
    return [x for (_, x), y in zip(candidates, totals, strict=True) if y <= _WIDE_TENSOR_ALLOWANCE]


def _choose_step(tensor: RoundedTensor, bits: float) -> _Step:
    """Return the least step at which the levels have an entropy of `bits`, or 0 to keep it exact.

    The largest change always gets a level, so a tensor of equal magnitudes cannot starve.
    """
    high, work_dtype = tensor.max_difference, tensor.change.dtype
    if not 0 < high < math.inf:
        return _Step(0.0)
    max_difference = high + (tensor.keyframe_step or 0.0) / 2
    low = max(high * _MIN_RELATIVE_STEP, float(np.finfo(work_dtype).tiny))
    # A keyframe's error is at most half of its step, and the levels must also cover that.
    low = max(low, (tensor.keyframe_step or 0.0) / (MAX_LEVEL / 2))
    high = min(max(high * _MAX_RELATIVE_STEP, low), float(np.finfo(work_dtype).max))
    indices = get_sample_indices(tensor.current.size)
    sample = tensor.compute_difference(indices).astype(np.float64)
    scales = find_slice_scales(
        tensor.shape,
        tensor.compute_difference,
        tensor.current.__getitem__,
        read_round_delta=tensor.round_delta.__getitem__,
    )
    if scales:
        exponents = scales.compute_exponents(np.arange(0, indices.stop, indices.step))
        sample *= compute_powers_of_two(exponents)
    for _ in range(_STEP_SEARCH_COUNT):
        step = math.sqrt(low) * math.sqrt(high)
        if _measure_entropy(_compute_levels(sample, step)) > bits:
            low = step
        else:
            high = step
    step = float(work_dtype.type(high))
    if scales is None:
        return _Step(step)
    # The patch's step must be a normal number, and the largest level within MAX_LEVEL of it.
    max_ratio = min(
        MAX_LEVEL / (max_difference / step + 1), step / float(np.finfo(work_dtype).tiny)
    )
    return _Step(step, scales, min(scales.max_exponent, max(0, math.floor(math.log2(max_ratio)))))


def _compute_levels(difference: Array, step: float) -> Array:
    levels: Array = difference / difference.dtype.type(step)
    levels += copy_signs(difference.dtype.type(1 - ROUNDING_THRESHOLD), levels)
    return levels.astype(np.int32)  # It truncates toward zero.


def _measure_entropy(levels: Array) -> float:
    counts = np.bincount(levels - levels.min())
    probabilities = counts[counts > 0] / levels.size
    return float(-probabilities @ np.log2(probabilities))


def _round_blocks(
    tensors: Mapping[str, RoundedTensor],
    steps: Mapping[str, _Step],
    blocks: Sequence[tuple[str, slice]],
) -> list[tuple[str, bytes]]:
    """Return the tensor's name and the coded levels for each block of a tensor with a step."""
    coded_blocks = []
    with np.errstate(all="ignore"):
        for name, indices in blocks:
            tensor, step = tensors[name], steps[name]
            values = tensor.compute_exact_values(indices)
            if step.size:
                base = tensor.compute_base(indices)
                levels = step.compute_levels(tensor.subtract(values, base), indices.start)
                values = add_levels(base, levels, step.patch_step, tensor.dtype)
                coded_blocks.append((name, encode_levels(levels)))
            residual = tensor.subtract(values, tensor.current[indices])
            np.subtract(tensor.change[indices], residual, out=residual)
            tensor.state.write_block(indices, residual)
            tensor.output[indices] = values
    return coded_blocks
