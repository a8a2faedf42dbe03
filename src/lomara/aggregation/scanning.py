"""Validating an update while it arrives, when each part is still in the CPU cache."""

import math

import numpy as np

from lomara.aggregation.blocks import Block, decode_block, get_scratch, plan_blocks
from lomara.aggregation.validation import get_max_magnitude
from lomara.protocol.limits import MAX_INTEGER_DELTA, MAX_UPDATE_NORM
from lomara.protocol.tasks import Encoding
from lomara.protocol.tensors import Layout, create_hasher, get_update_layout
from lomara.protocol.tensors.norms import sum_block_squares

# In the canonical layout, no element spans a multiple of this offset.
_ALIGNMENT = 8


class UpdateScanner:
    """Accepts a valid update in the canonical layout, unless it is quantized.

    It never rejects: `validate_update` decides on every other update, and names the fault.
    """

    def __init__(self, model_layout: Layout, encoding: Encoding) -> None:
        self._layout = get_update_layout(model_layout, encoding)
        self._blocks = plan_blocks(model_layout, self._layout)
        self._hasher = create_hasher()
        self._is_acceptable = encoding in ("native", "bfloat16")
        self._offset = 0  # Of the first byte that is not scanned.
        self._block_index = 0  # Of the first block that is not scanned to its end.
        self._unscanned = b""  # Fewer than _ALIGNMENT bytes.
        self._square_sum = 0.0
        self._integer_change = 0  # The largest magnitude so far.

    def consume(self, part: memoryview) -> None:
        """Take the next bytes of the update."""
        if not self._is_acceptable:
            return
        self._hasher.update(part)
        if self._unscanned:
            missing_size = _ALIGNMENT - len(self._unscanned)
            self._unscanned += part[:missing_size]
            if len(self._unscanned) < _ALIGNMENT:
                return
            self._scan(memoryview(self._unscanned))
            part = part[missing_size:]
        aligned_size = len(part) - len(part) % _ALIGNMENT
        self._scan(part[:aligned_size])
        self._unscanned = bytes(part[aligned_size:])

    def compute_accepted_norm(
        self, expected_digest: str, max_norm: float, max_integer_change: int = MAX_INTEGER_DELTA
    ) -> float | None:
        """After the last part, return the update's norm, or None if it is not accepted."""
        if (
            not self._is_acceptable
            or self._offset + len(self._unscanned) != self._layout.size
            or self._hasher.hexdigest() != expected_digest
        ):
            return None
        self._scan(memoryview(self._unscanned))
        self._unscanned = b""
        self._is_acceptable &= self._integer_change <= max_integer_change
        norm = math.sqrt(self._square_sum)
        return norm if self._is_acceptable and norm <= min(max_norm, MAX_UPDATE_NORM) else None

    def _scan(self, data: memoryview) -> None:
        start, end = self._offset, self._offset + len(data)
        self._offset = end
        if header := self._layout.header[start:end]:
            self._is_acceptable &= bytes(data[: len(header)]) == header
        with np.errstate(all="ignore"):
            while self._block_index < len(self._blocks):
                block = self._blocks[self._block_index]
                first, block_end = max(start, block.source_offset), block.source_end
                if first < end:
                    self._scan_block(data[first - start : block_end - start], block)
                if block_end > end:
                    break
                self._block_index += 1

    def _scan_block(self, part: memoryview, block: Block) -> None:
        """`part` holds whole elements of `block`."""
        values = np.frombuffer(part, block.source_dtype)
        if not block.is_integer:
            if block.source_dtype != block.sum_dtype:
                block = block._replace(source_offset=0, length=len(values))
                values = decode_block(part, block, 1.0, get_scratch(block))
            self._square_sum += sum_block_squares(values)
        elif block.source_dtype in (np.int32, np.int64):
            self._integer_change = max(self._integer_change, get_max_magnitude(values))
