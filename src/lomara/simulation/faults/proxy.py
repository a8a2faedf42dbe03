"""Processes that forward every node's peer ports and can hold back traffic between nodes.

Like a real partition it reports no error: bytes wait, and arrive when the partition heals. One more
process is an HTTP CONNECT proxy for gateways, which holds back the traffic of isolated gateways.
"""

import contextlib
import re
import select
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Sequence
from typing import Literal, Self

import msgspec
import psutil

from lomara.config import NodeSpec
from lomara.protocol.addresses import LOOPBACK_HOST
from lomara.protocol.errors import LomaraError
from lomara.runtime.children import create_module_command, start_child
from lomara.runtime.process import tune_process
from lomara.simulation.faults.sockets import get_peer_inode, list_socket_inodes

Direction = Literal["both", "outbound", "inbound"]  # What the isolated nodes lose.

BUFFER_BYTES = 262_144
POLL_SECONDS = 0.02
_CONNECT_PATTERN = re.compile(rb"CONNECT \S+:(\d+) ")


class Partition(msgspec.Struct, frozen=True):
    nodes: tuple[str, ...]  # They still reach each other.
    pids: tuple[int, ...]  # Their parent processes.
    direction: Direction = "both"
    peers: "Partition | None" = None  # If given, only the links to its nodes are cut.


class PartitionProxy:
    """Starts and controls a process for each node that has peer ports, each with its own GIL."""

    def __init__(
        self, nodes: Sequence[NodeSpec], tunnel_port: int | None = None, cell_count: int = 1
    ) -> None:
        targets: list[tuple[NodeSpec, int] | int] = [
            (node, cell_count) for node in nodes if node.peer_base_port is not None
        ]
        targets += filter(None, [tunnel_port])
        self._processes = [
            start_child(
                create_module_command(__name__),
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                start_new_session=True,
            )
            for _ in targets
        ]
        self._send_messages(targets)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def set_partitions(self, partitions: Sequence[Partition]) -> None:
        """Replace the partitions. They are in effect on return."""
        self._send_messages([partitions] * len(self._processes))

    def close(self) -> None:
        for process in self._processes:
            process.kill()
            process.communicate()

    def _send_messages(self, messages: Sequence[object]) -> None:
        for process, message in zip(self._processes, messages, strict=True):
            assert process.stdin
            process.stdin.write(msgspec.json.encode(message) + b"\n")
            process.stdin.flush()
        for process in self._processes:
            assert process.stdout
            if not process.stdout.readline():
                raise LomaraError("unavailable", "the partition proxy exited")


class _Filter:
    """Decides which traffic one partition holds back."""

    def __init__(self, partition: Partition) -> None:
        self._partition = partition
        self._peers = _Filter(partition.peers) if partition.peers else None
        self._lock = threading.Lock()
        self._scan_time = 0.0
        self._inodes: set[int] = set()

    def is_blocked(self, connection: "_Connection", is_reply: bool) -> bool:
        if self._peers and not self._peers.is_blocked(connection, is_reply):
            return False
        dialer_is_isolated = self._is_dialer_isolated(connection)
        if dialer_is_isolated == (connection.node in self._partition.nodes):
            return False
        direction = "outbound" if dialer_is_isolated != is_reply else "inbound"
        return self._partition.direction in ("both", direction)

    def _is_dialer_isolated(self, connection: "_Connection") -> bool:
        if connection.accept_time > self._scan_time:
            with self._lock:
                if connection.accept_time > self._scan_time:
                    self._scan_sockets()
        return connection.inode in self._inodes

    def _scan_sockets(self) -> None:
        scan_time = time.monotonic()
        for pid in self._partition.pids:
            with contextlib.suppress(psutil.NoSuchProcess):
                children = psutil.Process(pid).children(recursive=True)
                self._inodes |= list_socket_inodes([pid, *(child.pid for child in children)])
        self._scan_time = scan_time


class _Connection:
    def __init__(self, client: socket.socket, node: str, filters: list[_Filter]) -> None:
        self.node = node
        self.inode = 0
        self.accept_time = time.monotonic()
        self._client = client
        self._filters = filters

    def forward(self, port: int | None) -> None:
        """Without a port, the client's CONNECT request names one on this machine."""
        with self._client, contextlib.suppress(OSError):
            self.inode = get_peer_inode(self._client)
            hangup = select.poll()
            hangup.register(self._client, select.POLLRDHUP)
            # A TCP handshake needs both directions.
            while self._is_blocked(is_reply=False) or self._is_blocked(is_reply=True):
                if hangup.poll(POLL_SECONDS * 1000):
                    return
            with socket.create_connection((LOOPBACK_HOST, port or self._read_port())) as server:
                if port is None:
                    self._client.sendall(b"HTTP/1.1 200 OK\r\n\r\n")
                replies = _start_thread(self._copy_bytes, server, self._client, True)
                self._copy_bytes(self._client, server, False)
                replies.join()

    def _read_port(self) -> int:
        request = b""
        while not request.endswith(b"\r\n\r\n") and (data := self._client.recv(BUFFER_BYTES)):
            request += data
        if (match := _CONNECT_PATTERN.match(request)) is None:
            raise ConnectionError("expected a CONNECT request")
        return int(match[1])

    def _copy_bytes(self, source: socket.socket, target: socket.socket, is_reply: bool) -> None:
        with contextlib.suppress(OSError):
            target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(BUFFER_BYTES):
                self._wait_until_open(is_reply)
                target.sendall(data)
        self._wait_until_open(is_reply)
        with contextlib.suppress(OSError):
            target.shutdown(socket.SHUT_RDWR)

    def _wait_until_open(self, is_reply: bool) -> None:
        while self._is_blocked(is_reply):
            time.sleep(POLL_SECONDS)

    def _is_blocked(self, is_reply: bool) -> bool:
        return any(item.is_blocked(self, is_reply) for item in self._filters)


def _start_thread(function: Callable[..., None], *arguments: object) -> threading.Thread:
    thread = threading.Thread(target=function, args=arguments, daemon=True)
    thread.start()
    return thread


def _accept_connections(
    listener: socket.socket, node: str, port: int | None, filters: list[_Filter]
) -> None:
    while True:
        client, _ = listener.accept()
        _start_thread(_Connection(client, node, filters).forward, port)


def main() -> None:
    """Read a node and its cell count, or the tunnel's port, then lists of partitions.

    Each line is acknowledged.
    """
    tune_process()
    filters: list[_Filter] = []
    target = msgspec.json.Decoder(tuple[NodeSpec, int] | int).decode(sys.stdin.readline())
    if isinstance(target, int):
        listener = socket.create_server((LOOPBACK_HOST, target))
        _start_thread(_accept_connections, listener, "", None, filters)
    else:
        node, cell_count = target
        assert node.peer_base_port is not None
        for offset in range(node.port_count * cell_count):
            listener = socket.create_server((LOOPBACK_HOST, node.peer_base_port + offset))
            port = node.base_port + offset
            _start_thread(_accept_connections, listener, node.name, port, filters)
    print("ready", flush=True)
    for line in sys.stdin:
        filters[:] = map(_Filter, msgspec.json.decode(line, type=list[Partition]))
        print("applied", flush=True)


if __name__ == "__main__":
    main()
