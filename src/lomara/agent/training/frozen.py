"""The tensors of a trainer's model that no update has: the frozen and the local ones."""

import mmap
from collections.abc import Mapping, Set
from pathlib import Path

import numpy as np

from lomara.agent.work import WorkError
from lomara.protocol.error_advice import FROZEN_TENSOR_ERROR, LOCAL_TENSORS_MISMATCH_ERROR
from lomara.protocol.tensors import Array, serialize_tensors, view_tensors
from lomara.protocol.tensors.frozen import PLACEHOLDER_SHAPE
from lomara.protocol.tensors.norms import BLOCK_SIZE
from lomara.runtime.files import map_file


class FrozenTensors:
    """Without a path, the task has none."""

    def __init__(
        self, path: str | None, local_names: Set[str] = frozenset(), local_path: Path | None = None
    ) -> None:
        """The file at local_path, if it exists, replaces the initial values of local_names."""
        self._path = None if path is None else Path(path)
        self._local_names = local_names
        self._local_path = (
            local_path if local_names and local_path and local_path.exists() else None
        )
        self.tensors = self._map_tensors(mmap.ACCESS_READ)
        self._received: dict[str, Array] = {}
        self._trained_locals: dict[str, Array] = {}

    def _map_tensors(self, access: int) -> dict[str, Array]:
        tensors = {} if self._path is None else view_tensors(map_file(self._path, access))
        if self._local_path is not None:
            saved = view_tensors(map_file(self._local_path, access))
            local = {name: array for name, array in saved.items() if name in self._local_names}
            if not local or not all(_has_type(array, tensors.get(x)) for x, array in local.items()):
                error = WorkError(LOCAL_TENSORS_MISMATCH_ERROR)
                error.add_note(f"the box has { {x: (y.dtype, y.shape) for x, y in saved.items()} }")
                raise error
            tensors |= local
        return tensors

    def write_local_tensors(self, path: Path) -> None:
        """Call after restore_placeholders."""
        path.write_bytes(serialize_tensors(self._trained_locals))

    def load_trainer_tensors(self) -> dict[str, Array]:
        """Return copy-on-write views, so all trainers share the pages and none can change them."""
        self._received = self._map_tensors(mmap.ACCESS_COPY)
        return self._received

    def restore_placeholders(self, trained: Mapping[str, Array]) -> dict[str, Array]:
        """Return `trained` as the stored model has it. It may omit any frozen tensor."""
        self._check_omitted_locals(trained)
        result = dict(trained)
        for name, original in self.tensors.items():
            array = trained.get(name, self._received.get(name, original))
            if name in self._local_names:
                if array.shape != PLACEHOLDER_SHAPE or original.shape == PLACEHOLDER_SHAPE:
                    self._trained_locals[name] = _convert_local_tensor(name, array, original)
            elif array.shape != PLACEHOLDER_SHAPE and not _is_unchanged(array, original):
                error = WorkError(FROZEN_TENSOR_ERROR)
                error.add_note(f"the trainer changed tensor {name!r}, which frozen_tensors matches")
                raise error
            result[name] = np.empty(PLACEHOLDER_SHAPE, original.dtype)
        return result

    def _check_omitted_locals(self, trained: Mapping[str, Array]) -> None:
        """A trainer that omits them has trained them in place, or else a copy, which is lost."""
        names = sorted(self._local_names - trained.keys())
        if names and all(
            _is_unchanged(self._received.get(name, self.tensors[name]), self.tensors[name])
            for name in names
        ):
            error = WorkError("invalid_tensors")
            error.add_note(
                f"the result lacks local tensor {names[0]!r}; return it, and the box keeps it "
                "without uploading it"
            )
            raise error


def _has_type(array: Array, expected: Array | None) -> bool:
    return expected is not None and (array.dtype, array.shape) == (expected.dtype, expected.shape)


def _convert_local_tensor(name: str, array: Array, original: Array) -> Array:
    """A value that is not finite would spoil every later lease of the box."""
    with np.errstate(all="ignore"):
        converted = array.astype(original.dtype)
    if array.shape != original.shape or not (
        np.isfinite(array).all() and np.isfinite(converted).all()
    ):
        error = WorkError("invalid_tensors")
        error.add_note(
            f"local tensor {name!r} has shape {array.shape}; expected finite values of shape "
            f"{original.shape}"
        )
        raise error
    return converted


def _is_unchanged(array: Array, original: Array) -> bool:
    """Compare in the dtype of `array`, to which the trainer may have converted the tensor."""
    if array.shape != original.shape:
        return False
    values, expected = array.reshape(-1), original.reshape(-1)
    blocks = (slice(start, start + BLOCK_SIZE) for start in range(0, values.size, BLOCK_SIZE))
    with np.errstate(over="ignore"):
        return all(
            np.array_equal(values[block], expected[block].astype(array.dtype, copy=False))
            for block in blocks
        )
