"""The checks that an update passes before it is added to anything."""

import math
from collections.abc import Iterable
from functools import lru_cache
from typing import NamedTuple

import numpy as np

from lomara.aggregation.blocks import Block, decode_block, get_scratch, plan_blocks
from lomara.aggregation.quantized import find_largest_tensor, read_checked_chunks
from lomara.protocol.errors import LomaraError
from lomara.protocol.limits import (
    MAX_INTEGER_DELTA,
    MAX_UPDATE_NORM,
    check_integer_change,
    describe_excess,
)
from lomara.protocol.quantization import Quantization
from lomara.protocol.tasks import Encoding
from lomara.protocol.tensors import (
    Array,
    Buffer,
    Layout,
    compute_digest,
    create_hasher,
    get_update_layout,
    parse_layout,
    view_tensor,
)
from lomara.protocol.tensors.dtypes import is_integer
from lomara.protocol.tensors.layout import (
    LAYOUT_CACHE_SIZE,
    format_names,
    get_header_size,
    view_components,
)
from lomara.protocol.tensors.norms import sum_block_squares, sum_squares
from lomara.protocol.tensors.quantized import read_declared_norm
from lomara.protocol.tensors.updates import SCALES_TENSOR, get_scale_ranges, list_quantized_tensors


class ValidatedUpdate(NamedTuple):
    digest: str
    norm: float  # L2 norm of the decoded floating-point deltas.


class NormLimitError(LomaraError):
    """The update is well-formed and finite, but its norm exceeds max_norm."""

    def __init__(self, norm: float, max_norm: float, largest_tensor: str) -> None:
        self.norm = norm
        self.detail = f"its largest tensor is {largest_tensor!r}"
        description = describe_excess(norm, max_norm, "max_update_norm")
        super().__init__("invalid", f"{description}; {self.detail}")


@lru_cache(maxsize=LAYOUT_CACHE_SIZE)
def _get_widest_layout(model_layout: Layout, encoding: Encoding) -> Layout:
    """A ticket names no statistics, so any tensor of an int8 update may be exact.

    Any `native` update may be dithered.
    """
    return get_update_layout(
        model_layout, encoding, frozenset(model_layout.tensors), is_dithered=True
    )


def get_max_update_size(model_layout: Layout, encoding: Encoding) -> int:
    """Return the size of the largest valid update. Other writers may format a longer header."""
    layout = _get_widest_layout(model_layout, encoding)
    return layout.size + len(layout.header)


def validate_update(
    update: Buffer,
    model_layout: Layout,
    encoding: Encoding,
    *,
    max_norm: float = MAX_UPDATE_NORM,
    max_integer_change: int = MAX_INTEGER_DELTA,
    expected_digest: str | None = None,
) -> ValidatedUpdate:
    """Check digest, names, shapes, dtypes, finiteness and norm in one pass over the update.

    Raises LomaraError: "corrupt" for a wrong digest, else "invalid". A message names only the
    model's tensors, and repeats no text from the update.
    """
    try:
        layout = _parse_update_layout(update, model_layout, encoding)
    except LomaraError:
        _check_digest(compute_digest(update), expected_digest)
        raise
    digest, norm = compute_digest_and_norm(update, plan_blocks(model_layout, layout))
    _check_digest(digest, expected_digest)
    limit = min(max_norm, MAX_UPDATE_NORM)
    if not norm <= limit:
        name = _find_largest_tensor(update, layout, model_layout)
        if not math.isfinite(norm):
            raise LomaraError("invalid", f"tensor {name!r} of the update has NaN or infinity")
        raise NormLimitError(norm, limit, name)
    _check_integer_deltas(update, layout, max_integer_change)
    return ValidatedUpdate(digest, norm)


def validate_quantized_update(
    update: Buffer,
    model_layout: Layout,
    quantization: Quantization,
    sample_count: float,
    *,
    max_norm: float = MAX_UPDATE_NORM,
    max_integer_change: int = MAX_INTEGER_DELTA,
    expected_digest: str | None = None,
    checks_chunks: bool = True,
) -> ValidatedUpdate:
    """Like validate_update. The norm is that before rounding, which the update declares.

    Without checks_chunks, the update must be added as a Term with a `check`.
    """
    digest = compute_digest(update)
    _check_digest(digest, expected_digest)
    norm = read_declared_norm(update)
    chunks = read_checked_chunks(
        update, model_layout, quantization, sample_count, max_integer_change
    )
    if norm > (limit := min(max_norm, MAX_UPDATE_NORM)):
        raise NormLimitError(norm, limit, find_largest_tensor(chunks, model_layout))
    if checks_chunks:
        for _ in chunks:
            pass
    return ValidatedUpdate(digest, norm)


def get_max_magnitude(integers: Array) -> int:
    return max(int(integers.max()), -int(integers.min()))


def _check_integer_deltas(update: Buffer, layout: Layout, limit: int) -> None:
    for name, entry in layout.tensors.items():
        if entry.dtype in ("I32", "I64") and entry.element_count:
            check_integer_change(name, get_max_magnitude(view_components(update, entry)), limit)


def _check_digest(digest: str, expected_digest: str | None) -> None:
    if expected_digest is not None and digest != expected_digest:
        raise LomaraError("corrupt", f"the update's digest {digest} differs from the declared one")


def _parse_update_layout(update: Buffer, model_layout: Layout, encoding: Encoding) -> Layout:
    expected = get_update_layout(model_layout, encoding)
    if len(update) == expected.size and bytes(update[: len(expected.header)]) == expected.header:
        return expected
    malformed = LomaraError(
        "invalid",
        f"the update ({len(update)} bytes) is not a safetensors file with the model's tensors "
        f"(about {expected.size} bytes)",
    )
    if get_header_size(update) > 2 * len(expected.header):
        raise malformed
    try:
        layout = parse_layout(update)
    except LomaraError:
        raise malformed from None
    if missing := expected.tensors.keys() - layout.tensors.keys():
        raise LomaraError("invalid", f"the update lacks tensor {format_names(missing)}")
    if undeclared := layout.tensors.keys() - expected.tensors.keys():
        raise LomaraError("invalid", f"the update has {len(undeclared)} undeclared tensors")
    if layout.metadata:
        raise LomaraError("invalid", "the update has metadata; only tensors are allowed")
    widest = _get_widest_layout(model_layout, encoding).tensors
    for name, entry in expected.tensors.items():
        actual = layout.tensors[name]
        dtypes = {entry.dtype, widest[name].dtype}
        if encoding == "int8" and name in get_scale_ranges(model_layout):
            dtypes.add("BF16")
        if actual.dtype not in dtypes or actual.shape != entry.shape:
            raise LomaraError(
                "invalid",
                f"tensor {name!r} of the update is {actual.dtype} with shape {actual.shape}; "
                f"expected {entry.dtype} with shape {entry.shape}",
            )
    return layout


def compute_digest_and_norm(update: Buffer, blocks: Iterable[Block]) -> tuple[str, float]:
    hasher = create_hasher()
    data = memoryview(update)
    hashed_size = 0
    total = 0.0
    with np.errstate(all="ignore"):
        for block in blocks:
            if block.is_integer:
                continue
            # Hashing loads the block into the cache, where the norm is nearly free.
            end = block.source_end
            hasher.update(data[hashed_size:end])
            hashed_size = end
            total += sum_block_squares(decode_block(data, block, 1.0, get_scratch(block)))
    hasher.update(data[hashed_size:])
    return hasher.hexdigest(), math.sqrt(total)


def _find_largest_tensor(update: Buffer, layout: Layout, model_layout: Layout) -> str:
    """Return the tensor with the largest norm, judging a quantized tensor by its scales."""
    values = {
        name: view_components(update, entry)
        for name, entry in layout.tensors.items()
        if name != SCALES_TENSOR and not is_integer(entry.dtype)
    }
    if SCALES_TENSOR in layout.tensors:
        scales = view_tensor(update, layout.tensors[SCALES_TENSOR])
        for name, indices in list_quantized_tensors(model_layout, layout).items():
            values[name] = scales[indices.start : indices.stop]
    squares = {name: sum_squares(array) for name, array in values.items()}
    return max(squares, key=lambda name: (math.isnan(squares[name]), squares[name]))
