"""Loopback port ranges for clusters that share one machine."""

import secrets
import socket
from pathlib import Path

from lomara.protocol.addresses import LOOPBACK_HOST
from lomara.protocol.errors import LomaraError
from lomara.transport.listener import find_listen_error

_FIRST_PORT = 10_240
_END_PORT = 32_768
_BLOCK_SIZE = 32
_EPHEMERAL_RANGE_PATH = Path("/proc/sys/net/ipv4/ip_local_port_range")


def _read_ephemeral_ports() -> range:
    """An outgoing connection on one of these ports keeps a server from listening on it."""
    try:
        first_port, last_port = map(int, _EPHEMERAL_RANGE_PATH.read_text().split())
    except OSError:
        return range(0)
    return range(first_port, last_port + 1)


class PortAllocator:
    """Keeps its ranges from every other allocator, also while no server listens on them."""

    def __init__(self) -> None:
        self._locks: list[socket.socket] = []

    def allocate_range(self, port_count: int) -> int:
        """Return the first of port_count consecutive free ports, not ephemeral if possible."""
        base_ports = list(range(_FIRST_PORT, _END_PORT - port_count, _BLOCK_SIZE))
        secrets.SystemRandom().shuffle(base_ports)
        ephemeral = _read_ephemeral_ports()
        base_ports.sort(key=lambda port: ephemeral.start - port_count < port < ephemeral.stop)
        for base_port in base_ports:
            ports = range(base_port, base_port + port_count)
            previous_count = len(self._locks)
            is_locked = all(map(self._lock_block, ports[::_BLOCK_SIZE]))
            if is_locked and find_listen_error(LOOPBACK_HOST, ports) is None:
                return base_port
            self._release_locks(previous_count)
        raise LomaraError("unavailable", f"no {port_count} consecutive ports are free")

    def close(self) -> None:
        self._release_locks(0)

    def _lock_block(self, first_port: int) -> bool:
        # An abstract socket name is exclusive, and is released when its process ends.
        self._locks.append(socket.socket(socket.AF_UNIX))
        try:
            self._locks[-1].bind(f"\0lomara-ports-{first_port}")
        except OSError:
            return False
        return True

    def _release_locks(self, retained_count: int) -> None:
        while len(self._locks) > retained_count:
            self._locks.pop().close()
