"""The rates and sizes of `quantized` updates. journal/update-codec.md has the measurements."""

import math
from collections.abc import Iterable, Sequence

from msgspec import Struct

from lomara.protocol.tasks import QuantizedSize, TaskSpec
from lomara.protocol.values import Record

# The default rate is the least of these with which a round's updates have this many bits together.
DEFAULT_RATES = (0.25, 0.5, 1.0, 2.0, 4.0)
ROUND_BITS_PER_PARAMETER = 12.0
# Clipping the decoded update also shrinks its signal, by 1% at this rate and by 60% at 0.25.
PRIVATE_BITS_PER_PARAMETER = 4.0
# Updates of few bits set mostly different elements, so their sum would show each of them.
POOLED_BITS_PER_PARAMETER = 4.0
MAX_BITS_PER_PARAMETER = 16.0
# An update's rate follows its weight over the job's mean weight, within these bounds.
MIN_WEIGHT_RATIO = 1 / 8
MAX_WEIGHT_RATIO = 8.0
# The cap exceeds the largest rate by this factor, so an encoder rarely has to try again.
_CAP_FACTOR = 1.125


class QuantizedRounds(Record):
    """What a job's rate and sizes follow from, besides its spec. The means are 0 at first."""

    size: QuantizedSize
    mean_weight: float = 0.0  # Of an update in its recent rounds.
    update_count: float = 0.0  # From count_effective_updates, for those rounds.


class Quantization(Struct, frozen=True):
    """How a lease's update is to be encoded."""

    bits_per_parameter: float  # For an update of mean_weight.
    max_bytes: int
    expected_bytes: int  # Of an update of mean_weight.
    mean_weight: float = 0.0  # 0: unknown, so every update has bits_per_parameter.
    max_weight: int = 10**15  # An update's weight is its sample count, up to this.
    # Above 0 at a site with min_sum_size. Every update then has at least this rate, and no stride.
    min_bits_per_parameter: float = 0.0
    is_clipped: bool = False  # A private task's norm limit applies to the decoded update.

    def compute_bits(self, sample_count: float) -> float:
        """Return the rate of an update of sample_count samples."""
        rate = scale_rate(self.bits_per_parameter, self._compute_weight_ratio(sample_count))
        return max(rate, self.min_bits_per_parameter)

    def compute_sum_bits(self, sample_counts: Iterable[float]) -> float:
        """Return the rate at which a sum has the noise that its updates would have separately."""
        return scale_rate(
            self.bits_per_parameter, sum(map(self._compute_weight_ratio, sample_counts))
        )

    def _compute_weight_ratio(self, sample_count: float) -> float:
        if not self.mean_weight:
            return 1.0
        ratio = min(sample_count, self.max_weight) / self.mean_weight
        return min(max(ratio, MIN_WEIGHT_RATIO), MAX_WEIGHT_RATIO)

    def compute_noise_factor(self, sample_count: float) -> float:
        """Return the largest ratio of an update's decoded norm to the norm that it declares."""
        return 1.0 if self.is_clipped else compute_noise_factor(self.compute_bits(sample_count))


def compute_noise_factor(bits_per_parameter: float) -> float:
    """Normally distributed values, which round worst, have 70% to 90% of this factor."""
    return 1.125 * math.sqrt(1 + 2.75 / (2**bits_per_parameter - 1))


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


def choose_rate(spec: TaskSpec, update_count: float = 0.0) -> float:
    """Return a task's rate. update_count is that of its last round, or 0 before the first."""
    if spec.bits_per_parameter is not None:
        return spec.bits_per_parameter
    if spec.privacy is not None:
        return PRIVATE_BITS_PER_PARAMETER
    return choose_default_rate(min(update_count or spec.min_updates, spec.target_count or math.inf))


def count_effective_updates(weights: Sequence[float]) -> float:
    """Return how many equal updates have a mean with as much noise as that of these weights."""
    mean_weight = math.fsum(weights) / len(weights)
    ratios = [weight / mean_weight for weight in weights]
    return len(weights) ** 2 / math.fsum(x * max(1.0, x / MAX_WEIGHT_RATIO) for x in ratios)


def get_pooled_rate(is_clipped: bool) -> float:
    """A private task's sum is not rounded again, so its members must be finer."""
    return MAX_BITS_PER_PARAMETER if is_clipped else POOLED_BITS_PER_PARAMETER


def create_quantization(
    size: QuantizedSize,
    bits_per_parameter: float,
    mean_weight: float = 0.0,
    max_weight: int | None = None,
    *,
    is_pooled: bool = False,
    is_clipped: bool = False,
) -> Quantization:
    """is_pooled: the update goes to a gateway with min_sum_size."""
    min_rate = get_pooled_rate(is_clipped) if is_pooled else 0.0
    max_rate = scale_rate(bits_per_parameter, MAX_WEIGHT_RATIO if mean_weight else 1.0)
    return Quantization(
        bits_per_parameter,
        max_bytes=size.estimate_bytes(_CAP_FACTOR * max(max_rate, min_rate)),
        expected_bytes=size.estimate_bytes(max(bits_per_parameter, min_rate)),
        mean_weight=mean_weight,
        max_weight=max_weight or 10**15,
        min_bits_per_parameter=min_rate,
        is_clipped=is_clipped,
    )
