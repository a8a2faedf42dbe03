"""Measures a TLS 1.3 record layer on `cryptography`: journal/bulk-transport.md has the results.

    PYTHONPATH=$PWD/experiments/tls_records lomara bench ingest

The ssl module performs the handshake, and its key log supplies the traffic secrets. For benchmarks
only: it has no key updates, padding, session tickets or other ciphers, and has had no review.
"""

import os
import ssl

from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from cryptography.hazmat.primitives.hashes import SHA384
from cryptography.hazmat.primitives.kdf.hkdf import HKDFExpand

from lomara.transport.stream import READ_BYTES, SocketStream
from lomara.transport.tls import TlsStream

HEADER_BYTES, TAG_BYTES, MAX_PLAINTEXT_BYTES = 5, 16, 16384
OVERHEAD_BYTES = HEADER_BYTES + 1 + TAG_BYTES
APPLICATION_DATA = 23
FULL_HEADER = b"\x17\3\3" + (MAX_PLAINTEXT_BYTES + 1 + TAG_BYTES).to_bytes(2)

key_log = os.memfd_create("key-log")
plaintext_buffer = memoryview(bytearray(MAX_PLAINTEXT_BYTES + 1))
input_buffer = memoryview(bytearray(READ_BYTES + 4 * MAX_PLAINTEXT_BYTES))
output_buffer = memoryview(bytearray(2 * TlsStream.write_size))
initialize_stream, release_buffers = TlsStream.__init__, TlsStream._release_buffers


def derive_keys(secret):
    def expand_label(label, size):
        info = size.to_bytes(2) + bytes([6 + len(label)]) + b"tls13 " + label + b"\0"
        return HKDFExpand(SHA384(), size, info).derive(secret)

    return AESGCM(expand_label(b"key", 32)), int.from_bytes(expand_label(b"iv", 12))


class RecordStream(TlsStream):
    """What a TlsStream becomes after its handshake."""

    def start_records(self):
        assert self._tls.cipher()[0] == "TLS_AES_256_GCM_SHA384"
        sides = ["SERVER", "CLIENT"] if self._tls.server_side else ["CLIENT", "SERVER"]
        keys = [derive_keys(self.secrets[f"{side}_TRAFFIC_SECRET_0"]) for side in sides]
        (self.send_key, self.send_iv), (self.receive_key, self.receive_iv) = keys
        self.sent_count = self.received_count = 0
        self.plaintext = b""  # Decrypted, and not yet read.

    def _encode(self, data):
        encrypt_into, iv, count, end = self.send_key.encrypt_into, self.send_iv, self.sent_count, 0
        for start in range(0, len(data), MAX_PLAINTEXT_BYTES):
            part = data[start : start + MAX_PLAINTEXT_BYTES]
            size, header, inner = len(part), FULL_HEADER, plaintext_buffer
            if size < MAX_PLAINTEXT_BYTES:
                header, inner = b"\x17\3\3" + (size + 1 + TAG_BYTES).to_bytes(2), inner[: size + 1]
            inner[:size], inner[size] = part, APPLICATION_DATA
            body_start = end + HEADER_BYTES
            output_buffer[end:body_start] = header
            end += size + OVERHEAD_BYTES
            encrypt_into((iv ^ count).to_bytes(12), inner, header, output_buffer[body_start:end])
            count += 1
        self.sent_count = count
        return output_buffer[:end]

    def _send_output(self):
        super()._send_output()
        # Another stream may use the shared buffer next.
        if self._output and self._output[-1].obj is output_buffer.obj:
            self._output[-1] = memoryview(bytes(self._output[-1]))

    def read_into(self, destination):
        self._check_open()
        size = min(len(self.plaintext), len(destination))
        destination[:size], self.plaintext = self.plaintext[:size], self.plaintext[size:]
        start, end = 0, len(self._unread)
        input_buffer[:end] = self._unread
        while True:
            start, size = self.decrypt_records(start, end, destination, size)
            if size == len(destination) or not self._is_readable:
                break
            input_buffer[: end - start] = input_buffer[start:end]
            start, end = 0, end - start
            target = input_buffer[end:][: len(destination) - size + MAX_PLAINTEXT_BYTES]
            try:
                end += SocketStream.read_into(self, target)
            except OSError:
                if not size:
                    raise
                break
        self._unread = bytes(input_buffer[start:end])
        return size

    def decrypt_records(self, start, end, destination, offset):
        """Return the new `start` and `offset`."""
        decrypt_into, iv, count = (
            self.receive_key.decrypt_into,
            self.receive_iv,
            self.received_count,
        )
        source, capacity = input_buffer, len(destination)
        while offset < capacity and (body_start := start + HEADER_BYTES) <= end:
            body_end = body_start + (source[start + 3] << 8 | source[start + 4])
            if body_end > end:
                break
            size = body_end - start - OVERHEAD_BYTES
            is_direct = offset + size < capacity
            inner = (
                destination[offset : offset + size + 1]
                if is_direct
                else plaintext_buffer[: size + 1]
            )
            nonce = (iv ^ count).to_bytes(12)
            decrypt_into(nonce, source[body_start:body_end], source[start:body_start], inner)
            if inner[size] != APPLICATION_DATA:
                raise ConnectionResetError(f"the peer sent a record of type {inner[size]}")
            if not is_direct:
                destination[offset:] = inner[: capacity - offset]
                self.plaintext, size = bytes(inner[capacity - offset : size]), capacity - offset
            start, offset, count = body_end, offset + size, count + 1
        self.received_count = count
        return start, offset


def initialize_with_key_log(self, connected, timeout_seconds, context, server_hostname=None):
    if context.keylog_filename is None:
        context.keylog_filename = f"/proc/self/fd/{key_log}"
        if context.protocol == ssl.PROTOCOL_TLS_SERVER:
            context.num_tickets = 0
    self.secrets = {}
    initialize_stream(self, connected, timeout_seconds, context, server_hostname)


def collect_secrets(self):
    """Runs after each step of a handshake, so the last lines of the key log are this stream's."""
    for line in os.pread(key_log, os.fstat(key_log).st_size, 0).decode().splitlines():
        if "TRAFFIC_SECRET_0" in line:
            self.secrets[line.split()[0]] = bytes.fromhex(line.split()[2])
    os.ftruncate(key_log, 0)
    release_buffers(self)


async def complete_handshake(self, complete=TlsStream.complete_handshake):
    await complete(self)
    self.__class__ = RecordStream
    self.start_records()


TlsStream.__init__ = initialize_with_key_log
TlsStream._release_buffers = collect_secrets
TlsStream.complete_handshake = complete_handshake
