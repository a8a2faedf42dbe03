"""TLS on a SocketStream, through buffers that all streams of a thread share."""

import contextlib
import socket
import ssl
import threading
from typing import Any

from lomara.transport.stream import READ_BYTES, SocketStream

# More than one record, the most that OpenSSL holds without decrypting it.
_RECORD_MARGIN_BYTES = 17 * 1024
# Ciphertext passes through the buffers in pieces that stay in the CPU cache.
_PIECE_BYTES = 256 * 1024


class _SharedBuffers(threading.local):
    """A MemoryBIO never shrinks, and one for each connection would always be out of the cache.

    Every use leaves both BIOs empty before it returns to the event loop.
    """

    def __init__(self) -> None:
        self.incoming = ssl.MemoryBIO()
        self.outgoing = ssl.MemoryBIO()
        self.ciphertext = memoryview(bytearray(READ_BYTES + _RECORD_MARGIN_BYTES))


_buffers = _SharedBuffers()


class TlsStream(SocketStream):
    """The client's side if server_hostname is given. Await `complete_handshake` first.

    No close_notify is sent or expected: the framing above detects truncation.
    """

    write_size = 256 * 1024

    def __init__(
        self,
        connected: socket.socket,
        timeout_seconds: float,
        context: ssl.SSLContext,
        server_hostname: str | None = None,
    ) -> None:
        super().__init__(connected, timeout_seconds)
        self._incoming = _buffers.incoming
        self._outgoing = _buffers.outgoing
        self._ciphertext = _buffers.ciphertext
        self._unread = b""  # Received ciphertext that OpenSSL has not taken.
        self._tls = context.wrap_bio(
            self._incoming, self._outgoing, server_hostname is None, server_hostname
        )

    async def complete_handshake(self) -> None:
        byte_count = 0
        while True:
            try:
                self._incoming.write(self._ciphertext[:byte_count])
                with contextlib.suppress(ssl.SSLWantReadError):
                    return self._tls.do_handshake()
            finally:
                self._release_buffers()  # After a failure, the alert tells the peer the cause.
            while not (byte_count := super().read_into(self._ciphertext[:_PIECE_BYTES])):
                await super().wait_until_readable(1)

    def get_extra_info(self, name: str, default: Any = None) -> Any:
        if name == "peercert":
            return self._tls.getpeercert()
        return super().get_extra_info(name, default)

    def read_into(self, destination: memoryview) -> int:
        self._check_open()
        if not (self._is_readable or self._unread or self._tls.pending()):
            return 0
        try:
            self._incoming.write(self._unread)
            return self._receive_records(destination)
        finally:
            self._release_buffers()

    async def wait_until_readable(self, expected_bytes: int) -> None:
        await super().wait_until_readable(expected_bytes - _RECORD_MARGIN_BYTES)

    def _encode(self, data: memoryview) -> memoryview:
        try:
            while data:
                data = data[self._tls.write(data) :]
        finally:
            ciphertext = self._outgoing.read()
        return memoryview(ciphertext)

    def _release_buffers(self) -> None:
        self._unread = self._incoming.read()
        if (ciphertext := self._outgoing.read()) and not self.is_closing():
            self._output.append(memoryview(ciphertext))
            self._send_output()

    def _receive_records(self, destination: memoryview) -> int:
        has_records = self._unread or self._tls.pending()
        size = self._decrypt_into(destination, 0) if has_records else 0
        while size < len(destination):
            ciphertext = self._ciphertext[: len(destination) - size + _RECORD_MARGIN_BYTES]
            try:
                byte_count = super().read_into(ciphertext)
            except OSError:
                if size == 0:
                    raise
                break  # The next call raises, after the caller has taken these bytes.
            for start in range(0, byte_count, _PIECE_BYTES):
                self._incoming.write(ciphertext[start : min(start + _PIECE_BYTES, byte_count)])
                size = self._decrypt_into(destination, size)
            if byte_count < len(ciphertext):
                break
        return size

    def _decrypt_into(self, destination: memoryview, offset: int) -> int:
        """Decrypt the buffered records to destination[offset:], and return the new offset."""
        # The base class saves a call for each record.
        read_record, tls, end = ssl.SSLObject.read, self._tls, len(destination)
        incoming, count_decrypted = self._incoming, self._tls.pending
        try:
            while offset < end and (incoming.pending or count_decrypted()):
                byte_count: Any = read_record(tls, end - offset, destination[offset:])
                if byte_count == 0:  # close_notify
                    self._fail(ConnectionResetError("the peer closed the connection"))
                    break
                offset += byte_count
        except ssl.SSLWantReadError:
            pass
        return offset


async def accept_stream(
    accepted: socket.socket, timeout_seconds: float, ssl_context: ssl.SSLContext | None
) -> SocketStream:
    """Return a server's stream, after its handshake if there is an ssl_context."""
    if ssl_context is None:
        return SocketStream(accepted, timeout_seconds)
    stream = TlsStream(accepted, timeout_seconds, ssl_context)
    try:
        await stream.complete_handshake()
    except BaseException:
        stream.abort()
        raise
    return stream
