"""Normalization statistics: tensors that are estimated from data instead of trained."""

from lomara.protocol.tensors.members import matches_any

# fnmatch patterns of their PyTorch, Keras and Flax names.
VARIANCE_TENSORS = ("*running_var", "*moving_variance", "*moving_variance:0", "*batch_stats*var")
MEAN_TENSORS = ("*running_mean", "*moving_mean", "*moving_mean:0", "*batch_stats*mean")
STATISTIC_TENSORS = VARIANCE_TENSORS + MEAN_TENSORS


def is_statistic(name: str, buffer_tensors: tuple[str, ...]) -> bool:
    """buffer_tensors holds the task's own patterns, from its OptimizerSpec."""
    return matches_any(name, STATISTIC_TENSORS + buffer_tensors)
