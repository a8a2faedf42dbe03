"""The checks that a gateway's sum passes before it is stored."""

import math
from collections import defaultdict
from collections.abc import Sequence

import numpy as np

from lomara.aggregation.blocks import get_sum_layout, plan_blocks
from lomara.aggregation.sums import Term, accumulate_terms
from lomara.aggregation.validation import compute_digest_and_norm
from lomara.protocol.errors import LomaraError
from lomara.protocol.limits import UpdateLimits
from lomara.protocol.link import Update
from lomara.protocol.tensors import Buffer, Layout
from lomara.protocol.tensors.dtypes import is_integer
from lomara.protocol.tensors.layout import view_components
from lomara.protocol.tensors.naming import find_head_tasks
from lomara.protocol.tensors.norms import sum_squares
from lomara.protocol.tensors.quantized import read_declared_norm

# Norms are accumulated in float32 blocks, in which the squares of tiny values underflow.
_RELATIVE_TOLERANCE = 1e-3
_ABSOLUTE_TOLERANCE = 1e-15

_Members = Sequence[tuple[Update, UpdateLimits]]


def validate_sum(
    total: Buffer,
    model_layout: Layout,
    expected_digest: str,
    updates: Sequence[Update],
    noise_factor: float = 1.0,
    limits: Sequence[UpdateLimits] = (),
) -> None:
    """Check that `total` is a finite sum that updates with these weights and sizes can give.

    `total` has the size of the model's sum. Raises "corrupt" for a wrong digest, else "invalid".
    Rounding may have multiplied the members' norms by noise_factor. `limits` has one item for each
    update, by default the widest.
    """
    layout = get_sum_layout(model_layout)
    digest, norm = compute_digest_and_norm(total, plan_blocks(model_layout, layout))
    if digest != expected_digest:
        raise LomaraError("corrupt", f"the sum's digest {digest} differs from the declared one")
    if bytes(total[: len(layout.header)]) != layout.header:
        raise LomaraError("invalid", "the sum does not have the model's tensors")
    _check_magnitudes(total, model_layout, norm, updates, noise_factor, limits)


def decode_sum(
    total: Buffer,
    stream: Buffer,
    model_layout: Layout,
    updates: Sequence[Update],
    noise_factor: float,
    limits: Sequence[UpdateLimits] = (),
) -> None:
    """Write a `quantized` sum to `total`, and check it as validate_sum does."""
    read_declared_norm(stream)
    with np.errstate(all="ignore"):
        accumulate_terms(total, model_layout, [Term(stream, 1.0)])
    blocks = plan_blocks(model_layout, get_sum_layout(model_layout))
    norm = compute_digest_and_norm(total, blocks)[1]
    _check_magnitudes(total, model_layout, norm, updates, noise_factor, limits)


def _check_magnitudes(
    total: Buffer,
    model_layout: Layout,
    norm: float,
    updates: Sequence[Update],
    noise_factor: float,
    limits: Sequence[UpdateLimits],
) -> None:
    max_norm = math.fsum(item.max_weight * (item.norm + _ABSOLUTE_TOLERANCE) for item in updates)
    max_norm *= noise_factor
    if not norm <= max_norm * (1 + _RELATIVE_TOLERANCE):
        raise LomaraError(
            "invalid", f"the sum's norm {norm:.6g} exceeds the {max_norm:.6g} of its members"
        )
    members = list(zip(updates, limits or [UpdateLimits()] * len(updates), strict=True))
    if any(update.members for update in updates):
        _check_part_norms(total, model_layout, members, noise_factor)
    _check_integers(total, model_layout, members)


def _check_part_norms(
    total: Buffer, model_layout: Layout, members: _Members, noise_factor: float
) -> None:
    """Bound the trunk and each head by its own weights, since each has its own divisor.

    With min_sum_size the declared norms are a mean by other weights, so the tickets' limits apply.
    """
    squares = defaultdict[str, float](float)  # By task. The trunk has the key "".
    tasks = {task for update, _ in members for task in update.members or ()}
    for block in plan_blocks(model_layout, get_sum_layout(model_layout), separates_heads=True):
        if not block.is_integer:
            values = np.frombuffer(total, block.sum_dtype, block.length, block.sum_offset)
            squares[block.task if block.task in tasks else ""] += sum_squares(values)
    parts = [task for task, value in squares.items() if value]
    norms = np.sqrt([squares[task] for task in parts])
    # Row i has what member i can add to each part, if it changes only that part.
    capacities = np.array(
        [[x.get_member_weight(task) for task in parts] for x, _ in members], float
    )
    capacities *= [[limits.compute_norm_limit(x.sample_count)] for x, limits in members]
    capacities *= noise_factor * (1 + _RELATIVE_TOLERANCE)
    max_norms = capacities.sum(axis=0)
    for task, norm, max_norm in zip(parts, norms, max_norms, strict=True):
        if not norm <= max_norm:
            part = f"the head of task {task!r}" if task else "the trunk"
            raise LomaraError(
                "invalid",
                f"the sum has the norm {norm:.6g} in {part}, which exceeds the {max_norm:.6g} of "
                "its members",
            )
    # The parts of one update share its limit. By the Cauchy-Schwarz inequality, no true sum
    # exceeds this bound on its projection onto `fractions`.
    fractions = norms / max_norms
    if fractions @ fractions > np.linalg.norm(capacities / max_norms * fractions, axis=1).sum():
        raise LomaraError("invalid", "the sum's trunk and heads together exceed its members' norms")


def _check_integers(total: Buffer, model_layout: Layout, members: _Members) -> None:
    layout, head_tasks = get_sum_layout(model_layout), find_head_tasks(model_layout)
    max_changes: dict[str, float] = {}  # By task, as in head_tasks.
    for name, entry in model_layout.tensors.items():
        if not (is_integer(entry.dtype) and entry.element_count):
            continue
        if (task := head_tasks.get(name, "")) not in max_changes:
            max_changes[task] = math.fsum(
                update.get_member_weight(task) * limits.compute_integer_limit(update.sample_count)
                for update, limits in members
            )
        values = view_components(total, layout.tensors[name])
        if not np.abs(values).max() <= max_changes[task] * (1 + _RELATIVE_TOLERANCE):
            raise LomaraError(
                "invalid", f"the sum changes integer tensor {name!r} by more than its members can"
            )
