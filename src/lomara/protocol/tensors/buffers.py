"""Normalization statistics: tensors that are estimated from data instead of trained."""

# fnmatch patterns of their PyTorch, Keras and Flax names.
VARIANCE_TENSORS = ("*running_var", "*moving_variance", "*moving_variance:0", "*batch_stats*var")
MEAN_TENSORS = ("*running_mean", "*moving_mean", "*moving_mean:0", "*batch_stats*mean")
STATISTIC_TENSORS = VARIANCE_TENSORS + MEAN_TENSORS
