"""Models as the SDK accepts and returns them."""

import os
import tempfile
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import TYPE_CHECKING

import numpy as np

from lomara.client.checkpoints import check_model_file, read_checkpoint
from lomara.protocol.errors import LomaraError
from lomara.protocol.tasks import TaskSpec
from lomara.protocol.tensors import Array, parse_layout, view_tensors
from lomara.protocol.tensors.arrays import create_state_dict, serialize_state_dict
from lomara.protocol.tensors.naming import expand_tensors, read_naming
from lomara.runtime.files import write_file_atomically
from lomara.runtime.paths import expand_path

if TYPE_CHECKING:
    import torch


@dataclass(frozen=True)
class Model:
    """One published version."""

    task: str
    version: int
    digest: str
    content: memoryview = field(repr=False)  # A safetensors file.

    def to_numpy(self) -> dict[str, Array]:
        """Return copies of the tensors, in their submitted order."""
        naming = read_naming(parse_layout(self.content))
        tensors = view_tensors(bytearray(self.content))
        return create_state_dict(expand_tensors(tensors, naming), naming)

    def to_state_dict(self) -> "dict[str, torch.Tensor]":
        """Return the tensors for `torch.nn.Module.load_state_dict`."""
        from lomara.protocol.tensors.pytorch import convert_to_state_dict

        naming = read_naming(parse_layout(self.content))
        tensors = expand_tensors(view_tensors(self.content), naming)
        return create_state_dict(convert_to_state_dict(tensors), naming)

    def save(self, path: str | os.PathLike[str]) -> None:
        """Replace a file atomically. A link is followed, and a pipe or a device is written to."""
        if os.fspath(path).endswith("/"):
            raise LomaraError("invalid", f"{path} names a directory; expected a file's path")
        try:
            target = expand_path(path)
            if target.exists() and not target.is_file():
                target.write_bytes(self.content)
            else:
                target = Path(os.path.realpath(target))
                write_file_atomically(target, self.content, _find_file_mode(target))
        except OSError as error:
            raise LomaraError("invalid", f"cannot write {path}: {error.strerror}") from error


def _find_file_mode(target: Path) -> int:
    """Return its mode, or a new file's. os.umask cannot read the umask without changing it."""
    if target.exists():
        return target.stat().st_mode & 0o777
    with tempfile.TemporaryDirectory(dir=target.parent, prefix=".incomplete-") as temporary:
        (path := Path(temporary, "model")).touch(0o644)
        return path.stat().st_mode & 0o777


# NumPy arrays or PyTorch tensors, by name or in a list; a safetensors file's content; the path of
# such a file, of a sharded checkpoint's index or of a directory with either; or a pulled model.
ModelSource = (
    Mapping[str, object]
    | Sequence[object]
    | bytes
    | bytearray
    | memoryview
    | str
    | os.PathLike[str]
    | Model
)


def encode_initial_model(spec: TaskSpec, source: ModelSource | None) -> memoryview:
    """A task that only describes the data gets a placeholder, unless it has a model."""
    if source is None and spec.needs_model:
        raise LomaraError(
            "invalid",
            f"task {spec.name!r} needs a model; only max_versions = 0 with [arrays] needs none",
        )
    return encode_model({"unused": np.zeros(1, np.float32)} if source is None else source)


def encode_model(source: ModelSource) -> memoryview:
    """Return `source` as a safetensors file, refusing a malformed or oversized one locally."""
    if isinstance(source, str | os.PathLike):
        try:
            return read_checkpoint(expand_path(source))
        except LomaraError as error:
            raise LomaraError(error.code, f"{source}: {error.message}") from error
    if isinstance(source, Mapping):
        content = serialize_state_dict(source)
    elif isinstance(source, list | tuple):
        content = serialize_state_dict({str(index): array for index, array in enumerate(source)})
    elif isinstance(source, Model):
        content = source.content
    elif isinstance(source, bytes | bytearray | memoryview):
        content = memoryview(source)
    else:
        raise LomaraError(
            "invalid",
            f"the model is a {type(source).__name__}; expected a state_dict, a dictionary or "
            "list of NumPy arrays, or a safetensors file",
        )
    check_model_file(content)
    return content
