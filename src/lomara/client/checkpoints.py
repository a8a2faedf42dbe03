"""Reads a model from a safetensors file, a sharded checkpoint or a checkpoint's directory."""

import json
import mmap
import re
from pathlib import Path

import msgspec

from lomara.protocol.errors import LomaraError
from lomara.protocol.tensors import (
    MAX_MODEL_BYTES,
    Array,
    parse_layout,
    serialize_tensors,
    view_tensors,
)
from lomara.protocol.tensors.layout import format_names, get_header_size
from lomara.runtime.files import map_file

_ZIP_SIGNATURE = b"PK\x03\x04"
# Transformers and Diffusers put a variant, such as fp16, before the last suffix.
_INDEX_PATTERN = "*.safetensors.index*.json"
_SHARD_NAME = re.compile(r"-\d{5,}-of-(?P<count>\d{5,})(\.\w+)?\.safetensors\Z")


class _Index(msgspec.Struct):
    weight_map: dict[str, str]  # The file name of each tensor.
    metadata: dict[str, object] | None = None  # huggingface_hub records the ties here.


def read_checkpoint(path: Path) -> memoryview:
    """Return the whole model as one safetensors file."""
    try:
        if path.is_dir():
            path = _find_model_path(path)
        if path.suffix == ".json":
            return _join_shards(path)
        content = _map_model_file(path)
        _check_not_shard(path)
        return content
    except OSError as error:
        raise LomaraError("invalid", error.strerror or str(error)) from error


def check_model_file(content: memoryview) -> None:
    _check_size(len(content))
    if content[: len(_ZIP_SIGNATURE)] == _ZIP_SIGNATURE and get_header_size(content) > len(content):
        raise LomaraError(
            "invalid",
            "the model is a ZIP archive, as torch.save and numpy.savez write; expected a "
            "safetensors file, or its loaded tensors passed to Client.submit_task",
        )
    parse_layout(content)


def _check_size(size: int) -> None:
    if size > MAX_MODEL_BYTES:
        raise LomaraError(
            "too_large", f"the model has {size} bytes; the limit is {MAX_MODEL_BYTES}"
        )


def _map_model_file(path: Path) -> memoryview:
    try:
        content = memoryview(map_file(path, mmap.ACCESS_READ))
    except ValueError as error:
        raise LomaraError("invalid", "the file is empty; expected safetensors") from error
    check_model_file(content)
    return content


def _list_files(directory: Path, pattern: str) -> list[Path]:
    """Omit hidden files, such as the `._` companions in an archive from macOS."""
    return sorted(path for path in directory.glob(pattern) if not path.name.startswith("."))


def _find_model_path(directory: Path) -> Path:
    index_paths = _list_files(directory, _INDEX_PATTERN)
    shard_names = {name for path in index_paths for name in _read_index(path).weight_map.values()}
    files = _list_files(directory, "*.safetensors")
    candidates = index_paths + [path for path in files if path.name not in shard_names]
    if len(candidates) != 1:
        found = format_names(path.name for path in candidates) or "no model"
        raise LomaraError(
            "invalid",
            f"the directory has {found}; expected one safetensors file, or one "
            "*.safetensors.index.json with its shards",
        )
    return candidates[0]


def _check_not_shard(path: Path) -> None:
    for index_path in _list_files(path.parent, _INDEX_PATTERN):
        shard_names = set(_read_index(index_path).weight_map.values())
        if path.name in shard_names and len(shard_names) > 1:
            raise LomaraError(
                "invalid",
                f"the file is one of the {len(shard_names)} shards of a checkpoint; "
                f"submit its index {index_path}",
            )
    if (match := _SHARD_NAME.search(path.name)) and int(match["count"]) > 1:
        raise LomaraError(
            "invalid",
            f"the file is named as one of {int(match['count'])} shards of a checkpoint; submit "
            "that checkpoint's *.safetensors.index.json, or rename the file if it is a whole model",
        )


def _read_index(index_path: Path) -> _Index:
    try:
        return msgspec.convert(json.loads(index_path.read_bytes()), _Index)
    except ValueError as error:
        raise LomaraError(
            "invalid", f"{index_path.name} is not the index of a sharded checkpoint: {error}"
        ) from error


def _map_shard(directory: Path, file_name: str) -> memoryview:
    if Path(file_name).name != file_name or not (directory / file_name).is_file():
        raise LomaraError("invalid", f"shard {file_name!r} is not a file in the index's directory")
    try:
        return _map_model_file(directory / file_name)
    except LomaraError as error:
        raise LomaraError(error.code, f"shard {file_name!r}: {error.message}") from error


def _join_shards(index_path: Path) -> memoryview:
    index = _read_index(index_path)
    weight_map = index.weight_map
    shards = {x: _map_shard(index_path.parent, x) for x in sorted(set(weight_map.values()))}
    _check_size(sum(len(content) - get_header_size(content) for content in shards.values()))
    tensors: dict[str, Array] = {}
    metadata = {key: text for key, text in (index.metadata or {}).items() if isinstance(text, str)}
    for file_name, content in shards.items():
        stored = view_tensors(content)
        listed_names = {name for name in weight_map if weight_map[name] == file_name}
        if mismatched_names := listed_names ^ stored.keys():
            raise LomaraError(
                "invalid",
                f"the index and shard {file_name!r} disagree on whether that shard has "
                f"{format_names(mismatched_names)}",
            )
        tensors |= stored
        metadata |= parse_layout(content).metadata
    return serialize_tensors(tensors, metadata)
