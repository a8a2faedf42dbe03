"""Choosing each chunk's stride and step, for the least total variance at a given number of bits.

A chunk sends every stride-th value, rounded stochastically to a multiple of its step. With
`variance` and `bits` for rounding all of its values, it has the variance
(stride - 1) * sum of squares + stride * variance, and bits / stride. Each chunk minimizes its
variance plus one common price for each bit. See journal/update-codec.md.

Half of the total counts each variance relative to the square of its chunk's mean magnitude, since
rescaling a model's layers can preserve its function. The other half counts absolute variances: with
SGD the loss is most sensitive to the largest deltas, and they decide the decoded norm.
"""

import math
from collections.abc import Sequence
from functools import cache, lru_cache
from typing import NamedTuple

import numpy as np

from lomara.protocol.tensors.dtypes import Array

MAX_STRIDE = 255
# A histogram bin is a float32's exponent and the first 2 bits of its fraction.
_BIN_SHIFT = 21
_BINS_PER_OCTAVE = 4
_BIN_COUNT = 20 * _BINS_PER_OCTAVE  # Down from the largest value's. Smaller values count as 0.
# The candidate steps, relative to the lower edge of the power of 2 that has the largest value. The
# least keeps every level within MAX_LEVEL.
_STEPS = 2.0 ** (np.arange(-13 * 4, 8 * 4 + 1) / 4)
_MAX_EXACT_LEVEL = 8  # The entropy of larger levels is estimated by their bit length.
_CLASS_COUNT = _MAX_EXACT_LEVEL + 13
_POINTS_PER_BIN = 8
# The range of the search for the price of a bit, relative to the sum of squares over the bits.
_MIN_PRICE_OCTAVE, _MAX_PRICE_OCTAVE = -48, 16
_SEARCH_ITERATION_COUNT = 10


class ChunkStatistics(NamedTuple):
    length: int
    row_length: int  # The last extent of its tensor.
    importance: float  # The factor of its relative variance in the total.
    unit: float  # The largest power of 2 that is no larger than its largest magnitude.
    histogram: Array  # Of the magnitudes below 2 * unit, in _BIN_COUNT bins.
    # Two more, in which each value counts with the square and the fourth power of the factor that
    # decoding applies to it. None: every factor is 1.
    weighted_histograms: tuple[Array, Array] | None = None


class ChunkPlan(NamedTuple):
    stride: int
    step: float


def measure_chunk(
    values: Array, row_length: int, importance: float, factors: Array | None = None
) -> ChunkStatistics:
    """`values` are finite float32 numbers, which decoding multiplies by `factors`."""
    bins = (values.view(np.uint32) << 1) >> (_BIN_SHIFT + 1)
    histogram, unit = _create_histogram(bins)
    weighted = None
    if factors is not None:
        squares = np.square(factors, dtype=np.float64)
        weighted = _create_histogram(bins, squares)[0], _create_histogram(bins, squares**2)[0]
    return ChunkStatistics(values.size, row_length, importance, unit, histogram, weighted)


def _create_histogram(bins: Array, weights: Array | None = None) -> tuple[Array, float]:
    """Return the `histogram` and the `unit` of ChunkStatistics."""
    counts = np.bincount(bins, weights, minlength=_BINS_PER_OCTAVE)
    counts[:_BINS_PER_OCTAVE] = 0  # Zeros and subnormal values.
    exponent = (counts.size - 1) // _BINS_PER_OCTAVE
    end = _BIN_COUNT + (exponent + 1) * _BINS_PER_OCTAVE
    padded = np.zeros(end, np.float32 if weights is None else np.float64)
    padded[_BIN_COUNT : _BIN_COUNT + counts.size] = counts
    return padded[end - _BIN_COUNT :].copy(), 2.0 ** (exponent - 127)


class _BinTables(NamedTuple):
    """Means over the values of each bin."""

    squares: Array  # [bin]
    variances: Array  # [bin, step]
    # [bin, step]: the squared mean and the variance of a rounded value's square.
    squared_energies: Array
    energy_variances: Array
    class_odds: Array  # [bin, step * class]: the probability of each class of nonzero level.
    class_bits: Array  # [class]: those of the sign and of the level within its class.


@cache
def _create_bin_tables() -> _BinTables:
    octaves, quarters = np.divmod(np.arange(_BIN_COUNT), _BINS_PER_OCTAVE)
    points = (np.arange(_POINTS_PER_BIN) + 0.5) / _POINTS_PER_BIN
    fractions = 1 + (quarters[:, None] + points) / _BINS_PER_OCTAVE
    magnitudes = fractions * 2.0 ** (octaves - octaves[-1])[:, None]
    lower, odds = np.divmod(magnitudes[:, :, None] / _STEPS, 1.0)
    variances = (odds * (1 - odds)).mean(axis=1) * _STEPS**2
    # Such a fine step can divide all of a bin's points, which would then show no variance.
    bin_widths = 2.0 ** (octaves - octaves[-1])[:, None] / _BINS_PER_OCTAVE
    variances = np.where(bin_widths > 2 * _STEPS, _STEPS**2 / 6, variances)
    energies = (lower**2 + odds * (2 * lower + 1)) * _STEPS**2
    energy_variances = odds * (1 - odds) * (2 * lower + 1) ** 2 * _STEPS**4
    class_odds = np.zeros((_BIN_COUNT, _STEPS.size, _CLASS_COUNT + 1))
    bins, _, steps = np.indices(lower.shape)
    for levels, level_odds in ((lower, 1 - odds), (lower + 1, odds)):
        octave = np.log2(np.maximum(levels / _MAX_EXACT_LEVEL, 1)).astype(int)
        classes = np.minimum(levels, _MAX_EXACT_LEVEL).astype(int) + octave
        np.add.at(class_odds, (bins, steps, classes), level_odds / _POINTS_PER_BIN)
    class_octaves = np.arange(1, _CLASS_COUNT + 1) - _MAX_EXACT_LEVEL
    class_bits = 1 + np.where(class_octaves < 0, 0, class_octaves + math.log2(_MAX_EXACT_LEVEL))
    nonzero_odds = class_odds[:, :, 1:].reshape(_BIN_COUNT, -1)
    return _BinTables(
        (magnitudes**2).mean(axis=1),
        variances,
        (energies**2).mean(axis=1),
        energy_variances.mean(axis=1),
        nonzero_odds,
        class_bits,
    )


def _estimate_bits(chunk: ChunkStatistics) -> Array:
    """Return the entropy of the chunk's levels at each step."""
    tables = _create_bin_tables()
    counts = (chunk.histogram @ tables.class_odds).reshape(_STEPS.size, _CLASS_COUNT)
    all_counts = np.column_stack([chunk.length - counts.sum(axis=1), counts]).clip(1e-12)
    entropy = -(all_counts * np.log2(all_counts / chunk.length)).sum(axis=1)
    bits: Array = entropy + counts @ tables.class_bits
    return bits.clip(1e-12)


@lru_cache(maxsize=1024)
def _list_nearest_strides(row_length: int) -> Array:
    """Map each stride to the nearest one that does not sample the same columns in every row."""
    strides = np.array([x for x in range(1, MAX_STRIDE + 1) if math.gcd(x, row_length) == 1])
    ratios = np.arange(MAX_STRIDE + 1).clip(1)[:, None] / strides
    nearest: Array = strides[np.abs(np.log(ratios)).argmin(axis=1)]
    return nearest.astype(np.uint8)


class _Choice(NamedTuple):
    strides: Array  # By chunk.
    steps: Array  # By chunk, as in _STEPS.
    bit_count: float
    variance: float


class _Costs(NamedTuple):
    """Each is indexed by chunk and step."""

    strides: Array
    bits: Array
    variances: Array


def _choose_steps(price: float, costs: _Costs) -> _Choice:
    """`price` is the variance that one bit is worth."""
    strides, bits, variances = costs
    best = np.arange(len(bits)), (variances + price * bits).argmin(axis=1)
    return _Choice(strides[best], _STEPS[best[1]], bits[best].sum(), variances[best].sum())


def _interpolate_choices(below: _Choice, above: _Choice, bit_count: float) -> _Choice:
    """Return the steps between those of two choices with equal strides that take bit_count."""
    if not below.bit_count < bit_count < above.bit_count:
        return below
    fraction = (bit_count - below.bit_count) / (above.bit_count - below.bit_count)
    steps = below.steps * (above.steps / below.steps) ** fraction
    variance = below.variance + fraction * (above.variance - below.variance)
    return _Choice(below.strides, steps, bit_count, variance)


def _compute_variance_factors(histograms: Array, importances: Array, units: Array) -> Array:
    """Return the factor in the total of each chunk's variance, which is in its unit squared."""
    bin_squares, counts = _create_bin_tables().squares, histograms.sum(axis=1)
    squares = histograms @ bin_squares
    # Of the nonzero values. A chunk of zeros has no variance.
    mean_magnitudes = np.where(counts, histograms @ np.sqrt(bin_squares), 1) / counts.clip(1)
    relative_factors = importances / mean_magnitudes**2
    absolute_factors = importances * (units / units.max(initial=0)) ** 2
    halves = np.array([relative_factors, absolute_factors])
    factors: Array = (halves / ((halves @ squares)[:, None] + 1e-30)).sum(axis=0)
    return factors


def _compute_max_strides(chunks: Sequence[ChunkStatistics], max_noise_factor: float) -> Array:
    """Return the largest stride, by chunk and step, whose draws stay within max_noise_factor.

    It is 0 if the step is too coarse at any stride.
    """
    tables = _create_bin_tables()
    pairs = [chunk.weighted_histograms or (chunk.histogram,) * 2 for chunk in chunks]
    histograms: Array = np.array(pairs).reshape(-1, 2, _BIN_COUNT)
    second_powers, fourth_powers = histograms[:, 0], histograms[:, 1]
    squares = second_powers @ tables.squares[:, None]
    energies = squares + second_powers @ tables.variances
    squared_energies = fourth_powers @ tables.squared_energies
    energy_variances = fourth_powers @ tables.energy_variances
    # The bound holds this many standard deviations above the expected square of the norm. For a
    # single value, sqrt(max_noise_factor) of them exclude every larger draw.
    deviation_count = max(4, 1.5 * math.sqrt(max_noise_factor))
    max_strides = np.zeros(energies.shape)
    for bit in reversed(range(MAX_STRIDE.bit_length())):
        strides = max_strides + 2**bit
        deviations = np.sqrt((strides - 1) * squared_energies + strides * energy_variances)
        bounds = strides * (energies + deviation_count * deviations)
        max_strides = np.where(bounds <= max_noise_factor**2 * squares, strides, max_strides)
    return max_strides


class RateAllocator:
    def __init__(
        self,
        chunks: Sequence[ChunkStatistics],
        max_stride: int = MAX_STRIDE,
        max_noise_factor: float | None = None,
    ) -> None:
        """With max_noise_factor, no plan is likely to multiply its chunk's norm by more."""
        tables = _create_bin_tables()
        histograms = np.array([chunk.histogram for chunk in chunks]).reshape(-1, _BIN_COUNT)
        self._units = np.array([chunk.unit for chunk in chunks])
        importances = np.array([chunk.importance for chunk in chunks])
        factors = _compute_variance_factors(histograms, importances, self._units)[:, None]
        self._squares = histograms @ tables.squares[:, None] * factors
        self._variances = histograms @ tables.variances * factors
        self._energies = self._squares + self._variances + 1e-300
        self._bits = np.array(list(map(_estimate_bits, chunks))).reshape(self._variances.shape)
        nearest = [_list_nearest_strides(chunk.row_length) for chunk in chunks]
        self._nearest_strides = np.array(nearest, np.uint8).reshape(-1, MAX_STRIDE + 1)
        # A stride that leaves few samples would make the update's norm erratic.
        self._max_strides = np.array([x.length // 16 for x in chunks]).clip(1, max_stride)[:, None]
        if max_noise_factor is not None:
            limits = _compute_max_strides(chunks, max_noise_factor)
            candidates = np.arange(MAX_STRIDE + 1)
            # Each limit falls to an allowed stride, so the nearest one to a lower value is no more.
            allowed = np.where(self._nearest_strides == candidates, candidates, 0)
            indices = np.minimum(limits, self._max_strides).astype(np.intp)
            self._max_strides = np.take_along_axis(np.maximum.accumulate(allowed, 1), indices, 1)
        self._has_norm_bound = max_noise_factor is not None

    def plan_chunks(self, bit_count: float) -> list[ChunkPlan]:
        """Return the plans with the least variance that are expected to take bit_count."""
        # A change of strides makes the bits jump, so both sides of the jump get their best steps.
        sides = {x.strides.tobytes(): x.strides for x in self._search_price(bit_count, None)}
        choices = [
            _interpolate_choices(*self._search_price(bit_count, strides), bit_count)
            for strides in sides.values()
        ]
        best = min(choices, key=lambda choice: (choice.bit_count > bit_count + 1, choice.variance))
        return list(map(ChunkPlan, best.strides.tolist(), (best.steps * self._units).tolist()))

    def _search_price(self, bit_count: float, strides: Array | None) -> tuple[_Choice, _Choice]:
        """Return the nearest choices below and above bit_count."""
        fixed_costs = None
        if strides is not None:
            fixed_costs = self._compute_costs(np.broadcast_to(strides[:, None], self._bits.shape))
        choices: dict[float, _Choice] = {}  # By the price's octave.

        def choose_steps(octave: float) -> _Choice:
            if octave not in choices:
                price = 2.0**octave
                costs = fixed_costs or self._compute_costs(self._choose_strides(price))
                choices[octave] = _choose_steps(price, costs)
            return choices[octave]

        center = math.log2(self._squares.sum() / max(bit_count, 1.0) + 1e-300)
        low, high = center + _MIN_PRICE_OCTAVE, center + _MAX_PRICE_OCTAVE
        for _ in range(_SEARCH_ITERATION_COUNT):
            middle = (low + high) / 2
            if choose_steps(middle).bit_count > bit_count:
                low = middle
            else:
                high = middle
        return choose_steps(high), choose_steps(low)

    def _choose_strides(self, price: float) -> Array:
        """Return the best stride for each chunk and step."""
        ideal_strides = np.minimum(np.sqrt(price * self._bits / self._energies), self._max_strides)
        indices = np.rint(ideal_strides).astype(np.intp)
        strides: Array = self._nearest_strides[np.arange(len(indices))[:, None], indices]
        return strides

    def _compute_costs(self, strides: Array) -> _Costs:
        variances = (strides - 1) * self._squares + strides * self._variances
        if self._has_norm_bound:
            variances[strides > self._max_strides] = math.inf
        return _Costs(strides, self._bits / strides, variances)
