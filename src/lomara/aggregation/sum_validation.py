"""The checks that a gateway's sum passes before it is stored."""

import math
from collections.abc import Sequence

import numpy as np

from lomara.aggregation.blocks import get_sum_layout, plan_blocks
from lomara.aggregation.sums import Term, accumulate_terms
from lomara.aggregation.validation import compute_digest_and_norm
from lomara.protocol.errors import LomaraError
from lomara.protocol.link import Update
from lomara.protocol.tensors import Buffer, Layout
from lomara.protocol.tensors.dtypes import MAX_INTEGER_DELTA, is_integer
from lomara.protocol.tensors.layout import view_components
from lomara.protocol.tensors.quantized import read_declared_norm

# Norms are accumulated in float32 blocks, in which the squares of tiny values underflow.
_RELATIVE_TOLERANCE = 1e-3
_ABSOLUTE_TOLERANCE = 1e-15


def validate_sum(
    total: Buffer,
    model_layout: Layout,
    expected_digest: str,
    updates: Sequence[Update],
    noise_factor: float = 1.0,
) -> None:
    """Check that `total` is a finite sum that updates with these weights and sizes can give.

    `total` has the size of the model's sum. Raises "corrupt" for a wrong digest, else "invalid".
    Rounding may have multiplied the members' norms by noise_factor.
    """
    layout = get_sum_layout(model_layout)
    digest, norm = compute_digest_and_norm(total, plan_blocks(model_layout, layout))
    if digest != expected_digest:
        raise LomaraError("corrupt", f"the sum's digest {digest} differs from the declared one")
    if bytes(total[: len(layout.header)]) != layout.header:
        raise LomaraError("invalid", "the sum does not have the model's tensors")
    _check_magnitudes(total, model_layout, norm, updates, noise_factor)


def decode_sum(
    total: Buffer,
    stream: Buffer,
    model_layout: Layout,
    updates: Sequence[Update],
    noise_factor: float,
) -> None:
    """Write a `quantized` sum to `total`, and check it as validate_sum does."""
    read_declared_norm(stream)
    with np.errstate(all="ignore"):
        accumulate_terms(total, model_layout, [Term(stream, 1.0)])
    blocks = plan_blocks(model_layout, get_sum_layout(model_layout))
    norm = compute_digest_and_norm(total, blocks)[1]
    _check_magnitudes(total, model_layout, norm, updates, noise_factor)


def _check_magnitudes(
    total: Buffer, model_layout: Layout, norm: float, updates: Sequence[Update], noise_factor: float
) -> None:
    layout = get_sum_layout(model_layout)
    max_norm = math.fsum(item.max_weight * (item.norm + _ABSOLUTE_TOLERANCE) for item in updates)
    max_norm *= noise_factor
    if not norm <= max_norm * (1 + _RELATIVE_TOLERANCE):
        raise LomaraError(
            "invalid", f"the sum's norm {norm:.6g} exceeds the {max_norm:.6g} of its members"
        )
    max_change = MAX_INTEGER_DELTA * math.fsum(item.max_weight for item in updates)
    for name, entry in model_layout.tensors.items():
        if not (is_integer(entry.dtype) and entry.element_count):
            continue
        values = view_components(total, layout.tensors[name])
        if not np.abs(values).max() <= max_change * (1 + _RELATIVE_TOLERANCE):
            raise LomaraError(
                "invalid", f"the sum changes integer tensor {name!r} by more than its members can"
            )
