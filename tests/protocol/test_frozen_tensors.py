"""Dividing a model by `frozen_tensors`, and joining the parts."""

import ml_dtypes
import numpy as np
import pytest
import safetensors.numpy

from lomara.coordinator.api.whole_models import join_model_parts
from lomara.protocol.errors import LomaraError
from lomara.protocol.tensors import compute_digest, parse_layout, serialize_tensors, view_tensors
from lomara.protocol.tensors.frozen import (
    create_whole_layout,
    describe_whole_model,
    iterate_file_parts,
    plan_model_parts,
    select_frozen_names,
)
from lomara.protocol.tensors.naming import read_naming

NAMES = ("base.weight", "base.lora_A", "base.lora_B", "embedding.weight", "head.weight")
LAYOUT = parse_layout(
    serialize_tensors({name: np.ones(2) for name in NAMES}, {"output.weight": "embedding.weight"})
)


def split_model(model, patterns):
    """Return the stored, the frozen and the whole file."""
    layout = parse_layout(model)
    parts = plan_model_parts(layout, layout.metadata, patterns)
    return [b"".join(iterate_file_parts(x, model)) for x in (*parts, create_whole_layout(parts))]


async def stream_file(content, chunk_size):
    for start in range(0, len(content), chunk_size):
        yield bytearray(content[start : start + chunk_size])


@pytest.mark.parametrize(
    ("patterns", "expected"),
    [
        (["base.weight"], {"base.weight"}),
        (["*", "!*.lora_?", "!head.*"], {"base.weight", "embedding.weight"}),
        (["base.*", "!*.lora_?", "*_A"], {"base.weight", "base.lora_A"}),
    ],
)
def test_last_matching_pattern_decides(patterns, expected):
    assert select_frozen_names(LAYOUT, patterns) == expected


@pytest.mark.parametrize(
    ("patterns", "message"),
    [
        (["bass.*"], "pattern 'bass.*' matches no tensor"),
        (["*", "!*lorra*"], "pattern '!\\*lorra\\*' matches no tensor"),
        (["*"], "none is left to train"),
        (["!head.*"], "selects no tensor"),
        (["embedding.*"], "ties 'output.weight' to 'embedding.weight'"),
    ],
)
def test_unusable_patterns_are_refused(patterns, message):
    with pytest.raises(LomaraError, match=message):
        select_frozen_names(LAYOUT, patterns)


@pytest.mark.parametrize("seed", range(20))
async def test_joined_streams_give_the_whole_model(seed):
    generator = np.random.default_rng(seed)
    dtypes = [np.float64, np.float32, ml_dtypes.bfloat16, np.int8, np.bool_]
    tensors = {
        f"{index}.{generator.choice(['frozen', 'free'])}": generator.integers(
            0, 9, generator.integers(0, 4, generator.integers(0, 3))
        ).astype(dtypes[generator.integers(len(dtypes))])
        for index in range(12)
    }
    tensors |= {"a.frozen": np.ones(300_000), "b.free": np.ones(3, np.int8)}
    stored, frozen, whole = split_model(serialize_tensors(tensors), ["*.frozen"])
    streams = (stream_file(stored, generator.integers(1, 50)), stream_file(frozen, 70_001))

    assert b"".join([chunk async for chunk in join_model_parts(*streams)]) == whole
    assert describe_whole_model(stored, frozen).digest == compute_digest(whole)
    assert len(stored) < 4000
    for name, tensor in view_tensors(whole).items():
        np.testing.assert_array_equal(tensor, tensors[name], strict=True)


def test_frozen_file_depends_only_on_its_tensors():
    base = {"z": np.arange(4, dtype=np.float32), "a": np.arange(2, dtype=np.int32)}
    first = safetensors.numpy.save(base | {"lora": np.ones(2)}, {"author": "first"})
    second = serialize_tensors(base | {"lora": np.zeros(9, np.float32)})

    assert split_model(first, ["*", "!lora"])[1] == split_model(second, ["a", "z"])[1]


def test_stored_model_keeps_the_submitted_sequence_and_ties():
    tensors = {"z": np.ones(4, np.float32), "a": np.ones(2, np.int32), "m": np.ones(2, np.uint32)}
    model = safetensors.numpy.save(tensors, {"tied": "z"})
    expected = read_naming(parse_layout(model))

    stored, _, whole = split_model(model, ["z", "tied"])

    for content in (stored, whole):
        naming = read_naming(parse_layout(content))
        assert naming[:3] == (expected.names, {"tied": "z"}, False)
