"""A clipped update passes a worker's check of the norm, in every dtype and encoding."""

import tracemalloc

import numpy as np
import pytest

from lomara.aggregation import validate_update
from lomara.protocol.tensors import (
    DTYPES,
    encode_update,
    parse_layout,
    serialize_tensors,
    view_tensors,
)
from lomara.protocol.tensors.clipping import clip_update
from lomara.protocol.tensors.norms import BLOCK_SIZE


@pytest.mark.parametrize("clip_norm", [1e-7, 0.37, 1e6])
@pytest.mark.parametrize("encoding", ["native", "bfloat16", "int8"])
@pytest.mark.parametrize("dtype", ["F64", "F32", "F16", "BF16", "C64"])
def test_norm_is_at_most_clip_norm(dtype, encoding, clip_norm):
    values = np.random.default_rng(1).normal(size=3000).astype(DTYPES[dtype])
    trained = {"a": values, "empty": values[:0], "b": np.ones(5, np.float32), "count": np.array(9)}
    model = serialize_tensors({name: np.zeros_like(array) for name, array in trained.items()})
    layout, update = parse_layout(model), encode_update(model, trained, encoding).data
    expected_norm = min(clip_norm, validate_update(update, layout, encoding).norm)

    clip_update(update, layout, clip_norm)

    norm = validate_update(update, layout, encoding, max_norm=clip_norm).norm
    assert norm == pytest.approx(expected_norm, rel=0.02, abs=1e-7)
    assert view_tensors(update)["count"] == 0


@pytest.mark.parametrize("encoding", ["native", "bfloat16", "int8"])
def test_large_tensor_is_clipped_without_a_copy(encoding):
    values = np.linspace(-1, 1, 16 * BLOCK_SIZE + 5, dtype=np.float32)
    model = serialize_tensors({"a": np.zeros_like(values)})
    layout, update = parse_layout(model), encode_update(model, {"a": values}, encoding).data

    tracemalloc.start()
    try:
        clip_update(update, layout, 1.0)
        _, peak_bytes = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()

    assert peak_bytes < values.nbytes / 4
    assert validate_update(update, layout, encoding, max_norm=1.0).norm == pytest.approx(1, 0.02)
