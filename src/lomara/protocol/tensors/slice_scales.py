"""Finding the slices of a tensor, such as rows and columns, that need a finer rounding step.

Rescaling a feature and its weights preserves a network's function, and rescales their changes too.
So a slice is small if both its weights and its change are. A rarely active unit has only a small
change, and keeps the tensor's step. A rare feature that was trained from 0 has small weights too,
so an axis with many inactive small slices has no scales. Updates, sums and patches share this rule.
See journal/slice-scales.md.
"""

import math
from collections.abc import Callable, Iterator, Sequence
from typing import NamedTuple

import numpy as np

from lomara.protocol.tensors.dtypes import Array

MAX_EXPONENT = 48  # The square of 2 ** -MAX_EXPONENT is a normal float32 number.
_MIN_EXPONENT = 3
_MAX_SLICE_EXPONENT = 36  # Pretrained networks have smaller slices, which weight decay has emptied.
_SAMPLE_SIZE = 16  # Of each slice. While its sample is small, this many times more is read.
# The maximum of fewer values varies by octaves, so finer exponents would only take more bytes.
_MIN_PRECISE_SIZE = 4
_READ_SIZE = 1 << 16
# In a tensor above this size, consecutive slices under _SAMPLE_SIZE count as one of _GROUP_SIZE.
_MAX_UNGROUPED_SIZE = 1 << 16
_GROUP_SIZE = 512
# An axis is sparse if at least this number and this fraction of its small slices are inactive.
_MIN_INACTIVE_COUNT = 256  # A table in raw units can have fewer constant columns.
_MIN_INACTIVE_FRACTION = 1 / 32
_INACTIVE_OCTAVES = 6  # By which an inactive slice's change is smaller still than its weights.

# Returns a tensor's values at flat indices. Unlike indexing, `take` copies an unaligned tensor.
ValueReader = Callable[[Array], Array]


class _Axis(NamedTuple):
    """The value at flat index i is in slice i // run_length % extent."""

    run_count: int  # Of consecutive values, in each slice.
    extent: int
    run_length: int
    is_grouped: bool = False  # Each slice is _GROUP_SIZE consecutive values of the tensor.

    @property
    def slice_size(self) -> int:
        return self.run_count * self.run_length

    def iterate_positions(self, count: int) -> Iterator[Array]:
        """Yield up to `count` positions within a slice, from evenly spaced runs."""
        count = min(count, self.slice_size)
        # A first sample shares one cache line. The prime spreads a later one over a whole run.
        multiplier = 1 if count in (_SAMPLE_SIZE, self.slice_size) else 2654435761
        for start in range(0, count, _READ_SIZE):
            numbers = np.arange(start, min(start + _READ_SIZE, count))
            runs = numbers * self.run_count // count
            yield runs * self.run_length + numbers * multiplier % self.run_length

    def compute_indices(self, slices: Array, positions: Array) -> Array:
        """Return the flat indices, by position within a slice and then by slice."""
        runs, offsets = np.divmod(positions, self.run_length)
        starts = runs * (self.extent * self.run_length) + offsets
        indices: Array = starts[:, None] + slices * self.run_length
        return indices


class SliceScales(NamedTuple):
    """A value's step is its tensor's step over 2 ** the sum of its slices' exponents."""

    axes: Sequence[tuple[_Axis, Array]]  # With each slice's exponent.

    @property
    def max_exponent(self) -> int:
        return min(sum(int(exponents.max()) for _, exponents in self.axes), MAX_EXPONENT)

    @property
    def max_ungrouped_exponent(self) -> int:
        """Without the groups of consecutive values, for which int8 has scales of its own."""
        return SliceScales([item for item in self.axes if not item[0].is_grouped]).max_exponent

    def compute_exponents(self, indices: Array) -> Array:
        """Return a uint8 exponent for each flat index."""
        total = np.zeros(indices.shape, np.uint8)
        for axis, exponents in self.axes:
            runs = indices // axis.run_length
            total += exponents[runs - runs // axis.extent * axis.extent]
            np.minimum(total, MAX_EXPONENT, out=total)
        return total

    def expand_exponents(self, start: int, end: int) -> Array:
        """As compute_exponents for consecutive indices, without a division for each."""
        total = np.zeros(end - start, np.uint8)
        for axis, exponents in self.axes:
            first, last = start // axis.run_length, (end - 1) // axis.run_length
            expanded = np.resize(np.roll(exponents, -first), last + 1 - first)
            if axis.run_length > 1:
                bounds = (np.arange(first, last + 2) * axis.run_length).clip(start, end)
                expanded = expanded.repeat(np.diff(bounds))
            total += expanded
            np.minimum(total, MAX_EXPONENT, out=total)
        return total


def compute_powers_of_two(exponents: Array, sign: int = 1) -> Array:
    """Return 2 ** (sign * exponents) as float32 numbers, three times as fast as np.ldexp."""
    bits = np.multiply(exponents, sign << 23, dtype=np.int32)
    bits += 127 << 23
    powers: Array = bits.view(np.float32)
    return powers


def _list_axes(shape: Sequence[int]) -> list[_Axis]:
    size, axes = math.prod(shape), []
    for index, extent in enumerate(shape):
        axis = _Axis(math.prod(shape[:index]), extent, math.prod(shape[index + 1 :]))
        if size > _MAX_UNGROUPED_SIZE and axis.slice_size < _SAMPLE_SIZE:
            axis = _Axis(1, -(-size // _GROUP_SIZE), _GROUP_SIZE, is_grouped=True)
        if size and axis.extent > 1:
            axes.append(axis)
    return axes


def _count_octaves(maxima: Array) -> Array:
    """Return how often each of `maxima` can double within the largest, or MAX_EXPONENT for a 0."""
    octaves: Array = np.fmin(np.floor(np.log2(maxima.max() / maxima)), MAX_EXPONENT)
    return octaves


def _exceeds_chance(exponents: Array, slice_size: int) -> bool:
    """Whether more slices are small than among normal values, whose largest is 4 deviations."""
    counts = np.bincount(exponents, minlength=MAX_EXPONENT + 1)[::-1].cumsum()[::-1]
    odds = (4 * 0.5 ** np.arange(_MIN_EXPONENT, MAX_EXPONENT + 1)) ** slice_size
    expected = exponents.size * odds
    return bool((counts[_MIN_EXPONENT:] > 2 * expected + 6 * np.sqrt(expected)).any())


class _Sample(NamedTuple):
    """Each array is by slice."""

    axis: _Axis
    weight_maxima: Array
    change_maxima: Array
    octaves: Array  # By which both are small.


class _ScaleSearch:
    def __init__(
        self,
        size: int,
        read_change: ValueReader,
        read_weights: ValueReader | None,
        read_round_delta: ValueReader | None,
    ) -> None:
        self._read_round_delta = read_round_delta
        self._size, self._read_change, self._read_weights = size, read_change, read_weights
        self.axes: list[tuple[_Axis, Array]] = []

    def _measure_maxima(
        self, read_values: ValueReader | None, axis: _Axis, slices: Array, sample_size: int
    ) -> Array:
        """Return each slice's largest magnitude, with the exponents of the earlier axes."""
        maxima = np.zeros(slices.size)
        if read_values is None:
            return maxima
        for positions in axis.iterate_positions(sample_size):
            for start in range(0, slices.size, count := _READ_SIZE // positions.size):
                indices = axis.compute_indices(slices[start : start + count], positions)
                np.minimum(indices, self._size - 1, out=indices)  # The last group can be short.
                magnitudes = np.abs(read_values(indices.ravel()).astype(np.float64))
                magnitudes = magnitudes.reshape(indices.shape)
                if self.axes:
                    exponents = SliceScales(self.axes).compute_exponents(indices)
                    magnitudes *= compute_powers_of_two(exponents)
                part = maxima[start : start + count]
                np.maximum(part, magnitudes.max(axis=0), out=part)
        return maxima

    def sample_axis(self, axis: _Axis) -> _Sample | None:
        """Return None if no slice can be small."""
        slices = np.arange(axis.extent)
        weights = self._measure_maxima(self._read_weights, axis, slices, _SAMPLE_SIZE)
        if (octaves := _count_octaves(weights)).max() < _MIN_EXPONENT:
            return None
        changes = self._measure_maxima(self._read_change, axis, slices, _SAMPLE_SIZE)
        octaves = np.minimum(octaves, _count_octaves(changes))
        return _Sample(axis, weights, changes, octaves) if octaves.max() >= _MIN_EXPONENT else None

    def _is_sparse(self, axis: _Axis, is_small: Array, is_inactive: Array) -> bool:
        """Whether the slices are small because they are rarely active, as in a vocabulary."""
        min_count = max(_MIN_INACTIVE_COUNT, _MIN_INACTIVE_FRACTION * np.count_nonzero(is_small))
        inactive_count = np.count_nonzero(is_small & is_inactive)
        if self._read_round_delta is not None and inactive_count < min_count:
            # The residual hides which slices this round did not change.
            slices, sample_size = np.flatnonzero(is_small & ~is_inactive), 1
            while slices.size and sample_size < max(axis.slice_size, _SAMPLE_SIZE):
                sample_size *= _SAMPLE_SIZE
                maxima = self._measure_maxima(self._read_round_delta, axis, slices, sample_size)
                slices = slices[maxima == 0]
            inactive_count += slices.size
        return bool(inactive_count >= min_count)

    def add_axis(self, sample: _Sample) -> bool:
        """Return False if the axis is sparse. Its largest slices then decide the others' maxima."""
        axis, weights, changes, octaves = sample
        is_small, sample_size = octaves >= _MIN_EXPONENT, _SAMPLE_SIZE
        while sample_size < axis.slice_size and is_small.any():
            sample_size *= _SAMPLE_SIZE
            # The sample of a sparse change can be all zeros, so a large slice is read too.
            slices = np.union1d(np.flatnonzero(is_small), weights.argmax())
            for maxima, read_values in (weights, self._read_weights), (changes, self._read_change):
                measured = self._measure_maxima(read_values, axis, slices, sample_size)
                maxima[slices] = np.maximum(maxima[slices], measured)
            octaves = np.minimum(_count_octaves(weights), _count_octaves(changes))
            is_small &= octaves >= _MIN_EXPONENT
        excess_octaves = _count_octaves(changes) - octaves
        is_inactive = (changes == 0) | (excess_octaves >= _INACTIVE_OCTAVES)
        if self._read_weights is not None and self._is_sparse(axis, is_small, is_inactive):
            return False
        is_small &= (octaves <= _MAX_SLICE_EXPONENT) & (changes > 0)
        if self._read_round_delta is not None:
            is_small &= excess_octaves < _MIN_EXPONENT
        exponents = np.where(is_small, octaves, 0).astype(np.uint8)
        if axis.slice_size < _MIN_PRECISE_SIZE:
            exponents -= exponents % _MIN_EXPONENT
            exponents[exponents == _MIN_EXPONENT] = 0
        if np.isfinite(changes).all() and _exceeds_chance(exponents, axis.slice_size):
            self.axes.append((axis, exponents))
        return True


def find_slice_scales(
    shape: Sequence[int],
    read_change: ValueReader,
    read_weights: ValueReader | None = None,
    *,
    read_round_delta: ValueReader | None = None,
) -> SliceScales | None:
    """Return None if no slice is small. Weights that are absent or 0 count as small.

    No change times 2 ** its exponent exceeds the tensor's largest change.
    With read_round_delta, read_change includes a residual. A slice whose change is small even for
    its own weights then waits for a later round, and does not count.
    """
    search, axes = (
        _ScaleSearch(math.prod(shape), read_change, read_weights, read_round_delta),
        _list_axes(shape),
    )
    with np.errstate(all="ignore"):
        while samples := [sample for axis in axes if (sample := search.sample_axis(axis))]:
            # The clearest axis is first: one large column makes each row's maximum erratic.
            samples.sort(key=lambda sample: sample.octaves.mean(), reverse=True)
            if not search.add_axis(samples[0]):
                break
            axes = [sample.axis for sample in samples[1:]]
    return SliceScales(search.axes) if search.axes else None
