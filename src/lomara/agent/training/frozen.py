"""The frozen tensors in a trainer's model, and the check that its result has not changed them."""

import mmap
from collections.abc import Mapping
from pathlib import Path

import numpy as np

from lomara.agent.work import WorkError
from lomara.protocol.error_advice import FROZEN_TENSOR_ERROR
from lomara.protocol.tensors import Array, view_tensors
from lomara.protocol.tensors.frozen import PLACEHOLDER_SHAPE
from lomara.protocol.tensors.norms import BLOCK_SIZE
from lomara.runtime.files import map_file


class FrozenTensors:
    """Without a path, the task has none."""

    def __init__(self, path: str | None) -> None:
        self._path = None if path is None else Path(path)
        self.tensors = self._map_tensors(mmap.ACCESS_READ)
        self._received: dict[str, Array] = {}

    def _map_tensors(self, access: int) -> dict[str, Array]:
        return {} if self._path is None else view_tensors(map_file(self._path, access))

    def load_trainer_tensors(self) -> dict[str, Array]:
        """Return copy-on-write views, so all trainers share the pages and none can change them."""
        self._received = self._map_tensors(mmap.ACCESS_COPY)
        return self._received

    def restore_placeholders(self, trained: Mapping[str, Array]) -> dict[str, Array]:
        """Return `trained` as the stored model has it. It may omit any frozen tensor."""
        result = dict(trained)
        for name, original in self.tensors.items():
            array = trained.get(name, self._received.get(name, original))
            if array.shape != PLACEHOLDER_SHAPE and not _is_unchanged(array, original):
                error = WorkError(FROZEN_TENSOR_ERROR)
                error.add_note(f"the trainer changed tensor {name!r}, which frozen_tensors matches")
                raise error
            result[name] = np.empty(PLACEHOLDER_SHAPE, original.dtype)
        return result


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
