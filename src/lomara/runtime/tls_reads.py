"""TLS reads that do not fragment the heap. See journal/soak.md."""

import ssl
from typing import Any

_MAX_RECORD_BYTES = 16 * 1024  # One read returns at most one record.


class ExactReadSslObject(ssl.SSLObject):
    """uvloop asks for 256 KiB in every read, which the ssl module allocates and then shrinks.

    glibc reuses each small remainder for other objects, so the heap grows by whole holes.
    """

    def read(self, len: int = 1024, buffer: Any = None) -> bytes:
        if buffer is not None:
            return super().read(len, buffer)
        record = bytearray(min(len, _MAX_RECORD_BYTES))
        byte_count: Any = super().read(len, record)
        return bytes(memoryview(record)[:byte_count])
