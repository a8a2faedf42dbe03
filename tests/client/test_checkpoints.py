"""Sharded checkpoints and directories as models."""

import json

import numpy as np
import pytest

from lomara.client.models import encode_model
from lomara.protocol.errors import LomaraError
from lomara.protocol.tensors import parse_layout, serialize_tensors, view_tensors
from lomara.protocol.tensors.naming import read_naming

INDEX_NAME = "model.safetensors.index.json"
SHARD_NAMES = {"a": "model-00001-of-00002.safetensors", "b": "model-00002-of-00002.safetensors"}


def write_index(directory, weight_map, encoding="utf-8"):
    (directory / INDEX_NAME).write_text(json.dumps({"weight_map": weight_map}), encoding)


@pytest.fixture
def directory(tmp_path):
    for value, (name, file_name) in enumerate(SHARD_NAMES.items()):
        content = serialize_tensors({name: np.full(1, value)}, {"format": "pt"})
        (tmp_path / file_name).write_bytes(content)
    write_index(tmp_path, SHARD_NAMES)
    return tmp_path


@pytest.mark.parametrize("encoding", ["utf-8", "utf-8-sig", "utf-16"])
@pytest.mark.parametrize("name", ["", INDEX_NAME])
def test_index_and_directory_give_the_whole_model(directory, name, encoding):
    write_index(directory, SHARD_NAMES, encoding)
    (directory / f"._{INDEX_NAME}").write_bytes(b"\0\5\26\7")

    model = encode_model(directory / name)

    assert {name: x.item() for name, x in view_tensors(model).items()} == {"a": 0, "b": 1}
    assert parse_layout(model).metadata == {"format": "pt"}


@pytest.mark.parametrize("has_index", [True, False])
def test_one_shard_is_refused(directory, has_index):
    if not has_index:
        (directory / INDEX_NAME).unlink()

    with pytest.raises(LomaraError, match=r"2 shards.*index\.json"):
        encode_model(directory / SHARD_NAMES["a"])


@pytest.mark.parametrize("name", ["model.safetensors", "model-00001-of-00001.safetensors"])
def test_directory_with_one_file_gives_that_file(tmp_path, name):
    (tmp_path / name).write_bytes(content := serialize_tensors({"a": np.ones(1)}))

    assert encode_model(tmp_path) == content


def test_directory_with_two_models_is_ambiguous(directory):
    (directory / "adapter.safetensors").write_bytes(serialize_tensors({"c": np.ones(1)}))

    with pytest.raises(LomaraError, match=f"has 'adapter.safetensors', '{INDEX_NAME}'"):
        encode_model(directory)
    assert list(view_tensors(encode_model(directory / "adapter.safetensors"))) == ["c"]


@pytest.mark.parametrize(
    ("changes", "expected"),
    [
        ({"c": "missing.safetensors"}, "shard 'missing.safetensors' is not a file"),
        ({"c": "../other.safetensors"}, "is not a file in the index's directory"),
        ({"c": SHARD_NAMES["a"]}, "disagree on whether that shard has 'c'"),
        ({"c": 1}, "is not the index of a sharded checkpoint"),
    ],
)
def test_index_that_does_not_match_its_shards_is_refused(directory, changes, expected):
    write_index(directory, SHARD_NAMES | changes)

    with pytest.raises(LomaraError, match=expected):
        encode_model(directory / INDEX_NAME)


def test_ties_in_the_index_are_kept(directory):
    """huggingface_hub writes a sharded model's ties into the index, beside its numeric sizes."""
    index = {"metadata": {"total_size": 16, "decoder.weight": "a"}, "weight_map": SHARD_NAMES}
    (directory / INDEX_NAME).write_text(json.dumps(index))

    assert read_naming(parse_layout(encode_model(directory))).ties == {"decoder.weight": "a"}
