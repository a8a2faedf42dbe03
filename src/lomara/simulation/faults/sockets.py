"""Finds the process at the other end of a loopback connection, without privileges."""

import contextlib
import os
import socket
import struct
from collections.abc import Iterable

_NETLINK_SOCK_DIAG = 4
_SOCK_DIAG_BY_FAMILY = 20
_NLM_F_REQUEST = 1
_ALL_STATES = 0xFFFFFFFF
_NO_COOKIE = b"\xff" * 8
_HEADER = struct.Struct("=IHHII")  # struct nlmsghdr
_INODE_OFFSET = _HEADER.size + 68  # Of idiag_inode in struct inet_diag_msg.


def get_peer_inode(connection: socket.socket) -> int:
    """Return the inode of the socket that dialed `connection`, or 0 if it is closed.

    Reading /proc/net/tcp instead would take 100 ms beside a simulated fleet's connections.
    """
    source_host, source_port = connection.getpeername()
    target_host, target_port = connection.getsockname()
    # struct inet_diag_req_v2, which selects one socket by its addresses.
    request = struct.pack("=BBxxI", socket.AF_INET, socket.IPPROTO_TCP, _ALL_STATES) + struct.pack(
        "!HH16s16s4x8s",
        source_port,
        target_port,
        socket.inet_aton(source_host),
        socket.inet_aton(target_host),
        _NO_COOKIE,
    )
    header = _HEADER.pack(_HEADER.size + len(request), _SOCK_DIAG_BY_FAMILY, _NLM_F_REQUEST, 0, 0)
    with socket.socket(socket.AF_NETLINK, socket.SOCK_DGRAM, _NETLINK_SOCK_DIAG) as netlink:
        netlink.send(header + request)
        reply = netlink.recv(4096)
    if _HEADER.unpack_from(reply)[1] != _SOCK_DIAG_BY_FAMILY:
        return 0
    return int(struct.unpack_from("=I", reply, _INODE_OFFSET)[0])


def list_socket_inodes(pids: Iterable[int]) -> set[int]:
    inodes = set()
    for pid in pids:
        with contextlib.suppress(OSError), os.scandir(f"/proc/{pid}/fd") as entries:
            for entry in entries:
                with contextlib.suppress(OSError):
                    target = os.readlink(entry.path)
                    if target.startswith("socket:["):
                        inodes.add(int(target[len("socket:[") : -1]))
    return inodes
