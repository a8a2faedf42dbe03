"""The default learning rate of fedavgm, whose momentum amplifies the delay of stale updates."""

from collections.abc import Iterable

from msgspec.structs import replace

from lomara.core.state import ManifestEntry
from lomara.protocol.tasks import OptimizerSpec


def compute_recent_staleness(
    optimizer: OptimizerSpec, previous_staleness: float, entries: Iterable[ManifestEntry]
) -> float:
    if optimizer.name != "fedavgm":
        return 0.0
    return combine_staleness(optimizer, previous_staleness, compute_mean_staleness(entries))


def combine_staleness(
    optimizer: OptimizerSpec, previous_staleness: float, mean_staleness: float
) -> float:
    """Return the round's mean staleness, or the previous result as it decays in the momentum.

    A rate that returned to 1 in each fresh round would diverge between stale rounds.
    """
    if optimizer.name != "fedavgm":
        return 0.0
    return max(mean_staleness, optimizer.momentum * previous_staleness)


def compute_mean_staleness(entries: Iterable[ManifestEntry]) -> float:
    total_staleness = total_weight = 0.0
    for entry in entries:
        total_staleness += entry.weight * entry.staleness
        total_weight += entry.weight
    return total_staleness / total_weight


def set_default_learning_rate(optimizer: OptimizerSpec, recent_staleness: float) -> OptimizerSpec:
    """Return the optimizer with a rate of 1 at a staleness of 0, and of 1 - momentum at 1."""
    if optimizer.name != "fedavgm" or optimizer.learning_rate is not None:
        return optimizer
    delay = recent_staleness * optimizer.momentum / (1 - optimizer.momentum)
    return replace(optimizer, learning_rate=1 / (1 + delay))
