"""Models as the SDK accepts and returns them."""

import mmap
import os
import tempfile
from collections.abc import Mapping
from dataclasses import dataclass, field
from pathlib import Path
from typing import TYPE_CHECKING

from lomara.protocol.errors import LomaraError
from lomara.protocol.tensors import (
    MAX_MODEL_BYTES,
    Array,
    compute_digest,
    parse_layout,
    serialize_tensors,
    view_tensors,
)
from lomara.protocol.tensors.arrays import (
    is_in_offset_order,
    mark_order_unconfirmed,
    serialize_state_dict,
)
from lomara.protocol.tensors.layout import get_header_size
from lomara.protocol.tensors.naming import (
    ORDER_KEY,
    UNCONFIRMED_ORDER_KEY,
    expand_tensors,
    read_naming,
)
from lomara.runtime.files import map_file, write_file_atomically
from lomara.runtime.paths import expand_path

if TYPE_CHECKING:
    import torch

_ZIP_SIGNATURE = b"PK\x03\x04"


@dataclass(frozen=True)
class Model:
    """One published version."""

    task: str
    version: int
    digest: str
    content: memoryview = field(repr=False)  # A safetensors file.

    def to_numpy(self) -> dict[str, Array]:
        """Return the tensors in their submitted order, as views of `content` unless tied."""
        stored, naming = view_tensors(self.content), read_naming(parse_layout(self.content))
        is_recorded = naming.is_ordered or ORDER_KEY in naming.metadata
        if not is_recorded and (naming.ties or is_in_offset_order(stored)):
            # Only sorted names still record no order after a conversion of the dtypes.
            naming = naming._replace(names=sorted(naming.names))
        arrays = expand_tensors(stored, naming)
        return mark_order_unconfirmed(arrays) if self._has_unconfirmed_order(arrays) else arrays

    def to_state_dict(self) -> "dict[str, torch.Tensor]":
        """Return the tensors for `torch.nn.Module.load_state_dict`."""
        from lomara.protocol.tensors.pytorch import convert_to_state_dict

        tensors = convert_to_state_dict(self.to_numpy())
        return mark_order_unconfirmed(tensors) if self._has_unconfirmed_order(tensors) else tensors

    def _has_unconfirmed_order(self, tensors: Mapping[str, object]) -> bool:
        layout = parse_layout(self.content)
        return UNCONFIRMED_ORDER_KEY in layout.metadata or (
            not read_naming(layout).is_ordered and list(tensors) != sorted(tensors)
        )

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


# NumPy arrays or PyTorch tensors by name; a safetensors file's path or content; or a pulled model.
ModelSource = Mapping[str, object] | str | os.PathLike[str] | bytes | bytearray | memoryview | Model


def encode_model(source: ModelSource) -> memoryview:
    """Return `source` as a safetensors file, refusing a malformed or oversized one locally."""
    if isinstance(source, str | os.PathLike):
        try:
            return encode_model(_map_model_file(expand_path(source)))
        except LomaraError as error:
            raise LomaraError(error.code, f"{source}: {error.message}") from error
    if isinstance(source, Mapping):
        content = serialize_state_dict(source)
    elif isinstance(source, Model):
        content = source.content
    elif isinstance(source, bytes | bytearray | memoryview):
        content = memoryview(source)
    else:
        raise LomaraError(
            "invalid",
            f"the model is a {type(source).__name__}; expected a state_dict, a dictionary of "
            "NumPy arrays or a safetensors file",
        )
    if len(content) > MAX_MODEL_BYTES:
        raise LomaraError(
            "too_large", f"the model has {len(content)} bytes; the limit is {MAX_MODEL_BYTES}"
        )
    if content[: len(_ZIP_SIGNATURE)] == _ZIP_SIGNATURE and get_header_size(content) > len(content):
        raise LomaraError(
            "invalid",
            "the model is a ZIP archive, as torch.save and numpy.savez write; expected a "
            "safetensors file, or its loaded tensors passed to Client.submit_task",
        )
    parse_layout(content)
    return content


def find_earlier_encoding(content: memoryview, digest: str) -> memoryview | None:
    """Return the model with `digest` if it has the tensors, ties and order of `content`.

    Earlier SDKs wrote no UNCONFIRMED_ORDER_KEY, and no ORDER_KEY for a file's order.
    """
    layout = parse_layout(content)
    names, metadata = read_naming(layout).names, dict(layout.metadata)
    for key in (UNCONFIRMED_ORDER_KEY, ORDER_KEY):
        if metadata.pop(key, None) is not None:
            model = serialize_tensors(view_tensors(content), metadata)
            if compute_digest(model) == digest and read_naming(parse_layout(model)).names == names:
                return model
    return None


def _map_model_file(path: Path) -> memoryview:
    try:
        return memoryview(map_file(path, mmap.ACCESS_READ))
    except OSError as error:
        raise LomaraError("invalid", error.strerror or str(error)) from error
    except ValueError as error:
        raise LomaraError("invalid", "the file is empty; expected safetensors") from error
