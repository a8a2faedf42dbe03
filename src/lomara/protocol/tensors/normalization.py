"""Normalization statistics: tensors that are estimated from data instead of trained."""

import glob

from lomara.protocol.tensors.dtypes import Array, is_integer
from lomara.protocol.tensors.layout import Buffer, get_tensor_type, parse_layout, view_tensors
from lomara.protocol.tensors.members import matches_any
from lomara.protocol.tensors.naming import is_positional, read_naming

# fnmatch patterns of their PyTorch, Keras and Flax names.
VARIANCE_TENSORS = ("*running_var", "*moving_variance", "*moving_variance:0", "*batch_stats*var")
MEAN_TENSORS = ("*running_mean", "*moving_mean", "*moving_mean:0", "*batch_stats*mean")
STATISTIC_TENSORS = VARIANCE_TENSORS + MEAN_TENSORS


def is_statistic(name: str, buffer_tensors: tuple[str, ...]) -> bool:
    """buffer_tensors holds the task's own patterns, from its OptimizerSpec."""
    return matches_any(name, STATISTIC_TENSORS + buffer_tensors)


def find_unnamed_statistics(
    model: Buffer, buffer_tensors: tuple[str, ...]
) -> tuple[tuple[str, ...], tuple[str, ...]]:
    """Return fnmatch patterns of the means and of the variances that lack the usual names."""
    stored, naming = view_tensors(model), read_naming(parse_layout(model))
    names = [naming.ties.get(name, name) for name in naming.names]
    tensors = [stored[name] for name in names]
    indices = _find_positional_variances(tensors) if is_positional(naming.names) else set()
    means = [names[index - 1] for index in sorted(indices)]
    is_listed = [matches_any(name, buffer_tensors) for name in names]
    for index, tensor in enumerate(tensors):
        # A listed tensor is a variance if it starts at 1, or follows a listed mean.
        if is_listed[index] and _is_non_negative(tensor):
            follows_mean = index > 0 and is_listed[index - 1] and index - 1 not in indices
            if (tensor == 1).all() or (follows_mean and tensors[index - 1].shape == tensor.shape):
                indices.add(index)
    variances = [names[index] for index in sorted(indices)]
    return tuple(map(glob.escape, means)), tuple(map(glob.escape, variances))


def _find_positional_variances(tensors: list[Array]) -> set[int]:
    """A normalization layer lists vectors of one size: scale, offset, mean and variance.

    Scale and offset are optional. PyTorch appends a counter, and Keras does not.
    """
    # Whatever vector follows a complete layer, such as a PReLU's slopes, does not belong to it.
    indices = {index for index in range(3, len(tensors)) if _is_layer(*tensors[index - 3 :][:4])}
    for index in reversed(range(1, len(tensors))):
        variance, mean = tensors[index], tensors[index - 1]
        if (
            variance.ndim != 1
            or mean.shape != variance.shape
            or not _may_be_variance(variance, mean)
            or index - 1 in indices
            or (
                indices & {index + 1, index + 2, index + 3}  # It belongs to the next layer.
                and not _is_counter(tensors[index + 1])
            )
        ):
            continue
        if (index + 1 < len(tensors) and _is_counter(tensors[index + 1])) or (
            index >= 2
            and tensors[index - 2].shape == variance.shape
            # Otherwise it is a scale with its offset next, or one of several scales.
            and (index + 1 == len(tensors) or not _is_offset(tensors[index + 1], variance))
            and not (_is_non_negative(mean) and _is_non_negative(tensors[index - 2]))
        ):
            indices.add(index)
    return indices


def _is_layer(scale: Array, offset: Array, mean: Array, variance: Array) -> bool:
    return (
        scale.ndim == 1
        and variance.shape == scale.shape
        and _is_offset(offset, scale)
        and _is_offset(mean, scale)
        and _is_non_negative(scale)
        and _may_be_variance(variance, mean)
    )


def _may_be_variance(tensor: Array, mean: Array) -> bool:
    """Statistics that were never updated are 0 and 1, unlike an offset and a PReLU's slopes."""
    is_other_constant = tensor.size > 1 and (tensor == tensor[0]).all() and 0 < tensor[0] < 1
    return _is_non_negative(tensor) and not (is_other_constant and not mean.any())


def _is_non_negative(tensor: Array) -> bool:
    """Whether the tensor could be a variance or a scale, which are not zero throughout."""
    dtype = get_tensor_type("", tensor).dtype
    if is_integer(dtype) or dtype == "C64":
        return False
    return bool((tensor >= 0).all() and (tensor > 0).any())


def _is_offset(tensor: Array, scale: Array) -> bool:
    return tensor.shape == scale.shape and not _is_non_negative(tensor)


def _is_counter(tensor: Array) -> bool:
    """A client may have cast the counter to a float, or given it one dimension."""
    is_integer_tensor = is_integer(get_tensor_type("", tensor).dtype)
    return tensor.size == 1 and (is_integer_tensor or (tensor.ndim == 0 and tensor == 0))
