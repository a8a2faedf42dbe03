"""The certificates of one node key take their serial numbers from one aligned block.

etcd revokes only by serial, and a certificate can be reissued offline. A removal that knows any
certificate of the key revokes its whole block, and so also the certificates that it has not seen.
"""

from collections.abc import Sequence

from lomara.security.identity import format_serial

SERIAL_BLOCK_SIZE = 16


def list_block_serials(serial: str) -> list[str]:
    """Return the serials of the block in the order of their use after `serial`, which is last."""
    block_index, offset = divmod(int(serial, 16), SERIAL_BLOCK_SIZE)
    return [
        format_serial(block_index * SERIAL_BLOCK_SIZE + (offset + step) % SERIAL_BLOCK_SIZE)
        for step in range(1, SERIAL_BLOCK_SIZE + 1)
    ]


def choose_next_serial(serial: str, issued_serials: Sequence[str]) -> str:
    """Return an unused serial of the block, or else the one that was issued longest ago."""
    last_indexes = {item: index for index, item in enumerate([*issued_serials, serial])}
    return min(list_block_serials(serial), key=lambda item: last_indexes.get(item, -1))
