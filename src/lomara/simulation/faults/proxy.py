"""Processes that forward every node's peer ports and can hold back traffic between nodes.

Like a real partition it reports no error: bytes wait, and arrive when the partition heals.
"""

import contextlib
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
from lomara.runtime.children import start_child
from lomara.runtime.process import tune_process
from lomara.simulation.faults.sockets import get_peer_inode, list_socket_inodes

Direction = Literal["both", "outbound", "inbound"]  # What the isolated nodes lose.

BUFFER_BYTES = 262_144
POLL_SECONDS = 0.02


class Partition(msgspec.Struct, frozen=True):
    nodes: tuple[str, ...]  # They still reach each other.
    pids: tuple[int, ...]  # Their parent processes.
    direction: Direction = "both"


class PartitionProxy:
    """Starts and controls a process for each node that has peer ports, each with its own GIL."""

    def __init__(self, nodes: Sequence[NodeSpec]) -> None:
        nodes = [node for node in nodes if node.peer_base_port is not None]
        self._processes = [
            start_child(
                [sys.executable, "-m", __name__],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                start_new_session=True,
            )
            for _ in nodes
        ]
        self._send_messages(nodes)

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
        self._lock = threading.Lock()
        self._scan_time = 0.0
        self._inodes: set[int] = set()

    def is_blocked(self, connection: "_Connection", is_reply: bool) -> bool:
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

    def forward(self, port: int) -> None:
        with self._client, contextlib.suppress(OSError):
            self.inode = get_peer_inode(self._client)
            hangup = select.poll()
            hangup.register(self._client, select.POLLRDHUP)
            # A TCP handshake needs both directions.
            while self._is_blocked(is_reply=False) or self._is_blocked(is_reply=True):
                if hangup.poll(POLL_SECONDS * 1000):
                    return
            with socket.create_connection((LOOPBACK_HOST, port)) as server:
                replies = _start_thread(self._copy_bytes, server, self._client, True)
                self._copy_bytes(self._client, server, False)
                replies.join()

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
    listener: socket.socket, node: str, port: int, filters: list[_Filter]
) -> None:
    while True:
        client, _ = listener.accept()
        _start_thread(_Connection(client, node, filters).forward, port)


def main() -> None:
    """Read the node, then lists of partitions, as JSON lines, and acknowledge each."""
    tune_process()
    filters: list[_Filter] = []
    node = msgspec.json.decode(sys.stdin.readline(), type=NodeSpec)
    assert node.peer_base_port is not None
    for offset in range(node.port_count):
        listener = socket.create_server((LOOPBACK_HOST, node.peer_base_port + offset))
        _start_thread(_accept_connections, listener, node.name, node.base_port + offset, filters)
    print("ready", flush=True)
    for line in sys.stdin:
        filters[:] = map(_Filter, msgspec.json.decode(line, type=list[Partition]))
        print("applied", flush=True)


if __name__ == "__main__":
    main()
