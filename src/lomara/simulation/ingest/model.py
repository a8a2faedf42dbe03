"""The benchmark's model, and the check of every published version.

The model is one padding tensor, and so is each update. Every correct version therefore repeats
one period: the check compares the first period with the acknowledged updates, and the digest of
its repetition with the published digest. No model has to be kept or downloaded again.
"""

from collections.abc import Sequence

import numpy as np

from lomara.protocol.tensors import (
    Array,
    Buffer,
    TensorType,
    compute_digest,
    create_layout,
    serialize_tensors,
)
from lomara.simulation.models.padding import (
    PADDING_TENSOR,
    PERIOD,
    compute_padding_tolerance,
    create_initial_padding,
    get_padding_parts,
    sum_padding_periods,
)

_HASHED_PERIOD_COUNT = 32


class IngestModel:
    def __init__(self, update_mb: float) -> None:
        self._length = max(1, round(update_mb * 1e6 / 4))
        layout = create_layout({PADDING_TENSOR: TensorType("F32", (self._length,))})
        self._header = layout.header
        self.size = layout.size
        self.prefix_size = len(layout.header) + 4 * min(self._length, PERIOD)

    def create_initial_model(self) -> memoryview:
        return serialize_tensors({PADDING_TENSOR: create_initial_padding(self._length)})

    def get_update_parts(self, lease_id: str) -> list[memoryview]:
        return [memoryview(self._header), *get_padding_parts(lease_id, self._length)]

    def check_version(
        self,
        previous_prefix: Buffer,
        prefix: Buffer,
        digest: str,
        weighted_leases: Sequence[tuple[str, float]],
    ) -> str | None:
        """Return how a version differs from its predecessor plus the mean update, or None."""
        before, after = self._view_period(previous_prefix), self._view_period(prefix)
        if self._compute_model_digest(after) != digest:
            return "its digest is not that of its first period, repeated"
        weights = np.array([weight for _, weight in weighted_leases])
        expected = before + sum_padding_periods(weighted_leases, self._length) / weights.sum()
        tolerance = compute_padding_tolerance(before, weights / weights.sum())
        error = np.abs(after - expected).max()
        return None if error <= tolerance else f"it is {error:.3g} from the mean of its updates"

    def _view_period(self, prefix: Buffer) -> Array:
        return np.frombuffer(prefix, np.float32, min(self._length, PERIOD), len(self._header))

    def _compute_model_digest(self, period: Array) -> str:
        chunk = np.tile(period, _HASHED_PERIOD_COUNT)
        parts = (chunk[: self._length - start] for start in range(0, self._length, len(chunk)))
        return compute_digest(self._header, *(part.data for part in parts))
