"""Server optimizers: from a round's sum of deltas to the next model and optimizer state."""

import math
import sys
from collections.abc import Callable, Mapping, Sequence, Set
from functools import partial
from typing import NamedTuple

import ml_dtypes
import numpy as np
from msgspec.structs import replace

from lomara.aggregation.blocks import SUM_METADATA, check_format_version, map_ranges
from lomara.aggregation.residuals import (
    STATE_PREFIXES,
    RoundingState,
    compute_stable_bits,
    describe_state,
    get_sample_indices,
    measure_feedback,
    measure_largest_magnitude,
    view_rounding_state,
)
from lomara.aggregation.rounding import (
    RoundedTensor,
    Rounding,
    round_model,
    select_rounded_tensors,
)
from lomara.aggregation.statistics import BaseHistory, Statistics, WeightedBase, average_bases
from lomara.protocol.link import HeadRules
from lomara.protocol.statistics import StatisticsPlan
from lomara.protocol.tasks import MOMENT_NAMES, Member, OptimizerSpec
from lomara.protocol.tensors import (
    Array,
    Buffer,
    Layout,
    TensorType,
    allocate_buffer,
    create_layout,
    parse_job_name,
    parse_layout,
    project_name,
)
from lomara.protocol.tensors.dtypes import get_sum_dtype, is_integer
from lomara.protocol.tensors.keyframes import choose_keyframe_steps
from lomara.protocol.tensors.layout import allocate_file, view_components
from lomara.protocol.tensors.normalization import VARIANCE_TENSORS, is_statistic
from lomara.protocol.tensors.norms import (
    BLOCK_SIZE,
    choose_min_mask_magnitude,
    sum_block_squares,
    sum_unmasked_squares,
)
from lomara.protocol.tensors.patterns import matches_any

_STATE_METADATA = {"format": "lomara-optimizer-state", "format_version": "1"}
# With packs_residuals. A reader of version 1 would ignore them.
_PACKED_STATE_METADATA = {**_STATE_METADATA, "format_version": "2"}
_DEFAULT_LEARNING_RATES = {"fedavg": 1.0, "fedavgm": 1.0, "fedadam": 0.01}
_PLAIN_AVERAGE = OptimizerSpec()
# A bound on the float32 rounding error of a mean of deltas, relative to the value that they cancel.
_ROUNDING_TOLERANCE = 2.0**-16

_Noise = Callable[[Array], Array]


class AggregationResult(NamedTuple):
    model: Buffer  # It has the header of the previous model.
    model_norm: float
    optimizer_state: Buffer | None  # None without moments, bases of statistics and residuals.
    stored_base_versions: tuple[int, ...] | None  # As in RoundAggregated.
    rounding: Rounding | None = None


class _TensorStep(NamedTuple):
    """Flat views of one tensor's inputs and outputs."""

    current: Array
    total: Array
    total_weight: float
    output: Array
    moments: list[Array | None]  # None stands for zeros.
    output_moments: list[Array]
    optimizer: OptimizerSpec | None  # None for an integer tensor.
    bases: list[WeightedBase] | None  # Of a statistic. Without any, it does not change.
    is_variance: bool
    may_be_variance: bool
    min_mask_magnitude: float
    previous_state: RoundingState | None  # Its residual is what the rounding of `current` dropped.
    # Receives the exact change of a tensor that will be rounded, which leaves `output` undefined.
    output_change: Array | None
    max_differences: list[float]  # Receives each such block's largest difference from `current`.


def aggregate_round(
    model: Buffer,
    total: Buffer,
    total_weight: float,
    optimizer: OptimizerSpec = _PLAIN_AVERAGE,
    optimizer_state: Buffer | None = None,
    *,
    members: Sequence[Member] = (),
    optimizer_members: Sequence[Member] = (),
    variance_tensors: tuple[str, ...] = (),
    head_rules: Mapping[str, HeadRules] | None = None,
    statistics: StatisticsPlan | None = None,
    extracted_bases: Mapping[int, Statistics] | None = None,
    has_unknown_variances: bool = False,
    add_noise: _Noise | None = None,
    patch_bits: float | None = None,
    has_keyframe: bool = False,
    packs_residuals: bool = False,
    mean_staleness: float = 0.0,
    work_scale: float = 1.0,
    allocate: Callable[[int], memoryview] = allocate_buffer,
    thread_count: int = 1,
) -> AggregationResult:
    """Apply the mean delta, the sum `total` over total_weight, to the model.

    optimizer_state uses the tensor names of optimizer_members (default: `members`). `allocate`
    supplies the memory of the model and then of the state, given their sizes. variance_tensors
    has the patterns of the variances among the optimizer's buffer_tensors. add_noise maps each
    floating-point block of `total` to a noisy copy, and with it integer tensors do not change.
    head_rules has every member's own divisor, patterns and rates, which apply to its head.
    Without `statistics`, the base of every update is `model`. With patch_bits, the result is
    rounded to `model` plus a patch of about that many bits for each parameter. work_scale
    multiplies the mean delta of every tensor but the integers and the statistics.
    With has_keyframe, the patch applies to the keyframe of `model`, and has further bits for it.
    With packs_residuals, the next state has the residuals of large tensors in 16 bits.
    """
    if not 0 < total_weight < math.inf:
        raise ValueError(f"{total_weight=} must be positive and finite")
    layout = parse_layout(model)
    total_layout = parse_layout(total)
    check_format_version(total_layout, SUM_METADATA)
    trunk_rules = HeadRules(total_weight, optimizer.buffer_tensors, variance_tensors)
    optimizers: dict[str, OptimizerSpec | None] = {}
    rules, statistic_names = {}, []
    for name, entry in layout.tensors.items():
        member, own_name = parse_job_name(name, members)
        rules[name] = head_rules[member.task] if head_rules and member else trunk_rules
        if is_integer(entry.dtype):
            optimizers[name] = None
        elif is_statistic(own_name, rules[name].buffer_tensors):
            # Momentum or a learning rate would carry an estimate past what the boxes measured.
            optimizers[name] = _PLAIN_AVERAGE
            statistic_names.append(name)
        else:
            learning_rate = rules[name].learning_rate or optimizer.learning_rate
            optimizers[name] = replace(optimizer, learning_rate=learning_rate)
            divisor = rules[name].total_weight / (rules[name].work_scale or work_scale)
            rules[name] = replace(rules[name], total_weight=divisor)
    history = None
    if statistics and statistic_names:
        history = BaseHistory(
            statistics, model, members, optimizer_state, optimizer_members, extracted_bases or {}
        )
    output = allocate_file(layout, allocate)
    rounded_names: set[str] = set()
    if patch_bits is not None:
        parameter_names = [
            name
            for name in layout.tensors.keys() - statistic_names
            if not (has_unknown_variances and len(layout.tensors[name].shape) == 1)
        ]
        rounded_names = select_rounded_tensors(layout, parameter_names)
    state_layout = _create_state_layout(
        layout, optimizers, optimizer, history, statistic_names, rounded_names, packs_residuals
    )
    output_state = allocate_file(state_layout, allocate) if state_layout.tensors else None
    stored = _view_state(optimizer_state, optimizer)
    output_stored = _view_state(output_state, optimizer)
    bases = {name: history.list_bases(name) for name in statistic_names} if history else {}
    if history and output_state is not None:
        history.write_rows(output_state)

    blocks: list[tuple[_TensorStep, slice]] = []
    rounded_steps: dict[str, tuple[_TensorStep, RoundingState]] = {}
    for name, entry in layout.tensors.items():
        state_name = project_name(name, members, optimizer_members or members)
        state = view_rounding_state(output_stored, name, entry)
        moment_names = _get_moment_names(optimizers[name])
        own_name = parse_job_name(name, members)[1]
        variance_patterns = (rules[name].variance_tensors, VARIANCE_TENSORS)
        current, tensor_output = view_components(model, entry), view_components(output, entry)
        step = _TensorStep(
            current=current,
            total=view_components(total, total_layout.tensors[name]),
            total_weight=rules[name].total_weight,
            output=tensor_output,
            moments=[stored.get(f"{moment}/{state_name}") for moment in moment_names],
            output_moments=[output_stored[f"{moment}/{name}"] for moment in moment_names],
            optimizer=optimizers[name],
            bases=bases.get(name),
            is_variance=any(matches_any(own_name, patterns) for patterns in variance_patterns),
            may_be_variance=has_unknown_variances and len(entry.shape) == 1,
            min_mask_magnitude=choose_min_mask_magnitude(current) if optimizers[name] else math.inf,
            previous_state=view_rounding_state(stored, state_name, entry),
            output_change=_choose_change_buffer(tensor_output, state) if state else None,
            max_differences=[],
        )
        if state:
            rounded_steps[name] = (step, state)
        starts = range(0, step.current.size, BLOCK_SIZE)
        blocks.extend((step, slice(start, start + BLOCK_SIZE)) for start in starts)
    squares = map_ranges(partial(_aggregate_blocks, add_noise), blocks, thread_count)
    model_norm = math.sqrt(min(sum(squares), sys.float_info.max))
    base_versions = statistics.kept_versions if statistics and statistic_names else None
    rounding = None
    if patch_bits is not None and rounded_steps:
        keyframe_steps = choose_keyframe_steps(model, statistic_names) if has_keyframe else {}
        tensors = {}
        for name, (step, state) in rounded_steps.items():
            assert step.output_change is not None
            sample = step.output_change[get_sample_indices(step.current.size)]
            fraction = measure_feedback(step.previous_state, state, sample)
            own_staleness = rules[name].mean_staleness
            staleness = mean_staleness if own_staleness is None else own_staleness
            tensors[name] = RoundedTensor(
                dtype=layout.tensors[name].dtype,
                shape=layout.tensors[name].shape,
                current=step.current,
                change=step.output_change,
                # The rounding of a private task must not depend on the sum without its noise.
                round_delta=step.output_change if add_noise else step.total,
                output=step.output,
                state=state,
                add_change=partial(_compute_exact_values, step),
                max_difference=float(np.max(step.max_differences)),
                min_bits=compute_stable_bits(fraction, optimizer, staleness),
                keyframe_step=keyframe_steps.get(name),
            )
        rounding = round_model(model, output, tensors, patch_bits, keyframe_steps, thread_count)
    return AggregationResult(output, model_norm, output_state, base_versions, rounding)


def _choose_change_buffer(output: Array, state: RoundingState) -> Array:
    """Reuse an output of the change's dtype, which is that of the drift."""
    for array in (output, state.residual):
        if array.dtype == state.drift.dtype:
            return array
    return np.empty(output.size, state.drift.dtype)


def _compute_exact_values(step: _TensorStep, current: Array, change: Array) -> Array:
    output = np.empty_like(current)
    _add_saturating(
        current, change if change.dtype == output.dtype else change.copy(), output, step
    )
    return output


def _get_moment_names(optimizer: OptimizerSpec | None) -> tuple[str, ...]:
    return MOMENT_NAMES[optimizer.name] if optimizer else ()


def _create_state_layout(
    model_layout: Layout,
    optimizers: Mapping[str, OptimizerSpec | None],
    optimizer: OptimizerSpec,
    history: BaseHistory | None,
    statistic_names: Sequence[str],
    rounded_names: Set[str],
    packs_residuals: bool,
) -> Layout:
    types = {
        f"{moment}/{name}": TensorType(get_sum_dtype(entry.dtype), entry.shape)
        for name, entry in model_layout.tensors.items()
        for moment in _get_moment_names(optimizers[name])
    }
    for name in rounded_names:
        types |= describe_state(name, model_layout.tensors[name], packs_residuals)
    row_types, row_metadata = history.describe_rows(statistic_names) if history else ({}, {})
    format_metadata = _PACKED_STATE_METADATA if packs_residuals else _STATE_METADATA
    metadata = {**format_metadata, **row_metadata, "optimizer": optimizer.name}
    return create_layout(types | row_types, metadata)


def _view_state(state: Buffer | None, optimizer: OptimizerSpec) -> dict[str, Array]:
    """Return the state's tensors. Another optimizer's moments have another scale: none is used."""
    if state is None:
        return {}
    layout = parse_layout(state)
    if not _PACKED_STATE_METADATA.items() <= layout.metadata.items():
        check_format_version(layout, _STATE_METADATA)
    has_own_moments = layout.metadata.get("optimizer") == optimizer.name
    return {
        name: view_components(state, entry)
        for name, entry in layout.tensors.items()
        if has_own_moments or name.startswith(STATE_PREFIXES)
    }


def _aggregate_blocks(
    add_noise: _Noise | None, blocks: Sequence[tuple[_TensorStep, slice]]
) -> float:
    """Write the blocks, and return the sum of squares of the floating-point ones, without masks."""
    squares = 0.0
    with np.errstate(all="ignore"):
        for step, indices in blocks:
            current, output = step.current[indices], step.output[indices]
            if step.optimizer is None:
                mean = step.total[indices] / step.total_weight
                output[:] = current if add_noise else _add_rounded(current, mean)
                continue
            total = step.total[indices]
            if add_noise:
                total = add_noise(total)
            start, change = _compute_terms(step, step.optimizer, total, indices)
            if step.previous_state is not None and step.bases is None:
                change += step.previous_state.read_block(indices)
            if step.output_change is not None:
                step.output_change[indices] = change
                output = np.empty_like(current)
            block_squares = _add_saturating(start, change, output, step)
            if step.output_change is not None:
                np.subtract(output, current, out=change, dtype=change.dtype)
                step.max_differences.append(measure_largest_magnitude(change))
            if block_squares >= step.min_mask_magnitude**2:
                block_squares = sum_unmasked_squares(output, current, step.min_mask_magnitude)
            squares += block_squares
    return squares


def _compute_terms(
    step: _TensorStep, optimizer: OptimizerSpec, total: Array, indices: slice
) -> tuple[Array, Array]:
    """Return two arrays whose sum is a floating-point block's next value. The second is new."""
    if step.bases is None:
        return step.current[indices], _compute_change(
            optimizer,
            total * (1 / step.total_weight),
            [None if moment is None else moment[indices] for moment in step.moments],
            [moment[indices] for moment in step.output_moments],
        )
    if not step.bases:
        return step.current[indices], np.zeros_like(total)
    return average_bases(step.bases, indices), total / sum(base.weight for base in step.bases)


def _compute_change(
    optimizer: OptimizerSpec,
    mean: Array,
    moments: Sequence[Array | None],
    output_moments: Sequence[Array],
) -> Array:
    """Write the next moments, and return the change of the parameters. Overwrites mean."""
    learning_rate = optimizer.learning_rate or _DEFAULT_LEARNING_RATES[optimizer.name]
    if optimizer.name == "fedavg":
        if learning_rate != 1.0:
            mean *= learning_rate
        return mean
    momentum = output_moments[0]
    if optimizer.name == "fedavgm":
        _update_moment(moments[0], optimizer.momentum, mean, momentum)
        np.multiply(momentum, learning_rate, out=mean)
        return mean
    second_moment, decay = output_moments[1], optimizer.second_moment_decay
    scratch = np.square(mean)
    scratch *= 1 - decay
    _update_moment(moments[1], decay, scratch, second_moment)
    mean *= 1 - optimizer.momentum
    _update_moment(moments[0], optimizer.momentum, mean, momentum)
    np.sqrt(second_moment, out=scratch)
    # An epsilon that rounds to zero would make the change of a constant parameter NaN.
    scratch += max(optimizer.epsilon, float(np.finfo(scratch.dtype).tiny))
    np.multiply(momentum, learning_rate, out=mean)
    mean /= scratch
    return mean


def _update_moment(previous: Array | None, decay: float, increment: Array, output: Array) -> None:
    if previous is None:
        output[:] = increment
    else:
        np.multiply(previous, decay, out=output)
        output += increment


def _add_saturating(current: Array, change: Array, output: Array, step: _TensorStep) -> float:
    """Write current + change within the finite range of output's dtype; return its squares."""
    is_narrow = output.dtype != change.dtype
    result = change if is_narrow else output
    np.add(current.astype(change.dtype, copy=False), change, out=result)
    if step.is_variance:
        np.maximum(result, 0, out=result)  # Noise and rounding can make it negative.
    elif step.may_be_variance:
        result[(result < 0) & (result >= -_ROUNDING_TOLERANCE * current.astype(result.dtype))] = 0
    if not is_narrow and math.isfinite(squares := sum_block_squares(result)):
        return squares
    limits = ml_dtypes.finfo(output.dtype)  # type: ignore[no-untyped-call]
    output[:] = result.clip(float(limits.min), float(limits.max), out=result)
    return sum_block_squares(result)


def _add_rounded(current: Array, mean: Array) -> Array:
    """Return current + mean rounded half to even: exact, and saturating at the dtype's range."""
    low, high = 0, 1
    if current.dtype != np.bool_:
        low, high = np.iinfo(current.dtype).min, np.iinfo(current.dtype).max
    change = np.rint(mean)
    # Unsigned 64-bit arithmetic wraps, so it gives every distance within any dtype exactly.
    value = current.astype(np.uint64)
    distance = np.where(change > 0, np.uint64(high) - value, value - np.uint64(low % 2**64))
    magnitude = np.minimum(np.abs(change).clip(max=2.0**63).astype(np.uint64), distance)
    return np.where(change > 0, value + magnitude, value - magnitude).astype(current.dtype)
