"""The kernel's measurements of one TCP connection."""

import socket
import struct
from typing import NamedTuple

# The fields of TcpInfo, in Linux's struct tcp_info.
_LAYOUT = struct.Struct("=16xI4xI40xI48xQQ8xII")


class TcpInfo(NamedTuple):
    segment_bytes: int
    unacknowledged_segment_count: int
    round_trip_microseconds: int
    acknowledged_bytes: int
    received_bytes: int
    unsent_bytes: int
    min_round_trip_microseconds: int


def read_tcp_info(connected: socket.socket) -> TcpInfo:
    """A field that the kernel lacks is 0."""
    encoded = connected.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _LAYOUT.size)
    return TcpInfo._make(_LAYOUT.unpack(encoded.ljust(_LAYOUT.size, b"\0")))
