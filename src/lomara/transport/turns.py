"""How many bytes a transfer moves in one iteration of the event loop, which is its turn.

Every turn has a fixed cost, so few transfers take large ones. All transfers of a process take equal
turns, because uploads that finish together share a sum. See journal/bulk-transport.md.
"""

import contextlib
from collections.abc import Iterator

MIN_TURN_BYTES = 1024 * 1024
MAX_TURN_BYTES = 4 * MIN_TURN_BYTES
# Turns exceed the minimum only within this total, which bounds the duration of an iteration and
# the unsent bytes that the kernel holds.
TOTAL_TURN_BYTES = 64 * MIN_TURN_BYTES

_transfer_count = 0


@contextlib.contextmanager
def count_transfer(size: int) -> Iterator[None]:
    """Count a transfer of `size` bytes during the block, unless it fits in any turn."""
    global _transfer_count
    is_large = size > MIN_TURN_BYTES
    _transfer_count += is_large
    try:
        yield
    finally:
        _transfer_count -= is_large


def get_turn_bytes() -> int:
    if _transfer_count == 0:
        return MIN_TURN_BYTES
    return min(max(TOTAL_TURN_BYTES // _transfer_count, MIN_TURN_BYTES), MAX_TURN_BYTES)
