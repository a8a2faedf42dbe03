"""An HTTP CONNECT proxy."""

import contextlib
import socket
import socketserver
import threading
from collections.abc import Iterator

from lomara.protocol.addresses import parse_address


class TunnelHandler(socketserver.StreamRequestHandler):
    """An HTTP CONNECT proxy that records its targets."""

    def handle(self) -> None:
        target = self.rfile.readline().split()[1].decode()
        while self.rfile.readline().strip():
            pass
        self.server.targets.add(target)
        with socket.create_connection(parse_address(target)) as upstream:
            self.wfile.write(b"HTTP/1.1 200 OK\r\n\r\n")
            thread = threading.Thread(target=relay_bytes, args=(upstream, self.connection))
            thread.start()
            relay_bytes(self.connection, upstream)
            thread.join()


def relay_bytes(source: socket.socket, destination: socket.socket) -> None:
    with contextlib.suppress(OSError):
        while data := source.recv(65536):
            destination.sendall(data)
    with contextlib.suppress(OSError):
        destination.shutdown(socket.SHUT_RDWR)


@contextlib.contextmanager
def run_proxy() -> Iterator[socketserver.ThreadingTCPServer]:
    """The server has the attributes `url` and `targets`."""
    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), TunnelHandler) as proxy:
        proxy.daemon_threads, proxy.targets = True, set()
        proxy.url = f"http://127.0.0.1:{proxy.server_address[1]}"
        threading.Thread(target=proxy.serve_forever).start()
        try:
            yield proxy
        finally:
            proxy.shutdown()
