"""TLS on a SocketStream, with buffers that are small or shared."""

import socket
import ssl
import threading
from typing import Any

from lomara.runtime.concurrency import ThreadPool
from lomara.transport.stream import LOW_WATER_BYTES, SocketStream

# A MemoryBIO never shrinks, so each connection keeps two buffers of about this size.
_BIO_BYTES = 64 * 1024
# More than one record, the most that OpenSSL holds without decrypting it.
_RECORD_MARGIN_BYTES = 17 * 1024

# A handshake takes milliseconds, without the GIL. OpenSSL's locks limit the gain of more threads.
_handshake_threads = ThreadPool("handshake", 2)


class _Scratch(threading.local):
    def __init__(self) -> None:
        self.ciphertext = memoryview(bytearray(LOW_WATER_BYTES + _RECORD_MARGIN_BYTES))


_scratch = _Scratch()


class TlsStream(SocketStream):
    """The client's side if server_hostname is given. Await `complete_handshake` first.

    No close_notify is sent or expected: the framing above detects truncation.
    """

    write_size = _BIO_BYTES
    read_size = LOW_WATER_BYTES

    def __init__(
        self,
        connected: socket.socket,
        timeout_seconds: float,
        context: ssl.SSLContext,
        server_hostname: str | None = None,
    ) -> None:
        super().__init__(connected, timeout_seconds)
        self._incoming = ssl.MemoryBIO()
        self._outgoing = ssl.MemoryBIO()
        self._tls = context.wrap_bio(
            self._incoming, self._outgoing, server_hostname is None, server_hostname
        )

    async def complete_handshake(self) -> None:
        while True:
            try:
                await _handshake_threads.run(self._tls.do_handshake)
            except ssl.SSLWantReadError:
                self._flush_ciphertext()
            except ssl.SSLError:
                self._flush_ciphertext()  # The alert tells the peer the cause.
                raise
            else:
                self._flush_ciphertext()
                return
            while not (byte_count := super().read_into(_scratch.ciphertext[:_BIO_BYTES])):
                await super().wait_until_readable(1)
            self._incoming.write(_scratch.ciphertext[:byte_count])

    def get_extra_info(self, name: str, default: Any = None) -> Any:
        if name == "peercert":
            return self._tls.getpeercert()
        return super().get_extra_info(name, default)

    def read_into(self, destination: memoryview) -> int:
        self._check_open()
        size = self._decrypt_into(destination, 0)
        while size < len(destination):
            ciphertext = _scratch.ciphertext[: len(destination) - size + _RECORD_MARGIN_BYTES]
            try:
                byte_count = super().read_into(ciphertext)
            except OSError:
                if size == 0:
                    raise
                break  # The next call raises, after the caller has taken these bytes.
            for start in range(0, byte_count, _BIO_BYTES):
                self._incoming.write(ciphertext[start : min(start + _BIO_BYTES, byte_count)])
                size = self._decrypt_into(destination, size)
            if byte_count < len(ciphertext):
                break
        return size

    async def wait_until_readable(self, expected_bytes: int) -> None:
        await super().wait_until_readable(expected_bytes - _RECORD_MARGIN_BYTES)

    def write(self, data: bytes | bytearray | memoryview) -> None:
        remaining = memoryview(data)
        while remaining and not self.is_closing():
            remaining = remaining[self._tls.write(remaining[:_BIO_BYTES]) :]
            self._flush_ciphertext()

    def _flush_ciphertext(self) -> None:
        if self._outgoing.pending:
            super().write(self._outgoing.read())

    def _decrypt_into(self, destination: memoryview, offset: int) -> int:
        """Decrypt the buffered records to destination[offset:], and return the new offset."""
        tls, end = self._tls, len(destination)
        try:
            while offset < end and (self._incoming.pending or tls.pending()):
                byte_count: Any = tls.read(end - offset, destination[offset:])
                if byte_count == 0:  # close_notify
                    self._fail(ConnectionResetError("the peer closed the connection"))
                    break
                offset += byte_count
        except ssl.SSLWantReadError:
            pass
        return offset
