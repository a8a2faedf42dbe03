"""The rates and sizes of `quantized` updates. journal/update-codec.md has the measurements."""

import math
from collections.abc import Sequence

from msgspec import Struct

# The default rate is the least of these with which a round's updates have this many bits together.
DEFAULT_RATES = (0.25, 0.5, 1.0, 2.0, 4.0)
ROUND_BITS_PER_PARAMETER = 12.0
# Clipping the decoded update also shrinks its signal, by 1% at this rate and by 60% at 0.25.
PRIVATE_BITS_PER_PARAMETER = 4.0
MAX_BITS_PER_PARAMETER = 16.0
# An update's rate follows its weight over the job's mean weight, within these bounds.
MIN_WEIGHT_RATIO = 1 / 8
MAX_WEIGHT_RATIO = 4.0
# The cap exceeds the largest rate by this factor, so an encoder rarely has to try again.
_CAP_FACTOR = 1.125


class QuantizedSize(Struct, frozen=True):
    """What the size of a model's update depends on, besides its rate."""

    value_count: int  # Those that are rounded.
    fixed_bytes: int  # The headers, and the exact tensors without compression.

    def estimate_bytes(self, bits_per_parameter: float) -> int:
        return self.fixed_bytes + math.ceil(self.value_count * bits_per_parameter / 8)


class Quantization(Struct, frozen=True):
    """How a lease's update is to be encoded."""

    bits_per_parameter: float  # For an update of mean_weight.
    max_bytes: int
    expected_bytes: int  # Of an update of mean_weight.
    mean_weight: float = 0.0  # 0: unknown, so every update has bits_per_parameter.
    max_weight: int = 10**15  # An update's weight is its sample count, up to this.
    # Whether it may send only every k-th value. In a sum, such updates could be told apart.
    allows_strides: bool = True

    def compute_bits(self, sample_count: int) -> float:
        """Return the rate of an update of sample_count samples."""
        if not self.mean_weight:
            return self.bits_per_parameter
        ratio = min(sample_count, self.max_weight) / self.mean_weight
        return scale_rate(
            self.bits_per_parameter, min(max(ratio, MIN_WEIGHT_RATIO), MAX_WEIGHT_RATIO)
        )

    def compute_noise_factor(self, sample_count: int) -> float:
        """Return the largest ratio of an update's decoded norm to the norm that it declares."""
        return compute_noise_factor(self.compute_bits(sample_count))


def compute_noise_factor(bits_per_parameter: float) -> float:
    """Normally distributed values, which round worst, have 70% to 90% of this factor."""
    return 1.125 * math.sqrt(1 + 4 / (2**bits_per_parameter - 1) / 1.5)


def scale_rate(bits_per_parameter: float, ratio: float) -> float:
    """Return the rate at which `ratio` times the values have the same step.

    It is proportional to `ratio` at low rates, and gains a bit for each doubling at high ones.
    """
    return min(math.log2(1 + (2**bits_per_parameter - 1) * ratio), MAX_BITS_PER_PARAMETER)


def choose_default_rate(update_count: float) -> float:
    for rate in DEFAULT_RATES:
        if rate * update_count >= ROUND_BITS_PER_PARAMETER:
            return rate
    return DEFAULT_RATES[-1]


def count_effective_updates(weights: Sequence[float]) -> float:
    """Return how many equal updates have a mean with as much noise as that of these weights."""
    mean_weight = math.fsum(weights) / len(weights)
    ratios = [weight / mean_weight for weight in weights]
    return len(weights) ** 2 / math.fsum(x * max(1.0, x / MAX_WEIGHT_RATIO) for x in ratios)


def create_quantization(
    size: QuantizedSize,
    bits_per_parameter: float,
    mean_weight: float = 0.0,
    max_weight: int | None = None,
    *,
    allows_strides: bool = True,
) -> Quantization:
    max_rate = scale_rate(bits_per_parameter, MAX_WEIGHT_RATIO if mean_weight else 1.0)
    return Quantization(
        bits_per_parameter,
        max_bytes=size.estimate_bytes(_CAP_FACTOR * max_rate),
        expected_bytes=size.estimate_bytes(bits_per_parameter),
        mean_weight=mean_weight,
        max_weight=max_weight or 10**15,
        allows_strides=allows_strides,
    )
