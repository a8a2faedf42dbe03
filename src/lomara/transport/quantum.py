"""How many bytes a transfer moves in one iteration of the event loop: its quantum.

Every quantum has a fixed cost, so few transfers get large ones. A process's transfers get equal
quanta, because uploads that finish together share a sum. See journal/bulk-transport.md.
"""

import contextlib
from collections.abc import Iterator

MIN_QUANTUM_BYTES = 1024 * 1024
MAX_QUANTUM_BYTES = 4 * MIN_QUANTUM_BYTES
# Quanta are the maximum up to the first count of transfers, and twice the minimum up to the second.
# The counts bound the duration of an iteration, and the bytes that the kernel holds.
_MAX_QUANTUM_TRANSFER_COUNT = 32
_DOUBLE_QUANTUM_TRANSFER_COUNT = 384
# Replaces the maximum while every transfer is shorter than that, so that a receiver decrypts while
# its sender encrypts. See journal/short-rounds.md.
_SHORT_QUANTUM_BYTES = MIN_QUANTUM_BYTES // 2

_transfer_count = _long_transfer_count = 0
_UNCOUNTED = contextlib.nullcontext()


def count_transfer(size: int) -> contextlib.AbstractContextManager[None]:
    """Count a transfer of `size` bytes during the block, unless it fits in any quantum."""
    return _count_large_transfer(size) if size > MIN_QUANTUM_BYTES else _UNCOUNTED


@contextlib.contextmanager
def _count_large_transfer(size: int) -> Iterator[None]:
    global _transfer_count, _long_transfer_count
    is_long = size >= MAX_QUANTUM_BYTES
    _transfer_count += 1
    _long_transfer_count += is_long
    try:
        yield
    finally:
        _transfer_count -= 1
        _long_transfer_count -= is_long


def get_quantum_bytes() -> int:
    if not 0 < _transfer_count <= _DOUBLE_QUANTUM_TRANSFER_COUNT:
        return MIN_QUANTUM_BYTES
    if _transfer_count > _MAX_QUANTUM_TRANSFER_COUNT:
        return 2 * MIN_QUANTUM_BYTES
    return MAX_QUANTUM_BYTES if _long_transfer_count else _SHORT_QUANTUM_BYTES
