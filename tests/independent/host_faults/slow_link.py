"""A relay with a limited rate, between a gateway's workers and the partition proxy.

It runs in the gateway's parent process, so a partition of that gateway applies to its sockets.
"""

import contextlib
import socket
import threading
import time

CHUNK_BYTES = 16_384
DOWNLINK_FACTOR = 10  # Otherwise the models would arrive too late for any sum to wait.


class RateLimiter:
    """One direction of the link, which all connections share."""

    def __init__(self, bytes_per_second: float) -> None:
        self._bytes_per_second = bytes_per_second
        self._lock = threading.Lock()
        self._idle_time = 0.0

    def wait_for_transmission(self, byte_count: int) -> None:
        with self._lock:
            now = time.monotonic()
            self._idle_time = max(self._idle_time, now) + byte_count / self._bytes_per_second
            seconds = self._idle_time - now
        time.sleep(seconds)


def _copy_bytes(source: socket.socket, target: socket.socket, limiter: RateLimiter) -> None:
    with contextlib.suppress(OSError):
        target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while data := source.recv(CHUNK_BYTES):
            limiter.wait_for_transmission(len(data))
            target.sendall(data)
    with contextlib.suppress(OSError):
        target.shutdown(socket.SHUT_RDWR)


def start_relay(listen_port: int, proxy_port: int, bytes_per_second: float) -> None:
    listener = socket.create_server(("127.0.0.1", listen_port))
    uplink = RateLimiter(bytes_per_second)
    downlink = RateLimiter(DOWNLINK_FACTOR * bytes_per_second)

    def forward_connection(client: socket.socket) -> None:
        with client, socket.create_connection(("127.0.0.1", proxy_port)) as proxy:
            replies = threading.Thread(
                target=_copy_bytes, args=(proxy, client, downlink), daemon=True
            )
            replies.start()
            _copy_bytes(client, proxy, uplink)
            replies.join()

    def accept_connections() -> None:
        while True:
            client, _ = listener.accept()
            threading.Thread(target=forward_connection, args=(client,), daemon=True).start()

    threading.Thread(target=accept_connections, daemon=True).start()
